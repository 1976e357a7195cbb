"""The two sources of a purchased model: stored evidence, and a training job.

The model from stored evidence can always be built, so delivery does not depend on any seller. Where
the purchase has a training job, the buyer gets whichever model scores higher on its task.
"""

import asyncio

from lattice_exchange.exchange.market.evidence import PilotEntry
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement.model_selection import select_model
from lattice_exchange.exchange.settlement.purchases import DeliveryResult, PurchasedModel
from lattice_exchange.exchange.settlement.refunds import compute_refunds
from lattice_exchange.exchange.training.runner import PilotJob, build_candidate
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.offers import round_figure
from lattice_exchange.valuation.pilot_planning import get_pilot_width, plan_training_job

# A job spends privacy that the sellers never get back, so it must have this many points to gain.
_MIN_JOB_HEADROOM = 0.5
_MAX_SCORED_JOB_COUNT = 8


async def plan_job(node: NodeContext, payment_id: str, quote: Quote) -> PilotJob | None:
    """Return a training job for `quote`, or None if it is unaffordable or would add nothing."""
    if quote.predicted_gain - quote.deliverable_gain < _MIN_JOB_HEADROOM:
        return None
    schema = node.schemas.get_schema()
    hidden_units, finished_jobs = await _list_finished_jobs(node, quote)
    if any(len(job.commitment_ids) == len(quote.lines) for job in finished_jobs):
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


async def build_model(node: NodeContext, quote: Quote) -> tuple[DeliveryResult, PurchasedModel]:
    """Return the best model that the evidence about the sellers of `quote` gives, and its gain."""
    _, finished_jobs = await _list_finished_jobs(node, quote)
    job_ids = [job.pilot_id for job in finished_jobs[-_MAX_SCORED_JOB_COUNT:]]
    job_results = await node.evidence.get_pilot_results(job_ids) if job_ids else []
    commitment_ids = {line.seller_id: line.commitment_id for line in quote.lines}
    snapshot = await node.market_cache.get_purchase_snapshot(commitment_ids)
    task_file = await node.tasks.get_task_file(quote.buyer_id, quote.task_id)
    source, gain, model = await node.workers.run_job(
        select_model, snapshot.files, task_file, list(commitment_ids), job_results
    )
    return DeliveryResult(source, round_figure(gain), compute_refunds(quote, gain)), model


async def _list_finished_jobs(node: NodeContext, quote: Quote) -> tuple[int, list[PilotEntry]]:
    """Return the task's job width, and the jobs of that width on the quote's sellers.

    A job uses no buyer's data, so it serves every later purchase of its sellers for free.
    """
    task = await node.tasks.get_task(quote.buyer_id, quote.task_id)
    hidden_units = get_pilot_width(task.model)
    await node.evidence.refresh_index()
    jobs = node.evidence.list_training_jobs(line.commitment_id for line in quote.lines)
    return hidden_units, [job for job in jobs if job.hidden_units == hidden_units]
