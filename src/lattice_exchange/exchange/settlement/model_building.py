"""The model that a payment delivers, and the refund for the gain that it lacks.

The model from stored evidence can always be built, so delivery does not depend on any seller. The
buyer gets the best of that model, its sellers' finished jobs, the tuned free model and the models
of its earlier payments.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.owned_profiles import EarlierPurchase
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.settlement.delivery_terms import DeliveryTerms, TermsResolver
from lattice_exchange.exchange.settlement.model_labels import apply_label_spellings
from lattice_exchange.exchange.settlement.model_selection import SelectedModel, select_model
from lattice_exchange.exchange.settlement.owned_models import OwnedModels
from lattice_exchange.exchange.settlement.purchases import DeliveryResult
from lattice_exchange.exchange.settlement.refunds import (
    compute_full_refunds,
    compute_revised_refunds,
)
from lattice_exchange.exchange.settlement.training_jobs import (
    TrainingJobService,
)
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.models.export import ExportedModel, encode_model
from lattice_exchange.protocol.api_quotes import Quote, Task
from lattice_exchange.valuation.pricing.prices import round_figure

_MAX_SCORED_JOB_COUNT = 8


@dataclass(kw_only=True)
class ModelBuilder:
    """Builds the model of a purchase in a worker."""

    evidence: EvidenceStore
    workers: WorkerPool
    market_cache: MarketCache
    tasks: TaskService
    jobs: TrainingJobService
    schemas: SchemaRegistry
    owned_models: OwnedModels
    terms_resolver: TermsResolver

    async def build_model(
        self, quote: Quote, earlier_payment_ids: Sequence[str]
    ) -> tuple[DeliveryResult, bytes]:
        """Return the result and the model file. The earlier payments' deliveries must be final."""
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        schema = await self.schemas.wait_for_schema()
        earlier = await self.owned_models.find_purchases(task, earlier_payment_ids)
        terms = await self.terms_resolver.resolve_terms(quote, earlier)
        job_ids = await self._list_job_ids(quote, terms, earlier)
        source, gain, layers, job_id = await self._select_model(task, terms, job_ids)
        gains = {x.payment_id: x.gain for x in earlier if x.gain is not None}
        owned_id = max(gains, key=gains.__getitem__, default=None)
        label_names = task.get_label_names(schema.class_names)
        if owned_id is not None and round_figure(gains[owned_id]) >= round_figure(gain):
            source, gain, job_id = "free_alternative", gains[owned_id], None
            model_file = await self.owned_models.get_model_file(task, owned_id)
        else:
            model = ExportedModel(label_names, layers, schema.feature_names)
            model_file = await asyncio.to_thread(encode_model, model)
        encoded_request = await self.tasks.get_request(task)
        model_file = await asyncio.to_thread(
            apply_label_spellings, model_file, label_names, encoded_request, task.get_spelling()
        )
        free_gain = terms.quote.free_gain
        if source == "free_alternative" or not terms.quote.lines:
            source, refunds = "free_alternative", compute_full_refunds(quote)
        else:
            refunds = compute_revised_refunds(quote, terms.quote, gain - free_gain)
        result = DeliveryResult(
            source, round_figure(gain), refunds, round_figure(free_gain), job_id, task.label_groups
        )
        return result, model_file

    async def list_sold_seller_ids(
        self, quote: Quote, earlier_payment_ids: Sequence[str]
    ) -> list[str]:
        """Return the sellers whose lines `build_model` will not refund in full by repricing."""
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        earlier = await self.owned_models.find_purchases(task, earlier_payment_ids)
        terms = await self.terms_resolver.resolve_terms(quote, earlier)
        return [line.seller_id for line in terms.quote.lines]

    async def _select_model(
        self, task: Task, terms: DeliveryTerms, job_ids: Sequence[str]
    ) -> SelectedModel:
        return await self.workers.run_job(
            select_model,
            await self.market_cache.get_context_file(),
            await self.tasks.get_task_file(task.buyer_id, task.task_id),
            await self.tasks.get_request(task),
            self.schemas.get_schema(),
            terms.mixes,
            await self.evidence.get_pilot_results(job_ids),
        )

    async def _list_job_ids(
        self, quote: Quote, terms: DeliveryTerms, earlier: Sequence[EarlierPurchase]
    ) -> list[str]:
        """Return the jobs of earlier models whose segments are still included, and of the lines."""
        width = await self.jobs.get_job_width(quote)
        line_jobs = await self.jobs.list_finished_jobs(terms.commitment_ids, width)
        included_jobs = self.evidence.list_training_jobs(terms.segment_ids)
        owned_ids = {purchase.job_id for purchase in earlier}
        job_ids = [
            job.pilot_id
            for job in included_jobs
            if job.pilot_id in owned_ids
            and not self.evidence.is_job_outdated(job, terms.included_commitment_ids)
        ]
        job_ids += [job.pilot_id for job in line_jobs if self.jobs.is_job_priced(job, quote)]
        return list(dict.fromkeys(job_ids))[-_MAX_SCORED_JOB_COUNT:]
