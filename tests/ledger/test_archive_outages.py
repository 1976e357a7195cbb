"""The archiver and a restore outlast timeouts, a moved store and another writer."""

import asyncio
import itertools
import math
import threading
from contextlib import asynccontextmanager, suppress
from unittest.mock import AsyncMock, Mock

import pytest
from prometheus_client import CollectorRegistry

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.exchange.settlement.confirmations import Confirmations
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery import archiver, daemon
from lattice_exchange.recovery.archive.commits import CommitConflictError
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.snapshot import find_saved_document
from lattice_exchange.recovery.ledger_verification import verify_store
from lattice_exchange.recovery.restore_marker import require_finished_restore
from lattice_exchange.store.archive_markers import PROGRESS_KEY, ArchiveProgress
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import (
    open_backup,
    restore_backup,
    update_archive,
    write_backup,
)
from testing.waiting import await_with_timeout
from tests.ledger import test_service
from tests.ledger.test_archive import follow_store, read_data, record_deposits, write_config

pytestmark = [pytest.mark.anyio, pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)]
ledger, spare_store = test_service.ledger, test_service.spare_store


@pytest.fixture(autouse=True)
def short_intervals(monkeypatch):
    monkeypatch.setattr(archiver, "_HEARTBEAT_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(daemon, "_RETRY_DELAY_SECONDS", 0.05)
    monkeypatch.setattr(daemon, "_CONFIG_POLL_SECONDS", 0.05)


@asynccontextmanager
async def run_daemon(config_file, path):
    task = asyncio.create_task(daemon.follow_configured_store(config_file, str(path), AsyncMock()))
    try:
        yield
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def wait_for_entry(store, sequence):
    monitor = ArchiveMonitor(store, math.inf, CollectorRegistry())
    try:
        await await_with_timeout(monitor.wait_for_entry(sequence))
    finally:
        await monitor.close()


async def raise_timeout(*_):
    raise StoreError(ErrorCode.UNAVAILABLE, "injected")


async def test_archiver_follows_its_configuration_to_a_new_store(store, spare_store, tmp_path):
    await record_deposits(store, "first")
    _, config_file = write_config(tmp_path, "store", archive="archive")
    async with run_daemon(config_file, path := tmp_path / "archive"):
        await wait_for_entry(store, 1)
        await write_backup(store, path)
        write_config(tmp_path, "spare", archive="archive")[1].replace(config_file)
        await restore_backup(spare_store, path)
        await record_deposits(spare_store, "second")

        await wait_for_entry(spare_store, 2)

    assert archiver.read_saved_head(open_backup(path)).journal_sequence == 2


async def test_candidate_whose_archive_hangs_leaves_the_lease_to_another(
    store, store_config, tmp_path, monkeypatch
):
    monkeypatch.setattr(daemon, "_RESPONSE_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(daemon, "_BACKOFF_SECONDS", 3600.0)
    location, is_blocked, is_ended = str(tmp_path / "a"), threading.Event(), threading.Event()
    hanging, healthy = open_archive(location), open_archive(location)

    def block_request(*_):
        is_blocked.set()
        is_ended.wait()
        raise OSError("injected")

    hanging.has_object = hanging.create_object = block_request
    monkeypatch.setattr(daemon, "open_archive", Mock(side_effect=[hanging, *[healthy] * 100]))
    await record_deposits(store, "first")

    def start_candidate(name):
        candidate = daemon.ArchiveCandidate(name, location, location)
        return start_subtask(candidate.compete_for_archive(store_config))

    try:
        async with start_candidate("hanging"):
            await asyncio.to_thread(is_blocked.wait)
            async with start_candidate("healthy"):
                await wait_for_entry(store, 1)
    finally:
        is_ended.set()

    assert archiver.read_saved_head(open_backup(location)).journal_sequence == 1


async def test_backup_succeeds_if_a_running_archiver_wins_every_commit(
    store, tmp_path, monkeypatch
):
    async def lose_commit(_):
        await record_deposits(store, f"load-{store.read_time()}")
        raise CommitConflictError("archive")

    await record_deposits(store, "first")
    async with follow_store(store, open_archive(path := tmp_path / "a")) as wait_for_first:
        await wait_for_first(1)
        monkeypatch.setattr(archiver.Archiver, "update_archive", lose_commit)
        await store.put_document("task/b/t", b"rows")

        snapshot = await update_archive(store, open_archive(path))

    assert find_saved_document(snapshot, "task/b/t")


async def test_full_disk_is_reported_with_its_path(store, tmp_path, monkeypatch):
    def raise_full_disk(_):
        raise OSError(28, "No space left on device")

    (path := tmp_path / "archive" / "commits/000/000/000").mkdir(parents=True)
    monkeypatch.setattr("lattice_exchange.objects.directory.sync_path", raise_full_disk)

    with pytest.raises(OSError, match=str(path)):
        await write_backup(store, tmp_path / "archive")


async def test_receipt_waits_for_the_release_and_not_for_later_entries(ledger, store):
    monitor = ArchiveMonitor(store, 0.01, CollectorRegistry())
    confirmations = Confirmations(store, monitor)

    async def publish_progress():
        sequence = (await ledger.get_head()).journal_sequence
        progress = ArchiveProgress("archive", sequence, store.read_time())
        await store.put_object(PROGRESS_KEY, progress)
        await monitor.refresh_progress()

    payment_id = (await test_service.hold_payment(ledger, "quote")).payment_id
    await ledger.settle_payment(payment_id, test_service.AUDITED_IDS)
    await publish_progress()
    payment = await ledger.release_credits(payment_id, {"x": 30})

    with pytest.raises(LatticeError, match="needs the archive"):
        await confirmations.confirm_payment(payment)
    await publish_progress()
    await record_deposits(store, "later")
    await confirmations.confirm_payment(payment)
    await monitor.close()


@pytest.mark.parametrize("is_store_down", [False, True])
async def test_backup_reads_the_whole_store_if_only_its_change_log_times_out(
    store, tmp_path, monkeypatch, is_store_down
):
    await write_backup(store, path := tmp_path / "archive")
    await record_deposits(store, "first")
    old_position, read_changes = open_backup(path).commit.stores[""].position, store.read_changes

    async def read_unless_old(position):
        return await (raise_timeout if position == old_position else read_changes)(position)

    monkeypatch.setattr(store, "read_changes", read_unless_old)
    if is_store_down:
        monkeypatch.setattr(store, "get_change_position", raise_timeout)
        with pytest.raises(StoreError, match="injected"):
            await write_backup(store, path)
    else:
        assert (await write_backup(store, path)).entry_count == 1


@pytest.mark.parametrize("is_applied", [False, True])
async def test_restore_outlasts_a_timeout_of_each_write(store, tmp_path, monkeypatch, is_applied):
    await record_deposits(store, "first")
    await write_backup(store, path := tmp_path / "archive")

    async def restore_with_timeout(failing_index):
        target = await SqliteStore.open(tmp_path / f"{failing_index}.sqlite3")
        write, indexes = target._writer.run_exclusively, itertools.count()

        async def write_or_time_out(operation):
            if next(indexes) != failing_index:
                return await write(operation)
            if is_applied:
                await write(operation)
            return await raise_timeout()

        monkeypatch.setattr(target._writer, "run_exclusively", write_or_time_out)
        try:
            assert (await restore_backup(target, path)).entry_count == 1
            await require_finished_restore(target)
            assert await read_data(target) == await read_data(store)
        finally:
            await target.close()
        return next(indexes)

    write_count = await restore_with_timeout(None)
    assert write_count >= 5
    for failing_index in range(write_count):
        assert await restore_with_timeout(failing_index) > write_count


async def test_delayed_write_of_the_head_undoes_no_later_entry(
    store, spare_store, tmp_path, monkeypatch
):
    await record_deposits(store, "first")
    await write_backup(store, path := tmp_path / "archive")
    write, operations = spare_store._writer.run_exclusively, []

    async def record_write(operation):
        operations.append(operation)
        return await write(operation)

    monkeypatch.setattr(spare_store._writer, "run_exclusively", record_write)
    await restore_backup(spare_store, path)
    write_head = operations[-2]  # The last one deletes the marker of the unfinished restore.
    await record_deposits(spare_store, "second")

    with suppress(LatticeError):
        await write(write_head)

    report = await verify_store(spare_store)
    assert (report.entry_count, list(report.problems)) == (2, [])
