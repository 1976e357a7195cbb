"""Clinics' policies hold through a rolling restart, paused gateways and an outage of the store."""

import asyncio
from contextlib import aclosing, closing

from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from testing.faults.checker.consent import check_consent, list_final_payments
from testing.faults.checker.quotes import index_quotes
from testing.faults.history import HISTORY_FILE_NAME
from testing.faults.injector import Injector
from testing.faults.local_run import HANG_TIMEOUT_SECONDS, RECOVERY_TIMEOUT_SECONDS, inject_faults
from testing.faults.schedule import FAULT_KINDS, Fault
from testing.faults.workload.consent import ConsentTraffic
from testing.faults.workload.context import TrafficContext, WorkloadOptions
from testing.markets import generate_test_market

# The kind of each fault, and the index of the node that it hits.
FAULTS = [
    ("kill_node", 0),
    ("kill_node", 1),
    ("pause_node", 0),
    ("no_majority_paused", 0),
    ("pause_node", 1),
]
EXPECTED_VOID_REASONS = {None, "buyer_not_approved", "purpose_not_approved"}


async def record_consent_history(cluster):
    history_file = cluster.state_directory / HISTORY_FILE_NAME
    context = TrafficContext(cluster, WorkloadOptions(quote_rate=5.0), history_file)
    traffic, history = ConsentTraffic(context, "b0000"), context.history
    injector = Injector(cluster, history.faults.append, RECOVERY_TIMEOUT_SECONDS)
    faults = [Fault(f"{kind}-{index}", kind, FAULT_KINDS[kind], index) for kind, index in FAULTS]
    with closing(context.writer):
        async with asyncio.timeout(HANG_TIMEOUT_SECONDS), aclosing(context.recorder):
            await traffic.prepare_requests()
            async with asyncio.TaskGroup() as context.task_group:
                loops = [context.task_group.create_task(loop) for loop in traffic.list_loops()]
                await inject_faults(cluster, injector, faults, history.faults)
                for loop in loops:
                    loop.cancel()
    return history


def test_policies_hold_while_nodes_and_the_store_fail(tmp_path):
    market = generate_test_market(tmp_path / "market", seller_count=3, buyer_count=1)
    options = ClusterOptions(node_count=2, replica_count=3, worker_count=1)
    with LocalCluster(market.root, tmp_path / "state", options) as cluster:
        history = asyncio.run(record_consent_history(cluster))

    assert list(check_consent(history, index_quotes(history))) == []
    assert {
        payment.void_reason for payment in list_final_payments(history)
    } >= EXPECTED_VOID_REASONS
