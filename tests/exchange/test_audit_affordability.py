"""A pilot that must be auditable stays so after each erasure that leaves it on sale."""

from dataclasses import replace
from types import SimpleNamespace

from lattice_exchange.exchange.training.pilot_credit import _can_afford_audit
from lattice_exchange.models.network import Architecture
from lattice_exchange.valuation.pilots.planning import PilotCandidate, plan_outcome_pilot
from lattice_exchange.valuation.pilots.shortfall import is_informative
from lattice_exchange.valuation.types import MAX_ERASED_SHARE


def test_auditable_seller_can_afford_its_audit_after_a_small_erasure():
    solo = SimpleNamespace(
        pilot_id="solo", commitment_ids=("table",), architecture=Architecture(64, 128, 8)
    )
    candidates = [PilotCandidate("", "", int(10_000 * 1.05**x), 0.37) for x in range(60)]
    smallest = next(x for x in candidates if _can_afford_audit(x, solo))
    assert smallest != candidates[0]

    erased = replace(smallest, row_count=int((1 - MAX_ERASED_SHARE) * smallest.row_count))

    assert is_informative(plan_outcome_pilot(erased, solo))
