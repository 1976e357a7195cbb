"""Real processes keep every promise while object servers are killed, paused or damaged."""

from testing.faults.schedule import NODE_AND_SELLER_FAULTS, OBJECT_FAULTS
from tests.faults.harness import assert_promises_hold


def test_object_server_faults_break_no_promise(tmp_path):
    kill_node = {"kill_node": NODE_AND_SELLER_FAULTS["kill_node"]}  # It empties a node's memory.
    assert_promises_hold(tmp_path, OBJECT_FAULTS | kill_node, replica_count=3)
