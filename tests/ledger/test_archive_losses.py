"""No command takes a store or an archive that has lost data for a complete one."""

import asyncio
import sqlite3
from contextlib import closing
from datetime import UTC, datetime
from unittest.mock import AsyncMock, Mock

import pytest
from typer.testing import CliRunner

from lattice_exchange.cli import ledger as ledger_cli
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery import daemon, market_restore
from lattice_exchange.recovery.archive.commits import build_commit_name
from lattice_exchange.recovery.archive.writer import ArchiveWriter
from lattice_exchange.recovery.history import compare_with_archive, find_archive_progress
from testing.archives import open_backup, update_archive, write_backup
from tests.ledger.test_archive import record_deposits, select_data, write_config

pytestmark = [pytest.mark.anyio, pytest.mark.parametrize("store_config", ["sqlite"], indirect=True)]


async def invoke_command(*arguments):
    return await asyncio.to_thread(CliRunner().invoke, ledger_cli.app, list(map(str, arguments)))


@pytest.mark.parametrize("pattern", ["*", "ledger/*"])
async def test_store_that_is_emptied_row_by_row_is_not_followed(store, tmp_path, pattern):
    await record_deposits(store, "first")
    await store.put_document("task/b/t", b"rows")
    await write_backup(store, path := tmp_path / "archive")
    expected_documents = select_data(open_backup(path).iterate_documents())
    with closing(sqlite3.connect(tmp_path / "store.sqlite3")) as connection, connection:
        connection.execute("DELETE FROM documents WHERE key GLOB ?", [pattern])

    with pytest.raises(LatticeError, match="is behind the archive"):
        await write_backup(store, path)

    assert select_data(open_backup(path).iterate_documents()) == expected_documents
    assert len(await compare_with_archive(store, str(path))) == 1
    await update_archive(store, open_backup(path).backend, accepts_data_loss=True)
    assert await compare_with_archive(store, str(path)) == []


async def test_lost_last_commits_are_reported_until_they_are_replaced(store, tmp_path):
    for key in ("first", "second"):
        await record_deposits(store, key)
        await write_backup(store, path := tmp_path / "archive")
    for number in (3, 4):
        (path / build_commit_name(number)).unlink()

    problems = await compare_with_archive(store, str(path))

    assert problems == [f"the archive {path} has lost its last commits, from 3 on"]
    assert (await write_backup(store, path)).entry_count == 2
    assert await compare_with_archive(store, str(path)) == []


async def test_archiver_replaces_a_lost_object(store, tmp_path):
    await store.put_document("model", bytes(100_000))
    await write_backup(store, path := tmp_path / "archive")
    max(path.glob("objects/*/*"), key=lambda item: item.stat().st_size).unlink()

    assert (await write_backup(store, path)).problems == []


async def test_backup_is_not_restored_while_the_archive_is_unmounted(store, tmp_path):
    await record_deposits(store, "first")
    await write_backup(store, path := tmp_path / "nightly")
    arguments = ("restore", path, *write_config(tmp_path, "new", archive="unmounted"))

    assert "add --ignore-archive" in str((await invoke_command(*arguments)).exception)
    assert (await invoke_command(*arguments, "--ignore-archive")).exit_code == 0


@pytest.mark.parametrize("step", ["restore_revocations", "postpone_purges", "verify_saved_market"])
async def test_restore_resumes_after_its_load(store, tmp_path, monkeypatch, step):
    await write_backup(store, path := tmp_path / "archive")
    until = datetime.fromtimestamp(open_backup(path).archived_at + 1e-5, UTC).isoformat()
    await record_deposits(store, "first")
    await write_backup(store, path)
    arguments = ("restore", *write_config(tmp_path, "new", archive="archive"))
    with monkeypatch.context() as patch:
        patch.setattr(market_restore, step, Mock(side_effect=OSError("disk full")))
        assert "disk full" in str((await invoke_command(*arguments)).exception)

    assert "is not empty" in str((await invoke_command(*arguments, "--until", until)).exception)
    assert (await invoke_command(*arguments)).exit_code == 0
    assert "is not empty" in str((await invoke_command(*arguments)).exception)


@pytest.mark.parametrize("name", ["archive", "other"])
async def test_only_the_configured_archive_confirms_payments(store, tmp_path, monkeypatch, name):
    await record_deposits(store, "first")
    _, config_file = write_config(tmp_path, "store", archive="archive")
    monkeypatch.setattr(daemon, "configure_logging", Mock())
    monkeypatch.setattr(asyncio.SelectorEventLoop, "add_signal_handler", Mock())
    # This ends the archiver after its first heartbeat.
    monkeypatch.setattr(ArchiveWriter, "merge_runs", Mock(side_effect=RuntimeError("injected")))

    with pytest.raises(RuntimeError, match="injected"):
        await asyncio.to_thread(daemon.run_archiver, config_file, str(tmp_path / name), AsyncMock())

    assert (await find_archive_progress(store) is not None) == (name == "archive")
