"""The listed sellers, and the evidence that concerns more than one of them."""

import statistics
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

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
        max_reserve_gain: The median gain on the operator's task. That task is cut from public
            data, so no seller can raise its reserve above the median by imitating it.
        joint_pilots: Joint pilots, outcome audits and finished training jobs.
    """

    original_ids: dict[str, str]
    reference_copy_ids: frozenset[str]
    max_reserve_gain: float
    joint_pilots: tuple[PilotCurve, ...]


@dataclass(frozen=True)
class Market:
    """A snapshot of the evidence. `profiles` is keyed by seller ID."""

    profiles: Mapping[str, SellerProfile]
    summary: MarketSummary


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
        max_reserve_gain=statistics.median([p.operator_gain for p in listed] or [0.0]),
        joint_pilots=tuple(
            PilotCurve.from_result(result) for result in joint_pilots if result.checkpoints
        ),
    )
    return Market({profile.seller_id: profile for profile in listed}, summary)
