"""The rows that stand for the buyer's training set in every logistic surrogate of a task.

The loss on the buyer's rows equals a linear term plus the loss on the soft labels of any linear
model. With the buyer's own optimum as that model, a weighted sample approximates the second part
well, and the first is exact. journal/quote-cost.md measures the error.
"""

from typing import NamedTuple

import numpy as np

from lattice_exchange.models.compilation import pack_floats
from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.surrogates.pooled_table import (
    PooledTable,
    compute_penalized_loss,
)
from lattice_exchange.valuation.estimation.surrogates.table_fit import fit_table
from lattice_exchange.valuation.market.synthetic_table import QuantizedTable, get_quantization_step
from lattice_exchange.valuation.statistics.gaussian import sample_systematically
from lattice_exchange.valuation.statistics.sketch import clip_inputs
from lattice_exchange.valuation.tasks.task import PreparedTask

_MAX_ROW_COUNT = 16_384
_MIN_SAMPLE_SIZE, _SAMPLE_ROWS_PER_CLASS = 2_048, 64
# With class weights no linear term corrects the sample, so it is larger.
_MIN_WEIGHTED_SIZE, _WEIGHTED_ROWS_PER_CLASS = 6_144, 96
# Sellers move the boundaries, so rows are sampled by their curvature under a softer model.
_TEMPERATURE, _MIN_CURVATURE = 2.0, 0.05
_RATE_ITERATION_COUNT = 20


class BuyerTable(NamedTuple):
    """Rows that are clipped, as those of a sketch are.

    Attributes:
        linear_term: See `compute_penalized_loss`. It is for the summed loss of unit-weight rows.
    """

    rows: QuantizedTable
    linear_term: FloatArray


def build_buyer_table(task: PreparedTask, initial_weights: FloatArray) -> BuyerTable:
    """Return a table with about the loss of `task.train`. See `fit_table` for `initial_weights`."""
    inputs, labels = task.train.inputs[:, :-1], task.train.labels
    row_count, is_weighted = len(labels), task.model.class_weight is not None
    max_count = _MAX_ROW_COUNT
    if is_weighted:
        max_count = min(
            max(_MIN_WEIGHTED_SIZE, _WEIGHTED_ROWS_PER_CLASS * task.class_count), max_count
        )
    row_weights = np.ones(row_count, np.float32)
    if row_count > max_count:
        indices, row_weights = _sample_uncertain_rows(task, initial_weights, max_count)
        inputs, labels = inputs[indices], labels[indices]
    inputs, masses = clip_inputs(inputs), np.eye(task.class_count, dtype=np.float32)[:, labels]
    rows = QuantizedTable.from_rows(inputs, labels, masses * row_weights)
    zeros = np.zeros_like(initial_weights)
    sample_size = max(_MIN_SAMPLE_SIZE, _SAMPLE_ROWS_PER_CLASS * task.class_count)
    # Class weights differ between mixes, and the linear term would differ with them.
    if len(labels) <= sample_size or is_weighted:
        return BuyerTable(rows, zeros)
    table, penalty = PooledTable.from_source(rows, task.class_count), task.train.penalty / row_count
    shares = pack_floats((task.train_class_counts + 1) / row_count)
    weights = fit_table(table, initial_weights.copy(), shares, zeros, penalty, rows.second_moment)
    logits = weights[:, :-1] @ inputs.T + weights[:, -1:]
    curvatures = 1 - np.sum(compute_probabilities(logits / _TEMPERATURE)[0] ** 2, axis=0)
    order = np.lexsort((curvatures, labels))
    indices, counts = _sample_rows(row_weights * (curvatures + _MIN_CURVATURE), order, sample_size)
    soft_masses = compute_probabilities(logits[:, indices])[0] * (counts * row_weights[indices])
    sample = QuantizedTable.from_rows(inputs[indices], labels[indices], soft_masses)
    step = get_quantization_step(inputs.shape[1])
    gradient, sample_gradient = (
        compute_penalized_loss(weights, zeros, penalty, *x, step)[1]
        for x in (table, PooledTable.from_source(sample, task.class_count))
    )
    return BuyerTable(sample, row_count * (gradient - sample_gradient))


def _sample_uncertain_rows(
    task: PreparedTask, weights: FloatArray, size: int
) -> tuple[IntArray, FloatArray]:
    """Apply `_sample_rows` to rare classes, and to the rows that the model `weights` gets wrong."""
    labels, class_counts = task.train.labels, task.train_class_counts
    probabilities = compute_probabilities(weights @ task.train.inputs.T / _TEMPERATURE)[0]
    errors = 1 + _MIN_CURVATURE - probabilities[labels, np.arange(len(labels))]
    exponent = 0.5 if task.model.class_weight is None else 1.0
    # Sorted by their errors too, the rows of another processor's sample would mostly be others.
    order = np.argsort(labels, kind="stable")
    indices, counts = _sample_rows(errors / class_counts[labels] ** exponent, order, size)
    totals = np.bincount(labels[indices], counts)[labels[indices]]
    return indices, pack_floats(counts * class_counts[labels[indices]] / totals)


def _sample_rows(
    importances: FloatArray, order: IntArray, size: int
) -> tuple[IntArray, FloatArray]:
    """Return at most `size` distinct row indices, and the number of rows that each stands for."""
    rates = importances[order].astype(float)
    for _ in range(_RATE_ITERATION_COUNT):
        rates = np.minimum(rates * size / rates.sum(), 1)
    ranks, counts = np.unique(sample_systematically(rates, size), return_counts=True)
    return order[ranks], pack_floats(counts / rates[ranks])
