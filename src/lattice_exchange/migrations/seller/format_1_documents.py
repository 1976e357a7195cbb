"""Converts the documents of format 1."""

import msgspec

from lattice_exchange.audit.parameters import COUNT_RHO_SHARE
from lattice_exchange.migrations.seller import format_4
from lattice_exchange.privacy.accounting import add_curves
from lattice_exchange.privacy.budget import PrivacyBudget
from lattice_exchange.privacy.sketch_budget import ANSWER_DELTA, COUNT_DELTA
from lattice_exchange.protocol.gateway.seller_messages import ListingState
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    Batch,
    Listing,
    NoisySize,
    Segment,
    SegmentState,
    SketchScope,
)
from lattice_exchange.seller.state.sketch_costs import compute_sketch_costs


class Commitment(msgspec.Struct):
    """A commitment to the whole table. Its enrollment and each reissue gave it an ID."""

    sequence_number: int
    manifest_hash: str
    class_ids: tuple[int, ...]
    unit_counts: dict[int, int]
    moment_rho: float
    state: str
    seed: bytes | None
    commitment_ids: tuple[str, ...]
    pending_request: str | None


def convert_documents(state: SellerState) -> None:
    """Turn the listed commitment into a segment, with no release."""
    settings, commitments = state.get_settings(), state.get_all(Commitment)
    kept = _select_kept_commitment(commitments)
    listing = Listing(is_offered=kept is not None or settings.is_enrollment_requested)
    kept_segment = None
    for commitment in commitments:
        segment = _convert_commitment(commitment, is_kept=commitment is kept)
        state.put_document(segment, segment.sequence_number)
        state.delete_document(Commitment, commitment.sequence_number)
        if commitment is kept:
            kept_segment = segment
        if segment.state == "verified" and segment.reference is not None:
            listed_id = commitment.commitment_ids[-1]
            listing.published = ListingState(listed_id, (segment.reference,))
            listing.reissued_id = listed_id if commitment.pending_request == "reissue" else None
    budget = Accountant(state).get_budget()
    for batch in state.get_all(Batch):
        state.put_document(_convert_batch(batch, budget, kept_segment), batch.batch_id)
    state.put_document(listing)
    # They need another sketch, for which the smaller share of later releases may not suffice.
    sketched_ids = {
        x.batch_id for x in budget.spending if x.purpose == "sketch" and x.release_count
    }
    listed_ids = kept_segment.unit_counts if kept_segment and kept_segment.segment_id else {}
    format_4.keep_first_allocation(state, sketched_ids.difference(listed_ids))


def _select_kept_commitment(commitments: list[Commitment]) -> Commitment | None:
    """Return the listed commitment, or else the pending one. Both cover the same records."""
    by_state = {commitment.state: commitment for commitment in commitments}
    return by_state.get("listed") or by_state.get("challenged") or by_state.get("offered")


def _convert_commitment(commitment: Commitment, *, is_kept: bool) -> Segment:
    states: dict[str, SegmentState] = {"offered": "offered", "challenged": "challenged"}
    batch_ids = tuple(commitment.unit_counts)
    rho = round(commitment.moment_rho / float(1 - COUNT_RHO_SHARE), 6)
    return Segment(
        commitment.sequence_number,
        commitment.manifest_hash,
        commitment.class_ids,
        commitment.unit_counts,
        SketchScope(rho, batch_ids, batch_ids),
        state=states.get(commitment.state, "verified") if is_kept else "ended",
        seed=commitment.seed,
        segment_id=next(iter(commitment.commitment_ids), None),
    )


def _convert_batch(batch: Batch, budget: PrivacyBudget, segment: Segment | None) -> Batch:
    """Give the batch's buffered records all of its spending but the answer of `segment`."""
    spent = budget.get_spending(batch.batch_id, "sketch")
    batch.buffered_cost = spent.divergences
    batch.buffered_delta = spent.release_count * (COUNT_DELTA + ANSWER_DELTA)
    if segment is not None and batch.batch_id in segment.unit_counts:
        unit_count = segment.unit_counts[batch.batch_id]
        batch.is_committed, batch.noisy_size = True, NoisySize(unit_count, unit_count)
        if segment.seed is not None:
            costs = compute_sketch_costs(segment.scope.rho, batch.max_records_per_patient or 1)
            pairs = zip(spent.divergences, add_curves(costs.verdict, costs.moments), strict=True)
            batch.buffered_cost = tuple(max(0.0, total - answer) for total, answer in pairs)
            batch.buffered_delta -= ANSWER_DELTA
    return batch
