"""The model that a payment delivers, and the refund for the gain that it lacks.

The model from stored evidence can always be built, so delivery does not depend on any seller. The
buyer gets the best of that model, its sellers' finished jobs and the tuned free model.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market.sold_evidence import (
    ProfileFiles,
    SoldEvidence,
    list_line_evidence,
)
from lattice_exchange.exchange.settlement.model_labels import apply_label_spellings
from lattice_exchange.exchange.settlement.model_selection import select_model
from lattice_exchange.exchange.settlement.purchases import DeliveryResult, Purchase
from lattice_exchange.exchange.settlement.refunds import compute_full_refunds, compute_refunds
from lattice_exchange.exchange.settlement.training_jobs import (
    TrainingJobService,
)
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.models.export import ExportedModel, encode_model
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.pricing.prices import round_figure
from lattice_exchange.valuation.pricing.requirements import Requirements

_MAX_SCORED_JOB_COUNT = 8


@dataclass(kw_only=True)
class ModelBuilder:
    """Builds the model of a purchase in a worker."""

    evidence: EvidenceStore
    workers: WorkerPool
    market_caches: MarketCaches
    tasks: TaskService
    jobs: TrainingJobService
    schemas: SchemaRegistry

    async def build_model(self, purchase: Purchase) -> tuple[DeliveryResult, bytes]:
        """Return the result and the model file."""
        quote = purchase.decode_quote()
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        schema = await self.schemas.wait_for_schema(task.get_schema_version())
        sellers = purchase.evidence or await list_line_evidence(self.evidence, quote)
        encoded_request = await self.tasks.get_request(task)
        source, gain, layers, (class_gains, group_gains) = await self.workers.run_job(
            select_model,
            await self.tasks.get_task_file(task.buyer_id, task.task_id),
            await self.tasks.load_upload(task),
            await self._load_profiles(sellers, schema.version),
            Requirements.from_message(quote),
            quote.get_delivered_baseline_score(),
            quote.estimator_version,
            await self.evidence.get_pilot_results(await self._list_job_ids(quote, sellers)),
        )
        label_names = task.get_label_names(schema.class_names)
        model = ExportedModel(label_names, layers, schema.feature_names)
        model_file = await asyncio.to_thread(encode_model, model)
        model_file = await asyncio.to_thread(
            apply_label_spellings, model_file, label_names, encoded_request, task.get_spelling()
        )
        if source == "free_alternative":
            refunds = compute_full_refunds(quote)
        else:
            refunds = compute_refunds(quote, gain - quote.free_gain)
        result = DeliveryResult(
            source,
            round_figure(gain),
            refunds,
            quote.free_gain,
            class_gains={label_names[index]: x for index, x in class_gains.items()},
            group_gains={task.group_names[index]: x for index, x in group_gains.items()},
        )
        return result, model_file

    async def _load_profiles(
        self, sellers: Sequence[SoldEvidence], schema_version: int
    ) -> ProfileFiles:
        cache = self.market_caches.get_cache(schema_version)
        files = await cache.load_profile_files(sellers, await cache.update_snapshot())
        if seller_ids := [x.seller_id for x in sellers if x.seller_id not in files]:
            message = f"the evidence of {seller_ids=} gives no finite model"
            raise LatticeError(ErrorCode.NUMERICAL_FAILURE, message)
        return ProfileFiles(files)

    async def _list_job_ids(self, quote: Quote, sellers: Sequence[SoldEvidence]) -> list[str]:
        """Return the latest finished jobs that ran on no other evidence than that of `sellers`."""
        width = await self.jobs.get_job_width(quote)
        jobs = await self.jobs.list_finished_jobs([x.commitment_id for x in quote.lines], width)
        job_ids = [job.pilot_id for job in jobs if self.jobs.is_job_priced(job, sellers)]
        return job_ids[-_MAX_SCORED_JOB_COUNT:]
