"""What a buyer reads about a purchase: its delivery, the model and its provenance."""

from dataclasses import dataclass

from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.settlement.model_objects import read_model
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.training.runner import PilotRunner
from lattice_exchange.ledger.types import Payment, PaymentStatus
from lattice_exchange.protocol.api_payments import (
    AuditedSeller,
    Delivery,
    DeliveryStatus,
    Provenance,
)
from lattice_exchange.protocol.api_quotes import add_gain
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store
from lattice_exchange.store.groups.group_store import GroupStore


@dataclass(kw_only=True)
class DeliveryReader:
    """Reads only stored data, so any node answers for any payment."""

    store: Store
    groups: GroupStore
    schemas: SchemaRegistry
    runner: PilotRunner

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)

    async def get_delivery(self, payment: Payment) -> Delivery:
        """Return the progress of delivery. It is final once the ledger has released the funds."""
        purchase = await self._purchases.get_purchase(_require_delivery(payment).payment_id)
        quote, job = purchase.decode_quote(), purchase.job
        result = purchase.result if payment.is_released else None
        breakdown = result if quote.has_delivered_breakdown else None
        return Delivery(
            payment_id=payment.payment_id,
            status=_get_delivery_status(payment, purchase),
            predicted_gain=quote.predicted_gain,
            deliverable_gain=quote.deliverable_gain,
            priced_gain=quote.priced_gain,
            realized_gain=None if result is None else result.realized_gain,
            realized_score=None
            if result is None
            else add_gain(quote.get_delivered_baseline_score(), result.realized_gain),
            realized_class_gains={} if breakdown is None else breakdown.class_gains,
            realized_group_gains={} if breakdown is None else breakdown.group_gains,
            model_source=None if result is None else result.model_source,
            refunded_cents=payment.refunded_cents,
            completed_round_count=await self.runner.count_completed_rounds(job) if job else 0,
            round_count=job.plan.round_count if job else 0,
            offered_gain=quote.offered_gain,
            free_gain=(result and result.free_gain) or quote.free_gain,
        )

    async def export_model(self, payment: Payment) -> bytes:
        """Return the delivered model in the format of `models.export`."""
        payment_id = _require_delivery(payment).payment_id
        if not payment.is_released:  # Until then, a restore could replace a stored model.
            raise _build_undelivered_error(payment_id)
        if (purchase := await self._purchases.get_purchase(payment_id)).is_failed:
            raise _build_failure_error(payment_id)
        return await read_model(self.groups, payment_id, purchase.group_ids)

    async def get_provenance(self, payment: Payment) -> Provenance:
        """Describe the delivered model, or raise `not_found`."""
        purchase = await self._purchases.get_purchase(_require_delivery(payment).payment_id)
        await self.load_schema(purchase)
        return self.build_provenance(payment, purchase)

    async def load_schema(self, purchase: Purchase) -> None:
        """Load the schema that `build_provenance` needs for `purchase`."""
        await self.schemas.wait_for_schema(purchase.decode_quote().get_schema_version())

    def build_provenance(self, payment: Payment, purchase: Purchase) -> Provenance:
        """Like `get_provenance`, after `load_schema`."""
        if purchase.is_failed:
            raise _build_failure_error(payment.payment_id)
        if purchase.result is None or not payment.is_released:
            raise _build_undelivered_error(payment.payment_id)
        if not purchase.audit_ids or purchase.model_sha256 is None:
            message = (
                f"the audits of {payment.payment_id} are not recorded: it settled before release "
                "0.4.0, or was recovered from its receipt"
            )
            raise LatticeError(ErrorCode.NOT_FOUND, message)
        quote, source = purchase.decode_quote(), purchase.result.model_source
        schema = self.schemas.get_schema(quote.get_schema_version())
        sellers = [
            AuditedSeller(x.seller_id, x.commitment_id, purchase.audit_ids[x.seller_id])
            for x in quote.lines
        ]
        return Provenance(
            payment_id=payment.payment_id,
            quote_id=payment.quote_id,
            buyer_id=payment.buyer_id,
            task_id=quote.task_id,
            delivered_at=payment.delivered_at,
            model_sha256=purchase.model_sha256,
            model_source=source,
            encoder=schema.encoder,
            encoder_version=schema.encoder_version,
            sellers=[] if source == "free_alternative" else sellers,
            journal_hash=payment.signed_position.journal_hash,
        )


def _get_delivery_status(payment: Payment, purchase: Purchase) -> DeliveryStatus:
    if payment.is_released:
        return "failed" if purchase.is_failed else "delivered"
    is_training = purchase.job is not None and payment.status is PaymentStatus.SETTLED
    return "training" if is_training else "pending"


def _build_failure_error(payment_id: str) -> LatticeError:
    message = f"the model of {payment_id} could not be built and is refunded"
    return LatticeError(ErrorCode.NOT_FOUND, message)


def _build_undelivered_error(payment_id: str) -> LatticeError:
    return LatticeError(ErrorCode.NOT_FOUND, f"the model of {payment_id} is not delivered yet")


def _require_delivery(payment: Payment) -> Payment:
    if payment.status is PaymentStatus.VOIDED:
        raise LatticeError(
            ErrorCode.NOT_FOUND, f"payment {payment.payment_id} was voided and has no delivery"
        )
    if payment.is_purchase_lost:
        raise LatticeError(
            ErrorCode.NOT_FOUND,
            f"payment {payment.payment_id} was imported from its receipt, and its model is lost; "
            "create the task again and request a quote, which counts the payment as credit",
        )
    return payment
