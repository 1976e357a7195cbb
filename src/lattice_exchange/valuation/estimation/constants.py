"""The estimator's fitted constants. `python -m calibration fit` writes `constants.json`."""

import functools
import hashlib
from collections.abc import Iterable, Mapping
from importlib import resources
from typing import get_args

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.covariate_network import (
    INTERCEPT,
    CovariateRange,
    evaluate_network,
    standardize_values,
)
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.error_model import OUTPUT_NAMES, ErrorModel
from lattice_exchange.valuation.estimation.row_model import SETTING_NAMES
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS

CONSTANTS_FILE_NAME = "constants.json"
METHOD_VERSION = 7
"""Increase it with any change to the code that changes estimates or needs new constants."""

Coefficients = dict[str, float]
_SCORE_NAMES = (*Covariates._fields, INTERCEPT)


class SettingsNetwork(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """One hidden layer from the covariates' standard scores to the row model's settings.

    Attributes:
        inputs: For each covariate, its weight in each hidden unit.
        outputs: For each setting, its intercept and then the weight of each hidden unit.
    """

    inputs: dict[str, list[float]]
    outputs: dict[str, list[float]]

    @functools.cached_property
    def _matrices(self) -> tuple[FloatArray, FloatArray]:
        outputs = [self.outputs[name] for name in SETTING_NAMES]
        return np.array(list(self.inputs.values())), np.transpose(outputs)

    def compute_settings(self, standard_scores: Mapping[str, float]) -> FloatArray:
        """Return the float32 settings, in the order of `SETTING_NAMES`."""
        values = np.array([standard_scores[name] for name in self.inputs])
        return evaluate_network(values, *self._matrices).astype(np.float32)


class StageConstants(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """The constants of one stage.

    Attributes:
        ranking_shifts: The shift of each ranking metric, by standard score and ranking term.
    """

    covariates: dict[str, CovariateRange]
    settings: SettingsNetwork
    ranking_shifts: dict[Metric, Coefficients]

    def standardize_covariates(self, covariates: Covariates) -> dict[str, float]:
        """Return the standard scores of `covariates`, after clipping them to their ranges.

        `INTERCEPT` is 1.
        """
        scores = standardize_values(np.array(covariates), self._ranges).tolist()
        return dict(zip(_SCORE_NAMES, (*scores, 1.0), strict=True))

    @functools.cached_property
    def _ranges(self) -> FloatArray:
        return np.array([self.covariates[name] for name in Covariates._fields], float)


class FittedMarkets(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The corpus markets that one fit read."""

    sources: list[str]
    layouts: list[str]
    market_count: int


class Manifest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the constants were fitted with and on. `digest` is the result of `compute_digest`."""

    method_version: int
    stages: FittedMarkets
    error_model: FittedMarkets
    digest: str


class Constants(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of the constants file."""

    manifest: Manifest
    stages: dict[Stage, StageConstants]
    error_model: ErrorModel

    @property
    def estimator_version(self) -> str:
        """Changes with the method and with any constant."""
        return f"{self.manifest.method_version}-{self.manifest.digest[:8]}"


def apply_coefficients(coefficients: Coefficients, values: Mapping[str, float]) -> float:
    """Return the sum of each coefficient times the value of the same name."""
    return float(sum(factor * values[name] for name, factor in coefficients.items()))


def compute_digest(stages: Mapping[Stage, StageConstants], error_model: ErrorModel) -> str:
    """Return the SHA-256 of the names and values in the arguments, whatever their order."""
    return hashlib.sha256(msgspec.msgpack.encode((stages, error_model), order="sorted")).hexdigest()


@functools.cache
def load_constants() -> Constants:
    """Return the constants that ship with the package."""
    return decode_constants((resources.files(__package__) / CONSTANTS_FILE_NAME).read_bytes())


def decode_constants(content: bytes) -> Constants:
    """Decode a constants file, or raise ValueError if it does not fit its manifest or this code."""
    constants = msgspec.json.decode(content, type=Constants)
    _require_equal("method_version", [constants.manifest.method_version], [METHOD_VERSION])
    model = constants.error_model
    _require_equal("digest", [constants.manifest.digest], [compute_digest(constants.stages, model)])
    _require_equal("error_model inputs", model.inputs, [INTERCEPT, *model.covariates])
    _require_equal("error_model outputs", model.outputs, OUTPUT_NAMES)
    _require_equal("stages", constants.stages, get_args(Stage))
    for name, stage in constants.stages.items():
        _require_equal(f"{name} covariates", stage.covariates, Covariates._fields)
        _require_equal(f"{name} settings", stage.settings.outputs, SETTING_NAMES)
        _require_equal(f"{name} ranking_shifts", stage.ranking_shifts, RANKING_METRICS)
    return constants


def _require_equal(field: str, actual: Iterable[object], expected: Iterable[object]) -> None:
    actual, expected = set(actual), set(expected)
    if actual != expected:
        raise ValueError(
            f"{CONSTANTS_FILE_NAME}: {field} must have {sorted(map(str, expected - actual))} and "
            f"not {sorted(map(str, actual - expected))}; run `python -m calibration fit`"
        )
