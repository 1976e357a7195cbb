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
        second_moments: About the origin.
        moment_noise_variances: Of the privacy noise in an off-diagonal entry of `second_moments`.
    """

    counts: FloatArray
    means: FloatArray
    variances: FloatArray
    noise_variances: FloatArray
    second_moments: FloatArray
    moment_noise_variances: FloatArray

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
    shares, earlier_moments = shares.clip(min=_MIN_APPENDED_SHARE), _compute_second_moments(earlier)
    means = earlier.means + (listed.means - earlier.means) / shares[:, None]
    changes = (_compute_second_moments(listed) - earlier_moments) / shares[:, None, None]
    earlier_noise, listed_noise = (
        np.array([x.mean_variances, x.covariance_variances]) for x in (earlier, listed)
    )
    noise = (listed_noise - (1 - shares) ** 2 * earlier_noise) / shares**2
    return (
        _build_moments(earlier.counts, earlier.means, earlier_moments, earlier_noise),
        _build_moments(counts, means, earlier_moments + changes, noise.clip(min=0)),
        indices,
    )


def _compute_second_moments(moments: NoisyMoments) -> FloatArray:
    return np.asarray(moments.covariances + moments.means[:, :, None] * moments.means[:, None, :])


def _build_moments(
    counts: FloatArray, means: FloatArray, second_moments: FloatArray, noise: FloatArray
) -> SegmentMoments:
    """`noise` has the noise variances of `means` and of `second_moments` as its two rows."""
    squares = np.einsum("cii->ci", second_moments)
    variances = np.mean(squares - means**2, axis=1, dtype=float) + noise[0]
    return SegmentMoments(counts, means, variances, noise[0], second_moments, noise[1])
