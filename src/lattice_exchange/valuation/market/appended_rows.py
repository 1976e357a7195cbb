"""The moments of the rows that a table has gained since an earlier sketch."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.sketch import NoisyMoments, decode_sketch
from lattice_exchange.valuation.types import ReleasedSketch

# A class's appended mean is mostly noise if a smaller share of its rows is appended.
_MIN_APPENDED_SHARE = 0.05


class SegmentMoments(NamedTuple):
    """Arrays with an entry for each class, in model-input units.

    Attributes:
        variances: Of an input within the class, averaged over the inputs.
        noise_variances: Of the privacy noise in an entry of the class's mean.
    """

    counts: FloatArray
    means: FloatArray
    variances: FloatArray
    noise_variances: FloatArray

    def estimate_mean_errors(self, variances: FloatArray | float) -> FloatArray:
        """Return the squared error in an entry of each mean, if the rows have these `variances`."""
        sampling_variances = np.maximum(variances, 0) / self.counts.clip(min=1)
        return np.asarray(self.noise_variances + sampling_variances)


def split_sketch(
    listed_sketch: ReleasedSketch, earlier_sketch: ReleasedSketch
) -> tuple[SegmentMoments, SegmentMoments, IntArray]:
    """Return the earlier rows, the appended rows, and the classes that have enough of both."""
    listed, earlier = decode_sketch(listed_sketch), decode_sketch(earlier_sketch)
    counts = listed.counts - earlier.counts
    shares = counts / listed.counts.clip(min=1)
    indices = np.flatnonzero((earlier.counts > 0) & (shares >= _MIN_APPENDED_SHARE))
    shares, earlier_squares = shares.clip(min=_MIN_APPENDED_SHARE), _compute_mean_squares(earlier)
    means = earlier.means + (listed.means - earlier.means) / shares[:, None]
    squares = earlier_squares + (_compute_mean_squares(listed) - earlier_squares) / shares
    noise = (listed.mean_variances - (1 - shares) ** 2 * earlier.mean_variances) / shares**2
    return (
        _build_moments(earlier.counts, earlier.means, earlier_squares, earlier.mean_variances),
        _build_moments(counts, means, squares, noise.clip(min=0)),
        indices,
    )


def _compute_mean_squares(moments: NoisyMoments) -> FloatArray:
    variances = np.einsum("cii->ci", moments.covariances)
    return np.asarray(np.mean(variances + moments.means**2, axis=1, dtype=float))


def _build_moments(
    counts: FloatArray, means: FloatArray, mean_squares: FloatArray, noise: FloatArray
) -> SegmentMoments:
    return SegmentMoments(counts, means, mean_squares - np.mean(means**2, axis=1) + noise, noise)
