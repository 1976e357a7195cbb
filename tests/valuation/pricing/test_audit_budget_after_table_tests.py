"""Whether a seller that the exchange expects to afford an audit still can after table tests."""

from dataclasses import replace

import pytest

from lattice_exchange.exchange.training import pilot_credit
from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.table_changes import (
    MAX_NOISE_SCALE,
    MAX_PILOT_TEST_COUNT,
    compute_test_rho,
)
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.planning import (
    MIN_GENERATION_REMAINDER,
    PilotCandidate,
    plan_outcome_pilot,
)


@pytest.mark.parametrize("initial_rho", [0.017, 0.03, 0.045, 0.12, 0.37])
def test_seller_that_is_not_excused_affords_its_audit_after_table_tests(initial_rho):
    solo = PilotResult("solo", Architecture(32, 128, 8), ("s",), ("c",), (1.0,), (), ())
    remainder = PilotCandidate("s", "c", row_count=450_000, remaining_rho=initial_rho)
    remaining_rho = remainder.remaining_rho

    for _ in range(pilot_credit._count_auditable_generations(remainder, solo)):
        remaining_rho -= MAX_PILOT_TEST_COUNT * compute_test_rho(MAX_NOISE_SCALE)
        assert plan_outcome_pilot(replace(remainder, remaining_rho=remaining_rho), solo)
        remaining_rho *= MIN_GENERATION_REMAINDER
