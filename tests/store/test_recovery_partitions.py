"""Recovery rounds during partitions, with one bad disk and a crash of the intact replica."""

import asyncio
import contextlib
import signal

import msgspec
import psutil
import pytest
from pymongo.errors import OperationFailure, PyMongoError

from lattice_exchange.store.base import StoreError
from lattice_exchange.store.config import open_store
from testing.replica_network import run_replica_network
from testing.replica_set import REPLICA_INDEXES
from testing.waiting import await_with_timeout, wait_until


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replicas")
    with run_replica_network(directory, exclusion_delay_seconds=3) as running_network:
        yield running_network


@pytest.fixture
def replica_set(network):
    network.replica_set.wait_until_healthy()
    yield network.replica_set
    network.heal_links()


def exclude_follower(network):
    """Return the primary, the secondary, and a running replica that is unaware of its exclusion."""
    leader = network.replica_set.wait_for_primary()
    follower, excluded_index = sorted({*REPLICA_INDEXES} - {leader})
    network.reject_links(excluded_index, leader, follower)
    network.replica_set.wait_for_exclusion(excluded_index)
    return leader, follower, excluded_index


def save_running_disk(replica_set, index):
    replica_set.pause_replicas(index)
    replica_set.save_disk(index)
    replica_set.resume_replicas(index)


def restore_disk_until_planned(replica_set, index):
    replica_set.kill_replicas(index)
    replica_set.restore_disk(index)
    plan_count = replica_set.count_log_events(index, "recovery_planned")
    replica_set.start_replicas(index)
    wait_until(
        lambda: replica_set.count_log_events(index, "recovery_planned") > plan_count,
        f"a round starts replica {index}",
    )


@contextlib.contextmanager
def crash_intact_replica(network, intact_index):
    """Heal the partition without that replica, and yield the voters that the others agree on."""
    replica_set = network.replica_set
    replica_set.kill_replicas(intact_index)
    network.heal_links()

    def find_agreed_voters():
        with contextlib.suppress(PyMongoError):
            first, second = (
                replica_set.run_command(index, "replSetGetConfig")["config"]
                for index in {*REPLICA_INDEXES} - {intact_index}
            )
            return first == second and {item["_id"] for item in first["members"] if item["votes"]}

    try:
        yield wait_until(find_agreed_voters, "two replicas have the same configuration")
    finally:
        replica_set.start_replicas(intact_index)


def assert_excluded_replica_is_not_elected(network, intact_index, excluded_index):
    replica_set = network.replica_set
    with crash_intact_replica(network, intact_index) as voter_indexes:
        assert excluded_index not in voter_indexes
        with pytest.raises(OperationFailure):
            replica_set.run_command(excluded_index, "replSetStepUp")
    replica_set.wait_until_healthy()
    replica_set.wait_for_replication()
    for index in REPLICA_INDEXES:
        assert replica_set.list_local_keys(index) >= replica_set.acknowledged_keys


def test_disk_from_an_earlier_exclusion_never_elects_the_excluded_replica(network, replica_set):
    intact_index, restored_index, excluded_index = exclude_follower(network)
    save_running_disk(replica_set, restored_index)
    network.heal_links()
    replica_set.wait_until_healthy()

    def has_three_voters():
        with contextlib.suppress(PyMongoError):
            return len(replica_set.run_command(excluded_index, "hello")["hosts"]) == 3

    wait_until(has_three_voters, "its own configuration has three voters")
    network.reject_links(excluded_index, intact_index, restored_index)
    replica_set.wait_for_exclusion(excluded_index)
    replica_set.write_documents()

    restore_disk_until_planned(replica_set, restored_index)

    assert_excluded_replica_is_not_elected(network, intact_index, excluded_index)


def test_quarantined_disk_never_elects_the_excluded_replica(network, replica_set):
    intact_index, damaged_index, excluded_index = exclude_follower(network)
    replica_set.write_documents()
    quarantine_count = replica_set.count_log_events(damaged_index, "resynchronizing")

    def abort_until_quarantined():
        if damaged_index in replica_set.list_voters():
            with contextlib.suppress(psutil.NoSuchProcess):
                for server in replica_set.list_servers(damaged_index):
                    server.send_signal(signal.SIGABRT)  # As after reading a damaged page.
                    server.wait()
        return replica_set.count_log_events(damaged_index, "resynchronizing") > quarantine_count

    wait_until(abort_until_quarantined, "the files count as damaged")

    assert_excluded_replica_is_not_elected(network, intact_index, excluded_index)


@pytest.mark.anyio
async def test_old_disk_and_excluded_replica_are_no_read_quorum(network, replica_set):
    intact_index, restored_index, _ = await asyncio.to_thread(exclude_follower, network)
    save_running_disk(replica_set, restored_index)
    earlier_keys = set(replica_set.acknowledged_keys)
    await asyncio.to_thread(replica_set.write_documents)
    key = min(replica_set.acknowledged_keys - earlier_keys)
    store = await open_store(msgspec.structs.replace(replica_set.store_config, timeout_seconds=12))

    async def read_until_answered():
        while True:  # The pause of one of two voters can be followed by an election.
            with contextlib.suppress(StoreError):
                return await store.get_monotonic(key)

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(store.close)
        assert await await_with_timeout(read_until_answered())
        await asyncio.to_thread(restore_disk_until_planned, replica_set, restored_index)
        await asyncio.to_thread(stack.enter_context, crash_intact_replica(network, intact_index))

        with pytest.raises(StoreError):
            await store.get_monotonic(key)


def test_round_starts_two_replicas_that_reach_each_other(network, replica_set):
    """Replicas 0 and 1 have the longest logs, but only replica 2 reaches either."""
    replica_set.write_documents()
    replica_set.kill_all()
    replica_set.erase_disk(2)
    network.reject_links(0, 1)

    replica_set.start_replicas(*REPLICA_INDEXES)

    replica_set.write_documents()
    primary = replica_set.wait_for_primary()
    assert replica_set.list_local_keys(primary) >= replica_set.acknowledged_keys
