"""An archive follows the store of both engines, and notices when either side loses history."""

import asyncio
import itertools
import os
import random
import shutil
import time
from contextlib import asynccontextmanager, nullcontext, suppress

import msgspec
import pytest

from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery import loading
from lattice_exchange.recovery.archive import capture, runs, writer
from lattice_exchange.recovery.archive.commits import (
    CommitConflictError,
    build_commit_name,
    describe_gaps,
)
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.objects import DamagedArchiveError, DirectoryObjects
from lattice_exchange.recovery.archive.snapshot import load_snapshot
from lattice_exchange.recovery.history import compare_with_archive, find_archive_progress
from lattice_exchange.recovery.ledger_verification import verify_saved_store, verify_store
from lattice_exchange.recovery.restore import complete_store, restore_store
from lattice_exchange.store import sqlite_changes
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.archive_markers import MARKER_PREFIX
from lattice_exchange.store.base import MAX_VALUE_BYTES, Put, StoreError
from lattice_exchange.store.blobs import CHUNK_BYTES, find_intact_blob, get_blob, put_blob
from lattice_exchange.store.config import open_store
from lattice_exchange.store.mongodb_store import changes as mongodb_changes
from lattice_exchange.store.mongodb_store import store as mongodb
from lattice_exchange.store.runtime_rows import RUNTIME_PREFIXES
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import (
    BUCKET_NAME,
    open_archiver,
    open_backup,
    restore_backup,
    run_s3_server,
    update_archive,
    write_backup,
)
from testing.cli import call_lattice
from testing.waiting import await_with_timeout, wait_until
from tests.ledger import test_service
from tests.ledger.test_service import AUDITED_IDS, BUYER, hold_payment

pytestmark = pytest.mark.anyio
ledger, spare_store = test_service.ledger, test_service.spare_store


@pytest.fixture
def small_limits(monkeypatch):
    """Make a few documents span several batches, pages, runs and merges."""
    for module in (mongodb, mongodb_changes, sqlite_changes):
        monkeypatch.setattr(module, "EXPORT_BATCH_SIZE", 4)
    for module in (capture, writer):
        monkeypatch.setattr(module, "MAX_BUFFER_BYTES", 4000)
    monkeypatch.setattr(runs, "_PAGE_BYTES", 1500)
    monkeypatch.setattr(writer, "_MAX_TAIL_COMMIT_COUNT", 3)


@pytest.fixture(scope="module")
def s3_variables(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as variables:
        yield variables


@pytest.fixture(params=["directory", "bucket"])
def location(request, tmp_path, monkeypatch):
    if request.param == "directory":
        return str(tmp_path / "archive")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in request.getfixturevalue("s3_variables").items():
        monkeypatch.setenv(name, value)
    objects = open_archive(f"s3://{BUCKET_NAME}/{tmp_path.name}")

    def is_writable():
        with suppress(LatticeError):
            return objects.put_content(b"probe")

    wait_until(is_writable, "the S3 server accepts an upload")
    return objects.location


def select_data(documents):
    return [x for x in documents if not x.key.startswith((MARKER_PREFIX, *RUNTIME_PREFIXES))]


async def read_data(store):
    return select_data([document async for document in store.iterate_documents("")])


def measure_size(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


async def record_deposits(store, *idempotency_keys):
    for key in idempotency_keys:
        await Ledger(store).record_deposit(BUYER, 1, idempotency_key=key)


def write_config(directory, name, **settings):
    config = {"store": {"kind": "sqlite", "path": f"{name}.sqlite3"}, **settings}
    (path := directory / f"{name}.toml").write_bytes(msgspec.toml.encode(config))
    return "--config", path


async def run_command(*arguments):
    return await asyncio.to_thread(call_lattice, "ledger", *arguments)


@asynccontextmanager
async def follow_store(store, objects, configured_location=None):
    """Run an archiver, and yield a function that waits until it has a journal entry."""
    follower = await open_archiver(store, objects)
    task = asyncio.create_task(follower.follow_store(configured_location))

    async def wait_for_entry(sequence):
        while not task.done():
            progress = await find_archive_progress(store)
            if progress is not None and progress.journal_sequence >= sequence:
                return
            await asyncio.sleep(0.02)
        task.result()

    try:
        yield lambda sequence: await_with_timeout(wait_for_entry(sequence))
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


@pytest.mark.usefixtures("small_limits")
async def test_every_commit_under_load_is_a_consistent_ledger(ledger, store, tmp_path):
    async def make_payments():
        for index in range(8):
            payment = await hold_payment(ledger, f"quote-{index}")
            await ledger.settle_payment(payment.payment_id, AUDITED_IDS)
            await ledger.release_credits(payment.payment_id, {"x": 30, "y": 70})
            if index >= 3:  # The earlier payments overlap the first scan.
                await wait_for_entry(payment.hold_sequence)

    async with follow_store(store, objects := open_archive(tmp_path / "a")) as wait_for_entry:
        _, live_report = await asyncio.gather(make_payments(), verify_store(store))
        await wait_for_entry((await ledger.get_head()).journal_sequence)

    snapshot = open_backup(objects.location)
    numbers = range(1, snapshot.commit.number + 1)
    reports = [verify_saved_store(load_snapshot(objects, number)) for number in numbers]
    assert [report.problems for report in [live_report, *reports] if report.problems] == []
    assert len({report.entry_count for report in reports}) >= 4
    assert select_data(snapshot.iterate_documents()) == await read_data(store)


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("seed", range(3))
async def test_archive_equals_the_store_after_crashes_and_a_trimmed_log(
    tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(sqlite_changes, "_MAX_ENTRY_COUNT", 40)
    monkeypatch.setattr(sqlite_changes, "_TRIM_INTERVAL", 1)
    generator, store = random.Random(seed), await SqliteStore.open(tmp_path / "store")

    class CrashingObjects(DirectoryObjects):
        def create_object(self, name, content):
            crash_point = generator.randrange(60)
            is_created = crash_point != 0 and super().create_object(name, content)
            if crash_point < 2:
                raise OSError("crash before or after a write")
            return is_created

    objects, expected_states = CrashingObjects(tmp_path / "archive", is_durable=False), {}
    for _ in range(40):
        keys = [f"k{x:03d}" for x in generator.sample(range(100), generator.choice([2, 20, 70]))]
        puts = [
            Put(key, generator.randbytes(8), generator.choice([None, 5.0])) for key in keys[::2]
        ]
        await store.write_documents(puts, keys[1::2])
        with suppress(OSError):
            snapshot = await update_archive(store, objects)
            expected_states[snapshot.archived_at] = await read_data(store)
    await store.close()

    assert 10 < len(expected_states) < 40
    assert len(snapshot.store_commit.runs) < 10
    for until, expected_documents in expected_states.items():
        documents = open_backup(objects.location, until).iterate_documents()
        assert select_data(documents) == expected_documents


@pytest.mark.parametrize("keeps_deletions", [False, True])
def test_run_count_is_bounded_if_merges_get_no_time(tmp_path, monkeypatch, keeps_deletions):
    monkeypatch.setattr(runs, "_MAX_RUN_COUNT", 20)
    objects, generator = DirectoryObjects(tmp_path, is_durable=False), random.Random(0)
    compactor = runs.RunCompactor(objects, run_list := [], keeps_deletions=keeps_deletions)
    expected_rows = {}

    for _ in range(200):
        keys = map(str, generator.sample(range(500), 10))
        rows = {
            key: runs.Row(key, generator.choice([None, generator.randbytes(4)])) for key in keys
        }
        run_list += runs.write_run(objects, rows.values())
        expected_rows |= rows
        compactor.merge_runs(timeout_seconds=0)
        assert len(run_list) <= 20

    def select_rows(rows):
        return {row for row in rows if keeps_deletions or row.value is not None}

    assert select_rows(runs.merge_rows(objects, run_list)) == select_rows(expected_rows.values())


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_copies_continue_through_timeouts(ledger, store, spare_store, tmp_path, monkeypatch):
    def lose_every_other_reply(target, name):
        call, is_lost = getattr(target, name), itertools.cycle([False, True])

        async def call_unreliably(argument, *others):
            result = await call(argument, *others)
            if next(is_lost) and list(argument or ()) != ["ledger/head"]:
                raise StoreError(ErrorCode.OUTCOME_UNKNOWN, "injected")
            return result

        monkeypatch.setattr(target, name, call_unreliably)

    monkeypatch.setattr(loading, "_BATCH_SIZE", 2)
    lose_every_other_reply(store, "export_documents")
    lose_every_other_reply(spare_store, "import_documents")

    await write_backup(store, tmp_path / "archive")
    await restore_backup(spare_store, tmp_path / "archive")

    assert await read_data(spare_store) == await read_data(store)


async def test_blob_is_copied_once(store, spare_store, tmp_path):
    path, content = tmp_path / "archive", random.Random(0).randbytes(3 * CHUNK_BYTES)
    await put_blob(store, "task/upload", content, expires_at=4e9)
    await write_backup(store, path)
    await put_blob(store, "task/retained", content)
    await write_backup(store, path)
    await restore_backup(spare_store, path)
    await write_backup(spare_store, path)  # Another change log, so it compares every document.

    assert measure_size(path) < 1.01 * len(content)
    assert await get_blob(spare_store, "task/retained") == content


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_commands_restore_the_end_or_an_earlier_time(store, location, tmp_path):
    config = write_config(tmp_path, "store", archive=location)
    await record_deposits(store, "first")
    await put_blob(store, "model", content := random.Random(0).randbytes(CHUNK_BYTES + 1))
    assert (await run_command("backup", *config)).returncode == 0
    await asyncio.sleep(1)
    until = time.strftime("%Y-%m-%d %H:%M:%SZ", time.gmtime())
    await record_deposits(store, "second")
    assert (await run_command("archive", "--once", *config)).returncode == 0

    for name, options, expected_cents in [("end", [], 2), ("earlier", ["--until", until], 1)]:
        config = write_config(tmp_path, name, archive=location)
        assert (await run_command("restore", *options, *config)).returncode == 0
        restored_store = await SqliteStore.open(tmp_path / f"{name}.sqlite3")
        assert (await Ledger(restored_store).get_account(BUYER)).available_cents == expected_cents
        assert await get_blob(restored_store, "model") == content
        await restored_store.close()

    verification = await run_command("verify", *config)
    assert (verification.returncode, "is behind the archive" in verification.stdout) == (1, True)
    assert "--accept-data-loss" in (await run_command("backup", *config)).stderr
    assert (await run_command("archive", "--once", "--accept-data-loss", *config)).returncode == 0
    assert (await run_command("verify", *config)).returncode == 0
    assert (await run_command("verify-backup", location)).returncode == 0
    assert (await run_command("verify-backup", location, "--until", "14:30")).returncode == 2


async def test_only_one_of_two_archivers_writes_each_commit(spare_store, location):
    await write_backup(spare_store, location)
    store, objects = spare_store, open_archive(location)
    first, second = [await open_archiver(store, objects) for _ in range(2)]
    await record_deposits(spare_store, "first")
    expected_digest = (await first.update_archive()).digest

    with pytest.raises(CommitConflictError):
        await second.update_archive()

    assert open_backup(location).digest == expected_digest
    assert (await write_backup(spare_store, location)).entry_count == 1


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_restore_of_a_backup_continues_with_the_configured_archive(store, tmp_path):
    await record_deposits(store, "first")
    await write_backup(store, backup_path := tmp_path / "nightly")
    await record_deposits(store, "second")
    await write_backup(store, tmp_path / "archive")

    for name, options, expected_count in [("all", [], 2), ("old", ["--ignore-archive"], 1)]:
        config = write_config(tmp_path, name, archive="archive")
        restore = await run_command("restore", backup_path, *options, *config, "--json")
        assert msgspec.json.decode(restore.stdout)["entry_count"] == expected_count


@pytest.mark.parametrize("is_journal_behind", [False, True])
async def test_stale_store_is_detected_and_completed(
    store, spare_store, tmp_path, is_journal_behind
):
    path = tmp_path / "archive"
    await record_deposits(spare_store, "first")
    await spare_store.put_many([Put("changed", b"old"), Put("deleted", b"")])
    await write_backup(spare_store, path)
    await restore_backup(store, path)
    await spare_store.write_documents([Put("changed", b"new"), Put("added", b"")], ["deleted"])
    await record_deposits(spare_store, *["second"] * is_journal_behind)
    await write_backup(spare_store, path)

    assert "the store is behind" in (await compare_with_archive(store, str(path)))[0]
    with pytest.raises(LatticeError, match="the store is behind"):
        await write_backup(store, path)
    assert await complete_store(store, open_backup(path))

    assert await read_data(store) == await read_data(spare_store)
    await record_deposits(store, "third")
    assert not await complete_store(store, open_backup(path))
    assert await write_backup(store, path) == await verify_store(store)


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_diverged_store_and_its_archive_both_stay_unchanged(store, spare_store, tmp_path):
    await write_backup(spare_store, path := tmp_path / "archive")
    await restore_backup(store, path)
    await record_deposits(spare_store, "archived")
    await write_backup(spare_store, path)
    await record_deposits(store, "other", "later")
    snapshot, expected_documents = open_backup(path), await read_data(store)

    for call in (write_backup(store, path), complete_store(store, snapshot)):
        with pytest.raises(LatticeError, match="has diverged from"):
            await call

    assert (open_backup(path).digest, await read_data(store)) == (
        snapshot.digest,
        expected_documents,
    )


@pytest.mark.parametrize("damage", ["deletion", "truncation", "substitution"])
async def test_gap_is_refused_and_the_state_before_it_restores(spare_store, tmp_path, damage):
    path, other_path = tmp_path / "archive", tmp_path / "other"
    await record_deposits(spare_store, "first")
    await write_backup(spare_store, path)
    until = open_backup(path).archived_at
    await record_deposits(spare_store, "second")
    for location in (path, other_path, other_path):
        await write_backup(spare_store, location)
    commit_path = path / build_commit_name(3)
    if damage == "deletion":
        commit_path.unlink()
        assert list(describe_gaps(open_archive(path))) == ["the archive lacks commits 3 to 3"]
    elif damage == "truncation":
        commit_path.write_bytes(commit_path.read_bytes()[:-1])
    else:
        shutil.copy(other_path / build_commit_name(3), commit_path)

    with pytest.raises(DamagedArchiveError):
        open_backup(path)
    stale_store = await SqliteStore.open(tmp_path / "stale")
    await restore_store(stale_store, open_backup(path, until))
    with pytest.raises(DamagedArchiveError, match="may be behind it"):
        await write_backup(stale_store, path)
    await stale_store.close()
    assert verify_saved_store(open_backup(path, until)).entry_count == 1


@pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)
async def test_lost_blob_is_reported_and_prevents_no_restore(store, spare_store, tmp_path):
    await record_deposits(store, "first")
    await put_blob(store, "task", random.Random(0).randbytes(CHUNK_BYTES))
    await write_backup(store, path := tmp_path / "archive")
    max(path.glob("objects/*/*"), key=os.path.getsize).unlink()

    problems = verify_saved_store(open_backup(path)).problems
    await restore_store(spare_store, open_backup(path))

    assert problems == ["the store has blob/task, which does not match its checksum"]
    assert await read_data(spare_store) == (await read_data(store))[1:]


async def test_archiver_stops_when_its_archive_or_its_store_is_replaced(spare_store, tmp_path):
    for name, remove_files, message in [
        ("archive", lambda: shutil.rmtree(tmp_path / "archive"), "is missing"),
        ("other", (tmp_path / "spare.sqlite3").unlink, "was replaced"),
    ]:
        await record_deposits(spare_store, message)
        sequence = (await Ledger(spare_store).get_head()).journal_sequence
        objects = open_archive(tmp_path / name)
        async with follow_store(spare_store, objects, objects.location) as wait_for_entry:
            await wait_for_entry(sequence)
            remove_files()
            with pytest.raises(LatticeError, match=message):
                await wait_for_entry(sequence + 1)


async def test_idle_archiver_notices_another_writer_and_lowers_no_marker(spare_store, tmp_path):
    async with follow_store(
        spare_store, open_archive(path := tmp_path / "archive")
    ) as wait_for_entry:
        await wait_for_entry(0)
        with suppress(CommitConflictError):
            await write_backup(spare_store, path)
        await write_backup(spare_store, path)
        with pytest.raises(CommitConflictError):
            await wait_for_entry(1)

    assert await compare_with_archive(spare_store, str(path)) == []


@pytest.mark.parametrize("store_config", ["mongodb"], indirect=True)
async def test_dropped_collection_is_not_taken_for_an_idle_store(store, tmp_path):
    await record_deposits(store, "first")
    await write_backup(store, tmp_path / "archive")
    await store._collection.drop()

    with pytest.raises(LatticeError, match="the store is behind"):
        await write_backup(store, tmp_path / "archive")


@pytest.mark.parametrize("is_earlier_release", [False, True])
async def test_backup_has_a_quote_that_is_only_in_the_spools(
    replica_set, spare_store, tmp_path, is_earlier_release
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
        async with connect_store(config) as store:
            await write_backup(store, tmp_path / "backup")

    await restore_backup(spare_store, tmp_path / "backup")

    assert [item.value for item in await spare_store.scan_documents(prefix)] == [b"signed"]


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
