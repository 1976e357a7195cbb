"""A server whose clock has stepped back stops, if the other two replicas can continue."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock, patch

import pytest

from lattice_exchange.store.replication import maintenance
from lattice_exchange.store.replication import supervisor as supervisor_module
from lattice_exchange.store.replication.messages import Phase
from lattice_exchange.store.replication.supervisor import Supervisor


class StepEndedError(Exception):
    """Ends a maintenance step once it has read the members."""


def build_supervisor(index, peer_health, peer_votes, answering_indexes=()):
    """Return supervisor `index` and its state. Replica 0 is the primary, and 2 is the peer."""
    members = [
        {"_id": member_id, "stateStr": state, "health": health, "votes": votes}
        for member_id, (state, health, votes) in enumerate(
            [("PRIMARY", 1, 1), ("SECONDARY", 1, 1), ("SECONDARY", peer_health, peer_votes)]
        )
    ]
    statuses = dict.fromkeys(answering_indexes, Mock())
    config, peers = Mock(index=index), Mock(collect_statuses=AsyncMock(return_value=statuses))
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
    supervisor._deferral_time = supervisor._peer_wait_start_time = None
    return supervisor, state


def can_restart_server(supervisor, state):
    return asyncio.run(supervisor._can_restart_server(state))


@pytest.mark.parametrize(
    ("peer_health", "peer_votes", "should_stop"), [(1, 1, True), (0, 1, False), (1, 0, False)]
)
def test_primary_that_opens_no_connection_stops_if_both_peers_vote(
    peer_health, peer_votes, should_stop
):
    """No supervisor answers, as for a clock that precedes the certificates' start."""
    assert can_restart_server(*build_supervisor(0, peer_health, peer_votes)) == should_stop


def test_secondary_that_opens_no_connection_keeps_running():
    """The other secondary may have the same clock, and the primary needs one of them."""
    assert not can_restart_server(*build_supervisor(1, peer_health=1, peer_votes=1))


@pytest.mark.parametrize(
    ("index", "wait_seconds", "should_stop"),
    [(0, 0, True), (1, 0, False), (1, 4, True), (2, 4, False), (2, 7, True)],
)
def test_servers_restart_in_turn_after_an_early_clock_is_corrected(
    index, wait_seconds, should_stop
):
    supervisor, state = build_supervisor(index, peer_health=1, peer_votes=1)
    supervisor._wall_clock = Mock(has_delayed_timers=False)
    assert not supervisor._needs_restart(state)
    with patch.object(supervisor_module, "time", wraps=time) as clock:
        clock.monotonic.return_value = 1.0
        can_restart_server(supervisor, state)
        clock.monotonic.return_value += wait_seconds

        assert supervisor._needs_restart(state) == should_stop


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize(
    ("peer_votes", "wait_seconds", "should_stop"), [(1, 0, True), (0, 0, False), (0, 60, True)]
)
def test_restart_waits_briefly_for_the_vote_of_a_running_peer(
    index, peer_votes, wait_seconds, should_stop
):
    supervisor, state = build_supervisor(index, 1, peer_votes, answering_indexes=range(3))
    with patch.object(supervisor_module, "time", wraps=time) as clock:
        clock.monotonic.return_value = 1.0
        can_restart_server(supervisor, state)
        clock.monotonic.return_value += wait_seconds

        assert can_restart_server(supervisor, state) == should_stop


@pytest.mark.parametrize(
    ("index", "peer_phase", "wait_seconds", "should_stop"),
    [
        (1, Phase.VOTING, 0, True),
        (1, Phase.STOPPED, 0, False),
        (1, Phase.CATCHING_UP, 0, False),
        (1, Phase.STOPPED, 60, True),
        (0, Phase.STOPPED, 0, True),
    ],
)
def test_secondary_waits_for_a_restarting_peer_despite_stale_heartbeats(
    index, peer_phase, wait_seconds, should_stop
):
    supervisor, state = build_supervisor(index, peer_health=1, peer_votes=1)
    with patch.object(supervisor_module, "time", wraps=time) as clock:
        clock.monotonic.return_value = 1.0
        can_restart_server(supervisor, state)
        statuses = [Mock(phase=phase) for phase in (Phase.VOTING, Phase.VOTING, peer_phase)]
        supervisor._peers.collect_statuses.return_value = dict(enumerate(statuses))
        can_restart_server(supervisor, state)
        clock.monotonic.return_value += wait_seconds

        assert can_restart_server(supervisor, state) == should_stop


@pytest.mark.parametrize("offset_seconds", [0.0, 3.0])
@pytest.mark.parametrize("correction_time", [2.0, 5.0, 11.5])
def test_secondaries_count_their_delays_from_the_correction(correction_time, offset_seconds):
    """The clock of replica 1 is corrected `offset_seconds` after that of replica 2."""
    correction_times = {0: 0.0, 1: correction_time + offset_seconds, 2: correction_time}

    def simulate_until_stop(index):
        supervisor, _ = build_supervisor(index, peer_health=1, peer_votes=1)
        state = Mock(is_primary=False, is_removed=False, has_voting_peers=True)
        state.run_step = AsyncMock()
        state.is_too_stale = False
        supervisor._stop_server, supervisor._start_time = AsyncMock(), 0.0
        supervisor._directory = supervisor._maintenance = supervisor._server = Mock()
        with patch.object(supervisor_module, "time", wraps=time) as clock:
            for step in range(1, 60):
                now = clock.monotonic.return_value = step / 2
                is_early = now < correction_times[index]
                supervisor._wall_clock = Mock(has_delayed_timers=is_early)
                corrected_indexes = [x for x in range(3) if now >= correction_times[x]]
                answering_indexes = () if is_early else corrected_indexes
                statuses = dict.fromkeys(answering_indexes, Mock(phase=Phase.VOTING))
                supervisor._peers.collect_statuses.return_value = statuses
                asyncio.run(supervisor._run_maintenance(state))
                if supervisor._stop_server.called:
                    return now
        raise AssertionError(f"server {index=} did not stop")

    assert simulate_until_stop(2) - simulate_until_stop(1) == 3.0
