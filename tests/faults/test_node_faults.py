"""Real processes keep every promise while exchange nodes and sellers fail."""

from testing.faults.schedule import NODE_AND_SELLER_FAULTS
from tests.faults.harness import assert_promises_hold


def test_node_and_seller_faults_break_no_promise(tmp_path):
    assert_promises_hold(tmp_path, NODE_AND_SELLER_FAULTS, replica_count=1)
