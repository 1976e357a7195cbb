"""One payment, from a signed quote to credited sellers or a returned escrow.

Every step is idempotent, and the ledger decides each payment's final state exactly once. Any node
can therefore drive any held payment from the top, also while another node is still driving it.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from prometheus_client import Counter

from lattice_exchange.exchange.audits.locks import AUDIT_FAILED_REASON, delist_if_locked
from lattice_exchange.exchange.audits.outcome import OutcomeAuditor
from lattice_exchange.exchange.audits.possession import PossessionAuditor
from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.exchange.errors import RateLimitError, is_shortage
from lattice_exchange.exchange.gateway.presence_feed import PresenceFeed
from lattice_exchange.exchange.gateway.relay_messages import AuditRequest
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.parties.callers import Caller
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.settlement.stall_detector import StallDetector
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.ledger.authorization import Authorization
from lattice_exchange.ledger.credit_rules import FreeDeliveryQuotaError
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import (
    Payment,
    PaymentLine,
    PaymentStatus,
    derive_payment_id,
)
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_payments import PaymentRequest
from lattice_exchange.protocol.api_quotes import QUOTE_FORMAT_VERSION, Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument, decode_document
from lattice_exchange.protocol.text.explanations import describe_no_sale
from lattice_exchange.store.base import Fence, Store
from lattice_exchange.tracing.spans import hold_request, start_span

_POLL_INTERVAL_SECONDS = 0.2
_VOID_REASONS = {
    "failed": AUDIT_FAILED_REASON,
    "replaced": "commitment_replaced",
    "unresponsive": "audit_timeout",
}


class _VoidCause(NamedTuple):
    reason: str
    seller_id: str | None = None


@dataclass(kw_only=True)
class PaymentService:
    """Holds payments and drives them to their final state."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    signer: NodeSigner
    metrics: NodeMetrics
    directory: Directory
    presence_feed: PresenceFeed
    tasks: TaskService
    possession_auditor: PossessionAuditor
    outcome_auditor: OutcomeAuditor
    deliveries: DeliveryService
    retain_quote: Callable[[SignedDocument], Awaitable[None]]
    get_stored_quote: Callable[[str, str], Awaitable[SignedDocument]]

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)
        self._settlements: KeyedTasks[Payment] = KeyedTasks("settlement")
        self._stall_detector = StallDetector()
        self._sweep_fence: Fence | None = None
        # The settlements that have failed for a cause that another node may not have.
        self.shortage_count = 0
        self._outcome_counter = Counter(
            "lattice_settlements",
            "Payments that this node drove to their end, by void reason or `settled`.",
            ["outcome"],
            registry=self.metrics.registry,
        )

    async def create_payment(
        self, buyer_id: str, request: PaymentRequest, caller: Caller | None = None
    ) -> Payment:
        """Hold the price of a quote and start its settlement, or return its existing payment.

        `caller` is by default the buyer's primary key.

        Raises:
            LatticeError: A refusal, or `outcome_unknown`: repeat the request with the same key.
        """
        quote = await self._verify_quote(buyer_id, request.quote)
        if await self.ledger.get_payment(derive_payment_id(quote.quote_id)) is None:
            await self._prepare_purchase(quote, request.quote)
        caller = caller or Caller(self.directory, Identity("buyer", buyer_id))
        key_name = caller.identity.key_name
        lineage = self.directory.keys.list_lineage(caller.identity)

        async def hold_payment(authorization: Authorization) -> Payment:
            return await self.ledger.hold_payment(
                buyer_id=buyer_id,
                idempotency_key=request.idempotency_key,
                quote_id=quote.quote_id,
                quote_expires_at=quote.expires_at,
                amount_cents=quote.price_cents,
                lines=[
                    PaymentLine(line.seller_id, line.commitment_id, line.amount_cents)
                    for line in quote.lines
                ],
                hold_seconds=self.config.hold_seconds,
                task_id=quote.task_id,
                credits=quote.credits,
                free_deliveries_per_day=self.directory.get_quota(buyer_id).free_deliveries_per_day,
                key_name=key_name,
                monthly_limits={key.name: key.monthly_limit_cents for key in lineage},
                authorization=authorization,
            )

        try:
            payment = await caller.commit_command(hold_payment)
        except FreeDeliveryQuotaError as error:
            raise RateLimitError(error.message, error.retry_after_seconds) from None
        if payment.status is PaymentStatus.HELD:
            self.start_settlement(payment)
        return payment

    async def identify_quote(self, signed: SignedDocument) -> Quote:
        """Decode a quote that any key of the market has signed, or that a payment has stored."""
        try:
            return await self.signer.verify_signature(signed, Quote)
        except LatticeError as error:
            if error.code is not ErrorCode.INVALID_SIGNATURE:
                raise
            # A node that release 0.4.0 has provisioned may not know a replaced root.
            claimed = None
            with suppress(ValueError, RecursionError, LatticeError):
                claimed = decode_document(signed, Quote)
            stored = claimed and await self._find_paid_quote(claimed.quote_id)
            if stored and (stored.payload, stored.signature) == (signed.payload, signed.signature):
                return decode_document(stored, Quote)
            raise

    def start_settlement(self, payment: Payment) -> None:
        """Drive the held `payment` in the background, unless this node already does."""
        task = self._settlements.start_task(payment.payment_id, self._run_settlement, payment)
        task.add_done_callback(hold_request())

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
                if settlement.done() and not (settlement.cancelled() or settlement.exception()):
                    return settlement.result()
            payment = await self.ledger.get_payment(payment.payment_id) or payment
        return payment

    async def sweep_payments(self, fence: Fence) -> None:
        """Void expired holds and resume stalled ones. Call it every `SWEEP_INTERVAL_SECONDS`.

        The lease of `fence` only saves duplicate work, because the ledger applies each step once.
        """
        ledger = self.ledger
        held = await ledger.list_held_payments()
        # After a takeover, the payments have already waited for the previous holder's lease.
        stalled = self._stall_detector.find_stalled(held, is_overdue=fence != self._sweep_fence)
        self._sweep_fence = fence
        if stalled:
            await asyncio.gather(*map(self._delist_locked_sellers, stalled))
            expired_ids = {payment.payment_id for payment in await ledger.void_expired_payments()}
            is_paused = (await ledger.get_head()).is_paused
            for payment in stalled:
                if not is_paused and payment.payment_id not in expired_ids:
                    self.start_settlement(payment)
            await asyncio.gather(*map(self.deliveries.cancel_job, expired_ids))
            await asyncio.gather(*map(self._void_if_declined, stalled))

    async def void_payment(
        self, payment_id: str, reason: str, seller_id: str | None = None
    ) -> Payment:
        """Return the escrow and free the sellers' budgets, unless the payment has settled."""
        payment = await self.ledger.void_payment(payment_id, reason, seller_id)
        if payment.status is PaymentStatus.VOIDED:
            await self.deliveries.cancel_job(payment_id)
        return payment

    async def close(self) -> None:
        """Stop driving payments, which another node resumes."""
        await self._settlements.close()

    async def _verify_quote(self, buyer_id: str, signed: SignedDocument) -> Quote:
        """Accept only a quote for `buyer_id`, and one of a former key only if it is stored.

        The ledger returns the payment of an imported receipt, whose quote may be lost.
        """
        await self.signer.refresh_ring()
        quote = await self.identify_quote(signed)
        if quote.buyer_id != buyer_id:
            raise LatticeError(ErrorCode.FORBIDDEN, f"quote {quote.quote_id} is another buyer's")
        try:
            return self.signer.verifier.verify_untrusted(signed, Quote)
        except LatticeError:
            if stored := await self._find_stored_quote(buyer_id, quote.quote_id):
                is_accepted = stored.payload == signed.payload
            else:
                payment = await self.ledger.get_payment(derive_payment_id(quote.quote_id))
                is_accepted = payment is not None and payment.buyer_id == buyer_id
            if not is_accepted:
                raise
            return quote

    async def _prepare_purchase(self, quote: Quote, signed: SignedDocument) -> None:
        """Store the quote first, so that a node that finds the hold after a crash finds it too."""
        if not quote.lines:
            message = f"quote {quote.quote_id} sells nothing. {describe_no_sale(quote)}"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        payment_id = derive_payment_id(quote.quote_id)
        await self._require_delivery_capacity(quote.buyer_id, payment_id)
        if quote.format_version != QUOTE_FORMAT_VERSION:
            message = f"quote {quote.quote_id} predates an upgrade; request a new quote"
            raise LatticeError(ErrorCode.QUOTE_OUTDATED, message)
        await self.tasks.confirm_task(quote.buyer_id, quote.task_id)
        signed = self.signer.key_ring.attach_certificate(signed)
        purchase = Purchase(signed, self.outcome_auditor.draw_selection(quote))
        purchase = await self._purchases.create_purchase(payment_id, purchase, quote)
        if purchase.signed_quote.payload != signed.payload:  # The stored one would be delivered.
            await self._verify_quote(quote.buyer_id, purchase.signed_quote)

    async def _find_paid_quote(self, quote_id: str) -> SignedDocument | None:
        """A refused payment leaves a purchase too, whose quote may be forged."""
        payment_id = derive_payment_id(quote_id)
        if await self.ledger.get_payment(payment_id) is None:
            return None
        purchase = await self._purchases.find_purchase(payment_id)
        return purchase.signed_quote if purchase else None

    async def _find_stored_quote(self, buyer_id: str, quote_id: str) -> SignedDocument | None:
        if paid := await self._find_paid_quote(quote_id):
            return paid
        try:
            return await self.get_stored_quote(buyer_id, quote_id)
        except LatticeError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            return None

    async def _require_delivery_capacity(self, buyer_id: str, payment_id: str) -> None:
        """Refuse a new payment, but never a repeated one, of a buyer with a full backlog."""
        try:
            self.deliveries.require_capacity(buyer_id)
        except RateLimitError:
            if await self.ledger.get_payment(payment_id) is None:
                raise

    async def _delist_locked_sellers(self, payment: Payment) -> None:
        """Finish a lock whose failure an interrupted outcome audit of `payment` has stored."""
        for seller_id in payment.seller_ids:
            await delist_if_locked(self.config, self.store, self.ledger, seller_id)

    async def _void_if_declined(self, payment: Payment) -> None:
        """Return the escrow of a payment that waits for an audit and can no longer settle."""
        quote = await self._purchases.find_quote(payment.payment_id)
        pilot_seller_ids = _list_pilot_seller_ids(quote) if quote else []
        if objection := await self.ledger.find_objection(payment, pilot_seller_ids):
            await self.void_payment(payment.payment_id, *objection)

    async def _run_settlement(self, payment: Payment) -> Payment:
        try:
            with start_span("settlement"):
                payment = await self._settle_payment(payment)
        except Exception as error:
            self.shortage_count += is_shortage(error)
            is_missing = isinstance(error, LatticeError) and error.code is ErrorCode.NOT_FOUND
            if not is_missing or not await self._is_task_lost(payment):
                raise
            payment = await self.void_payment(payment.payment_id, "task_lost")
        self._outcome_counter.labels(payment.void_reason or payment.status).inc()
        return payment

    async def _is_task_lost(self, payment: Payment) -> bool:
        """A signed quote outlives a restore or a deletion, and its task may not."""
        task_id = payment.task_id
        return task_id is not None and await self.tasks.is_task_lost(payment.buyer_id, task_id)

    async def _settle_payment(self, payment: Payment) -> Payment:
        ledger, payment_id = self.ledger, payment.payment_id
        audit_ids: dict[str, str] = {}
        with start_span("settlement.possession_audit"):
            async with start_subtask(self._audit_possession(payment, audit_ids)) as audit:
                purchase = await self.deliveries.reserve_job(payment_id)
                audit_cause = await audit
        cause = (
            audit_cause
            or await self._check_pilots(purchase.decode_quote())
            or await self._audit_outcome(payment, purchase)
            or await self._check_parties(payment)
        )
        if cause is not None:
            await self._delist_locked_sellers(payment)
            return await self.void_payment(payment_id, *cause)

        quote = purchase.decode_quote()
        with start_span("settlement.retention"):
            await asyncio.gather(
                self.retain_quote(purchase.signed_quote),
                self.signer.endorse_document(purchase.signed_quote, Quote),
                self.tasks.retain_task(quote.buyer_id, quote.task_id),
                self._purchases.confirm_purchase(payment_id, audit_ids),
                self.presence_feed.consents.flush_changes(payment.seller_ids),
            )

        # The ledger voids the payment if a commitment was replaced, or a policy excludes it.
        commitment_ids = [line.commitment_id for line in payment.lines]
        with start_span("settlement.payout"):
            payment = await ledger.settle_payment(
                payment_id, commitment_ids, _list_pilot_seller_ids(quote)
            )
        if payment.status is PaymentStatus.SETTLED:
            self.deliveries.start_delivery(payment)
        else:
            await self.deliveries.cancel_job(payment_id)
        return payment

    async def _check_pilots(self, quote: Quote) -> _VoidCause | None:
        """Return a cause if a restore has lost a quoted pilot that its seller lacks too."""
        evidence = self.outcome_auditor.evidence
        deadline = time.monotonic() + self.config.audit_timeout_seconds

        def has_pilots(pilot_ids: Sequence[str]) -> bool:
            entries = map(evidence.get_pilot_entry, pilot_ids)
            return all(entry is not None and entry.has_checkpoints for entry in entries)

        for seller in quote.lines:
            while not has_pilots(pilot_ids := seller.pilot_ids):
                presence = self.presence_feed.view.sellers.get(seller.seller_id)
                is_pending = presence and presence.has_pilots_due and time.monotonic() < deadline
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                await evidence.refresh_index()
                if not (is_pending or has_pilots(pilot_ids)):
                    return _VoidCause("pilots_lost", seller.seller_id)
        return None

    async def _audit_outcome(self, payment: Payment, purchase: Purchase) -> _VoidCause | None:
        """Return a cause if the purchase needs an outcome audit and does not pass it."""
        if purchase.is_confirmed:
            return None
        auditor, quote = self.outcome_auditor, purchase.decode_quote()
        is_drawn = purchase.needs_outcome_audit
        if not (lines := await auditor.select_lines(payment.payment_id, quote, is_drawn=is_drawn)):
            return None
        # The audit spends the sellers' privacy, so it runs only for a payment that can settle.
        if cause := await self._check_parties(payment):
            return cause
        if objection := await self.ledger.find_objection(payment, _list_pilot_seller_ids(quote)):
            return _VoidCause(*objection)
        with start_span("settlement.outcome_audit"):
            failure = await auditor.audit_lines(payment, quote, lines)
        return None if failure is None else _VoidCause(*failure)

    async def _check_parties(self, payment: Payment) -> _VoidCause | None:
        """Return a cause if a party is inactive."""
        await self.directory.refresh_state()
        for seller_id in (None, *payment.seller_ids):
            if self.directory.require_party(seller_id or payment.buyer_id).status != "active":
                return _VoidCause(ErrorCode.ACCOUNT_SUSPENDED, seller_id)
        return None

    async def _audit_possession(
        self, payment: Payment, audit_ids: dict[str, str]
    ) -> _VoidCause | None:
        """Audit all sellers at once, fill `audit_ids`, and return the first that does not pass."""

        async def audit_line(line: PaymentLine) -> _VoidCause | None:
            request = AuditRequest(line.seller_id, line.commitment_id, payment.hold_sequence)
            verdict = await self.possession_auditor.audit_for_payment(request)
            outcome, audit_ids[line.seller_id] = verdict.outcome, verdict.passed_audit_id
            return (
                None if outcome == "passed" else _VoidCause(_VOID_REASONS[outcome], line.seller_id)
            )

        audits = [asyncio.create_task(audit_line(line)) for line in payment.lines]
        try:
            for audit in asyncio.as_completed(audits):
                if cause := await audit:
                    return cause
            return None
        finally:
            for audit in audits:
                audit.cancel()
            await asyncio.gather(*audits, return_exceptions=True)


def _list_pilot_seller_ids(quote: Quote) -> list[str]:
    return [line.seller_id for line in quote.lines if line.pilot_ids]
