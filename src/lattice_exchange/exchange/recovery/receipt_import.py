"""Imports signed receipts of payments that the store has lost."""

import json
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.parties.buyer_stores import BuyerStores
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.settlement.receipt_copies import ReceiptCopies, is_receipt_lost
from lattice_exchange.exchange.settlement.sold_documents import build_quote_key
from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.ledger.committer import Committer
from lattice_exchange.ledger.keys import PAYMENT_PREFIX
from lattice_exchange.ledger.payment_rules import HoldPayment
from lattice_exchange.ledger.reader import MAX_PAGE_SIZE, LedgerReader
from lattice_exchange.ledger.receipt_rules import ImportReceipt
from lattice_exchange.ledger.types import JournalPosition, Payment, PaymentLine, PaymentStatus
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.config_files import read_config_file
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.base import Store


class ImportResult(msgspec.Struct, frozen=True):
    """What became of one receipt."""

    payment_id: str
    buyer_id: str
    status: str
    amount_cents: int
    outcome: Literal["imported", "already_present", "refused"]
    message: str | None = None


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


def read_node_receipts(config_file: Path) -> list[Receipt]:
    """Return the receipts that the node of `config_file` has kept, if it is on this machine."""
    if "data_directory" not in read_config_file(config_file, dict[str, object]):
        return []
    if not Path((config := load_config(config_file)).data_directory).exists():
        return []
    verifier = DocumentVerifier.read_files(KeyFiles.locate_files(config))
    return ReceiptCopies(config.data_directory, verifier).list_receipts()


async def find_lost_receipts(store: Store, receipts: Sequence[Receipt]) -> list[Receipt]:
    """Return those of `receipts` whose final states the ledger in `store` lacks."""
    lost = []
    for start in range(0, len(receipts), MAX_PAGE_SIZE):
        page = {PAYMENT_PREFIX + x.payment_id: x for x in receipts[start : start + MAX_PAGE_SIZE]}
        payments = {key: item.decode(Payment) for key, item in (await store.get_many(page)).items()}
        lost += [item for key, item in page.items() if is_receipt_lost(item, payments.get(key))]
    return lost


def _select_signed_documents(content: object) -> list[SignedDocument]:
    """`content` is a payment, a receipt or a list of them. A held payment has no receipt."""
    items = content if isinstance(content, list) else [content]
    receipts = [item.get("receipt", item) if isinstance(item, dict) else item for item in items]
    return msgspec.convert([item for item in receipts if item is not None], list[SignedDocument])


class ReceiptImporter:
    """Writes to `stores` by name, of which the ledger's has an empty one."""

    def __init__(self, stores: Mapping[str, Store]) -> None:
        store = stores[""]
        self._committer = Committer(store, store.read_time)
        self._reader = LedgerReader(store)
        self._purchases = PurchaseStore(store)
        self._get_buyer_store = BuyerStores(store, stores, Directory(store, "")).get_store
        self._tasks = TaskStore(self._get_buyer_store, purge_delay_seconds=0)

    async def import_receipts(self, receipts: Iterable[Receipt]) -> list[ImportResult]:
        """Apply verified `receipts` in their original order. A refusal affects no other one."""
        ordered = sorted(receipts, key=lambda receipt: receipt.journal_sequence)
        return [await self._import_receipt(receipt) for receipt in ordered]

    async def _import_receipt(self, receipt: Receipt) -> ImportResult:
        fields = (receipt.payment_id, receipt.buyer_id, receipt.status, receipt.amount_cents)
        payment = await self._reader.get_payment(receipt.payment_id)
        is_settled = payment is not None and payment.status is PaymentStatus.SETTLED
        needs_delivery = receipt.status == "settled" and not is_settled
        task_id = await self._prepare_delivery(receipt) if needs_delivery else None
        command = _build_command(receipt, task_id, await self._get_quoted_credits(receipt))
        try:
            is_new = await self._committer.submit_command(command)
        except LatticeError as error:
            if error.code is not ErrorCode.INSUFFICIENT_FUNDS:
                raise
            remedy = "repeat the lost deposit, or deposit the difference if none was lost"
            return ImportResult(*fields, "refused", f"{error.message}; {remedy}")
        return ImportResult(*fields, "imported" if is_new else "already_present")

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

    async def _prepare_delivery(self, receipt: Receipt) -> str | None:
        """Retain what a delivery needs and return its task ID, or None if some of it is lost."""
        buyer_store = await self._get_buyer_store(receipt.buyer_id)
        quote_key = build_quote_key(receipt.buyer_id, receipt.quote_id)
        if (purchase := await self._purchases.find_purchase(receipt.payment_id)) is None:
            if (signed_quote := await buyer_store.get_object(quote_key, SignedDocument)) is None:
                return None
            purchase = Purchase(signed_quote, needs_outcome_audit=False)
        quote = purchase.decode_quote()
        try:
            await self._tasks.retain_task(quote.buyer_id, quote.task_id)
        except LatticeError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            return None
        await buyer_store.put_object(quote_key, purchase.signed_quote)
        await self._purchases.create_purchase(receipt.payment_id, purchase, quote)
        await self._purchases.confirm_purchase(receipt.payment_id, audit_ids={})
        return quote.task_id


def _build_command(receipt: Receipt, task_id: str | None, credits: dict[str, int]) -> ImportReceipt:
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
        hold, PaymentStatus(receipt.status), position, is_credit_signed, receipt.key_charge or None
    )
