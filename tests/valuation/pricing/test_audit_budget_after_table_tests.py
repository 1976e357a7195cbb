"""Whether a seller that the exchange expects to afford an audit still can after table tests."""

from dataclasses import replace

import pytest

from lattice_exchange.exchange.training import pilot_credit
from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.table_changes import MAX_NOISE_SCALE, compute_test_rho
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.planning import PilotCandidate, plan_outcome_pilot

UNBOUNDED_TESTS = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the margin covers only four table tests"
)


@pytest.mark.parametrize(
    ("test_count", "initial_rho"),
    [(2, 0.017), (4, 0.03), pytest.param(7, 0.045, marks=UNBOUNDED_TESTS)],
)
def test_seller_that_is_not_excused_affords_its_audit_after_table_tests(test_count, initial_rho):
    solo = PilotResult("solo", Architecture(32, 128, 8), ("s",), ("c",), (1.0,), (), ())
    remainder = PilotCandidate("s", "c", row_count=450_000, remaining_rho=initial_rho)
    remaining_rho = remainder.remaining_rho - test_count * compute_test_rho(MAX_NOISE_SCALE)

    is_excused = pilot_credit._count_auditable_generations(remainder, solo) == 0
    plan = plan_outcome_pilot(replace(remainder, remaining_rho=remaining_rho), solo)

    assert is_excused or plan is not None
