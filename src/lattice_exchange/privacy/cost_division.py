"""How batches with unequal budgets pay for one training session.

A row whose contribution is multiplied by `w <= 1` has the noise multiplier `sigma / w`. The Renyi
divergence of a sampled Gaussian is convex in `1 / sigma**2` and zero at zero, so that row pays at
most `w**2` times the session's cost. Each batch pays the same share of what it has left.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple, Self

from lattice_exchange.privacy.budget import PrivacyBudget
from lattice_exchange.protocol.gateway.message_types import TrainingPurpose

# Keeps the rounded product of a share and a cost within a batch's remainder.
_ROUNDING_MARGIN = 1 - 1e-12
# At the default ceiling, the first generation has rho 0.40 and 0.16.
_PILOT_SHARE, _MIXTURE_SHARE = 0.602, 0.238
# Beyond this many units, the pilots' share falls by this power (journal/pilot-budget.md).
_MAX_FULL_SHARE_UNIT_COUNT, _SIZE_EXPONENT = 200_000, 0.75


class GenerationShares(NamedTuple):
    """The shares of the remaining pilot budget that one generation's releases may cost."""

    pilots: float
    mixture: float


def divide_generation_budget(unit_count: int = 0, mean_row_weight: float = 1.0) -> GenerationShares:
    """Return the shares for a listing of `unit_count` units. The defaults give the largest.

    After a small append, the new rows keep more of their budget for the next generations.
    """
    size_factor = max(unit_count / _MAX_FULL_SHARE_UNIT_COUNT, 1) ** -_SIZE_EXPONENT
    append_factor = math.sqrt(mean_row_weight)
    return GenerationShares(
        _PILOT_SHARE * size_factor * append_factor, _MIXTURE_SHARE * append_factor
    )


@dataclass(frozen=True)
class CostDivision:
    """The batches that can take part in a session.

    Attributes:
        max_rho: The most that the session may cost.
        cost_shares: The share of that cost that each batch pays. An exhausted batch is absent.
        mean_row_weight: The mean square root of the shares, over the units of all batches.
    """

    max_rho: float
    cost_shares: dict[int, float]
    mean_row_weight: float

    @classmethod
    def from_budget(
        cls, budget: PrivacyBudget, purpose: TrainingPurpose, unit_counts: Mapping[int, int]
    ) -> Self:
        """Divide a cost among the batches that have these noisy `unit_counts`."""
        remaining = {key: budget.compute_remaining_rho(key, purpose) for key in unit_counts}
        max_rho = max(remaining.values())
        shares = {
            key: 1.0 if rho == max_rho else _ROUNDING_MARGIN * rho / max_rho
            for key, rho in remaining.items()
            if rho > 0
        }
        weighted_count = sum(unit_counts[key] * math.sqrt(share) for key, share in shares.items())
        return cls(max_rho, shares, weighted_count / max(sum(unit_counts.values()), 1))
