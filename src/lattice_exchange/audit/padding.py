"""Extra entries that turn a bound on a squared norm into an equality."""

import math
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit.layout import Block, count_padded_vectors
from lattice_exchange.audit.parameters import (
    NORM_BOUND,
    NORM_PADDING_COLUMN_COUNT,
    SLACK_ENTRY_COUNT,
)
from lattice_exchange.audit.types import RowSource
from lattice_exchange.protocol.arrays import IntArray


def compute_squared_norm(values: IntArray) -> int:
    """Return the exact squared norm of the vector `values`."""
    return sum(value * value for value in values.tolist())


def compute_row_squared_norms(rows: IntArray) -> IntArray:
    """Return the squared norm of each int8 row."""
    return np.asarray(np.einsum("ij,ij->i", rows, rows, dtype=np.int32))


def split_into_vectors(values: NDArray[Any], vector_length: int) -> NDArray[Any]:
    """Extend `values` with zeros, past its slack entries, into rows of `vector_length`."""
    vectors = np.zeros(
        (count_padded_vectors(len(values), vector_length), vector_length), values.dtype
    )
    vectors.reshape(-1)[: len(values)] = values
    return vectors


def pad_to_squared_norm(values: IntArray, squared_norm: int, vector_length: int) -> IntArray:
    """Return `values` and slack entries, as vectors whose squares sum to `squared_norm`.

    If `values` already exceeds `squared_norm`, the slack is zero and the proof will not verify.
    """
    vectors: IntArray = split_into_vectors(values.astype(np.int64), vector_length)
    deficit = max(squared_norm - compute_squared_norm(values), 0)
    for index in range(len(values), len(values) + SLACK_ENTRY_COUNT):
        root = math.isqrt(deficit)
        vectors.flat[index] = root
        deficit -= root * root
    return vectors


def read_block_columns(rows: RowSource, block: Block) -> IntArray:
    """Return the committed int8 columns of `block`: shape (dimension + 4, vector_length).

    The last four columns raise each record's squared norm to exactly `NORM_BOUND**2`. Entries
    past `block.row_count` are zero.
    """
    records = rows[block.row_range]
    deficits = np.maximum(NORM_BOUND**2 - compute_row_squared_norms(records), 0)
    dimension = records.shape[1]
    columns = np.zeros((dimension + NORM_PADDING_COLUMN_COUNT, block.vector_length), np.int8)
    columns[:dimension, : block.row_count] = records.T
    columns[dimension:, : block.row_count] = get_four_square_table()[deficits].T
    return columns


@cache
def get_four_square_table() -> IntArray:
    """Return, in row n, four integers whose squares sum to n, for n up to `NORM_BOUND**2`."""
    limit = NORM_BOUND**2
    pairs = np.stack(np.triu_indices(NORM_BOUND + 1), axis=1)
    pair_sums, first_indices = np.unique((pairs**2).sum(axis=1), return_index=True)
    pair_by_sum = np.full((2 * limit + 1, 2), -1, np.int8)
    pair_by_sum[pair_sums] = pairs[first_indices]
    table = np.zeros((limit + 1, NORM_PADDING_COLUMN_COUNT), np.int8)
    unresolved = np.arange(limit + 1)
    # By Lagrange's theorem each n is resolved before pair_sum exceeds it.
    for pair_sum in pair_sums:
        complements = pair_by_sum[unresolved - pair_sum]
        is_resolved = complements[:, 0] >= 0
        table[unresolved[is_resolved], :2] = complements[is_resolved]
        table[unresolved[is_resolved], 2:] = pair_by_sum[pair_sum]
        unresolved = unresolved[~is_resolved]
        if not len(unresolved):
            break
    return table
