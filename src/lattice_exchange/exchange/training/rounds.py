"""The network side of federated training: one round's requests, with a deadline and a quorum."""

import asyncio
import time
from contextlib import suppress

from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.gateway.session import SellerUnresponsiveError
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    OpenTraining,
    TrainingOpened,
    TrainingRound,
    TrainingUpdate,
)
from lattice_exchange.valuation.pilots.coordinator import Participant, PilotPlan, RoundRequest

_MIN_GRACE_SECONDS = 10.0
_GRACE_FACTOR = 4.0
_CLOSE_TIMEOUT_SECONDS = 2.0
_USED_ID_REFUSALS = frozenset({messages.RefusalCode.UNKNOWN_PILOT, messages.RefusalCode.CONFLICT})
# An erasure, a retirement, or a restore of either side ends a seller's sessions.
_LOST_SESSION_REFUSALS = _USED_ID_REFUSALS | {messages.RefusalCode.UNKNOWN_COMMITMENT}


class Federation:
    """The participants of one running pilot.

    A participant that misses a round's deadline is not asked again until it has answered or timed
    out, so a stalled seller delays the pilot once for each timeout instead of in every round.

    Attributes:
        refusals: The final refusal of each seller that has left the pilot.
        silence_cause: Why the latest request without a final answer got none, if there was one.
    """

    def __init__(
        self,
        router: SellerRouter,
        plan: PilotPlan,
        buyer_id: str | None,
        round_timeout_seconds: float,
    ) -> None:
        self._round_timeout_seconds = round_timeout_seconds
        self._router = router
        self._plan = plan
        self._buyer_id = buyer_id
        self._latest_round_indices: dict[str, int] = {}
        self._requests: KeyedTasks[bytes | None] = KeyedTasks("training round")
        self.refusals: dict[str, messages.RefusalCode] = {}
        self.silence_cause: str | None = None

    def can_reach_quorum(self) -> bool:
        """Return whether enough participants have not refused."""
        return len(self._plan.participants) - len(self.refusals) >= self._plan.quorum

    def has_lost_session(self) -> bool:
        """Return whether a seller has refused only because it cannot continue under this ID."""
        return not _LOST_SESSION_REFUSALS.isdisjoint(self.refusals.values())

    def has_withdrawn_approval(self) -> bool:
        """Return whether a seller has refused by its policy, which leaves its session open."""
        return messages.RefusalCode.NOT_APPROVED in self.refusals.values()

    def has_used_id(self) -> bool:
        """Return whether a seller has closed this ID or used it for another plan."""
        return not _USED_ID_REFUSALS.isdisjoint(self.refusals.values())

    def abandon_resumed_sessions(self) -> bool:
        """Count each session that had a round before it was opened as lost; return if any did."""
        seller_ids = [key for key, index in self._latest_round_indices.items() if index >= 0]
        self.refusals |= dict.fromkeys(seller_ids, messages.RefusalCode.CONFLICT)
        return bool(seller_ids)

    async def reserve_budgets(self) -> None:
        """Have each participant that can be reached reserve the pilot's whole privacy cost."""

        async def try_open(participant: Participant) -> None:
            with suppress(SellerUnresponsiveError, RefusedError):
                await self._open_session(participant, _MIN_GRACE_SECONDS)

        await asyncio.gather(*map(try_open, self._plan.participants))

    async def collect_updates(self, request: RoundRequest) -> dict[str, bytes]:
        """Return the untrusted updates that arrive in time, by seller ID."""
        started_at = time.monotonic()
        tasks = {
            self._requests.start_task(p.seller_id, self._request_update, p, request): p.seller_id
            for p in self._plan.participants
            if p.seller_id not in self.refusals and p.seller_id not in self._requests
        }
        updates: dict[str, bytes] = {}
        pending, grace_deadline = set(tasks), None
        while pending:
            timeout_seconds = None if grace_deadline is None else grace_deadline - time.monotonic()
            done, pending = await asyncio.wait(
                pending, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                break
            updates |= {tasks[task]: update for task in done if (update := task.result())}
            if grace_deadline is None and len(updates) >= self._plan.quorum:
                now = time.monotonic()
                grace_deadline = now + max(_MIN_GRACE_SECONDS, _GRACE_FACTOR * (now - started_at))
        return updates

    async def cancel_requests(self) -> None:
        """Stop waiting for late updates."""
        await self._requests.close()

    async def close_sessions(self) -> None:
        """Let the participants that can be reached delete their state for this pilot."""
        plan = self._plan
        await asyncio.gather(
            *(close_session(self._router, x.seller_id, plan.pilot_id) for x in plan.participants)
        )

    async def _request_update(
        self, participant: Participant, request: RoundRequest
    ) -> bytes | None:
        timeout_seconds = self._round_timeout_seconds
        try:
            latest_round_index = await self._open_session(participant, timeout_seconds)
            # After a crash the seller may be ahead of the stored state. Its latest update includes
            # the rounds in between, and stands in for each of them.
            message = TrainingRound(
                self._plan.pilot_id,
                max(request.round_index, latest_round_index),
                request.parameters,
                request.learning_rates,
                request.weight_decay,
            )
            update = await self._router.request_seller(
                participant.seller_id, message, TrainingUpdate, timeout_seconds
            )
        except SellerUnresponsiveError as error:
            self.silence_cause = error.cause
            return None
        except RefusedError as error:
            if error.code is messages.RefusalCode.STALE_ROUND:
                self._latest_round_indices.pop(participant.seller_id, None)
            else:
                self.refusals[participant.seller_id] = error.code
            return None
        return update.parameters

    async def _open_session(self, participant: Participant, timeout_seconds: float) -> int:
        """Open the seller's session, once; return the last round that it had answered then."""
        if participant.seller_id in self._latest_round_indices:
            return self._latest_round_indices[participant.seller_id]
        plan = self._plan
        request = OpenTraining(
            pilot_id=plan.pilot_id,
            commitment_id=participant.commitment_id,
            purpose=plan.purpose,
            hidden_units=plan.architecture.hidden_units,
            round_count=plan.round_count,
            steps_per_round=plan.steps_per_round,
            sampling_rate=participant.sampling_rate,
            noise_multiplier=participant.noise_multiplier,
            clip_norm=plan.clip_norm,
            buyer_id=self._buyer_id,
            input_map=plan.input_map,
            residual_scale=plan.residual_scale,
            label_step_count=plan.label_step_count,
        )
        opened = await self._router.request_seller(
            participant.seller_id, request, TrainingOpened, timeout_seconds
        )
        self._latest_round_indices[participant.seller_id] = opened.next_round_index - 1
        return opened.next_round_index - 1


async def close_session(router: SellerRouter, seller_id: str, pilot_id: str) -> bool:
    """Ask a seller to end its session of `pilot_id`, and return whether it has answered."""
    try:
        with suppress(RefusedError):
            await router.request_seller(
                seller_id, CloseTraining(pilot_id), messages.Acknowledgement, _CLOSE_TIMEOUT_SECONDS
            )
    except SellerUnresponsiveError:
        return False
    return True
