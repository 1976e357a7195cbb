"""The erasure proof accepts honest updates, hides them, and rejects each kind of false claim."""

import dataclasses
from functools import cache

import msgspec
import numpy as np
import pytest

from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.erasure_proof import prover as erasure_prover
from lattice_exchange.audit.erasure_proof.prover import ErasedRows
from lattice_exchange.audit.erasure_proof.statement import (
    IMAGINARY_UNIT,
    ErasureLayout,
    decode_update,
)
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.possession import (
    PossessionChallenge,
    build_unchecked_proof,
    prove_possession,
    verify_possession,
)
from lattice_exchange.audit.primitives import pedersen
from lattice_exchange.audit.primitives.curve import POINT_SIZE
from lattice_exchange.audit.primitives.scalars import GROUP_ORDER
from lattice_exchange.audit.segment import (
    SegmentOpening,
    build_enrolled_opening,
    build_enrolled_version,
    decode_segment_opening,
    decode_version,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from tests.audit.harness import SEED, Segment, create_random_bytes, get_honest_prover

CHALLENGE = PossessionChallenge("segment", "audit", SEED)


@cache
def get_enrolled_segment():
    prover = get_honest_prover()
    version = build_enrolled_version(prover.manifest, "segment")
    return Segment(version, build_enrolled_opening(prover.opening), prover.rows)


@cache
def get_updated_segment():
    return get_enrolled_segment().erase_rows([3, 700, 2_000])


def get_limits():
    version = get_enrolled_segment().version
    return ErasureLayout(version, version.erased_counts).limits


def get_first_limit():
    return get_limits()[0]


def split_points(encoded):
    return {encoded[i : i + POINT_SIZE] for i in range(0, len(encoded), POINT_SIZE)}


def test_chained_updates_verify_and_pass_possession_audits():
    segment = get_enrolled_segment()
    for indices in ([5], [], [5, 255, 256, len(segment.rows) - 1]):
        previous, segment = segment, segment.erase_rows(indices)

        version = decode_version(encode_message(previous.verify_update(segment.update)))

        assert version == segment.version
        assert not segment.rows[indices].any()
        opening = decode_segment_opening(encode_message(segment.opening))
        proof = prove_possession(
            version, opening, segment.rows, CHALLENGE, random_bytes=create_random_bytes(3)
        )
        verify_possession(version, CHALLENGE, proof)
        with pytest.raises(LatticeError, match="does not open"):
            verify_possession(previous.version, CHALLENGE, proof)


def test_new_version_does_not_commit_to_the_erased_rows():
    segment, old_rows = get_updated_segment(), get_enrolled_segment().rows
    proof = build_unchecked_proof(
        segment.version, segment.opening, old_rows, CHALLENGE, random_bytes=create_random_bytes(3)
    )
    with pytest.raises(LatticeError, match="does not open"):
        verify_possession(segment.version, CHALLENGE, proof)


def test_update_changes_every_commitment_and_has_a_fixed_size():
    enrolled = get_enrolled_segment()
    segments = [enrolled.erase_rows([]), get_updated_segment()]

    assert len(segments[0].update) == len(segments[1].update)
    for segment in segments:
        assert split_points(segment.version.commitments).isdisjoint(
            split_points(enrolled.version.commitments)
        )
    assert split_points(segments[1].erase_rows([]).version.mask_commitments).isdisjoint(
        split_points(segments[1].version.mask_commitments)
    )


def test_limit_is_cumulative_and_rises_only_by_rows_that_are_no_longer_credited():
    enrolled, limit = get_enrolled_segment(), get_first_limit()
    full = enrolled.erase_rows(range(limit))

    with pytest.raises(LatticeError) as raised:
        full.erase_rows([limit])

    assert raised.value.code is ErrorCode.LIMIT_EXCEEDED
    erased_counts = (1, *enrolled.version.erased_counts[1:])
    version = full.verify_update(full.erase_rows([limit], erased_counts).update)
    assert full.version.credited_row_count == enrolled.version.header.credited_row_count
    assert version.credited_row_count == full.version.credited_row_count - 1


def test_prover_refuses_a_changed_table_or_key():
    segment = get_enrolled_segment()
    other_opening = msgspec.structs.replace(segment.opening, blinding_key=SEED)
    for changes in ({"rows": ErasedRows(segment.rows, [9])[:]}, {"opening": other_opening}):
        with pytest.raises(SelfCheckError):
            dataclasses.replace(segment, **changes).erase_rows([9])


def test_unedited_witness_is_accepted():
    segment = get_updated_segment()
    masked = [*segment.opening.erased_indices, 9]
    witness = segment.build_witness(changed=[9], masked=masked)
    assert segment.verify_witness(witness).mask_commitments


@pytest.mark.parametrize("masked", [[], [10], [9 + 256]])
def test_change_outside_the_mask_is_rejected(masked):
    segment = get_enrolled_segment()
    with pytest.raises(LatticeError, match="support proof"):
        segment.verify_witness(segment.build_witness(changed=[9], masked=masked))


@pytest.mark.parametrize("second_entry", [(0, 1, 0), (0, 0, 1), (1, 0, 0), (0, -1, 0)])
def test_unmasked_changes_that_sum_to_zero_are_rejected(second_entry):
    segment = get_enrolled_segment()
    witness = segment.build_witness(changed=[9, 265], masked=[9, 265])
    witness.differences[0][0, 0] = 1
    witness.differences[second_entry[0]][second_entry[1:]] = -1
    with pytest.raises(LatticeError, match="support proof"):
        segment.verify_witness(witness)


def test_mask_that_omits_an_earlier_erasure_is_rejected():
    segment = get_updated_segment()
    witness = segment.build_witness(changed=[9], masked=[9])
    with pytest.raises(LatticeError, match="support proof"):
        segment.verify_witness(witness)
    witness.previous_masks[:] = 0
    with pytest.raises(LatticeError, match="do not open"):
        segment.verify_witness(witness)


@pytest.mark.parametrize("uses_other_class_slack", [False, True])
def test_one_row_above_a_class_limit_is_rejected(uses_other_class_slack):
    segment, indices = get_enrolled_segment(), range(get_first_limit() + 1)
    witness = segment.build_witness(changed=indices, masked=indices)
    witness.flags[-1, 0] = not uses_other_class_slack
    with pytest.raises(LatticeError, match="count proof"):
        segment.verify_witness(witness)


def test_slack_with_a_negative_square_is_rejected(monkeypatch):
    def commit_vectors(vectors, blindings):
        if vectors.dtype != object:
            return pedersen.commit_integer_vectors(vectors, blindings)
        return np.concatenate(list(map(pedersen.commit_scalar_vector, vectors, blindings)))

    monkeypatch.setattr(erasure_prover, "commit_integer_vectors", commit_vectors)
    segment, indices = get_enrolled_segment(), range(get_first_limit() + 1)
    witness = segment.build_witness(changed=indices, masked=indices)
    flags = witness.flags.astype(object)
    flags[len(witness.previous_masks), 0] = IMAGINARY_UNIT
    assert (flags**2).sum() % GROUP_ORDER == sum(get_limits())

    with pytest.raises(LatticeError, match="support proof"):
        segment.verify_witness(dataclasses.replace(witness, flags=flags))


def test_commitment_that_differs_from_the_witness_is_rejected(monkeypatch):
    segment = get_enrolled_segment()
    committed = segment.build_witness(changed=[9, 10], masked=[9])
    commit_differences = erasure_prover._commit_differences
    monkeypatch.setattr(
        erasure_prover,
        "_commit_differences",
        lambda layout, _, blindings: commit_differences(layout, committed, blindings),
    )
    with pytest.raises(LatticeError, match="do not open"):
        segment.verify_witness(segment.build_witness(changed=[9], masked=[9]))


def test_masking_a_lost_row_does_not_restore_possession():
    segment = get_enrolled_segment()
    version = segment.verify_witness(segment.build_witness(changed=[], masked=[9]))
    opening, rows = SegmentOpening(SEED, b"", (9,)), ErasedRows(segment.rows, [9])
    proof = build_unchecked_proof(
        version, opening, rows, CHALLENGE, random_bytes=create_random_bytes(3)
    )
    with pytest.raises(LatticeError, match="does not open"):
        verify_possession(version, CHALLENGE, proof)


def test_update_is_bound_to_its_segment_and_previous_version():
    enrolled, updated = get_enrolled_segment(), get_updated_segment()
    renamed = msgspec.structs.replace(enrolled.version, segment_id="other")
    for other in (updated, dataclasses.replace(enrolled, version=renamed)):
        with pytest.raises(LatticeError, match="must start from"):
            other.verify_update(updated.update)
        redirected = msgspec.structs.replace(
            decode_update(updated.update),
            segment_id=other.version.segment_id,
            previous_version_id=other.version.version_id,
        )
        with pytest.raises(LatticeError, match="support proof"):
            other.verify_update(encode_message(redirected))


def test_edited_or_truncated_fields_are_rejected():
    update = decode_update(get_updated_segment().update)
    edits = [{"support_proof": update.count_proof}, {"count_proof": update.support_proof}]
    counts = update.erased_counts
    edits += [
        {"erased_counts": value} for value in (counts[1:], (1, *counts[1:]), (-1, *counts[1:]))
    ]
    for name in ("commitments", "mask_commitments", "slack_commitments"):
        first, rest = getattr(update, name)[:POINT_SIZE], getattr(update, name)[POINT_SIZE:]
        edits += [{name: value} for value in (rest, rest + first, bytes(POINT_SIZE) + rest)]
    for edit in edits:
        with pytest.raises(LatticeError) as raised:
            get_enrolled_segment().verify_update(
                encode_message(msgspec.structs.replace(update, **edit))
            )
        assert raised.value.code is ErrorCode.AUDIT_FAILED
