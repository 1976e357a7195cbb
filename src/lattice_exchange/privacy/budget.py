"""The rules of a lifetime privacy budget, kept per ingestion batch and purpose.

Batches hold disjoint privacy units, so each has the whole ceiling to itself.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from functools import cached_property
from typing import get_args

from lattice_exchange.privacy import accounting
from lattice_exchange.privacy.accounting import DEFAULT_DELTA, ZERO_CURVE, Curve
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import Purpose
from lattice_exchange.protocol.gateway.seller_messages import Spending

PURPOSES: tuple[Purpose, ...] = get_args(Purpose)
SHARES: dict[Purpose, float] = {"sketch": 0.22, "pilot": 0.63, "training": 0.15}
FIRST_RELEASE_SHARES: dict[Purpose, float] = {"sketch": 0.33, "pilot": 0.52, "training": 0.15}
MIN_CEILING_EPSILON = 1.0
MAX_CEILING_EPSILON = 50.0


@dataclass(frozen=True)
class PrivacyBudget:
    """A ceiling and what has been charged against it.

    Attributes:
        first_release_batch_ids: The batches that keep `FIRST_RELEASE_SHARES`.
    """

    ceiling_epsilon: float
    spending: tuple[Spending, ...] = ()
    first_release_batch_ids: frozenset[int] = frozenset()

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
        shares = FIRST_RELEASE_SHARES if batch_id in self.first_release_batch_ids else SHARES
        return shares[purpose] * self.total_rho

    def compute_remaining_rho(self, batch_id: int, purpose: Purpose) -> float:
        """Return the largest rho that `charge_batches` would accept for one batch."""
        order, total_rho = self.order, self.total_rho
        purpose_rho = accounting.get_rho(self.get_spending(batch_id, purpose).divergences, order)
        # After the ceiling was lowered, another purpose may have exceeded its share.
        batch_rho = accounting.get_rho(self._sum_curves(batch_id), order)
        share_rho = self.get_share_rho(batch_id, purpose)
        return max(0.0, min(share_rho - purpose_rho, total_rho - batch_rho))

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
