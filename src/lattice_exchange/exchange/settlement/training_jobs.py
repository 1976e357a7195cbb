"""The training job of a purchase. It uses no buyer's data, so a mix is trained only once.

Each payment plans and reserves its own job, which costs no privacy before its first round, so a
void affects no other payment. Jobs of one mix start under one lease, and only while none has ended.
"""

import asyncio
import hashlib
from collections.abc import Iterable
from functools import partial

from lattice_exchange.exchange.market.evidence import PilotEntry
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.training.runner import PilotJob, PilotRunner, build_candidate
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.store.base import Fence
from lattice_exchange.valuation.pilots.planning import get_pilot_width, plan_training_job

# A job spends privacy that the sellers never get back, so it must have this many points to gain.
_MIN_JOB_HEADROOM = 0.5
_LEASE_SECONDS = 4.0


async def plan_job(node: NodeContext, payment_id: str, quote: Quote) -> PilotJob | None:
    """Return a training job for `quote`, or None if it is unaffordable or would add nothing."""
    if quote.predicted_gain - quote.deliverable_gain < _MIN_JOB_HEADROOM:
        return None
    schema = node.schemas.get_schema()
    hidden_units = await get_job_width(node, quote)
    finished = await list_finished_jobs(node, (x.commitment_id for x in quote.lines), hidden_units)
    if any(len(job.commitment_ids) == len(quote.lines) for job in finished):
        return None  # Budgets only shrink, so a second job on this mix would be no better.
    candidates = [
        build_candidate(node, line.seller_id, line.commitment_id, "training")
        for line in quote.lines
    ]
    plan = await asyncio.to_thread(
        plan_training_job,
        payment_id,
        candidates,
        dimension=schema.dimension,
        class_count=schema.class_count,
        hidden_units=hidden_units,
        weights=[line.weight for line in quote.lines],
    )
    return None if plan is None else PilotJob("training_job", plan, quote.buyer_id)


async def get_job_width(node: NodeContext, quote: Quote) -> int:
    """Return the hidden units of a job for the task of `quote`; 0 for logistic regression."""
    return get_pilot_width((await node.tasks.get_task(quote.buyer_id, quote.task_id)).model)


async def list_finished_jobs(
    node: NodeContext, commitment_ids: Iterable[str], hidden_units: int
) -> list[PilotEntry]:
    """Return the jobs with `hidden_units` that ran on no other commitments, oldest first."""
    await node.evidence.refresh_index()
    jobs = node.evidence.list_training_jobs(commitment_ids)
    return [job for job in jobs if job.hidden_units == hidden_units]


async def is_job_pending(node: NodeContext, job: PilotJob) -> bool:
    """Return whether `job` is under way, or no job has ended on all of its reachable sellers."""
    plan, presences = job.plan, node.presence.sellers
    commitment_ids = [participant.commitment_id for participant in plan.participants]
    is_started = await node.store.get_document(job.key) is not None
    finished = await list_finished_jobs(node, commitment_ids, plan.architecture.hidden_units)
    if node.evidence.get_pilot_entry(plan.pilot_id) is not None:
        return False
    reachable_ids = {
        participant.commitment_id
        for participant in plan.participants
        if (presence := presences.get(participant.seller_id)) and presence.is_responsive
    }
    return is_started or not any(reachable_ids.issubset(x.commitment_ids) for x in finished)


async def train_mix(node: NodeContext, runner: PilotRunner, job: PilotJob) -> bool:
    """Train until `job` is not pending. Return False if the lease of its mix has another holder."""
    work = partial(_train_under_lease, node, runner, job)
    return await node.leases.run_exclusively(_build_lease_name(job), work, _LEASE_SECONDS)


async def _train_under_lease(
    node: NodeContext, runner: PilotRunner, job: PilotJob, fence: Fence
) -> None:
    # The sellers have already paid for a job that the lease's previous holder started.
    for started_job in await runner.list_jobs("training_job"):
        if _build_lease_name(started_job) == _build_lease_name(job):
            await runner.run_job(started_job)
    if await is_job_pending(node, job):
        await runner.run_job(await runner.submit_job(job, fence))


def _build_lease_name(job: PilotJob) -> str:
    commitment_ids = sorted(participant.commitment_id for participant in job.plan.participants)
    digest = hashlib.sha256("/".join(commitment_ids).encode()).hexdigest()
    return f"mix-training/{job.plan.architecture.hidden_units}/{digest}"
