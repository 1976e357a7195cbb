"""A node imports the `receipts/` of an earlier release, and removes it once it is archived."""

from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.ledger.service import Ledger
from lattice_exchange.migrations.node_copies import startup_import
from lattice_exchange.migrations.node_copies.node_import import ConfirmedWrites
from testing.stores import anyio_backend
from tests.ledger import test_restore_completeness
from tests.ledger.test_archive import BUYER

__all__ = ["anyio_backend"]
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


@pytest.mark.parametrize("outcome", ["archived", "no_archive", "damaged_file"])
async def test_copies_remain_until_they_are_funded_and_archived(
    open_store, tmp_path, monkeypatch, outcome
):
    lost_store, store = await open_store("lost"), await open_store("recovered")
    for item in (lost_store, store):
        await record_transfer(item, Ledger.record_deposit, 1)
    await record_transfer(lost_store, Ledger.record_deposit, 100)
    withdrawal = await record_transfer(lost_store, Ledger.record_withdrawal, 30)
    writes = ConfirmedWrites(transfers=[withdrawal], problems=["x"] * (outcome == "damaged_file"))
    monkeypatch.setattr(
        startup_import, "read_node_writes", read_writes := Mock(return_value=writes)
    )
    (directory := tmp_path / "receipts").mkdir()
    archive = Mock(is_required=True, wait_for_writes=AsyncMock(return_value=True))
    node, later_node = (
        startup_import.StartupImport(Mock(data_directory=str(tmp_path))) for _ in range(2)
    )

    await node.finish_import(store, archive)
    await record_transfer(store, Ledger.record_deposit, 100)  # Another node imports it.
    archive.wait_for_writes.return_value = False
    await node.finish_import(store, archive)

    assert (await Ledger(store).get_account(BUYER)).available_cents == 71
    assert directory.exists()
    archive.is_required = archive.wait_for_writes.return_value = outcome != "no_archive"
    for process in (node, node, later_node):
        await process.finish_import(store, archive)
    assert (directory.exists(), read_writes.call_count) == (False, 1)
    assert (tmp_path / "imported-receipts").exists() == (outcome != "archived")
