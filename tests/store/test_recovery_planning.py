import itertools

import pytest
from msgspec.structs import replace

from lattice_exchange.store.replication.messages import DiskReport, Position, ReplicationError
from lattice_exchange.store.replication.planning import plan_initialization, plan_recovery

EMPTY = DiskReport()


def build_report(seconds, *, term=1, excluded_index=None, replica_set_id="set", version=1):
    position = Position(term, seconds, 0)
    return DiskReport(position, replica_set_id, version, excluded_index)


def test_first_starter_has_acknowledged_write_after_any_one_disk_fault():
    old_disks = [EMPTY, *[build_report(1, excluded_index=index) for index in (None, 0, 1, 2)]]
    for (intact_index, corrupted_index, lagging_index), old_disk in itertools.product(
        itertools.permutations(range(3)), old_disks
    ):
        reports = {
            intact_index: build_report(9),
            corrupted_index: old_disk,
            lagging_index: build_report(5),
        }
        assert plan_recovery(reports).starter_indexes[0] == intact_index


def test_higher_term_outranks_later_timestamp():
    reports = {0: build_report(9), 1: build_report(5, term=2), 2: build_report(4, term=2)}
    assert plan_recovery(reports).starter_indexes == (1, 2)


@pytest.mark.parametrize("second", [EMPTY, build_report(9), build_report(9, excluded_index=0)])
def test_two_replicas_wait_unless_both_certify_exclusion(second):
    with pytest.raises(ReplicationError, match=r"waiting for replicas \[2\]"):
        plan_recovery({0: build_report(9, excluded_index=2), 1: second})


def test_two_replicas_recover_without_excluded_one():
    plan = plan_recovery(
        {0: build_report(5, excluded_index=2), 1: build_report(9, excluded_index=2)}
    )
    assert (plan.starter_indexes, plan.keeps_exclusion) == ((1, 0), True)


def test_starter_without_vote_forces_config_and_revokes_exclusions():
    reports = {
        0: build_report(1, version=3),
        1: build_report(8, excluded_index=2, version=7),
        2: build_report(9, version=9),
    }
    plan = plan_recovery(reports)
    assert (plan.starter_indexes, plan.fence.config_version) == ((2, 1), 10)
    assert not plan.keeps_exclusion


def test_two_empty_disks_need_operator():
    reports = {0: EMPTY, 1: build_report(9), 2: EMPTY}
    with pytest.raises(ReplicationError, match="force-recovery"):
        plan_recovery(reports)
    assert plan_recovery(reports, accepts_data_loss=True).starter_indexes[0] == 1


def test_three_empty_disks_never_become_new_set():
    with pytest.raises(ReplicationError, match="no replica has data"):
        plan_recovery(dict.fromkeys(range(3), EMPTY), accepts_data_loss=True)


def test_initialization_refuses_existing_data():
    with pytest.raises(ReplicationError, match="without data"):
        plan_initialization({0: EMPTY, 1: EMPTY, 2: build_report(1)})


def test_disk_of_another_set_is_refused():
    reports = {0: build_report(1), 1: build_report(1), 2: build_report(9, replica_set_id="other")}
    with pytest.raises(ReplicationError, match="different replica sets"):
        plan_recovery(reports)


def test_longest_log_stays_the_source_after_crashes_without_a_read_error():
    """The other disk may be an old one."""
    crashed = replace(build_report(9, excluded_index=2), is_damaged=True)

    assert plan_recovery({0: build_report(1, excluded_index=2), 1: crashed}).starter_indexes == (
        1,
        0,
    )


def test_damaged_disk_is_the_source_only_if_another_disk_is_bad_too():
    damaged = replace(build_report(9), is_damaged=True, has_read_error=True)

    assert plan_recovery({0: damaged, 1: build_report(7), 2: build_report(8)}).starter_indexes == (
        2,
        1,
    )
    assert plan_recovery({0: damaged, 1: build_report(7), 2: EMPTY}).starter_indexes == (0, 1)


@pytest.mark.parametrize(
    "fields", [{"failed_partner_index": 1}, {"unreachable_indexes": frozenset({1})}]
)
def test_source_gets_the_other_partner_if_one_cannot_elect_it(fields):
    reports = {0: replace(build_report(9), **fields), 1: build_report(9), 2: build_report(1)}

    assert plan_recovery(reports).starter_indexes == (0, 2)


def test_fence_covers_the_term_that_only_the_third_replica_has_voted_in():
    reports = {0: build_report(9), 1: build_report(9), 2: replace(build_report(1), vote_term=7)}

    assert plan_recovery(reports).fence.vote_term == 7
