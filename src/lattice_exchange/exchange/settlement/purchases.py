"""What the exchange stores about a purchase beside its payment in the ledger."""

from collections.abc import Callable

import msgspec
from cachetools import LRUCache

from lattice_exchange.exchange.market.sold_evidence import SoldEvidence
from lattice_exchange.exchange.settlement.model_objects import StoredModel
from lattice_exchange.exchange.training.runner import PilotJob
from lattice_exchange.protocol.api_payments import ModelSource
from lattice_exchange.protocol.api_quotes import DeliveredGain, Quote, add_gain
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.later_releases import encode_update
from lattice_exchange.protocol.signatures import SignedDocument, decode_document
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.groups.updates import GroupUpdate

# An unconfirmed purchase outlives any hold that its quote can still get by this much.
_UNCONFIRMED_RETENTION_SECONDS = 7 * 86_400
MAX_BUILD_FAILURE_COUNT = 5
_MAX_CACHED_PURCHASE_COUNT = 2_048


class DeliveryResult(msgspec.Struct, frozen=True):
    """The delivered model's gain on the task, and the cents that each seller returns.

    Attributes:
        free_gain: The gain beyond which `realized_gain` earns the price.
    """

    model_source: ModelSource
    realized_gain: float
    refunds: dict[str, int]
    free_gain: float | None = None
    class_gains: dict[str, DeliveredGain] = {}
    group_gains: dict[str, DeliveredGain] = {}


class Purchase(msgspec.Struct, frozen=True):
    """Written before the hold, confirmed before the payout, and completed at delivery.

    Attributes:
        needs_outcome_audit: Drawn once, so that a retry is not a second draw.
        is_confirmed: Whether the audits have passed and `job` has been decided.
        audit_ids: By seller ID, the possession audit that a confirmed purchase has passed.
        job: The training job, if the purchase gets one.
        build_failure_count: Model builds that failed for a reason other than an outage.
        is_failed: Whether delivery was abandoned. It excludes a `result`.
        model_sha256: Identifies the model file of `result`.
        group_ids: The group that holds that file.
        evidence: What the model is built from, if a migration has resolved that. Otherwise the
            quote's lines name it.
    """

    signed_quote: SignedDocument
    needs_outcome_audit: bool
    is_confirmed: bool = False
    job: PilotJob | None = None
    result: DeliveryResult | None = None
    build_failure_count: int = 0
    is_failed: bool = False
    model_sha256: str | None = None
    evidence: tuple[SoldEvidence, ...] = ()
    audit_ids: dict[str, str] = {}
    group_ids: tuple[str, ...] = ()
    format_version: int = 1

    @property
    def is_final(self) -> bool:
        """Whether delivery has succeeded or was abandoned."""
        return self.result is not None or self.is_failed

    def decode_quote(self) -> Quote:
        """Return the quote, verified before it was stored, with the pilots of `evidence`."""
        quote = decode_document(self.signed_quote, Quote)
        pilot_ids = {seller.seller_id: seller.pilot_ids for seller in self.evidence}
        lines = [
            msgspec.structs.replace(x, pilot_ids=pilot_ids.get(x.seller_id, x.pilot_ids))
            for x in quote.lines
        ]
        return msgspec.structs.replace(quote, lines=lines)


class PurchaseStore:
    """Purchases by payment ID. Each step is taken once: a later writer gets the first's value."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._final_purchases: LRUCache[str, Purchase] = LRUCache(_MAX_CACHED_PURCHASE_COUNT)

    async def create_purchase(self, payment_id: str, purchase: Purchase, quote: Quote) -> Purchase:
        """Store `purchase` unless the payment has one. It is purged if it is never confirmed."""
        is_created = await self._store.put_if_absent(
            _build_key(payment_id),
            msgspec.msgpack.encode(purchase),
            expires_at=quote.expires_at + _UNCONFIRMED_RETENTION_SECONDS,
        )
        return purchase if is_created else await self.get_purchase(payment_id)

    async def find_purchase(self, payment_id: str) -> Purchase | None:
        """Return the purchase of a payment, or None if it was purged."""
        if (cached := self._final_purchases.get(payment_id)) is not None:
            return cached
        purchase = await self._store.get_object(_build_key(payment_id), Purchase)
        if purchase is not None and purchase.is_final:
            self._final_purchases[payment_id] = purchase
        return purchase

    async def find_quote(self, payment_id: str) -> Quote | None:
        """Return the quote of a payment, or None if its purchase was purged."""
        purchase = await self.find_purchase(payment_id)
        return purchase.decode_quote() if purchase else None

    async def get_purchase(self, payment_id: str) -> Purchase:
        """Return the purchase of a held or settled payment. A final one never changes."""
        return _require_purchase(payment_id, await self.find_purchase(payment_id))

    async def record_job(self, payment_id: str, job: PilotJob) -> Purchase:
        """Give the purchase its training job, unless it has one or is confirmed."""

        def add_job(stored: Purchase | None) -> Purchase:
            purchase = _require_purchase(payment_id, stored)
            if purchase.is_confirmed or purchase.job is not None:
                return purchase
            return msgspec.structs.replace(purchase, job=job)

        return await self._store.update_object(_build_key(payment_id), Purchase, add_job)

    async def record_evidence(self, payment_id: str, evidence: tuple[SoldEvidence, ...]) -> None:
        """Set what the model of the purchase is built from."""

        def set_evidence(stored: Purchase | None) -> Purchase:
            return msgspec.structs.replace(_require_purchase(payment_id, stored), evidence=evidence)

        await self._store.update_object(_build_key(payment_id), Purchase, set_evidence)

    async def confirm_purchase(self, payment_id: str, audit_ids: dict[str, str]) -> Purchase:
        """Record that the audits have passed, which makes the purchase permanent."""

        def mark_confirmed(stored: Purchase | None) -> Purchase:
            purchase = _require_purchase(payment_id, stored)
            return msgspec.structs.replace(
                purchase, is_confirmed=True, audit_ids=purchase.audit_ids or audit_ids
            )

        return await self._store.update_object(_build_key(payment_id), Purchase, mark_confirmed)

    async def record_delivery(
        self, payment_id: str, result: DeliveryResult, model: StoredModel
    ) -> Purchase:
        """Store `result` with its `model`, unless the purchase is already final."""
        await self._raise_purchased_score(await self.get_purchase(payment_id), result)

        def add_result(stored: Purchase | None) -> Purchase | None:
            purchase = _require_purchase(payment_id, stored)
            return None if purchase.is_final else msgspec.structs.replace(purchase, result=result)

        return await self.update_with_model(payment_id, add_result, model)

    async def update_with_model(
        self,
        payment_id: str,
        change: Callable[[Purchase | None], Purchase | None],
        model: StoredModel | None,
    ) -> Purchase:
        """Store `change(stored)` permanently with `model`, unless it is None. Return the winner."""
        key, group_ids = _build_key(payment_id), (model.group_id,) if model else ()
        while True:
            update = GroupUpdate(self._store)
            document = (await update.read_documents([key], group_ids=group_ids)).get(key)
            stored = None if document is None else document.decode(Purchase)
            if (purchase := change(stored)) is None:
                return _require_purchase(payment_id, stored)
            purchase = msgspec.structs.replace(purchase, group_ids=group_ids)
            if model is not None:
                update.add_objects(model.group_id, model.byte_counts)
                update.set_reference(model.group_id, key, None)
                purchase = msgspec.structs.replace(purchase, model_sha256=model.sha256)
            value = encode_update(purchase, None if document is None else document.value)
            if await update.commit_changes([Put(key, value)]):
                return purchase

    async def find_purchased_score(self, buyer_id: str, task_id: str) -> float | None:
        """Return the highest realized score of the buyer's deliveries for a task, if it has any."""
        document = await self._store.get_monotonic(_build_score_key(buyer_id, task_id))
        return document.decode(float) if document else None

    async def record_build_failure(self, payment_id: str) -> Purchase:
        """Count a failed model build, and abandon delivery at `MAX_BUILD_FAILURE_COUNT`."""

        def count_failure(stored: Purchase | None) -> Purchase:
            purchase = _require_purchase(payment_id, stored)
            if purchase.is_final:
                return purchase
            failure_count = purchase.build_failure_count + 1
            is_failed = failure_count >= MAX_BUILD_FAILURE_COUNT
            return msgspec.structs.replace(
                purchase, build_failure_count=failure_count, is_failed=is_failed
            )

        return await self._store.update_object(_build_key(payment_id), Purchase, count_failure)

    async def restore_purchase(
        self, payment_id: str, purchase: Purchase, model: StoredModel | None
    ) -> Purchase:
        """Store the copy of a settled payment's purchase, unless the stored one is final."""
        if purchase.result is not None:
            pending = msgspec.structs.replace(purchase, result=None)
            await self._raise_purchased_score(pending, purchase.result)
        return await self.update_with_model(
            payment_id, lambda x: None if x and x.is_final else purchase, model
        )

    async def _raise_purchased_score(self, purchase: Purchase, result: DeliveryResult) -> None:
        """It precedes the result, so that no crash leaves a delivered model without its score."""
        if not purchase.is_final:
            quote = purchase.decode_quote()
            score = add_gain(quote.get_delivered_baseline_score(), result.realized_gain)
            key = _build_score_key(quote.buyer_id, quote.task_id)
            await self._store.update_object(key, float, lambda stored: max(stored or 0.0, score))


def _require_purchase(payment_id: str, purchase: Purchase | None) -> Purchase:
    if purchase is None:
        raise _build_not_found_error(payment_id)
    return purchase


def _build_not_found_error(payment_id: str) -> LatticeError:
    return LatticeError(ErrorCode.NOT_FOUND, f"payment {payment_id} has no purchase")


def _build_key(payment_id: str) -> str:
    return f"purchase/{payment_id}"


def _build_score_key(buyer_id: str, task_id: str) -> str:
    return f"purchased-score/{buyer_id}/{task_id}"
