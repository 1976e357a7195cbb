"""A small weighted training set whose loss approximates an MLP's on the pooled rows.

A seller's rows are blocks of its synthetic table, labelled by its teacher. An MLP also needs rows
with the shape of real ones, so validation rows, moved to the seller's class means, replace some.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.column_blocks import BLOCK_ROW_COUNT, BlockedRows
from lattice_exchange.models.compilation import (
    Indices,
    Matrix,
    allocate_aligned,
    compile_kernel,
    pack_floats,
)
from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.surrogates.pooled_table import MutableBlocks
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.synthetic_table import get_quantization_step
from lattice_exchange.valuation.tasks.task import PreparedTask

# Small sellers are oversampled, and weighted down.
_SELLER_SAMPLING_EXPONENT = 0.7
_REAL_ROWS_PER_BLOCK = 2 * BLOCK_ROW_COUNT // 5
# A class with fewer validation rows keeps its synthetic rows.
_MIN_REAL_ROW_COUNT = 6


class SellerRows(NamedTuple):
    """Model inputs of shape (block_count, BLOCK_ROW_COUNT, dimension), and their soft labels.

    Attributes:
        masses: The loss weight of each (task's class, row), in pooled rows.
    """

    inputs: FloatArray
    masses: FloatArray


def draw_seller_rows(task: PreparedTask, mix: Mix, row_count: float) -> SellerRows:
    """Return about `row_count` fixed rows for the sellers of `mix`; at least a block of each."""
    shares = mix.seller_masses**_SELLER_SAMPLING_EXPONENT
    block_counts = np.rint(row_count / BLOCK_ROW_COUNT * shares / shares.sum()).clip(min=1)
    ranges = list(pairwise([0, *np.cumsum(block_counts, dtype=int).tolist()]))
    blocks, labels = _read_synthetic_rows(mix, ranges)
    schema_class_count, dimension = mix.profiles[0].moments.means.shape
    seller_indices = np.repeat(np.arange(len(ranges)), block_counts.astype(int))
    # The index of each row's (seller, class).
    sources = seller_indices[:, None] * schema_class_count + labels
    _insert_validation_rows(task, mix, blocks, sources[:, :_REAL_ROWS_PER_BLOCK].ravel())
    logits = [
        profile.teachers["mlp"].compute_projected_logits(
            BlockedRows(blocks[start:stop], (stop - start) * BLOCK_ROW_COUNT, dimension)
        )
        for profile, (start, stop) in zip(mix.profiles, ranges, strict=True)
    ]
    source_masses = mix.class_row_counts * np.array(mix.row_weights)[:, None]
    row_masses = source_masses.take(sources) / np.bincount(sources.ravel()).take(sources)
    probabilities = task.merge_classes(compute_probabilities(np.hstack(logits))[0])
    inputs = blocks[:, :dimension].swapaxes(1, 2)
    return SellerRows(inputs, probabilities * pack_floats(row_masses).ravel())


def _read_synthetic_rows(mix: Mix, ranges: list[tuple[int, int]]) -> tuple[FloatArray, IntArray]:
    """Return each seller's range of blocks, modulo its table's length, and their rows' classes.

    All tables come from the same normal rows, so equal ranges would not average their noise.
    """
    tables = [profile.synthetic_table for profile in mix.profiles]
    blocks = allocate_aligned(ranges[-1][1], *tables[0].inputs.shape[1:])
    labels = np.empty((len(blocks), BLOCK_ROW_COUNT), np.int64)
    step = np.float32(get_quantization_step(mix.profiles[0].moments.means.shape[1]))
    for table, (start, stop) in zip(tables, ranges, strict=True):
        indices = np.arange(start, stop) % len(table.inputs)
        np.multiply(table.inputs.take(indices, axis=0), step, out=blocks[start:stop])
        labels[start:stop] = table.labels.reshape(-1, BLOCK_ROW_COUNT).take(indices, axis=0)
    return blocks, labels


def _insert_validation_rows(
    task: PreparedTask, mix: Mix, blocks: FloatArray, sources: IntArray
) -> None:
    """Replace each block's first rows by validation rows, moved to the means of their `sources`."""
    moments, order = task.validation_moments, np.argsort(task.validation_classes, kind="stable")
    counts, classes = moments.counts.astype(int), sources % len(moments.counts)
    is_replaced = counts[classes] >= _MIN_REAL_ROW_COUNT
    classes = classes[is_replaced]
    ranks = np.cumsum(counts)[classes] - 1 - np.random.default_rng(0).integers(counts[classes])
    shifts = np.array([profile.moments.means for profile in mix.profiles]) - moments.means
    _write_shifted_rows(
        task.validation_inputs,
        order[ranks],
        pack_floats(shifts.reshape(-1, shifts.shape[-1])),
        sources[is_replaced],
        np.flatnonzero(is_replaced),
        blocks,
    )


@compile_kernel
def _write_shifted_rows(
    rows: Matrix,
    row_indices: Indices,
    shifts: Matrix,
    shift_indices: Indices,
    positions: Indices,
    blocks: MutableBlocks,
) -> None:
    """`positions` count only the first `_REAL_ROWS_PER_BLOCK` rows of each of `blocks`."""
    shifted = np.empty((_REAL_ROWS_PER_BLOCK, shifts.shape[1]), np.float32)
    for index in range(len(blocks)):
        first = index * _REAL_ROWS_PER_BLOCK
        start = np.searchsorted(positions, first)
        offsets = positions[start : np.searchsorted(positions, first + _REAL_ROWS_PER_BLOCK)]
        for rank in range(len(offsets)):
            row, shift = rows[row_indices[start + rank]], shifts[shift_indices[start + rank]]
            for column in range(len(shift)):
                shifted[rank, column] = row[column] + shift[column]
        for column in range(shifts.shape[1]):
            target = blocks[index, column]
            for rank in range(len(offsets)):
                target[np.uint64(offsets[rank] - first)] = shifted[rank, column]
