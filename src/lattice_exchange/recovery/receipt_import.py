"""Imports signed receipts of payments that the store has lost."""

import json
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.settlement.refunds import compute_final_refunds
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.exchange.tasks.task_store import LOST_PREFIX, TaskStore, build_task_key
from lattice_exchange.ledger.committer import Committer
from lattice_exchange.ledger.keys import PAYMENT_PREFIX
from lattice_exchange.ledger.payment_rules import HoldPayment, ReleaseCredits
from lattice_exchange.ledger.reader import MAX_PAGE_SIZE, LedgerReader
from lattice_exchange.ledger.receipt_rules import ImportReceipt
from lattice_exchange.ledger.types import JournalPosition, Payment, PaymentLine, PaymentStatus
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.recovery.sold_documents import build_quote_key
from lattice_exchange.store.base import Store

_Outcome = Literal["imported", "already_present", "refused"]
_LostData = Literal["task", "model"]


class ImportResult(msgspec.Struct, frozen=True):
    """What became of one receipt.

    Attributes:
        lost_data: What the payment has bought, and the store lacks.
    """

    payment_id: str
    buyer_id: str
    status: str
    amount_cents: int
    outcome: _Outcome
    message: str | None = None
    lost_data: _LostData | None = None


class PaymentEvidence(NamedTuple):
    """What no receipt has. `purchase` is already stored."""

    purchase: Purchase | None = None
    delivered_at: float | None = None
    idempotency_key: str | None = None


def iterate_receipts(paths: Iterable[Path], verifier: DocumentVerifier) -> Iterator[Receipt]:
    """Yield the verified receipts in JSON files, and in the JSON files of directories."""
    for path in paths:
        for file in sorted(path.glob("*.json")) if path.is_dir() else [path]:
            try:
                # Unlike msgspec, `json` reads the UTF-16 that a redirection in PowerShell writes.
                for signed in _select_signed_documents(json.loads(file.read_bytes())):
                    yield verifier.verify_untrusted(signed, Receipt)
            except LatticeError as error:
                raise LatticeError(error.code, f"{file}: {error.message}") from error
            except (ValueError, RecursionError) as error:
                message = f"{file} holds no signed receipt: {error}"
                raise LatticeError(ErrorCode.INVALID_FILE, message) from error


async def find_lost_receipts(store: Store, receipts: Sequence[Receipt]) -> list[Receipt]:
    """Return those of `receipts` whose final states the ledger in `store` lacks."""
    pairs = _iterate_payments(store, receipts)
    return [receipt async for receipt, payment in pairs if _is_receipt_lost(receipt, payment)]


def _is_receipt_lost(receipt: Receipt, payment: Payment | None) -> bool:
    return payment is None or payment.status not in (receipt.status, "settled")


async def _iterate_payments(
    store: Store, receipts: Sequence[Receipt]
) -> AsyncIterator[tuple[Receipt, Payment | None]]:
    for start in range(0, len(receipts), MAX_PAGE_SIZE):
        page = receipts[start : start + MAX_PAGE_SIZE]
        documents = await store.get_many({PAYMENT_PREFIX + x.payment_id for x in page})
        for receipt in page:
            document = documents.get(PAYMENT_PREFIX + receipt.payment_id)
            yield receipt, None if document is None else document.decode(Payment)


def _build_result(
    receipt: Receipt,
    outcome: _Outcome,
    message: str | None = None,
    lost_data: _LostData | None = None,
) -> ImportResult:
    fields = (receipt.payment_id, receipt.buyer_id, receipt.status, receipt.amount_cents)
    return ImportResult(*fields, outcome, message, lost_data)


def _select_signed_documents(content: object) -> list[SignedDocument]:
    """`content` is a payment, a receipt or a list of them. A held payment has no receipt."""
    items = content if isinstance(content, list) else [content]
    receipts = [item.get("receipt", item) if isinstance(item, dict) else item for item in items]
    return msgspec.convert([item for item in receipts if item is not None], list[SignedDocument])


class ReceiptImporter:
    """Writes to `store`.

    Attributes:
        problems: One for each piece of further evidence that could not be applied.
    """

    def __init__(self, store: Store) -> None:
        self.problems: list[str] = []
        self._store = store
        self._committer = Committer(store, store.read_time)
        self._reader = LedgerReader(store)
        self._purchases = PurchaseStore(store)
        self._tasks = TaskStore(store, purge_delay_seconds=0)

    async def import_receipts(self, receipts: Iterable[Receipt]) -> list[ImportResult]:
        """Apply verified `receipts` in their original order. A refusal affects no other one."""
        ordered = sorted(receipts, key=lambda receipt: receipt.journal_sequence)
        results = []
        async for receipt, payment in _iterate_payments(self._store, ordered):
            if payment is not None and payment.is_released:
                await self.check_released_payment(payment)
            elif payment is None or not payment.status == receipt.status == "voided":
                results.append(await self._import_receipt(receipt))
                continue
            lost_data = await self._find_lost_data(payment)
            results.append(_build_result(receipt, "already_present", lost_data=lost_data))
        return results

    async def _import_receipt(self, receipt: Receipt) -> ImportResult:
        payment = await self._reader.get_payment(receipt.payment_id)
        is_settled = payment is not None and payment.status is PaymentStatus.SETTLED
        needs_release = receipt.status == "settled" and not (payment and payment.is_released)
        copy, delivered_at, key = await self.find_evidence(receipt, needs_purchase=needs_release)
        needs_delivery = needs_release and not is_settled
        task_id = await self._prepare_delivery(receipt, copy) if needs_delivery else None
        refunds = compute_final_refunds(copy) if copy is not None and copy.is_final else None
        command = _build_command(receipt, task_id, await self._get_quoted_credits(receipt), refunds)
        command = msgspec.structs.replace(command, delivered_at=delivered_at, idempotency_key=key)
        try:
            is_new = await self._committer.submit_command(command)
        except LatticeError as error:
            if error.code is not ErrorCode.INSUFFICIENT_FUNDS:
                raise
            remedy = (
                "repeat the lost deposit with its original key, or deposit the difference if none "
                "was lost"
            )
            return _build_result(receipt, "refused", f"{error.message}; {remedy}")
        if refunds is not None:  # The store may have had the settlement without its release.
            release = ReleaseCredits(receipt.payment_id, refunds, delivered_at=delivered_at)
            await self._committer.submit_command(release)
            is_new = True
        lost_data = await self._find_lost_data(await self._reader.get_payment(receipt.payment_id))
        outcome: _Outcome = "imported" if is_new else "already_present"
        return _build_result(receipt, outcome, lost_data=lost_data)

    async def _find_lost_data(self, payment: Payment | None) -> _LostData | None:
        """Read it from the store, so that the repeat of an interrupted import reports it too."""
        if not (payment and payment.imported_receipt and payment.status is PaymentStatus.SETTLED):
            return None
        if payment.task_id is None:
            return "model"
        task_key = build_task_key(payment.buyer_id, payment.task_id)
        if await self._store.get_document(task_key) is not None:
            return None
        return "task" if payment.is_released else "model"  # No model is built without its task.

    async def find_evidence(self, receipt: Receipt, *, needs_purchase: bool) -> PaymentEvidence:
        """Store and return what else is known of a payment. A receipt alone has nothing."""
        return PaymentEvidence()

    async def check_released_payment(self, payment: Payment) -> None:
        """Add to `problems` if other evidence contradicts a payment that can no longer change."""

    async def _get_quoted_credits(self, receipt: Receipt) -> dict[str, int]:
        """A receipt without `credits` adds to the payments of releases before 0.4.0 alone."""
        if receipt.credits is not msgspec.UNSET:
            return receipt.credits
        credits: Counter[str] = Counter()
        cursor = None
        while True:
            page = await self._reader.list_payments(receipt.buyer_id, cursor=cursor)
            for payment in page.items:
                if not payment.is_credit_signed:
                    credits.update(payment.earned_cents)
                    if payment.imported_receipt is not None:  # A later payment has paid its refund.
                        credits.update(payment.refunds)
            if (cursor := page.next_cursor) is None:
                return {line.seller_id: credits[line.seller_id] for line in receipt.lines}

    async def _prepare_delivery(self, receipt: Receipt, copy: Purchase | None) -> str | None:
        """Retain what a delivery needs and return its task ID, or None if some of it is lost.

        With a `copy` of the purchase the task may be lost, because the model may survive.
        """
        quote_key = build_quote_key(receipt.buyer_id, receipt.quote_id)
        if (purchase := await self._purchases.find_purchase(receipt.payment_id)) is None:
            if (signed_quote := await self._store.get_object(quote_key, SignedDocument)) is None:
                return None
            purchase = Purchase(signed_quote, needs_outcome_audit=False)
        quote = purchase.decode_quote()
        try:
            await self._tasks.retain_task(quote.buyer_id, quote.task_id)
        except LatticeError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            if copy is None:
                return None
            task_key = build_task_key(quote.buyer_id, quote.task_id)
            await self._store.put_document(LOST_PREFIX + task_key, b"")
        await self._store.put_object(quote_key, purchase.signed_quote)
        await self._purchases.create_purchase(receipt.payment_id, purchase, quote)
        await self._purchases.confirm_purchase(receipt.payment_id, audit_ids={})
        return quote.task_id


def _build_command(
    receipt: Receipt, task_id: str | None, credits: dict[str, int], refunds: dict[str, int] | None
) -> ImportReceipt:
    hold = HoldPayment(
        buyer_id=receipt.buyer_id,
        idempotency_key=receipt.payment_id,
        quote_id=receipt.quote_id,
        quote_expires_at=0.0,
        amount_cents=receipt.amount_cents,
        lines=tuple(
            PaymentLine(x.seller_id, x.commitment_id, x.amount_cents) for x in receipt.lines
        ),
        hold_seconds=0.0,
        task_id=task_id,
        credits=credits,
    )
    position = JournalPosition(
        receipt.journal_sequence,
        receipt.journal_hash,
        receipt.replica_count,
        quorum_size=receipt.quorum_size or 0,
        is_quorum_signed=receipt.quorum_size is not msgspec.UNSET,
    )
    is_credit_signed = receipt.credits is not msgspec.UNSET
    return ImportReceipt(
        hold,
        PaymentStatus(receipt.status),
        position,
        is_credit_signed,
        receipt.key_charge or None,
        refunds,
    )
