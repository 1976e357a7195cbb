"""Coordination of the round that restarts a replica set without a primary."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable, Collection, Mapping

from lattice_exchange.store.mongodb_store.client import QUORUM_SIZE, REPLICA_COUNT
from lattice_exchange.store.replication.messages import (
    RECOVERY_VERSION,
    CommitPlan,
    DiskReport,
    JoinRound,
    Phase,
    PreparePlan,
    ReadSpool,
    RecoveryPlan,
    ReplicationError,
    Request,
    RoundId,
    SupervisorStatus,
    WriteSpool,
    require_recovery_version,
)
from lattice_exchange.store.replication.planning import (
    ALL_INDEXES,
    build_missing_replica_error,
    plan_recovery,
)
from lattice_exchange.store.replication.transport import SupervisorClient

OPERATOR_PRIORITY = -1

_REPORT_POLL_SECONDS = 0.1
# Two voters that can reach each other elect a primary long before this.
_ELECTION_STALL_SECONDS = 15.0
# A server can crash on intact files, so a set that waits for them inspects them again.
_REINSPECTION_INTERVAL_SECONDS = 15.0


async def run_round(
    client: SupervisorClient,
    indexes: Collection[int],
    priority: int,
    create_plan: Callable[[Mapping[int, DiskReport]], RecoveryPlan],
) -> None:
    """Stop and inspect the replicas in `indexes`, then start those that `create_plan` chooses.

    Any number of coordinators may try at once. `PreparePlan` proves that there was an instant at
    which all participants were stopped with the reported disks, and a later round withdraws the
    permission of an earlier one before it starts anything.

    Raises:
        ReplicationError: A participant failed or refused, or no safe plan exists.
    """

    async def broadcast_request(request: Request) -> list[SupervisorStatus]:
        return await asyncio.gather(*[client.send_request(index, request) for index in indexes])

    round_id = RoundId(priority, secrets.token_hex(16))
    while True:
        statuses = await broadcast_request(JoinRound(round_id, RECOVERY_VERSION))
        _require_same_version(statuses)
        reports = {status.index: status.report for status in statuses if status.report}
        if len(reports) == len(indexes):
            break
        for status in statuses:
            if status.report is None and status.phase is not Phase.INSPECTING:
                raise ReplicationError(f"replica {status.index} failed: {status.last_error}")
        await asyncio.sleep(_REPORT_POLL_SECONDS)
    plan = create_plan(reports)
    await _copy_spools(client, indexes, round_id, plan)
    await broadcast_request(PreparePlan(round_id, plan))
    await broadcast_request(CommitPlan(round_id, plan))


async def _copy_spools(
    client: SupervisorClient, indexes: Collection[int], round_id: RoundId, plan: RecoveryPlan
) -> None:
    """Give each starter every participant's spooled rows, of which its disk may have lost some."""

    async def keep_round_active(index: int) -> None:
        while True:
            await asyncio.sleep(_REPORT_POLL_SECONDS)
            with contextlib.suppress(ReplicationError):
                await client.send_request(index, PreparePlan(round_id, plan))

    tasks = [asyncio.create_task(keep_round_active(index)) for index in indexes]
    try:
        for index in indexes:
            offset = 0
            while chunk := (
                await client.fetch_response(index, ReadSpool(round_id, offset))
            ).spool_chunk:
                for starter_index in {*plan.starter_indexes} - {index}:
                    await client.send_request(starter_index, WriteSpool(round_id, chunk))
                offset += len(chunk)
    finally:
        for task in tasks:
            task.cancel()


class RecoveryCoordinator:
    """Starts a round when the set cannot elect a primary and a round could succeed."""

    def __init__(self, client: SupervisorClient, index: int) -> None:
        self._client = client
        self._index = index
        self._stall_start: float | None = None
        self._refusal_start: float | None = None

    def reset_stall_timer(self) -> None:
        """Record that the set has a primary."""
        self._stall_start = None

    async def recover_if_needed(self) -> None:
        """Check the peers once, and run a round if one is due.

        Raises:
            ReplicationError: The round failed, or needs a replica that does not answer.
        """
        statuses = await self._client.collect_statuses()
        if not self._is_round_due(statuses):
            return
        self._stall_start = None
        _require_same_version(statuses.values())
        reports = {index: status.report for index, status in statuses.items() if status.report}
        if reports.keys() == statuses.keys():
            self._require_useful_round(reports)
        self._refusal_start = None
        await run_round(self._client, _choose_participants(statuses), self._index, plan_recovery)

    def _require_useful_round(self, reports: Mapping[int, DiskReport]) -> None:
        """Raise the planner's error if inspecting the same disks again would be pointless."""
        self._refusal_start = self._refusal_start or time.monotonic()
        is_due = time.monotonic() - self._refusal_start > _REINSPECTION_INTERVAL_SECONDS
        if not (is_due and any(item.is_damaged and not item.position for item in reports.values())):
            plan_recovery(reports)

    def _is_round_due(self, statuses: Mapping[int, SupervisorStatus]) -> bool:
        is_progressing = any(
            status.is_primary or status.is_round_active or status.phase is Phase.STARTING
            for status in statuses.values()
        )
        can_elect = sum(status.can_elect for status in statuses.values()) >= QUORUM_SIZE
        if is_progressing or not _could_recover(statuses):
            self._stall_start = None
            if is_progressing or can_elect:
                return False
            raise build_missing_replica_error(ALL_INDEXES - statuses.keys())
        if not can_elect:
            return True
        self._stall_start = self._stall_start or time.monotonic()
        return time.monotonic() - self._stall_start > _ELECTION_STALL_SECONDS


def _require_same_version(statuses: Collection[SupervisorStatus]) -> None:
    for status in statuses:
        require_recovery_version(f"replica {status.index}", status.recovery_version)


def _could_recover(statuses: Mapping[int, SupervisorStatus]) -> bool:
    """Avoid stopping a server that could still form a majority with an unreachable peer."""
    if len(statuses) != QUORUM_SIZE:
        return len(statuses) == REPLICA_COUNT
    (missing_index,) = ALL_INDEXES - statuses.keys()
    return all(
        status.phase is Phase.STOPPED or status.excluded_index == missing_index
        for status in statuses.values()
    )


def _choose_participants(statuses: Mapping[int, SupervisorStatus]) -> list[int]:
    """Leave out a replica whose inspection has just failed, as with a full disk."""
    return [
        index
        for index, status in statuses.items()
        if status.round_id is None or status.report is not None
    ]
