"""The models that a buyer has purchased, scored on a task of the same lineage."""

import asyncio
from dataclasses import dataclass

import numpy as np
from cachetools import LRUCache

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.settlement.lineage_migration import LineageMigration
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

_MAX_CACHED_COUNT = 65_536


@dataclass(kw_only=True)
class OwnedModels:
    """Caches the gains of delivered models, so that a quote reads only the ledger's lineage."""

    store: Store
    ledger: LedgerReader
    schemas: SchemaRegistry
    tasks: TaskService
    lineage_migration: LineageMigration
    workers: WorkerPool

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)
        self._delivered: LRUCache[tuple[str, str], EarlierPurchase] = LRUCache(_MAX_CACHED_COUNT)
        self._measurements: KeyedTasks[EarlierPurchase] = KeyedTasks("owned model measurement")

    async def list_purchases(self, task: Task) -> tuple[EarlierPurchase, ...]:
        """Return the settled purchases in the lineage of `task` whose gain on it is known."""
        await self.lineage_migration.wait_until_migrated()
        lineage = await self.ledger.get_lineage(task.buyer_id, task.get_lineage_id())
        lookups = (self.find_purchase(task, key) for key in lineage.settled_payment_ids)
        return tuple(filter(None, await asyncio.gather(*lookups)))

    async def find_purchase(self, task: Task, payment_id: str) -> EarlierPurchase | None:
        """Return a settled payment with its model's gain on `task`, or None if it has no model.

        Before delivery, that is the deliverable gain of its quote, if the quote was for `task`.
        """
        if (cached := self._delivered.get(key := (task.task_id, payment_id))) is not None:
            return cached
        purchase = await self._purchases.get_purchase(payment_id)
        quote = purchase.decode_quote()
        seller_ids = tuple(line.seller_id for line in quote.lines)
        is_same_task = quote.task_id == task.task_id
        if purchase.result is None:
            is_expected = is_same_task and not purchase.is_failed
            return (
                EarlierPurchase(payment_id, seller_ids, quote.deliverable_gain)
                if is_expected
                else None
            )
        realized_gain = purchase.result.realized_gain
        shortfall = max(quote.deliverable_gain - realized_gain, 0.0)
        earlier = EarlierPurchase(payment_id, seller_ids, realized_gain, shortfall)
        # Release 0.1.0, whose quotes have no `lineage_id`, measured gains from another baseline.
        if is_same_task and quote.lineage_id is not None:
            self._delivered[key] = earlier
            return earlier

        async def measure_purchase() -> EarlierPurchase:
            gain = await self._measure_gain(task, payment_id)
            self._delivered[key] = measured = EarlierPurchase(
                payment_id, seller_ids, gain, shortfall
            )
            return measured

        return await asyncio.shield(self._measurements.start_task(key, measure_purchase))

    async def _measure_gain(self, task: Task, payment_id: str) -> float:
        schema = await self.schemas.wait_for_schema()
        model_file, task_file, encoded_request = await asyncio.gather(
            self._purchases.get_model_file(payment_id, schema),
            self.tasks.get_task_file(task.buyer_id, task.task_id),
            self.tasks.get_request(task),
        )
        return await self.workers.run_urgent(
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
