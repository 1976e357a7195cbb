"""The logistic surrogate: the buyer's penalized loss, minimized on a `PooledTable`."""

from functools import cached_property, partial
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.column_blocks import apply_to_scaled_rows
from lattice_exchange.models.compilation import (
    Doubles,
    Indices,
    Matrices,
    Matrix,
    MutableMatrix,
    MutableVector,
    Scalar,
    Vector,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_multiple
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.surrogates.buyer_table import build_buyer_table
from lattice_exchange.valuation.estimation.surrogates.pooled_table import (
    PooledTable,
)
from lattice_exchange.valuation.estimation.surrogates.table_fit import fit_table
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.synthetic_table import QuantizedTable
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.sketch import compute_clipping_scales
from lattice_exchange.valuation.tasks.task import PreparedTask

# The free model stands for this many further rows of each class in the initial weights.
_PRIOR_ROW_COUNT = 0.5
_REGRESSION_ROWS_PER_COLUMN = 8


class _BuyerTerms(NamedTuple):
    """What every surrogate of one task shares.

    Attributes:
        table: With `linear_term`, the fields of `BuyerTable`.
        free_weights: The free model on the projected columns, for classes of equal frequency.
        validation_scales: The factor by which clipping shortens each validation row.
    """

    table: QuantizedTable
    linear_term: FloatArray
    class_counts: FloatArray
    free_weights: FloatArray
    validation_scales: FloatArray


class LogisticSurrogate:
    """Fits one task's surrogates."""

    def __init__(self, task: PreparedTask, cache: ResultCache, free_logits: FloatArray) -> None:
        """Take a free linear model's validation logits, for classes of equal frequency."""
        self._task, self._cache, self._free_logits = task, cache, free_logits

    def get_weights(self, mix: Mix, class_weights: FloatArray) -> FloatArray:
        """Return shape (class_count, dimension + 1). `mix` determines `class_weights`."""
        key = ("logistic_surrogate", mix.key)
        return self._cache.get_local_value(key, lambda: self._fit_weights(mix, class_weights))

    def predict_logits(self, weights: FloatArray) -> FloatArray:
        """Return the logits of `get_weights` on the projected validation rows."""
        blocks = self._task.validation_blocks.blocks
        return _compute_clipped_logits(weights, blocks, self._buyer.validation_scales)

    @property
    def free_weights(self) -> FloatArray:
        """See `_BuyerTerms`. The shape is that of `get_weights`."""
        return self._buyer.free_weights

    @cached_property
    def _buyer(self) -> _BuyerTerms:
        return self._cache.get_or_compute(
            ("surrogate_buyer",),
            partial(_build_buyer_terms, self._task, self._free_logits),
            is_retained=True,
        )

    def _fit_weights(self, mix: Mix, class_weights: FloatArray) -> FloatArray:
        buyer, groups = self._buyer, self._task.class_groups
        class_masses = mix.buyer_row_weight * buyer.class_counts + _PRIOR_ROW_COUNT
        weights = buyer.free_weights.copy()
        for profile, row_weight in zip(mix.profiles, mix.row_weights, strict=True):
            teacher = profile.teachers["logistic_regression"].models[0].parameters
            counts = profile.class_row_counts
            _add_teacher(
                teacher, counts, row_weight, groups, buyer.free_weights, weights, class_masses
            )
        scale = 1 / float(class_masses @ class_weights)
        row_shares, penalty = scale * class_weights, scale * self._task.train.penalty
        return fit_table(
            PooledTable.from_mix(mix, buyer.table, groups, row_shares),
            weights,
            class_masses * row_shares,
            np.float32(scale * mix.buyer_row_weight) * buyer.linear_term,
            penalty,
            _average_second_moments(mix, buyer.table),
        )


def _build_buyer_terms(task: PreparedTask, free_logits: FloatArray) -> _BuyerTerms:
    row_count, width = task.validation_inputs.shape
    stride = max(row_count // (_REGRESSION_ROWS_PER_COLUMN * width), 1)
    design = task.validation_inputs[::stride].astype(float)
    gram = design.T @ design
    gram += (1 + 1e-9 * gram.max()) * np.eye(width)
    free_weights = pack_floats(np.linalg.solve(gram, design.T @ free_logits[:, ::stride].T).T)
    return _BuyerTerms(
        *build_buyer_table(task, free_weights),
        pack_floats(task.train_class_counts),
        free_weights,
        compute_clipping_scales(task.validation_inputs[:, :-1]),
    )


@compile_kernel
def _add_teacher(
    parameters: Vector,
    class_counts: Doubles,
    row_weight: Scalar,
    class_groups: Indices,
    free_weights: Matrix,
    mean_weights: MutableMatrix,
    class_masses: MutableVector,
) -> None:
    """Add a linear teacher to each class's mean model, weighted by its mass of that class."""
    teacher = parameters.reshape(-1, len(class_counts)).T.copy()
    # A softmax ignores what all classes share, so the teacher takes that from the free model.
    offsets, row_count = np.zeros(teacher.shape[1], np.float32), class_counts.sum()
    for label, group in enumerate(class_groups):
        teacher[label, -1] -= np.log1p(class_counts[label])
        add_multiple(class_counts[label] / row_count, free_weights[group], offsets)
        add_multiple(-class_counts[label] / row_count, teacher[label], offsets)
    for label, group in enumerate(class_groups):
        class_masses[group] += row_weight * class_counts[label]
        share = np.float32(row_weight * class_counts[label] / class_masses[group])
        for column in range(len(offsets)):
            change = teacher[label, column] + offsets[column] - mean_weights[group, column]
            mean_weights[group, column] += share * change


def _average_second_moments(mix: Mix, buyer: QuantizedTable) -> FloatArray:
    masses = mix.seller_masses.tolist()
    total_mass = sum(masses) + mix.buyer_mass
    moment: FloatArray = mix.buyer_mass / total_mass * buyer.second_moment
    for mass, profile in zip(masses, mix.profiles, strict=True):
        add_multiple(
            mass / total_mass, profile.synthetic_table.second_moment.ravel(), moment.ravel()
        )
    return moment


@compile_kernel
def _compute_clipped_logits(weights: Matrix, blocks: Matrices, scales: Vector) -> FloatArray:
    logits = apply_to_scaled_rows(weights[:, :-1].T.copy(), blocks, scales)
    for label in range(len(weights)):
        bias = weights[label, -1]
        for row in range(len(scales)):
            logits[label, row] += bias
    return logits
