"""`lattice cluster up` and `down` with three replicas, used as an outside program would."""

import asyncio
import json
import os
import signal
import stat
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest

from lattice_exchange import Client, ModelSpec, OperatorClient
from lattice_exchange.client import verify_receipt
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.simulation.cluster import LocalCluster
from lattice_exchange.simulation.cluster.processes import stop_cluster_on_crash
from testing.cli import run_lattice, run_lattice_json
from testing.clusters import write_buyer_files
from testing.markets import generate_test_market
from testing.waiting import wait_until

SELLER_IDS = ["s0000", "s0001"]


class ClusterCommand:
    def __init__(self, directory):
        self.market = generate_test_market(directory / "market", seller_count=2)
        self.state_directory = directory / "state"

    def start(self, *options):
        paths = ("--market", self.market.root, "--state", self.state_directory)
        return run_lattice_json("cluster", "up", *paths, *options)

    def stop(self):
        run_lattice("cluster", "down", "--state", self.state_directory)

    def read_state(self):
        return json.loads((self.state_directory / "cluster.json").read_text())

    def read_pids(self):
        return {process["id"]: process["pid"] for process in self.read_state()["processes"]}

    def list_processes(self):
        """Find the cluster's processes without trusting cluster.json."""
        return [
            process
            for process in psutil.process_iter(["cwd"])
            if Path(process.info["cwd"] or "/").is_relative_to(self.state_directory)
        ]

    def kill_processes(self, process_ids):
        pids = {self.read_pids()[process_id] for process_id in process_ids}
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: pids.isdisjoint(p.pid for p in self.list_processes()), "they exit")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = ClusterCommand(tmp_path_factory.mktemp("cluster-command"))
    np.savez(cluster.market.get_seller_path("narrow"), features=np.ones((500, 3)), labels=[0] * 500)
    cluster.market.get_seller_path("corrupt").write_bytes(b"PK\x03\x04")
    with stop_cluster_on_crash(cluster.state_directory):
        cluster.summary = cluster.start("--nodes", 2, "--workers", 1)
        yield cluster
        cluster.stop()


@pytest.fixture
def client(cluster):
    state = cluster.read_state()
    api_key = state["buyer_api_keys"]["b0000"]
    with Client(state["api_urls"], api_key=api_key, ca_file=state["ca_file"]) as client:
        yield client


@pytest.fixture
def task(cluster, client, tmp_path):
    write_buyer_files(cluster.market, tmp_path)
    with np.load(tmp_path / "train.npz") as arrays:
        return client.create_task(
            train=(arrays["features"], arrays["labels"]),
            validation=str(tmp_path / "validation.csv"),
            model=ModelSpec(kind="mlp", hidden_units=128, l2_penalty=5.0),
            metric="accuracy",
        )


def test_state_file_lists_every_process_and_is_private(cluster):
    state = cluster.read_state()

    roles = sorted(process["role"] for process in state["processes"])
    assert roles == ["exchange"] * 2 + ["replica"] * 3 + ["seller"] * 4
    assert all(Path(process["data_directory"]).is_dir() for process in state["processes"])
    assert set(cluster.read_pids().values()) <= {p.pid for p in cluster.list_processes()}
    assert (len(state["api_urls"]), sorted(state["buyer_api_keys"])) == (2, ["b0000", "b0001"])
    assert stat.S_IMODE((cluster.state_directory / "cluster.json").stat().st_mode) == 0o600


def test_each_seller_with_an_invalid_file_is_rejected_with_its_own_cause(cluster):
    assert cluster.summary["listed_seller_count"] == 2
    reasons = cluster.summary["rejected_sellers"]
    assert sorted(reasons) == ["corrupt", "narrow"]
    assert "expected 32 features" in reasons["narrow"]
    assert "NPZ archive is truncated" in reasons["corrupt"]


def test_search_quote_and_payment(client, task):
    available_cents = client.get_account().available_cents

    quote = client.request_quote(task, max_seller_count=2, budget_cents=500_000)
    payment = client.settle_quote(quote, idempotency_key="order-1042")

    assert quote.status == "complete"
    assert quote.gain_interval[0] <= quote.predicted_gain <= quote.gain_interval[1]
    assert 0 < quote.price_cents <= 500_000
    assert (payment.status, payment.amount_cents) == ("settled", quote.price_cents)
    assert (
        verify_receipt(
            payment.receipt, client.get_public_key(), client.get_key_ring()
        ).replica_count
        == 3
    )
    refunded_cents = client.wait_for_delivery(payment).refunded_cents
    assert client.get_account().available_cents == (
        available_cents - quote.price_cents + refunded_cents
    )


def test_task_quota_is_the_local_default(cluster):
    state = cluster.read_state()
    connection = {"api_key": state["operator_api_key"], "ca_file": state["ca_file"]}

    with OperatorClient(state["api_urls"], **connection) as operator:
        assert operator.get_settings().default_quota.tasks_per_day == 1_000


@pytest.mark.parametrize("node_id", ["exchange-0", "exchange-1"])
def test_client_fails_over_from_a_paused_node(cluster, client, task, node_id):
    pid = cluster.read_pids()[node_id]
    os.killpg(pid, signal.SIGSTOP)
    try:
        assert client.get_task(task.task_id) == task
    finally:
        os.killpg(pid, signal.SIGCONT)


def test_cluster_can_be_started_inside_a_running_event_loop(cluster):
    async def start_cluster():
        return LocalCluster(cluster.market.root, cluster.state_directory).start()

    statuses = asyncio.run(start_cluster())

    assert [status.seller_id for status in statuses if status.state == "listed"] == SELLER_IDS


def test_up_restarts_only_what_is_not_running(cluster, client, task):
    state, pids, account = cluster.read_state(), cluster.read_pids(), client.get_account()
    killed_ids = {"exchange-0", "replica-1", "s0001"}
    cluster.kill_processes(killed_ids)

    assert client.get_account() == account
    cluster.start()

    assert {id_ for id_, pid in cluster.read_pids().items() if pid != pids[id_]} == killed_ids
    assert cluster.read_state() | {"processes": []} == state | {"processes": []}
    assert client.request_quote(task, SELLER_IDS).status == "complete"
    assert client.get_account() == account


def test_killing_every_process_loses_no_payment(cluster, client, task):
    state = cluster.read_state()
    connection = {"api_key": state["operator_api_key"], "ca_file": state["ca_file"]}
    with OperatorClient(state["api_urls"], **connection) as operator:  # The buyer has credit.
        operator.update_settings(SettingsUpdate(cents_per_point=20_000))
    payment = client.settle_quote(client.request_quote(task, SELLER_IDS))
    assert payment.amount_cents > 0
    sellers = [(seller.seller_id, seller.commitment_id) for seller in client.list_sellers()]
    cluster.kill_processes(cluster.read_pids())

    cluster.start()

    assert (payment.status, client.get_payment(payment).receipt) == ("settled", payment.receipt)
    assert [(seller.seller_id, seller.commitment_id) for seller in client.list_sellers()] == sellers
    assert client.wait_for_delivery(payment).realized_gain > 0


def test_up_does_not_wait_for_a_clinic_that_retired_before_its_first_listing(cluster):
    processes = {process["id"]: process for process in cluster.read_state()["processes"]}
    options = "--config", processes["narrow"]["config_file"]
    run_lattice("seller", "add", cluster.market.get_seller_path("s0000"), *options)
    run_lattice("seller", "retire", *options)
    cluster.kill_processes(["narrow"])

    wait_until(
        lambda: cluster.start()["rejected_sellers"]["narrow"] == "it offers no listing",
        "the status of the killed node is replaced",
    )


def test_other_replica_count_is_refused(cluster):
    paths = ("--market", cluster.market.root, "--state", cluster.state_directory)

    process = run_lattice("cluster", "up", *paths, "--replicas", 1, check=False)

    assert process.returncode == 1
    assert "replica_count=3" in process.stderr


@pytest.mark.parametrize("option", [("--nodes", 1), ("--workers", 2), ("--deposit-cents", 5)])
def test_option_that_a_restart_cannot_apply_is_refused(cluster, option):
    paths = ("--market", cluster.market.root, "--state", cluster.state_directory)

    process = run_lattice("cluster", "up", *paths, *option, check=False)

    assert process.returncode == 1
    assert option[0] in process.stderr


def test_restart_applies_the_task_quota(cluster):
    cluster.start("--nodes", 2, "--workers", 1, "--tasks-per-day", 777)

    state = cluster.read_state()
    connection = {"api_key": state["operator_api_key"], "ca_file": state["ca_file"]}
    with OperatorClient(state["api_urls"], **connection) as operator:
        assert operator.get_settings().default_quota.tasks_per_day == 777


def test_down_leaves_no_process_even_if_one_is_paused(cluster):
    os.kill(cluster.read_pids()["s0000"], signal.SIGSTOP)
    assert cluster.list_processes()

    cluster.stop()

    assert cluster.list_processes() == []


def test_cluster_of_a_killed_python_program_is_stopped(tmp_path):
    cluster = ClusterCommand(tmp_path)
    code = f"""
import os
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
options = ClusterOptions(replica_count=1, worker_count=1, wait_for_pilots=False)
with LocalCluster("{cluster.market.root}", "{cluster.state_directory}", options):
    os.kill(os.getpid(), 9)
"""

    assert subprocess.run([sys.executable, "-c", code]).returncode == -signal.SIGKILL

    assert len(cluster.read_pids()) == 3
    wait_until(lambda: not cluster.list_processes(), "the watchdog stops every process")
