"""A server whose clock has stepped back stops, if the other two replicas can continue."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from lattice_exchange.store.replication import maintenance
from lattice_exchange.store.replication.supervisor import Supervisor


class StepEndedError(Exception):
    """Ends a maintenance step once it has read the members."""


@pytest.mark.parametrize(
    ("peer_health", "peer_votes", "should_stop"), [(1, 1, True), (0, 1, False), (1, 0, False)]
)
def test_primary_that_opens_no_connection_stops_if_both_peers_vote(
    peer_health, peer_votes, should_stop
):
    """No supervisor answers, as for a clock that precedes the certificates' start."""
    members = [
        {"_id": index, "stateStr": state, "health": health, "votes": votes}
        for index, (state, health, votes) in enumerate(
            [("PRIMARY", 1, 1), ("SECONDARY", 1, 1), ("SECONDARY", peer_health, peer_votes)]
        )
    ]
    config, peers = Mock(index=0), Mock(collect_statuses=AsyncMock(return_value={}))
    replies = [{"members": members}, {"config": {"members": members}}]
    server = Mock(run_command=AsyncMock(side_effect=replies))
    state = maintenance.ReplicaMaintenance(
        config, server, Mock(), peers, is_voter=True, required_position=None
    )
    state._track_silence = Mock(side_effect=StepEndedError)
    with pytest.raises(StepEndedError):
        asyncio.run(state.run_step())
    supervisor = Supervisor.__new__(Supervisor)
    supervisor._config, supervisor._peers = config, peers

    assert asyncio.run(supervisor._can_restart_server(state)) == should_stop
