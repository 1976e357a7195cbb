"""Without its archiver, a node confirms only what it has copied to its own disk."""

import asyncio
import shutil
from pathlib import Path

import msgspec
import pytest

from lattice_exchange.exchange.settlement.purchase_copies import import_purchase_copy
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.settlement.transfer_copies import read_transfer_copies
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.sqlite import SqliteStore
from testing.cli import call_lattice, run_lattice
from testing.clusters import create_buyer_task, create_test_cluster
from testing.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("stalled")
    settings = {"archive": str(directory / "archive"), "archive_wait_seconds": 0.5}
    with create_test_cluster(directory, seller_count=2, exchange_settings=settings) as started:
        yield started


@pytest.fixture
def receipt_directory(cluster):
    cluster.start()
    return Path(cluster.state.get_process("exchange-0").data_directory) / "receipts"


def find_error_code(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except LatticeError as error:
        return error.code
    return None


def test_withdrawal_waits_for_the_archive_and_a_deposit_is_copied(cluster, receipt_directory):
    with cluster.create_operator_client(retry_seconds=0.0) as operator:

        def withdraw(key):
            return find_error_code(operator.record_withdrawal, "b0001", 10, idempotency_key=key)

        def list_references():
            return [event.reference for event in operator.iterate_events(cursor)]

        wait_until(lambda: withdraw("archived") is None, "a withdrawal is confirmed")
        initial_cents = operator.get_account("b0001").available_cents
        cursor = operator.get_latest_event_cursor()
        cluster.kill_process("archiver-0")

        codes = [withdraw(key) for key in ("first", "second", "first", "archived")]
        account = operator.record_deposit("b0001", 1, idempotency_key="copied")

        assert codes == ["outcome_unknown"] * 3 + [None]
        assert account.available_cents == initial_cents - 10 + 1
        assert "copied" in [x.reference for x in read_transfer_copies(receipt_directory)[0]]
        assert "first" not in list_references()
        cluster.start_process("archiver-0")
        wait_until(lambda: withdraw("first") is None, "the withdrawal is confirmed")
        assert operator.get_account("b0001") == account
        assert "first" in list_references()


def test_model_is_copied_and_its_provenance_waits(cluster, receipt_directory, tmp_path):
    async def import_model():
        store = await SqliteStore.open(tmp_path / "store.sqlite3")
        try:
            await import_purchase_copy(store, receipt_directory, payment.payment_id)
            return await PurchaseStore(store).get_model_file(payment.payment_id)
        finally:
            await store.close()

    with (
        cluster.create_client("b0000") as buyer,
        cluster.create_client("b0000", retry_seconds=0.0) as single_try_buyer,
    ):
        quote = buyer.request_quote(create_buyer_task(cluster, buyer), ["s0000"])
        cluster.kill_process("archiver-0")
        payment = buyer.settle_quote(quote)
        assert buyer.wait_for_delivery(payment).status == "delivered"
        buyer.download_model(payment, model_file := tmp_path / "model.npz")

        assert asyncio.run(import_model()) == model_file.read_bytes()
        assert find_error_code(single_try_buyer.get_provenance, payment) == "unavailable"

        shutil.rmtree(receipt_directory)
        receipt_directory.touch()  # Each copy now fails, as on a full disk.
        assert find_error_code(single_try_buyer.get_delivery, payment) == "unavailable"
        receipt_directory.unlink()
        cluster.start_process("archiver-0")
        assert buyer.get_provenance(payment).payment_id == payment.payment_id


def test_node_imports_its_copies_after_a_restore_on_another_machine(
    cluster, receipt_directory, tmp_path
):
    node = cluster.state.get_process("exchange-0")
    settings = msgspec.toml.decode(Path(node.config_file).read_bytes())
    store_settings = {key: settings[key] for key in ("store", "archive")}
    (config_file := tmp_path / "store.toml").write_bytes(msgspec.toml.encode(store_settings))
    with cluster.create_client("b0001") as buyer, cluster.create_operator_client() as operator:
        quote = buyer.request_quote(create_buyer_task(cluster, buyer, "b0001"), ["s0001"])
        wait_until(
            lambda: (
                not find_error_code(operator.record_withdrawal, "b0001", 1, idempotency_key="a")
            ),
            "the archive has the quote",
        )
        cluster.kill_process("archiver-0")
        operator.record_deposit("b0001", 7, idempotency_key="unarchived")
        delivery = buyer.wait_for_delivery(payment := buyer.settle_quote(quote))
        expected_account = buyer.get_account()
        cluster.kill_process(node.id)
        shutil.rmtree(cluster.state_directory / "store")
        run_lattice("ledger", "restore", "--config", config_file)

        cluster.start()

        assert buyer.get_account() == expected_account
        assert buyer.get_delivery(payment).realized_score == delivery.realized_score


def test_restore_reports_an_archive_without_its_last_commits(cluster, receipt_directory):
    """It is the last test, because it replaces the store."""
    node, archive = cluster.state.get_process("exchange-0"), cluster.state.archivers[0]
    end_file, commit_directory = receipt_directory / "archive-end", Path(archive.data_directory)
    with cluster.create_operator_client() as operator:
        for process in cluster.state.list_processes("seller"):  # They could extend the journal.
            cluster.stop_process(process.id)
        earlier_commits = set(commit_directory.glob("commits/*/*/*/*"))
        for key in ("lost-first", "lost-second"):
            earlier_end = end_file.exists() and end_file.read_bytes()
            operator.record_withdrawal("b0001", 1, idempotency_key=key)
            wait_until(
                lambda end=earlier_end: end_file.exists() and end_file.read_bytes() != end,
                "the node has recorded the archive's end",
            )
    for process in (node, archive):
        cluster.kill_process(process.id)
    for path in set(commit_directory.glob("commits/*/*/*/*")) - earlier_commits:
        path.unlink()
    shutil.rmtree(cluster.state_directory / "store")

    restore = call_lattice("ledger", "restore", "--config", node.config_file, "--json")

    assert (restore.returncode, "its last commits are lost" in restore.stdout) == (1, True)
