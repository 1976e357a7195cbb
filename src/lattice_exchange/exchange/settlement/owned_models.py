"""The models and evidence that a buyer has purchased, valued on a task of the same lineage."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace

from lattice_exchange.datasets.labels import normalize_label
from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot
from lattice_exchange.exchange.market.owned_profiles import EarlierPurchase, ProfileFiles
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.settlement.lineage_migration import LineageMigration
from lattice_exchange.exchange.settlement.purchased_evidence import (
    find_extended_ids,
    intersect_evidence,
    list_kept_evidence,
    list_owned_evidence,
    omit_mlp_pilots,
)
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.tasks.lineage_registry import LineageRegistry
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.types import Listing
from lattice_exchange.models.export import ExportedModel, decode_model, encode_model
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.api_quotes import PurchasedSeller, Task, TaskRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.pricing.entitlement import Ownership

_MAX_CACHED_COUNT = 65_536
_MAX_CACHED_PREDICTION_BYTES = 32 * 2**20


@dataclass(kw_only=True)
class OwnedModels:
    """Caches delivered purchases, so that a quote reads only its lineage."""

    store: Store
    ledger: LedgerReader
    schemas: SchemaRegistry
    evidence: EvidenceStore
    market_cache: MarketCache
    tasks: TaskService
    lineages: LineageRegistry
    lineage_migration: LineageMigration
    workers: WorkerPool

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)
        self._delivered: LRUCache[tuple[str, str], EarlierPurchase] = LRUCache(_MAX_CACHED_COUNT)
        self._predictions: LRUCache[tuple[str, str], bytes] = LRUCache(
            _MAX_CACHED_PREDICTION_BYTES, getsizeof=len
        )
        self._measurements: KeyedTasks[EarlierPurchase] = KeyedTasks("owned model measurement")
        # Measurements precede all quotes in the workers' queue, so a buyer has one at a time.
        self._measurement_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def list_purchases(self, task: Task) -> list[EarlierPurchase]:
        """Return the purchases in the lineage of `task`, and in the lineages joined to it."""
        await self.lineage_migration.wait_until_migrated()
        buyer_id, lineage_id = task.buyer_id, task.get_lineage_id()
        lineage, joined_ids = await asyncio.gather(
            self.ledger.get_lineage(buyer_id, lineage_id),
            self.lineages.list_joined_ids(buyer_id, lineage_id),
        )
        joined = await asyncio.gather(*(self.ledger.get_lineage(buyer_id, x) for x in joined_ids))
        payment_ids = (key for item in (*joined, lineage) for key in item.settled_payment_ids)
        return await self.find_purchases(task, payment_ids)

    async def find_purchases(self, task: Task, payment_ids: Iterable[str]) -> list[EarlierPurchase]:
        """Return those of the settled `payment_ids` that were not refunded in full."""
        lookups = (self._find_purchase(task, payment_id) for payment_id in payment_ids)
        return list(filter(None, await asyncio.gather(*lookups)))

    async def load_listed_ownership(
        self,
        task: Task,
        purchases: Sequence[EarlierPurchase],
        listings: Mapping[str, Listing],
        snapshot: MarketSnapshot,
    ) -> tuple[Ownership, list[PurchasedSeller]]:
        """Call `load_ownership` for the current `listings`, and for what `snapshot` offers."""
        sellers = {x.seller_id: x for item in purchases for x in item.sellers}
        commitment_ids = {key: listings[key].commitment_id for key in sellers if key in listings}
        offered = []
        for seller_id, seller in sellers.items():
            if listing := snapshot.listings.get(seller_id):
                commitment = await self.evidence.get_commitment(listing.commitment_id)
                segment_ids = tuple(commitment.credited_segment_ids)
                pilot_ids = snapshot.profiles[seller_id].inputs.solo_pilot_ids
                offered.append(replace(seller, segment_ids=segment_ids, pilot_ids=pilot_ids))
        return await self.load_ownership(task, purchases, commitment_ids, offered, snapshot)

    async def load_ownership(
        self,
        task: Task,
        purchases: Sequence[EarlierPurchase],
        commitment_ids: Mapping[str, str],
        offered: Sequence[PurchasedSeller],
        snapshot: MarketSnapshot,
    ) -> tuple[Ownership, list[PurchasedSeller]]:
        """Return what a price for `offered` starts from, and the evidence of its profiles.

        Args:
            commitment_ids: By seller ID. Purchased evidence outside these is not included.
        """
        kept = [seller for purchase in purchases for seller in purchase.sellers]
        sellers = await list_owned_evidence(self.evidence, kept, commitment_ids)
        files = await self.market_cache.load_profile_files(sellers, snapshot)
        sellers = [seller for seller in sellers if seller.seller_id in files]
        gains = {x.payment_id: x.gain for x in purchases if x.gain is not None}
        extended_ids = find_extended_ids(sellers, offered)
        replaced_ids = frozenset(seller.seller_id for seller in kept).difference(files)
        has_unlisted = any(intersect_evidence(seller, sellers) != seller for seller in kept)
        delivered_ids = [purchase.payment_id for purchase in purchases if purchase.is_delivered]
        predictions = {}
        if has_unlisted and delivered_ids:
            payment_id = max(delivered_ids, key=gains.__getitem__)
            predictions[payment_id] = await self._get_predictions(task, payment_id)
        ownership = Ownership(
            gains, ProfileFiles(files), extended_ids, replaced_ids, has_unlisted, predictions
        )
        return ownership, sellers

    async def get_model_file(self, task: Task, payment_id: str) -> bytes:
        """Return the model of a delivered payment, with the label names of `task`."""
        schema = await self.schemas.wait_for_schema()
        model_file = await self._purchases.get_model_file(payment_id, schema)
        names = list(map(normalize_label, decode_model(model_file).class_names))
        class_groups = {name: [name] for name in schema.class_names}
        groups = dict(sorted(task.label_groups.items())) if task.label_groups else class_groups
        has_equal_names = names == list(map(normalize_label, groups))
        try:
            # A group with the name of a class contains that class.
            is_ungrouped = names == list(map(normalize_label, class_groups))
            model_groups = class_groups if is_ungrouped else await self._find_groups(payment_id)
        except LatticeError as error:
            # A restore has lost that task, so only equal names tell which output is which group.
            if error.code is not ErrorCode.NOT_FOUND or not has_equal_names:
                raise
            return model_file
        if model_groups is None or (has_equal_names and model_groups == groups):
            return model_file
        return await asyncio.to_thread(_rename_groups, model_file, model_groups, groups)

    async def _find_groups(self, payment_id: str) -> dict[str, list[str]] | None:
        """Return the `label_groups` of a delivered payment's task."""
        purchase = await self._purchases.get_purchase(payment_id)
        if purchase.result is not None and purchase.result.label_groups is not None:
            return purchase.result.label_groups
        quote = purchase.decode_quote()
        return (await self.tasks.get_task(quote.buyer_id, quote.task_id)).label_groups

    async def _find_purchase(self, task: Task, payment_id: str) -> EarlierPurchase | None:
        if (cached := self._delivered.get(key := (task.task_id, payment_id))) is not None:
            return cached
        purchase = await self._purchases.get_purchase(payment_id)
        if not (sellers := await list_kept_evidence(self.evidence, purchase)):
            return None
        quote = purchase.decode_quote()
        is_same_task = quote.task_id == task.task_id
        if not is_same_task and task.model.kind == "mlp":
            sold_task = await self.lineage_migration.tasks.find_task(task.buyer_id, quote.task_id)
            if sold_task is not None and sold_task.model.kind != "mlp":
                sellers = await omit_mlp_pilots(self.evidence, sellers)
        if (result := purchase.result) is None:
            quoted_gain = quote.deliverable_gain if is_same_task else None
            return EarlierPurchase(payment_id, sellers, quoted_gain, is_delivered=False)
        earlier = EarlierPurchase(payment_id, sellers, result.realized_gain, True, result.job_id)
        # Release 0.1.0, whose quotes have no `lineage_id`, measured gains from another baseline.
        if is_same_task and quote.lineage_id is not None:
            self._delivered[key] = earlier
            return earlier

        async def measure_purchase() -> EarlierPurchase:
            async with self._measurement_locks[task.buyer_id]:
                gain, _ = await self._measure_model(task, payment_id)
            self._delivered[key] = measured = earlier._replace(gain=gain)
            return measured

        return await asyncio.shield(self._measurements.start_task(key, measure_purchase))

    async def _get_predictions(self, task: Task, payment_id: str) -> bytes:
        if (predictions := self._predictions.get(key := (task.task_id, payment_id))) is None:
            async with self._measurement_locks[task.buyer_id]:
                if (predictions := self._predictions.get(key)) is None:
                    _, predictions = await self._measure_model(task, payment_id)
                    self._predictions[key] = predictions
        return predictions

    async def _measure_model(self, task: Task, payment_id: str) -> tuple[float, bytes]:
        schema = await self.schemas.wait_for_schema()
        model_file, task_file, encoded_request = await asyncio.gather(
            self.get_model_file(task, payment_id),
            self.tasks.get_task_file(task.buyer_id, task.task_id),
            self.tasks.get_request(task),
        )
        return await self.workers.run_urgent(
            measure_model, model_file, task_file, encoded_request, schema
        )


def measure_model(
    model_file: bytes, task_file: FilePath, encoded_request: bytes, schema: Schema
) -> tuple[float, bytes]:
    """Return the gain of a model with the task's labels, and its class for each validation row."""
    model, task = decode_model(model_file), worker_state.load_task(task_file)
    request = decode_record(encoded_request, TaskRequest)
    data = decode_task(request, schema.input_width, schema.class_names)[0]
    features = data.validation_features[np.argsort(data.validation_labels, kind="stable")]
    probabilities = compute_softmax(model.compute_logits(features))
    predictions = probabilities.argmax(axis=0).astype(np.uint8).tobytes()
    return task.scorer.compute_score(probabilities) - task.baseline_score, predictions


def _rename_groups(
    model_file: bytes, model_groups: Mapping[str, list[str]], groups: Mapping[str, list[str]]
) -> bytes:
    """Give a model the names and the output order of `groups`, an equal partition."""
    model, names = decode_model(model_file), tuple(groups)
    classes_by_key = {normalize_label(name): classes for name, classes in model_groups.items()}
    output_classes = [classes_by_key[normalize_label(name)] for name in model.class_names]
    order = [output_classes.index(groups[name]) for name in names]
    *hidden_layers, (weights, biases) = model.layers
    layers = (*hidden_layers, (weights[:, order], biases[order]))
    return encode_model(ExportedModel(names, layers, model.feature_names))
