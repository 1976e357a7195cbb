"""Decides which replicas may start when there is no primary. It does no I/O.

An acknowledged write is on two disks, and at most one disk is old, empty or damaged. A plan
starts two replicas, of which the first, the source, holds every acknowledged write. Both store a
`Fence` before they start, so the third replica can neither get their votes nor change their
configuration. Neither can win an election without the other's vote, and the source votes only for
a log that is as complete as its own.
"""

from collections.abc import Collection, Mapping

from lattice_exchange.store.mongodb_store.client import QUORUM_SIZE, REPLICA_COUNT
from lattice_exchange.store.replication.messages import (
    DiskReport,
    Fence,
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
    for excluded_index in ALL_INDEXES:
        pair = {index: report for index, report in reports.items() if index != excluded_index}
        # One of the two disks is intact, so the exclusion still holds and that disk is complete.
        if [report.excluded_index for report in pair.values()] == [excluded_index] * QUORUM_SIZE:
            return _build_plan(pair, _build_fence(reports.values()), keeps_exclusion=True)
    if missing_indexes := ALL_INDEXES - reports.keys():
        raise build_missing_replica_error(missing_indexes)
    _require_enough_disks(reports, accepts_data_loss)
    return _build_plan(reports, _build_fence(reports.values()), keeps_exclusion=False)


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
    return RecoveryPlan(tuple(sorted(ALL_INDEXES)))


def _get_position(report: DiskReport) -> Position:
    return report.position or _BEFORE_ANY_POSITION


def _require_enough_disks(reports: Mapping[int, DiskReport], accepts_data_loss: bool) -> None:
    best_report = max(reports.values(), key=_get_position)
    if best_report.position is None:
        raise ReplicationError("no replica has data; for a new set, run `lattice replica init`")
    empty_indexes = {index for index, report in reports.items() if report.position is None}
    if len(empty_indexes - {best_report.excluded_index}) > 1 and not accepts_data_loss:
        raise ReplicationError(
            f"replicas {sorted(empty_indexes)} both lost their data, so acknowledged writes may "
            "be gone; to continue from the third, run `lattice replica force-recovery`"
        )


def _build_fence(reports: Collection[DiskReport]) -> Fence:
    return Fence(
        replica_set_id=next(report.replica_set_id for report in reports if report.position),
        config_version=max(report.config_version for report in reports) + 1,
        config_term=max(report.config_term for report in reports),
        vote_term=max(max(report.vote_term, report.config_term) for report in reports),
    )


def _build_plan(
    candidates: Mapping[int, DiskReport], fence: Fence, *, keeps_exclusion: bool
) -> RecoveryPlan:
    source_index = _choose_source(candidates)
    starter_indexes = (source_index, _choose_partner(candidates, source_index))
    return RecoveryPlan(starter_indexes, fence, candidates[source_index].position, keeps_exclusion)


def _choose_source(candidates: Mapping[int, DiskReport]) -> int:
    """Return the longest log, leaving out a provably damaged disk if it is the only bad one.

    Crashes alone are no proof: those files may be intact, and another disk old.
    """
    indexes = [
        index for index, item in candidates.items() if item.position and not item.has_read_error
    ]
    if len(indexes) < len(candidates) - 1:
        indexes = list(candidates)
    return max(indexes, key=lambda index: _get_position(candidates[index]))


def _choose_partner(candidates: Mapping[int, DiskReport], source_index: int) -> int:
    """Return the replica that is likeliest to elect the source soon. Every choice is safe."""
    source = candidates[source_index]

    def rank_partner(index: int) -> tuple[bool, bool, bool, bool, Position]:
        report = candidates[index]
        return (
            index not in source.unreachable_indexes
            and source_index not in report.unreachable_indexes,
            index != source.failed_partner_index,
            # A copy empties this disk, which must not add to another empty one.
            not report.is_too_stale,
            not report.is_damaged,
            _get_position(report),
        )

    return max(sorted(candidates.keys() - {source_index}), key=rank_partner)
