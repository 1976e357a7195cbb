"""The priced mixes from which a price curve, and a quote with requirements or a budget, select.

They depend on no target, minimum gain or budget, and each is the offer of a quote that names its
sellers. Varying a requirement therefore reveals only the figures of such quotes.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import astuple, dataclass, replace
from itertools import chain, combinations, zip_longest

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.breakdown import Breakdown
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.candidates import (
    MAX_ENUMERATED_SELLER_COUNT,
    iterate_candidates,
)
from lattice_exchange.valuation.pricing.credit import compute_price
from lattice_exchange.valuation.pricing.offers import OfferBuilder, build_cache_key
from lattice_exchange.valuation.pricing.requirements import (
    ReleasedFigures,
    compute_released_figures,
)
from lattice_exchange.valuation.pricing.search import estimate_selection_bias
from lattice_exchange.valuation.types import ValuationLine

_LEADER_COUNT, _WEAKER_COUNT, _CREDITED_COUNT = 12, 12, 8
_BEAM_WIDTH = 3
_EXTENSION_ROUND_COUNT, _EXTENSION_COUNT = 3, 3
_NEIGHBOR_ROUND_COUNT, _NEIGHBOR_COUNT = 8, 24
# With up to this many validation rows times classes, this many sellers are still enumerated.
_MAX_SMALL_LOGIT_COUNT, _MAX_SMALL_TASK_SELLER_COUNT = 50_000, 8

SellerSet = frozenset[str]


@dataclass(frozen=True)
class CandidateMix:
    """An offer. `lines` have the list amounts, and `price_cents` is after credit.

    Attributes:
        row_values: The delivered model's score on each validation row.
    """

    shares: dict[str, float]
    lines: tuple[ValuationLine, ...]
    price_cents: int
    figures: ReleasedFigures
    row_values: FloatArray

    def get_sort_key(self) -> tuple[float, int, int]:
        """Order by the highest score, then the lowest price, then the fewest lines."""
        return -self.figures.score, self.price_cents, len(self.lines)


def estimate_mix_bias(
    mix: CandidateMix, mixes: Iterable[CandidateMix], row_weights: FloatArray
) -> float:
    """Return the selection bias of `mix` among those `mixes` that cost no more.

    The compared mixes follow from `mix` alone, so no requirement or budget changes its intervals.
    """
    cheaper = (x.row_values for x in mixes if x.price_cents <= mix.price_cents)
    return estimate_selection_bias(np.array([mix.row_values, *cheaper]), row_weights)


def can_enumerate_mixes(builder: OfferBuilder, seller_count: int) -> bool:
    """Return whether all mixes of `seller_count` sellers are priced within a few seconds."""
    is_small = builder.free_fusion.logits.size <= _MAX_SMALL_LOGIT_COUNT
    return seller_count <= MAX_ENUMERATED_SELLER_COUNT or (
        is_small and seller_count <= _MAX_SMALL_TASK_SELLER_COUNT
    )


def shortlist_sellers(builder: OfferBuilder, eligible_ids: set[str]) -> set[str]:
    """Return the best sellers, a spread of weaker and cheaper ones, and those with credit."""
    first_page = next(iterate_candidates(builder, sorted(eligible_ids), None))
    builder.market.require_profiles(first_page.seller_ids)
    profiles = (builder.market.profiles[seller_id] for seller_id in first_page.seller_ids)
    ranked = sorted(profiles, key=lambda x: (-builder.get_proxy_gain(x), x.seller_id))
    weaker = [
        x for x in ranked[_LEADER_COUNT:] if builder.get_proxy_gain(x) > builder.unpriced_gain
    ]
    selected = ranked[:_LEADER_COUNT] + weaker[:: max(math.ceil(len(weaker) / _WEAKER_COUNT), 1)]
    credits = sorted((-x, key) for key, x in builder.credits.items() if x and key in eligible_ids)
    return {x.seller_id for x in selected} | {key for _, key in credits[:_CREDITED_COUNT]}


class CandidateMixes:
    """Every mix of a few `seller_ids`, or up to about 300 mixes of more.

    journal/targets.md measures each source of mixes against the enumeration.
    """

    def __init__(
        self,
        builder: OfferBuilder,
        breakdown: Breakdown,
        seller_ids: SellerSet,
        initial_ids: SellerSet = frozenset(),
        *,
        is_exact: bool = False,
    ) -> None:
        """Price the mixes, one of which is `initial_ids`, or if `is_exact` only `seller_ids`."""
        self.seller_ids = seller_ids
        self._builder, self._breakdown = builder, breakdown
        self._mixes: dict[SellerSet, CandidateMix | None] = {}
        self._proxy_gains: dict[SellerSet, float] = {}
        self._is_enumerated = is_exact or can_enumerate_mixes(builder, len(seller_ids))
        if is_exact:
            self._add_mixes([seller_ids])
            return
        for size in range(1, len(seller_ids) + 1 if self._is_enumerated else 2):
            self._add_mixes(map(frozenset, combinations(sorted(seller_ids), size)))
        if not self._is_enumerated:
            credited_ids = frozenset(filter(builder.credits.get, seller_ids))
            self._add_mixes([initial_ids, *(credited_ids | {key} for key in sorted(seller_ids))])
            self._add_mixes(self._search_beam(seller_ids, _BEAM_WIDTH))
            for _ in range(_NEIGHBOR_ROUND_COUNT):
                self._add_neighbors()
            for _ in range(_EXTENSION_ROUND_COUNT):
                self._raise_lowest_gain(is_group=False)
                self._raise_lowest_gain(is_group=True)

    def list_mixes(self, seller_ids: Iterable[str], max_seller_count: int) -> list[CandidateMix]:
        """Return the mixes that sell at most `max_seller_count` of `seller_ids`."""
        allowed_ids = self.seller_ids.intersection(seller_ids)
        mixes = list(self._mixes.values())
        if not self._is_enumerated and allowed_ids != self.seller_ids:
            # Every large mix may contain a seller that is not allowed.
            mixes += map(self.price_mix, self._search_beam(allowed_ids, 1))
        return [
            mix
            for mix in mixes
            if mix and len(mix.shares) <= max_seller_count and mix.shares.keys() <= allowed_ids
        ]

    def _search_beam(self, seller_ids: SellerSet, width: int) -> list[SellerSet]:
        """Return the best `width` mixes of each size by the proxy, while a size adds gain."""
        beam, best_gain = [SellerSet()], -math.inf
        leaders: list[SellerSet] = []
        for size in range(1, len(seller_ids) + 1):
            level = dict.fromkeys(x | {key} for x in beam for key in sorted(seller_ids - x))
            beam = sorted(level, key=self._get_proxy_gain, reverse=True)[:width]
            leaders += beam
            if size > 2 and self._get_proxy_gain(beam[0]) <= best_gain:
                break
            best_gain = max(best_gain, self._get_proxy_gain(beam[0]))
        return leaders

    def _add_neighbors(self) -> None:
        """Add or remove one seller of each mix that beats every cheaper one, best mix first."""
        frontier: list[CandidateMix] = []
        mixes = filter(None, self._mixes.values())
        for mix in sorted(mixes, key=lambda x: (x.price_cents, -x.figures.score)):
            if not frontier or mix.figures.score > frontier[-1].figures.score:
                frontier.append(mix)

        def list_neighbors(mix: CandidateMix) -> list[SellerSet]:
            neighbors = (frozenset(mix.shares) ^ {key} for key in sorted(self.seller_ids))
            unpriced = (x for x in neighbors if x not in self._mixes)
            return sorted(unpriced, key=self._get_proxy_gain, reverse=True)

        interleaved = chain.from_iterable(zip_longest(*map(list_neighbors, reversed(frontier))))
        self._add_mixes(list(dict.fromkeys(filter(None, interleaved)))[:_NEIGHBOR_COUNT])

    def _raise_lowest_gain(self, *, is_group: bool) -> None:
        """Extend the mix with the best lowest gain by the sellers that are best on that subset."""

        def get_gains(mix: CandidateMix) -> dict[int, float]:
            return mix.figures.group_gains if is_group else mix.figures.class_gains

        if not (mixes := [mix for mix in self._mixes.values() if mix and get_gains(mix)]):
            return
        best = max(mixes, key=lambda mix: sorted(get_gains(mix).values()))
        index = min(get_gains(best), key=get_gains(best).__getitem__)
        singles = [x for x in mixes if len(x.shares) == 1 and x.shares.keys() - best.shares]
        singles.sort(key=lambda mix: -get_gains(mix)[index])
        extensions = (frozenset(best.shares | single.shares) for single in singles)
        self._add_mixes([x for x in extensions if x not in self._mixes][:_EXTENSION_COUNT])

    def _add_mixes(self, seller_sets: Iterable[SellerSet]) -> None:
        for seller_ids in seller_sets:
            if seller_ids and seller_ids not in self._mixes:
                self._mixes[seller_ids] = self.price_mix(seller_ids)

    def _get_profiles(self, seller_ids: SellerSet) -> list[SellerProfile]:
        return [self._builder.market.profiles[seller_id] for seller_id in sorted(seller_ids)]

    def _get_proxy_gain(self, seller_ids: SellerSet) -> float:
        if seller_ids not in self._proxy_gains:
            fusion = self._builder.session.fusion
            terms = sum(map(fusion.get_terms, self._get_profiles(seller_ids)), fusion.free_terms)
            self._proxy_gains[seller_ids] = fusion.score_terms(terms)
        return self._proxy_gains[seller_ids]

    def price_mix(self, seller_ids: SellerSet) -> CandidateMix | None:
        """Return the offer of a quote that names `seller_ids`, if it has lines."""
        builder, profiles = self._builder, self._get_profiles(seller_ids)
        mix = builder.session.cache.get_or_compute(
            ("candidate_mix", build_cache_key(profiles), astuple(builder.tariff)),
            lambda: self._build_list_mix(profiles),
        )
        if mix is None:
            return None
        list_cents = {line.seller_id: line.list_cents for line in mix.lines}
        price_cents = compute_price(list_cents, builder.credits, builder.get_list_price)
        return replace(mix, price_cents=price_cents)

    def _build_list_mix(self, profiles: Sequence[SellerProfile]) -> CandidateMix | None:
        shares = self._builder.compute_shares(profiles)
        if (offer := self._builder.build_list_offer(shares)) is None:
            return None
        task, fusion = self._builder.session.task, offer.deliverable
        figures = compute_released_figures(
            task, self._breakdown, fusion.gain, fusion.logits, fusion.distillation_loss
        )
        row_values = task.scorer.score_rows(task.scorer.compute_likelihoods(fusion.logits))
        return CandidateMix(
            shares, offer.lines, offer.price_cents, figures, row_values.astype(np.float32)
        )
