"""The rules for named keys and approvals, with two nodes' directories on one store."""

import asyncio
from contextlib import AsyncExitStack
from unittest.mock import patch

import pytest

from lattice_exchange.exchange.parties import key_commands
from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.exchange.parties.approvals import APPROVAL_LIFETIME_SECONDS, OPERATOR_IDENTITY
from lattice_exchange.exchange.parties.directory import LOG_PREFIX, Directory
from lattice_exchange.exchange.parties.revocation_copy import RevocationCopy
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_access import ApiKeyRequest
from lattice_exchange.protocol.api_operator import AdmissionRequest, SettingsUpdate
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.sqlite import SqliteStore
from testing.archives import describe_broken_references, restore_backup, write_backup
from testing.stores import anyio_backend

__all__ = ["anyio_backend"]
pytestmark = pytest.mark.anyio

BUYER = Identity("buyer", "b")


@pytest.fixture
async def store(tmp_path):
    opened_store = await SqliteStore.open(tmp_path / "store.sqlite3")
    yield opened_store
    await opened_store.close()


@pytest.fixture
async def directory(store):
    directory = Directory(store, hash_secret("operator"))
    await directory.admit_party(AdmissionRequest("b", "buyer"))
    return directory


@pytest.fixture
def other_directory(store):
    return Directory(store, hash_secret("operator"))


async def create_key(directory, creator, name, scopes, **options):
    """Return the new key's identity and secret."""
    request = ApiKeyRequest(name, scopes.split(), **options)
    created = await key_commands.create_key(directory, creator, request, generate_secret("lxk"))
    return directory.keys.require_key(creator, name).identity, created.api_key


async def get_refusal(call):
    with pytest.raises(LatticeError) as error_info:
        await call
    return str(error_info.value)


async def set_threshold(directory, cents):
    update = SettingsUpdate(approval_threshold_cents=cents)
    return await directory.update_settings(update, key_name="primary")


async def test_key_cannot_create_or_revoke_a_stronger_key(directory, store):
    expires_at = store.read_time() + 1_000
    bounds = {"expires_at": expires_at, "monthly_limit_cents": 100}
    lead, _ = await create_key(directory, BUYER, "lead", "pay manage_keys", **bounds)
    await create_key(directory, BUYER, "reader", "read")

    for scopes, options in [
        ("pay read", {}),
        ("pay", {"monthly_limit_cents": 101}),
        ("pay", {"expires_at": expires_at + 1}),
    ]:
        refusal = await get_refusal(create_key(directory, lead, "intern", scopes, **options))
        assert refusal.startswith("forbidden")
    refusal = await get_refusal(key_commands.revoke_key(directory, lead, "reader"))
    assert refusal.startswith("forbidden")

    await create_key(directory, lead, "intern", "pay")
    key = directory.keys.require_key(BUYER, "intern").key
    assert (key.expires_at, key.monthly_limit_cents) == (expires_at, 100)


async def test_names_and_hashes_are_never_shared(directory, other_directory):
    calls = [create_key(x, BUYER, "alice", "read") for x in (directory, other_directory) * 2]
    results = await asyncio.gather(*calls, return_exceptions=True)
    ((_, secret),) = [result for result in results if not isinstance(result, LatticeError)]
    await key_commands.revoke_key(directory, BUYER, "alice")

    for name in ("Alice", "primary"):
        assert "never reused" in await get_refusal(create_key(directory, BUYER, name, "read"))
    for key_hash in map(hash_secret, (secret, "operator")):
        call = create_key(directory, BUYER, "bob", "read", key_hash=key_hash)
        assert "belongs to another key" in await get_refusal(call)


async def test_revocation_expiry_and_readmission_end_keys_on_every_node(
    directory, other_directory, store
):
    lead, lead_secret = await create_key(directory, BUYER, "lead", "read manage_keys")
    _, intern_secret = await create_key(directory, lead, "intern", "read")
    _, other_secret = await create_key(directory, BUYER, "other", "read")
    expires_at = store.read_time() + 1_000
    _, guest_secret = await create_key(directory, BUYER, "guest", "read", expires_at=expires_at)

    async def list_accepted_names():
        secrets = (lead_secret, intern_secret, other_secret, guest_secret)
        calls = map(other_directory.authenticate_key, secrets)
        results = await asyncio.gather(*calls, return_exceptions=True)
        return [result.key_name for result in results if isinstance(result, Identity)]

    assert await list_accepted_names() == ["lead", "intern", "other", "guest"]
    await key_commands.revoke_key(directory, BUYER, "lead")
    assert await list_accepted_names() == ["other", "guest"]
    assert "is revoked" in await get_refusal(create_key(other_directory, lead, "late", "read"))
    with patch.object(store, "read_time", lambda: expires_at):
        assert await list_accepted_names() == ["other"]
    await directory.admit_party(AdmissionRequest("b", "buyer"))
    assert await list_accepted_names() == []


async def test_named_key_needs_the_same_reads_as_a_primary_key(directory, store):
    primary_secret = (await directory.admit_party(AdmissionRequest("b", "buyer"))).api_key
    _, named_secret = await create_key(directory, BUYER, "alice", "quote")

    for secret in (primary_secret, named_secret):
        with (
            patch.object(store, "find_last_key", wraps=store.find_last_key) as find_last_key,
            patch.object(store, "read_log_tail", side_effect=AssertionError),
        ):
            await directory.authenticate_key(secret)
        assert find_last_key.call_count == 1


async def test_party_named_operator_has_none_of_the_operators_keys(directory):
    await directory.admit_party(AdmissionRequest("operator", "buyer"))
    await create_key(directory, OPERATOR_IDENTITY, "alice", "read")

    assert directory.keys.list_keys(Identity("buyer", "operator")) == []


async def test_one_person_cannot_supply_both_keys(directory):
    assert "needs a named key" in await get_refusal(set_threshold(directory, 100))
    scopes = "administer approve manage_keys"
    alice, _ = await create_key(directory, OPERATOR_IDENTITY, "alice", scopes)
    await set_threshold(directory, 100)
    manager, _ = await create_key(directory, alice, "manager", "administer manage_keys")
    await create_key(directory, manager, "script", "administer")
    update = SettingsUpdate(approval_threshold_cents=200)
    await get_refusal(directory.update_settings(update, key_name="script"))
    (approval,) = directory.approvals.list_approvals()

    with pytest.raises(LatticeError, match="another key must approve"):
        directory.approvals.build_decision(approval.approval_id, "approved", alice)
    decided = directory.approvals.build_decision(
        approval.approval_id, "approved", OPERATOR_IDENTITY
    )
    assert decided.decided_by == "primary"
    assert "needs key_hash" in await get_refusal(create_key(directory, alice, "twin", "approve"))


async def test_only_a_new_primary_key_replaces_lost_approvers(directory, store):
    _, secret = await create_key(directory, OPERATOR_IDENTITY, "alice", "approve")
    await set_threshold(directory, 100)
    await key_commands.revoke_key(directory, OPERATOR_IDENTITY, "alice")

    def create_approver(directory, name):
        return create_key(directory, OPERATOR_IDENTITY, name, "approve", key_hash=hash_secret(name))

    assert (await get_refusal(create_approver(directory, "bob"))).startswith("approval_required")
    reconfigured = Directory(store, hash_secret("new operator"))
    await create_approver(reconfigured, "bob")
    refusal = await get_refusal(create_approver(reconfigured, "carol"))
    assert refusal.startswith("approval_required")
    assert reconfigured.settings.approval_threshold_cents == 100
    assert (await get_refusal(reconfigured.authenticate_key(secret))).startswith("unauthenticated")


async def test_request_of_a_replaced_primary_key_cannot_be_approved_or_used(directory, store):
    alice, _ = await create_key(directory, OPERATOR_IDENTITY, "alice", "approve")
    await set_threshold(directory, 100)
    for cents in (200, 300):
        await get_refusal(set_threshold(directory, cents))
    approved, pending = directory.approvals.list_approvals()
    decided = directory.approvals.build_decision(approved.approval_id, "approved", alice)
    await directory.append_entry(
        lambda: directory.build_approval_entry("approve_request", decided, "alice")
    )

    reconfigured = Directory(store, hash_secret("new operator"))
    bob, _ = await create_key(reconfigured, OPERATOR_IDENTITY, "bob", "approve")

    with pytest.raises(LatticeError, match="is expired"):
        reconfigured.approvals.build_decision(pending.approval_id, "approved", bob)
    assert (await get_refusal(set_threshold(reconfigured, 300))).startswith("approval_required")


async def test_request_is_stored_once_and_expires(directory, other_directory, store):
    alice, _ = await create_key(directory, OPERATOR_IDENTITY, "alice", "approve")
    await set_threshold(directory, 100)

    calls = [get_refusal(set_threshold(x, 101)) for x in (directory, other_directory) * 2]

    assert len(set(await asyncio.gather(*calls))) == 1
    (approval,) = directory.approvals.list_approvals()
    expires_at = approval.created_at + APPROVAL_LIFETIME_SECONDS
    with (
        patch.object(store, "read_time", lambda: expires_at),
        pytest.raises(LatticeError, match="is expired"),
    ):
        directory.approvals.build_decision(approval.approval_id, "approved", alice)
    assert (await set_threshold(directory, 99)).approval_threshold_cents == 99


async def test_replaced_primary_key_creates_no_key_under_its_successor(directory, other_directory):
    stolen_secret = (await directory.admit_party(AdmissionRequest("b", "buyer"))).api_key
    thief = await other_directory.authenticate_key(stolen_secret)
    await directory.admit_party(AdmissionRequest("b", "buyer"))

    call = key_commands.create_key(
        other_directory, thief, ApiKeyRequest("thief", ["pay"]), "secret", None, stolen_secret
    )

    assert (await get_refusal(call)).startswith("unauthenticated")


async def test_approval_of_a_threshold_applies_once(directory):
    alice, _ = await create_key(directory, OPERATOR_IDENTITY, "alice", "approve")
    await set_threshold(directory, 100)
    for cents in (200, 300):
        await get_refusal(set_threshold(directory, cents))
    for approval in directory.approvals.list_approvals():
        decided = directory.approvals.build_decision(approval.approval_id, "approved", alice)
        entry = directory.build_approval_entry("approve_request", decided, "alice")
        await directory.append_entry(lambda entry=entry: entry)

    for cents in (300, 200, 100):
        await set_threshold(directory, cents)

    for cents in (200, 300):
        assert (await get_refusal(set_threshold(directory, cents))).startswith("approval_required")


async def test_backup_keeps_keys_and_verification_finds_a_lost_revocation(
    directory, store, tmp_path
):
    _, kept_secret = await create_key(directory, BUYER, "kept", "read")
    _, revoked_secret = await create_key(directory, BUYER, "revoked", "read")
    await key_commands.revoke_key(directory, BUYER, "revoked")
    await write_backup(store, tmp_path / "backup")
    restored_store = await SqliteStore.open(tmp_path / "restored.sqlite3")

    async with AsyncExitStack() as stack:
        stack.push_async_callback(restored_store.close)
        await restore_backup(restored_store, tmp_path / "backup")
        restored = Directory(restored_store, "")
        assert (await restored.authenticate_key(kept_secret)).key_name == "kept"
        assert "revoked" in await get_refusal(restored.authenticate_key(revoked_secret))

    assert await describe_broken_references(store) == []
    await store.delete_document(await store.find_last_key(LOG_PREFIX))
    (problem,) = await describe_broken_references(store)
    assert "revoke_api_key" in problem


async def test_restore_of_an_older_backup_revives_no_revoked_or_replaced_key(
    directory, store, tmp_path
):
    _, kept_secret = await create_key(directory, BUYER, "kept", "read")
    _, revoked_secret = await create_key(directory, BUYER, "revoked", "read")
    replaced_secret = (await directory.admit_party(AdmissionRequest("c", "buyer"))).api_key
    _, child_secret = await create_key(directory, Identity("buyer", "c"), "child", "read")
    await write_backup(store, tmp_path / "backup")
    await key_commands.revoke_key(directory, BUYER, "revoked")
    await directory.admit_party(AdmissionRequest("c", "buyer"))
    await RevocationCopy(str(tmp_path), directory).synchronize_revocations()
    restored_store = await SqliteStore.open(tmp_path / "restored.sqlite3")

    async def require_refusals(directory):
        assert (await directory.authenticate_key(kept_secret)).key_name == "kept"
        for secret in (revoked_secret, replaced_secret, child_secret):
            assert "revoked" in await get_refusal(directory.authenticate_key(secret))
        assert [key.status for key in directory.keys.list_keys(BUYER)] == ["active", "revoked"]

    async with AsyncExitStack() as stack:
        stack.push_async_callback(restored_store.close)
        await RevocationCopy(str(tmp_path), Directory(restored_store, "")).synchronize_revocations()
        assert not await restored_store.find_last_key(LOG_PREFIX)
        await restore_backup(restored_store, tmp_path / "backup")
        copy = RevocationCopy(str(tmp_path), restarted := Directory(restored_store, ""))
        await require_refusals(restarted)

        for _ in range(2):
            await copy.synchronize_revocations()

        await require_refusals(new_node := Directory(restored_store, ""))
        actions = [item.action for item in (await new_node.list_actions(None, 100)).items]
        assert actions.count("restore_revocations") == 1
        assert await describe_broken_references(restored_store) == []
        new_secret = (await new_node.admit_party(AdmissionRequest("c", "buyer"))).api_key
        assert (await restarted.authenticate_key(new_secret)).party_id == "c"


@pytest.mark.parametrize("content", [b"", b"\xff{", b'{"key_hashes": 1}'])
async def test_damaged_copy_of_the_revocations_is_replaced(directory, tmp_path, content):
    (tmp_path / "revoked-api-keys.json").write_bytes(content)
    _, secret = await create_key(directory, BUYER, "revoked", "read")
    await key_commands.revoke_key(directory, BUYER, "revoked")

    await RevocationCopy(str(tmp_path), directory).synchronize_revocations()

    assert hash_secret(secret) in (tmp_path / "revoked-api-keys.json").read_text()
