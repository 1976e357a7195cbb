"""The best mix within a seller limit and a budget, which applies to the price after credit.

Screening and a cheap proxy shortlist the sellers, a beam search on the proxy proposes mixes, and
only a few finalists get an estimate and a price.
"""

import functools
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import astuple, dataclass, replace

import numpy as np

from lattice_exchange.protocol.api_quotes import MAX_MIX_SIZE
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.class_holders import (
    compute_row_ratios,
    select_class_holders,
)
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.candidates import Candidates
from lattice_exchange.valuation.pricing.credit import compute_price
from lattice_exchange.valuation.pricing.offers import OfferBuilder, build_cache_key
from lattice_exchange.valuation.types import ValuationRequest

_SHORTLIST_COUNT = 8
# Of a screened market, the shortlist also has this many sellers with the highest screening gains.
_SCREENED_COUNT = 4
# Under a binding budget the best mix can consist of weak sellers, which a narrow beam drops.
_BEAM_WIDTH, _BUDGET_BEAM_WIDTH = 3, 10
# Finalists of several sellers. Single ones are estimated for the beam search anyway.
_FINALIST_COUNT = 3
_MAX_ATTEMPT_COUNT = 8
# A binding budget multiplies both counts by this.
_BUDGET_COUNT_FACTOR = 2
# Under a tight budget the first proposals may all cost too much. The search goes on while the next
# one is well ahead of every finalist.
_MAX_PROMISING_ATTEMPT_COUNT = 28
# Proposals this many points behind the best finalist are not worth an estimate.
_MAX_PROPOSAL_DEFICIT = 2.0
# A line adds no reserve, but it spends a seller's privacy, so it must add this many points.
_LINE_COST = 0.05
# Points of objective that a proposal loses for each point by which it seems to exceed the budget.
_OVER_BUDGET_PENALTY = 3.0
# Each mix of a search's fallback has this share of the previous one's sellers, rounded down.
_NESTED_SIZE_RATIO = 0.8
_SPLIT_COUNT = 16
# The weight of the deliverable gain in the objective. The predicted gain has the rest.
_MEASURED_SHARE = 0.25

_Members = tuple[int, ...]
"""Sorted indices into the shortlist."""


@dataclass(frozen=True)
class SearchResult:
    """The outcome of a search.

    Attributes:
        shares: Of the chosen sellers. Empty if no affordable mix gains anything.
        selection_bias: The points of their gain that the choice owes to chance.
        reasons: `no_gain` or `over_budget`, for the sellers that were priced alone and are so.
            Without `shares`, each seller of a mix that exceeds the budget is `over_budget`.
        cheapest_price_cents: Without `shares`, the least price that the search saw and that the
            same search can obtain as its budget.
        excess_prices: The prices, in cents, of the offers that exceeded the budget.
    """

    shares: dict[str, float]
    price_cents: int
    selection_bias: float
    reasons: dict[str, str]
    cheapest_price_cents: int | None = None
    excess_prices: tuple[int, ...] = ()


@dataclass(frozen=True)
class _Finalist:
    shares: dict[str, float]
    list_cents: dict[str, int]
    objective: float
    row_values: FloatArray


def search_mixes(
    builder: OfferBuilder, candidates: Candidates, request: ValuationRequest
) -> SearchResult:
    """Choose among `candidates`. A budget that covers the best mix does not change the result."""
    run_search = functools.partial(_search_within_budget, builder, candidates, request)
    best = run_search(math.inf)
    if request.budget_cents is None or best.price_cents <= request.budget_cents:
        return best
    if (result := run_search(request.budget_cents)).shares:
        return result
    # The proposals depend on the budget, so a search with another one may miss a mix of this one.
    prices = sorted({price for price in result.excess_prices if price < best.price_cents})
    cheapest_cents = next((price for price in prices if run_search(price).shares), best.price_cents)
    return replace(result, cheapest_price_cents=cheapest_cents)


def _search_within_budget(
    builder: OfferBuilder,
    candidates: Candidates,
    request: ValuationRequest,
    budget_cents: float,
) -> SearchResult:
    session = builder.session
    affordable_gain = budget_cents / max(builder.tariff.cents_per_point, 1)
    max_gain = min(affordable_gain + builder.unpriced_gain, 100)
    profiles = builder.market.profiles

    def rank_sellers(seller_ids: Sequence[str]) -> list[SellerProfile]:
        builder.market.require_profiles(seller_ids)
        ranked = (profiles[seller_id] for seller_id in seller_ids)
        return sorted(ranked, key=lambda profile: abs(max_gain - builder.get_proxy_gain(profile)))

    seller_ids, has_budget = candidates.seller_ids, budget_cents < math.inf
    credit_gains = _estimate_credit_gains(builder, seller_ids) if max_gain < 100 else {}
    shortlist_count = max(_SHORTLIST_COUNT, request.max_seller_count or 0)
    leaders = rank_sellers(seller_ids[: candidates.leader_count])
    ranked = rank_sellers(seller_ids) if has_budget else leaders
    screened = [profiles[key] for key in candidates.screened_ids[:_SCREENED_COUNT]]
    credited = [profiles[key] for key in credit_gains][:shortlist_count]
    shortlisted = *ranked[:shortlist_count], *screened, *credited
    shortlist = list({profile.seller_id: profile for profile in shortlisted}.values())
    shortlist += _select_holders(builder, ranked, shortlist)
    max_seller_count = request.max_seller_count or MAX_MIX_SIZE
    selection = _FinalistSelection(builder, budget_cents, max_seller_count)
    proposals = session.cache.get_or_compute(
        ("proposals", build_cache_key(shortlist), max_gain, tuple(credit_gains.items())),
        lambda: _BeamSearch(builder, shortlist, max_gain, credit_gains).propose_mixes(),
        is_retained=True,
    )
    selection.add_proposals(
        (objective, [shortlist[index] for index in members])
        for members, objective in proposals
        if len(members) <= max_seller_count
    )
    if credited:
        selection.add_mix(credited[:max_seller_count])
    if not selection.finalists:
        # An empty quote states its cause and the cheapest price, so it prices more sellers.
        for profile in ranked + rank_sellers([] if has_budget else candidates.runner_up_ids):
            selection.add_mix([profile])
        # Sellers with complementary classes gain only together, so the shortlist can miss them.
        for mix in _list_nested_mixes(builder, leaders):
            selection.add_mix(mix)
    finalists = list(selection.finalists.values())
    if not finalists:
        reasons = selection.reasons | dict.fromkeys(selection.excess_ids, "over_budget")
        return SearchResult({}, 0, 0.0, reasons, None, tuple(selection.excess_prices))
    row_values = np.array([finalist.row_values for finalist in finalists], np.float32)
    best = max(finalists, key=lambda finalist: finalist.objective)
    return SearchResult(
        best.shares,
        _compute_price(builder, best),
        estimate_selection_bias(row_values, session.task.scorer.row_weights),
        selection.reasons,
    )


def _select_holders(
    builder: OfferBuilder, ranked: Sequence[SellerProfile], shortlist: Sequence[SellerProfile]
) -> list[SellerProfile]:
    """Apply `select_class_holders` to profiles."""
    if len(ranked) <= _SHORTLIST_COUNT:
        return []
    counts = (np.array([x.row_count * x.moments.shares for x in y]) for y in (ranked, shortlist))
    ratios = (compute_row_ratios(builder.session.task, item) for item in counts)
    return [ranked[index] for index in select_class_holders(*ratios)]


def _estimate_credit_gains(builder: OfferBuilder, seller_ids: Sequence[str]) -> dict[str, float]:
    """Return the points that the credit with each of `seller_ids` can pay for, largest first."""
    profiles = builder.market.profiles
    builder.market.require_profiles(filter(builder.credits.get, seller_ids))
    gains = {
        seller_id: min(
            cents / max(builder.tariff.cents_per_point, 1),
            max(builder.fuse_sellers([profiles[seller_id]]).gain - builder.unpriced_gain, 0.0),
        )
        for seller_id in seller_ids
        if (cents := builder.credits.get(seller_id))
    }
    return dict(sorted(gains.items(), key=lambda item: (-item[1], item[0])))


def _list_nested_mixes(
    builder: OfferBuilder, candidates: Sequence[SellerProfile]
) -> list[list[SellerProfile]]:
    """Return all `candidates`, and ever fewer of those with the largest Shapley values."""
    ranked, mixes = sorted(candidates, key=lambda profile: profile.seller_id), []
    while len(ranked) > 1:
        mixes.append(ranked)
        values = builder.session.cache.get_or_compute(
            ("contributions", build_cache_key(ranked)),
            functools.partial(builder.compute_contributions, ranked),
        )
        ranked = sorted(ranked, key=lambda profile: -values[profile.seller_id])
        ranked = ranked[: int(_NESTED_SIZE_RATIO * len(ranked))]
    return mixes


def estimate_selection_bias(row_values: FloatArray, row_weights: FloatArray) -> float:
    """Estimate the points gained by choosing the best of several models on the rows that score it.

    The winner on a random half is rescored on the other half. The drop is noise, which on all rows
    is smaller by the square root of 2.

    Args:
        row_values: Shape (model_count, row_count).
    """
    scores = (row_values - row_values.mean(axis=0)) * row_weights @ _draw_halves(len(row_weights))
    other_scores = np.roll(scores, _SPLIT_COUNT, axis=1)
    winners = scores.argmax(axis=0), np.arange(2 * _SPLIT_COUNT)
    return 100 * max(0.0, float(np.mean(scores[winners] - other_scores[winners]))) / math.sqrt(2)


@functools.lru_cache(16)
def _draw_halves(row_count: int) -> FloatArray:
    """Return a column of weights, 0 or 2, for each random half, and then for their complements."""
    signs = np.random.default_rng(0).choice([-1.0, 1.0], (row_count, _SPLIT_COUNT))
    return 1 + np.hstack([signs, -signs], dtype=np.float32)


def _compute_gains(builder: OfferBuilder, profiles: Sequence[SellerProfile]) -> tuple[float, float]:
    """Return the gain that a search maximizes, and the deliverable gain.

    Part of the former is measured, so a size that only the prediction rewards cannot win alone.
    """
    fusion = builder.fuse_sellers(profiles)
    deliverable_gain = fusion.gain - fusion.optimism
    predicted_gain = builder.session.get_mix_gain(profiles)
    return predicted_gain + _MEASURED_SHARE * (deliverable_gain - predicted_gain), deliverable_gain


def _price_mix(builder: OfferBuilder, profiles: Sequence[SellerProfile]) -> _Finalist | None:
    shares = builder.compute_shares(profiles)
    if (offer := builder.build_list_offer(shares)) is None:
        return None
    sold = [profile for profile in profiles if profile.seller_id in shares]
    objective = _compute_gains(builder, sold)[0] - _LINE_COST * len(shares)
    list_cents = {line.seller_id: line.list_cents for line in offer.lines}
    return _Finalist(shares, list_cents, objective, offer.entry.estimate.row_values)


def _compute_price(builder: OfferBuilder, finalist: _Finalist) -> int:
    return compute_price(finalist.list_cents, builder.credits, builder.get_list_price)


class _FinalistSelection:
    """Estimates and prices mixes, and keeps those that are sold within the budget.

    Attributes:
        reasons: See `SearchResult`.
        excess_prices: The prices, in cents, of the offers that exceed the budget.
        excess_ids: The sellers of those offers.
    """

    def __init__(self, builder: OfferBuilder, budget_cents: float, max_seller_count: int) -> None:
        self._builder, self._budget_cents = builder, budget_cents
        self._max_seller_count = max_seller_count
        self.finalists: dict[tuple[str, ...], _Finalist] = {}
        self.reasons: dict[str, str] = {}
        self.excess_prices: list[int] = []
        self.excess_ids: set[str] = set()

    def add_proposals(self, proposals: Iterable[tuple[float, list[SellerProfile]]]) -> None:
        """Take `proposals` with their objectives by the proxy, best first."""
        attempt_count = 0
        factor = _BUDGET_COUNT_FACTOR if self._budget_cents < math.inf else 1
        for proxy_objective, profiles in proposals:
            best_objective = max((x.objective for x in self.finalists.values()), default=-math.inf)
            if proxy_objective < best_objective - _MAX_PROPOSAL_DEFICIT:
                break
            attempt_count += len(profiles) > 1
            mix_count = sum(len(seller_ids) > 1 for seller_ids in self.finalists)
            is_promising = proxy_objective > best_objective + _MAX_PROPOSAL_DEFICIT
            if len(profiles) == 1 or (
                attempt_count <= _MAX_PROMISING_ATTEMPT_COUNT
                if is_promising
                else mix_count < factor * _FINALIST_COUNT
                and attempt_count <= factor * _MAX_ATTEMPT_COUNT
            ):
                self.add_mix(profiles)

    def add_mix(self, profiles: Sequence[SellerProfile]) -> None:
        """Price `profiles`, and record a finalist or the reason against one."""
        builder = self._builder
        finalist = builder.session.cache.get_or_compute(
            ("finalist", build_cache_key(profiles), astuple(builder.tariff)),
            lambda: _price_mix(builder, profiles),
            is_retained=True,
        )
        if finalist is None or len(finalist.shares) > self._max_seller_count:
            if len(profiles) == 1:
                self.reasons[profiles[0].seller_id] = "no_gain"
        elif (price_cents := _compute_price(builder, finalist)) <= self._budget_cents:
            self.finalists[tuple(finalist.shares)] = finalist
        else:
            self.excess_prices.append(price_cents)
            self.excess_ids.update(finalist.shares)
            if len(profiles) == 1:
                self.reasons[profiles[0].seller_id] = "over_budget"


class _BeamSearch:
    """Ranks mixes of a shortlist by the proxy, corrected by each seller's own estimate."""

    def __init__(
        self,
        builder: OfferBuilder,
        shortlist: Sequence[SellerProfile],
        max_gain: float,
        credit_gains: Mapping[str, float],
    ) -> None:
        """Take the largest deliverable gain that the budget pays for, and what credit adds."""
        self._builder, self._shortlist, self._max_gain = builder, shortlist, max_gain
        self._terms = list(map(builder.session.fusion.get_terms, shortlist))
        self._credit_gains = [credit_gains.get(profile.seller_id, 0.0) for profile in shortlist]
        self._sizes = np.array([profile.row_count for profile in shortlist])
        task = builder.session.task
        self._is_missing = np.array(
            [task.merge_classes(x.class_row_counts) == 0 for x in shortlist]
        )
        # A mix inherits the proxy's errors for its members, in proportion to their sizes.
        self._proxy_errors = np.array(
            [
                np.subtract(_compute_gains(builder, [profile]), builder.get_proxy_gain(profile))
                for profile in shortlist
            ]
        )

    def propose_mixes(self) -> list[tuple[_Members, float]]:
        """Return every mix that the search visits with its objective, best first."""
        objectives: dict[_Members, float] = {}
        beam: dict[_Members, FloatArray] = {(): self._builder.session.fusion.free_terms}
        width = _BUDGET_BEAM_WIDTH if self._max_gain < 100 else _BEAM_WIDTH
        for size in range(1, len(self._shortlist) + 1):
            best_objective = max(objectives.values(), default=-math.inf)
            level = {
                tuple(sorted((*members, index))): mix_terms + terms
                for members, mix_terms in beam.items()
                for index, terms in enumerate(self._terms)
                if index not in members
            }
            objectives |= {key: self._compute_objective(key, level[key]) for key in level}
            leaders = sorted(level, key=objectives.__getitem__, reverse=True)[:width]
            if size > 2 and objectives[leaders[0]] <= best_objective:
                break
            beam = {members: level[members] for members in leaders}
        return sorted(objectives.items(), key=lambda item: item[1], reverse=True)

    def _compute_objective(self, members: _Members, mix_terms: FloatArray) -> float:
        indices = list(members)
        sizes, member_errors = self._sizes[indices], self._proxy_errors[indices]
        if (is_missing := self._is_missing[indices]).any():
            # A seller's loss from its missing classes ends as far as the others supply them.
            missing_counts = is_missing.sum(axis=1)
            supplied_counts = missing_counts - is_missing.all(axis=0).sum()
            losses = np.minimum(member_errors[:, 0], 0)
            member_errors[:, 0] -= losses * supplied_counts / (missing_counts + 1)
        errors = sizes @ member_errors / sizes.sum()
        supported_gain, deliverable_gain = (
            self._builder.session.fusion.score_terms(mix_terms) + errors
        )
        credit_gain = sum(self._credit_gains[index] for index in members)
        excess_gain = max(deliverable_gain - self._max_gain - credit_gain, 0)
        penalty = (1 + _OVER_BUDGET_PENALTY) * excess_gain + _LINE_COST * len(members)
        return float(supported_gain - penalty)
