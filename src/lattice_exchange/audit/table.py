"""Deduplicates a seller's records and arranges them so that only noisy counts are visible."""

from dataclasses import dataclass, field

import numpy as np

from lattice_exchange.audit.padding import compute_row_squared_norms
from lattice_exchange.audit.parameters import (
    MAX_CLASS_COUNT,
    MAX_DIMENSION,
    MAX_ROW_COUNT,
    MIN_TESTED_COUNT,
    NORM_BOUND,
    compute_count_margin,
    compute_count_variance,
)
from lattice_exchange.audit.types import NoiseSampler, RandomBytes
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ERASED_LABEL = -1
PADDING_INDEX = -1


@dataclass(frozen=True)
class Table:
    """The rows to commit: for each enrolled class, its tested rows and then its spare rows.

    A class's spare rows are its remaining records, then zero rows up to twice the count margin.

    Attributes:
        rows: Secret. int8, shape (row_count, dimension).
        source_indices: Secret. The input index of each row, or `PADDING_INDEX` for a zero row.
        rho: The zCDP cost of the table's sketch, counts included.
        class_ids: The enrolled classes, increasing.
        tested_counts: The number of tested rows of each enrolled class.
    """

    rows: IntArray = field(repr=False)
    source_indices: IntArray = field(repr=False)
    rho: float
    class_ids: tuple[int, ...]
    tested_counts: tuple[int, ...]


def arrange_table(
    rows: IntArray,
    labels: IntArray,
    *,
    class_count: int,
    rho: float,
    random_bytes: RandomBytes,
    sample_noise: NoiseSampler,
) -> Table:
    """Drop exact copies within each class, draw the noisy counts and shuffle each class.

    Args:
        rows: int8, shape (record_count, dimension), with norms of at most `NORM_BOUND`.
        labels: Shape (record_count,), in [0, `class_count`), or `ERASED_LABEL` to skip a row.
        class_count: Length of the market's class list.
        rho: The zCDP cost of the sketch; one of `SKETCH_RHO_VALUES`.
        random_bytes: Source of the shuffle.
        sample_noise: Source of the count noise.

    Raises:
        LatticeError: The input is out of range, or no class has enough distinct records.
    """
    _check_records(rows, labels, class_count)
    class_members = [
        _find_distinct_rows(rows, np.flatnonzero(labels == class_id))
        for class_id in range(class_count)
    ]
    margin = compute_count_margin(rho)
    tested_counts = [
        len(members) + draw_count_noise(sample_noise, rho) - margin for members in class_members
    ]
    class_ids = [i for i, count in enumerate(tested_counts) if count >= MIN_TESTED_COUNT]
    if not class_ids:
        raise LatticeError(
            ErrorCode.EMPTY_DATASET,
            f"no class has the {MIN_TESTED_COUNT + margin} distinct records (by noisy count) "
            "that enrollment requires",
        )
    shuffled_members = {i: _shuffle_indices(class_members[i], random_bytes) for i in class_ids}
    return build_table(rows, shuffled_members, tuple(tested_counts[i] for i in class_ids), rho)


def build_table(
    rows: IntArray, class_members: dict[int, IntArray], tested_counts: tuple[int, ...], rho: float
) -> Table:
    """Lay out `rows[class_members[class_id]]` class by class, and add the zero rows."""
    spare_count = 2 * compute_count_margin(rho)
    row_count = sum(tested_counts) + spare_count * len(tested_counts)
    table_rows = np.zeros((row_count, rows.shape[1]), np.int8)
    source_indices = np.full(row_count, PADDING_INDEX, np.int32)
    start = 0
    for members, tested_count in zip(class_members.values(), tested_counts, strict=True):
        table_rows[start : start + len(members)] = rows[members]
        source_indices[start : start + len(members)] = members
        start += tested_count + spare_count
    return Table(table_rows, source_indices, rho, tuple(class_members), tested_counts)


def draw_count_noise(sample_noise: NoiseSampler, rho: float) -> int:
    """Return the noise of a row count, which is within the count margin."""
    while True:
        noise = int(sample_noise(compute_count_variance(rho), 1)[0])
        if abs(noise) <= compute_count_margin(rho):
            return noise


def _check_records(rows: IntArray, labels: IntArray, class_count: int) -> None:
    if rows.dtype != np.int8 or rows.ndim != 2 or labels.shape != rows.shape[:1]:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST, "rows must be an int8 matrix with one label for each row"
        )
    for name, value, limit in (
        ("the record count", int(np.count_nonzero(labels != ERASED_LABEL)), MAX_ROW_COUNT),
        ("dimension", rows.shape[1], MAX_DIMENSION),
        ("class_count", class_count, MAX_CLASS_COUNT),
    ):
        if value > limit:
            raise LatticeError(ErrorCode.LIMIT_EXCEEDED, f"{name} must be at most {limit}")
    if ((labels < ERASED_LABEL) | (labels >= class_count)).any():
        raise LatticeError(ErrorCode.UNKNOWN_LABEL, f"labels must be in [0, {class_count})")
    # The privacy guarantee depends on this bound, so it is checked before anything is released.
    if (compute_row_squared_norms(rows) > NORM_BOUND**2).any():
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"row norms must be at most {NORM_BOUND}")


def _find_distinct_rows(rows: IntArray, indices: IntArray) -> IntArray:
    row_bytes = np.ascontiguousarray(rows[indices]).view(f"V{rows.shape[1]}").ravel()
    return indices[np.unique(row_bytes, return_index=True)[1]]


def _shuffle_indices(indices: IntArray, random_bytes: RandomBytes) -> IntArray:
    return indices[np.argsort(np.frombuffer(random_bytes(8 * len(indices)), np.uint64))]
