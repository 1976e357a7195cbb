"""The 90% interval of a predicted score, from any estimator's terms and covariates.

A term is a magnitude in units of the score, such as the gap between two predictors. A covariate is
dimensionless. A small network maps both to the logarithm of the distance to each end of the
interval. The terms of rare defects also add to that distance in quadrature, so it keeps growing
with a defect that is larger than any fitted one.
"""

import functools
import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple, Self

import msgspec
import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.covariate_network import (
    INTERCEPT,
    CovariateRange,
    evaluate_network,
    measure_extrapolation,
    standardize_values,
)

END_NAMES = ("lower", "upper")
# No error was observed outside the ranges, so this is a prior: the interval doubles for each
# quarter of a range's length by which a covariate exceeds that range.
_DOUBLING_EXTRAPOLATION = 0.25
_MAX_DOUBLING_COUNT = 20
# Keeps the logarithm of a term over the spread finite.
_MIN_RELATIVE_TERM = 0.1
# The network corrects a first guess of each distance: a multiple of a power of the spread.
_SCALE_FACTOR, _SCALE_EXPONENT, _MIN_SPREAD = 0.14, 0.7, 0.02


class ErrorInputs(NamedTuple):
    """The inputs of one estimate's interval.

    Attributes:
        stage: The estimates of each stage are scaled for their own coverage.
        scale: The distance to each end if the network's outputs are 0.
        defects: The non-negative terms that are 0 for most estimates, by name.
        unbounded_loss: The least distance to the lower end. It is a prior for a defect whose size
            no release shows, and that is mostly mild in the fitted samples.
    """

    stage: str
    scale: float
    covariates: Mapping[str, float]
    defects: Mapping[str, float]
    unbounded_loss: float = 0.0

    @classmethod
    def from_terms(
        cls,
        stage: str,
        spread: float,
        terms: Mapping[str, float],
        covariates: Mapping[str, float],
        defect_names: Iterable[str],
    ) -> Self:
        """Add `terms` to `covariates`, relative to `spread`, which is about a row's variance."""
        relative_terms = {
            f"log_relative_{name}": math.log(value / spread + _MIN_RELATIVE_TERM)
            for name, value in terms.items()
        }
        scale = _SCALE_FACTOR * (spread + _MIN_SPREAD) ** _SCALE_EXPONENT
        defects = {name: terms[name] for name in defect_names}
        return cls(stage, scale, {**covariates, **relative_terms}, defects)


class ErrorMargins(NamedTuple):
    """The distances from a predicted score to the ends of the true score's 90% interval."""

    below: float
    above: float

    def compute_interval(self, score: float) -> tuple[float, float]:
        """Return the interval around `score`. Its ends may be outside [0, 1]."""
        return score - self.below, score + self.above


class ErrorModel(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """The result of `calibration.error_fit`.

    Attributes:
        inputs: For `INTERCEPT` and each covariate, its weight in each hidden unit.
        outputs: For each of `END_NAMES`, a bias and each hidden unit's weight.
        defects: For each defect, its weight at each of `END_NAMES`.
        coverage_factors: By stage. It multiplies both distances, to cover left-out sources.
    """

    covariates: dict[str, CovariateRange]
    inputs: dict[str, list[float]]
    outputs: dict[str, list[float]]
    defects: dict[str, list[float]]
    coverage_factors: dict[str, float]

    def predict_margins(self, inputs: ErrorInputs) -> ErrorMargins:
        """Return the margins of one estimate."""
        ranges, first_layer, second_layer, defect_weights = self._matrices
        values = np.array([inputs.covariates[name] for name in self.covariates], float)
        scores = np.append(standardize_values(values, ranges), 1)
        ordinary = inputs.scale * np.exp(evaluate_network(scores, first_layer, second_layer))
        defects = np.array([inputs.defects[name] for name in self.defects], float)
        doubling_count = measure_extrapolation(values, ranges) / _DOUBLING_EXTRAPOLATION
        factor = self.coverage_factors[inputs.stage] * 2 ** min(doubling_count, _MAX_DOUBLING_COUNT)
        below, above = (factor * add_defects(ordinary, defects, defect_weights)).tolist()
        return ErrorMargins(max(below, inputs.unbounded_loss), above)

    @functools.cached_property
    def _matrices(self) -> tuple[FloatArray, FloatArray, FloatArray, FloatArray]:
        return (
            np.array(list(self.covariates.values()), float),
            np.array([self.inputs[name] for name in (*self.covariates, INTERCEPT)]),
            np.transpose([self.outputs[name] for name in END_NAMES]),
            np.array(list(self.defects.values())),
        )


def add_defects(distances: FloatArray, defects: FloatArray, weights: FloatArray) -> FloatArray:
    """Add the weighted `defects` to `distances`, of shape (..., 2), in quadrature.

    Args:
        defects: Shape (..., defect_count).
        weights: Shape (defect_count, 2).
    """
    return np.asarray(np.sqrt(np.square(distances) + np.square(defects) @ np.square(weights)))
