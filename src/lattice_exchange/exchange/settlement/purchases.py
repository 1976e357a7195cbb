"""What the exchange stores about a purchase beside its payment in the ledger."""

from typing import Literal

import msgspec

from lattice_exchange.exchange.training.runner import PilotJob
from lattice_exchange.models.network import Architecture
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument, decode_document
from lattice_exchange.store.base import Put, Store

# An unconfirmed purchase outlives any hold that its quote can still get by this much.
_UNCONFIRMED_RETENTION_SECONDS = 7 * 86_400
MAX_BUILD_FAILURE_COUNT = 5

ModelSource = Literal["surrogate", "training_job"]


class PurchasedModel(msgspec.Struct, frozen=True):
    """A model on the market's transformed features. `parameters` are float32 bytes."""

    architecture: Architecture
    parameters: bytes
    format_version: int = 1


class DeliveryResult(msgspec.Struct, frozen=True):
    """The delivered model's gain on the task, and the cents that each seller returns."""

    model_source: ModelSource
    realized_gain: float
    refunds: dict[str, int]


class Purchase(msgspec.Struct, frozen=True):
    """Written before the hold, confirmed before the payout, and completed at delivery.

    Attributes:
        needs_outcome_audit: Drawn once, so that a retry is not a second draw.
        is_confirmed: Whether the audits have passed and `job` has been decided.
        job: The training job, if the purchase gets one.
        build_failure_count: Model builds that failed for a reason other than an outage.
        is_failed: Whether delivery was abandoned. It excludes a `result`.
    """

    signed_quote: SignedDocument
    needs_outcome_audit: bool
    is_confirmed: bool = False
    job: PilotJob | None = None
    result: DeliveryResult | None = None
    build_failure_count: int = 0
    is_failed: bool = False
    format_version: int = 1

    @property
    def is_final(self) -> bool:
        """Whether delivery has succeeded or was abandoned."""
        return self.result is not None or self.is_failed

    def decode_quote(self) -> Quote:
        """Return the quote, whose signature was verified before the purchase was stored."""
        return decode_document(self.signed_quote, Quote)


class PurchaseStore:
    """Purchases by payment ID. Each step is taken once: a later writer gets the first's value."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def create_purchase(self, payment_id: str, purchase: Purchase, quote: Quote) -> Purchase:
        """Store `purchase` unless the payment has one. It is purged if it is never confirmed."""
        is_created = await self._store.put_if_absent(
            _build_key(payment_id),
            msgspec.msgpack.encode(purchase),
            expires_at=quote.expires_at + _UNCONFIRMED_RETENTION_SECONDS,
        )
        return purchase if is_created else await self.get_purchase(payment_id)

    async def get_purchase(self, payment_id: str) -> Purchase:
        """Return the purchase of a held or settled payment."""
        return _require_purchase(
            payment_id, await self._store.get_object(_build_key(payment_id), Purchase)
        )

    async def record_job(self, payment_id: str, job: PilotJob) -> Purchase:
        """Give the purchase its training job, unless it has one or is confirmed."""

        def add_job(stored: Purchase | None) -> Purchase:
            purchase = _require_purchase(payment_id, stored)
            if purchase.is_confirmed or purchase.job is not None:
                return purchase
            return msgspec.structs.replace(purchase, job=job)

        return await self._store.update_object(_build_key(payment_id), Purchase, add_job)

    async def confirm_purchase(self, payment_id: str) -> Purchase:
        """Record that the audits have passed, which makes the purchase permanent."""

        def mark_confirmed(stored: Purchase | None) -> Purchase:
            return msgspec.structs.replace(_require_purchase(payment_id, stored), is_confirmed=True)

        return await self._store.update_object(_build_key(payment_id), Purchase, mark_confirmed)

    async def record_delivery(
        self, payment_id: str, result: DeliveryResult, model: PurchasedModel
    ) -> Purchase:
        """Store `model` and `result` in one write, unless the purchase is already final."""
        key = _build_key(payment_id)
        while True:
            document = await self._store.get_document(key)
            if document is None:
                raise _build_not_found_error(payment_id)
            if (purchase := document.decode(Purchase)).is_final:
                return purchase
            completed = msgspec.structs.replace(purchase, result=result)
            puts = [
                Put(_build_model_key(payment_id), msgspec.msgpack.encode(model)),
                Put(key, msgspec.msgpack.encode(completed)),
            ]
            if await self._store.write_documents(puts, expected_revisions={key: document.revision}):
                return completed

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

    async def get_model(self, payment_id: str) -> PurchasedModel | None:
        """Return the delivered model, or None before delivery."""
        return await self._store.get_object(_build_model_key(payment_id), PurchasedModel)


def _require_purchase(payment_id: str, purchase: Purchase | None) -> Purchase:
    if purchase is None:
        raise _build_not_found_error(payment_id)
    return purchase


def _build_not_found_error(payment_id: str) -> LatticeError:
    return LatticeError(ErrorCode.NOT_FOUND, f"payment {payment_id} has no purchase")


def _build_key(payment_id: str) -> str:
    return f"purchase/{payment_id}"


def _build_model_key(payment_id: str) -> str:
    return f"purchased-model/{payment_id}"
