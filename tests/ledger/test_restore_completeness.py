"""A recovery has everything in the sources that it was given, or it fails and names the loss."""

import asyncio
import shlex
import sqlite3
import time
from contextlib import asynccontextmanager, closing
from datetime import UTC, datetime
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from lattice_exchange.cli import ledger as ledger_cli
from lattice_exchange.cli import replica as replica_cli
from lattice_exchange.exchange.parties.buyer_stores import BuyerStores
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.recovery.receipt_import import ReceiptImporter
from lattice_exchange.exchange.settlement.sold_documents import build_quote_key
from lattice_exchange.exchange.tasks.chunk_store import ChunkStore
from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.exchange.wiring import maintenance
from lattice_exchange.ledger.recovery import archiver
from lattice_exchange.ledger.recovery.restore_marker import RESTORE_MARKER_KEY
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.migrations.store import runner
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.archive import writer
from lattice_exchange.store.archive.commits import build_commit_name
from lattice_exchange.store.archive.locations import open_objects
from lattice_exchange.store.base import Put
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import open_backup, restore_backup, write_backup
from tests.exchange.node.test_task_store import REQUEST, build_task
from tests.ledger.test_archive import read_data, record_deposits, write_config
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_backup_contents import record_purchase
from tests.ledger.test_service import BUYER

pytestmark = pytest.mark.anyio


@pytest.fixture
async def open_store(tmp_path):
    """Yield a function that opens the store that `write_config` gives a name."""
    stores = []

    async def open_named_store(name):
        stores.append(await SqliteStore.open(tmp_path / f"{name}.sqlite3"))
        return stores[-1]

    yield open_named_store
    await asyncio.gather(*(store.close() for store in stores))


def write_market_config(directory, name):
    buyer_stores = {"east": {"kind": "sqlite", "path": f"{name}-east.sqlite3"}}
    return write_config(directory, name, archive="archive", buyer_stores=buyer_stores)


def format_commit_time(location):
    return datetime.fromtimestamp(open_backup(location).archived_at + 1e-5, UTC).isoformat()


async def complete_disk(monkeypatch, store, location, buyer_store_name=None):
    """Run the second half of `force-recovery` on `store` instead of a replica set."""

    @asynccontextmanager
    async def open_stores(_):
        yield {"": store}

    monkeypatch.setattr(replica_cli, "open_stores", open_stores)
    monkeypatch.setattr(replica_cli, "MongoConfig", Mock())
    config = Mock(endpoints=[])
    return await replica_cli._complete_from_archive(config, open_backup(location), buyer_store_name)


async def test_forced_recovery_identifies_a_buyer_store(open_store, tmp_path, monkeypatch):
    store, east, stale = [await open_store(name) for name in ("old", "east", "stale")]
    await record_deposits(store, "first")
    await write_backup(store, path := tmp_path / "backup", {"east": east})
    await restore_backup(await open_store("new"), path, {"east": stale})
    await east.put_document("quote/b/saved", b"")
    await write_backup(store, path, {"east": east})
    saved_documents = await read_data(east)
    await east.put_document("quote/b/later", b"")
    current_documents = await read_data(east)

    assert "has all" in await complete_disk(monkeypatch, east, path)
    assert "was completed" in await complete_disk(monkeypatch, stale, path)

    assert (await read_data(east), await read_data(stale)) == (current_documents, saved_documents)


@pytest.mark.parametrize(
    ("disk_name", "option", "location", "message"),
    [
        ("unarchived", None, "backup", "--buyer-store NAME"),
        ("ledger", "east", "backup", "hold the ledger's store"),
        ("east", "west", "backup", "hold buyer_stores.east"),
        ("east", None, "ledger-backup", "no copy of buyer_stores.east"),
    ],
)
async def test_forced_recovery_changes_no_store_that_it_cannot_match(
    open_store, tmp_path, monkeypatch, disk_name, option, location, message
):
    stores = {name: await open_store(name) for name in ("ledger", "east", "west", "unarchived")}
    for name, store in stores.items():
        await store.put_document(f"quote/{name}/q", b"")
    await record_deposits(stores["ledger"], "first")
    await write_backup(stores["ledger"], tmp_path / "ledger-backup")
    buyer_stores = {name: stores[name] for name in ("east", "west")}
    await write_backup(stores["ledger"], tmp_path / "backup", buyer_stores)
    expected_documents = await read_data(disk := stores[disk_name])

    with pytest.raises(LatticeError, match=message):
        await complete_disk(monkeypatch, disk, tmp_path / location, option)

    assert await read_data(disk) == expected_documents


@pytest.mark.parametrize("archived_copy", ["absent", "stale", "newer"])
async def test_restore_takes_each_store_from_its_newest_copy(open_store, tmp_path, archived_copy):
    store, east = await open_store("old"), await open_store("old-east")
    stores, objects = {"": store, "east": east}, open_objects(tmp_path / "archive")
    await Directory(store, "", {"east": east}).admit_party(AdmissionRequest("b", "buyer"))
    if archived_copy == "absent":
        del stores["east"]
    await archiver.write_backup(stores, objects)
    await east.put_document("quote/b/first", b"")
    await write_backup(store, path := tmp_path / "nightly", {"east": east})
    await record_deposits(store, "later")
    if archived_copy == "stale":
        with pytest.raises(LatticeError, match="is behind"):
            await archiver.write_backup(stores | {"east": await open_store("empty")}, objects)
    else:
        if archived_copy == "newer":
            await east.put_document("quote/b/second", b"")
        await archiver.write_backup(stores, objects)

    restore = await invoke_command("restore", path, *write_market_config(tmp_path, "new"))

    assert restore.exit_code == 0
    assert await read_data(await open_store("new-east")) == await read_data(east)
    assert (await Ledger(await open_store("new")).get_account(BUYER)).available_cents == 1


@pytest.mark.parametrize(
    ("has_buyer_store", "problem"),
    [(False, "no copy of buyer_stores.east"), (True, "lacks a permanent copy of quote/b/quote-1")],
)
async def test_archive_without_a_buyers_documents_is_reported(
    open_store, tmp_path, has_buyer_store, problem
):
    store, east = await open_store("old"), await open_store("old-east")
    await Directory(store, "", {"east": east}).admit_party(AdmissionRequest("b", "buyer"))
    await record_purchase(store)
    await write_backup(
        store, path := tmp_path / "archive", {"east": east} if has_buyer_store else {}
    )

    for arguments in (("verify-backup", path), ("restore", *write_market_config(tmp_path, "new"))):
        result = await invoke_command(*arguments, "--json")
        assert (result.exit_code, problem in result.stdout) == (1, True)


@pytest.mark.parametrize("later_keys", [[], ["later"], ["later", "latest"]])
async def test_abandoned_backup_is_restored_only_by_choice(open_store, tmp_path, later_keys):
    await record_deposits(store := await open_store("old"), "first")
    await write_backup(store, archive := tmp_path / "archive")
    until = format_commit_time(archive)
    await record_deposits(store, "mistake")
    for location in (path := tmp_path / "nightly", archive):
        await write_backup(store, location)
    config = write_config(tmp_path, "corrected", archive="archive")
    assert (await invoke_command("restore", "--until", until, *config)).exit_code == 0
    await record_deposits(await open_store("corrected"), *later_keys)
    assert (await invoke_command("archive", "--once", "--accept-data-loss", *config)).exit_code == 0
    arguments = ("restore", path, *write_config(tmp_path, "new", archive="archive"))

    assert "have diverged" in str((await invoke_command(*arguments)).exception)
    assert (await invoke_command(*arguments, "--ignore-archive")).exit_code == 0


async def test_node_starts_only_after_the_last_step_of_a_restore(open_store, tmp_path, monkeypatch):
    await record_deposits(store := await open_store("old"), "first")
    await write_backup(store, tmp_path / "archive")
    config = write_config(tmp_path, "new", archive="archive")
    with monkeypatch.context() as patch:
        patch.setattr(ledger_cli, "import_writes", Mock(side_effect=OSError("disk full")))
        assert "disk full" in str((await invoke_command("restore", *config)).exception)
    restored_store = await open_store("new")

    with monkeypatch.context() as patch:
        patch.setattr(runner, "asyncio", Mock(sleep=AsyncMock(side_effect=TimeoutError)))
        with pytest.raises(TimeoutError):
            await runner.wait_until_migrated(restored_store, [])
    assert "has not ended" in (await invoke_command("verify", *config)).stdout

    assert (await invoke_command("restore", *config)).exit_code == 0
    assert (await runner.wait_until_migrated(restored_store, [])).completed_count > 0


@pytest.mark.parametrize("key", ["chunk-location/b/hash", "upload-budget", "task-quota/b"])
async def test_buyer_store_restore_replaces_any_damaged_row(open_store, tmp_path, key):
    store, east = await open_store("old"), await open_store("old-east")
    await east.put_document(key, b"intact")
    await write_backup(store, tmp_path / "archive", {"east": east})
    with closing(sqlite3.connect(tmp_path / "old-east.sqlite3")) as connection, connection:
        connection.execute("UPDATE documents SET value = ? WHERE key = ?", [b"broken", key])
    config = write_market_config(tmp_path, "old")

    assert (await invoke_command("restore", "--buyer-store", "east", *config)).exit_code == 0

    assert (await east.get_document(key)).value == b"intact"


async def test_forced_recovery_uses_a_buyer_stores_own_backup(open_store, tmp_path, monkeypatch):
    east, stale = await open_store("east"), await open_store("stale")
    await write_backup(east, path := tmp_path / "backup")
    await restore_backup(stale, path)
    await east.put_document("quote/b/q", b"")
    await write_backup(east, path)

    assert "was completed" in await complete_disk(monkeypatch, stale, path)

    assert await read_data(stale) == await read_data(east)


async def write_damaged_history(store, path, monkeypatch):
    """Archive three deposits. Return the time of the second, whose commit is then damaged."""
    monkeypatch.setattr(writer, "_MAX_TAIL_COMMIT_COUNT", 1)
    times = []
    for key in ("first", "second", "third"):
        await record_deposits(store, key)
        await write_backup(store, path)
        times.append(format_commit_time(path))
    for number in (3, 4):
        (path / build_commit_name(number)).write_bytes(b"damaged")
    return times[1]


async def test_damaged_earlier_commit_is_reported(open_store, tmp_path, monkeypatch):
    until = await write_damaged_history(await open_store("old"), tmp_path / "archive", monkeypatch)

    verification = await invoke_command("verify-backup", tmp_path / "archive", "--json")
    config = write_config(tmp_path, "new", archive="archive")
    restore = await invoke_command("restore", "--until", until, *config, "--json")

    for result in (verification, restore):
        assert (result.exit_code, build_commit_name(3) in result.stdout) == (1, True)


async def test_lost_object_of_an_earlier_state_is_reported(open_store, tmp_path):
    await (store := await open_store("old")).put_document("blob-chunk/a", bytes(100_000))
    await write_backup(store, path := tmp_path / "archive")
    await store.delete_document("blob-chunk/a")
    await write_backup(store, path)
    assert (await invoke_command("verify-backup", path)).exit_code == 0
    (lost_file := max(path.glob("objects/*/*"), key=lambda file: file.stat().st_size)).unlink()

    result = await invoke_command("verify-backup", path, "--json")

    assert (result.exit_code, lost_file.name in result.stdout) == (1, True)


@pytest.mark.parametrize("lost_name", [None, "", "east"])
async def test_backup_continues_exactly_if_the_restore_lost_nothing(
    open_store, tmp_path, lost_name
):
    stores = {"": await open_store("old"), "east": await open_store("old-east")}
    await record_deposits(stores[""], "first")
    await archiver.write_backup(stores, open_objects(tmp_path / "archive"))
    if lost_name is not None:
        await stores[lost_name].put_document("quote/b/q", b"")
    await archiver.write_backup(stores, open_objects(path := tmp_path / "nightly"))
    config = write_market_config(tmp_path, "new")
    assert (await invoke_command("restore", *config)).exit_code == 0
    await record_deposits(await open_store("new"), "second")

    backup = await invoke_command("backup", "--output", path, *config)

    assert backup.exit_code == (lost_name is not None)
    assert ("is behind" in str(backup.exception)) == (lost_name is not None)


@pytest.mark.parametrize("command", ["restore", "force-recovery"])
async def test_recovery_keeps_unsold_rows_for_an_import(open_store, tmp_path, monkeypatch, command):
    store, task = await open_store("old"), build_task(-100)
    await record_deposits(store, "first")
    tasks = TaskStore(AsyncMock(return_value=store), 0.0)
    await ChunkStore(AsyncMock(return_value=store)).write_content("buyer", "hash", b"rows", 1.0)
    await tasks.save_task(task, REQUEST, ["hash"])
    await store.put_document("quote/buyer/q", b"signed", expires_at=task.expires_at)
    await write_backup(store, path := tmp_path / "archive")
    if command == "restore":
        result = await invoke_command("restore", *write_config(tmp_path, "new", archive="archive"))
        assert result.exit_code == 0
        store = await open_store("new")
    else:
        await complete_disk(monkeypatch, store, path)
    tasks = TaskStore(get_store := AsyncMock(return_value=store), 0.0)

    await store.purge_expired(time.time() + 6 * 86_400)

    assert await tasks.get_request(await tasks.get_task("buyer", "task")) == REQUEST
    assert await ChunkStore(get_store).find_content("buyer", "hash") == b"rows"
    assert (await store.get_document("quote/buyer/q")).value == b"signed"
    await store.purge_expired(time.time() + 8 * 86_400)
    assert [x.key for x in await read_data(store) if x.expires_at] == []


async def test_store_is_not_purged_during_its_restore(open_store, monkeypatch):
    await (store := await open_store("east")).put_document("quote/b/q", b"", expires_at=1.0)
    await store.put_document(RESTORE_MARKER_KEY, b"")
    monkeypatch.setattr(maintenance, "run_periodically", lambda function, _: function())

    await maintenance._run_purges(store)
    assert await store.get_document("quote/b/q") is not None
    await store.delete_document(RESTORE_MARKER_KEY)
    await maintenance._run_purges(store)
    assert await store.get_document("quote/b/q") is None


@pytest.mark.parametrize("is_sold", [False, True])
async def test_buyer_store_restore_lists_each_task_once(open_store, tmp_path, is_sold):
    store, lost_store, east = [await open_store(name) for name in ("old", "lost", "old-east")]
    saved_tasks, tasks = (TaskStore(AsyncMock(return_value=x), 0.0) for x in (lost_store, east))
    await saved_tasks.save_task(task := build_task(1000), b"request")
    if is_sold:
        await saved_tasks.retain_task("buyer", "task")
    await write_backup(store, tmp_path / "archive", {"east": lost_store})
    await tasks.save_task(msgspec.structs.replace(task, created_at=task.created_at + 1), b"request")
    config = write_market_config(tmp_path, "old")

    assert (await invoke_command("restore", "--buyer-store", "east", *config)).exit_code == 0

    page = await tasks.list_tasks("buyer", None, 10)
    assert page.items == [await tasks.get_task("buyer", "task")]


async def test_buyer_store_restore_uses_the_backup_and_the_archive(open_store, tmp_path):
    store, lost_store, east = [await open_store(name) for name in ("old", "lost", "old-east")]
    await lost_store.put_many([Put("quote/b/sold", b""), Put("quote/b/purged", b"", 1.0)])
    for name in ("archive", "nightly"):
        await write_backup(store, tmp_path / name, {"east": lost_store})
    await east.put_document("quote/b/later", b"")
    config = write_market_config(tmp_path, "old")
    assert (await invoke_command("archive", "--once", "--accept-data-loss", *config)).exit_code == 0
    await east.delete_document("quote/b/later")

    restore = await invoke_command(
        "restore", tmp_path / "nightly", "--buyer-store", "east", *config
    )

    assert [x.key for x in await read_data(east)] == ["quote/b/later", "quote/b/sold"]
    assert (restore.exit_code, (await invoke_command("verify", *config)).exit_code) == (0, 0)


async def test_buyer_that_is_admitted_after_its_import_keeps_its_sold_quote(open_store):
    store, east = await open_store("new"), await open_store("new-east")
    directory = Directory(store, "", {"east": east})
    buyer_stores, quote_key = (
        BuyerStores(store, {"east": east}, directory),
        build_quote_key("b2", "q"),
    )
    await (await buyer_stores.get_store("b2")).put_document(quote_key, b"sold")

    for buyer_id in ("b", "b2", "b2"):
        await directory.admit_party(AdmissionRequest(buyer_id, "buyer"))

    assert await (await buyer_stores.get_store("b2")).get_document(quote_key) is not None
    assert await buyer_stores.get_store("b") is east


async def test_import_finds_the_surviving_store_of_a_buyer_whose_admission_is_lost(open_store):
    """`force-recovery` of the ledger's store leaves the buyer stores as they were."""
    store, east = await open_store("new"), await open_store("new-east")
    await east.put_document(build_quote_key("b", "q"), b"sold")
    importer = ReceiptImporter({"": store, "east": east})

    assert await importer._get_buyer_store("b") is east


async def test_forced_recovery_refuses_another_markets_archive(open_store, tmp_path, monkeypatch):
    for name in ("other", "own"):
        store, east = await open_store(name), await open_store(f"{name}-east")
        await record_deposits(store, name)
        await east.put_document("quote/b/q", name.encode())
        await write_backup(store, tmp_path / f"{name}-backup", {"east": east})

    with pytest.raises(LatticeError, match="of another market"):
        await complete_disk(monkeypatch, east, tmp_path / "other-backup")

    assert (await east.get_document("quote/b/q")).value == b"own"


async def test_remedy_of_a_refused_backup_applies_to_that_backup(open_store, tmp_path):
    await record_deposits(store := await open_store("old"), "first")
    await write_backup(store, tmp_path / "archive")
    await record_deposits(store, "abandoned")
    await write_backup(store, path := tmp_path / "nightly backup")
    await invoke_command("restore", *(config := write_config(tmp_path, "new", archive="archive")))
    refusal = await invoke_command("backup", "--output", path, *config)

    await invoke_command(*shlex.split(str(refusal.exception).split("`")[1])[2:], *config)

    assert (await invoke_command("backup", "--output", path, *config)).exit_code == 0
