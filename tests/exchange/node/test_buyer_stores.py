"""Tasks and quotes stay in the store that a buyer was assigned to at its admission."""

import asyncio
import sqlite3
from contextlib import closing, suppress
from unittest.mock import AsyncMock, Mock, patch

import msgspec
import pytest

from lattice_exchange.exchange.parties.buyer_stores import BuyerStores
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.recovery.restore_marker import request_node_imports
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.sqlite import SqliteStore
from testing.cli import call_lattice
from testing.clusters import create_buyer_task, create_test_cluster, reissue_commitment
from testing.waiting import wait_until

BUYER_PREFIXES = ("quote/", "task", "blob/task/", "blob/prepared/")


def list_buyer_keys(path):
    with closing(sqlite3.connect(path)) as connection:
        rows = connection.execute("SELECT key FROM documents").fetchall()
    return [key for (key,) in rows if key.startswith(BUYER_PREFIXES)]


def test_purchase_writes_no_task_or_quote_to_the_ledgers_store(tmp_path):
    stores = {name: {"kind": "sqlite", "path": str(tmp_path / name)} for name in ("one", "two")}
    options = {"seller_count": 2, "node_count": 2, "exchange_settings": {"buyer_stores": stores}}
    with create_test_cluster(tmp_path, **options) as cluster:
        first_url, second_url = cluster.state.api_urls
        with cluster.create_client("b0000", api_urls=[first_url]) as client:
            task = create_buyer_task(cluster, client)
            (line,) = client.request_quote(task, max_seller_count=1).lines
            commitment_id = reissue_commitment(cluster, line.seller_id)
        with cluster.create_client("b0000", api_urls=[second_url]) as client:
            wait_until(
                lambda: not any(x.unavailable_reason for x in client.list_sellers()), "offer"
            )
            quote = client.request_quote(task, [line.seller_id])

            assert quote.lines[0].commitment_id == commitment_id
            assert client.settle_quote(quote).status == "settled"
            assert client.get_quote(quote.quote_id).price_cents == quote.price_cents

    assert list_buyer_keys(cluster.state_directory / "store" / "lattice.sqlite3") == []
    assert sorted(bool(list_buyer_keys(tmp_path / name)) for name in stores) == [False, True]


def test_added_store_gets_only_new_buyers_and_a_node_without_it_refuses_them(tmp_path):
    async def admit_buyers():
        store = await SqliteStore.open(tmp_path / "store")
        for names in ([], ["one"], ["one", "two"]):
            directory = Directory(store, "", dict.fromkeys(names, store))
            for index in range(len(names) + 1):
                await directory.admit_party(AdmissionRequest(f"b{index}", "buyer"))

        assert [directory.get_store_name(f"b{index}") for index in range(3)] == [None, "one", "two"]
        with pytest.raises(LatticeError, match="buyer_stores lacks 'two'"):
            await BuyerStores(store, {"one": store}, Directory(store, "")).get_store("b2")
        await store.close()

    asyncio.run(admit_buyers())


@pytest.mark.parametrize("key", ["task/late/t", "quote/late/q"])
@pytest.mark.parametrize("name", ["", "one", "two"])
def test_readmitted_buyer_gets_its_surviving_store_beside_a_silent_one(tmp_path, name, key):
    async def admit_buyer():
        stores = {x: await SqliteStore.open(tmp_path / f"{x}.db") for x in ("", "one", "two")}
        await stores[name].put_document(key, b"")
        await stores["one"].put_document("task/later/t", b"")
        silent_store = Mock(scan_documents=lambda *_, **__: asyncio.Event().wait())
        buyer_stores = {"a": silent_store, "one": stores["one"], "two": stores["two"]}
        directory = Directory(stores[""], "", buyer_stores)

        await directory.admit_party(AdmissionRequest("late", "buyer"))

        await asyncio.gather(*(store.close() for store in stores.values()))
        return directory.get_store_name("late")

    assert asyncio.run(admit_buyer()) == (name or None)


def test_buyer_with_imported_entries_is_not_readmitted_while_its_store_fails(tmp_path):
    async def admit_buyer():
        stores = {x: await SqliteStore.open(tmp_path / f"{x}.db") for x in ("", "one", "two")}
        ledger = Ledger(stores[""])
        await ledger.record_deposit("buyer:late", 1, idempotency_key="imported")
        await ledger.close()
        await stores["two"].put_document("task/late/t", b"")
        error = StoreError(ErrorCode.UNAVAILABLE, "down")
        failing_store = Mock(scan_documents=AsyncMock(side_effect=error))
        directory = Directory(stores[""], "", {"one": stores["one"], "two": failing_store})
        try:
            with pytest.raises(StoreError, match="down"):
                await directory.admit_party(AdmissionRequest("late", "buyer"))
            failing_store.scan_documents = stores["two"].scan_documents
            await directory.admit_party(AdmissionRequest("late", "buyer"))
        finally:
            await asyncio.gather(*(store.close() for store in stores.values()))
        return directory.get_store_name("late")

    assert asyncio.run(admit_buyer()) == "two"


def test_store_that_fails_stops_admissions_only_for_30_days_after_a_recovery(tmp_path):
    async def admit_buyers():
        stores = {x: await SqliteStore.open(tmp_path / f"{x}.db") for x in ("", "one", "two")}
        await stores["two"].put_document("task/late/t", b"")
        await request_node_imports(stores[""])
        error = StoreError(ErrorCode.UNAVAILABLE, "down")
        directory = Directory(stores[""], "", {name: stores[name] for name in ("one", "two")})
        try:
            with patch.object(stores["two"], "scan_documents", side_effect=error):
                with pytest.raises(StoreError, match="down"):
                    await directory.admit_party(AdmissionRequest("late", "buyer"))
                later_time = stores[""].read_time() + 31 * 86_400
                with patch.object(stores[""], "read_time", return_value=later_time):
                    await directory.admit_party(AdmissionRequest("new", "buyer"))
            await directory.admit_party(AdmissionRequest("other", "buyer"))
            await directory.admit_party(AdmissionRequest("late", "buyer"))
        finally:
            await asyncio.gather(*(store.close() for store in stores.values()))
        return [directory.get_store_name(x) for x in ("new", "other", "late")]

    assert asyncio.run(admit_buyers()) == ["one", "two", "two"]


@pytest.mark.parametrize(
    ("spare_bytes", "expected_names"),
    [((0, 2**40), ["two", "two"]), ((2**40, 2**41), ["one", "two"]), ((0, 0), ["one", "two"])],
)
def test_new_buyer_gets_a_full_store_only_if_all_are_full(tmp_path, spare_bytes, expected_names):
    async def admit_buyers():
        store = await SqliteStore.open(tmp_path / "store")
        buyer_stores = {
            name: Mock(wraps=store, read_spare_bytes=AsyncMock(return_value=byte_count))
            for name, byte_count in zip(("one", "two"), spare_bytes, strict=True)
        }
        directory = Directory(store, "", buyer_stores)
        for buyer_id in ("a", "b"):
            await directory.admit_party(AdmissionRequest(buyer_id, "buyer"))
        await store.close()
        return [directory.get_store_name(buyer_id) for buyer_id in ("a", "b")]

    assert asyncio.run(admit_buyers()) == expected_names


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the search ends after 30 days")
def test_late_readmission_finds_a_task_with_a_lifetime_of_60_days(tmp_path):
    async def admit_buyer():
        stores = {x: await SqliteStore.open(tmp_path / f"{x}.db") for x in ("", "one", "two")}
        now, error = stores[""].read_time(), StoreError(ErrorCode.UNAVAILABLE, "down")
        await stores["two"].put_document("task/late/t", b"", expires_at=now + 60 * 86_400)
        await request_node_imports(stores[""])
        directory = Directory(stores[""], "", {name: stores[name] for name in ("one", "two")})
        try:
            with patch.object(stores[""], "read_time", return_value=now + 31 * 86_400):
                with (
                    patch.object(stores["two"], "scan_documents", side_effect=error),
                    suppress(StoreError),
                ):
                    await directory.admit_party(AdmissionRequest("late", "buyer"))
                await directory.admit_party(AdmissionRequest("late", "buyer"))
        finally:
            await asyncio.gather(*(store.close() for store in stores.values()))
        return directory.get_store_name("late")

    assert asyncio.run(admit_buyer()) == "two"


def test_backup_and_restore_cover_every_buyer_store_or_fail(tmp_path):
    async def fill_stores():
        main, one, two = [await SqliteStore.open(tmp_path / x) for x in ("main", "one", "two")]
        await Directory(main, "", {"one": one}).admit_party(AdmissionRequest("b0", "buyer"))
        await one.put_many([Put("task/b0/t", b"", expires_at=4e9)])
        await two.put_many([Put("quote/b1/q", b"")])
        await asyncio.gather(main.close(), one.close(), two.close())

    def run_command(command, main_name, **file_names):
        stores = {
            name: {"kind": "sqlite", "path": str(tmp_path / file_name)}
            for name, file_name in {"main": main_name, **file_names}.items()
        }
        config = {"store": stores.pop("main"), "buyer_stores": stores}
        (config_file := tmp_path / "node.toml").write_bytes(msgspec.toml.encode(config))
        return call_lattice("ledger", *command, tmp_path / "backup", "--config", config_file)

    asyncio.run(fill_stores())
    backup, restore = ["backup", "--output"], ["restore"]

    assert "lacks buyer_stores.one" in run_command(backup, "main").stderr
    assert run_command(backup, "main", one="one", two="two").returncode == 0
    assert "buyer_stores ['two']" in run_command(backup, "main", one="one").stderr
    assert "buyer_stores ['two']" in run_command(restore, "new", one="new-one").stderr
    assert "two is not empty" in run_command(restore, "new", one="new-one", two="two").stderr
    assert run_command(restore, "new", one="new-one", two="new-two").returncode == 0
    restored_keys = [list_buyer_keys(tmp_path / name) for name in ("new", "new-one", "new-two")]
    assert restored_keys == [[], ["task/b0/t"], ["quote/b1/q"]]
