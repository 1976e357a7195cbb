"""Stacked generalization (Wolpert, 1992): the weighted sum of logits with the least log loss."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.compilation import (
    Indices,
    Matrices,
    Matrix,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import (
    add_inner_products,
    compute_probabilities,
    find_top_classes,
    normalize_logits,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray

# Precisions of the normal priors around zero. They matter for a class with a few rows.
_WEIGHT_PENALTY, _INTERCEPT_PENALTY = 5.0, 5.0
_MAX_ROW_COUNT = 8_192
_MAX_EVALUATION_COUNT = 30
# The loss is nearly quadratic along a Newton step within both of these, so it is the last.
_MAX_UNCHECKED_DECREMENT, _MAX_UNCHECKED_STEP = 16.0, 0.3
# A row is an outlier if the deviation of its logits exceeds this multiple of that quantile of all
# rows' deviations. Each variance starts at 1, so that a nearly constant source has no outliers.
MAX_INLIER_RATIO, INLIER_QUANTILE = 5.0, 0.9
_QUANTILE_SAMPLE_SIZE = 128

Sources = Sequence[FloatArray] | FloatArray


@dataclass(frozen=True)
class Stack:
    """The weights of some sources of logits, and an intercept for each class.

    Attributes:
        loss_reduction: Of the summed log loss, in nats.
        weight_freedom: The effective number of fitted weights, divided by the rows of the fit.
        intercept_freedom: The same for the intercepts.
    """

    weights: FloatArray
    intercepts: FloatArray
    loss_reduction: float
    weight_freedom: float
    intercept_freedom: float

    def combine_sources(self, sources: Sources) -> FloatArray:
        """Return the weighted sum of `sources`, plus the intercepts."""
        stacked = np.asarray(sources)
        logits: FloatArray = (self.weights @ stacked.reshape(len(stacked), -1)).reshape(
            stacked.shape[1:]
        )
        logits += self.intercepts[:, None]
        return logits


def fit_stack(
    offsets: FloatArray, sources: Sources, labels: IntArray, *, is_case_control: bool = True
) -> Stack:
    """Fit `offsets + stack.combine_sources(sources)` by Newton's method with step halving.

    The log loss of one row is unbounded, so rows with extreme logits have a reduced influence.

    Args:
        offsets: Shape (class_count, row_count), as each of `sources` has.
        labels: In increasing order.
        is_case_control: Whether a sample of many rows thins only the largest classes, and not all.
    """
    offsets, stacked, labels = (
        pack_floats(offsets),
        pack_floats(np.asarray(sources)),
        labels.astype(np.int64),
    )
    if len(labels) > _MAX_ROW_COUNT:
        rows: IntArray = np.arange(0, len(labels), -(-len(labels) // _MAX_ROW_COUNT))
        if is_case_control:
            rows, log_rates = _sample_classes(labels, len(offsets))
            offsets = offsets + log_rates
        offsets, stacked = offsets.take(rows, axis=1), stacked.take(rows, axis=2)
        labels = labels[rows]
    row_scales = np.minimum(*map(_compute_row_scales, (offsets[None], stacked)))
    if row_scales.min() < 1:
        offsets, stacked = offsets * row_scales, stacked * row_scales
    source_count, class_count, row_count = stacked.shape
    penalties = np.repeat([_WEIGHT_PENALTY, _INTERCEPT_PENALTY], [source_count, class_count])
    point, loss_reduction, variances = _minimize_loss(
        offsets, stacked, labels, pack_floats(penalties)
    )
    freedoms = (1 - penalties * variances) / row_count
    return Stack(
        weights=point[:source_count].astype(np.float32),
        intercepts=point[source_count:].astype(np.float32),
        loss_reduction=loss_reduction,
        weight_freedom=float(freedoms[:source_count].sum()),
        intercept_freedom=float(freedoms[source_count:].sum()),
    )


def _sample_classes(labels: IntArray, class_count: int) -> tuple[IntArray, FloatArray]:
    """Return at most `_MAX_ROW_COUNT` rows, from which only the largest classes are thinned.

    Adding the second result, the classes' log sampling rates, to the logits removes the sample's
    bias (Prentice and Pyke, 1979).
    """
    counts = np.bincount(labels, minlength=class_count)
    sizes = np.sort(counts)
    limits = (_MAX_ROW_COUNT - np.cumsum(sizes) + sizes) // np.arange(class_count, 0, -1)
    kept_counts, starts = np.minimum(counts, limits.max()), np.cumsum(counts) - counts
    rows = [
        x + np.arange(z) * y // max(z, 1)
        for x, y, z in zip(starts, counts, kept_counts, strict=True)
    ]
    log_rates = np.log(np.maximum(kept_counts, 1) / np.maximum(counts, 1), dtype=np.float32)
    return np.concatenate(rows), log_rates[:, None]


def compute_expected_gain(
    logits: FloatArray,
    decisions: FloatArray,
    other_decisions: FloatArray,
    class_weights: FloatArray | None = None,
) -> float:
    """Return the points by which one model beats another if labels follow the calibrated `logits`.

    It varies about half as much between validation sets as the gain on their real labels.

    Args:
        decisions: A model predicts the class with the largest value in each column.
        class_weights: A row's share of the score, by its label. By default all rows count equally.
    """
    values, rows = compute_probabilities(logits)[0], np.arange(logits.shape[1])
    values *= 1 / len(rows) if class_weights is None else class_weights[:, None]
    classes, other_classes = (
        find_top_classes(pack_floats(x)) for x in (decisions, other_decisions)
    )
    return 100 * float(np.sum(values[classes, rows] - values[other_classes, rows]))


@compile_kernel
def _compute_row_scales(sources: Matrices) -> FloatArray:
    """Return 1 for an ordinary row, and a factor that takes an outlier's logits towards zero."""
    source_count, class_count, row_count = sources.shape
    scales = np.ones(row_count, np.float32)
    for source in range(source_count):
        means, variances = np.zeros(row_count, np.float32), np.ones(row_count, np.float32)
        share = np.float32(1 / class_count)
        for label in range(class_count):
            for row in range(row_count):
                means[row] += share * sources[source, label, row]
        for label in range(class_count):
            for row in range(row_count):
                deviation = sources[source, label, row] - means[row]
                variances[row] += share * deviation * deviation
        sample = np.sort(variances[:: max(row_count // _QUANTILE_SAMPLE_SIZE, 1)])
        quantile = sample[int(INLIER_QUANTILE * (len(sample) - 1))]
        max_variance = np.float32(MAX_INLIER_RATIO**2 * quantile)
        for row in range(row_count):
            scales[row] = min(scales[row], max_variance / variances[row])
    return scales


@compile_kernel
def _differentiate_loss(
    point: Vector, offsets: Matrix, sources: Matrices, labels: Indices
) -> tuple[float, FloatArray, FloatArray]:
    """Return the summed log loss, its gradient and its Hessian. `point` has the weights first."""
    source_count, class_count, row_count = sources.shape
    logits, probabilities = np.empty_like(offsets), np.empty_like(offsets)
    for label in range(class_count):
        intercept = point[source_count + label]
        for row in range(row_count):
            logits[label, row] = offsets[label, row] + intercept
        for source, weight in enumerate(point[:source_count]):
            for row in range(row_count):
                logits[label, row] += weight * sources[source, label, row]
    normalize_logits(logits, probabilities)
    means = np.zeros((source_count, row_count), np.float32)
    for source in range(source_count):
        for label in range(class_count):
            for row in range(row_count):
                means[source, row] += probabilities[label, row] * sources[source, label, row]

    loss, gradient = 0.0, np.zeros(len(point))
    hessian = np.zeros((len(point), len(point)), np.float32)
    overlaps = np.zeros((class_count, class_count), np.float32)
    add_inner_products(probabilities, probabilities, overlaps)
    centered, weighted = np.empty_like(means), np.empty_like(means)
    targets = np.empty(row_count, np.float32)
    for label in range(class_count):
        index = source_count + label
        class_loss = expected_count = actual_count = np.float32(0)
        for row in range(row_count):
            targets[row] = target = np.float32(labels[row] == label)
            class_loss -= target * logits[label, row]
            expected_count += probabilities[label, row]
            actual_count += target
        loss, gradient[index] = loss + float(class_loss), expected_count - actual_count
        for other in range(class_count):
            hessian[index, source_count + other] = -overlaps[label, other]
        hessian[index, index] += expected_count
        for source in range(source_count):
            label_sum = covariance = np.float32(0)
            for row in range(row_count):
                deviation = sources[source, label, row] - means[source, row]
                product = deviation * probabilities[label, row]
                label_sum += deviation * targets[row]
                covariance += product
                centered[source, row], weighted[source, row] = deviation, product
            gradient[source] -= label_sum
            hessian[source, index] = hessian[index, source] = covariance
        add_inner_products(weighted, centered, hessian)
    return loss, gradient, hessian


@compile_kernel
def _minimize_loss(
    offsets: Matrix, sources: Matrices, labels: Indices, penalties: Vector
) -> tuple[FloatArray, float, FloatArray]:
    """Return the optimum, its loss reduction and its variances, or NaN for non-finite inputs."""
    point, step, variances = (
        np.zeros(len(penalties)),
        np.zeros(len(penalties)),
        np.zeros(len(penalties)),
    )
    initial_loss = best_loss = np.inf
    for evaluation_index in range(_MAX_EVALUATION_COUNT):
        trial = point - step
        loss, gradient, hessian = _differentiate_loss(
            trial.astype(np.float32), offsets, sources, labels
        )
        matrix = hessian.astype(np.float64)
        for index, penalty in enumerate(penalties):
            loss += penalty * trial[index] ** 2 / 2
            gradient[index] += penalty * trial[index]
            # The relative term exceeds float32's rounding, which could make the matrix indefinite.
            matrix[index, index] += penalty + 1e-5 * matrix[index, index]
        if not (loss < best_loss and np.isfinite(matrix.sum())):
            if evaluation_index == 0:
                return point + np.nan, np.nan, variances
            step = step / 2
            continue
        initial_loss = loss if evaluation_index == 0 else initial_loss
        inverse = np.linalg.inv(matrix)
        point, best_loss, step, variances = trial, loss, inverse @ gradient, np.diag(inverse)
        decrement = float(gradient @ step)
        if decrement < _MAX_UNCHECKED_DECREMENT and np.abs(step).max() < _MAX_UNCHECKED_STEP:
            return point - step, initial_loss - loss + decrement / 2, variances
    return point, initial_loss - best_loss, variances
