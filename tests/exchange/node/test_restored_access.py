"""A restore gives no access back while a node's disk has its copy of the revocations."""

from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.parties import key_commands
from lattice_exchange.exchange.parties.directory import LOG_PREFIX, Directory
from lattice_exchange.exchange.parties.revocation_copy import RevocationCopy
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_access import ApiKeyRequest
from lattice_exchange.protocol.api_operator import AdmissionRequest, PartyUpdate
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.sqlite import SqliteStore
from testing.stores import anyio_backend

__all__ = ["anyio_backend"]
pytestmark = pytest.mark.anyio

BUYER, SELLER = AdmissionRequest("b", "buyer"), AdmissionRequest("s", "seller")


@pytest.fixture
async def market(tmp_path):
    """Starts nodes by name, and truncates the directory's log as a restore does."""
    store = await SqliteStore.open(tmp_path / "store.sqlite3")

    async def start_node(name, *, synchronize=True):
        directory = Directory(store, "")
        copy = RevocationCopy(str(tmp_path / name), directory)
        await (copy.synchronize_revocations() if synchronize else directory.refresh_state())
        return directory

    async def restore_log(version):
        entries = await store.scan_documents(LOG_PREFIX)
        await store.write_documents(deletes=[entry.key for entry in entries[version:]])

    yield SimpleNamespace(start_node=start_node, restore_log=restore_log)
    await store.close()


@pytest.mark.parametrize(
    "statuses",
    [["revoked"], ["suspended"], ["suspended", "active"], ["suspended", "active", "suspended"]],
)
async def test_party_keeps_its_latest_status(market, statuses):
    directory = await market.start_node("a")
    await directory.admit_party(BUYER)
    for status in statuses:
        await directory.update_party("b", PartyUpdate(status=status))
        await market.start_node("a")
    await market.restore_log(1)

    before_logging = await market.start_node("a", synchronize=False)
    assert before_logging.require_party("b").status == statuses[-1]
    await market.start_node("a")
    assert (await market.start_node("new")).require_party("b").status == statuses[-1]


async def test_outdated_copy_does_not_undo_a_reactivation(market):
    directory = await market.start_node("a")
    await directory.admit_party(BUYER)
    await directory.update_party("b", PartyUpdate(status="suspended"))
    for name in ("a", "offline"):
        await market.start_node(name)
    await market.restore_log(1)
    await (await market.start_node("a")).update_party("b", PartyUpdate(status="active"))

    assert (await market.start_node("offline")).require_party("b").status == "active"


async def test_revoked_party_that_the_log_has_lost_is_not_admitted_again(market):
    directory = await market.start_node("a")
    await directory.admit_party(BUYER)
    await directory.update_party("b", PartyUpdate(status="revoked"))
    await market.start_node("a")
    await market.restore_log(0)

    with pytest.raises(LatticeError, match="is revoked"):
        await (await market.start_node("a")).admit_party(BUYER)


@pytest.mark.parametrize("version", range(4))
async def test_only_the_latest_seller_key_connects_and_no_used_token_works(market, version):
    directory, tokens = await market.start_node("a"), []
    for key_hash, node_name in [("stolen", "outdated"), ("current", "a")]:
        tokens.append((await directory.admit_party(SELLER)).join_token)
        await directory.redeem_join_token(tokens[-1], key_hash)
        await market.start_node(node_name)
    await market.restore_log(version)
    if version == 0:
        await (await market.start_node("a")).admit_party(SELLER)

    for name in ("outdated", "a", "outdated") if version else ("a", "outdated"):
        await market.start_node(name)

    directory = await market.start_node("new")
    assert directory.get_seller_key_hash("s") == "current"
    for token in tokens:
        with pytest.raises(LatticeError, match="unknown or used"):
            await directory.redeem_join_token(token, "second holder")


async def test_first_use_of_a_token_prevails_over_one_at_a_node_without_the_copy(market):
    directory = await market.start_node("a")
    token = (await directory.admit_party(SELLER)).join_token
    await directory.redeem_join_token(token, "clinic")
    await market.start_node("a")
    await market.restore_log(1)
    await (await market.start_node("b")).redeem_join_token(token, "second holder")

    for name in ("b", "a", "b"):
        directory = await market.start_node(name)

    assert directory.get_seller_key_hash("s") == "clinic"


async def test_keys_that_a_revived_key_has_created_end_with_its_restored_revocation(market):
    directory, owner = await market.start_node("a"), Identity("buyer", "b")
    await directory.admit_party(BUYER)
    await key_commands.create_key(
        directory, owner, ApiKeyRequest("alice", ["manage_keys"]), "alice"
    )
    await key_commands.revoke_key(directory, owner, "alice")
    await market.start_node("a")
    await market.restore_log(2)
    directory = await market.start_node("b")
    for creator, name in [("alice", "child"), ("child", "grandchild")]:
        identity = await directory.authenticate_key(creator)
        await key_commands.create_key(
            directory, identity, ApiKeyRequest(name, ["manage_keys"]), name
        )

    await market.start_node("a")

    with pytest.raises(LatticeError, match="unauthenticated"):
        await directory.authenticate_key("grandchild")
    assert {key.status for key in directory.keys.list_keys(owner)} == {"revoked"}


async def test_repeat_at_a_node_with_another_derivation_key_returns_no_false_secret(market):
    directory = await market.start_node("a")
    await directory.admit_party(BUYER, None, "request", lambda _: "first secret")

    with pytest.raises(LatticeError, match="cannot derive its secret"):
        await directory.admit_party(BUYER, None, "request", lambda _: "second secret")
