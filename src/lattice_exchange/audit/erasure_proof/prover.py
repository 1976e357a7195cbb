"""The seller's side of the erasure proof."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.erasure_proof.statement import (
    IMAGINARY_UNIT,
    CountStatement,
    ErasureLayout,
    SupportStatement,
    UpdateMessage,
    start_transcript,
)
from lattice_exchange.audit.erasure_proof.verifier import verify_erasure
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.opening import check_table, compute_table_hash, derive_blindings
from lattice_exchange.audit.padding import read_block_columns
from lattice_exchange.audit.parameters import SEED_SIZE
from lattice_exchange.audit.primitives.curve import decode_points, encode_points, subtract_points
from lattice_exchange.audit.primitives.pedersen import commit_integer_vectors
from lattice_exchange.audit.primitives.scalars import combine_rows, reduce_scalars
from lattice_exchange.audit.primitives.sum_of_squares import SumOfSquaresProver
from lattice_exchange.audit.segment import SegmentOpening, SegmentVersion, count_erased_rows
from lattice_exchange.audit.types import PointArray, RandomBytes, RowSource, ScalarArray
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


@dataclass(frozen=True)
class ErasureResult:
    """The message for the exchange, the version that it creates, and that version's secrets."""

    update: bytes = field(repr=False)
    version: SegmentVersion
    opening: SegmentOpening


@dataclass(frozen=True, repr=False)
class ErasureWitness:
    """The secret vectors of an update.

    Attributes:
        flags: Shape (flag_count, vector_length).
        previous_masks: Shape (block_count, vector_length).
        differences: The previous minus the new columns, by the index of each block that changes.
    """

    flags: IntArray
    previous_masks: IntArray
    differences: dict[int, IntArray]


class ErasedRows:
    """A `RowSource` that reads the rows at `erased_indices` as zeros."""

    def __init__(self, rows: RowSource, erased_indices: Sequence[int]) -> None:
        self._rows = rows
        self.shape = rows.shape
        self._is_retained = np.ones((rows.shape[0], 1), np.int8)
        self._is_retained[list(erased_indices)] = 0

    def __getitem__(self, row_range: slice, /) -> IntArray:
        return self._rows[row_range] * self._is_retained[row_range]


def prove_erasure(
    previous: SegmentVersion,
    previous_opening: SegmentOpening,
    rows: RowSource,
    row_indices: Iterable[int],
    erased_counts: tuple[int, ...],
    *,
    random_bytes: RandomBytes,
) -> ErasureResult:
    """Commit to `rows` with zeros at `row_indices`, and prove the update, after verifying it.

    The caller durably stores the result, and then overwrites the rows and `previous_opening`.

    Args:
        rows: The table of `previous`, which still has the rows to erase.
        row_indices: Indices into `rows`. An update without any looks like every other.
        erased_counts: Those of the new version, which determine its limits.

    Raises:
        LatticeError: `limit_exceeded` if a class has more erased rows than its limit.
        SelfCheckError: The table or the opening does not match `previous`.
    """
    layout = ErasureLayout(previous, erased_counts)
    check_table(rows, layout.table, previous_opening)
    _check_blinding_key(previous, previous_opening.blinding_key, rows)
    erased_indices = tuple(sorted({*previous_opening.erased_indices, *map(int, row_indices)}))
    if not all(0 <= index < layout.table.row_count for index in erased_indices):
        raise ValueError(f"row_indices must be in [0, {layout.table.row_count})")
    if np.greater(count_erased_rows(previous.header, erased_indices), layout.limits).any():
        raise LatticeError(ErrorCode.LIMIT_EXCEEDED, "a class has more erased rows than its limit")
    new_rows = ErasedRows(rows, erased_indices)
    opening = SegmentOpening(random_bytes(SEED_SIZE), compute_table_hash(new_rows), erased_indices)
    witness = ErasureWitness(
        build_flags(layout, erased_indices),
        build_masks(layout.table, previous_opening.erased_indices),
        compute_differences(layout.table, rows, new_rows),
    )
    update = build_unchecked_update(
        previous,
        witness,
        erased_counts,
        previous_key=previous_opening.blinding_key,
        blinding_key=opening.blinding_key,
        random_bytes=random_bytes,
    )
    try:
        version = verify_erasure(previous, update, random_bytes=random_bytes)
    except LatticeError as error:
        raise SelfCheckError(error.code, error.message) from None
    return ErasureResult(update, version, opening)


def build_masks(layout: Layout, erased_indices: Sequence[int]) -> IntArray:
    """Return each block's vector with ones at `erased_indices`."""
    is_erased = np.zeros(layout.row_count, np.int8)
    is_erased[list(erased_indices)] = 1
    masks = np.zeros((len(layout.blocks), layout.vector_length), np.int8)
    for mask, block in zip(masks, layout.blocks, strict=True):
        mask[: block.row_count] = is_erased[block.row_range]
    return masks


def build_flags(layout: ErasureLayout, erased_indices: Sequence[int]) -> IntArray:
    """Return the masks of `erased_indices`, and then the slack vectors of each class."""
    masks, vector_length = build_masks(layout.table, erased_indices), layout.table.vector_length
    erased_counts = np.bincount(layout.flag_class_indices[: len(masks)], masks.sum(axis=1))
    slack_vectors = [
        np.arange(vector_count * vector_length).reshape(vector_count, -1) < slack
        for vector_count, slack in zip(
            layout.slack_counts, layout.limits - erased_counts, strict=True
        )
    ]
    return np.concatenate([masks, *slack_vectors], dtype=np.int8)


def compute_differences(
    layout: Layout, rows: RowSource, new_rows: RowSource
) -> dict[int, IntArray]:
    """Return `ErasureWitness.differences` for a change from `rows` to `new_rows`."""
    return {
        index: read_block_columns(rows, block).astype(np.int16)
        - read_block_columns(new_rows, block)
        for index, block in enumerate(layout.blocks)
        if not np.array_equal(rows[block.row_range], new_rows[block.row_range])
    }


def build_unchecked_update(
    previous: SegmentVersion,
    witness: ErasureWitness,
    erased_counts: tuple[int, ...],
    *,
    previous_key: bytes,
    blinding_key: bytes,
    random_bytes: RandomBytes,
) -> bytes:
    """Return an update that is zero knowledge only if it verifies; see `prove_erasure`."""
    layout = ErasureLayout(previous, erased_counts)
    blindings = _derive_update_blindings(layout, previous, previous_key, blinding_key)
    flag_points = commit_integer_vectors(witness.flags, blindings[layout.flags])
    column_points = subtract_points(
        decode_points("commitments", previous.commitments, layout.column_commitment_count),
        _commit_differences(layout.table, witness, blindings[layout.differences]),
    )
    commitments = encode_points(column_points)
    masks, slack = map(encode_points, np.split(flag_points, [layout.block_count]))
    version = SegmentVersion(
        previous.segment_id, previous.header, commitments, masks, erased_counts
    )
    transcript = start_transcript(previous, version, slack)
    support_statement = SupportStatement(transcript, layout)
    count_statement = CountStatement(transcript, layout)
    support_proof = SumOfSquaresProver(transcript, support_statement, random_bytes).prove_rows(
        _build_support_rows(support_statement, witness), blindings
    )
    count_proof = SumOfSquaresProver(transcript, count_statement, random_bytes).prove_rows(
        list(count_statement.vector_scalars[:, None] * witness.flags), blindings
    )
    return encode_message(
        UpdateMessage(
            segment_id=previous.segment_id,
            previous_version_id=previous.version_id,
            commitments=commitments,
            mask_commitments=masks,
            erased_counts=erased_counts,
            slack_commitments=slack,
            support_proof=support_proof,
            count_proof=count_proof,
        )
    )


def _check_blinding_key(version: SegmentVersion, blinding_key: bytes, rows: RowSource) -> None:
    """The proof opens only differences, so it would verify with a wrong `blinding_key`."""
    first_column = read_block_columns(rows, Layout(version.header).blocks[0])[:1]
    commitment = commit_integer_vectors(first_column, derive_blindings(blinding_key, [0]))
    if not version.commitments.startswith(encode_points(commitment)):
        raise SelfCheckError(ErrorCode.AUDIT_FAILED, "blinding_key does not open the commitments")


def _derive_update_blindings(
    layout: ErasureLayout, previous: SegmentVersion, previous_key: bytes, blinding_key: bytes
) -> ScalarArray:
    """A key's stream blinds its version's columns, and then its flag vectors."""
    column_count = layout.column_commitment_count
    previous_stream = derive_blindings(previous_key, range(column_count + layout.block_count))
    stream = derive_blindings(blinding_key, range(column_count + layout.flag_count))
    blindings = np.zeros(layout.commitment_count, object)
    blindings[layout.flags] = stream[column_count:]
    blindings[layout.differences] = previous_stream[:column_count] - stream[:column_count]
    if previous.mask_commitments:
        blindings[layout.previous_masks] = previous_stream[column_count:]
    return blindings


def _commit_differences(
    layout: Layout, witness: ErasureWitness, blindings: ScalarArray
) -> PointArray:
    zeros = np.zeros((layout.column_count, layout.vector_length), np.int8)
    return np.concatenate(
        [
            commit_integer_vectors(witness.differences.get(index, zeros), block_blindings)
            for index, block_blindings in enumerate(blindings.reshape(-1, layout.column_count))
        ]
    )


def _build_support_rows(statement: SupportStatement, witness: ErasureWitness) -> list[ScalarArray]:
    rows = []
    for index, flags in enumerate(witness.flags.astype(object)):
        u, v = 1 - flags, statement.flag_scalar * flags
        if index < len(witness.previous_masks):
            v += statement.previous_scalar * witness.previous_masks[index].astype(object)
        if index in witness.differences:
            v += combine_rows(statement.direction, witness.differences[index])
        v *= statement.vector_scalars[index]
        rows += [reduce_scalars(u + v), reduce_scalars(IMAGINARY_UNIT * (u - v))]
    return rows
