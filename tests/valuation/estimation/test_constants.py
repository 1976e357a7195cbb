"""The shipped constants and their manifest."""

import msgspec
import pytest

from calibration.__main__ import load_previous_constants
from calibration.corpus.catalogue import SEALED_SOURCES
from lattice_exchange.valuation.estimation.constants import (
    Constants,
    compute_digest,
    decode_constants,
    load_constants,
)
from lattice_exchange.valuation.valuator import ESTIMATOR_VERSION


@pytest.fixture
def document():
    return msgspec.to_builtins(load_constants())


def decode_with_new_digest(document):
    document["manifest"]["digest"] = compute_digest(
        document["score_models"], document["error_model"]
    )
    return decode_constants(msgspec.json.encode(document))


def test_an_edited_constant_is_refused_until_the_version_changes_with_it(document):
    document["score_models"]["mlp"]["outputs"]["spread"][0] += 0.01

    with pytest.raises(ValueError, match="digest must have"):
        decode_constants(msgspec.json.encode(document))
    assert decode_with_new_digest(document).estimator_version != ESTIMATOR_VERSION


def test_the_order_of_the_names_has_no_effect(document):
    constants = decode_constants(msgspec.json.encode(document, order="sorted"))

    assert constants == load_constants()
    assert constants.estimator_version == ESTIMATOR_VERSION


def test_constants_that_lack_a_name_are_refused(document):
    name, _ = document["score_models"]["mlp"]["inputs"].popitem()

    with pytest.raises(ValueError, match=rf"mlp inputs must have \['{name}'\]"):
        decode_with_new_digest(document)


def test_constants_of_another_method_version_are_refused(document):
    document["manifest"]["method_version"] -= 1

    with pytest.raises(ValueError, match="method_version must have"):
        decode_with_new_digest(document)


def test_no_sealed_source_was_fitted():
    manifest = load_constants().manifest

    assert set(manifest.markets.sources).isdisjoint(SEALED_SOURCES)


def test_extension_drops_only_the_weights_of_the_refitted_names(document, tmp_path):
    (path := tmp_path / "constants.json").write_bytes(msgspec.json.encode(document))

    previous = load_previous_constants(path, Constants, ["hidden_law_change", "distant_site"])

    del document["error_model"]["defects"]["distant_site"]
    for model in document["score_models"].values():
        del model["outputs"]["hidden_law_change"]
    assert msgspec.to_builtins(previous) == document
