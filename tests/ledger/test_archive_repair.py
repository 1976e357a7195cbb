"""The archiver finds lost and damaged objects, and makes the archive restorable again."""

import asyncio
import random
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest
from structlog.testing import capture_logs

from lattice_exchange.recovery import background_scrub
from lattice_exchange.recovery.archive.commits import build_commit_name
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.objects import DamagedArchiveError
from testing.archives import (
    open_backup,
    restore_backup,
    update_archive,
    write_backup,
)
from testing.waiting import wait_until
from tests.ledger import test_archive
from tests.ledger.test_archive import follow_store, read_data, record_deposits, select_data

pytestmark = pytest.mark.anyio
use_sqlite = pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
spare_store, small_limits = test_archive.spare_store, test_archive.small_limits


async def create_archive(store, path):
    await record_deposits(store, "first", "second")
    await store.put_document("model", random.Random(0).randbytes(100_000))
    await write_backup(store, path)
    return sorted(path.glob("objects/*/*"), key=lambda file: file.stat().st_size)


def find_archived_data(path):
    with suppress(DamagedArchiveError):
        return select_data(open_backup(path).iterate_documents())


@use_sqlite
@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("is_deleted", [False, True])
async def test_backup_replaces_any_object_and_changes_none(store, tmp_path, is_deleted):
    files = await create_archive(store, original := tmp_path / "archive")
    assert len(files) > 3

    for index, file in enumerate(files):
        path = shutil.copytree(original, tmp_path / str(index))
        (damaged_file := path / file.relative_to(original)).write_bytes(b"damaged")
        if is_deleted:
            damaged_file.unlink()
        contents = {item: item.read_bytes() for item in path.glob("objects/*/*")}

        assert (await write_backup(store, path)).problems == []
        assert find_archived_data(path) == await read_data(store)
        assert {item: item.read_bytes() for item in contents} == contents


@pytest.mark.parametrize("target", ["index", "value", "commit"])
async def test_running_archiver_repairs_its_archive(
    store, spare_store, tmp_path, monkeypatch, target
):
    rate = background_scrub._DIRECTORY_RATE._replace(pause_seconds=0.05)
    monkeypatch.setattr(background_scrub, "_DIRECTORY_RATE", rate)
    files = await create_archive(store, path := tmp_path / "archive")
    file = {"index": files[0], "value": files[-1], "commit": path / build_commit_name(2)}[target]
    expected_documents = await read_data(store)

    def is_repaired():
        return find_archived_data(path) == expected_documents

    async with follow_store(store, open_archive(path)) as wait_for_entry:
        await wait_for_entry(2)
        file.write_bytes(b"damaged")
        await asyncio.to_thread(wait_until, is_repaired, "the archive is repaired")
        await record_deposits(store, "third")
        await wait_for_entry(3)

    assert (await restore_backup(spare_store, path)).problems == []
    assert await read_data(spare_store) == await read_data(store)


@use_sqlite
async def test_archiver_logs_damage_that_it_finds_before_its_scrub(store, tmp_path, monkeypatch):
    monkeypatch.setattr(background_scrub, "scrub_snapshot", lambda *_, **__: iter(()))
    for file in await create_archive(store, path := tmp_path / "archive"):
        file.unlink()
    await record_deposits(store, "third")

    with capture_logs() as entries:
        async with follow_store(store, open_archive(path)) as wait_for_entry:
            await wait_for_entry(3)

    assert [entry["event"] for entry in entries].count("archive_damaged") == 1
    assert find_archived_data(path) == await read_data(store)


@use_sqlite
async def test_repair_keeps_the_intact_copy_of_a_damaged_row(store, tmp_path):
    await store.put_document("row", b"intact")
    files = await create_archive(store, path := tmp_path / "archive")
    expected_documents = await read_data(store)
    with closing(sqlite3.connect(tmp_path / "store.sqlite3")) as connection, connection:
        query = "SELECT name, sql FROM sqlite_master WHERE type = 'trigger'"
        triggers = dict(connection.execute(query))
        for name in triggers:  # A disk fault adds nothing to the change log.
            connection.execute(f"DROP TRIGGER {name}")
        connection.execute("UPDATE documents SET value = ? WHERE key = 'row'", [b"broken"])
        for statement in triggers.values():
            connection.execute(statement)
    files[-1].unlink()

    assert (await write_backup(store, path)).problems == []
    assert find_archived_data(path) == expected_documents


@use_sqlite
async def test_damaged_archive_is_not_replaced_by_an_empty_store(store, spare_store, tmp_path):
    (await create_archive(store, path := tmp_path / "archive"))[0].unlink()
    expected_digest = open_backup(path).digest
    with closing(sqlite3.connect(tmp_path / "store.sqlite3")) as connection, connection:
        connection.execute("DELETE FROM documents WHERE key GLOB 'ledger/*'")

    for empty_store in (store, spare_store):
        with pytest.raises(DamagedArchiveError):
            await write_backup(empty_store, path)

    assert open_backup(path).digest == expected_digest


@use_sqlite
@pytest.mark.parametrize("number", [1, 3, 4])
@pytest.mark.parametrize("is_deleted", [False, True])
async def test_archiver_continues_after_a_damaged_recent_commit(
    store, tmp_path, number, is_deleted
):
    await create_archive(store, path := tmp_path / "archive")
    await record_deposits(store, "third")
    await write_backup(store, path)
    (file := path / build_commit_name(number)).write_bytes(b"damaged")
    if is_deleted:
        file.unlink()
    await record_deposits(store, "fourth")

    if number == 4 and not is_deleted:  # The store has no marker of a backup's last commit.
        with pytest.raises(DamagedArchiveError, match="--accept-data-loss"):
            await write_backup(store, path)
        await update_archive(store, open_archive(path), accepts_data_loss=True)
    async with follow_store(store, open_archive(path)) as wait_for_entry:
        await wait_for_entry(4)

    assert find_archived_data(path) == await read_data(store)


@use_sqlite
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the scrub finds a lost object")
async def test_nothing_is_confirmed_on_a_damaged_archive(store, tmp_path, monkeypatch):
    monkeypatch.setattr(
        background_scrub, "scrub_snapshot", lambda *_, **__: iter(())
    )  # Between passes.
    files = await create_archive(store, path := tmp_path / "archive")

    async with follow_store(store, open_archive(path)) as wait_for_entry:
        await wait_for_entry(2)
        files[0].unlink()
        await record_deposits(store, "third")
        await wait_for_entry(3)

    assert find_archived_data(path) == await read_data(store)
