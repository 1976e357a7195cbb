"""Private EM for Gaussian components with a shared covariance, and with label errors.

A row's component depends only on that row, on earlier releases and on the row's own random draws.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from lattice_exchange.mixtures.denoising import (
    MARGINS,
    denoise_confusion,
    denoise_covariance,
    fit_error_rate,
)
from lattice_exchange.mixtures.geometry import (
    clip_rows,
    compute_matrix_power,
    count_pairs,
    sum_groups,
)
from lattice_exchange.mixtures.mechanism import Mechanism, sum_clipped_rows, sum_clipped_squares
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# Rounding each class's part adds at most one component for each class.
TARGET_COMPONENT_COUNT = 48
_MIN_COMPONENT_ROW_COUNT = 400
_LLOYD_ROUND_COUNT, _EM_ROUND_COUNT = 2, 3
# Shares of the mixture's rho: once, in each round, and for each of two label statistics.
_START_SHARE, _RADIUS_SHARE = 0.03, 0.005
_COUNT_SHARE, _SUM_SHARE, _MOMENT_SHARE = 0.004, 0.03, 0.008
_LABEL_SHARE = 0.01
_STUDENT_DEGREES = 4


class Sample(NamedTuple):
    """Model inputs, their labels' indices among the listed classes, and their weights."""

    inputs: FloatArray
    labels: IntArray
    weights: FloatArray


@dataclass(frozen=True)
class Clustering:
    """Released components, in order of their `classes`.

    Attributes:
        centers: In model inputs.
        metric: Maps model inputs to a subspace in which the components have unit covariance.
        label_logits: The log-probability of each (label, class). None takes labels as classes.
        logit_scale: Calibrates the result of `compute_class_logits`.
    """

    classes: IntArray
    counts: FloatArray
    centers: FloatArray
    metric: FloatArray
    label_logits: FloatArray | None = None
    logit_scale: float = 1.0

    def draw_components(
        self, inputs: FloatArray, labels: IntArray, rng: np.random.Generator
    ) -> IntArray:
        """Draw each row's class, and then its component, from their posterior distributions."""
        classes = labels
        if self.label_logits is not None:
            logits = self.logit_scale * self.compute_class_logits(inputs)
            logits += self.label_logits[labels] + rng.gumbel(size=logits.shape)
            classes = logits.argmax(axis=1)
        scores = self.score_centers(inputs, self.metric) + np.log(self.counts)
        return self.select_components(scores + rng.gumbel(size=scores.shape), classes)

    def score_centers(self, inputs: FloatArray, metric: FloatArray) -> FloatArray:
        """Return minus half of each squared distance under `metric`, up to a row's constant."""
        centers = self.centers @ metric
        return np.asarray(inputs @ (metric @ centers.T) - np.vecdot(centers, centers) / 2)

    def select_components(self, scores: FloatArray, classes: IntArray) -> IntArray:
        """Return the component with the highest score in each row's class."""
        return np.asarray(np.where(classes[:, None] == self.classes, scores, -np.inf).argmax(1))

    def compute_class_logits(self, inputs: FloatArray) -> FloatArray:
        """Average the mixture's overconfident logits with those of its linear discriminant."""
        centers, sizes = self.centers @ self.metric, np.bincount(self.classes, self.counts)
        means = sum_groups(centers * self.counts[:, None], self.classes, len(sizes))
        means /= sizes[:, None]
        offsets = centers - means[self.classes]
        covariance = np.eye(centers.shape[1]) + (offsets.T * self.counts) @ offsets / sizes.sum()
        weights = np.linalg.solve(covariance, means.T)
        logits = inputs @ (self.metric @ weights) - np.vecdot(means, weights.T) / 2 + np.log(sizes)
        scores = self.score_centers(inputs, self.metric) + np.log(self.counts)
        starts = np.searchsorted(self.classes, np.arange(len(sizes)))
        logits = (logits + np.logaddexp.reduceat(scores, starts, axis=1)) / 2
        # Gaussian logits overstate large margins, so these follow a Student distribution's.
        deficits = logits.max(axis=1, keepdims=True) - logits
        return np.asarray(-_STUDENT_DEGREES * np.log1p(deficits / _STUDENT_DEGREES))


def fit_clustering(
    mechanism: Mechanism,
    sample: Sample,
    label_counts: FloatArray,
    principal_map: FloatArray,
    rng: np.random.Generator,
) -> Clustering:
    """Run k-means within each label, and then stochastic EM. `label_counts` must be released."""
    means = _release_label_means(mechanism, sample, label_counts)
    basis = np.linalg.qr(np.hstack([principal_map, (means[1:] - means[0]).T]))[0]
    residuals, rank = (sample.inputs - means[sample.labels]) @ basis, basis.shape[1]
    radius = mechanism.release_radius(
        _RADIUS_SHARE, np.vecdot(residuals, residuals), sample.weights, rank
    )
    component_size = max(_MIN_COMPONENT_ROW_COUNT, label_counts.sum() / TARGET_COMPONENT_COUNT)
    component_counts = np.maximum(np.rint(label_counts / component_size), 1).astype(int)
    classes = np.repeat(np.arange(len(means)), component_counts)
    deviations = np.linalg.norm(principal_map, axis=0)
    offsets = clip_rows(rng.standard_normal((len(classes), len(deviations))) * deviations, 0.1)
    centers = means[classes] + offsets @ np.linalg.pinv(principal_map)
    metric = basis * 1.1 * math.sqrt(rank) / radius
    clustering = Clustering(classes, np.ones(len(classes)), centers, metric)
    for _ in range(_LLOYD_ROUND_COUNT):
        scores = clustering.score_centers(sample.inputs, principal_map)
        components = clustering.select_components(scores, sample.labels)
        clustering = _update_components(mechanism, sample, clustering, components)
    confusion: FloatArray = np.ones((len(means), len(means)))
    for _ in range(_EM_ROUND_COUNT):
        clustering = _update_label_errors(mechanism, sample, clustering, confusion)
        components = clustering.draw_components(sample.inputs, sample.labels, rng)
        clustering = _update_components(mechanism, sample, clustering, components)
        pairs = count_pairs(classes[components], sample.labels, confusion.shape, sample.weights)
        confusion = denoise_confusion(*mechanism.add_noise(_LABEL_SHARE, pairs, 1))
    return _update_label_errors(mechanism, sample, clustering, confusion)


def _release_label_means(mechanism: Mechanism, sample: Sample, counts: FloatArray) -> FloatArray:
    inputs, labels, weights = sample
    squared_norms = np.vecdot(inputs, inputs)
    radius = mechanism.release_radius(_RADIUS_SHARE, squared_norms, weights, inputs.shape[1])
    sums = sum_clipped_rows(inputs, weights, labels, len(counts), radius)
    sums, deviation = mechanism.add_noise(_START_SHARE, sums, radius)
    mean = sums.sum(axis=0) / counts.sum()
    offsets = sums / counts[:, None] - mean
    factors = np.maximum(
        1 - (deviation / counts) ** 2 / (np.mean(offsets**2, axis=1) + 1e-12), 0.05
    )
    return np.asarray(mean + offsets * factors[:, None])


def _update_components(
    mechanism: Mechanism, sample: Sample, clustering: Clustering, components: IntArray
) -> Clustering:
    metric, weights, component_count = clustering.metric, sample.weights, len(clustering.classes)
    radius = 1.2 * math.sqrt(metric.shape[1])
    counts = np.bincount(components, weights, component_count).astype(float)
    counts = np.maximum(mechanism.add_noise(_COUNT_SHARE, counts, 1)[0], 10)
    residuals = sample.inputs @ metric - (clustering.centers @ metric)[components]
    sums = sum_clipped_rows(residuals, weights, components, component_count, 1.2 * radius)
    sums, deviation = mechanism.add_noise(_SUM_SHARE, sums, 1.2 * radius)
    steps = sums * (counts / (counts**2 + 10 * deviation**2))[:, None]
    moment = sum_clipped_squares(residuals - steps[components], weights, radius)
    moment, deviation = mechanism.release_moment(_MOMENT_SHARE, moment, radius)
    # Clipping removes about a tenth of the variance.
    factor = 1.1 / counts.sum()
    covariance = denoise_covariance(factor * moment, factor * deviation, np.eye(len(moment)))
    return replace(
        clustering,
        counts=counts,
        centers=clustering.centers + steps @ np.linalg.pinv(metric),
        metric=metric @ compute_matrix_power(covariance, -0.5),
    )


def _update_label_errors(
    mechanism: Mechanism, sample: Sample, clustering: Clustering, confusion: FloatArray
) -> Clustering:
    """Scale the errors of `confusion` to the rate that a histogram of the margins shows."""
    if len(confusion) == 1:
        return clustering
    logits = clustering.compute_class_logits(sample.inputs)
    ordered = np.sort(logits, axis=1)
    margins = ordered[:, -1] - np.logaddexp.reduce(ordered[:, :-1], axis=1)
    bins = np.searchsorted((MARGINS[1:] + MARGINS[:-1]) / 2, margins)
    is_correct = logits.argmax(axis=1) == sample.labels
    counts = count_pairs(bins, is_correct, (len(MARGINS), 2), sample.weights)
    rate, scale = fit_error_rate(*mechanism.add_noise(_LABEL_SHARE, counts, 1), len(confusion))
    errors = (confusion + 0.5) * (1 - np.eye(len(confusion))) / confusion.sum(1, keepdims=True)
    sizes = np.bincount(clustering.classes, clustering.counts)
    errors *= rate / np.average(errors.sum(axis=1), weights=sizes)
    probabilities = errors + np.diag(np.maximum(1 - errors.sum(axis=1), 0.05))
    return replace(clustering, label_logits=np.log(probabilities).T, logit_scale=scale)
