"""The rules of a lifetime privacy budget, kept per ingestion batch and purpose.

Batches hold disjoint privacy units, so each has the whole ceiling to itself. A charge:

1. Keeps its purpose within that purpose's share of the batch's `Allocation`.
2. Keeps the batch's total within the ceiling less the reserve, even if another purpose is over
   its share, as after a lower ceiling or a restore. So no allocation can exceed the ceiling.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import get_args

from lattice_exchange.privacy import accounting
from lattice_exchange.privacy.accounting import DEFAULT_DELTA, ZERO_CURVE, Curve
from lattice_exchange.privacy.allocation import DEFAULT_ALLOCATION, Allocation
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import Purpose
from lattice_exchange.protocol.gateway.seller_messages import Spending

PURPOSES: tuple[Purpose, ...] = get_args(Purpose)
MIN_CEILING_EPSILON = 1.0
MAX_CEILING_EPSILON = 50.0


@dataclass(frozen=True)
class PrivacyBudget:
    """A ceiling and what has been charged against it.

    Attributes:
        allocations: By batch ID. Any other batch has `default_allocation`.
    """

    ceiling_epsilon: float
    spending: tuple[Spending, ...] = ()
    allocations: Mapping[int, Allocation] = field(default_factory=dict)
    default_allocation: Allocation = DEFAULT_ALLOCATION

    @cached_property
    def order(self) -> int:
        """The Renyi order at which the ceiling is enforced."""
        return accounting.select_order(self.ceiling_epsilon, DEFAULT_DELTA)

    @cached_property
    def total_rho(self) -> float:
        """The rho of the ceiling, over all purposes."""
        return accounting.compute_total_rho(self.ceiling_epsilon, DEFAULT_DELTA, self.order)

    @cached_property
    def _entries(self) -> dict[tuple[int, Purpose], Spending]:
        return {(entry.batch_id, entry.purpose): entry for entry in self.spending}

    def get_spending(self, batch_id: int, purpose: Purpose) -> Spending:
        """Return what has been charged to one batch for one purpose."""
        return self._entries.get((batch_id, purpose)) or Spending(batch_id, purpose, ZERO_CURVE)

    def get_share_rho(self, batch_id: int, purpose: Purpose) -> float:
        """Return the part of `total_rho` that one batch may spend on `purpose`."""
        return self._get_allocation(batch_id).get_share(purpose) * self.total_rho

    def compute_remaining_rho(self, batch_id: int, purpose: Purpose) -> float:
        """Return the largest rho that `charge_batches` would accept for one batch."""
        spent = self.get_spending(batch_id, purpose).divergences
        share_rho = self.get_share_rho(batch_id, purpose) - accounting.get_rho(spent, self.order)
        reserve_rho = self._get_allocation(batch_id).reserve * self.total_rho
        return max(0.0, min(share_rho, self._compute_unspent_rho(batch_id) - reserve_rho))

    def compute_reserve_rho(self, batch_id: int) -> float:
        """Return what a change of schema would add to the batch's remaining rho."""
        reserve_rho = self._get_allocation(batch_id).reserve * self.total_rho
        return max(0.0, min(reserve_rho, self._compute_unspent_rho(batch_id)))

    def compute_spent_epsilon(self, batch_id: int) -> float:
        """Return the epsilon of all releases about one batch."""
        return accounting.compute_epsilon(self._sum_curves(batch_id), DEFAULT_DELTA)

    def can_afford(self, batch_id: int, purpose: Purpose, cost: Curve) -> bool:
        """Return whether one batch has enough budget left for `cost`."""
        return accounting.get_rho(cost, self.order) <= self.compute_remaining_rho(batch_id, purpose)

    def charge_batches(
        self, costs: Mapping[int, Curve], purpose: Purpose, *, release_count: int = 1
    ) -> "PrivacyBudget":
        """Return the budget after charging each batch its entry in `costs`.

        Raises:
            LatticeError: A batch cannot afford its cost.
        """
        for batch_id, cost in costs.items():
            if not self.can_afford(batch_id, purpose, cost):
                raise LatticeError(
                    ErrorCode.PRIVACY_BUDGET_EXCEEDED,
                    f"batch {batch_id} has rho {self.compute_remaining_rho(batch_id, purpose):.4g} "
                    f"left for {purpose}, and needs {accounting.get_rho(cost, self.order):.4g}",
                )
        return self.add_costs(costs, purpose, release_count=release_count)

    def add_costs(
        self, costs: Mapping[int, Curve], purpose: Purpose, *, release_count: int = 1
    ) -> "PrivacyBudget":
        """Return the budget with `costs` added, whether or not the batches can afford them."""
        entries = dict(self._entries)
        for batch_id, cost in costs.items():
            spent = self.get_spending(batch_id, purpose)
            curve = accounting.add_curves(spent.divergences, cost)
            entries[batch_id, purpose] = Spending(
                batch_id, purpose, curve, spent.release_count + release_count
            )
        return replace(self, spending=tuple(entries[key] for key in sorted(entries)))

    def _get_allocation(self, batch_id: int) -> Allocation:
        return self.allocations.get(batch_id, self.default_allocation)

    def _compute_unspent_rho(self, batch_id: int) -> float:
        return self.total_rho - accounting.get_rho(self._sum_curves(batch_id), self.order)

    def _sum_curves(self, batch_id: int) -> Curve:
        curves = (self.get_spending(batch_id, purpose).divergences for purpose in PURPOSES)
        return accounting.add_curves(*curves)


def merge_spending(first: Iterable[Spending], second: Iterable[Spending]) -> tuple[Spending, ...]:
    """Return the largest amounts for each batch and purpose, in order."""
    entries: dict[tuple[int, Purpose], Spending] = {}
    for entry in (*first, *second):
        key = (entry.batch_id, entry.purpose)
        known = entries.get(key, entry)
        curve = tuple(map(max, zip(known.divergences, entry.divergences, strict=True)))
        entries[key] = Spending(*key, curve, max(known.release_count, entry.release_count))
    return tuple(entries[key] for key in sorted(entries))
