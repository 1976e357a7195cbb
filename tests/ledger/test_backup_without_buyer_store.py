"""A backup saves the ledger although a buyer store's file is missing."""

import pytest

from lattice_exchange.ledger.recovery.history import read_saved_head
from lattice_exchange.store.archive.locations import open_objects
from lattice_exchange.store.archive.snapshot import read_snapshot
from lattice_exchange.store.sqlite import SqliteStore
from tests.ledger.test_archive import record_deposits, run_command, write_config


@pytest.mark.anyio
async def test_backup_saves_the_ledger_without_the_file_of_a_buyer_store(tmp_path):
    buyer_stores = {"east": {"kind": "sqlite", "path": "east.sqlite3"}}
    options = write_config(tmp_path, "ledger", buyer_stores=buyer_stores)
    await (await SqliteStore.open(tmp_path / "east.sqlite3")).close()
    store = await SqliteStore.open(tmp_path / "ledger.sqlite3")
    await run_command("backup", "--output", tmp_path / "backup", *options)
    await record_deposits(store, "later")
    await store.close()
    (tmp_path / "east.sqlite3").unlink()

    result = await run_command("backup", "--output", tmp_path / "backup", *options)

    head = read_saved_head(read_snapshot(open_objects(tmp_path / "backup")))
    assert (result.returncode, head.journal_sequence) == (1, 1)
