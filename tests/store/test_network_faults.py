"""Links that are cut or slow, as the clients and the replicas see them."""

import asyncio
import contextlib
import secrets
import socket
import ssl

import msgspec
import pytest

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api_operator import AdmissionRequest, PartyUpdate
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Put, StoreError
from lattice_exchange.store.blobs import CHUNK_BYTES, get_blob, put_blob
from lattice_exchange.store.config import open_store
from lattice_exchange.store.mongodb_store import replica_group
from testing.cli import run_lattice_json
from testing.replica_network import CLIENTS, run_replica_network
from testing.replica_set import REPLICA_INDEXES
from testing.waiting import wait_until

pytestmark = pytest.mark.anyio

# Below asyncio's TLS handshake timeout of 60 s, which a store call must not wait for.
STORE_TIMEOUT_SECONDS = 45.0
REFUSAL_TIMEOUT_SECONDS = 2.0
INTERRUPTED = 11601
JOURNAL_FAIL_POINT = "pauseJournalFlusherBeforeFlush"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replicas")
    with run_replica_network(directory, exclusion_delay_seconds=10) as running_network:
        yield running_network


@pytest.fixture
def roles(network, request):
    """The indexes of the primary and the two secondaries of a healthy set."""
    replica_set = network.replica_set
    replica_set.wait_until_healthy()
    is_pinned = "pinned_primary" in request.fixturenames
    leader = replica_set.pin_primary() if is_pinned else replica_set.wait_for_primary()
    yield leader, *sorted({*REPLICA_INDEXES} - {leader})
    network.heal_links()
    if is_pinned:
        replica_set.wait_until_healthy()
        replica_set.unpin_primary()


@pytest.fixture
async def open_client(network, roles):
    config = msgspec.structs.replace(
        network.replica_set.store_config, timeout_seconds=STORE_TIMEOUT_SECONDS
    )
    async with contextlib.AsyncExitStack() as stack:

        async def open_connected_store():
            store = await open_store(config)
            stack.push_async_callback(store.close)
            await store.get_document("")
            return store

        yield open_connected_store


@pytest.fixture
def disabled_suspicion(monkeypatch):
    """Keeps a primary that the clients cannot reach, so that a call which needs it fails."""
    monkeypatch.setattr(replica_group, "find_suspected_address", lambda *_: None)


@pytest.fixture
def pinned_primary(disabled_suspicion):
    """Makes `roles` freeze the secondaries, since a late heartbeat also replaces a primary."""


@contextlib.contextmanager
def enable_fail_point(replica_set, name, *indexes):
    replica_set.set_fail_point(name, "alwaysOn", *indexes)
    try:
        yield
    finally:
        replica_set.set_fail_point(name, "off", *indexes)


async def wait_in_thread(predicate, description):
    return await asyncio.to_thread(wait_until, predicate, description)


async def wait_for_replication(network):
    await asyncio.to_thread(network.replica_set.wait_for_replication)


async def assert_unanswered(call):
    with pytest.raises((TimeoutError, StoreError)):
        await asyncio.wait_for(call, REFUSAL_TIMEOUT_SECONDS)


async def admit_buyer(directory):
    return await directory.admit_party(AdmissionRequest(f"b{secrets.token_hex(4)}", "buyer"))


async def wait_for_successor(network, leader):
    def list_successors():
        statuses = network.replica_set.get_statuses().values()
        return [status.index for status in statuses if status.is_serving and status.index != leader]

    return (await wait_in_thread(list_successors, f"replica {leader} is replaced"))[0]


@pytest.mark.usefixtures("pinned_primary")
async def test_no_store_operation_of_a_quote_needs_the_primary(network, roles, open_client):
    writer, issuer, reader = [await open_client() for _ in range(3)]
    operator, directory, ledger = Directory(writer, ""), Directory(issuer, ""), Ledger(issuer)
    await ledger.get_catalogue()
    active, revoked = await admit_buyer(operator), await admit_buyer(operator)
    await directory.authenticate_key(revoked.api_key)
    await operator.update_party(revoked.party.party_id, PartyUpdate(status="revoked"))
    await Ledger(writer).publish_commitment("listed", "first")
    await writer.put_document("task", b"task")
    await put_blob(writer, "request", bytes(CHUNK_BYTES + 1))
    await wait_for_replication(network)

    network.cut_links(CLIENTS, roles[0])

    assert (await directory.authenticate_key(active.api_key)).party_id == active.party.party_id
    with pytest.raises(LatticeError) as refusal:
        await directory.authenticate_key(revoked.api_key)
    assert refusal.value.code == ErrorCode.UNAUTHENTICATED
    assert (await ledger.get_catalogue()).listings["listed"].commitment_id == "first"
    assert (await issuer.get_document("task")).value == b"task"
    assert (await issuer.get_monotonic("ledger/head")).value
    assert await issuer.get_monotonic("ledger/absent") is None
    assert await get_blob(issuer, "request", allow_stale=True) == bytes(CHUNK_BYTES + 1)
    assert len(await issuer.scan_documents("task", allow_stale=True)) == 1
    await issuer.insert_immutable(Put("quote/1", b"quote"))
    assert (await reader.get_immutable("quote/1")).value == b"quote"
    await assert_unanswered(issuer.put_document("payment", b""))


@pytest.mark.usefixtures("pinned_primary")
async def test_client_that_reaches_one_secondary_confirms_nothing(network, roles, open_client):
    store = await open_client()
    directory, ledger = Directory(store, ""), Ledger(store)
    admission = await admit_buyer(directory)
    await ledger.get_catalogue()
    await store.put_document("minority", b"")
    await wait_for_replication(network)

    network.cut_links(CLIENTS, *roles[:2])

    calls = [
        directory.authenticate_key(admission.api_key),
        ledger.get_partial_catalogue(),
        store.get_document("minority"),
        store.insert_immutable(Put("quote/minority", b"")),
        store.get_immutable("quote/absent"),
    ]
    await asyncio.gather(*map(assert_unanswered, calls))


async def test_client_that_reaches_only_the_primary_still_quotes(network, roles, open_client):
    store = await open_client()
    admission = await admit_buyer(Directory(store, ""))

    network.cut_links(CLIENTS, *roles[1:])

    identity = await Directory(store, "").authenticate_key(admission.api_key)
    assert identity.party_id == admission.party.party_id
    await store.insert_immutable(Put("quote/primary", b""))


@pytest.mark.usefixtures("pinned_primary")
async def test_spooled_document_outlives_its_client_and_one_disk(network, roles, open_client):
    leader, erased_index, _ = roles
    replica_set, issuer = network.replica_set, await open_client()
    network.cut_links(CLIENTS, leader)
    # The second document is queued behind the first, so it is never sent to the primary.
    await issuer.insert_immutable(Put("quote/sent", b""))
    await issuer.insert_immutable(Put("quote/orphan", b""))
    await issuer.close()
    network.heal_links()
    assert "quote/orphan" not in await asyncio.to_thread(replica_set.list_local_keys, leader)

    def replace_disk():
        replica_set.kill_replicas(erased_index)
        replica_set.erase_disk(erased_index)
        replica_set.start_replicas(erased_index)
        replica_set.wait_until_healthy()
        return replica_set.list_local_keys(erased_index)

    assert "quote/orphan" in await asyncio.to_thread(replace_disk)


@pytest.mark.usefixtures("pinned_primary")
async def test_spooled_document_is_acknowledged_only_from_two_journals(network, roles, open_client):
    leader, stalled_index, _ = roles
    store = await open_client()
    network.cut_links(CLIENTS, leader)
    await store.insert_immutable(Put("quote/journaled", b""))

    with enable_fail_point(network.replica_set, JOURNAL_FAIL_POINT, stalled_index):
        await assert_unanswered(store.insert_immutable(Put("quote/unjournaled", b"")))


@pytest.mark.usefixtures("pinned_primary")
async def test_replica_error_is_retried_while_the_primary_is_silent(network, roles, open_client):
    store = await open_client()
    network.cut_links(CLIENTS, roles[0])
    network.replica_set.set_fail_point(
        "failCommand", {"times": 3}, roles[1], failCommands=["insert"], errorCode=INTERRUPTED
    )

    await store.insert_immutable(Put("quote/retried", b"quote"))

    assert (await store.get_immutable("quote/retried")).value == b"quote"


@pytest.mark.usefixtures("pinned_primary")
async def test_lagging_secondary_hides_no_acknowledged_change(network, roles, open_client):
    leader, lagging_index, _ = roles
    writer, reader = await open_client(), await open_client()
    ledger = Ledger(reader)
    await Ledger(writer).publish_commitment("lagging", "old")
    await writer.put_document("lagging", b"old")
    await ledger.get_catalogue()
    await wait_for_replication(network)
    # With a link to the other secondary, it would copy the writes from there.
    network.cut_links(lagging_index, leader, roles[2])
    await Ledger(writer).publish_commitment("lagging", "new")
    await writer.put_many([Put("lagging", b"new"), Put("lagging/new", b"")])

    network.cut_links(CLIENTS, leader)
    await asyncio.to_thread(network.replica_set.wait_for_replication, roles[2])

    assert (await ledger.get_catalogue()).listings["lagging"].commitment_id == "new"
    reads = [reader.get_document("lagging"), reader.get_monotonic("lagging")]
    await asyncio.gather(*map(assert_unanswered, reads))
    assert "lagging/new" not in network.replica_set.list_local_keys(lagging_index)


async def test_stale_reads_leave_a_secondary_that_stopped_replicating(network, roles, open_client):
    store = await open_client()
    await store.put_document("stale", b"old")
    await wait_for_replication(network)
    network.delay_links(CLIENTS, roles[0], roles[2], round_trip_seconds=0.02)
    network.cut_links(*roles[:2])
    await store.put_document("stale", b"new")

    async with asyncio.timeout(STORE_TIMEOUT_SECONDS):
        current_count = 0
        while current_count < 20:
            is_current = (await store.get_document("stale", allow_stale=True)).value == b"new"
            current_count = current_count + 1 if is_current else 0
            await asyncio.sleep(0.1)


@pytest.mark.usefixtures("pinned_primary")
async def test_write_is_never_acknowledged_and_then_missed(network, roles, open_client):
    """Secondaries that apply nothing must block the write (MongoDB 7.0) or the read (8.0)."""
    leader, *followers = roles
    store = await open_client()

    async def write_then_read():
        await store.put_document("unapplied", b"")
        network.cut_links(CLIENTS, leader)
        await store.get_monotonic("unapplied")

    with enable_fail_point(
        network.replica_set, "pauseBatchApplicationBeforeCompletion", *followers
    ):
        await assert_unanswered(write_then_read())


@pytest.mark.usefixtures("disabled_suspicion")
async def test_undecided_change_blocks_only_its_own_party(network, roles, open_client):
    """The client reaches a deposed primary and one secondary, but not the new primary."""
    leader, *followers = roles
    replica_set, store = network.replica_set, await open_client()
    directory, ledger = Directory(store, ""), Ledger(store)
    changing, other = await admit_buyer(directory), await admit_buyer(directory)
    await ledger.publish_commitment("undecided", "old")
    await ledger.get_catalogue()
    await wait_for_replication(network)
    (entry,) = await store.scan_documents(
        "directory/log/", after=f"directory/log/{directory.version - 2:012d}", limit=1
    )
    (listing,) = await store.scan_documents("ledger/catalogue/", limit=1, reverse=True)
    rows = {"directory/log/999999999999": entry.value, "ledger/catalogue/9": listing.value}
    replica_set.set_fail_point("stopReplProducer", "alwaysOn", *followers)
    replica_set.insert_uncommitted_rows(leader, rows)
    network.cut_links(leader, *followers)
    replica_set.set_fail_point("stopReplProducer", "off", *followers)
    network.cut_links(CLIENTS, await wait_for_successor(network, leader))

    assert (await directory.authenticate_key(other.api_key)).party_id == other.party.party_id
    await assert_unanswered(directory.authenticate_key(changing.api_key))
    assert (await ledger.get_partial_catalogue())[1] == {"undecided"}
    await assert_unanswered(ledger.get_catalogue())

    version = directory.version
    network.heal_links()
    await directory.authenticate_key(changing.api_key)
    assert directory.version == version


async def test_primary_that_no_client_reaches_is_replaced(network, roles, open_client):
    store = await open_client()

    network.cut_links(CLIENTS, roles[0])

    # More calls than open connections, so that some are in a TLS handshake that never ends.
    await asyncio.gather(*[store.put_document(f"cut/{index}", b"") for index in range(20)])
    config_file = network.replica_set.files.replica_config_files[0]

    def list_suspected_indexes():
        rows = run_lattice_json("replica", "status", "--config", config_file)
        return [row["index"] for row in rows if row["is_suspected"]]

    assert await wait_in_thread(list_suspected_indexes, "a replica is suspected") == [roles[0]]


async def test_primary_with_a_slow_network_is_replaced(network, roles, open_client):
    leader, *followers = roles
    store = await open_client()

    network.delay_links(leader, CLIENTS, *followers, round_trip_seconds=0.3)

    await wait_for_successor(network, leader)
    await store.put_document("slow-network", b"")


async def test_primary_with_a_stalled_disk_is_replaced(network, roles, open_client):
    leader, store = roles[0], await open_client()

    with enable_fail_point(network.replica_set, JOURNAL_FAIL_POINT, leader):
        await store.insert_immutable(Put("quote/stalled-disk", b""))
        await wait_for_successor(network, leader)
        await store.put_document("stalled-disk", b"")
        await asyncio.to_thread(network.replica_set.wait_for_keepalives, 4)

    await wait_in_thread(
        lambda: not network.replica_set.has_truncation_point(leader), "the step-down has finished"
    )


def test_replica_that_only_the_primary_cannot_reach_keeps_its_vote(network, roles):
    leader, isolated_index, _ = roles
    replica_set = network.replica_set
    network.cut_links(leader, isolated_index)
    wait_until(
        lambda: isolated_index in replica_set.get_statuses()[leader].silent_indexes,
        "the primary's exclusion delay has passed",
    )
    replica_set.wait_for_keepalives(8)
    replica_set.write_documents()
    assert replica_set.get_statuses()[leader].excluded_index is None
    wait_until(
        lambda: replica_set.list_local_keys(isolated_index) >= replica_set.acknowledged_keys,
        "the isolated replica has copied the writes from the other secondary",
    )

    replica_set.kill_replicas(leader)
    network.heal_links()

    replica_set.write_documents()
    successor = replica_set.wait_for_primary()
    assert replica_set.list_local_keys(successor) >= replica_set.acknowledged_keys
    replica_set.start_replicas(leader)


def test_replica_refuses_tls_before_version_1_3(network, roles):
    config = network.replica_set.store_config
    host, _, port = config.addresses[0].partition(":")

    def negotiate_version(max_version):
        context = ssl.create_default_context(cafile=config.tls.ca_file)
        context.load_cert_chain(config.tls.certificate_file, config.tls.key_file)
        context.maximum_version = max_version
        with context.wrap_socket(socket.socket(), server_hostname=host) as connection:
            connection.connect((host, int(port)))
            return connection.version()

    assert negotiate_version(ssl.TLSVersion.TLSv1_3) == "TLSv1.3"
    with pytest.raises((ssl.SSLError, ConnectionError)):
        negotiate_version(ssl.TLSVersion.TLSv1_2)
