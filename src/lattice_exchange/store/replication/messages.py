"""What supervisors tell each other. A replica is identified by its index."""

from enum import StrEnum

import msgspec


class ReplicationError(Exception):
    """A step cannot complete now. The supervisor logs the cause and tries again."""


class Position(msgspec.Struct, frozen=True, order=True):
    """A position in the operation log, ordered as in an election."""

    term: int
    seconds: int
    increment: int


class DiskReport(msgspec.Struct, frozen=True):
    """What a stopped replica has on disk. `position` is None if it is empty or unreadable.

    Attributes:
        excluded_index: The replica that this disk certifies to have no vote.
    """

    position: Position | None = None
    replica_set_id: str | None = None
    config_version: int = 0
    voter_indexes: frozenset[int] = frozenset()
    excluded_index: int | None = None


class RoundId(msgspec.Struct, frozen=True):
    """One attempt at recovery. A lower `priority` value preempts a higher one."""

    priority: int
    nonce: str


class RecoveryPlan(msgspec.Struct, frozen=True):
    """Which replicas may start without a primary.

    Attributes:
        starter_indexes: The first has the most complete log.
        forced_config_version: If set, the first starter forces a configuration above this
            version, in which exactly the starters vote.
        keeps_exclusion: Whether the plan relies on an exclusion. Otherwise it revokes all.
        is_initialization: Whether the first starter creates the replica set.
    """

    starter_indexes: tuple[int, ...]
    forced_config_version: int | None = None
    keeps_exclusion: bool = False
    is_initialization: bool = False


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
    """

    client_count: int = 0
    suspicion_counts: dict[str, int] = {}

    def is_suspected(self, address: str) -> bool:
        """Return whether more than half of the clients suspect the replica at `address`."""
        return 2 * self.suspicion_counts.get(address, 0) > self.client_count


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


class PreparePlan(_Request, frozen=True):
    """Confirm that the server has stayed stopped since its inspection for `round_id`."""

    round_id: RoundId
    plan: RecoveryPlan


class CommitPlan(_Request, frozen=True):
    """Start the server, if `plan` names it and `round_id` is still the current round."""

    round_id: RoundId
    plan: RecoveryPlan


Request = GetStatus | JoinRound | PreparePlan | CommitPlan


class Response(Message, frozen=True):
    """The supervisor's status after a request, and the reason if it refused."""

    status: SupervisorStatus
    refusal: str | None = None
