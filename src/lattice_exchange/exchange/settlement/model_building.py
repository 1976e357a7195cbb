"""The model that a payment delivers, and the refund for the gain that it lacks.

The model from stored evidence can always be built, so delivery does not depend on any seller. The
buyer gets the best of that model, its sellers' finished jobs, the tuned free model and the models
of its earlier payments.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.settlement.model_selection import SelectedModel, select_model
from lattice_exchange.exchange.settlement.owned_models import OwnedModels
from lattice_exchange.exchange.settlement.purchases import (
    DeliveryResult,
    PurchaseStore,
)
from lattice_exchange.exchange.settlement.refunds import compute_full_refunds, compute_refunds
from lattice_exchange.exchange.settlement.training_jobs import (
    TrainingJobService,
)
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.models.export import ExportedModel, encode_model
from lattice_exchange.protocol.api_quotes import Quote, Task
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.pricing.prices import round_figure

_MAX_SCORED_JOB_COUNT = 8


class _EarlierModel(NamedTuple):
    """The model of an earlier payment, with its gain on the task that is being delivered."""

    payment_id: str
    quote: Quote
    gain: float
    paid_cents: int


@dataclass(kw_only=True)
class ModelBuilder:
    """Builds the model of a purchase in a worker."""

    evidence: EvidenceStore
    workers: WorkerPool
    market_cache: MarketCache
    tasks: TaskService
    jobs: TrainingJobService
    store: Store
    schemas: SchemaRegistry
    owned_models: OwnedModels

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)

    async def build_model(
        self, quote: Quote, earlier_payment_ids: Sequence[str]
    ) -> tuple[DeliveryResult, bytes]:
        """Return the result and the model file. The earlier payments' deliveries must be final."""
        task = await self.tasks.get_task(quote.buyer_id, quote.task_id)
        schema = await self.schemas.wait_for_schema()
        earlier = await self._list_earlier_models(task, earlier_payment_ids)
        unpriced = [model for model in earlier if model.payment_id not in quote.known_payment_ids]
        same_task_quotes = [x.quote for x in unpriced if x.quote.task_id == task.task_id]
        source, gain, layers = await self._select_model(task, quote, same_task_quotes)
        owned = max(earlier, key=lambda model: model.gain, default=None)
        if owned is not None and round_figure(owned.gain) >= round_figure(gain):
            source, gain = "free_alternative", owned.gain
            model_file = await self._purchases.get_model_file(owned.payment_id, schema)
        else:
            label_names = task.get_label_names(schema.class_names)
            model = ExportedModel(label_names, layers, schema.feature_names)
            model_file = await asyncio.to_thread(encode_model, model)
        free_gain = max([quote.free_gain, *(model.gain for model in unpriced)])
        refunds = (
            compute_full_refunds(quote)
            if source == "free_alternative"
            else compute_refunds(quote, gain - free_gain, sum(x.paid_cents for x in unpriced))
        )
        return DeliveryResult(
            source, round_figure(gain), refunds, round_figure(free_gain)
        ), model_file

    async def _list_earlier_models(
        self, task: Task, payment_ids: Sequence[str]
    ) -> list[_EarlierModel]:
        models = []
        for payment_id in payment_ids:
            purchase = await self._purchases.get_purchase(payment_id)
            owned = await self.owned_models.find_purchase(task, payment_id)
            if purchase.result is not None and owned is not None:
                quote = purchase.decode_quote()
                paid_cents = quote.price_cents - sum(purchase.result.refunds.values())
                models.append(_EarlierModel(payment_id, quote, owned.gain, paid_cents))
        return models

    async def _select_model(
        self, task: Task, quote: Quote, other_quotes: Sequence[Quote]
    ) -> SelectedModel:
        """Use the sellers of `quote`, those that it builds on, and those of `other_quotes`."""
        commitment_ids = {
            x.seller_id: x.commitment_id for other in other_quotes for x in other.lines
        }
        commitment_ids |= {x.seller_id: x.commitment_id for x in quote.purchased_sellers}
        commitment_ids |= {x.seller_id: x.commitment_id for x in quote.lines}
        jobs = await self.jobs.list_finished_jobs(
            commitment_ids.values(), await self.jobs.get_job_width(quote)
        )
        job_ids = [job.pilot_id for job in jobs[-_MAX_SCORED_JOB_COUNT:]]
        job_results = await self.evidence.get_pilot_results(job_ids) if job_ids else []
        snapshot = await self.market_cache.get_purchase_snapshot(commitment_ids)
        task_file = await self.tasks.get_task_file(quote.buyer_id, quote.task_id)
        request, schema = await self.tasks.get_request(task), self.schemas.get_schema()
        return await self.workers.run_job(
            select_model,
            snapshot.files,
            task_file,
            request,
            schema,
            sorted(commitment_ids),
            job_results,
        )
