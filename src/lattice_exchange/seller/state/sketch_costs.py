"""What each release of an enrollment costs a unit of at most `records_per_unit` records."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache

from lattice_exchange.audit.enrollment_proof.verdict import compute_verdict_curve
from lattice_exchange.audit.parameters import COUNT_RHO_SHARE, ERASURE_RHO_SHARE
from lattice_exchange.privacy.accounting import Curve, add_curves, compute_gaussian_curve
from lattice_exchange.privacy.sketch_budget import ROW_COUNT_RHO, UNIT_SIZE_RHO
from lattice_exchange.seller.state.documents import Batch


@dataclass(frozen=True)
class SketchCosts:
    """The costs of a segment's class counts, duplicate verdict, moments and erased counts."""

    counts: Curve
    verdict: Curve
    moments: Curve
    erasures: Curve

    @property
    def answer(self) -> Curve:
        """The cost of a verdict that passes, with its moments and all later erasures."""
        return add_curves(self.verdict, self.moments, self.erasures)


@cache
def compute_sketch_costs(rho: float, records_per_unit: int) -> SketchCosts:
    """Return the costs of a sketch whose header has `rho`. A unit of k records bears k^2 rho."""
    unit_rho = rho * records_per_unit**2
    count_rho = float(COUNT_RHO_SHARE) * unit_rho
    return SketchCosts(
        compute_gaussian_curve(count_rho),
        compute_verdict_curve(unit_rho),
        compute_gaussian_curve(unit_rho - count_rho),
        compute_gaussian_curve(float(ERASURE_RHO_SHARE) * unit_rho),
    )


def compute_size_cost(records_per_unit: int, *, has_patients: bool = False) -> Curve:
    """Return the cost of a `NoisySize`. With one record in a unit, its two counts are one draw."""
    squared_sensitivity = 1 if records_per_unit == 1 else 1 + records_per_unit**2
    return compute_gaussian_curve(
        squared_sensitivity * ROW_COUNT_RHO + has_patients * UNIT_SIZE_RHO
    )


def compute_unit_limits(batches: Iterable[Batch]) -> dict[int, int]:
    """Return `records_per_unit` by batch. A batch may hold patients of every earlier one."""
    limits, limit = {}, 1
    for batch in batches:
        if not batch.is_withdrawn:
            limit = max(limit, batch.max_records_per_patient or 1)
        limits[batch.batch_id] = limit
    return limits
