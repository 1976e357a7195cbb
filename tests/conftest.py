"""Assigns each test a tier and a pytest-xdist worker. The tests of one file share a worker."""

import os
from pathlib import Path

import pytest

os.environ["ORT_DISABLE_TELEMETRY"] = "1"  # For tests that import ONNX Runtime directly.

TESTS_DIRECTORY = Path(__file__).parent
# An idle replica set uses half a core, so two of them on a small machine starve each other.
REPLICATED_PATHS = (
    "faults/",
    "formats/",
    "ledger/",
    "store/",
    "system/test_cluster_command.py",
    "system/test_console_outage.py",
    "system/test_deployment.py",
    "system/test_load_benchmark.py",
    "system/test_monitoring.py",
    "system/test_node_processes.py",
    "system/test_restore_drill.py",
    "system/test_task_erasure.py",
    "system/test_tracing.py",
)
MAX_WORKER_COUNT_FOR_ONE_REPLICA_SET = 2
CLUSTER_PATHS = (
    "client/test_slow_links.py",
    "exchange/market/",
    "exchange/node/test_market_snapshots.py",
    "exchange/node/test_tasks.py",
    "faults/",
    "formats/test_changed_seller.py",
    "formats/test_cluster.py",
    "migrations/test_open_purchases.py",
    "objects/test_server_faults.py",
    "store/",
    "system/",
)
CLUSTER_FIXTURES = {"cluster", "node", "nodes", "replica_set", "start_node"}
STATISTICAL_PATHS = (
    "audit/test_verdict.py",
    "calibration/",
    "cheating/",
    "simulation/",
    "valuation/",
)


def get_relative_path(item):
    return item.path.relative_to(TESTS_DIRECTORY).as_posix()


def get_tier(item):
    path = get_relative_path(item)
    if path.startswith(CLUSTER_PATHS) or CLUSTER_FIXTURES & set(item.fixturenames):
        return "cluster"
    if any(server in item.name.partition("[")[2] for server in ("mongodb", "bucket", "servers")):
        return "cluster"
    return "statistical" if path.startswith(STATISTICAL_PATHS) else "unit"


def get_start_rank(item):
    """Return a lower rank for slower tests, so that no worker starts a long file at the end."""
    path = get_relative_path(item)
    return not path.startswith(REPLICATED_PATHS), not path.startswith(("cheating/", "system/"))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    is_small_machine = worker_count <= MAX_WORKER_COUNT_FOR_ONE_REPLICA_SET
    items.sort(key=get_start_rank)
    for item in items:
        path = get_relative_path(item)
        is_serial = is_small_machine and path.startswith(REPLICATED_PATHS)
        item.add_marker(get_tier(item))
        item.add_marker(pytest.mark.xdist_group("replicated" if is_serial else path))
