"""Imports payments with a node's copies of their keys, quotes, refunds and models."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec

from lattice_exchange.exchange.settlement.model_objects import write_model
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.settlement.refunds import compute_final_refunds
from lattice_exchange.exchange.signing.ring_store import RingStore
from lattice_exchange.ledger.types import Payment
from lattice_exchange.migrations.node_copies.copy_files import (
    KEY_SUFFIX,
    RELEASED_SUFFIX,
    SETTLED_SUFFIX,
    read_copy,
)
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument, hash_payload
from lattice_exchange.recovery.receipt_import import PaymentEvidence, ReceiptImporter
from lattice_exchange.store.groups.group_store import GroupStore


class PurchaseCopy(msgspec.Struct, frozen=True):
    """The content of a file with `SETTLED_SUFFIX` or `RELEASED_SUFFIX`."""

    purchase: Purchase
    model_file: bytes | None
    format_version: int = 1
    delivered_at: float | None = None
    # The quote's signed `Endorsement`, if the key ring of `root_public_key` has one.
    endorsement: SignedDocument | None = None
    root_public_key: bytes = b""


class KeyCopy(msgspec.Struct, frozen=True):
    """The content of a file with `KEY_SUFFIX`."""

    idempotency_key: str
    format_version: int = 1


class ImportedPurchase(NamedTuple):
    """A stored purchase, and the time at which a node's copy says that it was delivered."""

    purchase: Purchase
    delivered_at: float | None


class CopyImporter(ReceiptImporter):
    """Also applies the copies in `node_directories`."""

    def __init__(self, groups: GroupStore, node_directories: Sequence[Path]) -> None:
        super().__init__(groups.store)
        self._groups = groups
        self._node_directories = node_directories

    async def find_evidence(self, receipt: Receipt, *, needs_purchase: bool) -> PaymentEvidence:
        """Import the purchase of `receipt` if `needs_purchase`, and find its idempotency key."""
        purchase = await self._import_purchase(receipt) if needs_purchase else (None, None)
        return PaymentEvidence(*purchase, await self._find_idempotency_key(receipt))

    async def _import_purchase(self, receipt: Receipt) -> tuple[Purchase | None, float | None]:
        """Return the stored purchase if a node has a copy of it, and the time of its delivery.

        A final purchase is never replaced.
        """
        purchase = delivered_at = None
        for directory in self._node_directories:
            with self._report_damaged_copy():
                copy = await import_purchase_copy(self._groups, directory, receipt.payment_id)
                if copy is not None:
                    purchase, delivered_at = copy.purchase, delivered_at or copy.delivered_at
        return purchase, delivered_at

    async def _find_idempotency_key(self, receipt: Receipt) -> str | None:
        for directory in self._node_directories:
            with self._report_damaged_copy():
                key = await asyncio.to_thread(read_idempotency_key, directory, receipt.payment_id)
                if key is not None:
                    return key
        return None

    async def check_released_payment(self, payment: Payment) -> None:
        """A payment that was imported without its delivery has been released without it."""
        for directory in self._node_directories if payment.imported_receipt else ():
            with self._report_damaged_copy():
                copy = await asyncio.to_thread(read_final_purchase, directory, payment.payment_id)
                refund_cents = sum(compute_final_refunds(copy).values()) if copy else 0
                if copy and (payment.is_purchase_lost or refund_cents > payment.refunded_cents):
                    self.problems.append(
                        f"payment {payment.payment_id} was released without its delivery in "
                        f"{directory}, which has {refund_cents=}; restore again, and import that "
                        "directory first"
                    )

    @contextmanager
    def _report_damaged_copy(self) -> Iterator[None]:
        try:
            yield
        except LatticeError as error:
            if error.code is not ErrorCode.INVALID_FILE:
                raise
            self.problems.append(error.message)


def read_final_purchase(directory: Path, payment_id: str) -> Purchase | None:
    """Return the copy of a released payment's purchase, or raise `invalid_file`. It blocks."""
    path = directory / f"{payment_id}{RELEASED_SUFFIX}"
    return read_copy(path, PurchaseCopy).purchase if path.exists() else None


def read_idempotency_key(directory: Path, payment_id: str) -> str | None:
    """Return the copy of the buyer's key of a payment, or raise `invalid_file`. It blocks."""
    path = directory / f"{payment_id}{KEY_SUFFIX}"
    return read_copy(path, KeyCopy).idempotency_key if path.exists() else None


async def import_purchase_copy(
    groups: GroupStore, directory: Path, payment_id: str
) -> ImportedPurchase | None:
    """Add the copy in `directory` to the store, unless that has a final purchase.

    A copy that lacks its model is added as undelivered, so another copy or a build completes it.

    Returns:
        The stored purchase, or None if `directory` has no copy.

    Raises:
        LatticeError: `invalid_file` if the copy is damaged.
    """
    for suffix in (RELEASED_SUFFIX, SETTLED_SUFFIX):
        if (path := directory / f"{payment_id}{suffix}").exists():
            copy = await asyncio.to_thread(read_copy, path, PurchaseCopy)
            purchase, purchases = copy.purchase, PurchaseStore(groups.store)
            if purchase.model_sha256 is not None and copy.model_file is None:
                purchase = msgspec.structs.replace(purchase, result=None, model_sha256=None)
            if copy.endorsement is not None:
                ring_store = RingStore(groups.store, copy.root_public_key)
                await ring_store.put_endorsement(_hash_quote(purchase), copy.endorsement)
            model = None
            if copy.model_file is not None:
                model = await write_model(groups, purchase.decode_quote().buyer_id, copy.model_file)
            stored = await purchases.restore_purchase(payment_id, purchase, model)
            is_same_delivery = stored.is_final and stored.model_sha256 == copy.purchase.model_sha256
            return ImportedPurchase(stored, copy.delivered_at if is_same_delivery else None)
    return None


def _hash_quote(purchase: Purchase) -> bytes:
    return hash_payload(Quote, purchase.signed_quote.payload)
