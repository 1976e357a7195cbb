"""Runs a pilot or a training job to its end, across crashes.

The plan is stored before any seller is charged, and the state is stored under the pilot's lease as
the rounds proceed. A node that takes over repeats the rounds since then, which each seller answers
from its stored update at no further privacy cost. A restored store does the same, because the
archive has the plan before the first round, and the result before the sellers' sessions close.
"""

import asyncio
import secrets
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec
import structlog

from lattice_exchange.audit.release import ListingSketch
from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.background import get_loop_time
from lattice_exchange.exchange.failure_backoff import FailureBackoff
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.gateway.session import SellerUnresponsiveError
from lattice_exchange.exchange.market.evidence import (
    EvidenceStore,
    PilotEntry,
    PilotKind,
)
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.training.initialization import initialize_pilot
from lattice_exchange.exchange.training.pilot_credit import credit_pilot
from lattice_exchange.exchange.training.reservations import record_reservation
from lattice_exchange.exchange.training.rounds import Federation
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import TrainingPurpose
from lattice_exchange.store.base import Fence, Store, StoreError
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.valuation.pilots import coordinator as pilots
from lattice_exchange.valuation.pilots.planning import PilotCandidate, is_state_storable

SWEEP_INTERVAL_SECONDS = 30.0

_LEASE_SECONDS = 4.0
_RETRY_DELAY_SECONDS = 0.5
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 1.0, 600.0
_MAX_PILOT_ATTEMPT_COUNT = 8
_SOLO_STATE_INTERVAL_ROUNDS = 8
# On a slow link, fewer rounds than that may fit between two resets.
_MAX_UNSTORED_SECONDS = 2.0
# Attempts at one round without a quorum, after which a pilot ends with what it has. A buyer waits
# for an outcome audit or a training job; nobody waits for a solo pilot, which is suspended instead
# if its seller has failed to answer.
_MAX_ROUND_ATTEMPT_COUNTS: dict[PilotKind, int] = {
    "solo": 240,
    "outcome": 40,
    "training_job": 60,
}

_logger = structlog.get_logger()


class PilotJob(msgspec.Struct, frozen=True):
    """A plan that has been committed to. Its participants name their tables' original IDs.

    Attributes:
        remainder: For a solo pilot, see `credit_pilot`.
        listed_commitment_id: For a solo pilot, see `PilotEntry`.
        job_commitment_ids: For a training job, see `PilotEntry`.
        mixture_rho: For a solo pilot, see `PilotResult`.
    """

    kind: PilotKind
    plan: pilots.PilotPlan
    buyer_id: str | None = None
    format_version: int = 1
    remainder: PilotCandidate | None = None
    listed_commitment_id: str | None = None
    job_commitment_ids: tuple[str, ...] = ()
    mixture_rho: float = 0.0

    @property
    def key(self) -> str:
        """The job's key in the store, which exists until the job has ended."""
        seller_id = self.plan.participants[0].seller_id if self.kind == "solo" else None
        return _build_job_prefix(self.kind, seller_id) + self.plan.pilot_id


@dataclass(kw_only=True)
class PilotRunner:
    """Stores jobs and runs them. Any node may run any job.

    Attributes:
        solo_backoff: By seller ID, the delays of suspended solo pilots.
    """

    config: MarketConfig
    store: Store
    leases: LeaseManager
    evidence: EvidenceStore
    presence: PresenceView
    workers: WorkerPool
    market_caches: MarketCaches
    router: SellerRouter
    archive: ArchiveMonitor
    solo_backoff: FailureBackoff = field(default_factory=FailureBackoff)

    def build_candidate(
        self, seller_id: str, commitment_id: str, purpose: TrainingPurpose
    ) -> PilotCandidate:
        """Describe a commitment to the planner. It has no budget if offline or not approved."""
        candidate = self.build_reported_candidate(seller_id, commitment_id, purpose)
        presence = self.presence.sellers.get(seller_id)
        if presence is None or purpose not in presence.heartbeat.policy.approved_purposes:
            return replace(candidate, remaining_rho=0.0)
        return candidate

    def build_reported_candidate(
        self, seller_id: str, commitment_id: str, purpose: TrainingPurpose
    ) -> PilotCandidate:
        """Describe a commitment with the budget of the seller's newest heartbeat, if it has one."""
        table_id = self.evidence.get_table_id(commitment_id)
        row_count = self.evidence.get_row_count(commitment_id)
        if (consent := self.presence.consents.get(seller_id)) is None:
            return PilotCandidate(seller_id, table_id, row_count, remaining_rho=0.0)
        budget = consent.heartbeat.budget
        rho, row_weight = {
            "pilot": (budget.fresh_pilot_rho, budget.pilot_row_weight),
            "training": (budget.fresh_training_rho, budget.training_row_weight),
        }[purpose]
        # A step samples one row of a patient. Their number is not audited, so it can only lower.
        row_count = min(row_count, budget.unit_count or row_count)
        return PilotCandidate(
            seller_id, table_id, row_count, rho, budget.order, row_weight, budget.unit_count
        )

    def choose_attempt(self, plan: pilots.PilotPlan, commitment_id: str) -> pilots.PilotPlan | None:
        """Give `plan` a new ID after incomplete or outdated attempts; None after too many."""
        for attempt_index in range(_MAX_PILOT_ATTEMPT_COUNT):
            pilot_id = f"{plan.pilot_id}.{attempt_index}" if attempt_index else plan.pilot_id
            entry = self.evidence.get_pilot_entry(pilot_id)
            is_complete = entry is not None and len(entry.commitment_ids) == len(plan.participants)
            if entry is None or (
                is_complete
                and entry.has_checkpoints
                and not self.evidence.is_pilot_outdated(pilot_id, commitment_id)
                and not self.evidence.is_pilot_outgrown(pilot_id, commitment_id)
            ):
                return msgspec.structs.replace(plan, pilot_id=pilot_id)
        return None

    async def submit_job(self, job: PilotJob, fence: Fence | None = None) -> PilotJob:
        """Store `job`, or return the stored job with its pilot ID, whose settings may differ."""
        store = self.store
        if (stored_job := await store.get_object(job.key, PilotJob)) is not None:
            return stored_job
        if self.evidence.get_pilot_entry(job.plan.pilot_id) is not None:
            return job  # It has ended.
        job = msgspec.structs.replace(job, plan=await self._initialize_plan(job))
        if await store.put_if_absent(job.key, msgspec.msgpack.encode(job), fence=fence):
            return job
        return await store.get_object(job.key, PilotJob) or job

    async def list_jobs(self, kind: PilotKind, seller_id: str | None = None) -> list[PilotJob]:
        """Return the stored jobs of `kind`. Solo pilots are listed for one `seller_id`."""
        return await self._scan_jobs(_build_job_prefix(kind, seller_id))

    async def list_attempts(self, plan: pilots.PilotPlan) -> list[PilotJob]:
        """Return the stored attempts at the outcome pilot `plan`."""
        return await self._scan_jobs(PilotJob("outcome", plan).key)

    async def reserve_budgets(self, job: PilotJob, payment_id: str) -> None:
        """Have the participants reserve the privacy cost of `job`, which need not be submitted."""
        await record_reservation(self.store, payment_id, job.plan)
        await self._build_federation(job).reserve_budgets()

    async def count_completed_rounds(self, job: PilotJob) -> int:
        """Return the rounds that `job` has run, whether or not it has started or ended."""
        pilot_id = job.plan.pilot_id
        if self.evidence.get_pilot_entry(pilot_id) is None:
            key = _build_state_key(pilot_id)
            if state := await self.store.get_object(key, pilots.PilotState, allow_stale=True):
                return state.round_index
            await self.evidence.refresh_index()  # A state is deleted after its entry is stored.
        if (entry := self.evidence.get_pilot_entry(pilot_id)) is None:
            return 0
        if entry.completed_round_count is None:
            return job.plan.round_count if entry.has_checkpoints else 0
        return entry.completed_round_count

    async def cancel_job(self, job: PilotJob) -> None:
        """Tell the participants that a job for which they reserved budget will not run."""
        await self._build_federation(job).close_sessions()

    async def run_job(self, job: PilotJob) -> PilotEntry:
        """Run a stored job, or wait while another node does, and return its evidence entry.

        Raises:
            SellerUnresponsiveError: The seller of a solo or outcome pilot is silent, or `cause` is
                its `NOT_APPROVED` refusal of the latter. The job stays stored.
        """
        pilot_id = job.plan.pilot_id
        while True:
            try:
                await self._try_run_job(job)
                await self.evidence.refresh_index()
                if (entry := self.evidence.get_pilot_entry(pilot_id)) is not None:
                    return entry
            except StoreError as error:
                _logger.warning("pilot_interrupted", pilot_id=pilot_id, error=str(error))
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def delete_ended_jobs(self) -> None:
        """Close and delete the jobs whose node failed after it had recorded their result.

        A solo pilot is omitted, because its seller's next connection or commitment runs it again.
        """
        for job in [*await self.list_jobs("outcome"), *await self.list_jobs("training_job")]:
            if self.evidence.get_pilot_entry(job.plan.pilot_id) is not None:
                await self._try_run_job(job)

    async def _try_run_job(self, job: PilotJob) -> None:
        await self.leases.run_exclusively(
            f"pilot/{job.plan.pilot_id}", partial(self._run_under_lease, job), _LEASE_SECONDS
        )

    async def _scan_jobs(self, prefix: str) -> list[PilotJob]:
        return [item.decode(PilotJob) async for item in self.store.iterate_documents(prefix)]

    def _build_federation(self, job: PilotJob) -> Federation:
        return Federation(self.router, job.plan, job.buyer_id, self.config.round_timeout_seconds)

    async def _get_sketch(self, job: PilotJob) -> ListingSketch:
        """A small erasure is ignored, so that a later generation never has the smaller size."""
        table_id = job.plan.participants[0].commitment_id
        listed_id = job.listed_commitment_id or table_id
        is_large = self.evidence.has_large_erasure(table_id, listed_id)
        return await self.evidence.get_sketch(listed_id if is_large else table_id)

    async def _initialize_plan(self, job: PilotJob) -> pilots.PilotPlan:
        plan, sketch, earlier_results = job.plan, None, []
        if job.kind == "solo":
            pilot_ids = self.evidence.get_solo_pilot_ids(
                job.listed_commitment_id or plan.participants[0].commitment_id
            )
            earlier_results = await self.evidence.get_pilot_results(pilot_ids)
        if len(plan.participants) == 1:
            sketch = await self._get_sketch(job)
        context_file = await self.market_caches.get_context_file(plan.participants[0].commitment_id)
        seed = secrets.randbits(128) if job.kind == "outcome" else None
        heartbeat = self.presence.find_heartbeat(plan.participants[0].seller_id)
        unit_count = heartbeat.budget.unit_count if heartbeat else 0
        return await self.workers.run_job(
            initialize_pilot, context_file, plan, sketch, earlier_results, seed, unit_count
        )

    async def _run_under_lease(self, job: PilotJob, fence: Fence) -> None:
        store, evidence, plan = self.store, self.evidence, job.plan
        federation = self._build_federation(job)
        await evidence.refresh_index()
        if evidence.get_pilot_entry(plan.pilot_id) is None:
            await self.archive.wait_for_writes()
            try:
                state = await self._run_rounds(job, federation, fence)
            finally:
                await federation.cancel_requests()
            if job.kind == "solo":
                await self._suspend_after_silence(job, federation, state, fence)
            result = pilots.finish_pilot(plan, state)
            if job.kind == "solo" and result.checkpoints:
                sketch = await self._get_sketch(job)
                round_count = min(state.round_index, plan.round_count)
                listed_id = job.listed_commitment_id or ""
                result = await asyncio.to_thread(
                    credit_pilot,
                    result,
                    round_count,
                    sketch,
                    job.remainder,
                    earlier_generation_count=evidence.count_earlier_generations(listed_id),
                    is_revised=evidence.find_revision(listed_id) is not None,
                )
                result = msgspec.structs.replace(result, mixture_rho=job.mixture_rho)
            elif job.kind == "solo":
                result = msgspec.structs.replace(result, is_interrupted=federation.has_used_id())
            elif job.kind == "training_job":
                is_final = result.is_complete and not result.missing_seller_ids
                result = msgspec.structs.replace(result, is_interrupted=not is_final)
            elif job.kind == "outcome" and not result.is_complete:
                if not federation.refusals or federation.has_withdrawn_approval():
                    await store.put_object(_build_state_key(plan.pilot_id), state, fence=fence)
                    cause = f"no update for round {state.round_index}"
                    raise SellerUnresponsiveError(next(iter(federation.refusals.values()), cause))
                is_interrupted = federation.has_lost_session()
                result = msgspec.structs.replace(result, is_interrupted=is_interrupted)
            await evidence.record_pilot(
                job.kind, result, fence, job.listed_commitment_id, job.job_commitment_ids
            )
            _logger.info(
                "pilot_ended",
                pilot_id=plan.pilot_id,
                round_count=state.round_index,
                refusals=federation.refusals,
            )
        await self.archive.wait_for_writes()
        await federation.close_sessions()
        await store.write_documents(deletes=[job.key, _build_state_key(plan.pilot_id)], fence=fence)

    async def _suspend_after_silence(
        self, job: PilotJob, federation: Federation, state: pilots.PilotState, fence: Fence
    ) -> None:
        """Raise if an outage of its seller has interrupted the solo pilot, for at most a day.

        Its first round has charged the whole privacy cost, which an early end would waste.
        """
        seller_id, cause = job.plan.participants[0].seller_id, federation.silence_cause
        is_ended = state.round_index >= job.plan.total_round_count or self._is_revised(job)
        is_expired = self.solo_backoff.is_outage_expired(seller_id)
        if cause is None or is_ended or federation.refusals or is_expired:
            self.solo_backoff.clear_failures(seller_id)
            return
        await self.store.put_object(_build_state_key(job.plan.pilot_id), state, fence=fence)
        self.solo_backoff.record_failure(seller_id, _MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS)
        raise SellerUnresponsiveError(cause)

    async def _run_rounds(
        self, job: PilotJob, federation: Federation, fence: Fence
    ) -> pilots.PilotState:
        """Return the state after the last round that has a quorum and meets the job's deadline."""
        store, plan = self.store, job.plan
        state_key = _build_state_key(plan.pilot_id)
        state = await store.get_object(state_key, pilots.PilotState) or pilots.start_pilot(plan)
        if not is_state_storable(plan.architecture):  # Release 0.4.0 has planned it.
            return state
        timeout_seconds = plan.total_round_count * self.config.round_timeout_seconds
        stored_at = get_loop_time()
        deadline = stored_at + timeout_seconds
        is_revised = partial(self._is_revised, job)
        while state.round_index < plan.total_round_count:
            next_state = None
            with suppress(TimeoutError):
                async with asyncio.timeout_at(deadline):
                    next_state = await _run_round(job, state, federation, is_revised)
            if next_state is None:
                break
            is_challenge = plan.challenge is not None and not state.round_index
            is_failure = is_challenge and next_state.has_failed_challenge
            if is_failure and federation.abandon_resumed_sessions():
                break  # The seller's stored update may answer another request.
            is_due = get_loop_time() - stored_at > _MAX_UNSTORED_SECONDS
            if is_challenge or is_due or _should_store_state(plan, state, next_state):
                await store.put_object(state_key, next_state, fence=fence)
                stored_at = get_loop_time()
            if is_challenge:  # No later update can stand in for this one.
                await self.archive.wait_for_writes()
            state = next_state
        return state

    def _is_revised(self, job: PilotJob) -> bool:
        """Return whether the seller has outdated the solo pilot `job`, which would not be sold."""
        heartbeat = self.presence.find_heartbeat(job.plan.participants[0].seller_id)
        if job.kind != "solo" or heartbeat is None or heartbeat.commitment_id is None:
            return False
        planned_id = job.listed_commitment_id or ""
        return self.evidence.is_revised(job.plan.pilot_id, planned_id, heartbeat.commitment_id)


async def _run_round(
    job: PilotJob, state: pilots.PilotState, federation: Federation, is_revised: Callable[[], bool]
) -> pilots.PilotState | None:
    """Return the state after the next round, or None if its quorum cannot be reached."""
    request = pilots.build_round(job.plan, state)
    for _ in range(_MAX_ROUND_ATTEMPT_COUNTS[job.kind]):
        if is_revised():
            break
        updates = await federation.collect_updates(request)
        try:
            return pilots.apply_round(job.plan, state, updates)
        except LatticeError as error:
            if error.code is not ErrorCode.SELLER_UNAVAILABLE:
                raise
        if job.kind == "solo" and state.round_index and federation.has_withdrawn_approval():
            federation.refusals.clear()  # It is charged. The next heartbeat suspends it.
        if not federation.can_reach_quorum():
            break
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
    return None


def _should_store_state(
    plan: pilots.PilotPlan, previous: pilots.PilotState, state: pilots.PilotState
) -> bool:
    """Return whether `state` must survive a crash.

    A lone seller's latest update is the whole model, so only the averaging of a few rounds is at
    stake. An average of several sellers' updates exists nowhere else, and a buyer follows a
    training job's progress through its state.
    """
    return (
        len(plan.participants) > 1
        or plan.purpose == "training"
        or state.checkpoints != previous.checkpoints
        or state.round_index % _SOLO_STATE_INTERVAL_ROUNDS == 0
    )


def _build_job_prefix(kind: PilotKind, seller_id: str | None) -> str:
    return f"pilot/job/{kind}/" if seller_id is None else f"pilot/job/{kind}/{seller_id}/"


def _build_state_key(pilot_id: str) -> str:
    return f"pilot/state/{pilot_id}"
