"""One payment, from a signed quote to credited sellers or a returned escrow.

Every step is idempotent, and the ledger decides each payment's final state exactly once. Any node
can therefore drive any held payment from the top, also while another node is still driving it.
"""

import asyncio
import time

from prometheus_client import Counter

from lattice_exchange.exchange.audits.outcome import OutcomeAuditor
from lattice_exchange.exchange.audits.possession import AUDIT_FAILED_REASON, PossessionAuditor
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.sellers.relay_messages import AuditRequest
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.ledger.types import Payment, PaymentLine, PaymentStatus, derive_payment_id
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import verify_document

_POLL_INTERVAL_SECONDS = 0.2
_VOID_REASONS = {
    "failed": AUDIT_FAILED_REASON,
    "replaced": "commitment_replaced",
    "silent": "audit_timeout",
}


class PaymentService:
    """Holds payments and drives them to their final state."""

    def __init__(
        self,
        node: NodeContext,
        possession_auditor: PossessionAuditor,
        outcome_auditor: OutcomeAuditor,
        deliveries: DeliveryService,
    ) -> None:
        self._node = node
        self._possession_auditor = possession_auditor
        self._outcome_auditor = outcome_auditor
        self._deliveries = deliveries
        self._purchases = PurchaseStore(node.store)
        self._settlements: KeyedTasks[None] = KeyedTasks("settlement")
        self._outcome_counter = Counter(
            "lattice_settlements",
            "Payments that this node drove to their end, by void reason or `settled`.",
            ["outcome"],
            registry=node.metrics.registry,
        )

    async def create_payment(self, buyer_id: str, request: PaymentRequest) -> Payment:
        """Hold the price of a quote and start its settlement, or return its existing payment.

        Raises:
            LatticeError: A refusal, or `outcome_unknown`: repeat the request with the same key.
        """
        quote = verify_document(request.quote, Quote, self._node.signer.public_key)
        if quote.buyer_id != buyer_id:
            raise LatticeError(ErrorCode.FORBIDDEN, f"quote {quote.quote_id} is another buyer's")
        if not quote.lines:
            raise LatticeError(ErrorCode.INVALID_REQUEST, f"quote {quote.quote_id} sells nothing")
        # Stored first, so that a node that finds the hold after a crash also finds its quote.
        purchase = Purchase(request.quote, self._outcome_auditor.draw_selection(quote))
        await self._purchases.create_purchase(derive_payment_id(quote.quote_id), purchase, quote)
        payment = await self._node.ledger.hold_payment(
            buyer_id=buyer_id,
            idempotency_key=request.idempotency_key,
            quote_id=quote.quote_id,
            quote_expires_at=quote.expires_at,
            amount_cents=quote.price_cents,
            lines=[PaymentLine(x.seller_id, x.commitment_id, x.amount_cents) for x in quote.lines],
            hold_seconds=self._node.config.market.hold_seconds,
        )
        if payment.status is PaymentStatus.HELD:
            self.start_settlement(payment)
        return payment

    def start_settlement(self, payment: Payment) -> None:
        """Drive the held `payment` in the background, unless this node already does."""
        self._settlements.start_task(payment.payment_id, self._run_settlement, payment)

    async def wait_until_final(self, payment: Payment, wait_seconds: float) -> Payment:
        """Return `payment` once it is settled or voided, or as it stands after `wait_seconds`."""
        deadline = time.monotonic() + wait_seconds
        while (
            payment.status is PaymentStatus.HELD and (remaining := deadline - time.monotonic()) > 0
        ):
            if (settlement := self._settlements.get_task(payment.payment_id)) is None:
                await asyncio.sleep(min(remaining, _POLL_INTERVAL_SECONDS))
            else:
                await asyncio.wait([settlement], timeout=min(remaining, 5 * _POLL_INTERVAL_SECONDS))
            payment = await self._node.ledger.get_payment(payment.payment_id) or payment
        return payment

    async def void_party_payments(self, party_id: str) -> None:
        """Void the held payments of a buyer or seller whose account has just been suspended."""
        ledger = self._node.ledger
        await asyncio.gather(
            *(
                ledger.void_payment(payment.payment_id, ErrorCode.ACCOUNT_SUSPENDED)
                for payment in await ledger.list_held_payments()
                if party_id in (payment.buyer_id, *(line.seller_id for line in payment.lines))
            )
        )

    async def close(self) -> None:
        """Stop driving payments, which another node resumes."""
        await self._settlements.close()

    async def _run_settlement(self, payment: Payment) -> None:
        payment = await self._settle_payment(payment)
        self._outcome_counter.labels(payment.void_reason or payment.status).inc()

    async def _settle_payment(self, payment: Payment) -> Payment:
        ledger, payment_id = self._node.ledger, payment.payment_id
        void_reason = await self._audit_possession(payment) or self._check_approval(payment)
        if void_reason is not None:
            return await ledger.void_payment(payment_id, void_reason)

        purchase = await self._purchases.get_purchase(payment_id)
        if not purchase.is_confirmed:
            quote = purchase.decode_quote()
            if purchase.needs_outcome_audit:
                void_reason = await self._outcome_auditor.audit_purchase(payment, quote)
                if void_reason is not None:
                    return await ledger.void_payment(payment_id, void_reason)
            await self._node.quotes.retain_quote(purchase.signed_quote)
            job = await self._deliveries.plan_job(payment_id, quote)
            purchase = await self._purchases.confirm_purchase(payment_id, job)
        await self._deliveries.reserve_budgets(purchase)

        # The ledger checks the commitments again, and voids the payment if one was replaced.
        payment = await ledger.settle_payment(payment_id, [x.commitment_id for x in payment.lines])
        if payment.status is PaymentStatus.SETTLED:
            self._deliveries.start_delivery(payment)
        else:
            await self._deliveries.cancel_job(purchase)
        return payment

    def _check_approval(self, payment: Payment) -> str | None:
        """Return a void reason if a clinic has withdrawn its approval since the quote."""
        has_declined = self._node.presence.has_declined_buyer
        is_declined = any(has_declined(line.seller_id, payment.buyer_id) for line in payment.lines)
        return "buyer_not_approved" if is_declined else None

    async def _audit_possession(self, payment: Payment) -> str | None:
        """Audit all sellers at once, and return the void reason of the first that does not pass."""
        audits = [
            asyncio.create_task(
                self._possession_auditor.audit_for_payment(
                    AuditRequest(line.seller_id, line.commitment_id, payment.hold_sequence)
                )
            )
            for line in payment.lines
        ]
        try:
            for audit in asyncio.as_completed(audits):
                if (outcome := await audit) != "passed":
                    return _VOID_REASONS[outcome]
            return None
        finally:
            for audit in audits:
                audit.cancel()
            await asyncio.gather(*audits, return_exceptions=True)
