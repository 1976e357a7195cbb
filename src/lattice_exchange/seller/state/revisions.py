"""Which pilots and training jobs still describe the node's table, and telling the exchange so.

They read records that no segment covers, and group them by patient, so the exchange cannot see
from the segments that they are outdated. A new revision ends the sale of all that it does not
name, and so also of those whose sessions a restore of the node has lost.
"""

import secrets
from collections.abc import Collection

from msgspec.structs import replace

from lattice_exchange.protocol.gateway.seller_messages import (
    MAX_RETAINED_PILOT_COUNT,
    TrainingRevision,
    derive_table_id,
)
from lattice_exchange.protocol.gateway.training_messages import (
    OUTCOME_PILOT_PREFIX,
    SOLO_PILOT_PREFIX,
    OpenTraining,
    derive_pilot_id,
    name_outcome_pilot,
)
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    Batch,
    Export,
    RevisionStatus,
    TrainingBaseline,
    TrainingSession,
)

# Starts the ID of a session that stands for those which a restore has lost.
_LOST_PILOT_PREFIX = "lost-"
_MAX_UNIT_COUNT_RATIO = 1.25


def get_revision_status(state: SellerState) -> RevisionStatus:
    """Return the node's revision, and the one that the exchange lists."""
    return state.get_document(RevisionStatus) or RevisionStatus()


def list_current_sessions(state: SellerState) -> list[TrainingSession]:
    """Return the pilots and jobs whose results the exchange may sell, now or after a `commit`."""
    segment_ids = [segment.segment_id or "" for segment in state.list_segments("verified")]
    table_ids = {derive_table_id(segment_ids[: index + 1]) for index in range(len(segment_ids))}
    return [
        session
        for session in state.get_all(TrainingSession)
        if session.request.commitment_id in table_ids and not session.is_outdated
        if session.next_round_index or not session.is_closed
        if not session.request.pilot_id.startswith(OUTCOME_PILOT_PREFIX)
    ]


def list_continued_batch_ids(state: SellerState, request: OpenTraining) -> tuple[int, ...]:
    """Return the batches of the earlier solo pilots, from whose models a later one starts."""
    if not request.pilot_id.startswith(SOLO_PILOT_PREFIX):
        return ()
    solos = (x for x in list_current_sessions(state) if x.request.purpose == "pilot")
    return tuple(sorted({key for x in solos for key in _list_influencing_batch_ids(x)}))


def find_audited_session(state: SellerState, audit: OpenTraining) -> TrainingSession | None:
    """Return the solo pilot that `audit` repeats on the same table, or else the lost sessions."""
    sessions = state.get_all(TrainingSession)
    for session in sessions:
        solo = session.request
        if (
            solo.pilot_id.startswith(SOLO_PILOT_PREFIX)
            and solo.commitment_id == audit.commitment_id
        ):
            name = name_outcome_pilot(solo.pilot_id, solo.commitment_id)
            if derive_pilot_id(name, solo.hidden_units) == audit.pilot_id.partition(".")[0]:
                return session
    lost_sessions = (x for x in sessions if _is_lost(x) and not x.is_outdated)
    return next(lost_sessions, None)


def record_lost_sessions(
    state: SellerState,
    batch_ids: Collection[int],
    source_batch_ids: Collection[int],
    stop_index: int,
) -> None:
    """Assume that sessions which a restore has lost read all of today's `source_batch_ids`.

    A large change then starts a revision, which does not retain them.
    """
    for segment in state.list_segments("verified")[:1]:
        pilot_id = _LOST_PILOT_PREFIX + secrets.token_hex(8)
        session = TrainingSession(
            OpenTraining(pilot_id, segment.segment_id or "", "pilot", 0, 1, 1, 1.0, 1.0, 1.0),
            tuple(batch_ids),
            unit_count=0,
            rho=0.0,
            next_round_index=1,
            is_closed=True,
            later_batch_ids=tuple(key for key in source_batch_ids if key not in batch_ids),
            erasure_count=state.get_settings().erasure_count,
            stop_index=stop_index,
        )
        for earlier in filter(_is_lost, state.get_all(TrainingSession)):
            is_same = replace(earlier, request=session.request) == session
            if is_same and earlier.request.commitment_id == segment.segment_id:
                return
        state.put_document(session, pilot_id)


def list_untested_pilot_ids(state: SellerState) -> list[str]:
    """Return the sessions whose batches or units changed under release 0.4.0, without a test."""
    tested_ids = {key for x in state.get_all(TrainingBaseline) for key in x.pilot_ids}
    erased_ids = {batch.batch_id for batch in state.get_all(Batch) if batch.is_erased}
    counts, segment_ids, unit_count = {}, [], 0
    for segment in state.list_segments("verified"):
        segment_ids.append(segment.segment_id or "")
        unit_count += sum(segment.unit_counts.values())
        counts[derive_table_id(segment_ids)] = unit_count

    def has_changed(session: TrainingSession) -> bool:
        smaller, larger = sorted((session.unit_count, counts[session.request.commitment_id]))
        is_regrouped = not erased_ids and larger > _MAX_UNIT_COUNT_RATIO * smaller
        return is_regrouped or not erased_ids.isdisjoint(session.later_batch_ids)

    return [
        session.request.pilot_id
        for session in list_current_sessions(state)
        if session.next_round_index and session.request.pilot_id not in tested_ids
        if not _is_lost(session) and has_changed(session)
    ]


def start_revision(state: SellerState, outdated_pilot_ids: Collection[str] = ()) -> None:
    """Mark the sessions `outdated_pilot_ids`, and have the node publish a new revision."""
    with state.open_transaction():
        for session in state.get_all(TrainingSession):
            if session.request.pilot_id in outdated_pilot_ids:
                session.is_outdated = True
                state.put_document(session, session.request.pilot_id)
        status = get_revision_status(state)
        status.revision_id = secrets.token_hex(16)  # A restored disk must not repeat a lost one.
        state.put_document(status)


def list_withdrawn_pilot_ids(state: SellerState) -> list[str]:
    """Return the current sessions that a withdrawn batch has influenced."""
    withdrawn_ids = {batch.batch_id for batch in state.get_all(Batch) if batch.is_withdrawn}
    exports = [x for x in state.get_all(Export) if x.batch_id in withdrawn_ids]
    return list_influenced_pilot_ids(state, exports)


def list_influenced_pilot_ids(state: SellerState, exports: Collection[Export]) -> list[str]:
    """Return the current sessions that one of `exports` may have influenced."""
    return [
        session.request.pilot_id
        for session in list_current_sessions(state)
        if any(
            export.batch_id in _list_influencing_batch_ids(session)
            and (session.stop_index is None or export.start_index < session.stop_index)
            for export in exports
        )
    ]


def is_table_test_due(state: SellerState) -> bool:
    """Return whether the records have changed since a baseline was last compared with them."""
    return get_revision_status(state).is_test_due


def is_revision_unlisted(state: SellerState) -> bool:
    """Return whether the exchange lists the node without its revision."""
    status, is_listed = get_revision_status(state), state.get_listing().published.segments
    return bool(is_listed) and status.revision_id not in (None, status.published_id)


def is_revision_pending(state: SellerState) -> bool:
    """Return whether the node has yet to test for a revision, or to send one."""
    status = get_revision_status(state)
    return status.is_test_due or is_revision_unlisted(state)


def build_revision(state: SellerState) -> TrainingRevision | None:
    """Return the revision to publish, if there is one."""
    status = get_revision_status(state)
    if status.revision_id is None:
        return None
    sessions = sorted(list_current_sessions(state), key=lambda x: x.request.purpose != "pilot")
    pilot_ids = tuple(session.request.pilot_id for session in sessions if not _is_lost(session))
    return TrainingRevision(status.revision_id, pilot_ids[:MAX_RETAINED_PILOT_COUNT])


def record_published_revision(state: SellerState, published_id: str | None) -> None:
    """Store the revision that the exchange lists."""
    with state.open_transaction():
        status = get_revision_status(state)
        if status.published_id != published_id:
            status.published_id = published_id
            state.put_document(status)


def discard_threshold_noise(state: SellerState) -> None:
    """Have each baseline's test paid for again, because a lost history may have completed it."""
    for baseline in state.get_all(TrainingBaseline):
        baseline.threshold_noise = None
        state.put_document(baseline, baseline.key)


def count_pilot_tests(state: SellerState) -> int:
    """Return the tests that the pilot budget may have paid for since the latest solo pilots."""
    status = get_revision_status(state)
    return status.pilot_test_count if status.generation_count == _count_generations(state) else 0


def record_pilot_tests(state: SellerState, test_count: int) -> None:
    """Add `test_count` to the result of `count_pilot_tests`. Call this in a transaction."""
    status = get_revision_status(state)
    status.pilot_test_count = count_pilot_tests(state) + test_count
    status.generation_count = _count_generations(state)
    state.put_document(status)


def _count_generations(state: SellerState) -> int:
    """Each generation starts with one linear pilot."""
    requests = (x.request for x in state.get_all(TrainingSession) if x.next_round_index)
    return sum(x.pilot_id.startswith(SOLO_PILOT_PREFIX) and not x.hidden_units for x in requests)


def _is_lost(session: TrainingSession) -> bool:
    return session.request.pilot_id.startswith(_LOST_PILOT_PREFIX) and not session.rho


def _list_influencing_batch_ids(session: TrainingSession) -> tuple[int, ...]:
    return (*session.batch_ids, *session.later_batch_ids, *session.continued_batch_ids)
