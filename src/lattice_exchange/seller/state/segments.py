"""State transitions of segments and of the listing, shared by the node and the clinic."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from lattice_exchange.privacy.accounting import ZERO_CURVE, Curve, add_curves
from lattice_exchange.privacy.sketch_budget import ANSWER_DELTA
from lattice_exchange.protocol.gateway.seller_messages import (
    SegmentReference,
    StoredCounts,
    derive_table_id,
)
from lattice_exchange.seller.state import revisions
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    LIVE_STATES,
    PENDING_STATES,
    Batch,
    CountInputs,
    CountRelease,
    Export,
    Listing,
    Segment,
)
from lattice_exchange.seller.state.sessions import close_mixtures, close_sessions
from lattice_exchange.seller.state.sketch_costs import compute_sketch_costs, compute_unit_limits


@dataclass(frozen=True)
class ListedTable:
    """What a commitment covers: its classes, and the noisy number of units of each batch."""

    class_ids: tuple[int, ...]
    unit_counts: dict[int, int]


def combine_segments(segments: list[Segment]) -> ListedTable:
    """Return the classes and batches of all `segments`."""
    return ListedTable(
        tuple(sorted({class_id for segment in segments for class_id in segment.class_ids})),
        {key: count for segment in segments for key, count in segment.unit_counts.items()},
    )


def find_table_batches(state: SellerState, table_id: str) -> dict[int, int] | None:
    """Return `list_training_batches` of the offered segments that `table_id` names, if any."""
    segment_ids = [reference.segment_id for reference in list_offered_references(state)]
    for count in range(len(segment_ids), 0, -1):
        if derive_table_id(segment_ids[:count]) == table_id:
            return list_training_batches(state, state.list_segments("verified")[:count]) or None
    return None


def list_training_batches(state: SellerState, segments: list[Segment]) -> dict[int, int]:
    """Return the noisy number of units of each batch that pays for training on `segments`."""
    unit_counts = _omit_erased_batches(state, combine_segments(segments).unit_counts)
    # An erased batch still pays for its patients' records in later batches.
    paying_ids = [
        batch.batch_id
        for batch in state.get_all(Batch)
        if batch.is_erased and batch.max_records_per_patient and not batch.is_withdrawn
        if batch.batch_id < max(unit_counts, default=0)
    ]
    return dict.fromkeys(paying_ids, 0) | unit_counts


def list_source_batch_ids(state: SellerState) -> tuple[int, ...]:
    """Return the batches in which training reads the committed records of listed units."""
    batches = state.get_all(Batch)
    # Only a batch's noisy size counts the patients who have returned from an erased batch.
    needs_size = any(
        x.is_erased and x.max_records_per_patient and not x.is_withdrawn for x in batches
    )
    return tuple(
        batch.batch_id
        for batch in batches
        if not batch.is_erased and (batch.is_committed or (batch.is_buffered and not needs_size))
    )


def get_committed_stop_index(state: SellerState) -> int:
    """Return the index from which the rows of `list_source_batch_ids` are uncommitted."""
    return max((batch.committed_stop_index for batch in state.get_all(Batch)), default=0)


def close_open_batch(state: SellerState) -> None:
    """Have the next export start a new batch, and the next `commit` draw this one's size."""
    for batch in state.get_all(Batch):
        if batch.is_open:
            batch.size_test_noise = None
            state.put_document(batch, batch.batch_id)


def find_due_count_inputs(state: SellerState) -> CountInputs | None:
    """Return the table's state, if the stored counts can and must be checked against it now."""
    release, settings = state.get_document(CountRelease), state.get_settings()
    if release is None or settings.policy.paused or not list_offered_references(state):
        return None
    is_enrolling = settings.is_enrollment_requested or state.list_segments(*PENDING_STATES)
    if is_enrolling or state.get_store_version().pending_step == "prove":
        return None
    inputs = _read_count_inputs(state)
    return None if inputs == release.inputs else inputs


def get_offered_counts(state: SellerState) -> StoredCounts | None:
    """Return the stored counts to list. Unsent ones are withheld once the table has changed."""
    release = state.get_document(CountRelease)
    if release and list_offered_references(state) and release.inputs == _read_count_inputs(state):
        return release.counts
    return state.get_listing().published.stored_counts


def list_offered_references(state: SellerState) -> tuple[SegmentReference, ...]:
    """Return the segment versions that the exchange is to list."""
    segments = state.list_segments("verified") if state.get_listing().is_offered else []
    return tuple(segment.reference for segment in segments if segment.reference is not None)


def is_enrolling(state: SellerState) -> bool:
    """Return whether a segment is requested, awaits its verdict, or is about to be listed."""
    settings, listing = state.get_settings(), state.get_listing()
    is_pending = settings.is_enrollment_requested or bool(state.list_segments(*PENDING_STATES))
    # A paused node repeats no enrollment that the exchange has lost.
    is_unconfirmed = not (listing.is_confirmed or settings.policy.paused)
    return (is_pending and listing.is_offered and not settings.is_locked_out) or is_unconfirmed


def select_reported_batches(state: SellerState) -> dict[int, int]:
    """Return the noisy sizes of the batches whose budget the exchange is shown.

    They are the listed batches, or else all that are not erased, or else all, or else the first.
    """
    batches, table = state.get_all(Batch), combine_segments(state.list_segments("verified"))
    return (
        _omit_erased_batches(state, table.unit_counts)
        or {batch.batch_id: 1 for batch in batches if not batch.is_erased}
        or {batch.batch_id: 1 for batch in batches}
        or {1: 1}
    )


def record_lockout(state: SellerState, problem: str | None = None) -> None:
    """Stop enrolling until the next `commit`, since the exchange refuses every manifest."""
    with state.edit_settings() as settings:
        settings.is_locked_out = True
        settings.enrollment_problem = problem or (
            "locked out after failed audits or too many manifests; ask the operator to review "
            "them, and then run `lattice seller commit`"
        )


def is_publication_pending(state: SellerState) -> bool:
    """Return whether the exchange has yet to acknowledge a change of the listing."""
    listing = state.get_listing()
    published = listing.published
    return (
        not listing.is_confirmed
        or published.segments != list_offered_references(state)
        or published.stored_counts != get_offered_counts(state)
        or find_due_count_inputs(state) is not None
        or (listing.is_offered and revisions.is_revision_pending(state))
        or (listing.reissued_id is not None and listing.reissued_id == published.commitment_id)
    )


def acknowledge_erasure(state: SellerState, decision_count: int) -> None:
    """Clear `is_erasure_pending` if it can be, once the exchange has stored `decision_count`."""
    with state.open_transaction():
        settings = state.get_settings()
        if not settings.is_erasure_pending or settings.decision_count != decision_count:
            return
        is_pending = is_publication_pending(state) or revisions.is_revision_unlisted(state)
        if not (state.get_store_version().pending_step or is_pending):
            settings.is_erasure_pending = False
            state.put_document(settings)


def is_publication_deferred(state: SellerState) -> bool:
    """Return whether the exchange lists all that it can before the clinic's `resume`."""
    listing, offered = state.get_listing(), list_offered_references(state)
    published = listing.published
    known = tuple(item for item in offered if item.segment_id not in listing.deferred_ids)
    return (
        state.get_settings().policy.paused
        and published.segments == known != offered
        and not is_commitment_superseded(listing)
    )


def is_commitment_superseded(listing: Listing) -> bool:
    """Return whether the published ID was replaced before, or is to be reissued."""
    commitment_id = listing.published.commitment_id
    return commitment_id is not None and (
        commitment_id in listing.replaced_ids or commitment_id == listing.reissued_id
    )


def find_auditable_segments(
    state: SellerState, references: tuple[SegmentReference, ...]
) -> list[Segment] | None:
    """Return the segment of each of `references`, or None if the node has superseded any."""
    with state.open_transaction():
        if state.get_store_version().pending_step == "prove" or not state.get_listing().is_offered:
            return None
        segments = {segment.reference: segment for segment in state.list_segments("verified")}
    if not all(reference in segments for reference in references):
        return None
    return [segments[reference] for reference in references]


def find_quotable_id(state: SellerState) -> str | None:
    """Return the listed commitment ID, unless the node has superseded it or a segment of it."""
    listing = state.get_listing()
    if (published := listing.published).commitment_id in listing.replaced_ids:
        return None
    if revisions.is_revision_pending(state):
        return None
    return published.commitment_id if find_auditable_segments(state, published.segments) else None


def has_held_records(state: SellerState) -> bool:
    """Return whether the node has a batch, or has erased one."""
    return bool(state.get_all(Batch) or state.get_settings().erasure_count)


def request_listing(state: SellerState, *, starts_enrollment: bool) -> None:
    """Have the node list its verified segments and, if `starts_enrollment`, enroll another."""
    with state.edit_settings() as settings, state.edit_listing() as listing:
        settings.is_enrollment_requested |= starts_enrollment
        settings.enrollment_problem, settings.is_locked_out = None, False
        listing.is_offered, listing.is_confirmed = True, not state.list_segments("verified")
        listing.is_retired = False


def withdraw_listing(
    state: SellerState, problem: str | None = None, *, is_retirement: bool = False
) -> None:
    """Stop offering and training at once. The segments stay, so listing them again is free.

    If `is_retirement`, a solo pilot that has been charged is only suspended until then.
    """
    with state.open_transaction():
        close_sessions(state, keeps_paid_solo_pilots=is_retirement)
        abandon_enrollment(state)
        with state.edit_settings() as settings, state.edit_listing() as listing:
            settings.is_enrollment_requested, settings.enrollment_problem = False, problem
            listing.is_offered, listing.is_confirmed = False, True
            listing.is_retired |= is_retirement


def end_segment(state: SellerState, sequence_number: int, problem: str | None = None) -> None:
    """Stop answering for a segment for ever. Its batches need another `commit`."""
    end_segments(state, [sequence_number], problem)


def end_segments(
    state: SellerState, sequence_numbers: Iterable[int], problem: str | None = None
) -> None:
    """End these segments together, which leaves their batches more budget than one at a time."""
    with state.open_transaction():
        segments = [x for x in map(state.get_segment, sequence_numbers) if x.state != "ended"]
        _return_records_to_buffer(state, segments)
        for segment in segments:
            close_sessions(state, set(segment.unit_counts))
            close_mixtures(state, set(segment.unit_counts), includes_sent=True)
            cancel_commit(state, list(segment.unit_counts), problem)


def withdraw_exports(state: SellerState, export_ids: Collection[int]) -> None:
    """End the sale of each segment, pilot and job that may have read the erased `export_ids`.

    A batch whose exports are all withdrawn pays for no later record.
    """
    if not export_ids:
        return
    exports, live_segments = state.get_all(Export), state.list_segments(*LIVE_STATES)
    withdrawn = [x for x in exports if x.export_id in export_ids and not x.is_withdrawn]
    ended = (x for export in withdrawn for x in list_segments_of_export(live_segments, export))
    end_segments(state, sorted({segment.sequence_number for segment in ended}))
    for export in withdrawn:
        export.is_withdrawn = True
        state.put_document(export, export.export_id)
    remaining_ids = {export.batch_id for export in exports if not export.is_withdrawn}
    for batch in map(state.get_batch, {export.batch_id for export in withdrawn} - remaining_ids):
        batch.is_erased, batch.is_withdrawn, batch.size_test_noise = True, True, None
        state.put_document(batch, batch.batch_id)
    if withdrawn and state.list_segments("verified"):  # Even if no known session has read them.
        revisions.start_revision(state, revisions.list_influenced_pilot_ids(state, withdrawn))


def cancel_commit(state: SellerState, batch_ids: list[int], problem: str | None) -> None:
    """Record that `batch_ids` are not listed. The next `commit` measures their sizes again."""
    with state.edit_settings() as settings:
        settings.enrollment_problem = problem or settings.enrollment_problem
        for batch in map(state.get_batch, batch_ids):
            batch.is_committed, batch.is_buffered, batch.noisy_size = False, False, None
            state.put_document(batch, batch.batch_id)


def abandon_enrollment(state: SellerState, *, includes_paid_answer: bool = False) -> None:
    """Replace an enrollment whose answer is not paid for with a request for a new one.

    Args:
        includes_paid_answer: Also replace one whose paid answer has not been sent.
    """
    answer_states = ("stored", "paid") if includes_paid_answer else ("stored",)
    with state.open_transaction():
        for segment in state.list_segments(*PENDING_STATES):
            if segment.segment_id is None or segment.answer_state in answer_states:
                _return_records_to_buffer(state, [segment])
                with state.edit_settings() as settings:
                    settings.is_enrollment_requested = True


def list_segments_of_batch(live_segments: list[Segment], batch_id: int) -> list[Segment]:
    """Return the `live_segments` whose sketch may include records of the batch."""
    return [
        segment
        for segment in live_segments
        if batch_id in segment.unit_counts or batch_id in segment.covered_batch_ids
    ]


def list_segments_of_export(live_segments: list[Segment], export: Export) -> list[Segment]:
    """Return the `live_segments` whose sketch may include records of `export`."""
    last_number = export.erasure_sequence_number
    return [
        segment
        for segment in list_segments_of_batch(live_segments, export.batch_id)
        if last_number is None or segment.sequence_number <= last_number
    ]


def _read_count_inputs(state: SellerState) -> CountInputs:
    return CountInputs(
        state.get_settings().erasure_count,
        tuple(segment.sequence_number for segment in state.list_segments("verified")),
        list_source_batch_ids(state),
        get_committed_stop_index(state),
    )


def _omit_erased_batches(state: SellerState, unit_counts: dict[int, int]) -> dict[int, int]:
    erased_ids = {batch.batch_id for batch in state.get_all(Batch) if batch.is_erased}
    return {key: count for key, count in unit_counts.items() if key not in erased_ids}


def _return_records_to_buffer(state: SellerState, segments: list[Segment]) -> None:
    """End the live `segments`. A record is in at most one, so a batch adds their largest cost."""
    unit_limits, batch_costs = compute_unit_limits(state.get_all(Batch)), dict[int, Curve]()
    for segment in segments:
        segment.state = "ended"
        state.put_document(segment, segment.sequence_number)
        for batch_id in segment.scope.source_batch_ids if segment.seed is not None else ():
            costs = compute_sketch_costs(segment.scope.rho, unit_limits[batch_id])
            cost = costs.verdict if segment.paid_segment_id is None else costs.answer
            cost = ZERO_CURVE if batch_id in segment.answer_buffered_batch_ids else cost
            batch_costs[batch_id] = tuple(map(max, cost, batch_costs.get(batch_id, ZERO_CURVE)))
    for batch_id, cost in batch_costs.items():
        batch = state.get_batch(batch_id)
        batch.buffered_cost = add_curves(batch.buffered_cost, cost)
        batch.buffered_delta += ANSWER_DELTA
        state.put_document(batch, batch_id)
