"""The two sources of a purchased model: stored evidence, and training jobs.

The model from stored evidence can always be built, so delivery does not depend on any seller. Where
its sellers have finished a job, the buyer gets whichever model scores higher on its task.
"""

from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement.model_selection import select_model
from lattice_exchange.exchange.settlement.purchases import DeliveryResult, PurchasedModel
from lattice_exchange.exchange.settlement.refunds import compute_refunds
from lattice_exchange.exchange.settlement.training_jobs import get_job_width, list_finished_jobs
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.pricing.offers import round_figure

_MAX_SCORED_JOB_COUNT = 8


async def build_model(node: NodeContext, quote: Quote) -> tuple[DeliveryResult, PurchasedModel]:
    """Return the best model that the evidence about the sellers of `quote` gives, and its gain."""
    commitment_ids = {line.seller_id: line.commitment_id for line in quote.lines}
    jobs = await list_finished_jobs(node, commitment_ids.values(), await get_job_width(node, quote))
    job_ids = [job.pilot_id for job in jobs[-_MAX_SCORED_JOB_COUNT:]]
    job_results = await node.evidence.get_pilot_results(job_ids) if job_ids else []
    # A reissue renames a table and its pilots, and the market's profile is that of the new name.
    latest_ids = {key: node.evidence.get_latest_id(value) for key, value in commitment_ids.items()}
    snapshot = await node.market_cache.get_purchase_snapshot(latest_ids)
    task_file = await node.tasks.get_task_file(quote.buyer_id, quote.task_id)
    source, gain, model = await node.workers.run_job(
        select_model, snapshot.files, task_file, list(commitment_ids), job_results
    )
    return DeliveryResult(source, round_figure(gain), compute_refunds(quote, gain)), model
