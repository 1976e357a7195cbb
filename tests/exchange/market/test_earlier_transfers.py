"""A restore keeps the transfers that a node of 0.4.0 confirms while the archive is stalled.

Such a node commits a transfer as the ledger does today, and confirms it without a copy. So a
direct call of the ledger stands in for it.
"""

import asyncio

import pytest

from lattice_exchange.exchange.cluster_version import LATEST_CLUSTER_VERSION, MigrationProgress
from lattice_exchange.exchange.settlement import earlier_transfers
from lattice_exchange.exchange.settlement.receipt_copies import get_receipt_directory
from lattice_exchange.exchange.settlement.transfer_copies import read_transfer_copies
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.store.archive.locations import open_objects
from lattice_exchange.store.archive.markers import PROGRESS_KEY, ArchiveProgress
from testing.waiting import await_with_timeout
from tests.exchange.market.harness import DEPOSIT_CENTS, run_with_market, wait_until
from tests.exchange.market.purchases.test_imported_deliveries import (
    BUYER_ACCOUNT_ID,
    open_restored_store,
    write_restore_config,
)
from tests.exchange.node.test_tasks import open_node_with_buyer
from tests.ledger.test_archive import follow_stores
from tests.ledger.test_archive_losses import invoke_command

NO_COPY = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="only an upgraded node copies the transfer"
)


@pytest.mark.parametrize("has_upgraded_node", [True, pytest.param(False, marks=NO_COPY)])
@run_with_market()
async def test_restore_keeps_the_transfers_of_an_earlier_node(market, has_upgraded_node):
    await market.start_node(archive=str(path := market.directory / "archive"))
    (first_node, node), ledger = market.nodes, market.ledger
    node.cluster_version.progress = MigrationProgress(3)
    node.confirmations = first_node.confirmations  # The restore runs on that node's machine.
    async with follow_stores({"": node.store}, open_objects(path)) as wait_for_entry:
        await wait_for_entry((await ledger.get_head()).journal_sequence)
    await node.archive.refresh_progress()
    await wait_until(lambda: node.archive.measure_lag() > earlier_transfers._MIN_LAG_SECONDS)

    await ledger.record_deposit(BUYER_ACCOUNT_ID, 7, idempotency_key="deposit")
    await ledger.record_withdrawal(BUYER_ACCOUNT_ID, DEPOSIT_CENTS + 2, idempotency_key="wire")
    if has_upgraded_node:
        parts = (node.store, node.archive, node.cluster_version, node.confirmations)
        await earlier_transfers.EarlierTransferCopier(*parts).copy_transfers()
    await invoke_command("restore", path, *write_restore_config(market))

    async with open_restored_store(market) as store:
        assert (await Ledger(store).get_account(BUYER_ACCOUNT_ID)).available_cents == 5


def test_running_node_copies_transfers_while_the_archive_lags(tmp_path, monkeypatch):
    # A new store has the latest cluster version, which must count as not finalized.
    monkeypatch.setattr(earlier_transfers, "_SAFE_TRANSFER_VERSION", LATEST_CLUSTER_VERSION + 1)

    async def read_copied_transfers():
        async with open_node_with_buyer(tmp_path, archive=str(tmp_path / "archive")) as node:
            complete_at = node.store.read_time() - 60
            progress = ArchiveProgress(str(tmp_path / "archive"), "", [""], 0, complete_at)
            await node.store.put_object(PROGRESS_KEY, progress)
            await node.ledger.record_deposit(BUYER_ACCOUNT_ID, 7, idempotency_key="deposit")
            directory = get_receipt_directory(node.config.data_directory)
            return await await_with_timeout(wait_until(lambda: read_transfer_copies(directory)[0]))

    entries = asyncio.run(read_copied_transfers())

    assert [(entry.reference, entry.amount_cents) for entry in entries] == [("deposit", 7)]
