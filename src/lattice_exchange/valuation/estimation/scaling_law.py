"""What a finite training set costs, by its rows over the features' effective width."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.statistics.spectrum import Spectrum

# The Fisher information p * (1 - p) of a typical row near a decision boundary.
_BOUNDARY_ROW_INFORMATION = 1 / 6
# Class signal falls with this power of a direction's variance.
_SIGNAL_EXPONENT = 0.7
_ITERATION_COUNT = 25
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
    variances, multiplicities = spectrum.variances, spectrum.multiplicities
    curvatures = informations + error_counts
    row_counts = curvatures / _BOUNDARY_ROW_INFORMATION
    explicit_ridges = l2_penalty / curvatures
    ridges = explicit_ridges + spectrum.total_variance / row_counts
    for _ in range(_ITERATION_COUNT):
        filters = variances / (variances + ridges[:, None])
        ridges = explicit_ridges + ridges * (filters @ multiplicities) / row_counts
    effective_widths = filters**2 @ multiplicities
    signals = multiplicities * variances**_SIGNAL_EXPONENT
    return Overfitting(
        noise_variances=effective_widths * curvatures / informations**2,
        interpolation=effective_widths / row_counts,
        shrinkage=1 - filters @ signals / signals.sum(),
    )


def interpolate_learning_curve(
    buyer_row_count: int, seller_row_count: float, gain: float
) -> tuple[tuple[int, float], ...]:
    """Return (row_count, gain) on the power law from no seller rows and no gain to all of both."""
    row_counts = seller_row_count * np.array(_CURVE_SHARES)
    progress = 1 - (1 + row_counts / buyer_row_count) ** -_CURVE_EXPONENT
    gains = gain * progress / progress[-1]
    return tuple(zip(map(int, row_counts), gains.tolist(), strict=True))
