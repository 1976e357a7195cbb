"""Checks that the store of each settled payment's buyer retains the payment's quote and task."""

from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.tasks.task_store import (
    LOST_PREFIX,
    TaskStore,
    build_task_key,
    repair_task_history,
)
from lattice_exchange.ledger.reader import MAX_PAGE_SIZE, LedgerReader
from lattice_exchange.ledger.types import Payment, PaymentStatus
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store


class MissingDocument(NamedTuple):
    """A key that is absent or will expire. `store_name` is empty for the ledger's store."""

    store_name: str
    key: str
    payment: Payment


async def find_missing_documents(
    store: Store, buyer_stores: Mapping[str, Store]
) -> list[MissingDocument]:
    """Check the buyers of `store` and of `buyer_stores`, and omit losses that were recorded."""
    directory, stores = Directory(store, operator_key_hash=""), {"": store, **buyer_stores}
    missing = []
    async for payments in _iterate_settled_payments(store):
        await directory.refresh_state()
        for name, buyer_store in stores.items():
            required = {
                key: payment
                for payment in payments
                if (directory.get_store_name(payment.buyer_id) or "") == name
                for key in list_sold_keys(payment)
            }
            keys = [*required, *(LOST_PREFIX + key for key in required)]
            stored = await buyer_store.get_many(keys) if keys else {}
            missing += [
                MissingDocument(name, key, payment)
                for key, payment in required.items()
                if (stored[key].expires_at if key in stored else LOST_PREFIX + key not in stored)
            ]
    return missing


async def repair_buyer_store(store: Store, name: str, buyer_store: Store) -> list[MissingDocument]:
    """Retain what was sold after the backup. Record and return what remains lost."""

    async def get_store(_: str) -> Store:
        return buyer_store

    purchases, tasks, lost = PurchaseStore(store), TaskStore(get_store, purge_delay_seconds=0), []
    directory = Directory(store, operator_key_hash="")
    await directory.refresh_state()
    party_ids = (party.party_id for party in directory.list_parties())
    buyer_ids = [key for key in party_ids if directory.get_store_name(key) == name]
    for buyer_id in buyer_ids:
        await tasks.repair_incomplete_tasks(buyer_id)
    await repair_task_history(buyer_store)
    for missing in await find_missing_documents(store, {name: buyer_store}):
        if missing.store_name != name:
            continue
        purchase = await purchases.find_purchase(missing.payment.payment_id)
        if purchase is not None and missing.key == build_quote_key(
            missing.payment.buyer_id, missing.payment.quote_id
        ):
            await buyer_store.put_object(missing.key, purchase.signed_quote)
        elif not await _retain_task(tasks, missing):
            await buyer_store.put_document(LOST_PREFIX + missing.key, b"")
            lost.append(missing)
    return lost


async def _retain_task(tasks: TaskStore, missing: MissingDocument) -> bool:
    """Return whether `missing` is a task that `tasks` has, and now retains."""
    buyer_id, task_id = missing.payment.buyer_id, missing.payment.task_id
    if task_id is None or missing.key != build_task_key(buyer_id, task_id):
        return False
    try:
        await tasks.retain_task(buyer_id, task_id)
    except LatticeError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
        return False
    return True


async def _iterate_settled_payments(store: Store) -> AsyncIterator[list[Payment]]:
    reader, cursor = LedgerReader(store), None
    while True:
        page = await reader.list_payments(cursor=cursor, limit=MAX_PAGE_SIZE)
        yield [payment for payment in page.items if payment.status is PaymentStatus.SETTLED]
        if (cursor := page.next_cursor) is None:
            return


def list_sold_keys(payment: Payment) -> list[str]:
    """Return the keys that the store of the buyer must keep for the settled `payment`."""
    if payment.is_purchase_lost:
        return []
    task_keys = [build_task_key(payment.buyer_id, payment.task_id)] if payment.task_id else []
    return [build_quote_key(payment.buyer_id, payment.quote_id), *task_keys]


def build_quote_key(buyer_id: str, quote_id: str) -> str:
    """Return the key of a signed quote in its buyer's store."""
    return f"quote/{buyer_id}/{quote_id}"
