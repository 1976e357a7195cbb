"""From a request to a valuation: choose the mix, estimate its gain, and price it."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.estimation.breakdown import compute_class_gains, compute_group_gains
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.nearest import select_nearest_ids
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.offers import (
    build_offer,
    compute_delivery_shares,
    compute_shares,
    remove_copies,
    round_figure,
)
from lattice_exchange.valuation.pricing.reserve import get_consensus_labels, get_repeated_rows
from lattice_exchange.valuation.pricing.search import NEAREST_COUNT, search_mixes
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest

ESTIMATOR_VERSION = "3"


class Valuator:
    """Values requests for one task. `session` caches the work that they share."""

    def __init__(self, task: PreparedTask, cache: ResultCache | None = None) -> None:
        self.session = TaskSession(task, cache)

    def value_request(self, market: Market, request: ValuationRequest, tariff: Tariff) -> Valuation:
        """Value the named mix, or the best mix within the request's limits.

        Raises:
            LatticeError: `unknown_seller`, or `numerical_failure`.
        """
        _require_listed(market, request.seller_ids)
        if request.is_search:
            return self._value_best_mix(market, request, tariff)
        profiles = _get_profiles(market, request.seller_ids)
        estimate = self.session.estimate_mix(market, profiles, is_final=True).estimate
        return self._add_breakdown(self._value_mix(market, profiles, estimate, tariff), estimate)

    def rank_sellers(
        self, market: Market, seller_ids: Sequence[str], tariff: Tariff
    ) -> list[Valuation]:
        """Value each seller alone with the screening estimate, in the order of `seller_ids`."""
        _require_listed(market, seller_ids)
        return [
            self._value_mix(
                market, [profile], self.session.estimate_mix(market, [profile]).estimate, tariff
            )
            for profile in _get_profiles(market, seller_ids)
        ]

    def compute_distances(self, market: Market, seller_ids: Sequence[str]) -> list[float]:
        """Return each seller's distance to the validation set, rounded for release."""
        profiles = _get_profiles(market, seller_ids)
        return [round_figure(self.session.get_distance(profile)) for profile in profiles]

    def _value_mix(
        self, market: Market, profiles: list[SellerProfile], estimate: Estimate, tariff: Tariff
    ) -> Valuation:
        """Report the `estimate` of all `profiles`, and sell those that add gain."""
        originals, reasons = remove_copies(market, profiles)
        shares = compute_shares(self.session, market, originals)
        max_gain = estimate.predicted_gain if len(shares) == len(profiles) else math.inf
        valuation = self._build_valuation(market, estimate, shares, tariff, max_gain)
        unsold_ids = {p.seller_id for p in profiles} - {line.seller_id for line in valuation.lines}
        excluded = tuple((key, reasons.get(key, "no_gain")) for key in sorted(unsold_ids))
        return replace(valuation, excluded=excluded)

    def _value_best_mix(
        self, market: Market, request: ValuationRequest, tariff: Tariff
    ) -> Valuation:
        session = self.session
        nearest_ids = select_nearest_ids(
            session.task, session.cache, market, request.seller_ids, NEAREST_COUNT
        )
        result = search_mixes(session, market, _get_profiles(market, nearest_ids), request, tariff)
        if not result.shares:
            return self._build_empty_valuation()
        profiles = _get_profiles(market, list(result.shares))
        estimate = session.estimate_mix(market, profiles, is_final=True).estimate
        # The prediction is for the validation rows, whose luck real training shares. The buyer
        # should neither pay for that luck nor rely on it.
        unbiased_gain = estimate.predicted_gain - result.selection_bias
        valuation = self._build_valuation(market, estimate, result.shares, tariff, unbiased_gain)
        interval = (
            self._round_bound(unbiased_gain - estimate.half_width),
            valuation.gain_interval[1],
        )
        return self._add_breakdown(replace(valuation, gain_interval=interval), estimate)

    def _round_bound(self, gain: float) -> float:
        """Limit an end of an interval to the gains that leave the score between 0 and 100."""
        baseline_score = self.session.task.baseline_score
        return round_figure(min(max(gain, -baseline_score), 100 - baseline_score))

    def _build_empty_valuation(self) -> Valuation:
        task = self.session.task
        return Valuation(round(task.baseline_score, 2), round_figure(task.reference_gain))

    def _build_valuation(
        self,
        market: Market,
        estimate: Estimate,
        shares: Mapping[str, float],
        tariff: Tariff,
        max_gain: float,
    ) -> Valuation:
        gain, half_width = estimate.predicted_gain, estimate.half_width
        shares = compute_delivery_shares(self.session, market, shares)
        offer = build_offer(self.session, market, shares, tariff, max_gain)
        return replace(
            self._build_empty_valuation(),
            predicted_gain=round_figure(gain),
            gain_interval=(
                self._round_bound(gain - half_width),
                self._round_bound(gain + half_width),
            ),
            deliverable_gain=offer.deliverable_gain,
            priced_gain=offer.priced_gain,
            surrogate_gain=offer.surrogate_gain,
            price_cents=offer.price_cents,
            lines=offer.lines,
            pilot_ids=estimate.pilot_ids,
            validation_defect=get_consensus_labels(self.session, market).defect,
        )

    def _add_breakdown(self, valuation: Valuation, estimate: Estimate) -> Valuation:
        task, is_distinct = self.session.task, ~get_repeated_rows(self.session)
        return replace(
            valuation,
            class_gains=compute_class_gains(task, estimate, is_distinct),
            group_gains=compute_group_gains(task, estimate, is_distinct),
            learning_curve=tuple(
                (row_count, round_figure(gain)) for row_count, gain in estimate.learning_curve
            ),
        )


def _require_listed(market: Market, seller_ids: Sequence[str]) -> None:
    if unknown_ids := [key for key in seller_ids if key not in market.profiles]:
        raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"seller_ids has unlisted {unknown_ids}")


def _get_profiles(market: Market, seller_ids: Sequence[str]) -> list[SellerProfile]:
    return [market.profiles[seller_id] for seller_id in seller_ids]
