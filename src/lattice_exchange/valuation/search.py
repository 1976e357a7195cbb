"""The best mix within a seller limit and a budget.

Distance and a cheap proxy shortlist the sellers, a beam search on the proxy proposes mixes, and
only a few finalists get an estimate and a price.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market import Market
from lattice_exchange.valuation.offers import build_offer, compute_shares
from lattice_exchange.valuation.profile import SellerProfile
from lattice_exchange.valuation.session import EstimatedMix, TaskSession
from lattice_exchange.valuation.types import Tariff, ValuationRequest

NEAREST_COUNT = 96
_SHORTLIST_COUNT = 8
_BEAM_WIDTH = 3
# The proxy imitates an MLP, so it ranks logistic mixes worse; those are also cheaper to estimate.
_FINALIST_COUNTS = {"logistic_regression": 7, "mlp": 4}
_MAX_ATTEMPT_COUNT = 16
# A seller must add this many points to be worth another line.
_LINE_COST = 0.05
_SPLIT_COUNT = 16


@dataclass(frozen=True)
class SearchResult:
    """The chosen sellers' shares, and the points by which choosing them flatters their gain."""

    shares: dict[str, float]
    selection_bias: float


def search_mixes(
    session: TaskSession,
    market: Market,
    candidates: Sequence[SellerProfile],
    request: ValuationRequest,
    tariff: Tariff,
) -> SearchResult:
    """Choose among `candidates`. The shares are empty if no affordable mix gains anything."""
    budget_cents = math.inf if request.budget_cents is None else request.budget_cents
    affordable_gain = budget_cents / max(tariff.cents_per_point, 1)
    target_gain = min(affordable_gain + max(session.task.reference_gain, 0), 100)
    nearest = sorted(candidates, key=session.get_distance)[:NEAREST_COUNT]
    nearest.sort(key=lambda profile: abs(target_gain - session.get_proxy_gain(profile)))
    shortlist = nearest[: max(_SHORTLIST_COUNT, min(request.max_seller_count or 0, NEAREST_COUNT))]
    proposals = _propose_mixes(session, market, shortlist, request.max_seller_count, target_gain)

    finalists: dict[tuple[str, ...], tuple[dict[str, float], EstimatedMix]] = {}
    for profiles in proposals[:_MAX_ATTEMPT_COUNT]:
        shares = compute_shares(session, market, profiles)
        offer = build_offer(session, market, shares, tariff)
        if offer.lines and offer.price_cents <= budget_cents:
            entry = session.estimate_mix(market, [market.profiles[key] for key in shares])
            finalists[tuple(shares)] = shares, entry
        if len(finalists) == _FINALIST_COUNTS[session.task.model.kind]:
            break
    if not finalists:
        return SearchResult({}, 0.0)
    best_shares, _ = max(finalists.values(), key=lambda finalist: _rate_finalist(finalist[1]))
    row_values = np.array([entry.estimate.row_values for _, entry in finalists.values()], float)
    return SearchResult(best_shares, estimate_optimism(row_values, session.task.scorer.row_weights))


def estimate_optimism(row_values: FloatArray, row_weights: FloatArray) -> float:
    """Estimate the points gained by choosing the best of several models on the rows that score it.

    The winner on a random half is rescored on the other half. The drop is noise, which on all rows
    is smaller by the square root of 2.

    Args:
        row_values: Shape (model_count, row_count).
    """
    signs = np.random.default_rng(0).choice([-1.0, 1.0], (len(row_weights), _SPLIT_COUNT))
    halves = (1 + np.hstack([signs, -signs])) * row_weights[:, None]
    scores = (row_values - row_values.mean(axis=0)) @ halves
    other_scores = np.roll(scores, _SPLIT_COUNT, axis=1)
    winners = scores.argmax(axis=0), np.arange(2 * _SPLIT_COUNT)
    return 100 * max(0.0, float(np.mean(scores[winners] - other_scores[winners]))) / math.sqrt(2)


def _rate_finalist(entry: EstimatedMix) -> float:
    """Count gain that only a projection to size supports by half, so size alone cannot win."""
    estimate = entry.estimate
    return (estimate.predicted_gain + estimate.confirmed_gain) / 2 - _LINE_COST * len(
        entry.mix.profiles
    )


def _propose_mixes(
    session: TaskSession,
    market: Market,
    shortlist: Sequence[SellerProfile],
    max_seller_count: int | None,
    target_gain: float,
) -> list[list[SellerProfile]]:
    """Return the mixes that a beam search visits, nearest to `target_gain` first."""
    votes = [session.panel.get_votes(profile) for profile in shortlist]
    sizes = np.array([profile.row_count for profile in shortlist])
    # Each seller's own estimate shows the proxy's error for it, and a mix inherits those errors.
    offsets = np.array(
        [
            session.estimate_mix(market, [profile]).estimate.confirmed_gain
            - session.get_proxy_gain(profile)
            for profile in shortlist
        ]
    )

    def compute_shortfall(members: tuple[int, ...], mix_votes: FloatArray) -> float:
        indices = list(members)
        gain = (
            session.score_votes(mix_votes)
            + offsets[indices] @ sizes[indices] / sizes[indices].sum()
        )
        # A mix above the target is probably over budget.
        return float(max(target_gain - gain, 3 * (gain - target_gain)) + _LINE_COST * len(members))

    def extend(
        beam: dict[tuple[int, ...], FloatArray],
    ) -> Iterator[tuple[tuple[int, ...], FloatArray]]:
        for members, mix_votes in beam.items():
            for index in set(range(len(votes))).difference(members):
                yield tuple(sorted((*members, index))), mix_votes + votes[index]

    shortfalls: dict[tuple[int, ...], float] = {}
    beam: dict[tuple[int, ...], FloatArray] = {(): session.buyer_votes}
    for size in range(1, min(max_seller_count or len(votes), len(votes)) + 1):
        best_shortfall = min(shortfalls.values(), default=math.inf)
        level = dict(extend(beam))
        shortfalls |= {members: compute_shortfall(members, level[members]) for members in level}
        leaders = sorted(level, key=shortfalls.__getitem__)[:_BEAM_WIDTH]
        if size > 2 and shortfalls[leaders[0]] >= best_shortfall:
            break
        beam = {members: level[members] for members in leaders}
    ranked = sorted(shortfalls, key=shortfalls.__getitem__)
    return [[shortlist[index] for index in members] for members in ranked]
