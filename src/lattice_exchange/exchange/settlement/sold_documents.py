"""Checks that the store of each settled payment's buyer retains the payment's quote and task."""

from collections.abc import AsyncIterator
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
from lattice_exchange.store.archive.snapshot import describe_store
from lattice_exchange.store.base import Store


class MissingDocument(NamedTuple):
    """A key that is absent or will expire, although `payment` needs it."""

    key: str
    payment: Payment


async def describe_missing_documents(store: Store, name: str, buyer_store: Store) -> list[str]:
    """Describe each sold document that `buyer_store` lacks, even if its loss is recorded."""
    return [
        f"{describe_store(name)} lacks a permanent copy of {key}, which payment "
        f"{payment.payment_id} needs; restore another backup, or its buyer must upload it again"
        for key, payment in await _find_missing_documents(store, name, buyer_store)
    ]


async def repair_buyer_store(store: Store, name: str, buyer_store: Store) -> None:
    """Retain what was sold after the backup, and record what remains lost."""

    async def get_store(_: str) -> Store:
        return buyer_store

    purchases, tasks = PurchaseStore(store), TaskStore(get_store, purge_delay_seconds=0)
    directory = Directory(store, operator_key_hash="")
    await directory.refresh_state()
    party_ids = (party.party_id for party in directory.list_parties())
    buyer_ids = [key for key in party_ids if directory.get_store_name(key) == name]
    for buyer_id in buyer_ids:
        await tasks.repair_incomplete_tasks(buyer_id)
    await repair_task_history(buyer_store)
    for missing in await _find_missing_documents(store, name, buyer_store):
        purchase = await purchases.find_purchase(missing.payment.payment_id)
        if purchase is not None and missing.key == build_quote_key(
            missing.payment.buyer_id, missing.payment.quote_id
        ):
            await buyer_store.put_object(missing.key, purchase.signed_quote)
        elif not await _retain_task(tasks, missing):
            await buyer_store.put_document(LOST_PREFIX + missing.key, b"")


async def _find_missing_documents(
    store: Store, name: str, buyer_store: Store
) -> list[MissingDocument]:
    directory, missing = Directory(store, operator_key_hash=""), []
    async for payments in _iterate_settled_payments(store):
        await directory.refresh_state()
        required = {
            key: payment
            for payment in payments
            if directory.get_store_name(payment.buyer_id) == name
            for key in list_sold_keys(payment)
        }
        stored = await buyer_store.get_many(required) if required else {}
        missing += [
            MissingDocument(key, payment)
            for key, payment in required.items()
            if key not in stored or stored[key].expires_at
        ]
    return missing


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
