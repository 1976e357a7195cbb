"""The candidate releases, with seeded noise. Neighboring tables differ by one added row.

All rows are in the coordinates of `Schema`, which depend only on the public reference set.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from sklearn.cluster import KMeans

from benchmarks.alternatives.releases.linear_algebra import (
    clip_rows,
    compute_clip_factors,
    compute_matrix_power,
    compute_softmax,
    encode_one_hot,
    split_into_chunks,
    sum_groups,
)
from lattice_exchange.models.label_counts import count_label_outcomes

_VARIANCE_FLOOR = 0.3
_CLUSTER_AXIS_COUNT = 32
_CLIP_QUANTILE = 0.8
_STEP_COUNT, _BLOCK_COUNT, _MOMENTUM = 48, 8, 0.8
# The summed noise of all steps moves a logit by about `_LOGIT_DRIFT`.
_CLIP_NORM, _LOGIT_DRIFT, _BIAS_INPUT = 0.3, 1.5, 0.15
# The share of a row's summed updates to its own logits that other rows' updates do not cancel.
_OWN_UPDATE_SHARE = 0.2


def add_noise(values, sensitivity, rho, random):
    """Return the result of the Gaussian mechanism at cost `rho`, and its noise deviation."""
    deviation = sensitivity / math.sqrt(2 * rho)
    return values + deviation * random.standard_normal(np.shape(values)), deviation


class Schema:
    """Whitens the reference set with a variance floor. The leading axes span its class means."""

    def __init__(self, features, labels, class_count):
        self.mean, deviations = features.mean(axis=0), features.std(axis=0)
        deviations = np.maximum(deviations, 0.2 * np.median(deviations[deviations > 0]))
        standardized = (features - self.mean) / deviations
        variances, axes = (x[..., ::-1] for x in np.linalg.eigh(np.cov(standardized.T)))
        whitening = axes / np.sqrt(variances + _VARIANCE_FLOOR)
        class_sums = sum_groups(standardized, labels, class_count) @ whitening
        span = np.linalg.svd(class_sums, full_matrices=False)[2][: class_count - 1].T
        rotation = np.linalg.qr(np.hstack([span, np.eye(len(axes))]))[0]
        self.encoding = (whitening @ rotation / deviations[:, None]).astype(np.float32)
        self.decoding = np.linalg.inv(self.encoding)
        self.cluster_axes = self.decoding * deviations @ np.float32(axes[:, :_CLUSTER_AXIS_COUNT])
        self.class_count, self.rows, self.labels = class_count, self.encode_rows(features), labels
        self.rms_norm = float(np.sqrt(np.sum(self.rows**2) / len(labels)))

    def encode_rows(self, features):
        return (features - self.mean) @ self.encoding

    def decode_rows(self, rows):
        return rows @ self.decoding + self.mean

    def cluster_rows(self, rows, labels, cluster_row_count):
        """Run k-means within each class. Return each row's cluster and each cluster's class."""
        keys, points = labels.astype(int) * len(rows), rows @ self.cluster_axes
        for label in np.unique(labels):
            mask = labels == label
            if (count := round(mask.sum() / cluster_row_count)) > 1:
                keys[mask] += KMeans(count, random_state=0).fit_predict(points[mask])
        keys, clusters = np.unique(keys, return_inverse=True)
        return clusters, keys // len(rows)


def _measure_radius(rows):
    return float(np.quantile(np.linalg.norm(rows, axis=1), _CLIP_QUANTILE))


@dataclass(frozen=True)
class Moments:
    """Sums and second moments of `rows @ matrix + offset`, clipped to `radius`.

    They are by label, or pooled if `second_moments` has length 1. `sums` may be None.
    `moment_deviation` is the noise deviation of an off-diagonal entry.
    """

    matrix: np.ndarray
    offset: np.ndarray
    radius: float
    sums: np.ndarray | None
    sum_deviation: float
    second_moments: np.ndarray
    moment_deviation: float


def release_pooled_moment(schema, rows, rho, random):
    """Release the full-width second moment, whose Frobenius sensitivity is the squared radius."""
    radius, identity = _measure_radius(schema.rows), np.eye(rows.shape[1], dtype=np.float32)
    clipped = clip_rows(rows, radius)
    moment, deviation = add_noise(clipped.T @ clipped, radius**2, rho, random)
    moments = np.float32([moment + moment.T]) / 2
    return Moments(identity, 0 * identity[0], radius, None, 0, moments, deviation / math.sqrt(2))


def release_logit_moments(schema, model, center, rows, labels, rho, random):
    """Release each label's moments in the whitened span of the weights of `model`."""
    weights = model[0][:, 1:] - model[0][:, :1]
    covariance = np.atleast_2d(np.cov((schema.rows @ weights).T))
    matrix = np.float32(weights @ compute_matrix_power(covariance, -0.5))
    radius = 1.3 * math.sqrt(len(covariance)) + 1.5
    points = clip_rows((rows - center) @ matrix, radius)
    sums = add_noise(sum_groups(points, labels, schema.class_count), radius, rho / 2, random)
    parts = (points[labels == label] for label in range(schema.class_count))
    moments, deviation = add_noise([x.T @ x for x in parts], radius**2, rho / 2, random)
    moments, deviation = (moments + moments.mT) / 2, deviation / math.sqrt(2)
    return Moments(matrix, -center @ matrix, radius, *sums, moments, deviation)


@dataclass(frozen=True)
class CellSums:
    """Counts or full-width sums of clipped residuals, by the nearest public center of the label."""

    centers: np.ndarray
    cell_labels: np.ndarray
    cluster_axes: np.ndarray
    radius: float
    counts: np.ndarray | None = None
    sums: np.ndarray | None = None
    deviation: float = 0.0

    def assign_cells(self, rows, labels):
        centers = self.centers @ self.cluster_axes
        scores = rows @ self.cluster_axes @ centers.T - np.vecdot(centers, centers) / 2
        return np.where(labels[:, None] == self.cell_labels, scores, -np.inf).argmax(axis=1)

    def compute_statistic(self, rows, labels):
        """Return each row's coefficient in each sum, and the noise-free `sums`."""
        cells = self.assign_cells(rows, labels)
        residuals = rows - self.centers[cells]
        coefficients = encode_one_hot(cells, len(self.centers))
        coefficients *= compute_clip_factors(residuals, self.radius)
        return coefficients, coefficients.T @ residuals


def build_cells(schema, cell_count):
    """Return about `cell_count` cells, and at least one for each class of the reference set."""
    clusters, cell_labels = schema.cluster_rows(
        schema.rows, schema.labels, len(schema.rows) / cell_count
    )
    centers = sum_groups(schema.rows, clusters, len(cell_labels))
    centers /= np.bincount(clusters)[:, None]
    radius = _measure_radius(schema.rows - centers[clusters])
    return CellSums(centers, cell_labels, schema.cluster_axes, radius)


def release_cell_counts(cells, rows, labels, rho, random):
    counts = np.bincount(cells.assign_cells(rows, labels), minlength=len(cells.centers))
    return replace(cells, counts=add_noise(counts, 1, rho, random)[0])


def release_cell_sums(cells, rows, labels, rho, random):
    sums, deviation = add_noise(cells.compute_statistic(rows, labels)[1], cells.radius, rho, random)
    return replace(cells, sums=sums, deviation=deviation)


@dataclass(frozen=True)
class Gradient:
    """The mean, over logistic models, of the summed clipped gradients of their weights.

    Attributes:
        weights: Shape (model_count, class_count, width), on rows minus `center`.
        bias_input: The constant input that counts in a row's norm.
    """

    center: np.ndarray
    weights: np.ndarray
    intercepts: np.ndarray
    class_weights: np.ndarray
    bias_input: float
    clip_norm: float
    sums: np.ndarray
    deviation: float

    def compute_statistic(self, rows, labels):
        """Return each row's coefficient in each sum, and the noise-free `sums`."""
        centered = rows - self.center
        norms = np.sqrt(np.vecdot(centered, centered) + np.float32(self.bias_input**2))
        logits = (np.concatenate(self.weights) @ centered.T).reshape(*self.intercepts.shape, -1)
        errors = sum(
            _clip_errors(x, labels, self.class_weights[labels], np.float32(self.clip_norm) / norms)
            for x in logits + self.intercepts[..., None]
        ) / len(logits)
        return errors.T, errors @ centered


def _clip_errors(logits, labels, row_weights, max_norms):
    errors = -compute_softmax(logits, axis=0)
    errors[labels, np.arange(len(labels))] += 1
    errors *= row_weights
    return errors * (max_norms / np.maximum(np.linalg.norm(errors, axis=0), max_norms))


def train_full_batch_pilot(schema, rows, labels, counts, rho, random):
    """Run private gradient descent. Return the model, two `Gradient`s and leave-one-out logits.

    The row sum has a sensitivity of 1.5 `schema.rms_norm`, and each step's gradient `_CLIP_NORM`.
    The `Gradient`s are averages of the steps' noisy gradients, so they cost nothing more.
    """
    scale, step_rho = schema.rms_norm, 0.99 * rho / _STEP_COUNT
    total, _ = add_noise(clip_rows(rows, 1.5 * scale).sum(axis=0), 1.5 * scale, 0.01 * rho, random)
    center = np.float32(total / counts.sum())
    inputs = np.pad((rows - center) / scale, ((0, 0), (0, 1)), constant_values=_BIAS_INPUT)
    max_norms = _CLIP_NORM / np.linalg.norm(inputs, axis=1)
    class_weights = np.sqrt(counts.mean() / (counts + 20), dtype=np.float32)
    weights, velocity = np.zeros((2, len(counts), inputs.shape[1]), np.float32)
    weights[:, -1] = np.log((counts + 0.5) / counts.mean()) / 2 / _BIAS_INPUT
    learning_rate = _LOGIT_DRIFT * math.sqrt(2 * rho) / _STEP_COUNT / _CLIP_NORM
    chunks = split_into_chunks((inputs, labels, class_weights[labels], max_norms), len(counts))
    history, summed_errors = [], 0
    for _ in range(_STEP_COUNT):
        gradient, errors = 0, []
        for chunk_inputs, *others in chunks:
            errors.append(_clip_errors(weights @ chunk_inputs.T, *others))
            gradient += errors[-1] @ chunk_inputs
        summed_errors += np.hstack(errors)
        gradient, deviation = add_noise(gradient, _CLIP_NORM, step_rho, random)
        history.append((weights, gradient))
        velocity += (1 - _MOMENTUM) * (gradient - velocity)
        step = _MOMENTUM * velocity + (1 - _MOMENTUM) * gradient
        weights = np.float32(weights + learning_rate * step)
    blocks = np.float32(history).reshape(_BLOCK_COUNT, -1, 2, *weights.shape).mean(axis=1)
    gradients = [
        Gradient(
            center,
            part[:, 0, :, :-1] / scale,
            part[:, 0, :, -1] * _BIAS_INPUT,
            class_weights,
            _BIAS_INPUT * scale,
            _CLIP_NORM * scale,
            part[:, 1, :, :-1].mean(axis=0) * scale,
            deviation * scale / math.sqrt(len(part) * _STEP_COUNT / _BLOCK_COUNT),
        )
        for part in np.split(blocks, [_BLOCK_COUNT // 4])
    ]
    model = blocks[_BLOCK_COUNT // 2 :, 0].mean(axis=0)
    weights = model[:, :-1].T / scale
    own_updates = learning_rate * summed_errors * np.vecdot(inputs, inputs)
    held_out_logits = inputs @ model.T - _OWN_UPDATE_SHARE * own_updates.T
    return (weights, model[:, -1] * _BIAS_INPUT - center @ weights), gradients, held_out_logits


def release_label_counts(logits, labels, rho, random):
    """Release the histogram of margins and outcomes, of sensitivity 1."""
    return add_noise(count_label_outcomes(logits, labels), 1, rho, random)
