"""What a finite training set costs, by its rows over the features' effective width."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.models.compilation import Doubles, Scalar, compile_kernel
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.spectrum import Spectrum

# The Fisher information p * (1 - p) of a typical row near a decision boundary.
_BOUNDARY_ROW_INFORMATION = 1 / 6
# Class signal falls with this power of a direction's variance.
_SIGNAL_EXPONENT = 0.7
_ITERATION_COUNT = 24
_CURVE_SHARES = (0.125, 0.25, 0.5, 1.0)
_CURVE_EXPONENT = 0.3


class Overfitting(NamedTuple):
    """The state of a linear model's fit, for each class.

    Attributes:
        noise_variances: Of the logit, relative to a calibrated model.
        interpolation: From 0 to 1, where the rows near the boundary can just be fitted exactly.
        shrinkage: The share of the signal that explicit and implicit regularization remove.
    """

    noise_variances: FloatArray
    interpolation: FloatArray
    shrinkage: FloatArray


def predict_overfitting(
    spectrum: Spectrum, l2_penalty: float, informations: FloatArray, error_counts: FloatArray
) -> Overfitting:
    """Treat each class as a ridge regression on the rows near its boundary or mislabelled.

    In high dimensions, that regression acts on the population with a larger ridge, which is the
    fixed point of `ridge = l2_penalty / curvature + ridge * df(ridge) / row_count`.

    Args:
        informations: Each class's sum of p * (1 - p) over the training rows, with correct labels.
        error_counts: Each class's number of random label errors.
    """
    arrays = spectrum.variances, spectrum.multiplicities, informations, error_counts
    return Overfitting(*_solve_fixed_points(l2_penalty, *[np.asarray(x, float) for x in arrays]))


@compile_kernel
def _solve_fixed_points(
    l2_penalty: Scalar,
    variances: Doubles,
    multiplicities: Doubles,
    informations: Doubles,
    error_counts: Doubles,
) -> FloatArray:
    """Return the fields of `Overfitting` as the rows of one matrix."""
    fields = np.empty((3, len(informations)))
    for label, information in enumerate(informations):
        curvature, total_variance = information + error_counts[label], 0.0
        row_count, explicit_ridge = curvature / _BOUNDARY_ROW_INFORMATION, l2_penalty / curvature
        for index in range(len(variances)):
            total_variance += multiplicities[index] * variances[index]
        ridge = explicit_ridge + total_variance / row_count
        for _ in range(_ITERATION_COUNT):
            freedom = 0.0
            for index in range(len(variances)):
                freedom += multiplicities[index] * variances[index] / (variances[index] + ridge)
            ridge = explicit_ridge + ridge * freedom / row_count
        effective_width = total_signal = lost_signal = 0.0
        for index, variance in enumerate(variances):
            signal = multiplicities[index] * variance**_SIGNAL_EXPONENT
            effective_width += multiplicities[index] * (variance / (variance + ridge)) ** 2
            lost_signal += signal * ridge / (variance + ridge)
            total_signal += signal
        fields[0, label] = effective_width * curvature / information**2
        fields[1, label], fields[2, label] = effective_width / row_count, lost_signal / total_signal
    return fields


def interpolate_learning_curve(
    buyer_row_count: int, seller_row_count: float, gain: float
) -> tuple[tuple[int, float], ...]:
    """Return (row_count, gain) on the power law from no seller rows and no gain to all of both."""
    row_counts = [share * seller_row_count for share in _CURVE_SHARES]
    progress = {
        count: 1 - (1 + count / buyer_row_count) ** -_CURVE_EXPONENT for count in row_counts
    }
    return tuple((int(x), gain * progress[x] / progress[row_counts[-1]]) for x in row_counts)
