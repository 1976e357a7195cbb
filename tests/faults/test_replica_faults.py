"""Real processes keep every promise while replicas fail and both nodes' clocks are wrong."""

from testing.faults.schedule import REPLICA_FAULTS
from tests.faults.harness import assert_promises_hold


def test_replica_faults_break_no_promise(tmp_path):
    assert_promises_hold(
        tmp_path, REPLICA_FAULTS, replica_count=3, clock_offsets_seconds=(-3_600, 3_600)
    )
