"""Any node archives, and nothing is confirmed while none does."""

import json
import shutil
from pathlib import Path

import pytest

from lattice_exchange.ledger.types import derive_payment_id
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.simulation.cluster import processes
from testing.archives import stall_archive
from testing.cli import call_lattice
from testing.clusters import create_buyer_task, create_test_cluster
from testing.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("stalled")
    settings = {"archive": str(directory / "archive")}
    options = {"seller_count": 2, "node_count": 2, "exchange_settings": settings}
    with create_test_cluster(directory, **options) as started:
        yield started


def find_error_code(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except LatticeError as error:
        return error.code
    return None


def connect_to_first_node(cluster, buyer_id=None):
    """Return a client that makes one attempt, so that it shows the node's own answer."""
    options = {"api_urls": cluster.state.api_urls[:1], "retry_seconds": 0.0}
    if buyer_id is None:
        return cluster.create_operator_client(**options)
    return cluster.create_client(buyer_id, **options)


def find_archiving_node(cluster):
    """Return the node whose archiver has started last."""

    def read_start_time(node):
        lines = Path(node.log_file).read_text().splitlines()
        entries = [json.loads(line) for line in lines if '"archiver_started"' in line]
        return max((entry["timestamp"] for entry in entries), default="")

    return max(cluster.state.list_processes("exchange"), key=read_start_time)


@pytest.mark.parametrize("fault", ["killed_node", "paused_archiver", "killed_archiver"])
def test_another_archiver_takes_over(cluster, fault):
    cluster.start()
    node = find_archiving_node(cluster)
    (archiver,) = processes.list_archivers([node])
    if fault == "killed_node":
        cluster.kill_process(node.id)
    elif fault == "paused_archiver":
        archiver.suspend()
    else:
        archiver.kill()

    with cluster.create_operator_client() as operator:
        operator.record_deposit("b0001", 1, idempotency_key=fault)

    if fault != "killed_archiver":
        assert find_archiving_node(cluster) != node
    if fault == "paused_archiver":
        archiver.resume()
    if fault == "killed_archiver":
        wait_until(lambda: processes.list_archivers([node]), "the node restarts its archiver")


def test_archiver_ends_with_its_node(cluster):
    cluster.start()
    node = cluster.state.get_process("exchange-1")
    wait_until(lambda: processes.list_archivers([node]), "the archiver runs")
    (archiver,) = processes.list_archivers([node])

    archiver.parent().kill()

    wait_until(lambda: not processes.list_archivers([node]), "the archiver exits")


@pytest.mark.parametrize(
    ("method_name", "sign"), [("record_deposit", 1), ("record_withdrawal", -1)]
)
def test_transfer_is_refused_only_before_its_commit(cluster, method_name, sign):
    cluster.start()
    with connect_to_first_node(cluster) as operator:

        def transfer(key):
            record_transfer = getattr(operator, method_name)
            return find_error_code(record_transfer, "b0001", 10, idempotency_key=f"{key}{sign}")

        def list_references():
            return [event.reference for event in operator.iterate_events(cursor)]

        wait_until(lambda: transfer("archived") is None, "a transfer is confirmed")
        expected_cents = operator.get_account("b0001").available_cents + 10 * sign
        cursor = operator.get_latest_event_cursor()

        with stall_archive(cluster):
            codes = [transfer(key) for key in ("first", "second", "first", "archived")]
            assert f"first{sign}" not in list_references()

        # The node answers `outcome_unknown` before a commit too, so only the balance differs.
        assert codes == ["outcome_unknown"] * 3 + [None]
        wait_until(lambda: transfer("first") is None, "the transfer is confirmed")
        assert operator.get_account("b0001").available_cents == expected_cents
        assert f"first{sign}" in list_references()


def test_payment_is_refused_only_before_its_commit(cluster):
    cluster.start()
    with cluster.create_client("b0000") as buyer, connect_to_first_node(cluster, "b0000") as direct:
        task = create_buyer_task(cluster, buyer)
        quotes = [buyer.request_quote(task, [seller_id]) for seller_id in ("s0000", "s0001")]
        initial_cents = buyer.get_account().available_cents

        with stall_archive(cluster):
            codes = [
                find_error_code(direct.submit_payment, quote, quote.quote_id, wait_seconds=30)
                for quote in quotes
            ]
            payment_id = derive_payment_id(quotes[0].quote_id)
            codes += [
                find_error_code(x, payment_id) for x in (direct.get_payment, direct.get_delivery)
            ]
            account = buyer.get_account()

        assert codes == ["outcome_unknown"] * 2 + ["unavailable"] * 2
        payment = buyer.settle_quote(quotes[0], idempotency_key=quotes[0].quote_id)
        assert [item.payment_id for item in buyer.iterate_payments()] == [payment_id]
        assert account.available_cents >= initial_cents - payment.amount_cents
        assert buyer.get_provenance(payment).payment_id == payment_id


def test_restore_reports_an_archive_without_its_last_commits(cluster):
    """It is the last test, because it replaces the store."""
    cluster.start()
    node = cluster.state.get_process("exchange-0")
    end_file = Path(node.data_directory) / "archive-end"
    commit_directory = cluster.state_directory.parent / "archive"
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
    for process in cluster.state.list_processes("exchange"):
        cluster.kill_process(process.id)
    for path in set(commit_directory.glob("commits/*/*/*/*")) - earlier_commits:
        path.unlink()
    shutil.rmtree(cluster.state_directory / "store")

    restore = call_lattice("ledger", "restore", "--config", node.config_file, "--json")

    assert (restore.returncode, "its last commits are lost" in restore.stdout) == (1, True)
