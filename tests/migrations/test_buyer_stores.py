"""The documents of earlier releases' buyer stores reach the market's store, from every source."""

import asyncio
import itertools
import sqlite3
from contextlib import closing
from unittest.mock import Mock

import msgspec
import pytest

from lattice_exchange.exchange.parties.directory import LOG_PREFIX, Directory
from lattice_exchange.migrations.store import buyer_stores
from lattice_exchange.migrations.store.runner import MIGRATIONS, migrate_store
from lattice_exchange.protocol.api_operator import AdmissionRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.archive.commits import StoreCommit, write_commit
from lattice_exchange.recovery.archive.runs import create_row
from lattice_exchange.store.base import Put
from lattice_exchange.store.config import SqliteConfig
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import open_backup, write_backup
from testing.stores import anyio_backend
from tests.ledger.test_archive import record_deposits, write_config
from tests.ledger.test_archive_losses import invoke_command

__all__ = ["anyio_backend"]
pytestmark = pytest.mark.anyio

EXPIRY = 4e9
MIGRATION_COUNT = [item.name for item in MIGRATIONS].index("buyer_stores") + 1
BUYER_PUTS = [
    Put("quote/b/sold", b"sold"),
    *(Put(f"quote/b/unsold-{index}", bytes([index]), EXPIRY) for index in range(5)),
    Put("task-quota/b", b"usage"),
]


@pytest.fixture
async def stores(tmp_path):
    """A market of release 0.5.0, and its buyer store `east`, to which buyer `b` is assigned."""
    store, east = [await SqliteStore.open(tmp_path / f"{x}.sqlite3") for x in ("store", "east")]
    await migrate_store(store, None, MIGRATIONS[:4])
    await record_deposits(store, "first")
    await Directory(store, "").admit_party(AdmissionRequest("b", "buyer"))
    (entry,) = await store.scan_documents(LOG_PREFIX)
    content = entry.decode(dict)
    content["record"]["store_name"] = "east"
    await store.put_object(entry.key, content)
    await east.put_many([*BUYER_PUTS, Put("directory/log/000000000009", b"another market's")])
    yield store, east
    await asyncio.gather(store.close(), east.close())


async def migrate_with_east(store, directory):
    config = Mock(buyer_stores={"east": SqliteConfig(str(directory / "east.sqlite3"))})
    await migrate_store(store, config, MIGRATIONS[:MIGRATION_COUNT])


async def read_buyer_documents(store):
    documents = await store.scan_documents("")
    return [
        Put(x.key, x.value, x.expires_at) for x in documents if x.key.startswith(("quote/", "task"))
    ]


async def write_earlier_archive(store, east, path):
    """Append the commit with which release 0.5.0 adds `east` to an archive."""
    await write_backup(store, path)
    snapshot = open_backup(path)
    rows = [create_row(snapshot.backend, x.key, x) for x in await east.scan_documents("")]
    commit = msgspec.structs.replace(
        snapshot.commit,
        number=snapshot.commit.number + 1,
        previous_digest=snapshot.digest,
        stores={**snapshot.commit.stores, "east": StoreCommit("", [], rows)},
    )
    write_commit(snapshot.backend, commit)


async def test_migration_resumes_after_a_crash_at_each_write(stores, tmp_path, monkeypatch):
    store, _ = stores
    monkeypatch.setattr(buyer_stores, "_BATCH_SIZE", 2)
    write_documents = store.write_documents

    for failing_index in itertools.count():
        indexes = itertools.count()

        async def write_or_crash(puts=(), *arguments, indexes=indexes, at=failing_index, **options):
            if any("quote" in x.key or "buyer" in x.key for x in puts) and next(indexes) == at:
                raise RuntimeError("injected crash")
            return await write_documents(puts, *arguments, **options)

        monkeypatch.setattr(store, "write_documents", write_or_crash)
        try:
            await migrate_with_east(store, tmp_path)
            break
        except RuntimeError:
            with pytest.raises(LatticeError, match=r"lacks the documents of buyer_stores\.east"):
                await buyer_stores.require_merged_stores(store)

    assert failing_index >= 2
    assert await read_buyer_documents(store) == BUYER_PUTS
    assert len(await store.scan_documents(LOG_PREFIX)) == 1
    await buyer_stores.require_merged_stores(store)


async def test_paused_migration_restores_no_deleted_document(stores, tmp_path):
    store, east = stores
    await migrate_with_east(store, tmp_path)
    await store.delete_document("quote/b/sold")

    await buyer_stores._merge_store(store, "east", east)

    assert await read_buyer_documents(store) == BUYER_PUTS[1:]


async def test_sold_document_wins_and_damage_stays_visible(stores, tmp_path):
    store, _ = stores
    await store.put_many([Put("quote/b/sold", b"unsold", EXPIRY), Put("quote/b/unsold-0", b"sold")])
    with closing(sqlite3.connect(tmp_path / "east.sqlite3")) as connection, connection:
        connection.execute("UPDATE documents SET value = ? WHERE key = 'task-quota/b'", [b"other"])

    await migrate_with_east(store, tmp_path)

    documents = await store.scan_documents("quote/", limit=2)
    assert [(x.value, x.expires_at) for x in documents] == [(b"sold", None)] * 2
    assert [x.is_damaged for x in await store.export_documents(None, "task-quota/")] == [True]


@pytest.mark.parametrize("fault", ["unconfigured", "absent", "incomplete"])
async def test_market_does_not_start_without_its_buyer_store(stores, tmp_path, fault):
    store, east = stores
    await east.put_document("restore/incomplete", b"")

    directory = tmp_path / "absent" if fault == "absent" else tmp_path
    is_configured = fault != "unconfigured"

    with pytest.raises(LatticeError, match="east"):
        await (migrate_with_east(store, directory) if is_configured else migrate_store(store))

    assert await read_buyer_documents(store) == []


@pytest.mark.usefixtures("stores")
@pytest.mark.parametrize("command", ["backup", "verify"])
async def test_command_does_not_omit_an_unmerged_buyer_store(tmp_path, command):
    result = await invoke_command(command, *write_config(tmp_path, "store", archive="archive"))

    assert "lacks the documents of buyer_stores.east" in str(result.exception)


@pytest.mark.parametrize("archived_copy", ["absent", "stale", "newer"])
async def test_restore_takes_a_buyer_store_from_all_of_its_copies(stores, tmp_path, archived_copy):
    store, east = stores
    await write_earlier_archive(store, east, nightly := tmp_path / "nightly")
    await record_deposits(store, "later")
    if archived_copy == "absent":
        await write_backup(store, tmp_path / "archive")
        verification = await invoke_command("verify-backup", tmp_path / "archive", "--json")
        assert "no copy of buyer_stores.east" in verification.stdout
    else:
        await east.delete_document("quote/b/sold")
        await east.put_many([Put("task-storage/b", b"")] * (archived_copy == "newer"))
        await write_earlier_archive(store, east, tmp_path / "archive")
    config = write_config(tmp_path, "new", archive="archive")

    for arguments in (("verify-backup", nightly), ("restore", nightly, *config)):
        assert (await invoke_command(*arguments)).exit_code == 0

    restored_store = await SqliteStore.open(tmp_path / "new.sqlite3")
    documents = await restored_store.scan_documents("")
    await restored_store.close()
    keys = {document.key for document in documents}
    assert keys >= {put.key for put in BUYER_PUTS}
    assert ("task-storage/b" in keys) == (archived_copy == "newer")
    assert (await invoke_command("backup", *config)).exit_code == 0


async def test_earlier_archive_continues_after_the_migration(stores, tmp_path):
    store, east = stores
    await write_earlier_archive(store, east, path := tmp_path / "archive")
    await migrate_with_east(store, tmp_path)

    result = await invoke_command("backup", *write_config(tmp_path, "store", archive="archive"))

    assert (result.exit_code, [*open_backup(path).commit.stores]) == (0, [""])
    assert [x.value for x in open_backup(path).iterate_documents("quote/b/sold")] == [b"sold"]
