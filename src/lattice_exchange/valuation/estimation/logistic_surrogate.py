"""The logistic surrogate: the buyer's penalized loss, minimized on the synthetic training set."""

from functools import cached_property
from typing import NamedTuple, Self

import numpy as np
from cachetools import LRUCache
from scipy.linalg import cholesky, eigh
from scipy.linalg.lapack import strtri

from lattice_exchange.models.compilation import (
    Matrices,
    Matrix,
    MutableMatrix,
    allocate_aligned,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import add_combinations, add_inner_products, normalize_logits
from lattice_exchange.models.logistic import append_bias_column
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.training_set import (
    SoftLabels,
    allocate_seller_rows,
    draw_pooled_rows,
    select_buyer_rows,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.sketch import clip_inputs
from lattice_exchange.valuation.statistics.solver import Eigenbasis, minimize_objective
from lattice_exchange.valuation.tasks.task import PreparedTask

# The preconditioner's second moment comes from every this many rows.
_PRECONDITIONER_STRIDE = 3
_PRECONDITIONER_RIDGE = 0.02
# Below this, relative to that moment, the penalty's diagonal preconditions as well as all of it.
_MAX_WEAK_PENALTY = 1e-2
# A block's logits fit in the first-level cache, and its inputs are read from memory once.
_BLOCK_ROW_COUNT = 512


class _BlockedRows(NamedTuple):
    """Inputs with a bias column.

    Attributes:
        blocks: Shape (block_count, dimension + 1, _BLOCK_ROW_COUNT), padded with rows of zeros.
        sample: The rows of the preconditioner.
    """

    blocks: FloatArray
    sample: FloatArray

    @classmethod
    def from_inputs(cls, inputs: FloatArray) -> Self:
        starts = range(0, len(inputs), _BLOCK_ROW_COUNT)
        blocks = allocate_aligned(len(starts), inputs.shape[1] + 1, _BLOCK_ROW_COUNT)
        blocks[-1], blocks[:, -1] = 0, 1
        for block, start in zip(blocks, starts, strict=True):
            rows = inputs[start : start + _BLOCK_ROW_COUNT]
            block[:-1, : len(rows)] = rows.T
        return cls(blocks, append_bias_column(inputs[::_PRECONDITIONER_STRIDE]))

    def estimate_second_moment(self, masses: FloatArray) -> FloatArray:
        row_masses = _PRECONDITIONER_STRIDE * masses.sum(axis=0)[::_PRECONDITIONER_STRIDE]
        rows = self.sample * np.sqrt(row_masses)[:, None]
        return np.asarray(rows.T @ rows)


# One for the whole process, because a draw takes megabytes.
_latest_draw: LRUCache[object, tuple[_BlockedRows, SoftLabels]] = LRUCache(1)


class LogisticSurrogate:
    """Fits one task's surrogates. Consecutive weightings of a mix share their drawn rows."""

    def __init__(self, task: PreparedTask, cache: ResultCache) -> None:
        self._task, self._cache = task, cache
        self._buyer_rows: _BlockedRows | None = None

    def predict_logits(self, mix: Mix, class_weights: FloatArray) -> FloatArray:
        """Return the logits on the projected validation rows. `mix` determines `class_weights`."""
        key = ("logistic_surrogate", mix.key)
        weights = self._cache.get_or_compute(key, lambda: self._fit_weights(mix, class_weights))
        logits = np.zeros((len(weights), len(self._task.validation_inputs)), np.float32)
        add_combinations(weights, self._validation_columns, logits)
        return logits

    def _fit_weights(self, mix: Mix, class_weights: FloatArray) -> FloatArray:
        task, buyer = self._task, select_buyer_rows(self._task, mix, class_weights)
        # A sketch describes rows after clipping, so the buyer's rows are clipped too.
        self._buyer_rows = self._buyer_rows or _BlockedRows.from_inputs(clip_inputs(buyer.inputs))
        parts = [self._draw_seller_rows(mix, class_weights), (self._buyer_rows, buyer.masses)]
        class_masses = np.sum([masses.sum(axis=1) for _, masses in parts], axis=0)
        total_mass = float(class_masses.sum())
        parts = [(rows, pack_floats(masses / total_mass)) for rows, masses in parts]
        penalty = task.train.penalty / total_mass
        buffers = [*allocate_aligned(2, task.class_count, _BLOCK_ROW_COUNT)]

        def compute_objective(weights: FloatArray) -> tuple[float, FloatArray, FloatArray]:
            gradient, hessian = weights @ penalty, np.zeros((len(weights),) * 2, np.float32)
            loss = float(np.vdot(gradient, weights)) / 2
            for rows, masses in parts:
                loss += _accumulate_loss(weights, rows.blocks, masses, gradient, hessian, *buffers)
            return loss, gradient, hessian

        moment = np.sum([rows.estimate_second_moment(masses) for rows, masses in parts], axis=0)
        return minimize_objective(
            compute_objective,
            _average_teachers(task, mix, class_weights),
            feature_basis=_diagonalize_penalty(penalty, moment),
            class_shares=(class_masses + 1) / total_mass,
        )

    @cached_property
    def _validation_columns(self) -> FloatArray:
        return pack_floats(append_bias_column(clip_inputs(self._task.validation_rows.projected)).T)

    def _draw_seller_rows(
        self, mix: Mix, class_weights: FloatArray
    ) -> tuple[_BlockedRows, FloatArray]:
        row_counts = allocate_seller_rows(self._task, mix, "logistic_regression")
        key = self, tuple(profile.evidence_id for profile in mix.profiles), tuple(row_counts)
        if (draw := _latest_draw.get(key)) is None:
            inputs, labels = draw_pooled_rows(
                self._task, mix.profiles, row_counts, "logistic_regression"
            )
            _latest_draw[key] = draw = _BlockedRows.from_inputs(inputs), labels
        rows, labels = draw
        return rows, labels.compute_masses(mix, class_weights)


@compile_kernel
def _accumulate_loss(
    weights: Matrix,
    blocks: Matrices,
    masses: Matrix,
    gradient: MutableMatrix,
    hessian: MutableMatrix,
    values: MutableMatrix,
    probabilities: MutableMatrix,
) -> float:
    """Return the rows' loss, and add its `gradient` and its `hessian` in the logits.

    Args:
        values: A buffer for one block's logits, then its predicted masses, then its errors.
        probabilities: A buffer of the same shape.
    """
    loss, row_masses = 0.0, np.empty(_BLOCK_ROW_COUNT, np.float32)
    overlaps = np.zeros_like(hessian)
    for index in range(len(blocks)):
        rows = slice(index * _BLOCK_ROW_COUNT, (index + 1) * _BLOCK_ROW_COUNT)
        values.fill(0)
        row_masses.fill(0)
        add_combinations(weights, blocks[index], values)
        normalize_logits(values, probabilities)
        for label in range(len(weights)):
            targets, class_loss = masses[label][rows], np.float32(0)
            for row in range(len(targets)):
                class_loss -= targets[row] * values[label, row]
                row_masses[row] += targets[row]
            loss += float(class_loss)
        for label in range(len(weights)):
            for row in range(len(row_masses)):
                values[label, row] = probabilities[label, row] * row_masses[row]
        add_inner_products(values, probabilities, overlaps)
        for label in range(len(weights)):
            targets = masses[label][rows]
            for row in range(len(targets)):
                values[label, row] -= targets[row]
        add_inner_products(values, blocks[index], gradient)
    for label in range(len(weights)):
        for other in range(len(weights)):
            hessian[label, label] += overlaps[label, other]
            hessian[label, other] -= overlaps[label, other]
    return loss


def _diagonalize_penalty(penalty: FloatArray, second_moment: FloatArray) -> Eigenbasis:
    """Return a basis that whitens `second_moment`, after the diagonal of `penalty` in it."""
    ridge = _PRECONDITIONER_RIDGE * np.eye(len(penalty), dtype=np.float32)
    basis = strtri(cholesky(second_moment + ridge, check_finite=False))[0]
    whitened = basis.T @ penalty @ basis
    if whitened.diagonal().max() < _MAX_WEAK_PENALTY:
        return whitened.diagonal(), basis
    eigenvalues, rotation = eigh(whitened, driver="evd", check_finite=False)
    return eigenvalues, basis @ rotation


def _average_teachers(task: PreparedTask, mix: Mix, class_weights: FloatArray) -> FloatArray:
    """Return initial weights: for each class, the linear teachers' mean by their rows of it."""
    counts = np.array([profile.class_row_counts for profile in mix.profiles])
    teachers = (profile.teachers["logistic_regression"] for profile in mix.profiles)
    stacked = np.array([x.models[0].parameters.reshape(-1, counts.shape[1]) for x in teachers])
    weights = task.merge_classes(np.einsum("sdk,sk->kd", stacked, counts))
    weights /= task.merge_classes(counts.sum(axis=0))[:, None] + 1
    weights[:, -1] += np.log(class_weights)
    return weights
