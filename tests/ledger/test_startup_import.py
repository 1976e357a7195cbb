"""A node imports its own copies once after a recovery, and not after a chosen earlier state."""

from unittest.mock import Mock

import pytest

from lattice_exchange.ledger.service import Ledger
from lattice_exchange.migrations.node_copies import startup_import
from lattice_exchange.migrations.node_copies.node_import import ConfirmedWrites
from lattice_exchange.recovery.restore_marker import RECOVERY_ID_KEY
from testing.archives import restore_backup, write_backup
from tests.ledger import test_restore_completeness
from tests.ledger.test_archive import BUYER, write_config
from tests.ledger.test_archive_losses import invoke_command
from tests.ledger.test_restore_completeness import complete_disk

pytestmark = pytest.mark.anyio
open_store = test_restore_completeness.open_store


async def record_transfer(store, method, cents):
    ledger = Ledger(store)
    try:
        transfer = await method(ledger, BUYER, cents, idempotency_key=str(cents))
        ((entry, _),) = await ledger.get_entries([transfer.receipt.journal_sequence])
        return entry
    finally:
        await ledger.close()


async def test_copy_is_imported_after_a_forced_recovery_once_it_has_its_funds(
    open_store, tmp_path, monkeypatch
):
    lost_store, store = await open_store("lost"), await open_store("recovered")
    await record_transfer(lost_store, Ledger.record_deposit, 1)
    await write_backup(lost_store, path := tmp_path / "archive")
    await restore_backup(store, path)
    await record_transfer(lost_store, Ledger.record_deposit, 100)
    withdrawal = await record_transfer(lost_store, Ledger.record_withdrawal, 30)
    read_writes = Mock(side_effect=lambda _: ConfirmedWrites(transfers=[withdrawal]))
    monkeypatch.setattr(startup_import, "read_node_writes", read_writes)
    earlier_node, node, later_node = (
        startup_import.StartupImport(Mock(data_directory=str(tmp_path))) for _ in range(3)
    )

    await earlier_node.import_copies(store)
    await complete_disk(monkeypatch, store, path)
    await node.import_copies(store)
    await record_transfer(store, Ledger.record_deposit, 100)  # Another node imports it.
    for process in (node, node, later_node):
        await process.import_copies(store)

    assert (await Ledger(store).get_account(BUYER)).available_cents == 71
    assert read_writes.call_count == 1


@pytest.mark.parametrize("options", [(), ("--ignore-archive",), ("--until", "2999-01-01T00:00Z")])
async def test_only_a_restore_of_the_latest_state_requests_imports(open_store, tmp_path, options):
    await record_transfer(lost_store := await open_store("lost"), Ledger.record_deposit, 1)
    await write_backup(lost_store, path := tmp_path / "archive")

    await invoke_command("restore", path, *options, *write_config(tmp_path, "new"))

    store = await open_store("new")
    assert (await Ledger(store).get_account(BUYER)).available_cents == 1
    assert (await store.get_document(RECOVERY_ID_KEY) is None) == bool(options)
