"""The product's planner inside `testing.recovery_model`."""

import pytest

from testing.recovery_model import Bounds, list_initial_states, sample_walks, search_states
from testing.spool_model import find_violations

ONE_ROUND = Bounds(election_count=1, reconfiguration_count=1)


def search_after_exclusion(bounds):
    """Start with an intact primary, and a copy of its peer's disk from an earlier exclusion."""
    return search_states([next(state for state in list_initial_states(bounds) if state.snapshot)])


def test_no_state_of_one_round_breaks_an_invariant():
    state_count, trace = search_after_exclusion(ONE_ROUND)

    assert trace == []
    assert state_count > 1000


def test_no_path_of_many_rounds_and_disk_faults_breaks_an_invariant():
    bounds = Bounds(election_count=30, reconfiguration_count=60, fault_count=9)

    assert sample_walks(bounds, walk_count=150, seed=0)[1] == []


@pytest.mark.parametrize(
    ("safeguard", "expected_violation"),
    [("stores_fence", "durability"), ("awaits_catch_up", "read_quorum")],
)
def test_each_safeguard_is_necessary(safeguard, expected_violation):
    _, trace = search_after_exclusion(ONE_ROUND._replace(**{safeguard: False}))

    assert trace[-1] == expected_violation


def test_spooled_row_survives_every_round_only_if_a_quarantine_retains_it():
    assert find_violations(retains_rows=True) == set()
    assert "durability" in find_violations(retains_rows=False)
