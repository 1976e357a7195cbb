"""Admits, charges and answers pilots and training jobs."""

import asyncio
import time

import msgspec

from lattice_exchange.privacy.accounting import compute_training_curve, get_rho
from lattice_exchange.privacy.cost_division import CostDivision
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_messages import Acknowledgement, RefusalCode
from lattice_exchange.protocol.gateway.training_messages import (
    MAX_EXPECTED_BATCH_SIZE,
    MAX_STEP_COUNT,
    OUTCOME_PILOT_PREFIX,
    RESERVATION_SECONDS,
    SOLO_PILOT_PREFIX,
    CloseTraining,
    OpenTraining,
    TrainingOpened,
    TrainingRound,
    TrainingUpdate,
)
from lattice_exchange.seller.failures import WorkerError
from lattice_exchange.seller.node.consent import require_consent
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.node.worker import Worker
from lattice_exchange.seller.state import revisions
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Reservation, TrainingSession
from lattice_exchange.seller.state.segments import (
    combine_segments,
    find_quotable_id,
    find_table_batches,
    get_committed_stop_index,
    list_source_batch_ids,
)
from lattice_exchange.seller.state.sessions import close_session


class TrainingService:
    """Releases at most one update per paid round.

    Opening a session reserves its whole cost, and its first round charges that cost. A session that
    is closed before its first round costs nothing.
    """

    def __init__(self, state: SellerState, replicator: SpendingReplicator, worker: Worker) -> None:
        self._state = state
        self._accountant = Accountant(state)
        self._replicator = replicator
        self._worker = worker
        self._round_lock = asyncio.Lock()
        self._unsent_ids: set[str] = set()

    def open_session(self, request: OpenTraining) -> TrainingOpened:
        """Reserve the session's cost, unless an earlier request did."""
        with self._state.open_transaction():
            if self._state.get_document(TrainingSession, request.pilot_id) is None:
                self._check_policy(request)
                self._state.put_document(self._reserve_session(request), request.pilot_id)
            session = self._get_open_session(request.pilot_id)
            if session.request != request:
                unmapped_request = msgspec.structs.replace(
                    request, input_map=b"", residual_scale=0.0
                )
                if session.request != unmapped_request or session.next_round_index > 0:
                    raise RefusedError(RefusalCode.CONFLICT)
                session.request = request
                self._state.put_document(session, request.pilot_id)
        return TrainingOpened(session.rho, session.unit_count, session.next_round_index)

    async def answer_round(self, request: TrainingRound, channel: Channel) -> TrainingUpdate:
        """Return the round's update, which is stored before it is first sent."""
        async with self._round_lock:
            self._discard_outdated_update(request.pilot_id)
            session = self._get_open_session(request.pilot_id)
            if request.round_index + 1 != session.next_round_index:
                _validate_round(request, session)
                await self._store_update(session, request)
            update = self._get_open_session(request.pilot_id).latest_update
        await self._replicator.confirm_checkpoint(channel)
        self._record_sent_update(request, update)
        return TrainingUpdate(update)

    def close_session(self, request: CloseTraining) -> Acknowledgement:
        """End a session. Once it has started, its cost is not refunded."""
        with self._state.open_transaction():
            if session := self._state.get_document(TrainingSession, request.pilot_id):
                close_session(self._state, session)
        return Acknowledgement()

    def close_expired_sessions(self) -> None:
        """End the sessions that have not started within `RESERVATION_SECONDS`."""
        for reservation in self._state.get_all(Reservation):
            if reservation.expires_at <= time.time():
                self.close_session(CloseTraining(reservation.pilot_id))

    def _has_outdated_update(self, session: TrainingSession) -> bool:
        return session.unsent_erasure_count not in (None, self._state.get_settings().erasure_count)

    def _discard_outdated_update(self, pilot_id: str) -> None:
        """Have a round computed again if an erasure came before its update was first sent."""
        with self._state.open_transaction():
            session = self._get_open_session(pilot_id)
            if not self._has_outdated_update(session):
                return
            if (
                pilot_id not in self._unsent_ids
            ):  # This disk may be a backup from before it was sent.
                close_session(self._state, session)
                return
            session.next_round_index -= 1
            session.latest_update, session.unsent_erasure_count = b"", None
            self._state.put_document(session, pilot_id)

    def _record_sent_update(self, request: TrainingRound, update: bytes) -> None:
        """Refuse `update` if the clinic has paused or erased since it was read."""
        with self._state.open_transaction():
            session = self._get_open_session(request.pilot_id)
            if not update:
                raise RefusedError(RefusalCode.STALE_ROUND)
            if self._has_outdated_update(session) or update != session.latest_update:
                raise RefusedError(RefusalCode.UNAVAILABLE)
            # The audit is scored by the erasures that the exchange has listed.
            if _is_audit(session.request) and find_quotable_id(self._state) is None:
                raise RefusedError(RefusalCode.UNAVAILABLE)
            if session.unsent_erasure_count is not None:
                session.unsent_erasure_count = None
                self._state.put_document(session, request.pilot_id)
        self._unsent_ids.discard(request.pilot_id)

    def _charge_reservation(self, pilot_id: str) -> None:
        if (reservation := self._state.get_document(Reservation, pilot_id)) is None:
            return
        costs = reservation.compute_batch_costs()
        try:
            self._accountant.charge_batches(costs, reservation.purpose)
        except LatticeError:  # A new ceiling can change the order, and with it the cost.
            raise RefusedError(RefusalCode.BUDGET_EXCEEDED) from None
        self._state.delete_document(Reservation, pilot_id)

    async def _store_update(self, session: TrainingSession, request: TrainingRound) -> None:
        generation = self._state.get_store_version().generation
        try:
            update = await self._worker.run_job("train_round", session, request)
        except WorkerError as error:
            if error.code is ErrorCode.INVALID_REQUEST:
                raise RefusedError(RefusalCode.INVALID_REQUEST) from None
            raise
        with self._state.open_transaction():
            # The clinic may have closed the session during the round.
            session = self._get_open_session(request.pilot_id)
            if self._state.get_store_version().generation != generation:
                raise RefusedError(RefusalCode.UNAVAILABLE)  # It may have read an erased record.
            self._charge_reservation(request.pilot_id)
            session.next_round_index, session.latest_update = request.round_index + 1, update
            session.unsent_erasure_count = self._state.get_settings().erasure_count
            self._unsent_ids.add(request.pilot_id)
            self._state.put_document(session, request.pilot_id)
            self._accountant.record_answered_round()

    def _get_open_session(self, pilot_id: str) -> TrainingSession:
        session = self._state.get_document(TrainingSession, pilot_id)
        if session is None or session.is_closed:
            raise RefusedError(RefusalCode.UNKNOWN_PILOT)
        if self._state.get_listing().is_retired:
            raise RefusedError(RefusalCode.PAUSED)
        self._check_policy(session.request)
        return session

    def _check_policy(self, request: OpenTraining) -> None:
        require_consent(self._state, request.purpose, request.buyer_id, is_audit=_is_audit(request))

    def _reserve_session(self, request: OpenTraining) -> TrainingSession:
        # A purchase that was settled before a replacement is still delivered.
        unit_counts = find_table_batches(self._state, request.commitment_id)
        if unit_counts is None:
            raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)
        is_solo = request.pilot_id.startswith(SOLO_PILOT_PREFIX)
        if is_solo and revisions.is_revision_pending(self._state):
            raise RefusedError(RefusalCode.UNAVAILABLE)  # It may start from an outdated model.
        step_count = request.step_count
        expected_batch_size = request.sampling_rate * sum(unit_counts.values())
        if step_count > MAX_STEP_COUNT or expected_batch_size > MAX_EXPECTED_BATCH_SIZE:
            raise RefusedError(RefusalCode.INVALID_REQUEST)
        cost = compute_training_curve(request.sampling_rate, request.noise_multiplier, step_count)
        budget = self._accountant.get_unreserved_budget()
        division = CostDivision.from_budget(budget, request.purpose, unit_counts)
        if not 0 < (rho := get_rho(cost, budget.order)) <= division.max_rho:
            raise RefusedError(RefusalCode.BUDGET_EXCEEDED)
        batch_ids, shares = tuple(division.cost_shares), tuple(division.cost_shares.values())
        expires_at = time.time() + RESERVATION_SECONDS
        self._state.put_document(
            Reservation(request.pilot_id, batch_ids, request.purpose, cost, expires_at, shares),
            request.pilot_id,
        )
        later_ids = [key for key in list_source_batch_ids(self._state) if key not in batch_ids]
        stop_index = get_committed_stop_index(self._state)
        if _is_audit(request) and (solo := revisions.find_audited_session(self._state, request)):
            later_ids = [key for key in later_ids if key in solo.later_batch_ids]
            stop_index = min(stop_index, solo.stop_index or stop_index)
        return TrainingSession(
            request,
            batch_ids=batch_ids,
            unit_count=sum(unit_counts.values()),
            rho=rho,
            cost_shares=shares,
            mean_row_weight=division.mean_row_weight,
            class_ids=combine_segments(self._state.list_segments("verified")).class_ids,
            later_batch_ids=tuple(later_ids),
            continued_batch_ids=revisions.list_continued_batch_ids(self._state, request),
            erasure_count=self._state.get_settings().erasure_count,
            stop_index=stop_index,
        )


def _is_audit(request: OpenTraining) -> bool:
    return request.purpose == "pilot" and request.pilot_id.startswith(OUTCOME_PILOT_PREFIX)


def _validate_round(request: TrainingRound, session: TrainingSession) -> None:
    if request.round_index < session.next_round_index:
        raise RefusedError(RefusalCode.STALE_ROUND)
    settings, step_count = session.request, len(request.learning_rates)
    if request.round_index < settings.round_count:
        is_paid = 1 <= step_count <= settings.steps_per_round
    else:
        is_label_round = request.round_index == settings.round_count and step_count == 0
        is_paid = is_label_round and settings.label_step_count > 0
    if not is_paid:
        raise RefusedError(RefusalCode.INVALID_REQUEST)
