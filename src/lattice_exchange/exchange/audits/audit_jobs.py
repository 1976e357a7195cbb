"""The worker jobs that check a seller's proofs and pilots.

A worker imports the module of each job, so this one imports none of the node's services.
"""

import os
from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec

from lattice_exchange.audit.enrollment_proof.verifier import verify_enrollment
from lattice_exchange.audit.erasure_proof.verifier import verify_erasure
from lattice_exchange.audit.errors import INVALID_PROOF_CODES, check_length
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.possession import PossessionChallenge, verify_possession
from lattice_exchange.audit.release import ListingSketch, build_released_sketch
from lattice_exchange.audit.segment import SegmentVersion
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.valuation.pilots.alignment import has_useless_updates
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.shortfall import (
    has_operator_shortfall,
    has_shortfall,
    has_sketch_shortfall,
    is_table_shifted,
    list_depleted_class_ids,
)


def verify_answer(manifest: bytes, seed: bytes, answer: bytes) -> Sketch:
    """Return the sketch that an enrollment's `answer` proves."""
    return verify_enrollment(decode_manifest(manifest), seed, answer, random_bytes=os.urandom)


def verify_update(previous: SegmentVersion, encoded_update: bytes) -> SegmentVersion:
    """Return the version that an erasure's `encoded_update` proves."""
    return verify_erasure(previous, encoded_update, random_bytes=os.urandom)


def find_proof_error(
    versions: Sequence[SegmentVersion], challenge: PossessionChallenge, proofs: Sequence[bytes]
) -> str | None:
    """Return why the possession `proofs` are invalid, or None. Any other failure is raised."""
    try:
        check_length("proofs", len(proofs), len(versions))
        for version, proof in zip(versions, proofs, strict=True):
            segment_challenge = msgspec.structs.replace(challenge, commitment_id=version.segment_id)
            verify_possession(version, segment_challenge, proof)
    except LatticeError as error:
        if error.code not in INVALID_PROOF_CODES:
            raise
        return error.message
    return None


def compare_pilots(
    context_file: FilePath,
    task_file: FilePath,
    audit: PilotResult,
    solo: PilotResult,
    erased_shares: Mapping[int, float],
    sketch: ListingSketch,
    may_have_erasures: bool,
) -> Literal["passed", "shortfall", "confirmed_shortfall"]:
    """Return whether `audit` falls short of `solo` on the buyer's task, and on the operator's.

    Args:
        sketch: That of the table of `solo`.
        may_have_erasures: The seller may have erased rows since `solo`.
    """
    task = worker_state.load_task(task_file)
    rows = task.restore_validation_rows()
    # A quote still sells a class that is only partly erased.
    unsold_class_ids = [x for x, share in erased_shares.items() if share == 1]
    if not has_shortfall(task.scorer, rows, audit, solo, task.merge_classes, unsold_class_ids):
        return "passed"
    context = worker_state.load_shared_object(context_file)
    released = build_released_sketch(sketch, context.class_count)
    may_lack_task_rows = may_have_erasures or is_table_shifted(context, released)
    if may_lack_task_rows and not has_sketch_shortfall(
        context, released, audit, solo, erased_shares
    ):
        return "passed"
    depleted_class_ids = list_depleted_class_ids(erased_shares)
    is_confirmed = has_operator_shortfall(context, audit, solo, depleted_class_ids)
    return "confirmed_shortfall" if is_confirmed else "shortfall"


def is_audit_useless(
    context_file: FilePath,
    sketch: ListingSketch,
    audit: PilotResult,
    solo: PilotResult,
    erased_shares: Mapping[int, float],
) -> bool:
    """Return `has_useless_updates`, which no buyer's task affects."""
    context = worker_state.load_shared_object(context_file)
    released = build_released_sketch(sketch, context.class_count)
    return has_useless_updates(context, released, audit, solo, erased_shares)
