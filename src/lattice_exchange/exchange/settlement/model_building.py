"""The two sources of a purchased model: stored evidence, and training jobs.

The model from stored evidence can always be built, so delivery does not depend on any seller. Where
its sellers have finished a job, the buyer gets whichever model scores higher on its task.
"""

from dataclasses import dataclass

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.settlement.model_selection import select_model
from lattice_exchange.exchange.settlement.purchases import DeliveryResult, PurchasedModel
from lattice_exchange.exchange.settlement.refunds import compute_refunds
from lattice_exchange.exchange.settlement.training_jobs import (
    TrainingJobService,
)
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.pricing.offers import round_figure

_MAX_SCORED_JOB_COUNT = 8


@dataclass(kw_only=True)
class ModelBuilder:
    """Builds the model of a purchase in a worker."""

    evidence: EvidenceStore
    workers: WorkerPool
    market_cache: MarketCache
    tasks: TaskService
    jobs: TrainingJobService

    async def build_model(self, quote: Quote) -> tuple[DeliveryResult, PurchasedModel]:
        """Return the best model from the evidence about the sellers of `quote`, and its gain."""
        commitment_ids = {line.seller_id: line.commitment_id for line in quote.lines}
        jobs = await self.jobs.list_finished_jobs(
            commitment_ids.values(), await self.jobs.get_job_width(quote)
        )
        job_ids = [job.pilot_id for job in jobs[-_MAX_SCORED_JOB_COUNT:]]
        job_results = await self.evidence.get_pilot_results(job_ids) if job_ids else []
        snapshot = await self.market_cache.get_purchase_snapshot(commitment_ids)
        task_file = await self.tasks.get_task_file(quote.buyer_id, quote.task_id)
        source, gain, model = await self.workers.run_job(
            select_model, snapshot.files, task_file, list(commitment_ids), job_results
        )
        return DeliveryResult(source, round_figure(gain), compute_refunds(quote, gain)), model
