"""Compiled measurements of a mix's classifiers over the validation rows."""

from typing import Any, NamedTuple

import numpy as np
from numpy import float32

from lattice_exchange.models.compilation import Doubles, Indices, compile_helper, compile_kernel
from lattice_exchange.models.kernels import (
    add_multiple,
    compute_exp,
    compute_sum,
    mark_correct_rows,
)
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.classifiers import (
    FREE,
    SURROGATE,
    TEACHERS,
    Classifiers,
    VoterMatrices,
)
from lattice_exchange.valuation.market.label_errors import CONFIDENT_ROW_SHARE

_MIN_CALIBRATED_LOG_PROBABILITY = float32(-14)
_INITIAL_SCALE, _MIN_SCALE, _MAX_SCALE = 0.5, 0.2, 3.0
# The curvature of a prior that pulls the inverse temperature towards 1.
_SCALE_PRECISION = 5.0
_NEWTON_STEP_COUNT = 3
# The bisection for the confident rows' threshold covers these negative log probabilities.
_MIN_LOSS, _MAX_LOSS, _BISECTION_COUNT = 1e-8, 10.0, 16


class RowStatistics(NamedTuple):
    """Arrays over voters are in the order of `VOTER_NAMES`.

    Attributes:
        outcomes: Shape (voter_count, row_count). 1 where a voter predicts the label, otherwise 0.
        disagreements: For each voter, the share of its outcomes that differ from the surrogate's.
        confident_error_rate: The lower of the surrogate's and the free model's error rates, each
            on the `CONFIDENT_ROW_SHARE` of the rows where it is most confident.
        label_probabilities: Shape (2, row_count). The surrogate's and the teachers'.
        surrogate_probability: With `teachers_probability`, the mean of those.
        temperature: The one that gives the surrogate the least log loss.
        informations: For each class, the sum of the calibrated `p * (1 - p)` over the training
            rows. The validation rows, reweighted to the pooled classes, stand for those.
    """

    outcomes: FloatArray
    accuracies: FloatArray
    disagreements: FloatArray
    confident_error_rate: float
    label_probabilities: FloatArray
    surrogate_probability: float
    teachers_probability: float
    temperature: float
    label_counts: FloatArray
    informations: FloatArray


def measure_rows(classifiers: Classifiers, labels: IntArray) -> RowStatistics:
    """Compare `classifiers` with the validation `labels`."""
    return RowStatistics(*_measure_rows(classifiers.voters, labels, classifiers.counts.pooled))


@compile_helper
def _measure_confident_errors(maxima: FloatArray, outcomes: FloatArray) -> float:
    required_count = len(maxima) - int((1 - CONFIDENT_ROW_SHARE) * len(maxima))
    lower, upper, error_rate = _MIN_LOSS, _MAX_LOSS, 0.0
    for _ in range(_BISECTION_COUNT):
        threshold, row_count, correct_count = (
            float32(np.sqrt(lower * upper)),
            float32(0),
            float32(0),
        )
        for row in range(len(maxima)):
            weight = float32(1) if maxima[row] >= -threshold else float32(0)
            row_count += weight
            correct_count += weight * outcomes[row]
        if row_count < required_count:
            lower = float(threshold)
        else:
            upper, error_rate = float(threshold), float(1 - correct_count / row_count)
    return error_rate


@compile_helper
def _select_label_probabilities(
    log_probabilities: FloatArray, labels: IntArray, values: FloatArray
) -> None:
    """Write the probability of each row's label to `values`."""
    for row in range(len(labels)):
        values[row] = log_probabilities[np.uint64(labels[row]), row]
    for row in range(len(labels)):
        values[row] = min(compute_exp(values[row]), float32(1))


@compile_helper
def _compute_softmax(log_probabilities: FloatArray, scale: float, softmax: FloatArray) -> None:
    class_count, row_count = softmax.shape
    totals = np.zeros(row_count, float32)
    for label in range(class_count):
        for row in range(row_count):
            logit = max(log_probabilities[label, row], _MIN_CALIBRATED_LOG_PROBABILITY)
            softmax[label, row] = exponential = compute_exp(float32(scale) * logit)
            totals[row] += exponential
    for row in range(row_count):
        totals[row] = float32(1) / totals[row]
    for label in range(class_count):
        for row in range(row_count):
            softmax[label, row] *= totals[row]


@compile_helper
def _calibrate_model(log_probabilities: FloatArray, labels: IntArray) -> tuple[float, FloatArray]:
    """Return the temperature with the least log loss by Newton's method, and its softmax."""
    scale, softmax, label_sum = _INITIAL_SCALE, np.empty(log_probabilities.shape, float32), 0.0
    for row in range(len(labels)):
        logit = log_probabilities[np.uint64(labels[row]), row]
        label_sum += float(max(logit, _MIN_CALIBRATED_LOG_PROBABILITY))
    for step_index in range(_NEWTON_STEP_COUNT + 1):
        _compute_softmax(log_probabilities, scale, softmax)
        if step_index == _NEWTON_STEP_COUNT:
            break
        means, mean_sum, curvature = np.zeros(len(labels), float32), float32(0), float32(0)
        for label in range(len(softmax)):
            for row in range(len(labels)):
                logit = max(log_probabilities[label, row], _MIN_CALIBRATED_LOG_PROBABILITY)
                means[row] += softmax[label, row] * logit
                curvature += softmax[label, row] * logit * logit
        for row in range(len(labels)):
            mean_sum += means[row]
            curvature -= means[row] * means[row]
        slope = label_sum - float(mean_sum) + _SCALE_PRECISION * (1 - scale)
        scale += slope / (max(float(curvature), 0.0) + _SCALE_PRECISION)
        scale = min(max(scale, _MIN_SCALE), _MAX_SCALE)
    return 1 / scale, softmax


@compile_helper
def _sum_informations(softmax: FloatArray, pooled_counts: FloatArray) -> FloatArray:
    class_count, row_count = softmax.shape
    row_weights, informations = np.zeros(row_count, float32), np.empty(class_count)
    for label in range(class_count):
        predicted_share = compute_sum(softmax[label]) / row_count + 1e-3
        add_multiple((pooled_counts[label] + 1) / predicted_share, softmax[label], row_weights)
    scale = pooled_counts.sum() / compute_sum(row_weights)
    for label in range(class_count):
        total = float32(0)
        for row in range(row_count):
            total += softmax[label, row] * (float32(1) - softmax[label, row]) * row_weights[row]
        informations[label] = scale * total
    return informations


@compile_kernel
def _measure_rows(
    voters: VoterMatrices, labels: Indices, pooled_counts: Doubles
) -> tuple[Any, ...]:
    shape = voter_count, row_count = len(voters), len(labels)
    outcomes, maxima = np.zeros(shape, float32), np.empty(shape, float32)
    accuracies, disagreements = np.empty(voter_count), np.empty(voter_count)
    for voter in range(voter_count):
        mark_correct_rows(voters[voter], labels, maxima[voter], outcomes[voter])
        difference_count = float32(0)
        for row in range(row_count):
            difference_count += abs(outcomes[voter, row] - outcomes[SURROGATE, row])
        accuracies[voter] = compute_sum(outcomes[voter]) / row_count
        disagreements[voter] = difference_count / row_count
    label_counts = np.zeros(len(pooled_counts))
    for label in range(len(label_counts)):
        label_counts[label] = np.searchsorted(labels, label + 1) - np.searchsorted(labels, label)
    label_probabilities = np.empty((2, row_count), float32)
    _select_label_probabilities(voters[SURROGATE], labels, label_probabilities[0])
    _select_label_probabilities(voters[TEACHERS], labels, label_probabilities[1])
    temperature, softmax = _calibrate_model(voters[SURROGATE], labels)
    return (
        outcomes,
        accuracies,
        disagreements,
        min(
            _measure_confident_errors(maxima[SURROGATE], outcomes[SURROGATE]),
            _measure_confident_errors(maxima[FREE], outcomes[FREE]),
        ),
        label_probabilities,
        compute_sum(label_probabilities[0]) / row_count,
        compute_sum(label_probabilities[1]) / row_count,
        temperature,
        label_counts,
        _sum_informations(softmax, pooled_counts),
    )
