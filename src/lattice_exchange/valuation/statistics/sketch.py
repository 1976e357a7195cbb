"""From a noisy, possibly impossible sketch to feasible class moments."""

import math
from dataclasses import dataclass

import numpy as np

from lattice_exchange.datasets.transform import MAX_ROW_NORM
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.statistics.moments import (
    ClassMoments,
    decompose_matrix,
    has_eigenvalues_above,
    rebuild_matrices,
)
from lattice_exchange.valuation.types import ReleasedSketch

# Model inputs have unit variance. A floor keeps every density and preconditioner finite.
MIN_VARIANCE = 0.02
# A table's mean squared row norm is below its bound by this share: about 0.3 for the reference set,
# under the first value if every row is clipped, and over the second at up to 1.5 times its scale.
_CLIPPED_HEADROOM, _UNCLIPPED_HEADROOM = 0.01, 0.025
# With a larger deviation of that share, a sketch cannot tell both cases apart.
_MAX_HEADROOM_DEVIATION = 0.03


@dataclass(frozen=True)
class NoisyMoments:
    """Moments as released, with the variance that privacy noise adds to one entry of each class.

    Attributes:
        sample_counts: The rows behind each class's moments, where they differ from `counts`.
    """

    counts: FloatArray
    means: FloatArray
    covariances: FloatArray
    mean_variances: FloatArray
    covariance_variances: FloatArray
    sample_counts: FloatArray | None = None


def decode_sketch(sketch: ReleasedSketch) -> NoisyMoments:
    """Convert `sketch` to model-input units and move each mean into the ball that rows lie in.

    Raises:
        LatticeError: `numerical_failure` if `sketch` is empty or not finite.
    """
    arrays = (sketch.counts, sketch.sums, sketch.second_moments)
    if not (all(np.isfinite(array).all() for array in arrays) and sketch.counts.max() > 0):
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "the sketch is empty or not finite")
    scale = get_input_scale(sketch.sums.shape[1])
    counts = np.maximum(sketch.counts, 0).astype(np.float64)
    inverse_counts = 1 / np.maximum(sketch.sample_counts, 1)
    means = clip_inputs(sketch.sums * (scale * inverse_counts[:, None]))
    covariances = sketch.second_moments * (scale**2 * inverse_counts[:, None, None])
    covariances -= means[:, :, None] * means[:, None, :]
    return NoisyMoments(
        counts=counts,
        means=means.astype(np.float32),
        covariances=covariances.astype(np.float32),
        mean_variances=sketch.sum_noise_variance * (scale * inverse_counts) ** 2,
        covariance_variances=sketch.moment_noise_variance * (scale**2 * inverse_counts) ** 2,
        sample_counts=sketch.sample_counts,
    )


def measure_saturation(sketch: ReleasedSketch) -> float:
    """Return 1 if every row of `sketch` may have been clipped, and 0 if many were not.

    The rows of a saturated table have lost their scale, which no release then bounds.
    """
    row_count, dimension = float(sketch.sample_counts.sum()), sketch.sums.shape[1]
    max_trace = max(row_count, 1) * MAX_ROW_NORM**2
    # A diagonal entry has twice the noise variance of another.
    variance = 2 * dimension * np.sum(sketch.moment_noise_variance * (sketch.sample_counts > 0))
    if (deviation := float(np.sqrt(variance)) / max_trace) > _MAX_HEADROOM_DEVIATION:
        return 0.0
    headroom = 1 - float(np.einsum("cii->", sketch.second_moments, dtype=float)) / max_trace
    limits = (_CLIPPED_HEADROOM, _UNCLIPPED_HEADROOM)
    return float(np.interp(headroom - 2 * deviation, limits, (1, 0))) if row_count else 0.0


def compute_variance_bound(noisy: NoisyMoments) -> float:
    """Return the trace of the within-class covariance, plus 2 deviations of its privacy noise."""
    shares, dimension = noisy.counts / noisy.counts.sum(), noisy.means.shape[1]
    # Subtracting the square of a noisy mean lowers each diagonal entry by `mean_variances`.
    traces = np.einsum("cii->c", noisy.covariances) + dimension * noisy.mean_variances
    noise_variance = 2 * dimension * shares**2 @ noisy.covariance_variances
    return float(shares @ traces + 2 * np.sqrt(noise_variance))


def clip_inputs(inputs: FloatArray) -> FloatArray:
    """Scale each of the model `inputs` into the ball that holds a committed table's rows."""
    return inputs * compute_clipping_scales(inputs)[:, None]


def compute_clipping_scales(inputs: FloatArray) -> FloatArray:
    """Return the factor that `clip_inputs` applies to each row."""
    radius = MAX_ROW_NORM * get_input_scale(inputs.shape[1])
    scales: FloatArray = radius / np.maximum(np.sqrt(np.vecdot(inputs, inputs)), radius)
    return scales


def denoise_moments(noisy: NoisyMoments, prior: ClassMoments) -> ClassMoments:
    """Shrink `noisy` towards `prior` by the known noise, and project it to feasible values.

    A deviation from the prior is split into a part common to all classes (the site's shift), which
    the whole table measures, and a part per class. Each is shrunk by its own noise level.
    """
    is_present = noisy.counts > 0
    weights = noisy.counts**2 / (noisy.counts**2).sum()

    mean_deviations = noisy.means - prior.means
    common_shift = weights @ mean_deviations
    means = np.array(prior.means + common_shift, dtype=np.float32)

    covariance_deviations = noisy.covariances - prior.covariances
    common_deviation = shrink_symmetric_matrix(
        np.tensordot(weights, covariance_deviations, axes=1),
        float(weights**2 @ noisy.covariance_variances),
    )
    covariances = np.array(prior.covariances + common_deviation, dtype=np.float32)

    for label in np.flatnonzero(is_present):
        means[label] += shrink_vector(
            mean_deviations[label] - common_shift, float(noisy.mean_variances[label])
        )
        covariances[label] += shrink_symmetric_matrix(
            covariance_deviations[label] - common_deviation,
            float(noisy.covariance_variances[label]),
        )
    return ClassMoments(noisy.counts, means, project_covariances(covariances))


def shrink_vector(vector: FloatArray, noise_variance: float) -> FloatArray:
    """Return the positive-part James-Stein estimate of a vector observed with white noise."""
    energy = max(float(np.sum(vector**2)), 1e-30)
    return vector * max(0.0, 1 - vector.size * noise_variance / energy)


def shrink_symmetric_matrix(matrix: FloatArray, noise_variance: float) -> FloatArray:
    """Estimate a symmetric matrix observed with Wigner noise of `noise_variance` an entry.

    Eigenvalues outside the noise spectrum get the shrinker that is optimal for a low-rank signal
    (Donoho and Feldman, 2022). The others share one linear factor, from their excess energy.
    """
    dimension = len(matrix)
    bulk_variance, margin = dimension * noise_variance, 1 + 3 / dimension
    # The margin covers the fluctuation of the largest noise eigenvalue.
    edge = math.sqrt(4 * bulk_variance * (1 + 2 * dimension ** (-2 / 3)))
    if has_eigenvalues_above(matrix, -edge) and has_eigenvalues_above(-matrix, -edge):
        return shrink_vector(matrix, margin * noise_variance)
    eigenvalues, eigenvectors = decompose_matrix(matrix)
    is_spike = abs(eigenvalues) > edge
    shrunk = np.sign(eigenvalues) * np.sqrt(np.maximum(eigenvalues**2 - 4 * bulk_variance, 0))
    if not is_spike.all():
        shrunk[~is_spike] = shrink_vector(eigenvalues[~is_spike], margin * bulk_variance)
    return rebuild_matrices(shrunk, eigenvectors)


def project_covariances(covariances: FloatArray) -> FloatArray:
    """Floor the eigenvalues at `MIN_VARIANCE` and cap each trace at the squared row norm bound."""
    max_trace = (MAX_ROW_NORM * get_input_scale(covariances.shape[-1])) ** 2
    projected = np.array(covariances, np.float32)
    for matrix in projected:
        if not has_eigenvalues_above(matrix, MIN_VARIANCE):
            eigenvalues, eigenvectors = decompose_matrix(matrix)
            matrix[:] = rebuild_matrices(np.maximum(eigenvalues, MIN_VARIANCE), eigenvectors)
        matrix *= max_trace / max(float(np.trace(matrix)), max_trace)
    return projected
