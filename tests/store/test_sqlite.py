import asyncio
import contextlib
import os
import sqlite3
import stat
import subprocess
import sys

import pytest
from filelock import FileLock

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.sqlite import SqliteStore

pytestmark = pytest.mark.anyio

INCREMENT_AND_CRASH = """
import asyncio, os, signal, sys
from lattice_exchange.store.sqlite import SqliteStore

async def main():
    store = await SqliteStore.open(sys.argv[1], timeout_seconds=120)
    for _ in range(50):
        await store.update_object("count", int, lambda count: (count or 0) + 1)
    os.kill(os.getpid(), signal.SIGKILL)

asyncio.run(main())
"""
REPLACE_LARGE_DOCUMENT = """
import asyncio, os, sys
from lattice_exchange.store.sqlite import SqliteStore

async def replace_document():
    store = await SqliteStore.open(sys.argv[1])
    for _ in range(2):
        await store.put_document("key", os.urandom(2**20))
    await store.close()

asyncio.run(replace_document())
"""


@pytest.fixture
def shared_database(tmp_path):
    """A database that four processes created, incremented and died on, all at once."""
    path = tmp_path / "store.sqlite3"
    command = [sys.executable, "-c", INCREMENT_AND_CRASH, path]
    processes = [subprocess.Popen(command) for _ in range(4)]
    assert [process.wait() for process in processes] == [-9] * 4
    return path


async def test_writes_of_killed_processes_survive(shared_database):
    store = await SqliteStore.open(shared_database)
    assert await store.get_object("count", int) == 200
    await store.close()
    assert stat.S_IMODE(shared_database.stat().st_mode) == 0o600


async def test_held_lock_times_out_writes_but_not_reads(tmp_path):
    store = await SqliteStore.open(tmp_path / "store.sqlite3", timeout_seconds=0.05)
    with contextlib.closing(sqlite3.connect(tmp_path / "store.sqlite3")) as connection:
        connection.execute("BEGIN IMMEDIATE")
        with pytest.raises(StoreError) as raised:
            await store.put_document("a", b"")
        assert await store.get_document("a") is None
    await store.close()
    assert raised.value.code is ErrorCode.OUTCOME_UNKNOWN


async def test_checkpoints_and_commits_of_all_processes_share_one_lock(tmp_path):
    """SQLite's own lock does not cover a checkpoint, which the WAL-reset bug requires."""
    (tmp_path / "link.sqlite3").symlink_to(tmp_path / "store.sqlite3")
    store = await SqliteStore.open(tmp_path / "link.sqlite3", timeout_seconds=0.05)
    with FileLock(tmp_path / "store.sqlite3.lock"), pytest.raises(StoreError):
        await store.put_document("a", b"")
    await store.put_document("b", b"")
    assert [document.key for document in await store.scan_documents("")] == ["b"]
    await store.close()


async def test_concurrent_insertions_are_not_reported_as_damage(tmp_path):
    """A read compares two indexes, which agree only within one snapshot."""
    store = await SqliteStore.open(tmp_path / "store.sqlite3")
    keys = [f"{number:03}" for number in range(200)]

    async def insert_keys():
        for key in keys:
            await store.put_document(key, b"")

    insertion = asyncio.create_task(insert_keys())
    while not insertion.done():
        found_keys = [document.key for document in await store.scan_documents("")]
        assert found_keys == keys[: len(found_keys)]
    await insertion
    await store.close()


async def test_file_that_is_not_a_database_is_refused(tmp_path):
    (tmp_path / "store.sqlite3").write_text("features,label\n" * 100)
    with pytest.raises(StoreError, match="not a database"):
        await SqliteStore.open(tmp_path / "store.sqlite3")


async def test_newer_format_is_refused(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "store.sqlite3")) as connection:
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(LatticeError, match="format version 2"):
        await SqliteStore.open(tmp_path / "store.sqlite3")


async def test_existing_store_opens_and_reads_while_another_process_holds_its_lock(tmp_path):
    path = tmp_path / "store.sqlite3"
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((writer := await SqliteStore.open(path)).close)
        await writer.put_object("count", 7)
        stack.enter_context(FileLock(f"{path}.lock"))
        stack.enter_context(contextlib.closing(sqlite3.connect(path))).execute("BEGIN EXCLUSIVE")

        store = await SqliteStore.open(path, timeout_seconds=0.05)

        stack.push_async_callback(store.close)
        assert await store.get_object("count", int) == 7


def test_large_write_creates_no_temporary_file(tmp_path):
    """SQLite unlinks such a file at once, which still changes its directory's modification time."""
    (temporary_directory := tmp_path / "temporary").mkdir()
    os.utime(temporary_directory, (0, 0))
    command = [sys.executable, "-c", REPLACE_LARGE_DOCUMENT, tmp_path / "store.sqlite3"]

    subprocess.run(command, env=os.environ | {"SQLITE_TMPDIR": temporary_directory}, check=True)

    assert temporary_directory.stat().st_mtime == 0
