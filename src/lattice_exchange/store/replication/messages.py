"""What supervisors tell each other. A replica is identified by its index."""

from enum import StrEnum

import msgspec

# Supervisors of different versions exchange statuses, but never share a round.
RECOVERY_VERSION = 2
SPOOL_CHUNK_BYTES = 2**18


class ReplicationError(Exception):
    """A step cannot complete now. The supervisor logs the cause and tries again."""


def require_recovery_version(name: str, recovery_version: int) -> None:
    """Raise `ReplicationError` unless the supervisor `name` runs this version of the round."""
    if recovery_version != RECOVERY_VERSION:
        raise ReplicationError(
            f"{name} has {recovery_version=}, expected {RECOVERY_VERSION}; "
            "run the same release of lattice-exchange on every replica"
        )


class Position(msgspec.Struct, frozen=True, order=True):
    """A position in the operation log, ordered as in an election."""

    term: int
    seconds: int
    increment: int


class DiskReport(msgspec.Struct, frozen=True):
    """What a stopped replica has on disk. `position` is None if it is empty or unreadable.

    Attributes:
        excluded_index: The replica that this disk certifies to have no vote.
        config_term: The latest term in which this disk knows that a primary was elected.
        vote_term: The latest term in which this disk has voted.
        is_damaged: Whether the server keeps crashing on these files, which may yet be intact.
        has_read_error: Whether a crash has proven that they are damaged.
        is_too_stale: Whether a peer has discarded log entries that this disk needs.
        unreachable_indexes: The supervisors that did not answer this one during the inspection.
        failed_partner_index: The other starter of the previous plan, if that elected no primary.
    """

    position: Position | None = None
    replica_set_id: str | None = None
    config_version: int = 0
    excluded_index: int | None = None
    config_term: int = 0
    vote_term: int = 0
    is_damaged: bool = False
    has_read_error: bool = False
    is_too_stale: bool = False
    unreachable_indexes: frozenset[int] = frozenset()
    failed_partner_index: int | None = None


class RoundId(msgspec.Struct, frozen=True):
    """One attempt at recovery. A lower `priority` value preempts a higher one."""

    priority: int
    nonce: str


class Fence(msgspec.Struct, frozen=True):
    """What each starter stores before any peer can connect to its server.

    Attributes:
        config_version: Of a new configuration, in which only the starters vote.
        config_term: With `config_version`, it supersedes every earlier configuration.
        vote_term: The next election has a higher term than this, and so than every earlier one.
    """

    replica_set_id: str | None
    config_version: int
    config_term: int
    vote_term: int


class RecoveryPlan(msgspec.Struct, frozen=True):
    """Which replicas may start without a primary.

    Attributes:
        starter_indexes: The first, the source, has every acknowledged write.
        fence: None if the source creates the replica set.
        source_position: A starter serves clients only after its log has reached this.
        keeps_exclusion: Whether the plan relies on an exclusion. Otherwise it revokes all.
    """

    starter_indexes: tuple[int, ...]
    fence: Fence | None = None
    source_position: Position | None = None
    keeps_exclusion: bool = False


class Phase(StrEnum):
    """What a supervisor is doing with its server."""

    STOPPED = "stopped"
    INSPECTING = "inspecting"
    STARTING = "starting"
    CATCHING_UP = "catching_up"
    VOTING = "voting"


class ClientVerdict(msgspec.Struct, frozen=True):
    """The recent health reports that the store's clients have left on one replica.

    Attributes:
        suspicion_counts: By `host:port`, the clients that find that replica silent or slow.
        unreachable_counts: Those among them that get no answer from it at all.
    """

    client_count: int = 0
    suspicion_counts: dict[str, int] = {}
    unreachable_counts: dict[str, int] = {}

    def is_suspected(self, address: str) -> bool:
        """Return whether more than half of the clients suspect the replica at `address`."""
        # The clients' driver converts host names to lowercase.
        return 2 * self.suspicion_counts.get(address.lower(), 0) > self.client_count

    def is_unreachable(self, address: str) -> bool:
        """Return whether more than half of the clients get no answer from `address`."""
        return 2 * self.unreachable_counts.get(address.lower(), 0) > self.client_count


class SupervisorStatus(msgspec.Struct, frozen=True):
    """The answer to every request.

    Attributes:
        is_serving: Whether it is the primary and has created the store's collection and user.
        excluded_index: The exclusion in the running server's configuration.
        round_id: The round that stopped the server, if it has not been started since.
        is_round_active: Whether that round's coordinator has called recently.
        report: The disk as inspected for `round_id`.
        last_error: Why the supervisor's latest step did not complete.
        silent_indexes: The peers that its server has not heard for `exclusion_delay_seconds`.
        can_elect: Whether its server takes part in elections. A starter that is still catching up
            does, but can elect only the source.
    """

    index: int
    phase: Phase
    is_primary: bool = False
    is_serving: bool = False
    excluded_index: int | None = None
    round_id: RoundId | None = None
    is_round_active: bool = False
    report: DiskReport | None = None
    last_error: str | None = None
    silent_indexes: frozenset[int] = frozenset()
    client_verdict: ClientVerdict = ClientVerdict()
    can_elect: bool = False
    recovery_version: int = 1


class Message(msgspec.Struct, frozen=True, kw_only=True):
    """The part of a request or response that every version has."""

    format_version: int = 1


class _Request(Message, frozen=True, tag=True):
    pass


class GetStatus(_Request, frozen=True):
    """Change nothing."""


class JoinRound(_Request, frozen=True):
    """Stop the server and inspect the disk. Repeating the request keeps the round active."""

    round_id: RoundId
    recovery_version: int = 1


class ReadSpool(_Request, frozen=True):
    """Return the next bytes of the spool that the inspection for `round_id` found."""

    round_id: RoundId
    offset: int


class WriteSpool(_Request, frozen=True):
    """Keep these bytes of a peer's spool, for a start in the round `round_id`."""

    round_id: RoundId
    chunk: bytes


class PreparePlan(_Request, frozen=True):
    """Confirm that the server has stayed stopped since its inspection for `round_id`."""

    round_id: RoundId
    plan: RecoveryPlan


class CommitPlan(_Request, frozen=True):
    """Start the server, if `plan` names it and `round_id` is still the current round."""

    round_id: RoundId
    plan: RecoveryPlan


RoundRequest = ReadSpool | WriteSpool | PreparePlan | CommitPlan
Request = GetStatus | JoinRound | RoundRequest


class Response(Message, frozen=True):
    """The supervisor's status after a request, and the reason if it refused."""

    status: SupervisorStatus
    refusal: str | None = None
    spool_chunk: bytes = b""
