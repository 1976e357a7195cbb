"""Admits, charges and answers pilots and training jobs."""

import asyncio

from lattice_exchange.privacy.accounting import compute_training_curve, get_rho
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_messages import (
    MAX_EXPECTED_BATCH_SIZE,
    MAX_STEP_COUNT,
    Acknowledgement,
    CloseTraining,
    OpenTraining,
    RefusalCode,
    TrainingOpened,
    TrainingRound,
    TrainingUpdate,
)
from lattice_exchange.seller.accountant import Accountant
from lattice_exchange.seller.commitments import close_session, find_by_id
from lattice_exchange.seller.documents import TrainingSession
from lattice_exchange.seller.failures import WorkerError
from lattice_exchange.seller.state import SellerState
from lattice_exchange.seller.worker import Worker


class TrainingService:
    """Releases at most one update per paid round."""

    def __init__(self, state: SellerState, accountant: Accountant, worker: Worker) -> None:
        self._state = state
        self._accountant = accountant
        self._worker = worker
        self._round_lock = asyncio.Lock()

    async def open_session(self, request: OpenTraining, channel: Channel) -> TrainingOpened:
        """Charge the session's whole cost, unless an earlier request did."""
        with self._state.transaction():
            if self._state.get(TrainingSession, request.pilot_id) is None:
                self._check_policy(request)
                self._state.put(self._charge_session(request), request.pilot_id)
            session = self._get_open_session(request.pilot_id)
        if session.request != request:
            raise RefusedError(RefusalCode.CONFLICT)
        await self._accountant.confirm_spending(channel)
        return TrainingOpened(session.rho, session.unit_count, session.next_round_index)

    async def answer_round(self, request: TrainingRound, channel: Channel) -> TrainingUpdate:
        """Return the round's update, which is stored before it is first sent."""
        await self._accountant.confirm_spending(channel)
        async with self._round_lock:
            session = self._get_open_session(request.pilot_id)
            if request.round_index + 1 == session.next_round_index:
                return TrainingUpdate(session.latest_update)
            _validate_round(request, session)
            try:
                update = await self._worker.run_job("train_round", session, request)
            except WorkerError as error:
                if error.code is ErrorCode.INVALID_REQUEST:
                    raise RefusedError(RefusalCode.INVALID_REQUEST) from None
                raise
            with self._state.transaction():
                # The clinic may have paused the node or erased records during the round.
                session = self._get_open_session(request.pilot_id)
                session.next_round_index, session.latest_update = request.round_index + 1, update
                self._state.put(session, request.pilot_id)
        return TrainingUpdate(update)

    def close_session(self, request: CloseTraining) -> Acknowledgement:
        """End a session. Its cost is not refunded."""
        with self._state.transaction():
            if session := self._state.get(TrainingSession, request.pilot_id):
                close_session(self._state, session)
        return Acknowledgement()

    def _get_open_session(self, pilot_id: str) -> TrainingSession:
        session = self._state.get(TrainingSession, pilot_id)
        if session is None or session.is_closed:
            raise RefusedError(RefusalCode.UNKNOWN_PILOT)
        self._check_policy(session.request)
        return session

    def _check_policy(self, request: OpenTraining) -> None:
        policy = self._state.get_settings().policy
        if policy.paused:
            raise RefusedError(RefusalCode.PAUSED)
        is_buyer_approved = (
            policy.approved_buyer_ids is None
            or request.buyer_id in policy.approved_buyer_ids
            or (request.buyer_id is None and request.purpose == "pilot")
        )
        if request.purpose not in policy.approved_purposes or not is_buyer_approved:
            raise RefusedError(RefusalCode.NOT_APPROVED)

    def _charge_session(self, request: OpenTraining) -> TrainingSession:
        # A purchase that was settled before a replacement is still delivered.
        commitment = find_by_id(
            self._state, request.commitment_id, "challenged", "listed", "replaced"
        )
        if commitment is None:
            raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)
        step_count = request.round_count * request.steps_per_round
        expected_batch_size = request.sampling_rate * sum(commitment.unit_counts.values())
        if step_count > MAX_STEP_COUNT or expected_batch_size > MAX_EXPECTED_BATCH_SIZE:
            raise RefusedError(RefusalCode.INVALID_REQUEST)
        cost = compute_training_curve(request.sampling_rate, request.noise_multiplier, step_count)
        budget = self._accountant.get_budget()
        unit_counts = {
            batch_id: unit_count
            for batch_id, unit_count in commitment.unit_counts.items()
            if budget.can_afford(batch_id, request.purpose, cost)
        }
        if not unit_counts:
            raise RefusedError(RefusalCode.BUDGET_EXCEEDED)
        self._accountant.charge(dict.fromkeys(unit_counts, cost), request.purpose)
        return TrainingSession(
            request,
            batch_ids=tuple(unit_counts),
            class_ids=commitment.class_ids,
            unit_count=sum(unit_counts.values()),
            rho=get_rho(cost, budget.order),
        )


def _validate_round(request: TrainingRound, session: TrainingSession) -> None:
    if request.round_index < session.next_round_index:
        raise RefusedError(RefusalCode.STALE_ROUND)
    if (
        request.round_index >= session.request.round_count
        or not 1 <= len(request.learning_rates) <= session.request.steps_per_round
        # A larger decay would magnify the low bits of earlier steps past the release's rounding.
        or max(request.learning_rates) * request.weight_decay > 1
    ):
        raise RefusedError(RefusalCode.INVALID_REQUEST)
