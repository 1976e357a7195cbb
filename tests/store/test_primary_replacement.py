"""Whose suspicion replaces the primary."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from bson import Timestamp

from lattice_exchange.store import replica_health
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
@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="probes cannot tell load from a slow machine"
)
async def test_load_that_follows_the_primary_causes_no_series_of_elections(monkeypatch):
    """For a simulated minute, whichever replica is the primary answers probes after 0.3 s."""
    clock, primary_indexes = SimpleNamespace(now=0.0), [0]
    monkeypatch.setattr(primary_replacement, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def elect_other_replica(_address):
        primary_indexes.append(2 - primary_indexes[-1])

    peers = SimpleNamespace(send_request=AsyncMock(return_value=SupervisorStatus(2, Phase.VOTING)))
    membership = SimpleNamespace(request_step_down=elect_other_replica)
    replacement = PrimaryReplacement(1, None, membership, peers)
    histories = {voter["name"]: replica_health.ProbeHistory() for voter in VOTERS}

    while clock.now < 60:
        clock.now += replica_health.PROBE_INTERVAL_SECONDS
        voters = [voter | {"stateStr": "SECONDARY"} for voter in VOTERS]
        voters[primary_indexes[-1]]["stateStr"] = "PRIMARY"
        for voter in voters:
            histories[voter["name"]].record_reply(0.3 if voter["stateStr"] == "PRIMARY" else 0.01)
        address = replica_health.find_suspected_address(histories, clock.now)
        replacement.observe_term(len(primary_indexes))
        verdict = ClientVerdict(1, {address: 1} if address else {})
        await replacement.replace_if_suspected(voters, Position(1, 1, 1), verdict)

    # The first election can show that the machine was not the cause.
    assert len(primary_indexes) - 1 <= 2


def test_suspicion_ignores_the_case_of_a_host_name():
    assert ClientVerdict(1, {"db0.example:27017": 1}).is_suspected("DB0.example:27017")
