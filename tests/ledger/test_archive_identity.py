"""An archiver copies only the archived store, and confirms writes only on the nodes' archive."""

import math
import shutil
from contextlib import suppress
from unittest.mock import Mock

import pytest
from obstore.exceptions import AlreadyExistsError
from obstore.store import MemoryStore
from prometheus_client import CollectorRegistry

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.objects import bucket
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery import archiver
from lattice_exchange.recovery.archive import writer
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.objects import DamagedArchiveError
from lattice_exchange.recovery.history import find_archive_progress
from lattice_exchange.recovery.identity import read_saved_identity, read_store_identity
from lattice_exchange.store.archive_markers import NODES_ARCHIVE_KEY
from testing.archives import (
    open_archiver,
    open_backup,
    restore_backup,
    update_archive,
    write_backup,
)
from tests.ledger import test_service
from tests.ledger.test_archive import follow_store, record_deposits

pytestmark = [pytest.mark.anyio, pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)]
spare_store = test_service.spare_store


async def run_one_heartbeat(store, path, configured_location=None):
    follower = await open_archiver(store, open_archive(path))
    follower._writer.merge_runs = Mock(side_effect=InterruptedError)
    with suppress(InterruptedError):
        await follower.follow_store(configured_location)


async def test_store_and_its_copy_record_their_market(store, tmp_path):
    await record_deposits(store, "first")
    await write_backup(store, path := tmp_path / "archive")

    identity = await read_store_identity(store)

    assert identity == read_saved_identity(open_backup(path))
    assert identity.market_id is not None


async def test_accepted_loss_does_not_archive_another_store(store, spare_store, tmp_path):
    await record_deposits(store, "first")
    await record_deposits(spare_store, "other")
    await write_backup(store, path := tmp_path / "archive")

    with pytest.raises(LatticeError, match="of another market"):
        await update_archive(spare_store, open_archive(path), accepts_data_loss=True)


@pytest.mark.parametrize("origin", ["current", "release_0_4_0", "restored"])
@pytest.mark.parametrize("has_other_archive", [False, True])
async def test_absent_archive_of_the_nodes_is_not_started_again(
    store, spare_store, tmp_path, origin, has_other_archive
):
    await record_deposits(store, "first")
    await run_one_heartbeat(store, path := tmp_path / "archive")
    if origin == "release_0_4_0":
        await store.delete_document(NODES_ARCHIVE_KEY)
    if has_other_archive:
        await write_backup(spare_store, tmp_path / "other")
    if origin == "restored":
        await write_backup(store, path)
        await restore_backup(store := spare_store, path)
    path.rename(tmp_path / "unmounted")
    if has_other_archive:
        (tmp_path / "other").rename(path)

    for call in (run_one_heartbeat, write_backup):
        with pytest.raises(LatticeError, match="no longer holds the archive"):
            await call(store, path)
    assert path.exists() == has_other_archive

    await update_archive(store, open_archive(path), accepts_data_loss=True)
    await run_one_heartbeat(store, path)


async def test_deleted_backup_is_started_again(store, tmp_path):
    await record_deposits(store, "first")
    await run_one_heartbeat(store, tmp_path / "archive")
    await write_backup(store, path := tmp_path / "monday")
    shutil.rmtree(path)

    assert (await write_backup(store, path)).entry_count == 1


@pytest.mark.parametrize("tail_commit_count", [1, 64])
async def test_commit_into_an_emptied_location_confirms_nothing(
    store, tmp_path, monkeypatch, tail_commit_count
):
    monkeypatch.setattr(writer, "_MAX_TAIL_COMMIT_COUNT", tail_commit_count)
    monkeypatch.setattr(archiver, "_HEARTBEAT_INTERVAL_SECONDS", 3600.0)
    await record_deposits(store, "first")
    async with follow_store(store, open_archive(path := tmp_path / "a")) as wait_for_entry:
        await wait_for_entry(1)
        path.rename(tmp_path / "unmounted")
        await record_deposits(store, "second")
        with pytest.raises(DamagedArchiveError):
            await wait_for_entry(2)

    with pytest.raises(LatticeError):
        await run_one_heartbeat(store, path)
    assert (await find_archive_progress(store)).journal_sequence == 1


@pytest.mark.parametrize("is_configured", [False, True], ids=["store_file", "other_node_file"])
async def test_second_copy_confirms_nothing(store, tmp_path, is_configured):
    (link := tmp_path / "link").symlink_to(path := tmp_path / "archive")
    monitor = ArchiveMonitor(store, math.inf, CollectorRegistry(), str(link))
    await monitor.follow_progress()
    await record_deposits(store, "first")

    await run_one_heartbeat(store, copy := tmp_path / "copy", str(copy) if is_configured else None)
    await monitor.follow_progress()

    assert not monitor.has_entry(1)
    assert (str(copy) in monitor.find_warning()) == is_configured
    await run_one_heartbeat(store, path)
    assert await monitor.wait_for_entry(1)
    await monitor.close()


@pytest.mark.parametrize("conflict_count", [1, 100])
@pytest.mark.usefixtures("store")
async def test_conflict_of_the_bucket_is_not_taken_for_a_stored_object(monkeypatch, conflict_count):
    stored, conflicts = MemoryStore(), iter(range(conflict_count))

    def put_object(*arguments, **options):
        if next(conflicts, None) is not None:
            raise AlreadyExistsError("409 ConditionalRequestConflict")
        return stored.put(*arguments, **options)

    for name in bucket._CREDENTIAL_VARIABLES:
        monkeypatch.setenv(name, "unused")
    client = Mock(put=put_object, get=stored.get, head=stored.head)
    monkeypatch.setattr(bucket, "S3Store", Mock(from_url=Mock(return_value=client)))
    monkeypatch.setattr(bucket, "_CONFLICT_BACKOFF_SECONDS", 0.0)
    objects = open_archive("s3://bucket/market")

    if conflict_count == 1:
        assert objects.get_content(objects.put_content(b"page")) == b"page"
    else:
        with pytest.raises(LatticeError, match="with a conflict"):
            objects.put_content(b"page")
