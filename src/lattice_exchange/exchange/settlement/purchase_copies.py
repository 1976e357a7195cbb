"""A node's copies of the quotes, refunds and models that it confirmed without the archive."""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec

from lattice_exchange.exchange.settlement.copy_files import (
    RELEASED_SUFFIX,
    SETTLED_SUFFIX,
    CopyFiles,
    read_copy,
)
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.ledger.types import Payment, PaymentStatus
from lattice_exchange.store.base import DamagedStoreError, Store


class _PurchaseCopy(msgspec.Struct, frozen=True):
    purchase: Purchase
    model_file: bytes | None
    format_version: int = 1


class PurchaseCopies:
    """Writes to `directory`, which also has the receipts."""

    def __init__(self, store: Store, directory: Path) -> None:
        self._purchases = PurchaseStore(store)
        # Separate files, so that a slow write of the earlier state cannot replace the later one.
        self._settled_files = CopyFiles(directory, SETTLED_SUFFIX)
        self._released_files = CopyFiles(directory, RELEASED_SUFFIX)

    async def save_purchase(self, payment: Payment) -> None:
        """Keep what a settled `payment` has bought so far, or raise `OSError`."""
        if payment.status is not PaymentStatus.SETTLED or payment.is_purchase_lost:
            return
        payment_id = payment.payment_id
        files = self._released_files if payment.is_released else self._settled_files
        if await asyncio.to_thread(files.has_copy, payment_id, payment.updated_at):
            return
        purchase = model_file = None
        with suppress(DamagedStoreError):  # Only the requests that return a damaged row fail.
            if (purchase := await self._purchases.find_purchase(payment_id)) is not None:
                model_file = await self._purchases.find_model_file(payment_id, purchase)
        if purchase is not None:
            copy = _PurchaseCopy(purchase, model_file)
            await asyncio.to_thread(files.write_copy, payment_id, copy, payment.updated_at)


def read_final_purchase(directory: Path, payment_id: str) -> Purchase | None:
    """Return the copy of a released payment's purchase, or raise `invalid_file`. It blocks."""
    path = directory / f"{payment_id}{RELEASED_SUFFIX}"
    return read_copy(path, _PurchaseCopy).purchase if path.exists() else None


async def import_purchase_copy(store: Store, directory: Path, payment_id: str) -> Purchase | None:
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
            return await purchases.restore_purchase(payment_id, purchase, copy.model_file)
    return None
