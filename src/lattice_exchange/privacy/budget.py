"""The rules of a lifetime privacy budget, kept per ingestion batch and purpose.

Batches hold disjoint privacy units, so each has the whole ceiling to itself.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import get_args

from lattice_exchange.privacy import accounting
from lattice_exchange.privacy.accounting import DEFAULT_DELTA, ZERO_CURVE, Curve
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_messages import Purpose, Spending

PURPOSES: tuple[Purpose, ...] = get_args(Purpose)
SHARES: dict[Purpose, float] = {"sketch": 0.33, "pilot": 0.52, "training": 0.15}
MIN_CEILING_EPSILON = 1.0
MAX_CEILING_EPSILON = 50.0


@dataclass(frozen=True)
class PrivacyBudget:
    """A ceiling and what has been charged against it."""

    ceiling_epsilon: float
    spending: tuple[Spending, ...] = ()

    @property
    def order(self) -> int:
        """The Renyi order at which the ceiling is enforced."""
        return accounting.select_order(self.ceiling_epsilon, DEFAULT_DELTA)

    def get_spending(self, batch_id: int, purpose: Purpose) -> Spending:
        """Return what has been charged to one batch for one purpose."""
        for entry in self.spending:
            if (entry.batch_id, entry.purpose) == (batch_id, purpose):
                return entry
        return Spending(batch_id, purpose, ZERO_CURVE)

    def compute_remaining_rho(self, batch_id: int, purpose: Purpose) -> float:
        """Return the largest rho that `charge_batch` would accept for one batch."""
        order = self.order
        total_rho = accounting.compute_total_rho(self.ceiling_epsilon, DEFAULT_DELTA, order)
        purpose_rho = accounting.get_rho(self.get_spending(batch_id, purpose).divergences, order)
        # After the ceiling was lowered, another purpose may have exceeded its share.
        batch_rho = accounting.get_rho(self._sum_curves(batch_id), order)
        return max(0.0, min(SHARES[purpose] * total_rho - purpose_rho, total_rho - batch_rho))

    def compute_spent_epsilon(self, batch_id: int) -> float:
        """Return the epsilon of all releases about one batch."""
        return accounting.compute_epsilon(self._sum_curves(batch_id), DEFAULT_DELTA)

    def can_afford(self, batch_id: int, purpose: Purpose, cost: Curve) -> bool:
        """Return whether one batch has enough budget left for `cost`."""
        return accounting.get_rho(cost, self.order) <= self.compute_remaining_rho(batch_id, purpose)

    def charge_batch(
        self, batch_id: int, purpose: Purpose, cost: Curve, *, release_count: int = 1
    ) -> "PrivacyBudget":
        """Return the budget after charging `cost` to one batch.

        Raises:
            LatticeError: The batch cannot afford `cost`.
        """
        if not self.can_afford(batch_id, purpose, cost):
            raise LatticeError(
                ErrorCode.PRIVACY_BUDGET_EXCEEDED,
                f"batch {batch_id} has rho {self.compute_remaining_rho(batch_id, purpose):.4g} "
                f"left for {purpose}, and needs {accounting.get_rho(cost, self.order):.4g}",
            )
        return self.add_cost(batch_id, purpose, cost, release_count=release_count)

    def add_cost(
        self, batch_id: int, purpose: Purpose, cost: Curve, *, release_count: int = 1
    ) -> "PrivacyBudget":
        """Return the budget with `cost` added to one batch, whether or not it can afford it."""
        spent = self.get_spending(batch_id, purpose)
        curve = accounting.add_curves(spent.divergences, cost)
        entry = Spending(batch_id, purpose, curve, spent.release_count + release_count)
        return replace(self, spending=merge_spending(self.spending, [entry]))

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
