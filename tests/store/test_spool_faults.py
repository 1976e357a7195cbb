"""Documents that are only in two replicas' spools, through crashes and a lost disk."""

import asyncio

import msgspec
import pytest
from pymongo.asynchronous.database import AsyncDatabase

from lattice_exchange.store import replica_group
from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.config import open_store
from testing.replica_network import CLIENTS, run_replica_network
from testing.replica_set import REPLICA_INDEXES
from testing.waiting import wait_until

STORE_TIMEOUT_SECONDS = 45.0


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replicas")
    with run_replica_network(directory, exclusion_delay_seconds=3) as running_network:
        yield running_network


@pytest.fixture
def roles(network, monkeypatch):
    """The indexes of the two secondaries, and of a primary that the clients never depose."""
    monkeypatch.setattr(replica_group, "find_suspected_address", lambda *_: None)
    network.replica_set.wait_until_healthy()
    leader = network.replica_set.wait_for_primary()
    yield leader, *sorted({*REPLICA_INDEXES} - {leader})
    network.heal_links()


def call_store(network, call, timeout_seconds=STORE_TIMEOUT_SECONDS):
    async def open_and_call():
        config = network.replica_set.store_config
        store = await open_store(msgspec.structs.replace(config, timeout_seconds=timeout_seconds))
        try:
            return await call(store)
        finally:
            await store.close()

    return asyncio.run(open_and_call())


def spool_documents(network, leader, puts, **options):
    """Insert `puts` from a client that cannot reach `leader`, and exits before it can again."""

    async def insert_documents(store):
        await store.get_document("")
        network.reject_links(CLIENTS, leader)
        await asyncio.gather(*map(store.insert_immutable, puts))

    call_store(network, insert_documents, **options)


def assert_documents_exist(network, puts):
    async def get_documents(store):
        return [await store.get_immutable(put.key) for put in puts]

    documents = call_store(network, get_documents)
    assert [item and (item.key, item.value) for item in documents] == [
        (put.key, put.value) for put in puts
    ]


def test_first_spooled_documents_survive_a_crash_of_all_replicas(network, roles):
    replica_set, puts = network.replica_set, [Put("quote/first", b"quote")]
    spool_documents(network, roles[0], puts)

    replica_set.kill_all()
    network.heal_links()
    replica_set.start_replicas(*REPLICA_INDEXES)

    replica_set.wait_until_healthy()
    assert_documents_exist(network, puts)


def test_source_takes_over_the_spool_of_the_replica_that_stays_stopped(network, roles):
    leader, erased_index, holder_index = roles
    replica_set = network.replica_set
    puts = [Put(f"quote/large/{index}", bytes([index]) * 100_000) for index in range(8)]
    spool_documents(network, leader, puts)
    network.heal_links()
    replica_set.set_fail_point("stopReplProducer", "alwaysOn", holder_index)
    replica_set.wait_for_keepalives(4)
    replica_set.kill_all()
    replica_set.erase_disk(erased_index)
    # The longest log must start with the empty disk, and neither has the documents.
    network.reject_links(holder_index, leader, CLIENTS)

    replica_set.start_replicas(*REPLICA_INDEXES)

    wait_until(lambda: {*replica_set.list_voters()} >= {leader, erased_index}, "two replicas vote")
    assert replica_set.list_spooled_keys(erased_index) >= {put.key for put in puts}
    assert_documents_exist(network, puts)


def test_excluded_replica_is_not_one_of_the_two_copies(network, roles):
    """The other two could recover without it, from a disk that has lost the second copy."""
    leader, follower, excluded_index = roles
    network.reject_links(excluded_index, leader, follower)
    network.replica_set.wait_for_exclusion(excluded_index)

    with pytest.raises(StoreError):
        spool_documents(network, leader, [Put("quote/excluded", b"")], timeout_seconds=8)

    network.heal_links()
    network.replica_set.wait_until_healthy()
    spool_documents(network, leader, [Put("quote/admitted", b"")])


def test_spooling_waits_while_the_server_omits_its_journal_statistics(network, roles, monkeypatch):
    run_command, omissions = AsyncDatabase.command, []

    async def omit_statistics(*arguments, **options):
        reply = await run_command(*arguments, **options)
        if "wiredTiger" in reply and len(omissions) < 3:
            omissions.append(reply.pop("wiredTiger"))
        return reply

    monkeypatch.setattr(AsyncDatabase, "command", omit_statistics)
    puts = [Put("quote/statistics", b"quote")]

    spool_documents(network, roles[0], puts)

    network.heal_links()
    assert len(omissions) == 3
    assert_documents_exist(network, puts)


@pytest.mark.xfail(
    raises=StoreError,
    strict=True,
    reason="without the primary, quotes stop while one of the other two replicas is excluded",
)
def test_spooling_continues_without_the_primary_while_a_replica_is_excluded(network, roles):
    """The cost of `test_excluded_replica_is_not_one_of_the_two_copies`; a fix replaces both."""
    leader, follower, excluded_index = roles
    network.reject_links(excluded_index, leader, follower)
    network.replica_set.wait_for_exclusion(excluded_index)

    spool_documents(network, leader, [Put("quote/available", b"")], timeout_seconds=8)
