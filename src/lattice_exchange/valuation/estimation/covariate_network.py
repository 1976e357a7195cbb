"""A network with one hidden layer, on covariates that are held within their fitted ranges."""

import math
from typing import Annotated, NamedTuple, TypeAlias

import numpy as np
from scipy.special import expit

from lattice_exchange.models.compilation import Doubles, build_array_type, compile_kernel
from lattice_exchange.protocol.arrays import FloatArray

INTERCEPT = "intercept"

# Scores saturate here, so that a few extreme mixes do not determine a covariate's effect.
_MAX_STANDARD_SCORE = 3.0
_MIN_RANGE_LENGTH = 0.1
_Ranges: TypeAlias = Annotated[FloatArray, build_array_type(np.float64, 2)]


class CovariateRange(NamedTuple):
    """The values of one covariate on which a network was fitted."""

    lower: float
    mean: float
    upper: float
    deviation: float


def evaluate_network(values: FloatArray, inputs: FloatArray, outputs: FloatArray) -> FloatArray:
    """Apply the matrices `inputs` and `outputs`, whose first row is a bias, around a SiLU."""
    sums = values @ inputs
    return np.asarray(outputs[0] + sums * expit(sums) @ outputs[1:])


@compile_kernel
def standardize_values(values: Doubles, ranges: _Ranges) -> FloatArray:
    """Return the standard scores of `values`, each clipped to its `CovariateRange` in `ranges`."""
    scores = np.empty(len(values))
    for index, value in enumerate(values):
        lower, mean, upper, deviation = ranges[index]
        score = (min(max(value, lower), upper) - mean) / deviation
        scores[index] = _MAX_STANDARD_SCORE * math.tanh(score / _MAX_STANDARD_SCORE)
    return scores


@compile_kernel
def measure_extrapolation(values: Doubles, ranges: _Ranges) -> float:
    """Return the largest distance of one of `values` from its range, in lengths of that range."""
    distance = 0.0
    for index, value in enumerate(values):
        lower, _, upper, _ = ranges[index]
        excess = max(lower - value, value - upper)
        distance = max(distance, excess / max(upper - lower, _MIN_RANGE_LENGTH))
    return distance
