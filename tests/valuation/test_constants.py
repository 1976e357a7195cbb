"""The shipped constants, their manifest, and their use outside the validated range."""

from typing import get_args

import msgspec
import pytest

from calibration.corpus.catalogue import SEALED_SOURCES
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.constants import (
    compute_digest,
    decode_constants,
    load_constants,
)
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.valuator import ESTIMATOR_VERSION


@pytest.fixture
def document():
    return msgspec.to_builtins(load_constants())


def decode_with_new_digest(document):
    document["manifest"]["digest"] = compute_digest(document["stages"], document["error_model"])
    return decode_constants(msgspec.json.encode(document))


def test_an_edited_constant_is_refused_until_the_version_changes_with_it(document):
    document["stages"]["mlp"]["settings"]["outputs"]["label_bonus"][0] += 0.01

    with pytest.raises(ValueError, match="digest must have"):
        decode_constants(msgspec.json.encode(document))
    assert decode_with_new_digest(document).estimator_version != ESTIMATOR_VERSION


def test_the_order_of_the_names_has_no_effect(document):
    constants = decode_constants(msgspec.json.encode(document, order="sorted"))

    assert constants == load_constants()
    assert constants.estimator_version == ESTIMATOR_VERSION


@pytest.mark.parametrize("field", ["covariates", "settings", "ranking_shifts"])
def test_constants_that_lack_a_name_are_refused(document, field):
    entries = document["stages"]["logistic"][field]
    name, _ = entries.get("outputs", entries).popitem()

    with pytest.raises(ValueError, match=rf"logistic {field} must have \['{name}'\]"):
        decode_with_new_digest(document)


def test_constants_of_another_method_version_are_refused(document):
    document["manifest"]["method_version"] -= 1

    with pytest.raises(ValueError, match="method_version must have"):
        decode_with_new_digest(document)


def test_no_sealed_source_was_fitted():
    manifest = load_constants().manifest

    assert {*manifest.stages.sources, *manifest.error_model.sources}.isdisjoint(SEALED_SOURCES)


@pytest.mark.parametrize("stage", get_args(Stage))
def test_beyond_the_validated_range_the_settings_are_held(stage):
    constants = load_constants().stages[stage]
    typical = Covariates(**{name: values.mean for name, values in constants.covariates.items()})
    lower, _, upper, _ = constants.covariates["log_row_count"]
    inside, outside = (typical._replace(log_row_count=x) for x in (upper, 2 * upper - lower))

    assert constants.standardize_covariates(outside) == constants.standardize_covariates(inside)
