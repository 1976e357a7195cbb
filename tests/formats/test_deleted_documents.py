"""`lattice ledger verify` finds a document that was deleted from a release's store."""

import asyncio

import pytest

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.recovery.plaintext_layout import PlaintextTask
from lattice_exchange.store.base import DamagedStoreError, Put
from lattice_exchange.store.blobs import CHUNK_BYTES, put_blob
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import describe_broken_references
from testing.cli import call_lattice
from testing.stores import anyio_backend

__all__ = ["anyio_backend"]

REFERENCED_PREFIXES = (
    "blob/evidence/",
    "blob/purchased-model/",
    "blob/schema/",
    "blob/task/",
    "directory/log/",
    "evidence/log/",
    "evidence/pilot/",
    "purchase/",
    "purchased-model/",
    "schema/",
)


@pytest.fixture
async def store(paths):
    opened_store = await SqliteStore.open(paths.sqlite_store)
    yield opened_store
    await opened_store.close()


@pytest.mark.anyio
async def test_each_deleted_permanent_document_is_found(store):
    documents = [x async for x in store.iterate_documents("") if x.expires_at is None]
    assert await describe_broken_references(store) == []
    unnoticed_keys = []

    for document in documents:
        if document.key.startswith(REFERENCED_PREFIXES):
            await store.delete_document(document.key)
            if not await describe_broken_references(store):
                unnoticed_keys.append(document.key)
            await store.put_many([Put(document.key, document.value)])

    # A crash also leaves a pilot's result without its entry. No voided payment needs its purchase.
    payments = (await LedgerReader(store).list_payments()).items
    optional_keys = {f"purchase/{x.payment_id}" for x in payments if x.status == "voided"}
    last_record = [x for x in documents if x.key.startswith("evidence/log/")][-1]
    if all(entry["type"] == "pilot" for entry in last_record.decode(list)):
        optional_keys.add(last_record.key)
    assert set(unnoticed_keys) <= optional_keys


@pytest.mark.anyio
async def test_sold_task_without_a_chunk_is_found(store):
    task = next(x for x in await store.scan_documents("task/") if x.expires_at is None).decode(
        PlaintextTask
    )
    old_keys = {x.key for x in await store.scan_documents("blob-chunk/")}
    await put_blob(store, task.request_key, bytes(CHUNK_BYTES + 1))
    (chunk_key,) = {x.key for x in await store.scan_documents("blob-chunk/")} - old_keys
    await store.delete_document(chunk_key)
    assert [chunk_key in item for item in await describe_broken_references(store)] == [True]


@pytest.mark.anyio
async def test_deleted_party_fails_verification_and_is_not_skipped(store, paths, tmp_path):
    (config_file := tmp_path / "verified.toml").write_text(
        f'kind = "sqlite"\npath = "{paths.sqlite_store}"'
    )
    await store.delete_document(key := "directory/log/000000000002")

    process = await asyncio.to_thread(call_lattice, "ledger", "verify", "--config", config_file)

    assert (process.returncode, f"the store lacks {key}" in process.stdout) == (1, True)
    with pytest.raises(DamagedStoreError, match=key):
        await Directory(store, "").refresh_state()


@pytest.mark.anyio
async def test_undecodable_document_is_named(store):
    await store.put_document("schema/current", b"")

    assert await describe_broken_references(store) == [
        "the store lacks a readable value of schema/current"
    ]
