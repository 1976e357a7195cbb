"""The best mix within a seller limit and a budget.

Distance and a cheap proxy shortlist the sellers, a beam search on the proxy proposes mixes, and
only a few finalists get an estimate and a price.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.offers import build_offer, compute_shares
from lattice_exchange.valuation.types import Tariff, ValuationRequest

NEAREST_COUNT = 96
_SHORTLIST_COUNT = 8
_BEAM_WIDTH = 3
# Finalists of several sellers. Single ones are estimated for the beam search anyway. The proxy
# imitates an MLP, so it ranks logistic mixes worse; those are also cheaper to estimate.
_FINALIST_COUNTS = {"logistic_regression": 5, "mlp": 3}
_MAX_ATTEMPT_COUNT = 8
# Under a tight budget the first proposals may all cost too much. The search goes on while the next
# one is well ahead of every finalist.
_MAX_PROMISING_ATTEMPT_COUNT = 28
# Proposals this many points behind the best finalist are not worth an estimate.
_MAX_PROPOSAL_DEFICIT = 2.0
# A line adds no reserve, but it spends a seller's privacy, so it must add this many points.
_LINE_COST = 0.05
# Points of objective that a proposal loses for each point by which it seems to exceed the budget.
_OVER_BUDGET_PENALTY = 3.0
# A quote's price is capped by the final estimate, which can be this much below the screening one.
_MAX_REPRICING_POINTS = {"logistic_regression": 0.0, "mlp": 2.0}
_MAX_REPRICING_COUNT = 2
_SPLIT_COUNT = 16

_Members = tuple[int, ...]
"""Sorted indices into the shortlist."""


@dataclass(frozen=True)
class SearchResult:
    """The chosen sellers' shares, and the selection bias of their gain in points."""

    shares: dict[str, float]
    selection_bias: float


@dataclass(frozen=True)
class _Finalist:
    shares: dict[str, float]
    objective: float
    row_values: FloatArray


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
    affordable_gain += _MAX_REPRICING_POINTS[session.task.model.kind] / 2
    max_gain = min(affordable_gain + max(session.task.reference_gain, 0), 100)
    ranked = sorted(candidates, key=lambda profile: abs(max_gain - session.get_proxy_gain(profile)))
    shortlist = ranked[: max(_SHORTLIST_COUNT, request.max_seller_count or 0)]
    proposals = _BeamSearch(session, market, shortlist, max_gain).propose_mixes(
        request.max_seller_count or len(shortlist)
    )
    finalists = _FinalistSelection(session, market, budget_cents, tariff).select_finalists(
        proposals
    )
    if not finalists:
        return SearchResult({}, 0.0)
    row_values = np.array([finalist.row_values for finalist in finalists], float)
    return SearchResult(
        max(finalists, key=lambda finalist: finalist.objective).shares,
        estimate_selection_bias(row_values, session.task.scorer.row_weights),
    )


def estimate_selection_bias(row_values: FloatArray, row_weights: FloatArray) -> float:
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


def _compute_supported_gain(estimate: Estimate) -> float:
    """Count gain that only a projection to size supports by half, so size alone cannot win."""
    return (estimate.predicted_gain + estimate.confirmed_gain) / 2


class _FinalistSelection:
    """Estimates and prices the best proposals, and keeps those that are sold within the budget."""

    def __init__(
        self, session: TaskSession, market: Market, budget_cents: float, tariff: Tariff
    ) -> None:
        self._session, self._market, self._tariff = session, market, tariff
        self._budget_cents = budget_cents
        self._finalists: dict[tuple[str, ...], _Finalist] = {}
        self._best_objective = -math.inf
        self._repricing_count = 0

    def select_finalists(
        self, proposals: Sequence[tuple[float, list[SellerProfile]]]
    ) -> list[_Finalist]:
        """Take `proposals` with their objectives by the proxy, best first."""
        max_mix_count, attempt_count = _FINALIST_COUNTS[self._session.task.model.kind], 0
        for proxy_objective, profiles in proposals:
            if proxy_objective < self._best_objective - _MAX_PROPOSAL_DEFICIT:
                break
            attempt_count += len(profiles) > 1
            mix_count = sum(len(seller_ids) > 1 for seller_ids in self._finalists)
            is_promising = proxy_objective > self._best_objective + _MAX_PROPOSAL_DEFICIT
            if len(profiles) == 1 or (
                attempt_count <= _MAX_PROMISING_ATTEMPT_COUNT
                if is_promising
                else mix_count < max_mix_count and attempt_count <= _MAX_ATTEMPT_COUNT
            ):
                self._add_finalist(compute_shares(self._session, self._market, profiles))
        return list(self._finalists.values())

    def _add_finalist(self, shares: dict[str, float]) -> None:
        offer = build_offer(self._session, self._market, shares, self._tariff)
        if not offer.lines:
            return
        profiles = [self._market.profiles[seller_id] for seller_id in shares]
        estimate = self._session.estimate_mix(self._market, profiles).estimate
        objective = _compute_supported_gain(estimate) - _LINE_COST * len(shares)
        if self._is_worth_repricing(offer.price_cents, objective):
            self._repricing_count += 1
            final = self._session.estimate_mix(self._market, profiles, is_final=True).estimate
            offer = build_offer(
                self._session, self._market, shares, self._tariff, final.predicted_gain
            )
        if offer.lines and offer.price_cents <= self._budget_cents:
            self._finalists[tuple(shares)] = _Finalist(shares, objective, estimate.row_values)
            self._best_objective = max(self._best_objective, objective)

    def _is_worth_repricing(self, price_cents: int, objective: float) -> bool:
        """Return whether the final estimate could bring a new best mix within the budget."""
        max_excess_cents = (
            _MAX_REPRICING_POINTS[self._session.task.model.kind] * self._tariff.cents_per_point
        )
        return (
            0 < price_cents - self._budget_cents <= max_excess_cents
            and objective > self._best_objective
            and self._repricing_count < _MAX_REPRICING_COUNT
        )


class _BeamSearch:
    """Ranks mixes of a shortlist by the proxy, corrected by each seller's own estimate."""

    def __init__(
        self,
        session: TaskSession,
        market: Market,
        shortlist: Sequence[SellerProfile],
        max_gain: float,
    ) -> None:
        """Take the largest confirmed gain that the budget pays for."""
        self._session, self._shortlist, self._max_gain = session, shortlist, max_gain
        self._votes = [session.panel.get_votes(profile) for profile in shortlist]
        self._sizes = np.array([profile.row_count for profile in shortlist])
        estimates = [session.estimate_mix(market, [profile]).estimate for profile in shortlist]
        # A mix inherits the proxy's errors for its members, in proportion to their sizes.
        self._proxy_errors = np.array(
            [
                np.array([_compute_supported_gain(estimate), estimate.confirmed_gain])
                - session.get_proxy_gain(profile)
                for profile, estimate in zip(shortlist, estimates, strict=True)
            ]
        )

    def propose_mixes(self, max_seller_count: int) -> list[tuple[float, list[SellerProfile]]]:
        """Return every mix that the search visits with its objective, best first."""
        objectives: dict[_Members, float] = {}
        beam: dict[_Members, FloatArray] = {(): self._session.buyer_votes}
        for size in range(1, min(max_seller_count, len(self._shortlist)) + 1):
            best_objective = max(objectives.values(), default=-math.inf)
            level = {
                tuple(sorted((*members, index))): mix_votes + votes
                for members, mix_votes in beam.items()
                for index, votes in enumerate(self._votes)
                if index not in members
            }
            objectives |= {key: self._compute_objective(key, level[key]) for key in level}
            leaders = sorted(level, key=objectives.__getitem__, reverse=True)[:_BEAM_WIDTH]
            if size > 2 and objectives[leaders[0]] <= best_objective:
                break
            beam = {members: level[members] for members in leaders}
        return [
            (objectives[members], [self._shortlist[index] for index in members])
            for members in sorted(objectives, key=objectives.__getitem__, reverse=True)
        ]

    def _compute_objective(self, members: _Members, mix_votes: FloatArray) -> float:
        sizes = self._sizes[list(members)]
        errors = sizes @ self._proxy_errors[list(members)] / sizes.sum()
        supported_gain, confirmed_gain = self._session.score_votes(mix_votes) + errors
        excess_gain = max(confirmed_gain - self._max_gain, 0)
        penalty = (1 + _OVER_BUDGET_PENALTY) * excess_gain + _LINE_COST * len(members)
        return float(supported_gain - penalty)
