"""A recovery has everything in the sources that it was given, or it fails and names the loss."""

import asyncio
import shlex
import time
from contextlib import asynccontextmanager
from datetime import UTC, datetime
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.cli import replica as replica_cli
from lattice_exchange.migrations.store import runner
from lattice_exchange.objects.single import open_location
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery import market_restore
from lattice_exchange.recovery.archive import writer
from lattice_exchange.recovery.archive.commits import build_commit_name
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.groups.records import parse_group_id
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import open_backup, update_archive, write_backup
from testing.groups import STORAGE_KEY, collect_all_groups, publish_content
from testing.tasks import build_task, read_request, save_task
from tests.ledger.test_archive import read_data, record_deposits, write_config
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_backup_contents import record_purchase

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


def format_commit_time(location):
    return datetime.fromtimestamp(open_backup(location).archived_at + 1e-5, UTC).isoformat()


async def complete_disk(monkeypatch, store, location):
    """Run the second half of `force-recovery` on `store` instead of a replica set."""

    @asynccontextmanager
    async def connect_store(_):
        yield store

    monkeypatch.setattr(replica_cli, "connect_store", connect_store)
    monkeypatch.setattr(replica_cli, "MongoConfig", Mock())
    config = Mock(endpoints=[])
    return await replica_cli._complete_from_archive(config, open_backup(location))


async def test_forced_recovery_changes_no_disk_without_a_ledger(open_store, tmp_path, monkeypatch):
    await record_deposits(store := await open_store("ledger"), "first")
    await write_backup(store, tmp_path / "backup")
    await (disk := await open_store("other")).put_document("quote/b/q", b"")

    with pytest.raises(LatticeError, match="has no ledger"):
        await complete_disk(monkeypatch, disk, tmp_path / "backup")

    assert [document.key for document in await read_data(disk)] == ["quote/b/q"]


async def test_archive_without_a_sold_quote_is_reported(open_store, tmp_path):
    await record_purchase(store := await open_store("old"))
    await write_backup(store, path := tmp_path / "archive")
    config = write_config(tmp_path, "new", archive="archive")

    for arguments in (("verify-backup", path), ("restore", *config)):
        result = await invoke_command(*arguments, "--json")
        assert result.exit_code == 1
        assert "lacks a permanent copy of quote/b/quote-1" in result.stdout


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
        patch.setattr(market_restore, "postpone_purges", Mock(side_effect=OSError("disk full")))
        assert "disk full" in str((await invoke_command("restore", *config)).exception)
    restored_store = await open_store("new")

    with monkeypatch.context() as patch:
        patch.setattr(runner, "asyncio", Mock(sleep=AsyncMock(side_effect=TimeoutError)))
        with pytest.raises(TimeoutError):
            await runner.wait_until_migrated(restored_store, None)
    assert "has not ended" in (await invoke_command("verify", *config)).stdout

    assert (await invoke_command("restore", *config)).exit_code == 0
    assert (await runner.wait_until_migrated(restored_store, None)).completed_count > 0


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


@pytest.mark.parametrize("has_loss", [False, True])
async def test_backup_continues_exactly_if_the_restore_lost_nothing(open_store, tmp_path, has_loss):
    store = await open_store("old")
    await record_deposits(store, "first")
    await update_archive(store, open_archive(tmp_path / "archive"))
    if has_loss:
        await store.put_document("quote/b/q", b"")
    await update_archive(store, open_archive(path := tmp_path / "nightly"))
    config = write_config(tmp_path, "new", archive="archive")
    assert (await invoke_command("restore", *config)).exit_code == 0
    await record_deposits(await open_store("new"), "second")

    backup = await invoke_command("backup", "--output", path, *config)

    assert backup.exit_code == has_loss
    assert ("is behind" in str(backup.exception)) == has_loss


@pytest.mark.parametrize("command", ["restore", "force-recovery"])
async def test_recovery_keeps_unsold_rows_for_an_import(open_store, tmp_path, monkeypatch, command):
    async def open_groups(name):
        objects = await open_location(str(tmp_path / f"{name}.sqlite3.objects"))
        return GroupStore(await open_store(name), objects, STORAGE_KEY)

    groups, task = await open_groups("old"), build_task(-1_000)
    store = groups.store
    await record_deposits(store, "first")
    chunk_name = await publish_content(groups, b"rows")
    await save_task(groups, task, b"request", [parse_group_id(chunk_name)])
    await store.put_document("quote/buyer/q", b"signed", expires_at=task.expires_at)
    await write_backup(store, path := tmp_path / "archive")
    if command == "restore":
        result = await invoke_command("restore", *write_config(tmp_path, "new", archive="archive"))
        assert result.exit_code == 0
        store = (groups := await open_groups("new")).store
    else:
        await complete_disk(monkeypatch, store, path)

    await collect_all_groups(groups, time.time() + 6 * 86_400)

    assert await read_request(groups, task) == b"request"
    assert await groups.read_object(chunk_name) == b"rows"
    assert (await store.get_document("quote/buyer/q")).value == b"signed"
    await store.purge_expired(time.time() + 8 * 86_400)
    assert [x.key for x in await read_data(store) if x.expires_at] == []


async def test_forced_recovery_refuses_another_markets_archive(open_store, tmp_path, monkeypatch):
    for name in ("other", "own"):
        store = await open_store(name)
        await record_deposits(store, name)
        await store.put_document("quote/b/q", name.encode())
        await write_backup(store, tmp_path / f"{name}-backup")

    with pytest.raises(LatticeError, match="of another market"):
        await complete_disk(monkeypatch, store, tmp_path / "other-backup")

    assert (await store.get_document("quote/b/q")).value == b"own"


async def test_remedy_of_a_refused_backup_applies_to_that_backup(open_store, tmp_path):
    await record_deposits(store := await open_store("old"), "first")
    await write_backup(store, tmp_path / "archive")
    await record_deposits(store, "abandoned")
    await write_backup(store, path := tmp_path / "nightly backup")
    await invoke_command("restore", *(config := write_config(tmp_path, "new", archive="archive")))
    refusal = await invoke_command("backup", "--output", path, *config)

    await invoke_command(*shlex.split(str(refusal.exception).split("`")[1])[2:], *config)

    assert (await invoke_command("backup", "--output", path, *config)).exit_code == 0
