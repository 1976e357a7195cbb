"""A rolling upgrade to a release that changes a format breaks no promise."""

import asyncio
from collections import Counter
from contextlib import aclosing
from pathlib import Path

import msgspec
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.exchange.config import load_config
from lattice_exchange.simulation.cluster import processes, readiness
from lattice_exchange.store.config import open_store
from testing.cli import run_lattice_json
from testing.faults import next_release_node
from testing.faults.checker import check_history
from testing.faults.history import HISTORY_FILE_NAME
from testing.faults.local_run import HANG_TIMEOUT_SECONDS
from testing.faults.workload import Workload
from testing.waiting import wait_until
from tests.faults.harness import WORKLOAD, create_fault_cluster

NEXT_RELEASE_COMMAND = ["-m", next_release_node.__name__]


async def count_purchase_formats(cluster):
    config = load_config(Path(cluster.state.get_process("exchange-0").config_file))
    store = await open_store(config.store)
    try:
        documents = store.iterate_documents(next_release_node.PURCHASE_PREFIX)
        return Counter([msgspec.msgpack.decode(x.value)["format_version"] async for x in documents])
    finally:
        await store.close()


def restart_node(cluster, node_id, command):
    cluster.stop_process(node_id)
    cluster.options.commands[node_id] = command
    cluster.start_process(node_id)


def upgrade_cluster(cluster, calls):
    def wait_for_settlements():
        """Wait until each node has answered with a payment that was made after this call."""
        readiness.wait_for_nodes(cluster.state)
        earlier_ids = {call.payment.payment_id for call in list(calls) if call.payment}

        def find_node_indices():
            payments = [(call.node_index, call.payment) for call in list(calls) if call.payment]
            return {
                i for i, x in payments if x.status == "settled" and x.payment_id not in earlier_ids
            }

        wait_until(lambda: find_node_indices() == {0, 1}, "both nodes report a new settlement")

    def list_latest_versions():
        return [node.latest_version for node in operator.get_cluster_status().nodes]

    with cluster.create_operator_client() as operator:
        wait_for_settlements()
        restart_node(cluster, "exchange-0", NEXT_RELEASE_COMMAND)
        wait_for_settlements()
        wait_until(lambda: len(set(list_latest_versions())) == 2, "the releases differ")
        with pytest.raises(LatticeError, match="another release"):
            operator.finalize_upgrade(ignore_offline_nodes=True)
        restart_node(cluster, "exchange-1", NEXT_RELEASE_COMMAND)
        wait_for_settlements()
        assert asyncio.run(count_purchase_formats(cluster)).keys() == {1}
        wait_until(lambda: len(set(list_latest_versions())) == 1, "the releases are equal")
        assert operator.finalize_upgrade().cluster_version == next_release_node.NEXT_VERSION
        wait_for_settlements()


async def record_history(cluster):
    workload = Workload(cluster, WORKLOAD, cluster.state_directory / HISTORY_FILE_NAME)
    async with asyncio.timeout(HANG_TIMEOUT_SECONDS), aclosing(workload):
        await workload.prepare_market()
        async with workload.generate_load():
            await asyncio.to_thread(upgrade_cluster, cluster, workload.calls)
        return await workload.read_history()


def test_rolling_upgrade_that_changes_a_format_breaks_no_promise(tmp_path):
    with create_fault_cluster(tmp_path, node_count=2, replica_count=1) as cluster:
        history = asyncio.run(record_history(cluster))
        environment = {
            "LATTICE_API_URLS": " ".join(cluster.state.api_urls),
            "LATTICE_API_KEY": cluster.state.operator_api_key,
            "LATTICE_CA_FILE": cluster.state.ca_file,
        }
        repeated = run_lattice_json("operator", "finalize-upgrade", environment=environment)
        restart_node(cluster, "exchange-1", None)
        old_node = cluster.state.get_process("exchange-1")
        wait_until(lambda: not processes.is_running(old_node), "the earlier release exits")

    assert check_history(history) == []
    assert not {"unsupported_version", "internal_error"} & {call.code for call in history.calls}
    assert asyncio.run(count_purchase_formats(cluster)).keys() == {2}
    assert repeated == {"cluster_version": next_release_node.NEXT_VERSION, "status": "complete"}
    assert "this release supports only" in Path(old_node.log_file).read_text()
