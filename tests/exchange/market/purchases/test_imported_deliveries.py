"""An import applies all that a node of 0.5.0 has copied: funds, refunds and models."""

import asyncio
import shutil
from contextlib import asynccontextmanager
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from lattice_exchange.exchange.archive_end import ArchiveEndRecorder
from lattice_exchange.exchange.market_keys import STORAGE_KEY_NAME
from lattice_exchange.exchange.settlement import purchases
from lattice_exchange.exchange.settlement.model_objects import read_model
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import build_buyer_account_id, build_seller_account_id
from lattice_exchange.migrations.node_copies import node_import
from lattice_exchange.migrations.node_copies.startup_import import StartupImport
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import read_key_file
from lattice_exchange.recovery.archive.commits import build_commit_name
from lattice_exchange.store.groups.encryption import StorageKey
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import open_backup, open_objects, write_backup
from testing.node_copies import copy_payment, copy_transfer
from tests.exchange.market.harness import BUYER_ID, DEPOSIT_CENTS, LINE_CENTS, run_with_market
from tests.exchange.market.purchases import test_delivery
from tests.exchange.market.purchases.test_delivery import (
    NOTHING_AT_RISK,
    block_deliveries,
    create_task,
    wait_for_release,
)
from tests.ledger.test_archive_losses import invoke_command

build_errors = test_delivery.build_errors

BUYER_ACCOUNT_ID = build_buyer_account_id(BUYER_ID)


def get_receipt_directory(market):
    return Path(market.nodes[0].config.data_directory) / "receipts"


def write_restore_config(market, *, is_other_node=False, **settings):
    """Return the options of the first node, or of one without its disk, with an empty store."""
    (config_file,) = (market.directory / "node-0").glob("*.toml")
    table = msgspec.toml.decode(config_file.read_bytes()) | settings
    table["store"]["path"] = str(market.directory / "restored.db")
    if is_other_node:
        table["data_directory"] = str(market.directory / "other-data")
    (path := config_file.with_name("restored.config")).write_bytes(msgspec.toml.encode(table))
    return "--config", path


@asynccontextmanager
async def open_restored_store(market):
    store = await SqliteStore.open(market.directory / "restored.db")
    try:
        yield store
    finally:
        await store.close()


async def confirm_payment(market, payment):
    await copy_payment(market.nodes[0], payment)


async def confirm_transfer(market, record_transfer, amount_cents):
    transfer = await record_transfer(
        BUYER_ACCOUNT_ID, amount_cents, idempotency_key=f"transfer-{amount_cents}"
    )
    ((entry, _),) = await market.ledger.get_entries([transfer.receipt.journal_sequence])
    copy_transfer(market.nodes[0], entry)


async def restore_with_copies(market, config, *options):
    """Restore the backup, and return the result of importing the first node's copies."""
    restore = await invoke_command("restore", market.directory / "backup", *config)
    assert restore.exit_code == 0, restore.output
    return await invoke_command("import-receipts", get_receipt_directory(market), *config, *options)


def list_lost_data(result):
    return [item["lost_data"] for item in msgspec.json.decode(result.stdout)]


async def purchase_after_backup(market):
    """Return a confirmed and released payment, of which the backup lacks even the task."""
    seller = await market.add_listed_seller()
    await write_backup(market.nodes[0].store, market.directory / "backup")
    task_id = await create_task(market)
    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    await confirm_payment(market, payment := await wait_for_release(market, payment))
    return payment


async def read_state(store, payment):
    account_ids = (BUYER_ACCOUNT_ID, build_seller_account_id(payment.lines[0].seller_id))
    purchase_store = purchases.PurchaseStore(store)
    purchase = await purchase_store.find_purchase(payment.payment_id)
    key_file = Path(store._path).with_name("keys") / STORAGE_KEY_NAME
    storage_key = StorageKey(read_key_file(key_file).private_bytes_raw())
    groups = GroupStore(store, open_objects(store), storage_key)
    return (
        [await Ledger(store).get_account(account_id) for account_id in account_ids],
        purchase and purchase.result and await read_model(groups, "", purchase.group_ids),
        await purchase_store.find_purchased_score(BUYER_ID, payment.task_id),
    )


@pytest.mark.parametrize(("is_refunded", "is_other_node"), [(True, False), (False, True)])
@run_with_market()
async def test_import_restores_transfers_refunds_and_models(
    market, build_errors, is_refunded, is_other_node
):
    build_errors += [ErrorCode.NUMERICAL_FAILURE] * purchases.MAX_BUILD_FAILURE_COUNT * is_refunded
    payment = await purchase_after_backup(market)
    await confirm_transfer(market, market.ledger.record_deposit, 7)
    available_cents = (await market.ledger.get_account(BUYER_ACCOUNT_ID)).available_cents
    await confirm_transfer(market, market.ledger.record_withdrawal, available_cents - 1)
    expected_state = await read_state(market.nodes[0].store, payment)
    config = write_restore_config(market, is_other_node=is_other_node)

    results = [await invoke_command("restore", market.directory / "backup", *config)]
    if not is_other_node:
        async with open_restored_store(market) as store:
            await StartupImport(market.nodes[0].config).import_copies(store)
    for _ in range(2 * is_other_node):
        directory = get_receipt_directory(market)
        results.append(await invoke_command("import-receipts", directory, *config))
    results.append(await invoke_command("verify", *config))

    assert [result.output for result in results if result.exit_code] == []
    assert (expected_state[1] is None) == is_refunded
    async with open_restored_store(market) as store:
        assert await read_state(store, payment) == expected_state


@run_with_market()
async def test_refunded_payment_is_imported_after_another_node_has_spent_its_refund(
    market, build_errors
):
    build_errors += [ErrorCode.NUMERICAL_FAILURE] * purchases.MAX_BUILD_FAILURE_COUNT
    payment = await purchase_after_backup(market)
    other_directory = market.directory / "other-receipts"
    await asyncio.to_thread(shutil.move, get_receipt_directory(market), other_directory)
    available_cents = (await market.ledger.get_account(BUYER_ACCOUNT_ID)).available_cents
    await confirm_transfer(market, market.ledger.record_withdrawal, available_cents)
    config = write_restore_config(market)
    await restore_with_copies(market, config)

    result = await invoke_command("import-receipts", other_directory, *config)

    assert result.exit_code == 0, result.output
    assert (await invoke_command("verify", *config)).exit_code == 0
    async with open_restored_store(market) as store:
        assert await read_state(store, payment) == await read_state(market.nodes[0].store, payment)


@pytest.mark.parametrize("lost_data", ["task", "model"])
@run_with_market()
async def test_repeat_of_an_interrupted_import_names_the_lost_data(market, monkeypatch, lost_data):
    payment = await purchase_after_backup(market)
    directory, config = get_receipt_directory(market), write_restore_config(market)
    if lost_data == "model":
        (directory / f"{payment.payment_id}.delivery").unlink()
    with monkeypatch.context() as patch:  # The payment's import precedes that of withdrawals.
        failure = AsyncMock(side_effect=[[], OSError("interrupted")])
        patch.setattr(node_import, "import_transfers", failure)
        interrupted = await restore_with_copies(market, config)

    repeat = await invoke_command("import-receipts", directory, *config, "--json")

    assert (interrupted.exit_code, repeat.exit_code) == (1, 0)
    assert list_lost_data(repeat) == [lost_data]


@run_with_market()
async def test_copy_without_its_model_leaves_the_delivery_unfinished(market):
    payment = await purchase_after_backup(market)
    expected_state = await read_state(market.nodes[0].store, payment)
    intact_directory = market.directory / "intact"
    await asyncio.to_thread(shutil.move, get_receipt_directory(market), intact_directory)
    (model_path,) = market.directory.glob("store.db.objects/live/groups/*/model-*")
    model_path.write_bytes(b"damage")
    await confirm_payment(market, payment)
    config = write_restore_config(market)

    result = await restore_with_copies(market, config, "--json")

    assert (await invoke_command("verify", *config)).exit_code == 0
    assert list_lost_data(result) == ["model"]
    async with open_restored_store(market) as store:
        assert len(await Ledger(store).list_undelivered_payments()) == 1

    assert (await invoke_command("import-receipts", intact_directory, *config)).exit_code == 0
    async with open_restored_store(market) as store:
        assert await read_state(store, payment) == expected_state


@run_with_market()
async def test_import_names_each_copy_that_it_cannot_apply(market):
    payment = await purchase_after_backup(market)
    await confirm_transfer(market, market.ledger.record_deposit, 7)
    directory, config = get_receipt_directory(market), write_restore_config(market)
    sent_directory = await asyncio.to_thread(shutil.copytree, directory, market.directory / "sent")
    (sent_directory / "origin-proof").write_bytes(bytes(32))
    (directory / "damaged.json").write_bytes(b"{")
    delivery_file = directory / f"{payment.payment_id}.delivery"
    delivery_content = delivery_file.read_bytes()
    damaged_files = [directory / "damaged.json", delivery_file, *directory.glob("*.transfer")]
    for file in damaged_files:
        file.write_bytes(file.read_bytes()[:-1])

    first_import = await restore_with_copies(market, config)
    forgery = await invoke_command("import-receipts", sent_directory, *config)
    delivery_file.write_bytes(delivery_content)
    late_import = await invoke_command("import-receipts", directory, *config)

    assert [result.exit_code for result in (first_import, late_import)] == [1, 1]
    assert [file.name in first_import.stderr for file in damaged_files] == [True] * 3
    assert "no proof that a node" in str(forgery.exception)
    assert "was released without its delivery" in late_import.stderr


@pytest.mark.parametrize(
    ("error_code", "expected_cents"),
    [(ErrorCode.NOT_FOUND, 0), (ErrorCode.NUMERICAL_FAILURE, LINE_CENTS)],
)
@run_with_market()
async def test_lost_rows_of_an_imported_payment_cause_no_refund(
    market, build_errors, error_code, expected_cents
):
    build_errors += [error_code] * purchases.MAX_BUILD_FAILURE_COUNT
    seller, task_id = await market.add_listed_seller(), await create_task(market)
    await write_backup(market.nodes[0].store, market.directory / "backup")
    block_deliveries(market)
    payment = await market.pay_quote([seller], task_id=task_id, **NOTHING_AT_RISK)
    await confirm_payment(market, payment)
    await market.crash_node(0)
    market.destroy_store()
    (config_file,) = (market.directory / "node-0").glob("*.toml")
    result = await restore_with_copies(market, ("--config", config_file))

    await market.start_node("node-0")
    payment = await wait_for_release(market, payment)

    assert (result.exit_code, payment.refunded_cents) == (0, expected_cents)
    cause = "could not be built" if expected_cents else "its model is lost"
    with pytest.raises(LatticeError, match=cause):
        await market.nodes[1].delivery_reader.export_model(payment)
    assert (await invoke_command("verify", "--config", config_file)).exit_code == 0


@pytest.mark.parametrize("archive_state", ["absent", "damaged", "truncated", "intact"])
@run_with_market()
async def test_ignoring_an_archive_reports_its_lost_writes_unless_it_is_intact(
    market, archive_state
):
    store, archive = market.nodes[0].store, market.directory / "archive"
    await write_backup(store, market.directory / "backup")
    await write_backup(store, archive)
    last_number = open_backup(archive).commit.number
    await market.ledger.record_deposit(BUYER_ACCOUNT_ID, 7, idempotency_key="later")
    entry_count = (await write_backup(store, archive)).entry_count
    monitor = Mock(get_archived_sequence=lambda: entry_count)
    await ArchiveEndRecorder(monitor, market.nodes[0].config.data_directory).save_end()
    if archive_state == "truncated":
        for number in range(open_backup(archive).commit.number, last_number, -1):
            (archive / build_commit_name(number)).unlink()
    elif archive_state != "intact":
        await asyncio.to_thread(
            shutil.rmtree, archive / ("" if archive_state == "absent" else "objects")
        )
    config = write_restore_config(market, archive=str(archive))

    restore = await invoke_command(
        "restore", market.directory / "backup", "--ignore-archive", *config
    )

    async with open_restored_store(market) as restored:
        assert (
            await Ledger(restored).get_account(BUYER_ACCOUNT_ID)
        ).available_cents == DEPOSIT_CENTS
    is_loss = archive_state != "intact"  # Otherwise the operator has chosen the backup's state.
    assert (restore.exit_code, "its last commits are lost" in restore.output) == (is_loss, is_loss)


@run_with_market()
async def test_import_counts_its_transfers(market):
    await write_backup(market.nodes[0].store, backup := market.directory / "backup")
    await confirm_transfer(market, market.ledger.record_deposit, 7)
    await confirm_transfer(market, market.ledger.record_withdrawal, 3)
    config = write_restore_config(market, is_other_node=True)
    await invoke_command("restore", backup, *config)
    arguments = ("import-receipts", *[get_receipt_directory(market)] * 2, *config)

    outputs = [(await invoke_command(*arguments)).output for _ in range(2)]

    assert outputs == ["imported 2 deposits and withdrawals\n", "No entries.\n"]
