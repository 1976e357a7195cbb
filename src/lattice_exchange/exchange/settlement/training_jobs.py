"""The training job of a purchase. It uses no buyer's data, so a mix is trained only once.

Each payment plans and reserves its own job, which costs no privacy before its first round, so a
void affects no other payment. Jobs of one mix start under one lease, and only while none is final.
"""

import asyncio
import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.market.evidence import EvidenceStore, PilotEntry
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market.sold_evidence import SoldEvidence
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.training.runner import PilotJob, PilotRunner
from lattice_exchange.protocol.api_quotes import Quote, QuoteLine
from lattice_exchange.store.base import Fence, Store
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.valuation.pilots.planning import (
    build_architecture,
    get_pilot_width,
    plan_training_job,
)

# A job spends privacy that the sellers never get back, so it must have this many points to gain.
_MIN_JOB_HEADROOM = 0.5
# Each attempt costs every seller a quarter of its training budget, whichever of them leaves it.
_MAX_JOB_ATTEMPT_COUNT = 3
_LEASE_SECONDS = 4.0


@dataclass(kw_only=True)
class TrainingJobService:
    """Plans and runs the training jobs of purchases."""

    store: Store
    leases: LeaseManager
    evidence: EvidenceStore
    presence: PresenceView
    schemas: SchemaRegistry
    tasks: TaskService
    runner: PilotRunner

    async def plan_job(self, payment_id: str, quote: Quote) -> PilotJob | None:
        """Return a training job for `quote`, or None if it is unaffordable or would add nothing.

        A line that costs nothing spends none of its seller's budget, so it joins no job.
        """
        if quote.get_fast_offered_gain() - quote.deliverable_gain < _MIN_JOB_HEADROOM:
            return None
        if not (lines := [line for line in quote.lines if line.amount_cents]):
            return None
        schema = await self.schemas.require_schema(quote.get_schema_version())
        hidden_units = await self.get_job_width(quote)
        commitment_ids = tuple(line.commitment_id for line in lines)
        can_repeat = all(self._can_train(line.seller_id, quote.buyer_id) for line in lines)
        if not await self._has_attempt_left(commitment_ids, hidden_units, can_repeat=can_repeat):
            return None  # A mix trains once. After an append, its new pilots cover the new rows.
        for line in lines:
            presence = self.presence.sellers.get(line.seller_id)
            is_piloting = presence and presence.has_pilots_due
            if is_piloting or self._lacks_pilot_price(line, line.commitment_id, hidden_units):
                return None
        candidates = [
            self.runner.build_candidate(line.seller_id, line.commitment_id, "training")
            for line in lines
        ]
        architecture = build_architecture(schema.transform, schema.class_count, hidden_units)
        weights = [line.weight for line in lines]
        plan = await asyncio.to_thread(
            plan_training_job, payment_id, candidates, architecture, weights
        )
        if plan is None:
            return None
        return PilotJob("training_job", plan, quote.buyer_id, job_commitment_ids=commitment_ids)

    async def get_job_width(self, quote: Quote) -> int:
        """Return the hidden units of a job for the task of `quote`; 0 for logistic regression."""
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        return get_pilot_width(task.model.get_nearest_fast_model())

    async def list_finished_jobs(
        self, commitment_ids: Sequence[str], hidden_units: int
    ) -> list[PilotEntry]:
        """Return the jobs with `hidden_units` that ran on no other commitments, oldest first."""
        await self.evidence.refresh_index()
        jobs = self.evidence.list_training_jobs(commitment_ids)
        return [job for job in jobs if job.hidden_units == hidden_units]

    def is_job_priced(self, job: PilotEntry, sellers: Sequence[SoldEvidence]) -> bool:
        """Return whether `sellers` were priced with the pilots of each table that `job` ran on.

        No quote includes the job of a seller that has withdrawn its approval of training.
        """
        return not any(
            self._lacks_pilot_price(line, table_id, job.hidden_units)
            or self._has_declined_training(line)
            for line in sellers
            for table_id in job.commitment_ids
            if self.evidence.is_evidence_for(table_id, line.commitment_id)
        )

    async def is_job_started(self, job: PilotJob) -> bool:
        """Return whether `job` has been submitted, and has not ended."""
        return await self.store.get_document(job.key) is not None

    async def is_job_pending(self, job: PilotJob) -> bool:
        """Return whether `job` is under way, or may run and would reach untrained sellers."""
        plan, hidden_units = job.plan, job.plan.architecture.hidden_units
        commitment_ids = job.job_commitment_ids or [x.commitment_id for x in plan.participants]
        is_started = await self.is_job_started(job)
        reachable_ids = {
            x.commitment_id for x in plan.participants if self._can_train(x.seller_id, job.buyer_id)
        }
        can_repeat = len(reachable_ids) == len(plan.participants)
        is_due = await self._has_attempt_left(commitment_ids, hidden_units, can_repeat=can_repeat)
        if is_due and not can_repeat:
            finished = await self.list_finished_jobs(commitment_ids, hidden_units)
            is_due = not any(reachable_ids.issubset(x.commitment_ids) for x in finished)
        return self.evidence.get_pilot_entry(plan.pilot_id) is None and (is_started or is_due)

    async def train_mix(self, job: PilotJob) -> bool:
        """Train until `job` is not pending. Return False if another job holds its mix's lease."""
        work = partial(self._train_under_lease, job)
        return await self.leases.run_exclusively(_build_lease_name(job), work, _LEASE_SECONDS)

    async def _has_attempt_left(
        self, commitment_ids: Sequence[str], hidden_units: int, *, can_repeat: bool
    ) -> bool:
        """Return whether the mix has had no job, or only a few incomplete ones and `can_repeat`."""
        await self.evidence.refresh_index()
        attempts = self.evidence.list_job_attempts(commitment_ids)
        attempts = [job for job in attempts if job.hidden_units == hidden_units]
        if not attempts:
            return True
        is_complete = any(
            len(job.commitment_ids) == len(commitment_ids)
            and job.has_checkpoints
            and not job.is_interrupted
            for job in attempts
        )
        return can_repeat and not is_complete and len(attempts) < _MAX_JOB_ATTEMPT_COUNT

    def _can_train(self, seller_id: str, buyer_id: str | None) -> bool:
        """Return whether the seller is responsive, and permits a training job for `buyer_id`."""
        presence, policy = self.presence.sellers.get(seller_id), self.presence.get_policy(seller_id)
        return (
            presence is not None
            and presence.is_responsive
            and not policy.paused
            and "training" in policy.approved_purposes
            and not (buyer_id and self.presence.has_declined_buyer(seller_id, buyer_id))
        )

    def _has_declined_training(self, line: SoldEvidence) -> bool:
        heartbeat = self.presence.find_heartbeat(line.seller_id)
        return heartbeat is not None and "training" not in heartbeat.policy.approved_purposes

    def _lacks_pilot_price(
        self, line: QuoteLine | SoldEvidence, table_id: str, hidden_units: int
    ) -> bool:
        """Return whether `line` omits a pilot of `table_id`, or sells none of a job's model kind.

        The job would deliver the gain of such a pilot, at a price that does not include it.
        """
        entries = filter(None, map(self.evidence.get_pilot_entry, line.pilot_ids))
        if not any(bool(entry.hidden_units) == bool(hidden_units) for entry in entries):
            return True
        return not all(
            key in line.pilot_ids or self.evidence.is_pilot_outdated(key, line.commitment_id)
            for key in self.evidence.get_solo_pilot_ids(table_id)
        )

    async def _train_under_lease(self, job: PilotJob, fence: Fence) -> None:
        # The sellers have already paid for a job that the lease's previous holder started.
        for started_job in await self.runner.list_jobs("training_job"):
            if _build_lease_name(started_job) == _build_lease_name(job):
                await self.runner.run_job(started_job)
        if await self.is_job_pending(job):
            await self.runner.run_job(await self.runner.submit_job(job, fence))


def _build_lease_name(job: PilotJob) -> str:
    commitment_ids = sorted(participant.commitment_id for participant in job.plan.participants)
    digest = hashlib.sha256("/".join(commitment_ids).encode()).hexdigest()
    return f"mix-training/{job.plan.architecture.hidden_units}/{digest}"
