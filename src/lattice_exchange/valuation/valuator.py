"""From a request to a valuation: choose the mix, estimate its gain, and price it."""

from collections import OrderedDict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from lattice_exchange.models.network import Architecture, compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.breakdown import compute_class_gains, compute_group_gains
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.distance import compute_distance
from lattice_exchange.valuation.estimator import Estimate, estimate_gain
from lattice_exchange.valuation.experts import ExpertPanel, sum_votes
from lattice_exchange.valuation.market import Market
from lattice_exchange.valuation.mix import Mix
from lattice_exchange.valuation.pricing import compute_line_amounts, compute_shapley_values
from lattice_exchange.valuation.profile import SellerProfile
from lattice_exchange.valuation.search import MIN_IMPROVEMENT, propose_mixes
from lattice_exchange.valuation.task import PreparedTask
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationLine, ValuationRequest

ESTIMATOR_VERSION = "1"

_NEAREST_COUNT = 128
_SHORTLIST_COUNT = 10
_FINALIST_COUNT = 5
_MAX_FINALIST_COUNT = 16
_MIN_SOLO_GAIN = -0.5
_BUYER_SHARES = (0.1, 0.25, 0.5)
_CACHED_ESTIMATE_COUNT = 256


@dataclass(frozen=True)
class _Offer:
    """What is sold of a mix."""

    lines: tuple[ValuationLine, ...] = ()
    excluded: tuple[tuple[str, str], ...] = ()
    deliverable_gain: float = 0.0
    priced_gain: float = 0.0
    surrogate_gain: float = 0.0

    @property
    def price_cents(self) -> int:
        return sum(line.amount_cents for line in self.lines)


class Valuator:
    """Values requests for one task, and caches the work that they share."""

    def __init__(self, context: MarketContext, task: PreparedTask) -> None:
        self._task = task
        self._panel = ExpertPanel(task)
        self._buyer_votes = len(task.train.labels) * task.baseline_probabilities.mean(axis=0)
        self._distances: dict[str, float] = {}
        self._screening_scores: dict[str, float] = {}
        self._estimates: OrderedDict[tuple[str, ...], tuple[Mix, Estimate]] = OrderedDict()

    def value(self, market: Market, request: ValuationRequest, tariff: Tariff) -> Valuation:
        """Value the named mix, or the best mix within the request's limits.

        Raises:
            LatticeError: `unknown_seller`, or `numerical_failure`.
        """
        profiles = _get_profiles(market, request.seller_ids)
        if request.max_seller_count is not None or request.budget_cents is not None:
            profiles = self._search(market, profiles, request, tariff)
        if not profiles:
            return self._build_empty_valuation()
        _, estimate = self.estimate_mix(market, profiles)
        return self._build_valuation(estimate, self._build_offer(market, profiles, tariff))

    def rank_sellers(
        self, market: Market, seller_ids: Sequence[str], tariff: Tariff
    ) -> list[Valuation]:
        """Value each seller alone, in the order of `seller_ids`."""
        return [self.value(market, ValuationRequest((key,)), tariff) for key in seller_ids]

    def compute_distances(self, market: Market, seller_ids: Sequence[str]) -> list[float]:
        """Return each seller's distance to the validation set, rounded for release."""
        return [_round_value(self._get_distance(p)) for p in _get_profiles(market, seller_ids)]

    def score_parameters(self, architecture: Architecture, parameters: FloatArray) -> float:
        """Return the gain of a model on model inputs over the baseline, in points."""
        logits = compute_logits(parameters, architecture, self._panel.inputs)
        return self._task.scorer.score(compute_softmax(logits)) - self._task.baseline_score

    def estimate_mix(
        self, market: Market, profiles: Iterable[SellerProfile]
    ) -> tuple[Mix, Estimate]:
        """Return the mix of `profiles` under the task's weighting, and its unrounded estimate."""
        pooled = Mix.from_profiles(profiles, len(self._task.train.labels))
        joint_ids = (pilot.pilot_id for pilot in market.summary.joint_pilots)
        key = (*(profile.evidence_id for profile in pooled.profiles), *joint_ids)
        entry = self._estimates.pop(key, None) or max(
            (
                (mix, estimate_gain(self._task, self._panel, market, mix))
                for mix in self._list_weightings(pooled)
            ),
            key=lambda entry: entry[1].predicted_gain,
        )
        self._estimates[key] = entry
        if len(self._estimates) > _CACHED_ESTIMATE_COUNT:
            self._estimates.popitem(last=False)
        return entry

    def _list_weightings(self, pooled: Mix) -> list[Mix]:
        if self._task.weighting == "pooled":
            return [pooled]
        seller_shares = [pooled.row_counts]
        if len(pooled.profiles) > 1:
            scores = np.array([self._get_screening_score(p) for p in pooled.profiles])
            seller_shares.append(
                np.sqrt(pooled.row_counts) * (np.exp((scores - scores.max()) / 3) + 1e-3)
            )
        return [pooled, *(pooled.reweight(s, b) for s in seller_shares for b in _BUYER_SHARES)]

    def _get_distance(self, profile: SellerProfile) -> float:
        if profile.evidence_id not in self._distances:
            self._distances[profile.evidence_id] = compute_distance(
                profile.embedding,
                self._task.validation_embedding,
                self._task.validation_moments.shares,
            )
        return self._distances[profile.evidence_id]

    def _compute_votes(self, profile: SellerProfile) -> FloatArray:
        return sum_votes([self._panel.get_expert(profile)], [profile.moments.counts.sum()])

    def _get_screening_score(self, profile: SellerProfile) -> float:
        if profile.evidence_id not in self._screening_scores:
            votes = self._buyer_votes + self._compute_votes(profile)
            self._screening_scores[profile.evidence_id] = self._task.scorer.score(votes)
        return self._screening_scores[profile.evidence_id]

    def _search(
        self,
        market: Market,
        candidates: list[SellerProfile],
        request: ValuationRequest,
        tariff: Tariff,
    ) -> list[SellerProfile]:
        """Shortlist by distance and screening score, search on the proxy, estimate the finalists."""
        task = self._task
        candidates, _ = _remove_copies(market, candidates)
        nearest = sorted(candidates, key=self._get_distance)[:_NEAREST_COUNT]
        budget_cents = np.inf if request.budget_cents is None else request.budget_cents
        max_score = task.baseline_score + max(task.reference_gain, 0)
        max_score += budget_cents / max(tariff.cents_per_point, 1)
        nearest.sort(
            key=lambda profile: abs(min(max_score, 100) - self._get_screening_score(profile))
        )
        shortlist = {p.seller_id: p for p in nearest[:_SHORTLIST_COUNT]}
        proposals = propose_mixes(
            self._buyer_votes,
            {seller_id: self._compute_votes(profile) for seller_id, profile in shortlist.items()},
            task.scorer.score,
            request.max_seller_count or len(shortlist),
        )
        ranked = sorted(
            proposals, key=lambda members: abs(min(max_score, 100) - proposals[members])
        )
        best_value, best_profiles = 0.0, []
        for index, members in enumerate(ranked[:_MAX_FINALIST_COUNT]):
            if index >= _FINALIST_COUNT and best_profiles:
                break
            offer = self._build_offer(market, [shortlist[key] for key in sorted(members)], tariff)
            if offer.lines and offer.price_cents <= budget_cents:
                profiles = [shortlist[line.seller_id] for line in offer.lines]
                _, estimate = self.estimate_mix(market, profiles)
                value = (estimate.predicted_gain + offer.deliverable_gain) / 2
                if value > best_value + MIN_IMPROVEMENT * (len(profiles) > len(best_profiles)):
                    best_value, best_profiles = value, profiles
        return best_profiles

    def _build_offer(self, market: Market, named: list[SellerProfile], tariff: Tariff) -> _Offer:
        """Drop the sellers that add nothing, and price the rest."""
        distinct, copies = _remove_copies(market, named)
        shares = self._compute_shares(market, distinct)
        sold = [profile for profile in distinct if profile.seller_id in shares]
        offer = _Offer()
        if sold:
            mix, estimate = self.estimate_mix(market, sold)
            deliverable_gain = _round_value(min(estimate.evidence_gain, estimate.predicted_gain))
            if deliverable_gain > 0:
                offer = self._price_mix(mix, estimate, deliverable_gain, shares, tariff)
        sold_ids = {line.seller_id for line in offer.lines}
        unsold = [(p.seller_id, "no_gain") for p in distinct if p.seller_id not in sold_ids]
        return _Offer(
            offer.lines,
            tuple(sorted(copies + unsold)),
            offer.deliverable_gain,
            offer.priced_gain,
            offer.surrogate_gain,
        )

    def _compute_shares(self, market: Market, profiles: list[SellerProfile]) -> dict[str, float]:
        """Return the positive Shapley values of the sellers that do no harm alone."""
        players = [
            profile
            for profile in sorted(profiles, key=lambda profile: profile.seller_id)
            if self._task.weighting == "optimized"
            or self.estimate_mix(market, [profile])[1].predicted_gain > _MIN_SOLO_GAIN
        ]
        if len(players) < 2:
            return {profile.seller_id: 1.0 for profile in players}
        votes = [self._compute_votes(profile) for profile in players]
        values = compute_shapley_values(self._buyer_votes, votes, self._task.scorer.score)
        rounded = {p.seller_id: round(value, 2) for p, value in zip(players, values, strict=True)}
        positive = {seller_id: value for seller_id, value in rounded.items() if value > 0}
        return positive or {players[int(values.argmax())].seller_id: 1.0}

    def _price_mix(
        self,
        mix: Mix,
        estimate: Estimate,
        deliverable_gain: float,
        shares: dict[str, float],
        tariff: Tariff,
    ) -> _Offer:
        priced_gain = _round_value(max(0, deliverable_gain - max(self._task.reference_gain, 0)))
        amounts = compute_line_amounts(
            priced_gain,
            [shares[profile.seller_id] for profile in mix.profiles],
            [profile.operator_gain for profile in mix.profiles],
            tariff,
        )
        lines = tuple(
            ValuationLine(
                p.seller_id,
                p.commitment_id,
                float(weight),
                _round_value(self._get_distance(p)),
                amount,
            )
            for p, weight, amount in zip(mix.profiles, mix.loss_shares, amounts, strict=True)
        )
        return _Offer(
            lines, (), deliverable_gain, priced_gain, _round_value(estimate.surrogate_gain)
        )

    def _build_valuation(self, estimate: Estimate, offer: _Offer) -> Valuation:
        gain, half_width = estimate.predicted_gain, estimate.half_width
        return Valuation(
            baseline_score=round(self._task.baseline_score, 2),
            predicted_gain=_round_value(gain),
            gain_interval=(_round_value(gain - half_width), _round_value(gain + half_width)),
            deliverable_gain=offer.deliverable_gain,
            priced_gain=offer.priced_gain,
            surrogate_gain=offer.surrogate_gain,
            reference_gain=_round_value(self._task.reference_gain),
            price_cents=offer.price_cents,
            lines=offer.lines,
            excluded=offer.excluded,
            pilot_ids=estimate.pilot_ids,
            class_gains=compute_class_gains(self._task, estimate),
            group_gains=compute_group_gains(self._task, estimate),
            learning_curve=tuple((size, _round_value(g)) for size, g in estimate.learning_curve),
        )

    def _build_empty_valuation(self) -> Valuation:
        baseline_score = round(self._task.baseline_score, 2)
        reference_gain = _round_value(self._task.reference_gain)
        return Valuation(
            baseline_score,
            0.0,
            (0.0, 0.0),
            0.0,
            0.0,
            0.0,
            reference_gain,
            0,
            (),
            (),
            (),
            {},
            {},
            (),
        )


def _round_value(value: float) -> float:
    """Round a released figure to a tenth. Finer figures would help to rebuild a sketch."""
    if not np.isfinite(value):
        raise LatticeError(ErrorCode.NUMERICAL_FAILURE, "the estimate is not finite")
    return round(float(value), 1) + 0.0


def _get_profiles(market: Market, seller_ids: Sequence[str]) -> list[SellerProfile]:
    if unknown_ids := [key for key in seller_ids if key not in market.profiles]:
        raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"seller_ids has unlisted {unknown_ids}")
    return [market.profiles[seller_id] for seller_id in seller_ids]


def _remove_copies(
    market: Market, profiles: list[SellerProfile]
) -> tuple[list[SellerProfile], list[tuple[str, str]]]:
    """Keep the first-listed table of each clone group; return the others with the reason."""
    kept: dict[str, SellerProfile] = {}
    removed = []
    for profile in sorted(profiles, key=lambda p: (p.listing_sequence, p.seller_id)):
        original_id = market.summary.original_ids.get(profile.seller_id, profile.seller_id)
        if profile.seller_id in market.summary.reference_copy_ids:
            removed.append((profile.seller_id, "public_data"))
        elif kept.setdefault(original_id, profile) is not profile:
            removed.append((profile.seller_id, "duplicate"))
    return list(kept.values()), removed
