"""A large node serves its buyers from child processes, and its sellers and leases from its own."""

import asyncio
import signal
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from lattice_exchange import ModelSpec
from lattice_exchange.exchange.config import load_config
from lattice_exchange.exchange.process_layout import plan_processes
from lattice_exchange.simulation.cluster import processes
from lattice_exchange.store.administration import connect_store
from testing.cli import call_lattice, run_lattice_json
from testing.clusters import create_buyer_task, create_test_cluster
from testing.waiting import wait_until

PARENT_ID, CHILD_IDS = "exchange-0", ["exchange-0-buyers-0", "exchange-0-buyers-1"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("processes")
    # A process that is paused inside a write of the embedded store would block all others.
    options = {"replica_count": 3, "buyer_process_count": 2}
    with create_test_cluster(directory, seller_count=2, **options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def parent_config(cluster):
    return plan_processes(load_config(Path(cluster.state.get_process(PARENT_ID).config_file)))[0]


@pytest.fixture(scope="module")
def operator(cluster, parent_config):
    """It calls the parent."""
    with cluster.create_operator_client(api_urls=parent_config.api_url) as client:
        yield client


def list_children(cluster):
    children = psutil.Process(cluster.state.get_process(PARENT_ID).pid).children()
    return [child for child in children if "child_main" in child.cmdline()[-1]]


def read_lease_holders(config):
    async def read_leases():
        async with connect_store(config.store) as store:
            return await store.get_many(["lease/payments", "lease/maintenance"])

    return [document.value for document in asyncio.run(read_leases()).values()]


def test_children_value_and_the_parent_audits(cluster, operator):
    status = operator.get_cluster_status()
    urls = {node.node_id: node.api_url for node in status.nodes}
    assert [urls[node_id] for node_id in CHILD_IDS] == cluster.state.api_urls
    assert {seller.node_id for seller in status.sellers} == {PARENT_ID}

    with cluster.create_client("b0000") as buyer:
        for l2_penalty in (1.0, 2.0, 3.0):
            task = create_buyer_task(cluster, buyer, model=ModelSpec(l2_penalty=l2_penalty))
            quote = buyer.request_quote(task, ["s0000", "s0001"])
        payment = buyer.settle_quote(quote)

    assert payment.status == "settled"
    keys = {key.key_id: key.node_id for key in operator.list_node_keys()}
    assert sorted(keys.values()) == [PARENT_ID, *CHILD_IDS]
    assert keys[quote.signed.key_id] in CHILD_IDS


def test_stalled_children_delay_no_heartbeat_and_hold_no_lease(cluster, operator, parent_config):
    def list_offline_ids():
        return [node.node_id for node in operator.get_cluster_status().offline_nodes]

    holders = read_lease_holders(parent_config)
    for child in (children := list_children(cluster)):
        child.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: list_offline_ids() == CHILD_IDS, "the children are offline")
        assert all(seller.online for seller in operator.get_cluster_status().sellers)
    finally:
        for child in children:
            child.send_signal(signal.SIGCONT)

    assert len(holders) == 2
    assert not any(b"buyers" in holder for holder in holders)
    wait_until(lambda: not list_offline_ids(), "the children are back")


def test_killed_child_is_replaced_with_its_rotated_key(cluster, operator):
    root_key_file = cluster.state_directory / "keys" / "signing.key"
    key_id = operator.rotate_key(CHILD_IDS[1], root_key_file).key_id
    for child in list_children(cluster):
        child.kill()

    with cluster.create_client("b0001", retry_seconds=300) as buyer:
        assert buyer.request_quote(create_buyer_task(cluster, buyer, "b0001"), ["s0000"]).lines

    def get_key_id():
        with cluster.create_operator_client(api_urls=api_url, retry_seconds=300) as client:
            nodes = client.get_cluster_status().nodes
        return next(node.key_id for node in nodes if node.node_id == CHILD_IDS[1])

    api_url = cluster.state.api_urls[1]
    assert get_key_id() == key_id


def test_children_exit_after_their_parent_is_killed(cluster):
    record = cluster.state.get_process(PARENT_ID)
    assert len(list_children(cluster)) == 2

    psutil.Process(record.pid).kill()

    wait_until(lambda: not processes.list_live_processes([record]), "no descendant remains")


def test_init_divides_a_large_node_and_keeps_its_ports_on_renewal(tmp_path):
    arguments = "exchange", "init", "node", "--directory", tmp_path, "--host", "127.0.0.1"
    summary = run_lattice_json(*arguments, "--no-archive", "--workers", 30)
    parent, *children = plan_processes(config := load_config(Path(summary["config_file"])))

    assert summary["buyer_api_urls"] == [f"https://127.0.0.1:{x}" for x in (8443, 8543, 8643, 8743)]
    assert (parent.api_port, parent.gateway_port) == (8843, 8444)
    assert [child.gateway_port for child in children] == [8544, 8644, 8744, 8844]
    assert [child.worker_count for child in children] == [8, 8, 7, 7]
    assert {process.failure_domain for process in (parent, *children)} == {"node"}

    old_key = Path(children[0].signing_key_file).read_bytes()
    assert call_lattice(*arguments).returncode == 0
    assert load_config(Path(summary["config_file"])) == config
    assert Path(children[0].signing_key_file).read_bytes() != old_key

    assert call_lattice(*arguments, "--buyer-processes", 0).returncode == 0
    assert load_config(Path(summary["config_file"])) == replace(config, buyer_process_ports=())


def test_node_names_the_missing_key_of_a_child_that_was_added_by_hand(tmp_path):
    arguments = "exchange", "init", "node", "--directory", tmp_path, "--host", "127.0.0.1"
    config_file = Path(run_lattice_json(*arguments, "--no-archive")["config_file"])
    config_file.write_text("buyer_process_ports = [[8445, 8446]]\n" + config_file.read_text())

    process = call_lattice("exchange", "run", "--config", config_file)

    assert process.returncode == 1
    assert "repeat `lattice exchange init`" in process.stderr
