"""A backlog of approvals delays no other change of the directory, on any node."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

import pytest

from lattice_exchange.exchange.parties import key_commands, log_writer
from lattice_exchange.exchange.parties.api_keys import generate_secret, hash_secret
from lattice_exchange.exchange.parties.approvals import OPERATOR_IDENTITY
from lattice_exchange.exchange.parties.directory import LOG_PREFIX, Directory, LogEntry
from lattice_exchange.protocol.api_access import ApiKeyRequest
from lattice_exchange.protocol.api_operator import SettingsUpdate, TransferRequest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.store.sqlite import SqliteStore
from testing.stores import anyio_backend
from testing.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.exchange.market.access_harness import hold_first_call

__all__ = ["anyio_backend"]
pytestmark = pytest.mark.anyio

BACKLOG_COUNT = 40
CHANGES = {
    "revoke_api_key": lambda x: key_commands.revoke_key(x, OPERATOR_IDENTITY, "stolen"),
    "update_settings": lambda x: x.update_settings(SettingsUpdate(settlement_paused=True)),
}


@pytest.fixture
async def store(tmp_path):
    opened_store = await SqliteStore.open(tmp_path / "store.sqlite3")
    yield opened_store
    await opened_store.close()


@pytest.fixture
async def directory(store, monkeypatch):
    monkeypatch.setattr(log_writer, "MAX_WAIT_SECONDS", DEFAULT_TIMEOUT_SECONDS)
    monkeypatch.setattr(log_writer, "MARKER_TIMEOUT_SECONDS", DEFAULT_TIMEOUT_SECONDS)
    directory = Directory(store, hash_secret("operator"))
    request = ApiKeyRequest("stolen", ["transfer"])
    await key_commands.create_key(directory, OPERATOR_IDENTITY, request, generate_secret("lxk"))
    return directory


async def request_approval(directory, index, precondition=None):
    def build_entry():
        request = TransferRequest("b", 500, f"wire-{index}")
        approval = directory.approvals.plan_approval("record_withdrawal", request, "primary")
        return directory.build_request_entry(approval)

    with suppress_error(ErrorCode.APPROVAL_REQUIRED):
        await directory.append_entry(build_entry, precondition=precondition)


def reject_request(directory, approval_id):
    def build_entry():
        rejected = directory.approvals.build_decision(approval_id, "rejected", OPERATOR_IDENTITY)
        return directory.build_approval_entry("reject_request", rejected, "primary")

    return directory.append_entry(build_entry)


async def list_logged_actions(store):
    return [x.decode(LogEntry).action.action async for x in store.iterate_documents(LOG_PREFIX)]


@pytest.mark.parametrize("action", CHANGES)
async def test_change_overtakes_a_backlog_of_approvals(store, directory, action):
    precondition = Mock()
    with hold_first_call(store, "write_documents") as (arrived, released):
        requests = [request_approval(directory, x, precondition) for x in range(BACKLOG_COUNT)]
        backlog = asyncio.gather(*requests)
        await arrived.wait()
        change = asyncio.create_task(CHANGES[action](directory))
        released.set()
        await asyncio.gather(change, backlog)

    actions = await list_logged_actions(store)
    assert actions.index(action) <= 3
    assert actions.count("request_approval") == BACKLOG_COUNT
    assert precondition.call_count <= 2 * BACKLOG_COUNT


@pytest.mark.parametrize("action", CHANGES)
async def test_slow_node_overtakes_the_approvals_of_another_node(store, directory, action):
    async def write_after_competitor(puts, expected_revisions):
        """Lose each race for an entry number, unless the other node has stopped writing."""
        while not (backlog.done() or await store.get_many(expected_revisions)):
            if await store.scan_documents("index/"):
                break
        return await store.write_documents(puts, expected_revisions=expected_revisions)

    slow_store = Mock(wraps=store, write_documents=write_after_competitor)
    slow_directory = Directory(slow_store, hash_secret("operator"))
    backlog = asyncio.gather(*(request_approval(directory, x) for x in range(5 * BACKLOG_COUNT)))

    await asyncio.gather(CHANGES[action](slow_directory), backlog)

    assert (await list_logged_actions(store))[-1] == "request_approval"
    assert await store.scan_documents("index/") == []


async def test_marker_of_a_dead_node_times_out(store, directory, monkeypatch):
    monkeypatch.setattr(log_writer, "MARKER_TIMEOUT_SECONDS", 0.1)
    await store.put_document("index/directory-priority/revocation", b"")

    assert (await CHANGES["update_settings"](directory)).settlement_paused


async def test_decisions_share_a_write_and_each_request_ends_once(store, directory):
    await asyncio.gather(*(request_approval(directory, x // 2) for x in range(BACKLOG_COUNT)))
    approval_ids = [approval.approval_id for approval in directory.approvals.list_approvals()]
    store.write_documents = AsyncMock(wraps=store.write_documents)

    rejections = [reject_request(directory, approval_id) for approval_id in 2 * approval_ids]
    await asyncio.gather(*rejections, return_exceptions=True)

    assert store.write_documents.await_count == 1
    assert len(approval_ids) == BACKLOG_COUNT // 2
    assert (await list_logged_actions(store)).count("reject_request") == len(approval_ids)


async def test_only_a_revocation_waits_without_a_timeout(store, directory):
    with patch.object(log_writer, "MAX_WAIT_SECONDS", -1.0):
        refusal, key = await asyncio.gather(
            request_approval(directory, 0),
            CHANGES["revoke_api_key"](directory),
            return_exceptions=True,
        )

    assert (refusal.code, key.status) == ("unavailable", "revoked")
    assert "request_approval" not in await list_logged_actions(store)


async def test_key_that_is_revoked_during_a_marker_deletion_changes_nothing(store, directory):
    other_directory = Directory(store, hash_secret("operator"))
    directory._batcher._own_marker = log_writer.Priority.REVOCATION  # A failed write leaves it.

    def require_active_key():
        directory.keys.require_active_identity(OPERATOR_IDENTITY, "stolen")

    with hold_first_call(store, "delete_document") as (arrived, released):
        update = SettingsUpdate(settlement_paused=True)
        change = asyncio.create_task(
            directory.update_settings(update, precondition=require_active_key)
        )
        await arrived.wait()
        await CHANGES["revoke_api_key"](other_directory)
        await directory.refresh_state()  # Any request to this node does so.
        released.set()
        with pytest.raises(LatticeError, match="stolen"):
            await change

    assert (await list_logged_actions(store))[-1] == "revoke_api_key"
