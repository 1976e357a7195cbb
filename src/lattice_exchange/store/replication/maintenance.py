"""Periodic work while the server runs: regain the vote, and react to a peer that has failed."""

import time
from datetime import timedelta

import structlog
from pymongo.errors import OperationFailure

from lattice_exchange.store.mongodb_store.client import QUORUM_SIZE, REPLICA_COUNT, BsonDocument
from lattice_exchange.store.replication.config import ReplicaConfig
from lattice_exchange.store.replication.membership import (
    Membership,
    build_set_settings,
    get_excluded_index,
    get_voter_indexes,
    parse_position,
)
from lattice_exchange.store.replication.messages import (
    ClientVerdict,
    GetStatus,
    Position,
    ReplicationError,
)
from lattice_exchange.store.replication.planning import ALL_INDEXES
from lattice_exchange.store.replication.primary_replacement import PrimaryReplacement
from lattice_exchange.store.replication.server import INVALID_REPLICA_SET_CONFIG, MongodServer
from lattice_exchange.store.replication.transport import PeerNotRunningError, SupervisorClient

# A replica regains its vote once it reaches a barrier that is at most this old.
_MAX_ADMISSION_LAG_SECONDS = 5.0
# Follows the heartbeats' timeout of 1 s. A silent primary may be merely slow, unlike a stopped one.
# The election must end before the other secondary's fetch times out after 2 s, or that secondary
# finds no source and sleeps for another second.
_ELECTION_DELAY_SECONDS = 0.2
_MAX_LOG_IDLE_TIME = timedelta(milliseconds=200)
# Over twice the longest interval between a primary's keepalive entries.
_CHAINED_LOG_TIMEOUT_SECONDS = 1.2
# A server whose disk has an earlier address gets the present one from a peer long before this.
_MEMBERSHIP_TIMEOUT_SECONDS = 45.0

_logger = structlog.get_logger()


def choose_early_candidate(voters: list[BsonDocument], silence_seconds: float) -> int | None:
    """Return the replica that should call an election before the timeout, if there is no primary.

    The timeout would let both secondaries stand at once, and a split vote costs another timeout.
    The election's own rules still decide whether the one candidate wins.

    Args:
        voters: The voting `members` of `replSetGetStatus`, in order of index.
        silence_seconds: The time since the heartbeats of a peer failed.
    """
    secondaries = [member for member in voters if member["stateStr"] == "SECONDARY"]
    has_failed_peer = (
        silence_seconds >= _ELECTION_DELAY_SECONDS
        or len(voters) < REPLICA_COUNT
        or any(map(_is_stopped, voters))
    )
    if len(secondaries) < QUORUM_SIZE or not has_failed_peer:
        return None
    return int(max(secondaries, key=lambda member: parse_position(member["optime"]))["_id"])


def _is_stopped(member: BsonDocument) -> bool:
    return not member["health"] and "Connection refused" in member["lastHeartbeatMessage"]


def _is_silent(member: BsonDocument) -> bool:
    return not member["health"] and not _is_stopped(member)


class ReplicaMaintenance:
    """The state of one run of the server, as of the latest `run_step`.

    Attributes:
        has_voting_peers: Whether both peers vote, and answer the server's heartbeats.
        is_caught_up: Whether the log has reached `required_position`, and clients may use it.
        is_too_stale: Whether the primary has discarded log entries that this replica needs.
        silent_indexes: The peers that have not answered for `exclusion_delay_seconds`.
    """

    def __init__(
        self,
        config: ReplicaConfig,
        server: MongodServer,
        membership: Membership,
        peers: SupervisorClient,
        *,
        is_voter: bool,
        required_position: Position | None,
    ) -> None:
        self.is_voter = is_voter
        self.is_caught_up = False
        self.is_primary = False
        self.has_primary = False
        self.has_voting_peers = False
        self.is_too_stale = False
        self.excluded_index: int | None = None
        self.silent_indexes: frozenset[int] = frozenset()
        self.client_verdict = ClientVerdict()
        self._replacement = PrimaryReplacement(config.index, server, membership, peers)
        self._config = config
        self._server = server
        self._membership = membership
        self._peers = peers
        self._needs_admission = not is_voter
        self.has_schema = False
        self._lacked_sync_source = False
        self._barrier: tuple[Position, float] | None = None
        self._silence_start_times: dict[int, float] = {}
        self._applied_position: Position | None = None
        self._applied_time = 0.0
        self._required_position = required_position
        self._removal_time: float | None = None

    @property
    def is_removed(self) -> bool:
        """Whether the set has lost this replica's address, which only a rejoin restores."""
        now = time.monotonic()
        return now - (self._removal_time or now) > _MEMBERSHIP_TIMEOUT_SECONDS

    async def run_step(self) -> None:
        """Read the server's state and act on it."""
        try:
            status = await self._server.run_command("replSetGetStatus")
            set_config = (await self._server.run_command("replSetGetConfig"))["config"]
        except BaseException as error:
            self.is_primary = self.has_primary = False
            if isinstance(error, OperationFailure) and error.code == INVALID_REPLICA_SET_CONFIG:
                self._removal_time = self._removal_time or time.monotonic()
            raise
        self._removal_time = None
        members = {member["_id"]: member for member in status["members"]}
        state = members[self._config.index]["stateStr"]
        voter_indexes = get_voter_indexes(set_config)
        voters = [members[index] for index in sorted(voter_indexes & members.keys())]
        self.is_primary = state == "PRIMARY"
        self.has_primary = any(member["stateStr"] == "PRIMARY" for member in members.values())
        self.has_voting_peers = ALL_INDEXES - {self._config.index} <= {
            member["_id"] for member in voters if member["health"]
        }
        self.is_too_stale = bool(status.get("tooStale"))
        self.excluded_index = get_excluded_index(set_config)
        # After a rejoin, the local configuration may be an old one in which this replica votes.
        self.is_voter = self._config.index in voter_indexes and not self._needs_admission
        silence_seconds = self._track_silence(members)
        is_chained = self._detect_chained_replication(status, members)
        self._replacement.observe_term(status["term"])
        self.client_verdict = await self._server.read_client_verdict(status["date"])
        position = parse_position(status["optimes"]["durableOpTime"])
        if state in ("PRIMARY", "SECONDARY") and not self.is_caught_up:
            await self._publish_readiness_if_caught_up(position)
        if self.is_primary:
            address = members[self._config.index]["name"]
            self._replacement.observe_own_verdict(address, self.client_verdict)
            await self._append_keepalive_entry(status)
            await self._update_settings(set_config["settings"], voters)
            await self._run_primary_step(members, voter_indexes)
        elif state == "SECONDARY":
            await self._restore_sync_source(status)
            await self._abandon_silent_source(members.get(status["syncSourceId"]))
            if not self.is_voter:
                await self._seek_admission(position)
            elif self.has_primary:
                await self._replacement.replace_if_suspected(voters, position, self.client_verdict)
            elif (
                not is_chained
                and choose_early_candidate(voters, silence_seconds) == self._config.index
            ):
                await self._server.run_command("replSetStepUp")

    async def _publish_readiness_if_caught_up(self, durable_position: Position) -> None:
        if self._required_position is None or durable_position >= self._required_position:
            await self._server.publish_readiness()
            self.is_caught_up = True
            _logger.info("replica_caught_up")

    def _track_silence(self, members: dict[int, BsonDocument]) -> float:
        """Update `silent_indexes`, and return the seconds of the longest silence."""
        now = time.monotonic()
        self._silence_start_times = {
            index: self._silence_start_times.get(index, now)
            for index, member in members.items()
            if not member["health"]
        }
        self.silent_indexes = frozenset(
            index
            for index, start_time in self._silence_start_times.items()
            if now - start_time >= self._config.exclusion_delay_seconds
        )
        return now - min(self._silence_start_times.values(), default=now)

    def _detect_chained_replication(
        self, status: BsonDocument, members: dict[int, BsonDocument]
    ) -> bool:
        """Return whether the entries of a primary still arrive through the other secondary."""
        position = parse_position(status["optimes"]["appliedOpTime"])
        if position != self._applied_position:
            self._applied_position, self._applied_time = position, time.monotonic()
        source_state = members.get(status["syncSourceId"], {}).get("stateStr")
        idle_seconds = time.monotonic() - self._applied_time
        return source_state == "SECONDARY" and idle_seconds < _CHAINED_LOG_TIMEOUT_SECONDS

    async def _append_keepalive_entry(self, status: BsonDocument) -> None:
        """Restart the secondaries' fetch timeouts, which run from the last entry they received.

        If this server goes silent, those timeouts must end after the heartbeats have failed.
        """
        if abs(status["date"] - status["optimes"]["lastAppliedWallTime"]) > _MAX_LOG_IDLE_TIME:
            note = {"msg": "keepalive"}
            await self._server.run_command("appendOplogNote", data=note, writeConcern={"w": 1})

    async def _update_settings(self, current: BsonDocument, voters: list[BsonDocument]) -> None:
        settings = build_set_settings(has_silent_voter=any(map(_is_silent, voters)))
        if not current.items() >= settings.items():
            await self._membership.update_settings(settings)

    async def _run_primary_step(
        self, members: dict[int, BsonDocument], voter_indexes: frozenset[int]
    ) -> None:
        self._needs_admission = False
        if not self.has_schema:
            await self._membership.create_schema()
            self.has_schema = True
        for index in self._silence_start_times:
            has_two_other_voters = len(voter_indexes | {index}) == REPLICA_COUNT
            is_excludable = self.excluded_index is None and has_two_other_voters
            if is_excludable and await self._is_peer_down(index, members[index]):
                await self._membership.exclude_replica(index)
                _logger.info("replica_excluded", excluded_index=index)

    async def _is_peer_down(self, index: int, member: BsonDocument) -> bool:
        # A silent peer keeps its vote for a while, to be of use as soon as it is back, and for as
        # long as the third replica hears it: those two are the majority if this one fails.
        if index in self.silent_indexes:
            (witness_index,) = ALL_INDEXES - {index, self._config.index}
            witness_status = await self._peers.send_request(witness_index, GetStatus())
            if index in witness_status.silent_indexes:
                return True
        if not _is_stopped(member):
            return False
        # A stopped peer must give up its vote before it restarts in any case.
        try:
            await self._peers.send_request(index, GetStatus())
        except ReplicationError as error:
            return isinstance(error, PeerNotRunningError)
        return False

    async def _restore_sync_source(self, status: BsonDocument) -> None:
        """Override the 60 s for which a secondary avoids a source that it once found behind."""
        primaries = [item["name"] for item in status["members"] if item["stateStr"] == "PRIMARY"]
        lacks_sync_source = bool(primaries) and not status["syncSourceHost"]
        is_persistent = lacks_sync_source and self._lacked_sync_source
        self._lacked_sync_source = lacks_sync_source and not is_persistent
        if is_persistent:
            await self._server.run_command("replSetSyncFrom", primaries[0])

    async def _abandon_silent_source(self, source: BsonDocument | None) -> None:
        """End a secondary's wait for its chosen source: 20 s to connect, or 30 s for a reply."""
        if self.has_primary and source is not None and _is_silent(source):
            await self._server.run_command("dropConnections", hostAndPort=[source["name"]])
            try:  # The command spares a connection that awaits a reply.
                await self._server.interrupt_requests(source["name"])
            except OSError as error:
                _logger.warning("silent_source_not_interrupted", error=repr(error))

    async def _seek_admission(self, durable_position: Position) -> None:
        if self._barrier is not None:
            position, commit_time = self._barrier
            if durable_position < position:
                return
            self._barrier = None
            if time.monotonic() - commit_time <= _MAX_ADMISSION_LAG_SECONDS:
                await self._membership.admit_replica(self._config.index)
                self._needs_admission = False
                _logger.info("replica_admitted")
                return
        self._barrier = (await self._membership.commit_barrier(), time.monotonic())
