"""Decides which replicas may start when there is no primary. It does no I/O.

An acknowledged write is on two disks, and at most one disk is old, empty or damaged. A plan
starts two replicas, of which the first holds every acknowledged write. Neither can win an election
without the other's vote, and the first votes only for a log that is as complete as its own.
"""

from collections.abc import Collection, Mapping

from lattice_exchange.store.mongodb_client import QUORUM_SIZE, REPLICA_COUNT
from lattice_exchange.store.replication.messages import (
    DiskReport,
    Position,
    RecoveryPlan,
    ReplicationError,
)

ALL_INDEXES = frozenset(range(REPLICA_COUNT))

_BEFORE_ANY_POSITION = Position(-2, 0, 0)


def plan_recovery(
    reports: Mapping[int, DiskReport], *, accepts_data_loss: bool = False
) -> RecoveryPlan:
    """Choose the replicas to start, from the reports of replicas that are all stopped.

    Raises:
        ReplicationError: The reports cannot prove that some disk has every acknowledged write.
    """
    if len({report.replica_set_id for report in reports.values()} - {None}) > 1:
        raise ReplicationError("the disks belong to different replica sets")
    ranking = sorted(
        reports, key=lambda index: reports[index].position or _BEFORE_ANY_POSITION, reverse=True
    )
    for excluded_index in ALL_INDEXES:
        pair = tuple(index for index in ranking if index != excluded_index)
        # One of the two disks is intact, so the exclusion still holds and that disk is complete.
        if [reports[index].excluded_index for index in pair] == [excluded_index] * QUORUM_SIZE:
            return RecoveryPlan(pair, keeps_exclusion=True)
    if missing_indexes := ALL_INDEXES - reports.keys():
        raise build_missing_replica_error(missing_indexes)
    _require_enough_disks(reports, reports[ranking[0]], accepts_data_loss)
    return _plan_from_ranking(reports, ranking)


def build_missing_replica_error(missing_indexes: Collection[int]) -> ReplicationError:
    """Return the status of a set that cannot recover without `missing_indexes`."""
    return ReplicationError(
        f"waiting for replicas {sorted(missing_indexes)}, which may hold the only intact "
        "copy of an acknowledged write; if one is lost, run an empty replacement for it"
    )


def plan_initialization(reports: Mapping[int, DiskReport]) -> RecoveryPlan:
    """Create a new replica set, which requires three empty disks."""
    if reports.keys() != ALL_INDEXES or any(report.position for report in reports.values()):
        raise ReplicationError("initialization requires three running supervisors without data")
    return RecoveryPlan(tuple(sorted(ALL_INDEXES)), is_initialization=True)


def _require_enough_disks(
    reports: Mapping[int, DiskReport], best_report: DiskReport, accepts_data_loss: bool
) -> None:
    if best_report.position is None:
        raise ReplicationError("no replica has data; for a new set, run `lattice replica init`")
    empty_indexes = {index for index, report in reports.items() if report.position is None}
    if len(empty_indexes - {best_report.excluded_index}) > 1 and not accepts_data_loss:
        raise ReplicationError(
            f"replicas {sorted(empty_indexes)} both lost their data, so acknowledged writes may "
            "be gone; to continue from the third, run `lattice replica force-recovery`"
        )


def _plan_from_ranking(reports: Mapping[int, DiskReport], ranking: list[int]) -> RecoveryPlan:
    pair = tuple(ranking[:QUORUM_SIZE])
    can_elect = all(
        reports[index].voter_indexes.issuperset(pair) for index in pair if reports[index].position
    )
    newest_version = max(report.config_version for report in reports.values())
    return RecoveryPlan(pair, forced_config_version=None if can_elect else newest_version)
