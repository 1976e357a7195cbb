"""The checker reports each bug that is planted in real processes."""

import asyncio

import pytest

from benchmarks.faults.checker import check_history
from benchmarks.faults.local_run import record_history
from tests.faults.harness import WORKLOAD, create_fault_cluster, run_faults

# Long enough for several reissues, and for dozens of repeated keys and reads after writes.
LOAD_SECONDS = 15.0


def list_broken_promises(history):
    return {violation.promise for violation in check_history(history)}


@pytest.mark.parametrize(
    ("bug", "promise"),
    [
        ("missing_idempotency_check", "exactly_once"),
        ("skipped_commitment_check", "commitment"),
        ("stale_read", "linearizability"),
    ],
)
def test_bug_is_found_without_faults(tmp_path, bug, promise):
    with create_fault_cluster(tmp_path, replica_count=1, node_count=1, bug=bug) as cluster:
        history = asyncio.run(record_history(cluster, WORKLOAD, [], LOAD_SECONDS))

    assert promise in list_broken_promises(history)


@pytest.mark.parametrize(
    ("bug", "fault_kind"),
    [
        ("single_replica_acknowledgement", "leader_alone_then_empty_disk"),
        ("unsafe_rejoin", "old_disk_outvotes_leader"),
    ],
)
def test_bug_loses_acknowledged_writes_in_fault(tmp_path, bug, fault_kind):
    with create_fault_cluster(tmp_path, replica_count=3, node_count=1, bug=bug) as cluster:
        history = run_faults(cluster, [fault_kind])

    assert "durability" in list_broken_promises(history)
