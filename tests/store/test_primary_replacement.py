"""Whose suspicion replaces the primary."""

from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from bson import Timestamp

from lattice_exchange.store.mongodb_store import replica_health
from lattice_exchange.store.replication import primary_replacement
from lattice_exchange.store.replication.messages import (
    ClientVerdict,
    Phase,
    Position,
    SupervisorStatus,
)
from lattice_exchange.store.replication.primary_replacement import PrimaryReplacement

OPTIME = {"t": 1, "ts": Timestamp(1, 1)}
VOTERS = [
    {
        "_id": index,
        "name": f"db{index}",
        "stateStr": state,
        "optimeDurable": OPTIME,
        "lastHeartbeat": datetime.fromtimestamp(0, UTC),
        "self": index == 1,
    }
    for index, state in enumerate(["PRIMARY", "SECONDARY", "SECONDARY"])
]


@pytest.mark.anyio
@pytest.mark.parametrize(("client_count", "expected_request_count"), [(1, 1), (2, 0)])
async def test_primary_is_replaced_only_if_most_of_all_clients_suspect_it(
    client_count, expected_request_count
):
    """This secondary hears one client, and the other secondary hears `client_count`."""
    status = SupervisorStatus(
        2, Phase.VOTING, client_verdict=ClientVerdict(client_count, {"db0": 1})
    )
    peers = SimpleNamespace(send_request=AsyncMock(return_value=status))
    membership = SimpleNamespace(request_step_down=AsyncMock())
    replacement = PrimaryReplacement(1, None, membership, peers)

    await replacement.replace_if_suspected(VOTERS, Position(1, 1, 1), ClientVerdict(1, {"db0": 1}))

    assert membership.request_step_down.await_count == expected_request_count


@pytest.mark.anyio
@pytest.mark.parametrize("has_heartbeats", [False, True])
async def test_only_new_heartbeats_show_a_slow_disk(has_heartbeats):
    membership = SimpleNamespace(request_step_down=AsyncMock())
    replacement = PrimaryReplacement(1, None, membership, None)
    secondaries = [x | {"optimeDurable": {"t": 1, "ts": Timestamp(2, 1)}} for x in VOTERS[1:]]

    for step in range(20):
        primary = VOTERS[0] | {"lastHeartbeat": datetime.fromtimestamp(step * has_heartbeats, UTC)}
        voters = [primary, *secondaries]
        await replacement.replace_if_suspected(voters, Position(1, 3, 1), ClientVerdict(1, {}))

    assert membership.request_step_down.await_count == has_heartbeats


async def list_election_times(monkeypatch, seconds, is_slow, is_unreachable=False):
    """Whichever replica is the primary answers probes after 0.3 s while `is_slow(now)`."""
    clock, primary_indexes, election_times = SimpleNamespace(now=0.0), [0], []
    monkeypatch.setattr(primary_replacement, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def elect_other_replica(_address):
        primary_indexes.append(2 - primary_indexes[-1])
        election_times.append(clock.now)

    peers = SimpleNamespace(send_request=AsyncMock(return_value=SupervisorStatus(2, Phase.VOTING)))
    membership = SimpleNamespace(request_step_down=elect_other_replica)
    replacement = PrimaryReplacement(1, None, membership, peers)
    histories = {voter["name"]: replica_health.ProbeHistory() for voter in VOTERS}

    while clock.now < seconds:
        clock.now += replica_health.PROBE_INTERVAL_SECONDS
        voters = [voter | {"stateStr": "SECONDARY"} for voter in VOTERS]
        voters[primary_indexes[-1]]["stateStr"] = "PRIMARY"
        for voter in voters:
            is_delayed = voter["stateStr"] == "PRIMARY" and is_slow(clock.now)
            histories[voter["name"]].record_reply(0.3 if is_delayed else 0.01)
        address = replica_health.find_suspected_address(histories, clock.now)
        replacement.observe_term(len(primary_indexes))
        counts = {address: 1} if address else {}
        verdict = ClientVerdict(1, counts, counts if is_unreachable else {})
        await replacement.replace_if_suspected(voters, Position(1, 1, 1), verdict)
    return election_times


@pytest.mark.anyio
@pytest.mark.parametrize(("seconds", "max_election_count"), [(60, 2), (600, 4)])
async def test_load_that_follows_the_primary_causes_no_series_of_elections(
    monkeypatch, seconds, max_election_count
):
    election_times = await list_election_times(monkeypatch, seconds, lambda _: True)

    # The first election can show that the machine was not the cause.
    assert 1 <= len(election_times) <= max_election_count


@pytest.mark.anyio
async def test_slow_primary_is_replaced_at_once_after_the_load_has_ended(monkeypatch):
    election_times = await list_election_times(monkeypatch, 135, lambda x: not 115 < x <= 130)

    assert election_times[-1] == 132


@pytest.mark.anyio
async def test_unreachable_primary_is_replaced_whatever_preceded_it(monkeypatch):
    election_times = await list_election_times(monkeypatch, 60, lambda _: True, is_unreachable=True)

    assert len(election_times) == 10


def test_suspicion_ignores_the_case_of_a_host_name():
    assert ClientVerdict(1, {"db0.example:27017": 1}).is_suspected("DB0.example:27017")
