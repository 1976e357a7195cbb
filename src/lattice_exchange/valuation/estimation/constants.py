"""The estimator's fitted constants. `python -m calibration fit` writes `constants.json`."""

import functools
import hashlib
import math
from collections.abc import Iterable, Mapping
from importlib import resources
from typing import Annotated, NamedTuple, TypeAlias, get_args

import msgspec
import numpy as np
from scipy.special import expit

from lattice_exchange.models.compilation import Doubles, build_array_type, compile_kernel
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.error_sources import ErrorSources
from lattice_exchange.valuation.estimation.row_model import SETTING_NAMES
from lattice_exchange.valuation.estimation.scores import RANKING_METRICS

CONSTANTS_FILE_NAME = "constants.json"
METHOD_VERSION = 6
"""Increase it with any change to the code that changes estimates or needs new constants."""

# Scores saturate here, so that a few extreme mixes do not determine a covariate's effect.
_MAX_STANDARD_SCORE = 3.0

INTERCEPT, NOVELTY = "intercept", "novelty"
Coefficients = dict[str, float]
_SCORE_NAMES = (*Covariates._fields, INTERCEPT, NOVELTY)
_Ranges: TypeAlias = Annotated[FloatArray, build_array_type(np.float64, 2)]


class CovariateRange(NamedTuple):
    """The values of one covariate on which the constants were validated."""

    lower: float
    mean: float
    upper: float
    deviation: float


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


def evaluate_network(values: FloatArray, inputs: FloatArray, outputs: FloatArray) -> FloatArray:
    """Apply a `SettingsNetwork`, given as matrices. Its activation is the SiLU."""
    sums = values @ inputs
    return np.asarray(outputs[0] + sums * expit(sums) @ outputs[1:])


class IntervalConstants(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Factors from variances to the half-width of a 90% interval.

    Attributes:
        sources: One for each field of `ErrorSources`.
        log_scale: The log of a factor of the half-width, by standard score.
        between_sources: A further factor, because the scale of the errors differs between image
            sets in ways that no covariate shows.
    """

    sources: Coefficients
    log_scale: Coefficients
    between_sources: float


class StageConstants(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """The constants of one stage.

    Attributes:
        ranking_shifts: The shift of each ranking metric, by standard score and ranking term.
    """

    covariates: dict[str, CovariateRange]
    settings: SettingsNetwork
    ranking_shifts: dict[Metric, Coefficients]
    intervals: dict[Metric, IntervalConstants]

    def standardize_covariates(self, covariates: Covariates) -> dict[str, float]:
        """Return the standard scores of `covariates`, after clipping them to their ranges.

        `INTERCEPT` is 1, and `NOVELTY` is the scores' root mean square, minus 1.
        """
        scores = _standardize_values(np.array(covariates), self._ranges).tolist()
        novelty = math.hypot(*scores) / math.sqrt(len(scores)) - 1
        return dict(zip(_SCORE_NAMES, (*scores, 1.0, novelty), strict=True))

    def measure_extrapolation(self, covariates: Covariates) -> float:
        """Return the largest distance of a covariate from its range, in units of that range."""
        return _measure_distance(np.array(covariates), self._ranges)

    @functools.cached_property
    def _ranges(self) -> FloatArray:
        return np.array([self.covariates[name] for name in Covariates._fields], float)


@compile_kernel
def _standardize_values(values: Doubles, ranges: _Ranges) -> FloatArray:
    scores = np.empty(len(values))
    for index, value in enumerate(values):
        lower, mean, upper, deviation = ranges[index]
        score = (min(max(value, lower), upper) - mean) / deviation
        scores[index] = _MAX_STANDARD_SCORE * math.tanh(score / _MAX_STANDARD_SCORE)
    return scores


@compile_kernel
def _measure_distance(values: Doubles, ranges: _Ranges) -> float:
    distance = 0.0
    for index, value in enumerate(values):
        lower, _, upper, _ = ranges[index]
        distance = max(distance, max(lower - value, value - upper) / max(upper - lower, 0.1))
    return distance


class Manifest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the constants were fitted with and on. `digest` is the result of `compute_digest`."""

    method_version: int
    sources: list[str]
    market_count: int
    digest: str


class Constants(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of the constants file."""

    manifest: Manifest
    stages: dict[Stage, StageConstants]

    @property
    def estimator_version(self) -> str:
        """Changes with the method and with any constant."""
        return f"{self.manifest.method_version}-{self.manifest.digest[:8]}"


def apply_coefficients(coefficients: Coefficients, values: Mapping[str, float]) -> float:
    """Return the sum of each coefficient times the value of the same name."""
    return float(sum(factor * values[name] for name, factor in coefficients.items()))


def compute_digest(stages: Mapping[Stage, StageConstants]) -> str:
    """Return the SHA-256 of the names and values in `stages`, whatever their order."""
    return hashlib.sha256(msgspec.msgpack.encode(stages, order="sorted")).hexdigest()


@functools.cache
def load_constants() -> Constants:
    """Return the constants that ship with the package."""
    return decode_constants((resources.files(__package__) / CONSTANTS_FILE_NAME).read_bytes())


def decode_constants(content: bytes) -> Constants:
    """Decode a constants file, or raise ValueError if it does not fit its manifest or this code."""
    constants = msgspec.json.decode(content, type=Constants)
    _require_equal("method_version", [constants.manifest.method_version], [METHOD_VERSION])
    _require_equal("digest", [constants.manifest.digest], [compute_digest(constants.stages)])
    _require_equal("stages", constants.stages, get_args(Stage))
    for name, stage in constants.stages.items():
        _require_equal(f"{name} covariates", stage.covariates, Covariates._fields)
        _require_equal(f"{name} settings", stage.settings.outputs, SETTING_NAMES)
        _require_equal(f"{name} ranking_shifts", stage.ranking_shifts, RANKING_METRICS)
        _require_equal(f"{name} intervals", stage.intervals, get_args(Metric))
        for metric, interval in stage.intervals.items():
            _require_equal(f"{name} {metric} sources", interval.sources, ErrorSources._fields)
    return constants


def _require_equal(field: str, actual: Iterable[object], expected: Iterable[object]) -> None:
    actual, expected = set(actual), set(expected)
    if actual != expected:
        raise ValueError(
            f"{CONSTANTS_FILE_NAME}: {field} must have {sorted(map(str, expected - actual))} and "
            f"not {sorted(map(str, actual - expected))}; run `python -m calibration fit`"
        )
