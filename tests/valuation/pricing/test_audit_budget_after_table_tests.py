"""Whether a seller that the exchange expects to afford an audit still can after table tests."""

from dataclasses import replace

import pytest

from lattice_exchange.exchange.training import pilot_credit
from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.table_changes import MAX_NOISE_SCALE, compute_test_rho
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.planning import PilotCandidate, plan_outcome_pilot


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the margin omits the cost of table tests"
)
def test_seller_that_is_not_excused_affords_its_audit_after_two_table_tests():
    solo = PilotResult("solo", Architecture(32, 128, 8), ("s",), ("c",), (1.0,), (), ())
    remainder = PilotCandidate("s", "c", row_count=450_000, remaining_rho=0.017)
    remaining_rho = remainder.remaining_rho - 2 * compute_test_rho(MAX_NOISE_SCALE)

    is_excused = pilot_credit._count_auditable_generations(remainder, solo) == 0
    plan = plan_outcome_pilot(replace(remainder, remaining_rho=remaining_rho), solo)

    assert is_excused or plan is not None
