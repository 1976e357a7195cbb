"""Releases the mixture of a table in three passes over its blocks, under rho-zCDP.

| Statistic | L2 sensitivity |
| --- | --- |
| Counts, histograms, and each step of a radius's bisection | 1 |
| Sums of offsets that are clipped to a released radius R | R |
| Second moments of those offsets | R**2 |
| Sums of squared norms over R**2, limited to 4, minus 1 | 3 |
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from lattice_exchange.mixtures.clustering import Clustering, Sample, fit_clustering
from lattice_exchange.mixtures.denoising import denoise_confusion, denoise_label_shares
from lattice_exchange.mixtures.geometry import MixtureSpace, count_pairs, sum_groups
from lattice_exchange.mixtures.mechanism import (
    Mechanism,
    NoiseSampler,
    sum_clipped_rows,
    sum_clipped_squares,
)
from lattice_exchange.mixtures.payload import (
    MAX_COVARIANCE_WIDTH,
    Mixture,
    MixturePayload,
    encode_mixture,
)
from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# The expected sizes of the Poisson samples for EM, which is in memory, and for the other passes.
CLUSTERED_ROW_COUNT, _SUMMED_ROW_COUNT = 60_000, 500_000
# Shares of rho. EM takes 0.32, and the centers take what the others leave.
_LABEL_COUNT_SHARE, _COUNT_SHARE, _CONFUSION_SHARE, _PAIR_SHARE = 0.015, 0.015, 0.03, 0.01
_RADIUS_SHARE, _VARIANCE_SHARE, _SHIFT_SHARE, _COVARIANCE_SHARE = 0.005, 0.02, 0.2, 0.12
_MAX_SQUARED_NORM_RATIO = 4


def release_mixture(
    read_blocks: Callable[[], Iterable[TrainingRows]],
    space: MixtureSpace,
    *,
    class_count: int,
    public_row_count: int,
    rho: float,
    sample_noise: NoiseSampler,
    rng: np.random.Generator,
) -> MixturePayload | None:
    """Return the mixture, or None if no class has enough rows. Either result costs `rho`.

    Args:
        read_blocks: Yields the same blocks on each call, at least one. Their inputs are finite,
            unmapped model inputs and residuals. One patient's weights must sum to at most 1.
        public_row_count: A released approximation of the row count. It sets the sampling rates.
        rng: Draws the samples and the components. Its seed must be secret.
    """
    mechanism = Mechanism(rho, sample_noise)
    rate = CLUSTERED_ROW_COUNT / max(public_row_count, 1)
    sample, residual_energies = _draw_sample(read_blocks(), space, rate, rng)
    counts = np.bincount(sample.labels, sample.weights, class_count).astype(float)
    counts, deviation = mechanism.add_noise(_LABEL_COUNT_SHARE, counts, 1)
    classes = np.flatnonzero(counts > max(3.5 * deviation, 5))
    if not len(classes):
        return None
    sample = Sample(sample.inputs, *_index_labels(classes, sample.labels, sample.weights))
    clustering = fit_clustering(mechanism, sample, counts[classes], space.principal_map, rng)
    components = clustering.draw_components(sample.inputs, sample.labels, rng)
    offsets = sample.inputs - clustering.centers[components]
    squared_norms = np.vecdot(offsets, offsets) + residual_energies
    radius = mechanism.release_radius(_RADIUS_SHARE, squared_norms, sample.weights, space.width)
    rate, seed = _SUMMED_ROW_COUNT / max(public_row_count, 1), int.from_bytes(rng.bytes(32))
    table = _AssignedTable(read_blocks, space, classes, clustering, rate, seed)
    return encode_mixture(_release_components(mechanism, table, radius))


@dataclass(frozen=True)
class _AssignedTable:
    """A Poisson sample of the rows of `classes`. `seed` fixes it, and each row's component."""

    read_blocks: Callable[[], Iterable[TrainingRows]]
    space: MixtureSpace
    classes: IntArray
    clustering: Clustering
    sampling_rate: float
    seed: int

    def read_offsets(
        self, centers: FloatArray
    ) -> Iterator[tuple[FloatArray, FloatArray, IntArray, IntArray]]:
        """Yield each block's offsets from `centers`, weights, components and label indices."""
        rng = np.random.default_rng(self.seed)
        for inputs, labels, weights, _ in self.read_blocks():
            indices = np.flatnonzero(rng.random(len(labels)) < self.sampling_rate)
            rows = inputs.select_rows(indices)
            targets, row_weights = _index_labels(self.classes, labels[indices], weights[indices])
            components = self.clustering.draw_components(rows.projected, targets, rng)
            offsets = self.space.build_points(rows) - centers[components]
            yield offsets, row_weights, components, targets


def _index_labels(
    classes: IntArray, labels: IntArray, weights: FloatArray
) -> tuple[IntArray, FloatArray]:
    """Return the indices of `labels` in `classes`, and `weights` with 0 for other labels.

    Skipping the rows of other labels would make the duration depend on their exact count.
    """
    indices = np.searchsorted(classes[:-1], labels)
    return indices, weights.astype(float) * (classes[indices] == labels)


def _draw_sample(
    blocks: Iterable[TrainingRows], space: MixtureSpace, rate: float, rng: np.random.Generator
) -> tuple[Sample, FloatArray]:
    """Return a Poisson sample, and the squared norms of its scaled residuals."""
    parts = []
    for inputs, labels, weights, _ in blocks:
        indices = np.flatnonzero(rng.random(len(labels)) < rate)
        projected, residuals = inputs.select_rows(indices)
        energies = space.residual_scale**2 * np.square(residuals, dtype=float).sum(axis=1)
        parts.append((projected, labels[indices], weights[indices].astype(float), energies))
    projected, labels, weights, energies = map(np.concatenate, zip(*parts, strict=True))
    return Sample(projected, labels, weights), energies


def _release_components(mechanism: Mechanism, table: _AssignedTable, radius: float) -> Mixture:
    width, class_count = table.space.width, len(table.classes)
    # Without residuals, the sketch already has each class's covariance.
    has_covariance = table.space.residual_width > 0 and width <= MAX_COVARIANCE_WIDTH
    reserved_share = _SHIFT_SHARE + _VARIANCE_SHARE + has_covariance * _COVARIANCE_SHARE
    label_counts, centers, deviations = _release_centers(mechanism, table, radius, reserved_share)
    counts = label_counts.sum(axis=1)
    sums, excesses = np.zeros((class_count, width)), np.zeros(len(centers))
    moment = np.zeros((width, width) if has_covariance else 0)
    for offsets, weights, components, labels in table.read_offsets(centers):
        sums += sum_clipped_rows(offsets, weights, labels, class_count, radius)
        ratios = np.minimum(np.vecdot(offsets, offsets) / radius**2, _MAX_SQUARED_NORM_RATIO)
        excesses += np.bincount(components, weights * (ratios - 1), len(centers))
        if has_covariance:
            moment += sum_clipped_squares(offsets, weights, radius)
    shifts = _release_means(mechanism, _SHIFT_SHARE, sums, label_counts.sum(axis=0), radius)
    variances = radius**2 * _release_variance_ratios(mechanism, excesses, counts)
    # The offsets include the noise of their centers.
    variances = np.maximum(variances - width * deviations**2, variances / 2)
    covariance, covariance_deviation = None, 0.0
    if has_covariance:
        noisy, deviation = mechanism.release_moment(_COVARIANCE_SHARE, moment, radius)
        covariance = noisy[np.tril_indices(width)] / counts.sum()
        covariance_deviation = float(deviation / counts.sum())
    return Mixture(
        table.classes,
        table.clustering.classes,
        label_counts,
        table.clustering.metric,
        centers,
        deviations,
        *shifts,
        variances,
        covariance,
        covariance_deviation,
    )


def _release_centers(
    mechanism: Mechanism, table: _AssignedTable, radius: float, reserved_share: float
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the counts by (component, label), the full-width centers and their deviations."""
    classes, class_count = table.clustering.classes, len(table.classes)
    centers = np.pad(table.clustering.centers, ((0, 0), (0, table.space.residual_width)))
    sums, pairs = np.zeros_like(centers), np.zeros((len(centers), class_count))
    for offsets, weights, components, labels in table.read_offsets(centers):
        sums += sum_clipped_rows(offsets, weights, components, len(centers), radius)
        pairs += count_pairs(components, labels, (len(centers), class_count), weights)
    counts = np.maximum(mechanism.add_noise(_COUNT_SHARE, pairs.sum(axis=1), 1)[0], 3)
    class_pairs = sum_groups(pairs, classes, class_count)
    confusion = denoise_confusion(*mechanism.add_noise(_CONFUSION_SHARE, class_pairs, 1))
    expected = (confusion / confusion.sum(axis=1, keepdims=True))[classes] * counts[:, None]
    label_shares = denoise_label_shares(*mechanism.add_noise(_PAIR_SHARE, pairs, 1), expected)
    share = mechanism.remaining_share - reserved_share
    steps, deviations = _release_means(mechanism, share, sums, counts, radius)
    return label_shares * counts[:, None], centers + steps, deviations


def _release_means(
    mechanism: Mechanism, share: float, sums: FloatArray, counts: FloatArray, radius: float
) -> tuple[FloatArray, FloatArray]:
    """Return the means and their deviations. A small group's noise is limited to `radius` / 3."""
    noisy, deviation = mechanism.add_noise(share, sums, radius)
    divisors = np.maximum(counts, 3 * deviation * math.sqrt(sums.shape[1]) / radius)
    return noisy / divisors[:, None], deviation / divisors


def _release_variance_ratios(
    mechanism: Mechanism, excesses: FloatArray, counts: FloatArray
) -> FloatArray:
    noisy, deviation = mechanism.add_noise(_VARIANCE_SHARE, excesses, _MAX_SQUARED_NORM_RATIO - 1)
    mean = noisy.sum() / counts.sum()
    differences = (noisy - mean * counts) * counts / (counts**2 + 16 * deviation**2)
    return np.asarray(np.maximum(1 + mean + differences, 0.02))
