"""The quantiles of an estimate's error, from any estimator's terms and covariates.

A term is a magnitude in units of the score, such as the gap between two predictors. A covariate is
dimensionless. The error's median is a weighted sum of the terms, and its distance to each end of
the interval is a weighted norm of them. A small network gives those weights from the covariates.
"""

import functools
from collections.abc import Mapping
from typing import NamedTuple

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

OUTPUT_NAMES = ("median", "lower", "upper")
# Added to each distance from the median. It cheaply covers small errors that no term shows.
MIN_DISTANCE = 0.005
# No error was observed outside the ranges, so this is a prior: the interval doubles for each
# quarter of a range's length by which a covariate exceeds that range.
_DOUBLING_EXTRAPOLATION = 0.25
_MAX_DOUBLING_COUNT = 20


class ErrorInputs(NamedTuple):
    """The non-negative `terms` and the `covariates` of one estimate, by name.

    Attributes:
        unbounded_loss: The least distance to the interval's lower end. It is a prior for a defect
            whose size no release shows, and that is mostly mild in the fitted samples.
    """

    terms: Mapping[str, float]
    covariates: Mapping[str, float]
    unbounded_loss: float = 0.0


class ErrorQuantiles(NamedTuple):
    """The true score minus the predicted one: its `median`, and the ends of its 90% interval."""

    lower: float
    median: float
    upper: float

    def compute_interval(self, score: float) -> tuple[float, float]:
        """Return the true score's interval, extended to contain the predicted `score`.

        Its center is within [0, 1], but its ends may not be.
        """
        center = min(max(score + self.median, 0.0), 1.0)
        lower, upper = center + self.lower - self.median, center + self.upper - self.median
        return min(lower, score), max(upper, score)


class ErrorModel(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """The result of `calibration.error_fit`.

    Attributes:
        inputs: For `INTERCEPT` and each covariate, its weight in each hidden unit.
        outputs: For each of `OUTPUT_NAMES` and each term, a bias and each hidden unit's weight.
            Those of the interval's ends give the logarithm of the term's weight.
    """

    covariates: dict[str, CovariateRange]
    inputs: dict[str, list[float]]
    outputs: dict[str, dict[str, list[float]]]

    def predict_quantiles(self, inputs: ErrorInputs) -> ErrorQuantiles:
        """Return the quantiles for one estimate."""
        ranges, first_layer, second_layer = self._matrices
        values = np.array([inputs.covariates[name] for name in self.covariates], float)
        terms = np.array([inputs.terms[name] for name in self.outputs["median"]], float)
        scores = np.append(standardize_values(values, ranges), 1)
        weights = evaluate_network(scores, first_layer, second_layer).reshape(-1, len(terms))
        median, squares = weight_terms(terms, weights)
        doubling_count = measure_extrapolation(values, ranges) / _DOUBLING_EXTRAPOLATION
        widening = 2 ** min(doubling_count, _MAX_DOUBLING_COUNT)
        below, above = (widening * (x**0.5 + MIN_DISTANCE) for x in squares.sum(axis=1).tolist())
        below = max(below, inputs.unbounded_loss)
        return ErrorQuantiles(float(median - below), float(median), float(median + above))

    @functools.cached_property
    def _matrices(self) -> tuple[FloatArray, FloatArray, FloatArray]:
        outputs = [
            self.outputs[key][name] for key in OUTPUT_NAMES for name in self.outputs["median"]
        ]
        return (
            np.array(list(self.covariates.values()), float),
            np.array([self.inputs[name] for name in (*self.covariates, INTERCEPT)]),
            np.transpose(outputs),
        )


def weight_terms(terms: FloatArray, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the median, and each term's part of the squared distance to each end.

    Args:
        terms: Shape (..., term_count).
        weights: Shape (..., 3, term_count). The network's outputs, in the order of `OUTPUT_NAMES`.
    """
    squares = np.square(np.exp(weights[..., 1:, :]) * terms[..., None, :])
    return np.vecdot(weights[..., 0, :], terms), squares
