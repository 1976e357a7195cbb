"""Short fault runs on a small market."""

import asyncio
import itertools
from dataclasses import replace

from lattice_exchange.simulation.cluster import LocalCluster
from testing.cli import run_lattice_json
from testing.faults.checker import check_history
from testing.faults.history import HISTORY_FILE_NAME, read_history
from testing.faults.local_run import (
    LOCAL_WORKLOAD,
    build_cluster_options,
    list_local_kinds,
    record_history,
)
from testing.faults.schedule import iterate_faults
from testing.markets import generate_test_market

SEED = 1
WORKLOAD = replace(LOCAL_WORKLOAD, seed=SEED)


def create_fault_cluster(directory, *, node_count, **options):
    """Return a cluster that is not started. Its sellers' pilots run during the faults."""
    market = generate_test_market(directory / "market", seller_count=6, buyer_count=5)
    cluster_options = build_cluster_options(
        market, node_count, worker_count=1, wait_for_pilots=False, **options
    )
    return LocalCluster(market.root, directory / "state", cluster_options)


def run_faults(cluster, kinds, workload=WORKLOAD):
    """Return the history of one fault of each of `kinds`, from its file beside the nodes' logs."""
    faults = itertools.islice(iterate_faults(kinds, SEED), len(kinds))
    asyncio.run(record_history(cluster, workload, faults))
    return read_history(cluster.state_directory / HISTORY_FILE_NAME)


def assert_promises_hold(directory, steps_by_kind, **options):
    """Run each kind of fault that needs no machine of its own, and check the history."""
    kinds = list_local_kinds(steps_by_kind)
    with create_fault_cluster(directory, node_count=2, **options) as cluster:
        history = run_faults(cluster, kinds)
        config_file = cluster.state.get_process("exchange-0").config_file
        verification = run_lattice_json("ledger", "verify", "--config", config_file)

    violations = check_history(history)
    assert violations == [], violations
    assert verification["problems"] == []
    assert verification["payment_count"] == len(history.payments)
    assert {fault.kind for fault in history.faults} == set(kinds)
    assert any(
        payment.status == "settled" and sum(line.amount_cents > 0 for line in payment.lines) > 1
        for payment in history.payments
    )
    assert history.list_calls("delete_task", outcome="success")
    assert any(call.outcome == "unknown" for call in history.calls)
