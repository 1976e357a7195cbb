"""Whose suspicion replaces the primary."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from bson import Timestamp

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


def test_suspicion_ignores_the_case_of_a_host_name():
    assert ClientVerdict(1, {"db0.example:27017": 1}).is_suspected("DB0.example:27017")
