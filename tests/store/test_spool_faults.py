"""Documents that are only in two replicas' spools, through crashes and a lost disk."""

import asyncio

import msgspec
import pytest

from lattice_exchange.store import replica_group
from lattice_exchange.store.base import Put
from lattice_exchange.store.config import open_store
from testing.replica_network import CLIENTS, run_replica_network
from testing.replica_set import REPLICA_INDEXES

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
