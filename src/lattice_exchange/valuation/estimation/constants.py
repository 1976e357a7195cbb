"""The estimator's fitted constants. `python -m calibration` writes them to `constants.json`."""

import functools
import hashlib
import math
from collections.abc import Iterable, Mapping
from importlib import resources
from typing import NamedTuple, get_args

import msgspec

from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.error_sources import ErrorSources
from lattice_exchange.valuation.estimation.ranking_model import RANKING_METRICS
from lattice_exchange.valuation.estimation.row_model import list_setting_names

CONSTANTS_FILE_NAME = "constants.json"
METHOD_VERSION = 4
"""Increase it with any change to the code that needs new constants."""

INTERCEPT = "intercept"
Coefficients = dict[str, float]


class CovariateRange(NamedTuple):
    """The values of one covariate on which the constants were validated."""

    lower: float
    mean: float
    upper: float


class IntervalConstants(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Factors from variances to the squared half-width of a 90% interval.

    Attributes:
        sources: One for each field of `ErrorSources`.
        log_scale: A factor of their sum, by centered covariate, which evens out the coverage.
        baseline: For the difference between two trainings of the baseline, relative to the
            sampling variance of its score.
    """

    sources: Coefficients
    log_scale: Coefficients
    baseline: float


class StageConstants(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The constants of one stage.

    Attributes:
        settings: Each setting of the row model, by centered covariate.
        ranking_shifts: The shift of each ranking metric, by centered covariate and ranking term.
    """

    covariates: dict[str, CovariateRange]
    settings: dict[str, Coefficients]
    ranking_shifts: dict[Metric, Coefficients]
    intervals: dict[Metric, IntervalConstants]

    def center_covariates(self, covariates: Covariates) -> dict[str, float]:
        """Clip `covariates` to their ranges, subtract their means, and add the intercept's 1."""
        centered = {INTERCEPT: 1.0}
        for name, value in covariates._asdict().items():
            lower, mean, upper = self.covariates[name]
            centered[name] = min(max(value, lower), upper) - mean
        return centered

    def measure_extrapolation(self, covariates: Covariates) -> float:
        """Return the distance of `covariates` from their ranges, in units of each range."""
        distances = []
        for name, value in covariates._asdict().items():
            lower, _, upper = self.covariates[name]
            distances.append(max(lower - value, value - upper, 0) / max(upper - lower, 0.1))
        return math.hypot(*distances)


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
        _require_equal(f"{name} settings", stage.settings, list_setting_names(name))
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
            f"not {sorted(map(str, actual - expected))}; refit it with `python -m calibration`"
        )
