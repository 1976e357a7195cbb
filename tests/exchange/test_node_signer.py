"""A node keeps its key and the revocations through restarts, and through a restore of the store."""

import shutil
import threading

import pytest

from lattice_exchange.exchange.market_keys import MarketKeys
from lattice_exchange.exchange.signing import ring_store
from lattice_exchange.exchange.signing.key_files import KeyFiles
from lattice_exchange.exchange.signing.node_signer import NodeSigner
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.key_ring import AcceptedDocuments, KeyRevocation, KeyRing
from lattice_exchange.store.sqlite import SqliteStore
from testing.stores import anyio_backend

__all__ = ["anyio_backend"]
pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(tmp_path):
    opened_store = await SqliteStore.open(tmp_path / "store.sqlite3")
    yield opened_store
    await opened_store.close()


@pytest.fixture
def keys(tmp_path):
    return MarketKeys.load_or_create(tmp_path / "keys")


async def start_node(store, keys, node_id):
    key_file = keys.directory.with_name(node_id) / "signing.key"
    if not key_file.exists():
        keys.issue_signing_key(key_file, node_id)
    signer = NodeSigner(store, KeyFiles(key_file, keys.root_signer.public_key))
    await signer.synchronize_ring()
    return signer


async def test_restored_store_gets_a_later_revocation_from_a_nodes_disk(store, keys):
    honest, stolen = await start_node(store, keys, "a"), await start_node(store, keys, "b")
    (saved,) = await store.scan_documents("")
    revocation = keys.root_signer.sign_document(KeyRevocation(stolen.key_id))
    await honest.extend_ring(KeyRing({}, {stolen.key_id: revocation}))

    await store.delete_document(saved.key)
    await honest.synchronize_ring()
    assert await store.scan_documents("") == []  # A restore needs an empty store.
    await store.put_document(saved.key, saved.value)
    await start_node(store, keys, "a")

    restarted = await start_node(store, keys, "b")
    assert restarted.is_revoked.is_set()
    with pytest.raises(LatticeError, match="is revoked"):
        restarted.sign_document(KeyRevocation("any document"))


async def test_revocation_outlasts_a_copy_of_the_provisioned_directory(store, keys, tmp_path):
    keys.issue_signing_key(key_file := tmp_path / "provisioned" / "signing.key", "a")
    shutil.copytree(key_file.parent, key_directory := tmp_path / "node" / "keys")
    files = KeyFiles(key_directory / key_file.name, keys.root_signer.public_key, tmp_path / "data")
    revocation = keys.root_signer.sign_document(KeyRevocation("stolen"))
    await NodeSigner(store, files).extend_ring(KeyRing({}, {"stolen": revocation}))

    shutil.copytree(key_file.parent, key_directory, dirs_exist_ok=True)

    assert NodeSigner(store, files).key_ring.revocations == {"stolen": revocation}


async def test_accepted_documents_are_decoded_once_and_off_the_event_loop(store, keys, monkeypatch):
    signer, threads, decode_document = (
        await start_node(store, keys, "a"),
        [],
        ring_store.decode_document,
    )
    key_ring = KeyRing({}, {"stolen": keys.root_signer.sign_document(KeyRevocation("stolen"))})

    def record_thread(*arguments):
        threads.append(threading.current_thread())
        return decode_document(*arguments)

    monkeypatch.setattr(ring_store, "decode_document", record_thread)
    for digests in (b"first", b"second"):
        signed = keys.root_signer.sign_document(AcceptedDocuments(["stolen"], digests))
        await signer.ring_store.put_accepted_documents(signed)
        for _ in range(2):
            assert await signer.ring_store.find_accepted_documents(key_ring) == signed

    assert [thread is threading.current_thread() for thread in threads] == [False, False]


async def test_rotation_needs_the_root_and_the_candidate_and_outlasts_a_restart(store, keys):
    signer = await start_node(store, keys, "a")
    other_root = MarketKeys.load_or_create(keys.directory.with_name("other")).root_signer
    certificate = keys.root_signer.certify_key("a", signer.get_candidate_key())

    with pytest.raises(LatticeError, match="not signed by key"):
        await signer.activate_key(other_root.certify_key("a", certificate.public_key), [])
    with pytest.raises(LatticeError, match="candidate key"):
        await signer.activate_key(keys.root_signer.certify_key("a", other_root.public_key), [])
    for _ in range(2):  # A client repeats a call whose response it has lost.
        await signer.activate_key(certificate, [])

    assert signer.key_id == (await start_node(store, keys, "a")).key_id == certificate.key_id


async def test_revoked_candidate_of_an_interrupted_rotation_is_never_activated(store, keys):
    signer, other = await start_node(store, keys, "a"), await start_node(store, keys, "b")
    key_id = signer.key_id
    certificate = keys.root_signer.certify_key("a", signer.get_candidate_key())
    revocation = keys.root_signer.sign_document(KeyRevocation(certificate.key_id))
    await other.extend_ring(
        KeyRing({certificate.key_id: certificate}, {certificate.key_id: revocation})
    )

    with pytest.raises(LatticeError, match="is revoked; repeat the rotation"):
        await signer.activate_key(certificate, [])
    assert signer.sign_document(KeyRevocation("any document")).key_id == key_id
    await signer.activate_key(keys.root_signer.certify_key("a", signer.get_candidate_key()), [])
    assert signer.sign_document(KeyRevocation("any document")).key_id != key_id
