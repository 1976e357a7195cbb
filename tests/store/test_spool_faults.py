"""Documents that are only in two replicas' spools, through crashes and a lost disk."""

import asyncio

import msgspec
import pytest
from pymongo.asynchronous.database import AsyncDatabase

from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.config import open_store
from lattice_exchange.store.mongodb_store import replica_group
from testing.replica_network import CLIENTS, run_replica_network
from testing.replica_set import REPLICA_INDEXES
from testing.waiting import wait_until

STORE_TIMEOUT_SECONDS = 45.0
RUN_CHANGED_SUPERVISOR = """
import asyncio, runpy
from lattice_exchange.store.replication import crashes, server
{}
runpy.run_module("lattice_exchange.store.replication", run_name="__main__")
"""
# Two crashes with another cause make intact files count as damaged.
SUSPECT_FILES = "crashes.CrashHistory.crash_count = 2"
STALL_BEFORE_IMPORT = "server.MongodServer.store_fence = lambda *_: asyncio.Event().wait()"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replicas")
    with run_replica_network(directory, exclusion_delay_seconds=3) as running_network:
        yield running_network


@pytest.fixture
def roles(network, monkeypatch):
    """The indexes of a primary that no election replaces, and of the two secondaries."""
    monkeypatch.setattr(replica_group, "find_suspected_address", lambda *_: None)
    leader = network.replica_set.pin_primary()
    yield leader, *sorted({*REPLICA_INDEXES} - {leader})
    network.heal_links()


def call_store(network, call, timeout_seconds=STORE_TIMEOUT_SECONDS, **settings):
    async def open_and_call():
        config = msgspec.structs.replace(network.replica_set.store_config, **settings)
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


def test_primary_only_client_reads_and_flushes_earlier_spooled_documents(network, roles):
    put = Put("quote/before-primary-only", b"quote")
    spool_documents(network, roles[0], [put])
    network.heal_links()

    async def read_before_and_after_flush(store):
        document = await store.get_immutable(put.key)
        await store.flush_insertions(put.key)
        return [item and item.value for item in (document, await store.get_document(put.key))]

    assert call_store(network, read_before_and_after_flush, primary_only=True) == [put.value] * 2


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


def test_partner_keeps_its_spool_if_it_quarantines_intact_files(network, roles):
    """The other copy is on an old disk, and both starters crash before they import a row."""
    source_index, partner_index, restored_index = roles
    replica_set, puts = network.replica_set, [Put("quote/quarantined", b"quote")]
    replica_set.pause_replicas(restored_index)
    replica_set.save_disk(restored_index)
    replica_set.resume_replicas(restored_index)
    spool_documents(network, source_index, puts)
    network.heal_links()
    replica_set.set_fail_point("stopReplProducer", "alwaysOn", partner_index)
    replica_set.wait_for_keepalives(4)
    replica_set.kill_all()
    replica_set.restore_disk(restored_index)
    network.reject_links(source_index, restored_index)

    for index, changes in {
        source_index: STALL_BEFORE_IMPORT,
        partner_index: f"{STALL_BEFORE_IMPORT}; {SUSPECT_FILES}",
        restored_index: "",
    }.items():
        replica_set.start_replicas(index, arguments=["-c", RUN_CHANGED_SUPERVISOR.format(changes)])
    database_path = replica_set.files.data_directories[partner_index] / "db"
    wait_until(lambda: not database_path.exists(), "the partner has quarantined its files")
    replica_set.kill_all()
    network.heal_links()
    replica_set.start_replicas(*REPLICA_INDEXES)

    replica_set.wait_until_healthy()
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
