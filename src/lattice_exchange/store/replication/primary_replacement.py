"""Replaces a primary that most clients suspect or whose disk is slow.

MongoDB's own elections consider only the heartbeats between replicas. Both commands here lead to
an ordinary election, so a wrong verdict costs time and never a write.

Load moves with the role, and a fault stays with the machine. So each successor that is as slow as
its predecessor keeps its term for longer, unless the clients cannot reach it at all.
"""

import contextlib
import math
import time
from datetime import datetime

import msgspec
import structlog

from lattice_exchange.store.mongodb_store.client import QUORUM_SIZE, BsonDocument
from lattice_exchange.store.replication.membership import Membership, parse_position
from lattice_exchange.store.replication.messages import (
    ClientVerdict,
    GetStatus,
    Position,
    ReplicationError,
)
from lattice_exchange.store.replication.server import MongodServer
from lattice_exchange.store.replication.transport import SupervisorClient

# Bounds the rate of elections, whatever the clients report.
_MIN_TERM_SECONDS = 5.0
# A slow primary's least term, by the number of its immediate predecessors that were suspected.
_SLOW_TERM_SECONDS = (_MIN_TERM_SECONDS, 20.0, 80.0, 320.0)
# A primary that nobody suspects for this long has shown that load was not the cause.
_HEALTHY_SECONDS = 10.0
_CANDIDATE_STAGGER_SECONDS = 0.5
_MIN_LAGGING_STEP_COUNT = 6

_logger = structlog.get_logger()


class JournalLagDetector:
    """Compares the primary's journal with the secondaries' at each step of the supervisor.

    The primary gets each write first, so only a slower disk keeps its journal behind both others.
    """

    def __init__(self) -> None:
        self._secondary_position: Position | None = None
        self._lagging_step_count = 0

    def detect_lag(self, primary_position: Position, secondary_positions: list[Position]) -> bool:
        """Record the durable positions. Return whether the primary stays over one step behind."""
        previous_position = self._secondary_position
        is_lagging = previous_position is not None and primary_position < previous_position
        self._lagging_step_count = self._lagging_step_count + 1 if is_lagging else 0
        has_both_secondaries = len(secondary_positions) == QUORUM_SIZE
        self._secondary_position = min(secondary_positions) if has_both_secondaries else None
        return self._lagging_step_count >= _MIN_LAGGING_STEP_COUNT


class SlowTermHistory:
    """Counts the consecutive primaries that were suspected. Every replica keeps its own count."""

    def __init__(self) -> None:
        self._predecessor_count = 0
        self._term_start_time = self._suspicion_time = -math.inf

    def record_term(self, now: float) -> None:
        """Record an election. One that follows a term without suspicion is not counted."""
        self._forget_old_suspicion(now)
        self._predecessor_count += self._suspicion_time > self._term_start_time
        self._term_start_time = now

    def record_suspicion(self, now: float) -> None:
        """Record that the primary is suspected."""
        self._forget_old_suspicion(now)
        self._suspicion_time = now

    def is_replacement_due(self, now: float) -> bool:
        """Return whether a slow primary has had its least term."""
        index = min(self._predecessor_count, len(_SLOW_TERM_SECONDS) - 1)
        return now - self._term_start_time >= _SLOW_TERM_SECONDS[index]

    def _forget_old_suspicion(self, now: float) -> None:
        if now - self._suspicion_time > _HEALTHY_SECONDS:
            self._predecessor_count, self._suspicion_time = 0, -math.inf


class PrimaryReplacement:
    """Runs on each voting secondary, because the clients' reports may not reach the primary."""

    def __init__(
        self, index: int, server: MongodServer, membership: Membership, peers: SupervisorClient
    ) -> None:
        self._peers = peers
        self._index = index
        self._membership = membership
        self._server = server
        self._journal_lag = JournalLagDetector()
        self._heartbeat_time: datetime | None = None
        self._slow_terms = SlowTermHistory()
        self._term: int | None = None
        self._next_attempt_time = 0.0
        self._has_requested_step_down = False

    def observe_term(self, term: int) -> None:
        """Record the server's current election term."""
        if term != self._term:
            self._term, self._has_requested_step_down = term, False
            self._next_attempt_time = time.monotonic() + _MIN_TERM_SECONDS
            self._slow_terms.record_term(time.monotonic())

    def observe_own_verdict(self, address: str, verdict: ClientVerdict) -> None:
        """Record the reports on the primary itself, which will judge its successor."""
        if verdict.is_suspected(address):
            self._slow_terms.record_suspicion(time.monotonic())

    async def replace_if_suspected(
        self, voters: list[BsonDocument], durable_position: Position, verdict: ClientVerdict
    ) -> None:
        """Ask a suspected primary to step down. If it is still there afterwards, call an election.

        Args:
            voters: The voting `members` of `replSetGetStatus`, in order of index.
            durable_position: The end of this replica's journal, which `voters` lacks.
            verdict: The reports on this replica.
        """
        primary = next((voter for voter in voters if voter["stateStr"] == "PRIMARY"), None)
        if primary is None:
            return
        secondary_positions = [
            durable_position if voter.get("self") else parse_position(voter["optimeDurable"])
            for voter in voters
            if voter["stateStr"] == "SECONDARY"
        ]
        address, primary_position = primary["name"], parse_position(primary["optimeDurable"])
        # Heartbeats stop if this server's clock steps back, and leave the peers' positions stale.
        is_current = primary["lastHeartbeat"] != self._heartbeat_time
        self._heartbeat_time = primary["lastHeartbeat"]
        has_slow_disk = is_current and self._journal_lag.detect_lag(
            primary_position, secondary_positions
        )
        if not (has_slow_disk or verdict.is_suspected(address)):
            self._has_requested_step_down = False
            return
        self._slow_terms.record_suspicion(now := time.monotonic())
        is_due = self._slow_terms.is_replacement_due(now) or verdict.is_unreachable(address)
        if now < self._next_attempt_time or not is_due:
            return
        if not has_slow_disk:
            verdict = await self._count_other_clients(voters, verdict)
            if not verdict.is_suspected(address):
                return
        _logger.warning(
            "primary_suspected", address=address, verdict=verdict, has_slow_disk=has_slow_disk
        )
        try:
            if self._has_requested_step_down:
                await self._server.run_command("replSetStepUp")
            else:
                self._has_requested_step_down = True
                await self._membership.request_step_down(address)
        finally:
            # Different delays keep the two secondaries from splitting the vote.
            stagger_seconds = (1 + self._index) * _CANDIDATE_STAGGER_SECONDS
            self._next_attempt_time = time.monotonic() + stagger_seconds

    async def _count_other_clients(
        self, voters: list[BsonDocument], verdict: ClientVerdict
    ) -> ClientVerdict:
        """Add the clients that reach only the other secondary, without which a minority decides."""
        client_count = verdict.client_count
        for voter in voters:
            if voter["stateStr"] == "SECONDARY" and not voter.get("self"):
                with contextlib.suppress(ReplicationError):
                    status = await self._peers.send_request(voter["_id"], GetStatus())
                    client_count = max(client_count, status.client_verdict.client_count)
        return msgspec.structs.replace(verdict, client_count=client_count)
