"""The exchange's side of the erasure proof."""

from lattice_exchange.audit.erasure_proof.statement import (
    CountStatement,
    ErasureLayout,
    SupportStatement,
    UpdateMessage,
    decode_update,
    start_transcript,
)
from lattice_exchange.audit.errors import build_audit_error, check_length
from lattice_exchange.audit.primitives.curve import allocate_points, decode_points, subtract_points
from lattice_exchange.audit.primitives.opening_batch import OpeningBatch
from lattice_exchange.audit.primitives.sum_of_squares import verify_sum_of_squares
from lattice_exchange.audit.segment import SegmentVersion
from lattice_exchange.audit.types import PointArray, RandomBytes


def verify_erasure(
    previous: SegmentVersion, encoded_update: bytes, *, random_bytes: RandomBytes
) -> SegmentVersion:
    """Verify the untrusted `encoded_update` and return the version that it creates.

    Args:
        previous: The version of a passed enrollment, or an earlier result of this function.
        encoded_update: The seller's message.
        random_bytes: Source of the verifier's private batching weights.

    Raises:
        LatticeError: The update is malformed, is of another version, or has an invalid proof.
    """
    update = decode_update(encoded_update)
    if (update.segment_id, update.previous_version_id) != (
        previous.segment_id,
        previous.version_id,
    ):
        raise build_audit_error(f"the update must start from version {previous.version_id}")
    check_length("erased_counts", len(update.erased_counts), len(previous.erased_counts))
    layout = ErasureLayout(previous, update.erased_counts)
    commitments = _decode_commitments(layout, previous, update)
    version = SegmentVersion(
        previous.segment_id,
        previous.header,
        update.commitments,
        update.mask_commitments,
        update.erased_counts,
    )
    transcript = start_transcript(previous, version, update.slack_commitments)
    support_statement = SupportStatement(transcript, layout)
    count_statement = CountStatement(transcript, layout)
    batch = OpeningBatch(commitments, layout.table.vector_length, random_bytes)
    verify_sum_of_squares(transcript, support_statement, update.support_proof, batch)
    verify_sum_of_squares(transcript, count_statement, update.count_proof, batch)
    batch.check_equations()
    return version


def _decode_commitments(
    layout: ErasureLayout, previous: SegmentVersion, update: UpdateMessage
) -> PointArray:
    block_count, column_count = layout.block_count, layout.column_commitment_count
    points = allocate_points(layout.commitment_count)
    points[:block_count] = decode_points("mask_commitments", update.mask_commitments, block_count)
    points[block_count : layout.flag_count] = decode_points(
        "slack_commitments", update.slack_commitments, layout.flag_count - block_count
    )
    points[layout.differences] = subtract_points(
        decode_points("previous commitments", previous.commitments, column_count),
        decode_points("commitments", update.commitments, column_count),
    )
    if previous.mask_commitments:
        points[layout.previous_masks] = decode_points(
            "previous mask_commitments", previous.mask_commitments, block_count
        )
    return points
