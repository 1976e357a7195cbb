"""The mixes from which a price curve, and a quote with requirements or a budget, select.

They depend on no target, budget or value of a minimum gain, and each is the offer of a quote that
names its sellers. Varying a requirement therefore reveals only the figures of such quotes.

The fusion gives each mix's score and a lower bound on its price. Only a mix that these do not rule
out gets an estimate, so the result is the same as if all had been priced.
"""

import heapq
import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import astuple, dataclass
from itertools import combinations
from typing import NamedTuple

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.breakdown import Breakdown
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.candidates import Candidates
from lattice_exchange.valuation.pricing.credit import compute_price
from lattice_exchange.valuation.pricing.members import (
    remove_mislabelled_sellers,
    select_useful_sellers,
)
from lattice_exchange.valuation.pricing.offers import OfferBuilder, build_cache_key
from lattice_exchange.valuation.pricing.proposals import MixProposer, SellerSet
from lattice_exchange.valuation.pricing.requirements import (
    ReleasedFigures,
    Requirements,
    compute_released_figures,
    compute_released_score,
)
from lattice_exchange.valuation.pricing.search import propose_best_mixes, propose_pooled_leaders
from lattice_exchange.valuation.pricing.selection_bias import estimate_selection_bias, score_halves
from lattice_exchange.valuation.types import ValuationLine

# Every mix of this many sellers is a candidate.
MAX_ENUMERATED_SELLER_COUNT = 6
# With up to this many validation rows times classes, this many sellers are still enumerated.
_MAX_SMALL_LOGIT_COUNT, _MAX_SMALL_TASK_SELLER_COUNT = 50_000, 8
# A mix costs at least the cap of its best teacher, so cheaper mixes omit these shares of the best.
_OMITTED_SHARES = (0.1, 0.2, 0.3, 0.45, 0.6, 0.75)
# Of a forward selection's steps, those of these sizes and the last one are candidates.
_SIZES = frozenset({1, 2, 3, 4, 5, 6, 9, 14, 21, 32})
# Further small mixes have no seller in common, and fill the gaps between the prices.
_DISJOINT_SELECTION_COUNT, _DISJOINT_SIZE = 4, 4
_SPREAD_SINGLE_COUNT = 12
_EXTENSION_ROUND_COUNT, _EXTENSION_COUNT = 3, 3


@dataclass(frozen=True, eq=False)
class CandidateMix:
    """A mix that is sold, unless its estimate vetoes it.

    Attributes:
        score: The delivered score, as a quote rounds it.
        half_scores: See `score_halves`.
        min_list_cents: The list price under the lowest possible cap.
    """

    shares: dict[str, float]
    score: float
    half_scores: FloatArray
    min_list_cents: int


class PricedMix(NamedTuple):
    """An offer. `lines` have the list amounts, and `price_cents` is after credit."""

    mix: CandidateMix
    lines: tuple[ValuationLine, ...]
    price_cents: int

    def get_sort_key(self) -> tuple[float, int, int, list[str]]:
        """Order by the highest score, then the lowest price, then the fewest lines."""
        return -self.mix.score, self.price_cents, len(self.lines), sorted(self.mix.shares)


def estimate_mix_bias(mix: CandidateMix, mixes: Iterable[CandidateMix]) -> float:
    """Return the selection bias of `mix` among those `mixes` that score no higher.

    The compared mixes follow from `mix` alone, so no requirement or budget changes its intervals.
    """
    rivals = (x.half_scores for x in mixes if x.score <= mix.score and x.shares != mix.shares)
    return estimate_selection_bias([mix.half_scores, *rivals])


class CandidateMixes:
    """Every mix of a few sellers, or up to about 70 mixes of more."""

    def __init__(
        self,
        builder: OfferBuilder,
        breakdown: Breakdown,
        candidates: Candidates,
        max_seller_count: int,
        *,
        is_exact: bool = False,
    ) -> None:
        """If `is_exact`, the only mix is the offer that names all leaders of `candidates`."""
        self._builder, self._breakdown, self._is_exact = builder, breakdown, is_exact
        self._max_seller_count, self._leader_ids = max_seller_count, candidates.leader_ids
        self._credited_ids = frozenset(candidates.credited_ids)
        self.seller_ids = self._credited_ids.union(candidates.leader_ids, candidates.weaker_ids)
        is_small = builder.free_fusion.logits.size <= _MAX_SMALL_LOGIT_COUNT
        max_count = max(MAX_ENUMERATED_SELLER_COUNT, is_small * _MAX_SMALL_TASK_SELLER_COUNT)
        self._is_enumerated = len(self.seller_ids) <= max_count
        profiles = builder.get_profiles(self.seller_ids)
        self._proposer = MixProposer(
            builder.session, remove_mislabelled_sellers(builder.session, profiles)
        )
        self._mixes: dict[tuple[SellerSet, bool], list[CandidateMix]] = {}
        self._fused: dict[SellerSet, CandidateMix | None] = {}
        self._priced: dict[SellerSet, PricedMix | None] = {}

    def list_mixes(
        self, seller_ids: Iterable[str], max_seller_count: int, *, has_min_gains: bool = False
    ) -> list[CandidateMix]:
        """Return the mixes that sell at most `max_seller_count` of `seller_ids`.

        With `has_min_gains`, there are further ones with a higher lowest gain.
        """
        allowed_ids = self.seller_ids.intersection(seller_ids)
        if (key := (allowed_ids, has_min_gains)) not in self._mixes:
            mixes = self.fuse_mixes(self._propose_mixes(allowed_ids))
            if has_min_gains and mixes and not (self._is_enumerated or self._is_exact):
                mixes = self._raise_lowest_gain(mixes, is_group=False)
                mixes = self._raise_lowest_gain(mixes, is_group=True)
            self._mixes[key] = [mix for mix in mixes if mix.shares.keys() <= allowed_ids]
        return [mix for mix in self._mixes[key] if len(mix.shares) <= max_seller_count]

    def fuse_mixes(self, seller_sets: Iterable[SellerSet]) -> list[CandidateMix]:
        """Return the distinct results of `OfferBuilder.select_sellers` for `seller_sets`."""
        mixes = filter(None, map(self._get_mix, seller_sets))
        return list({frozenset(mix.shares): mix for mix in mixes}.values())

    def meets_requirements(self, mix: CandidateMix, requirements: Requirements) -> bool:
        """Return whether the released figures of `mix` meet `requirements`."""
        return requirements.are_met_by(ReleasedFigures(mix.score, {}, {})) and (
            not requirements.has_min_gains or requirements.are_met_by(self._get_figures(mix))
        )

    def select_best(self, mixes: Iterable[CandidateMix], budget_cents: float) -> PricedMix | None:
        """Return the first affordable offer in the order of `PricedMix.get_sort_key`."""
        best: PricedMix | None = None
        for mix in sorted(mixes, key=lambda mix: -mix.score):
            if best and mix.score < best.mix.score:
                break
            if priced := self.price_mix(mix, best.price_cents if best else budget_cents):
                best = min(best or priced, priced, key=PricedMix.get_sort_key)
        return best

    def iterate_cheapest(
        self, mixes: Sequence[CandidateMix], budget_cents: float = math.inf
    ) -> Iterator[PricedMix]:
        """Yield the affordable offers by ascending price, and then by `PricedMix.get_sort_key`."""
        # A bound precedes an equal price. Each step replaces the least bound by a closer one.
        heap: list[tuple[int, int, tuple[object, ...], int]] = [
            (self._subtract_credit(mix, mix.min_list_cents), 0, (), index)
            for index, mix in enumerate(mixes)
        ]
        heapq.heapify(heap)
        while heap and heap[0][0] <= budget_cents:
            _, step, _, index = heapq.heappop(heap)
            if step == 0:
                heapq.heappush(heap, (self._bound_price(mixes[index]), 1, (), index))
            elif (priced := self.price_mix(mixes[index])) and step == 1:
                heapq.heappush(heap, (priced.price_cents, 2, priced.get_sort_key(), index))
            elif priced:
                yield priced

    def price_mix(self, mix: CandidateMix, max_cents: float = math.inf) -> PricedMix | None:
        """Return the offer of `mix`, unless it is vetoed or costs more than `max_cents`."""
        if (key := frozenset(mix.shares)) not in self._priced:
            if self._subtract_credit(mix, mix.min_list_cents) > max_cents:
                return None
            builder = self._builder
            margin = mix.score - builder.session.task.baseline_score - builder.unpriced_gain
            needs_cap = margin * builder.tariff.cents_per_point > max_cents
            if needs_cap and self._bound_price(mix) > max_cents:
                return None
            self._priced[key] = self._price_mix(mix)
        priced = self._priced[key]
        return priced if priced and priced.price_cents <= max_cents else None

    def is_vetoed(self, mix: CandidateMix) -> bool:
        """Return whether `price_mix` has found that `mix` is not sold at any price."""
        return self._priced.get(frozenset(mix.shares), mix) is None

    def _propose_mixes(self, seller_ids: SellerSet) -> Iterator[SellerSet]:
        builder, proposer, limit = self._builder, self._proposer, self._max_seller_count
        if self._is_exact:
            yield frozenset(builder.compute_shares(builder.get_profiles(self.seller_ids)))
            return
        if self._is_enumerated:
            sizes = range(1, len(seller_ids) + 1)
            yield from (frozenset(x) for y in sizes for x in combinations(sorted(seller_ids), y))
            return
        ranked_ids = [key for key in proposer.rank_teachers() if key in seller_ids]
        yield from (frozenset([key]) for key in sorted(self._credited_ids))
        yield from _select_singles(proposer, ranked_ids)
        # These are the proposals of a search without a budget, whose score a target must reach.
        leaders = MixProposer(
            builder.session, (proposer.profiles[x] for x in ranked_ids if x in self._leader_ids)
        )
        selections = [propose_best_mixes(builder, leaders, limit)]
        useful = select_useful_sellers(builder.session, [proposer.profiles[x] for x in ranked_ids])
        useful_ids = [profile.seller_id for profile in useful]
        selections += (
            proposer.select_forward(useful_ids[round(share * len(useful_ids)) :], limit)
            for share in _OMITTED_SHARES
        )
        for _ in range(_DISJOINT_SELECTION_COUNT):
            steps = proposer.select_forward(useful_ids, min(limit, _DISJOINT_SIZE))
            selections.append(steps)
            useful_ids = [x for x in useful_ids if x not in steps[-1].seller_ids]
        if credited_ids := self._credited_ids.intersection(ranked_ids):
            yield credited_ids
            selections.append(proposer.select_forward(credited_ids, limit))
            initial_ids = selections[-1][-1].seller_ids
            selections.append(proposer.select_forward(ranked_ids, limit, initial_ids))
        for steps in selections:
            yield from (
                x.seller_ids for x in steps if len(x.seller_ids) in _SIZES or x is steps[-1]
            )
        if selections[0] and not self._is_sold(selections[0][-1].seller_ids):
            yield from (x.seller_ids for x in propose_pooled_leaders(leaders, limit))
            yield frozenset(builder.compute_shares(list(leaders.profiles.values())))

    def _raise_lowest_gain(
        self, mixes: list[CandidateMix], *, is_group: bool
    ) -> list[CandidateMix]:
        """Extend the mix with the best lowest gain by the sellers that are best on that subset."""

        def get_gains(mix: CandidateMix) -> dict[int, float]:
            figures = self._get_figures(mix)
            return figures.group_gains if is_group else figures.class_gains

        if not get_gains(mixes[0]):
            return mixes
        for _ in range(_EXTENSION_ROUND_COUNT):
            best = max(mixes, key=lambda mix: sorted(get_gains(mix).values()))
            index = min(get_gains(best), key=get_gains(best).__getitem__)
            singles = [x for x in mixes if len(x.shares) == 1 and x.shares.keys() - best.shares]
            singles.sort(key=lambda mix: -get_gains(mix)[index])
            known = [frozenset(mix.shares) for mix in mixes]
            extensions = (frozenset(best.shares | single.shares) for single in singles)
            mixes = self.fuse_mixes(
                known + [x for x in extensions if x not in known][:_EXTENSION_COUNT]
            )
        return mixes

    def _is_sold(self, seller_ids: SellerSet) -> bool:
        mix = self._get_mix(seller_ids)
        return mix is not None and self._builder.passes_estimate(self._get_profiles(mix))

    def _get_profiles(self, mix: CandidateMix) -> list[SellerProfile]:
        return self._builder.get_profiles(mix.shares)

    def _get_mix(self, seller_ids: SellerSet) -> CandidateMix | None:
        builder, task = self._builder, self._builder.session.task

        def fuse_mix() -> CandidateMix | None:
            if not (shares := builder.select_sellers(profiles)):
                return None
            fused = builder.fuse_sellers(sold := builder.get_profiles(shares))
            score = compute_released_score(task, fused.gain)
            halves = score_halves(task.scorer, fused.logits)
            return CandidateMix(shares, score, halves, builder.bound_list_price(sold))

        if seller_ids not in self._fused:
            profiles = builder.get_profiles(seller_ids)
            key = "candidate_mix", build_cache_key(profiles), astuple(builder.tariff)
            cache = builder.session.cache
            self._fused[seller_ids] = cache.get_or_compute(key, fuse_mix, is_retained=True)
        return self._fused[seller_ids]

    def _get_figures(self, mix: CandidateMix) -> ReleasedFigures:
        builder, profiles = self._builder, self._get_profiles(mix)

        def compute_figures() -> ReleasedFigures:
            task, fused = builder.session.task, builder.fuse_sellers(profiles)
            return compute_released_figures(
                task, self._breakdown, fused.gain, fused.logits, fused.distillation_loss
            )

        key = "released_figures", build_cache_key(profiles)
        return builder.session.cache.get_or_compute(key, compute_figures)

    def _subtract_credit(self, mix: CandidateMix, list_cents: int) -> int:
        return max(list_cents - sum(self._builder.credits.get(key, 0) for key in mix.shares), 0)

    def _bound_price(self, mix: CandidateMix) -> int:
        """Return a lower bound from the estimate of one seller, which many mixes share."""
        builder, profiles = self._builder, self._get_profiles(mix)
        list_cents = builder.session.cache.get_or_compute(
            ("leader_price", build_cache_key(profiles), astuple(builder.tariff)),
            lambda: builder.bound_list_price(profiles, has_leader_cap=True),
            is_retained=True,
        )
        return self._subtract_credit(mix, list_cents)

    def _price_mix(self, mix: CandidateMix) -> PricedMix | None:
        builder = self._builder

        def list_lines() -> tuple[ValuationLine, ...]:
            offer = builder.build_list_offer(mix.shares)
            return offer.lines if offer else ()

        key = "list_lines", build_cache_key(self._get_profiles(mix)), astuple(builder.tariff)
        if not (lines := builder.session.cache.get_or_compute(key, list_lines, is_retained=True)):
            return None
        list_cents = {line.seller_id: line.list_cents for line in lines}
        price_cents = compute_price(list_cents, builder.credits, builder.get_list_price)
        return PricedMix(mix, lines, price_cents)


def _select_singles(proposer: MixProposer, ranked_ids: Sequence[str]) -> Iterator[SellerSet]:
    """Yield each seller that beats all with worse teachers, and others of every quality."""
    ranks, last_rank = {frozenset([key]): rank for rank, key in enumerate(ranked_ids)}, -1
    singles = [x.seller_ids for x in proposer.rank_sellers() if x.seller_ids in ranks]
    step = math.ceil(len(singles) / _SPREAD_SINGLE_COUNT)
    for index, single in enumerate(singles):
        if ranks[single] > last_rank or index % step == 0:
            yield single
        last_rank = max(last_rank, ranks[single])
