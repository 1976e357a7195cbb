"""The listed sellers, and the evidence that concerns more than one of them."""

import statistics
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import get_args

from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.clones import group_clones, is_reference_copy
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.pilots import PilotResult
from lattice_exchange.valuation.profile import PilotCurve, SellerProfile


@dataclass(frozen=True)
class MarketSummary:
    """Relations between sellers.

    Attributes:
        original_ids: For each detected copy, the seller that listed those records first.
        reference_copy_ids: Sellers whose table was made from the public reference set.
        max_reserve_gains: The median gain on the operator's task, by model kind. That task is cut
            from public data, so no seller can raise its reserve above the median by imitating it.
        joint_pilots: Joint pilots, outcome audits and finished training jobs.
    """

    original_ids: dict[str, str]
    reference_copy_ids: frozenset[str]
    max_reserve_gains: dict[ModelKind, float]
    joint_pilots: tuple[PilotCurve, ...]


@dataclass(frozen=True)
class Market:
    """A snapshot of the evidence. `profiles` is keyed by seller ID."""

    profiles: Mapping[str, SellerProfile]
    summary: MarketSummary

    def get_reserve_gain(self, seller_id: str, kind: ModelKind) -> float:
        """Return the gain that sets the reserve price of `seller_id` for a model of `kind`."""
        operator_gain = self.profiles[seller_id].operator_gains[kind]
        return min(operator_gain, self.summary.max_reserve_gains[kind])


def build_market(
    context: MarketContext,
    profiles: Mapping[str, SellerProfile] | Iterable[SellerProfile],
    joint_pilots: Sequence[PilotResult],
) -> Market:
    """Detect copies among `profiles` and decode the pilots that are evidence."""
    listed = list(profiles.values() if isinstance(profiles, Mapping) else profiles)
    summary = MarketSummary(
        original_ids=group_clones(listed),
        reference_copy_ids=frozenset(
            profile.seller_id
            for profile in listed
            if is_reference_copy(profile, context.reference_table_moments)
        ),
        max_reserve_gains={
            kind: statistics.median([p.operator_gains[kind] for p in listed] or [0.0])
            for kind in get_args(ModelKind)
        },
        joint_pilots=tuple(
            PilotCurve.from_result(result) for result in joint_pilots if result.checkpoints
        ),
    )
    return Market({profile.seller_id: profile for profile in listed}, summary)
