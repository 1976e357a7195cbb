"""A node's copies of the keys, quotes, refunds and models that it confirmed without the archive."""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from lattice_exchange.exchange.settlement.copy_files import (
    KEY_SUFFIX,
    RELEASED_SUFFIX,
    SETTLED_SUFFIX,
    CopyFiles,
    read_copy,
)
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.signing.ring_store import RingStore
from lattice_exchange.ledger.types import Payment, PaymentStatus
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.signatures import SignedDocument, hash_payload
from lattice_exchange.store.base import DamagedStoreError, Store


class _PurchaseCopy(msgspec.Struct, frozen=True):
    purchase: Purchase
    model_file: bytes | None
    format_version: int = 1
    delivered_at: float | None = None
    # The quote's signed `Endorsement`, if the key ring of `root_public_key` has one.
    endorsement: SignedDocument | None = None
    root_public_key: bytes = b""


class _KeyCopy(msgspec.Struct, frozen=True):
    idempotency_key: str
    format_version: int = 1


class ImportedPurchase(NamedTuple):
    """A stored purchase, and the time at which a node's copy says that it was delivered."""

    purchase: Purchase
    delivered_at: float | None


class PurchaseCopies:
    """Writes to `directory`, which also has the receipts."""

    def __init__(self, store: Store, directory: Path, root_public_key: bytes) -> None:
        self._purchases = PurchaseStore(store)
        self._root_public_key = root_public_key
        self._ring_store = RingStore(store, root_public_key)
        self._key_files = CopyFiles(directory, KEY_SUFFIX)
        # Separate files, so that a slow write of the earlier state cannot replace the later one.
        self._settled_files = CopyFiles(directory, SETTLED_SUFFIX)
        self._released_files = CopyFiles(directory, RELEASED_SUFFIX)

    async def save_idempotency_key(self, payment: Payment) -> None:
        """Keep the buyer's key of a settled or voided `payment`, or raise `OSError`."""
        files, name, key = self._key_files, payment.payment_id, payment.idempotency_key
        if key and not await asyncio.to_thread(files.has_copy, name, payment.created_at):
            await asyncio.to_thread(files.write_copy, name, _KeyCopy(key), payment.created_at)

    async def save_purchase(self, payment: Payment) -> None:
        """Keep what a settled `payment` has bought so far, or raise `OSError`."""
        if payment.status is not PaymentStatus.SETTLED or payment.is_purchase_lost:
            return
        payment_id = payment.payment_id
        files = self._released_files if payment.is_released else self._settled_files
        if await asyncio.to_thread(files.has_copy, payment_id, payment.updated_at):
            return
        purchase = model_file = endorsement = None
        with suppress(DamagedStoreError):  # Only the requests that return a damaged row fail.
            if (purchase := await self._purchases.find_purchase(payment_id)) is not None:
                model_file = await self._purchases.find_model_file(payment_id, purchase)
        if purchase is not None:
            with suppress(DamagedStoreError):
                endorsement = await self._ring_store.find_endorsement(_hash_quote(purchase))
            copy = _PurchaseCopy(
                purchase,
                model_file,
                delivered_at=payment.delivered_at if payment.is_released else None,
                endorsement=endorsement,
                root_public_key=self._root_public_key,
            )
            await asyncio.to_thread(files.write_copy, payment_id, copy, payment.updated_at)


def read_final_purchase(directory: Path, payment_id: str) -> Purchase | None:
    """Return the copy of a released payment's purchase, or raise `invalid_file`. It blocks."""
    path = directory / f"{payment_id}{RELEASED_SUFFIX}"
    return read_copy(path, _PurchaseCopy).purchase if path.exists() else None


def read_idempotency_key(directory: Path, payment_id: str) -> str | None:
    """Return the copy of the buyer's key of a payment, or raise `invalid_file`. It blocks."""
    path = directory / f"{payment_id}{KEY_SUFFIX}"
    return read_copy(path, _KeyCopy).idempotency_key if path.exists() else None


async def import_purchase_copy(
    store: Store, directory: Path, payment_id: str
) -> ImportedPurchase | None:
    """Add the copy in `directory` to the ledger's `store`, unless that has a final purchase.

    A copy that lacks its model is added as undelivered, so another copy or a build completes it.

    Returns:
        The stored purchase, or None if `directory` has no copy.

    Raises:
        LatticeError: `invalid_file` if the copy is damaged.
    """
    for suffix in (RELEASED_SUFFIX, SETTLED_SUFFIX):
        if (path := directory / f"{payment_id}{suffix}").exists():
            copy = await asyncio.to_thread(read_copy, path, _PurchaseCopy)
            purchase, purchases = copy.purchase, PurchaseStore(store)
            if purchase.model_sha256 is not None and copy.model_file is None:
                purchase = msgspec.structs.replace(purchase, result=None, model_sha256=None)
            if copy.endorsement is not None:
                ring_store = RingStore(store, copy.root_public_key)
                await ring_store.put_endorsement(_hash_quote(purchase), copy.endorsement)
            stored = await purchases.restore_purchase(payment_id, purchase, copy.model_file)
            is_same_delivery = stored.is_final and stored.model_sha256 == copy.purchase.model_sha256
            return ImportedPurchase(stored, copy.delivered_at if is_same_delivery else None)
    return None


def _hash_quote(purchase: Purchase) -> bytes:
    return hash_payload(Quote, purchase.signed_quote.payload)
