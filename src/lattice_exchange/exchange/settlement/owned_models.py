"""The models that a buyer has purchased, scored on a task of the same lineage."""

import asyncio
from dataclasses import dataclass

import numpy as np
from cachetools import LRUCache

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.models.export import decode_model
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.api_quotes import Task, TaskRequest
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.types import EarlierPurchase

_MAX_CACHED_GAIN_COUNT = 65_536


@dataclass(kw_only=True)
class OwnedModels:
    """Caches the gains of delivered models, so that a quote reads only the ledger's lineage."""

    store: Store
    ledger: LedgerReader
    schemas: SchemaRegistry
    tasks: TaskService
    workers: WorkerPool

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)
        self._gains: LRUCache[tuple[str, str], float | None] = LRUCache(_MAX_CACHED_GAIN_COUNT)

    async def list_purchases(self, task: Task) -> tuple[EarlierPurchase, ...]:
        """Return the settled purchases in the lineage of `task` whose gain on it is known."""
        lineage = await self.ledger.get_lineage(task.buyer_id, task.get_lineage_id())
        entries = [entry for entry in lineage.entries if entry.is_settled]
        gains = await asyncio.gather(*(self.find_gain(task, x.payment_id) for x in entries))
        return tuple(
            EarlierPurchase(entry.payment_id, entry.seller_ids, gain)
            for entry, gain in zip(entries, gains, strict=True)
            if gain is not None
        )

    async def find_gain(self, task: Task, payment_id: str) -> float | None:
        """Return the gain on `task` of a settled payment's model, or None if it has none.

        Before delivery, that is the deliverable gain of its quote, if the quote was for `task`.
        """
        if (key := (task.task_id, payment_id)) in self._gains:
            return self._gains[key]
        purchase = await self._purchases.get_purchase(payment_id)
        quote = purchase.decode_quote()
        is_same_task = quote.task_id == task.task_id
        if purchase.result is None:
            return quote.deliverable_gain if is_same_task and not purchase.is_failed else None
        gain = (
            purchase.result.realized_gain
            if is_same_task
            else await self._measure_gain(task, payment_id)
        )
        self._gains[key] = gain
        return gain

    async def _measure_gain(self, task: Task, payment_id: str) -> float:
        schema = await self.schemas.wait_for_schema()
        model_file, task_file, encoded_request = await asyncio.gather(
            self._purchases.get_model_file(payment_id, schema),
            self.tasks.get_task_file(task.buyer_id, task.task_id),
            self.tasks.get_request(task),
        )
        return await self.workers.run_job(
            measure_model_gain, model_file, task_file, encoded_request, schema
        )


def measure_model_gain(
    model_file: bytes, task_file: FilePath, encoded_request: bytes, schema: Schema
) -> float:
    """Score a model on a task's validation rows. The tasks of a lineage have equal labels."""
    model, task = decode_model(model_file), worker_state.load_task(task_file)
    request = decode_record(encoded_request, TaskRequest)
    data = decode_task(request, schema.input_width, schema.class_names)[0]
    features = data.validation_features[np.argsort(data.validation_labels, kind="stable")]
    probabilities = compute_softmax(model.compute_logits(features))
    return task.scorer.compute_score(probabilities) - task.baseline_score
