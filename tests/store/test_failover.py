"""What shortens the pause after the loss of the primary. `benchmarks.ledger.recovery` times it."""

import pytest
from bson import Timestamp

from lattice_exchange.store.replication.maintenance import choose_early_candidate
from testing.replica_set import REPLICA_INDEXES
from testing.waiting import wait_until

ONE_HOUR_MILLISECONDS = 3_600_000
STOPPED = "Error connecting to db0:27017 :: caused by :: Connection refused"
SILENT = "Couldn't get a connection within the time limit"


def build_voter(index, state):
    """Return a secondary whose log ends at the second `state`, or a peer with that error."""
    if isinstance(state, str):
        return {"_id": index, "health": 0, "stateStr": "DOWN", "lastHeartbeatMessage": state}
    optime = {"t": 1, "ts": Timestamp(state, 1)}
    return {"_id": index, "health": 1, "stateStr": "SECONDARY", "optime": optime}


@pytest.mark.parametrize(
    ("states", "silence_seconds", "expected_index"),
    [
        ((STOPPED, 10, 11), 0, 2),
        ((STOPPED, 10, 10), 0, 1),
        ((SILENT, 10, 11), 0, None),
        ((SILENT, 10, 11), 1, 2),
        ((STOPPED, STOPPED, 10), 1, None),
        ((10, 10, 10), 0, None),
    ],
)
def test_only_the_best_survivor_is_an_early_candidate(states, silence_seconds, expected_index):
    voters = [build_voter(index, state) for index, state in enumerate(states)]

    assert choose_early_candidate(voters, silence_seconds) == expected_index


def test_successor_of_a_silent_primary_skips_catch_up_and_sends_more_heartbeats(replica_set):
    replica_set.wait_until_healthy()
    leader = replica_set.wait_for_primary()
    followers = sorted({*REPLICA_INDEXES} - {leader})

    def get_heartbeat_interval():
        return replica_set.get_settings(followers[0])["heartbeatIntervalMillis"]

    def count_skipped_catch_ups():
        metrics = map(replica_set.get_election_metrics, followers)
        return sum(item["numCatchUpsSkipped"] for item in metrics)

    usual_interval, initial_skip_count = get_heartbeat_interval(), count_skipped_catch_ups()

    replica_set.pause_replicas(leader)

    wait_until(lambda: get_heartbeat_interval() < usual_interval, "heartbeats are more frequent")
    assert count_skipped_catch_ups() > initial_skip_count
    replica_set.resume_replicas(leader)
    wait_until(lambda: get_heartbeat_interval() == usual_interval, "heartbeats are as before")


def test_killed_primary_is_replaced_without_the_election_timeout(replica_set):
    replica_set.wait_until_healthy()
    replica_set.write_documents()
    leader = replica_set.override_settings(electionTimeoutMillis=ONE_HOUR_MILLISECONDS)

    replica_set.kill_replicas(leader)

    successor = replica_set.wait_for_primary()
    assert replica_set.list_local_keys(successor) >= replica_set.acknowledged_keys
    assert replica_set.get_settings(successor)["electionTimeoutMillis"] < ONE_HOUR_MILLISECONDS
    replica_set.start_replicas(leader)


def test_silent_primary_is_replaced_by_one_candidate(replica_set):
    """With the election timeout, both secondaries can stand at once and split the vote."""
    leader = replica_set.override_settings(electionTimeoutMillis=ONE_HOUR_MILLISECONDS)

    replica_set.pause_replicas(leader)

    def list_primaries():
        return [index for index, item in replica_set.get_statuses().items() if item.is_primary]

    assert leader not in wait_until(list_primaries, "a secondary is elected")
    replica_set.resume_replicas(leader)
