"""A backup has all confirmed data, restores, and replaces no file that has more."""

import asyncio
import time
from contextlib import nullcontext

import msgspec
import pytest

from lattice_exchange.exchange.parties.api_keys import hash_secret
from lattice_exchange.exchange.parties.buyer_stores import BuyerStores
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger import backup, keys
from lattice_exchange.ledger.backup import restore_backup, write_backup
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import PaymentLine
from lattice_exchange.ledger.verification import verify_documents, verify_store
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import MAX_VALUE_BYTES, Put, StoreError
from lattice_exchange.store.blobs import find_intact_blob, put_blob
from lattice_exchange.store.config import open_store
from lattice_exchange.store.sqlite import SqliteStore

pytestmark = pytest.mark.anyio

DEPOSIT_CENTS, PRICE_CENTS, REFUND_CENTS = 5_000_000, 3_000_000, 1_000_000


@pytest.fixture
async def stores(tmp_path):
    opened_stores = [await SqliteStore.open(tmp_path / f"{index}.sqlite3") for index in range(3)]
    yield opened_stores
    await asyncio.gather(*(store.close() for store in opened_stores))


async def record_purchase(store):
    ledger = Ledger(store)
    await ledger.record_deposit("buyer:b", DEPOSIT_CENTS, idempotency_key="wire")
    await ledger.publish_commitment("s", "commitment-1")
    payment = await ledger.hold_payment(
        buyer_id="b",
        idempotency_key="order",
        quote_id="quote-1",
        quote_expires_at=time.time() + 3600,
        amount_cents=PRICE_CENTS,
        lines=[PaymentLine("s", "commitment-1", PRICE_CENTS)],
    )
    await ledger.settle_payment(payment.payment_id, ["commitment-1"])
    await ledger.release_credits(payment.payment_id, {"s": REFUND_CENTS})


async def fail_write(*_):
    raise StoreError(ErrorCode.OUTCOME_UNKNOWN, "injected")


@pytest.mark.parametrize(
    ("prefix", "value", "wrong_value"),
    [
        ("ledger/statement/buyer", DEPOSIT_CENTS, DEPOSIT_CENTS + 1),
        ("ledger/statement/seller", None, None),
        ("ledger/history/", None, None),
        ("ledger/buyer-history/", None, None),
        ("ledger/idempotency/transfer", DEPOSIT_CENTS, DEPOSIT_CENTS + 1),
        ("ledger/idempotency/transfer", None, None),
        ("ledger/idempotency/buyer", "quote-1", "quote-3"),
        ("ledger/payment/", "quote-1", "quote-3"),
        ("ledger/payment/", "commitment-1", "commitment-3"),
        ("ledger/payment/", REFUND_CENTS, REFUND_CENTS + 1),
    ],
)
async def test_verification_finds_a_changed_or_deleted_row(stores, prefix, value, wrong_value):
    await record_purchase(stores[0])

    async def iterate_damaged_documents():
        async for document in stores[0].iterate_snapshot(""):
            if not document.key.startswith(prefix):
                yield document
            elif value is not None:
                damaged = document.value.replace(*map(msgspec.msgpack.encode, (value, wrong_value)))
                yield msgspec.structs.replace(document, value=damaged)

    assert not (await verify_store(stores[0])).problems
    assert (await verify_documents(iterate_damaged_documents())).problems


@pytest.mark.parametrize(
    ("store_index", "key", "lifetime_seconds"),
    [(0, "evidence/pilot/p", None), (1, "task/b/t", None), (1, "quote/b/q", 3600)],
)
async def test_backup_does_not_replace_a_file_with_a_lost_document(
    stores, tmp_path, store_index, key, lifetime_seconds
):
    path, buyer_stores = tmp_path / "backup", {"east": stores[1]}
    expires_at = lifetime_seconds and time.time() + lifetime_seconds
    await stores[store_index].put_document(key, b"", expires_at=expires_at)
    await stores[1].put_many([Put("task/b/kept", b""), Put("quote/b/expired", b"", 1.0)])
    await write_backup(stores[0], path, buyer_stores)
    await stores[1].purge_expired(time.time())
    await write_backup(stores[0], path, buyer_stores)
    expected_content = path.read_bytes()

    await stores[store_index].delete_document(key)
    with pytest.raises(LatticeError, match=f"lacks {key}"):
        await write_backup(stores[0], path, buyer_stores)

    assert path.read_bytes() == expected_content


async def test_backup_does_not_replace_intact_evidence_with_damaged_evidence(stores, tmp_path):
    await stores[0].put_document("evidence/pilot/p", b"intact")
    await write_backup(stores[0], tmp_path / "backup")
    await stores[0].put_document("evidence/pilot/p", b"damaged")

    with pytest.raises(LatticeError, match="another value of evidence/pilot/p"):
        await write_backup(stores[0], tmp_path / "backup")


@pytest.mark.parametrize("is_earlier_release", [False, True])
async def test_backup_has_a_quote_that_is_only_in_the_spools(
    replica_set, stores, tmp_path, is_earlier_release
):
    config = msgspec.structs.replace(replica_set.store_config, timeout_seconds=120.0)
    node_store, prefix = await open_store(config), f"quote/{is_earlier_release}/"
    try:
        node_store._spool._replicate_rows = lambda _: asyncio.Event().wait()
        await node_store.insert_immutable(Put(f"{prefix}q", b"signed"))
    finally:
        await node_store.close()
    await asyncio.to_thread(replica_set.wait_until_healthy)
    with replica_set.hide_readiness() if is_earlier_release else nullcontext():
        backup_store = await open_store(config)
        try:
            await write_backup(backup_store, tmp_path / "backup")
        finally:
            await backup_store.close()

    await restore_backup(stores[0], tmp_path / "backup")

    assert [item.value for item in await stores[0].scan_documents(prefix)] == [b"signed"]


async def test_blobs_are_verified_on_replicas_of_an_earlier_release(replica_set):
    content = bytes(MAX_VALUE_BYTES + 1)
    await asyncio.to_thread(replica_set.wait_until_healthy)
    config = msgspec.structs.replace(replica_set.store_config, timeout_seconds=30.0)
    with replica_set.hide_readiness():
        store = await open_store(config)
        try:
            await put_blob(store, "verified", content)
            assert await find_intact_blob(store, "verified") == content
        finally:
            await store.close()


@pytest.mark.parametrize("buyer_store_index", [1, 2])
async def test_backup_restores_if_a_buyer_store_is_the_ledgers(stores, tmp_path, buyer_store_index):
    path, buyer_stores = tmp_path / "backup", {"east": stores[buyer_store_index]}
    await record_purchase(stores[0])
    await stores[0].put_document("task/b/t", b"rows")
    report = await write_backup(stores[0], path, {"east": stores[0]})

    await restore_backup(stores[1], path, buyer_stores)

    assert await write_backup(stores[1], path, buyer_stores) == report
    assert (await buyer_stores["east"].get_document("task/b/t")).value == b"rows"
    assert await stores[2].get_document(keys.HEAD_KEY) is None


async def test_partly_restored_store_authenticates_and_admits_nobody(stores, tmp_path, monkeypatch):
    admission = await Directory(stores[0], "").admit_party(AdmissionRequest("b", "buyer"))
    await write_backup(stores[0], tmp_path / "backup")
    monkeypatch.setattr(stores[1], "put_many", fail_write)
    with pytest.raises(StoreError):
        await restore_backup(stores[1], tmp_path / "backup")
    directory = Directory(stores[1], hash_secret("operator-key"))

    with pytest.raises(LatticeError, match="incomplete restore"):
        await directory.admit_party(AdmissionRequest("acme", "buyer"))
    for api_key in (admission.api_key, "operator-key"):
        with pytest.raises(LatticeError, match="incomplete restore"):
            await directory.authenticate_key(api_key)


async def test_partly_restored_buyer_store_serves_nothing(stores, tmp_path, monkeypatch):
    (store, lost_store, new_store), path = stores, tmp_path / "backup"
    directory = Directory(store, "", ["east"])
    await directory.admit_party(AdmissionRequest("b", "buyer"))
    await lost_store.put_document("task/b/t", b"rows")
    await write_backup(store, path, {"east": lost_store})
    get_store = BuyerStores(store, {"east": new_store}, directory).get_store
    with monkeypatch.context() as patch:
        patch.setattr(new_store, "put_many", fail_write)
        with pytest.raises(StoreError):
            await backup.restore_buyer_store(store, path, "east", new_store)

    with pytest.raises(LatticeError, match="incomplete restore"):
        await get_store("b")
    await backup.restore_buyer_store(store, path, "east", new_store)

    assert (await (await get_store("b")).get_document("task/b/t")).value == b"rows"


async def test_buyer_store_is_not_restored_from_another_markets_backup(stores, tmp_path):
    await record_purchase(stores[0])
    await write_backup(stores[0], tmp_path / "backup")

    with pytest.raises(LatticeError, match="of another ledger"):
        await backup.restore_buyer_store(stores[1], tmp_path / "backup", "east", stores[2])


async def test_backup_writes_through_a_symbolic_link(stores, tmp_path):
    (link := tmp_path / "latest").symlink_to(tmp_path / "backup")

    await write_backup(stores[0], link)

    assert link.is_symlink()
    assert (tmp_path / "backup").exists()
