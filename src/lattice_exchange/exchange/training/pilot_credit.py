"""What the exchange credits a solo pilot with.

A plan must fit the budget and the number of patients that the seller reports, and neither is
proven. Prices therefore read the size that the audited sketch implies, and not that of the plan.
"""

from dataclasses import replace

import msgspec

from lattice_exchange.audit.release import ListingSketch
from lattice_exchange.models.network import Architecture
from lattice_exchange.privacy.accounting import DEFAULT_EPSILON
from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION
from lattice_exchange.privacy.budget import PrivacyBudget
from lattice_exchange.privacy.cost_division import divide_generation_budget
from lattice_exchange.privacy.sketch_budget import MAX_SKETCH_SHARE, get_published_rho
from lattice_exchange.privacy.table_changes import (
    MAX_NOISE_SCALE,
    MAX_PILOT_TEST_COUNT,
    compute_test_rho,
)
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, PilotResult, compute_round_size
from lattice_exchange.valuation.pilots.planning import (
    MIN_GENERATION_REMAINDER,
    PilotCandidate,
    compute_outcome_share,
    plan_outcome_pilot,
    plan_solo_pilots,
)
from lattice_exchange.valuation.pilots.shortfall import is_informative
from lattice_exchange.valuation.types import MAX_ERASED_SHARE

# The credited size is below the noisy one that chose the sketch's rho, which may be one step lower.
_RHO_STEP_FACTOR = 2.1
# An audit of the other kind of model, or an interrupted one, may have come first.
_AUDIT_BUDGET_MARGIN = 0.75
# The tests of a changed table have a fixed cost, which a relative margin does not cover.
_TABLE_TEST_MARGIN_RHO = MAX_PILOT_TEST_COUNT * compute_test_rho(MAX_NOISE_SCALE)
# A pilot of release 0.3.0 was credited without a mixture's cost, so that must fit in the margin.
_UNPLANNED_MIXTURE_SHARE = 0.12


def credit_pilot(
    result: PilotResult,
    round_count: int,
    sketch: ListingSketch,
    remainder: PilotCandidate | None,
    *,
    earlier_generation_count: int = 0,
    is_revised: bool = False,
) -> PilotResult:
    """Return the solo pilot `result` with its credited sizes, and how long it must be auditable.

    Args:
        round_count: The rounds of training that it has completed.
        remainder: The seller's budget after this generation of pilots, as the exchange planned it.
        earlier_generation_count: The generations that the seller has paid for, on any segments.
        is_revised: The seller has published a revision, so it may have fewer units than sketched.
    """
    row_count = sketch.credited_row_count
    sketch_rho = max(segment.header.rho for segment in sketch.segments)
    budget_share = min(1.0, _RHO_STEP_FACTOR * sketch_rho / get_published_rho(row_count))
    default_rho = DEFAULT_ALLOCATION.pilot * PrivacyBudget(DEFAULT_EPSILON).total_rho
    audited = PilotCandidate("", "", row_count, budget_share * default_rho)
    linear = msgspec.structs.replace(result.architecture, hidden_units=0)
    sizes = [
        round_count * compute_round_size(plan, list(plan.participants))
        for plan in plan_solo_pilots(audited, linear)
        if plan.architecture == result.architecture
    ]
    remainders = [] if remainder is None else [remainder]
    for segment in sketch.segments:
        erased_count = sum(sketch.erased_counts.get(segment.commitment_id, ()))
        count = segment.header.credited_row_count - erased_count
        if count > 0 and not is_revised:
            # The latest segment shows a ceiling that was lowered before an append.
            rho = min(segment.header.rho, sketch.segments[-1].header.rho)
            remainders.append(
                _compute_least_remainder(count, rho, linear, earlier_generation_count)
            )
    return msgspec.structs.replace(
        result,
        row_count=row_count,
        credited_size=max(sizes, default=1.0),
        auditable_generation_count=max(
            (_count_auditable_generations(candidate, result) for candidate in remainders), default=0
        ),
    )


def subtract_costs(candidate: PilotCandidate, plans: list[PilotPlan]) -> PilotCandidate:
    """Return `candidate` after it has paid for its solo `plans` and their mixture."""
    cost = sum(plan.participants[0].rho for plan in plans) + plan_mixture_rho(candidate)
    return replace(candidate, remaining_rho=candidate.remaining_rho - cost)


def plan_mixture_rho(candidate: PilotCandidate) -> float:
    """Return the cost of the mixture of a generation whose pilots are planned for `candidate`."""
    shares = divide_generation_budget(candidate.row_count, candidate.mean_row_weight)
    return shares.mixture * candidate.remaining_rho


def select_mixture_rho(solo: PilotResult, remaining_rho: float) -> float:
    """Return the cost of the mixture of `solo`: the planned one, unless the budget has fallen."""
    if not solo.mixture_rho:
        return _UNPLANNED_MIXTURE_SHARE * remaining_rho
    shares = divide_generation_budget()
    return min(solo.mixture_rho, remaining_rho * shares.mixture / (1 - shares.pilots))


def _compute_least_remainder(
    row_count: int, sketch_rho: float, linear: Architecture, earlier_generation_count: int
) -> PilotCandidate:
    """Return the budget that one segment's rows have left at least, whatever the seller reports.

    Its clinic could pay for its sketch. With k records a patient, it has k times fewer units and
    k**2 times that budget. Other segments only add to an audit's effective size.
    """
    min_rho = sketch_rho * DEFAULT_ALLOCATION.pilot / (MAX_SKETCH_SHARE * DEFAULT_ALLOCATION.sketch)
    for _ in range(earlier_generation_count):
        min_rho = _subtract_generation(min_rho)
    least = PilotCandidate("", "", row_count, min_rho)
    return subtract_costs(least, plan_solo_pilots(least, linear))


def _subtract_generation(remaining_rho: float) -> float:
    """Return the least budget that remains after table tests and one more generation."""
    return MIN_GENERATION_REMAINDER * max(remaining_rho - _TABLE_TEST_MARGIN_RHO, 0.0)


def _count_auditable_generations(remainder: PilotCandidate, solo: PilotResult) -> int:
    generation_count, remaining_rho = 0, remainder.remaining_rho
    while _can_afford_audit(replace(remainder, remaining_rho=remaining_rho), solo):
        generation_count += 1
        remaining_rho = _subtract_generation(remaining_rho)
    return generation_count


def _can_afford_audit(candidate: PilotCandidate, solo: PilotResult) -> bool:
    remaining_rho = candidate.remaining_rho - _TABLE_TEST_MARGIN_RHO
    remaining_rho *= min(_AUDIT_BUDGET_MARGIN, 1 - compute_outcome_share(remaining_rho))
    # The pilot stays on sale after an erasure of this share.
    row_count = int((1 - MAX_ERASED_SHARE) * candidate.row_count)
    plan = plan_outcome_pilot(
        replace(candidate, remaining_rho=remaining_rho, row_count=row_count), solo
    )
    return plan is not None and is_informative(plan)
