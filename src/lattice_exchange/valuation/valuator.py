"""From a request to a valuation: choose the mix, estimate its gain, and price it."""

import math
from collections.abc import Sequence

from lattice_exchange.models.network import Architecture, compute_logits, compute_softmax
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.breakdown import compute_class_gains, compute_group_gains
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.market import Market
from lattice_exchange.valuation.nearest import select_nearest_ids
from lattice_exchange.valuation.offers import (
    Offer,
    build_offer,
    compute_shares,
    remove_copies,
    round_figure,
)
from lattice_exchange.valuation.profile import SellerProfile
from lattice_exchange.valuation.result_cache import LocalResultCache, ResultCache
from lattice_exchange.valuation.search import NEAREST_COUNT, search_mixes
from lattice_exchange.valuation.session import TaskSession
from lattice_exchange.valuation.task import PreparedTask
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest

ESTIMATOR_VERSION = "2"


class Valuator:
    """Values requests for one task, and caches the work that they share."""

    def __init__(
        self, context: MarketContext, task: PreparedTask, cache: ResultCache | None = None
    ) -> None:
        self._cache = cache or LocalResultCache()
        self._task = task
        self._session = TaskSession(task, self._cache)

    def value(self, market: Market, request: ValuationRequest, tariff: Tariff) -> Valuation:
        """Value the named mix, or the best mix within the request's limits.

        Raises:
            LatticeError: `unknown_seller`, or `numerical_failure`.
        """
        if request.max_seller_count is None and request.budget_cents is None:
            profiles = _get_profiles(market, request.seller_ids)
            return self._value_named_mix(market, profiles, tariff, is_final=True)
        _require_listed(market, request.seller_ids)
        candidates = _get_profiles(
            market,
            select_nearest_ids(self._task, self._cache, market, request.seller_ids, NEAREST_COUNT),
        )
        result = search_mixes(self._session, market, candidates, request, tariff)
        chosen = _get_profiles(market, list(result.shares))
        return self._build_valuation(
            market, chosen, result.shares, tariff, optimism=result.optimism
        )

    def rank_sellers(
        self, market: Market, seller_ids: Sequence[str], tariff: Tariff
    ) -> list[Valuation]:
        """Value each seller alone with the screening estimate, in the order of `seller_ids`."""
        return [
            self._value_named_mix(market, [profile], tariff, is_final=False)
            for profile in _get_profiles(market, seller_ids)
        ]

    def compute_distances(self, market: Market, seller_ids: Sequence[str]) -> list[float]:
        """Return each seller's distance to the validation set, rounded for release."""
        profiles = _get_profiles(market, seller_ids)
        return [round_figure(self._session.get_distance(profile)) for profile in profiles]

    def score_parameters(self, architecture: Architecture, parameters: FloatArray) -> float:
        """Return the gain of a model on model inputs over the baseline, in points."""
        logits = compute_logits(parameters, architecture, self._session.panel.inputs)
        return self._session.score_votes(compute_softmax(logits))

    def _value_named_mix(
        self, market: Market, profiles: list[SellerProfile], tariff: Tariff, *, is_final: bool
    ) -> Valuation:
        shares = compute_shares(self._session, market, remove_copies(market, profiles)[0])
        return self._build_valuation(market, profiles, shares, tariff, is_final=is_final)

    def _build_valuation(
        self,
        market: Market,
        profiles: list[SellerProfile],
        shares: dict[str, float],
        tariff: Tariff,
        *,
        optimism: float = 0.0,
        is_final: bool = True,
    ) -> Valuation:
        """Predict the gain of all `profiles`, and sell those that are in `shares`."""
        task = self._task
        baseline_score = round(task.baseline_score, 2)
        reference_gain = round_figure(task.reference_gain)
        if not profiles:
            return Valuation(baseline_score=baseline_score, reference_gain=reference_gain)
        estimate = self._session.estimate_mix(market, profiles, is_final=is_final).estimate
        gain, half_width = estimate.predicted_gain - optimism, estimate.half_width
        max_gain = gain if len(shares) == len(profiles) else math.inf
        offer = build_offer(self._session, market, shares, tariff, max_gain)
        return Valuation(
            baseline_score=baseline_score,
            predicted_gain=round_figure(gain),
            gain_interval=(round_figure(gain - half_width), round_figure(gain + half_width)),
            deliverable_gain=offer.deliverable_gain,
            priced_gain=offer.priced_gain,
            surrogate_gain=offer.surrogate_gain,
            reference_gain=reference_gain,
            price_cents=offer.price_cents,
            lines=offer.lines,
            excluded=_list_excluded(market, profiles, offer),
            pilot_ids=estimate.pilot_ids,
            class_gains=compute_class_gains(task, estimate),
            group_gains=compute_group_gains(task, estimate),
            learning_curve=tuple(
                (row_count, round_figure(point_gain - optimism))
                for row_count, point_gain in estimate.learning_curve
            ),
        )


def _require_listed(market: Market, seller_ids: Sequence[str]) -> None:
    if unknown_ids := [key for key in seller_ids if key not in market.profiles]:
        raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"seller_ids has unlisted {unknown_ids}")


def _get_profiles(market: Market, seller_ids: Sequence[str]) -> list[SellerProfile]:
    _require_listed(market, seller_ids)
    return [market.profiles[seller_id] for seller_id in seller_ids]


def _list_excluded(
    market: Market, profiles: list[SellerProfile], offer: Offer
) -> tuple[tuple[str, str], ...]:
    _, reasons = remove_copies(market, profiles)
    unsold_ids = {p.seller_id for p in profiles} - {line.seller_id for line in offer.lines}
    return tuple((seller_id, reasons.get(seller_id, "no_gain")) for seller_id in sorted(unsold_ids))
