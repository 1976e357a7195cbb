"""A secondary whose chosen source of the log has gone silent."""

from datetime import datetime
from types import SimpleNamespace
from unittest.mock import AsyncMock, call

import pytest
from bson import Timestamp

from lattice_exchange.store.replication.maintenance import ReplicaMaintenance
from lattice_exchange.store.replication.messages import ClientVerdict

OPTIME = {"t": 1, "ts": Timestamp(1, 1)}


@pytest.mark.anyio
@pytest.mark.parametrize(("source_index", "error"), [(1, None), (2, None), (2, PermissionError())])
async def test_secondary_stops_connecting_only_to_a_silent_source(source_index, error):
    """Replica 1 is the new primary, and replica 2 is silent. A forbidden call fails no step."""
    members = [
        {
            "_id": index,
            "name": f"db{index}",
            "stateStr": state,
            "health": index != 2,
            "lastHeartbeat": None,
            "lastHeartbeatMessage": "",
            "optimeDurable": OPTIME,
            "votes": 1,
        }
        for index, state in enumerate(["SECONDARY", "PRIMARY", "UNKNOWN"])
    ]
    reply = {
        "config": {"members": members},
        "members": members,
        "term": 1,
        "date": datetime.now(),
        "optimes": {"appliedOpTime": OPTIME, "durableOpTime": OPTIME},
        "syncSourceId": source_index,
        "syncSourceHost": f"db{source_index}",
    }
    server = AsyncMock()
    server.run_command.return_value = reply
    server.interrupt_requests.side_effect = error
    server.read_client_verdict.return_value = ClientVerdict()
    config = SimpleNamespace(index=0, exclusion_delay_seconds=30)

    await ReplicaMaintenance(
        config, server, None, None, is_voter=True, required_position=None
    ).run_step()

    expected_calls = [call("dropConnections", hostAndPort=["db2"])] if source_index == 2 else []
    assert server.run_command.await_args_list[2:] == expected_calls
    assert server.interrupt_requests.await_args_list == [call("db2")] * len(expected_calls)
