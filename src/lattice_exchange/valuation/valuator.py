"""From a request to a valuation: choose the mix, estimate its gain, and price it."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from functools import cached_property

from lattice_exchange.protocol.api_quotes import MAX_MIX_SIZE, NoSaleReason, OmittedSeller
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.text.explanations import COPY_REASONS
from lattice_exchange.valuation.estimation.absent_recalls import include_absent_recalls
from lattice_exchange.valuation.estimation.breakdown import Breakdown, build_breakdown
from lattice_exchange.valuation.estimation.class_intervals import estimate_unlisted_shares
from lattice_exchange.valuation.estimation.constants import load_constants
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.budget_search import search_within_budget
from lattice_exchange.valuation.pricing.candidate_mixes import CandidateMixes
from lattice_exchange.valuation.pricing.candidates import Candidates, select_candidates
from lattice_exchange.valuation.pricing.delivered_interval import predict_delivered_intervals
from lattice_exchange.valuation.pricing.offers import Offer, OfferBuilder
from lattice_exchange.valuation.pricing.prices import (
    round_baseline_score,
    round_deliverable_gain,
    round_figure,
)
from lattice_exchange.valuation.pricing.reserve import find_validation_defect
from lattice_exchange.valuation.pricing.search import SearchResult, search_best_mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest

ESTIMATOR_VERSION = load_constants().estimator_version


class Valuator:
    """Values requests for one task. `session` caches the work that they share."""

    def __init__(self, task: PreparedTask, cache: ResultCache | None = None) -> None:
        self.session = TaskSession(task, cache)

    @cached_property
    def breakdown(self) -> Breakdown:
        """The task's classes and subgroups, with the buyer's current scores on them."""
        return build_breakdown(self.session)

    def value_request(
        self,
        market: Market,
        request: ValuationRequest,
        tariff: Tariff,
        credits: Mapping[str, int] | None = None,
    ) -> Valuation:
        """Value the named mix, or the best mix within the request's limits.

        `credits` has the buyer's credit in cents, by seller ID.

        Raises:
            LatticeError: `unknown_seller`, or `numerical_failure`.
        """
        _require_listed(market, request.seller_ids)
        builder = OfferBuilder(self.session, market, tariff, credits)
        if request.is_search:
            return self._value_best_mix(builder, request)
        return self._value_named_mix(builder, request, is_final=True)

    def rank_sellers(
        self,
        market: Market,
        seller_ids: Sequence[str],
        tariff: Tariff,
        credits: Mapping[str, int] | None = None,
    ) -> list[Valuation]:
        """Value each seller alone, in the order of `seller_ids`.

        An offer equals that of a quote. `predicted_gain`, which orders a ranking, is the screening
        estimate, so no unproven release raises a seller's rank.
        """
        _require_listed(market, seller_ids)
        builder = OfferBuilder(self.session, market, tariff, credits)
        return [
            self._value_named_mix(builder, ValuationRequest((seller_id,)), is_final=False)
            for seller_id in seller_ids
        ]

    def prepare_sellers(self, market: Market, seller_ids: Sequence[str]) -> None:
        """Cache the fusion's terms and the teacher's predictions of each of `seller_ids`."""
        for profile in _get_profiles(market, seller_ids):
            self.session.evaluate_seller(profile)

    def compute_distances(self, market: Market, seller_ids: Sequence[str]) -> list[float]:
        """Return each seller's distance to the validation set, rounded for release."""
        profiles = _get_profiles(market, seller_ids)
        return [round_figure(self.session.get_distance(profile)) for profile in profiles]

    def _value_named_mix(
        self, builder: OfferBuilder, request: ValuationRequest, *, is_final: bool
    ) -> Valuation:
        """Predict the gain of all named sellers, and sell those that add gain."""
        profiles = _get_profiles(builder.market, request.seller_ids)
        reasons = builder.find_ineligible_sellers(request.seller_ids)
        eligible = [profile for profile in profiles if profile.seller_id not in reasons]
        shares = builder.compute_shares(eligible)
        offer = builder.build_offer(shares)
        valuation = self._describe_offer(builder, offer)
        if offer and is_final:
            valuation = self._add_delivery(valuation, offer)
        valuation = self._add_prediction(valuation, profiles, is_final=is_final)
        return _add_omissions(valuation, request, reasons, default_reason="no_gain")

    def _value_best_mix(self, builder: OfferBuilder, request: ValuationRequest) -> Valuation:
        candidates, limit = _select_candidates(builder, request), _get_seller_limit(request)
        if request.budget_cents is None:
            result = search_best_mix(builder, candidates, limit)
        else:
            result = search_within_budget(
                builder, self.breakdown, candidates, limit, request.budget_cents
            )
        return self.describe_search(builder, request, result)

    def build_candidate_mixes(
        self, builder: OfferBuilder, request: ValuationRequest
    ) -> CandidateMixes:
        """Return the mixes of the price curve of `request`. Its budget does not change them."""
        return CandidateMixes(
            builder,
            self.breakdown,
            _select_candidates(builder, request),
            _get_seller_limit(request),
            is_exact=request.is_exact_mix,
        )

    def describe_search(
        self, builder: OfferBuilder, request: ValuationRequest, result: SearchResult
    ) -> Valuation:
        """Value the mix of `result`, and account for the other sellers of `request`."""
        market, reasons = builder.market, builder.find_ineligible_sellers(request.seller_ids)
        bias = result.selection_bias
        offer = builder.build_offer(result.shares)
        valuation = self._describe_offer(builder, offer, bias)
        if offer:
            valuation = self._add_delivery(valuation, offer, bias)
        if profiles := _get_profiles(market, result.shares):
            valuation = self._add_prediction(valuation, profiles, bias, is_final=True)
        valuation = replace(valuation, cheapest_price_cents=result.cheapest_price_cents)
        return _add_omissions(
            valuation, request, reasons | result.reasons, default_reason="not_selected"
        )

    def _describe_offer(
        self, builder: OfferBuilder, offer: Offer | None, selection_bias: float = 0.0
    ) -> Valuation:
        task = self.session.task
        current_score = self.breakdown.current_score
        valuation = Valuation(
            round_baseline_score(task.baseline_score),
            round_figure(task.reference_gain),
            builder.free_alternative,
            validation_defect=find_validation_defect(self.session),
            current_score=None if current_score is None else round_figure(current_score),
        )
        if offer is None:
            return valuation
        profiles = builder.get_profiles(line.seller_id for line in offer.lines)
        estimate = self.session.estimate_mix(profiles, is_final=True).estimate
        return replace(
            valuation,
            selection_bias=selection_bias,
            offered_gain=round_figure(estimate.predicted_gain),
            offered_interval=self._compute_interval(estimate, selection_bias),
            deliverable_gain=round_deliverable_gain(task.baseline_score, offer.deliverable.gain),
            priced_gain=offer.priced_gain,
            price_cents=offer.price_cents,
            list_price_cents=sum(line.list_cents for line in offer.lines),
            subset_prices=offer.subset_prices,
            lines=offer.lines,
        )

    def _add_delivery(
        self, valuation: Valuation, offer: Offer, selection_bias: float = 0.0
    ) -> Valuation:
        """Add the fields of a quote that a ranking does not have."""
        fusion, breakdown = offer.deliverable, self.breakdown
        intervals = predict_delivered_intervals(self.session, fusion, selection_bias)
        class_gains, group_gains = breakdown.describe_quoted_gains(
            fusion.logits, fusion.distillation_loss
        )
        margin = valuation.deliverable_gain - valuation.free_alternative.gain
        return replace(
            valuation,
            deliverable_interval=round_interval(self.session.task.baseline_score, *intervals.gain),
            delivered_score_interval=intervals.score,
            delivered_class_gains=class_gains,
            delivered_group_gains=group_gains,
            overfitting_deduction=round_figure(margin - round_figure(offer.margin)),
            cap_deduction=round_figure(round_figure(offer.margin) - offer.priced_gain),
            surrogate_gain=round_figure(self.session.fusion.measure_sketch_gain(offer.deliverable)),
        )

    def estimate_breakdown(self, profiles: Sequence[SellerProfile]) -> tuple[Estimate, Mix]:
        """Return the estimate that gives the gains by class, and the rows that it stands for."""
        session, entry = self.session, self.session.estimate_mix(profiles, is_final=True)
        mix = session.include_stored_rows(entry.mix)
        return include_absent_recalls(session.task, mix, entry.estimate, session.cache), mix

    def _add_prediction(
        self,
        valuation: Valuation,
        profiles: Sequence[SellerProfile],
        selection_bias: float = 0.0,
        *,
        is_final: bool,
    ) -> Valuation:
        if is_final:
            estimate, mix = self.estimate_breakdown(profiles)
        else:
            estimate = self.session.estimate_ranking_entry(profiles, is_exact=True)
        valuation = replace(
            valuation,
            predicted_gain=round_figure(estimate.predicted_gain),
            gain_interval=self._compute_interval(estimate, selection_bias),
            pilot_ids=estimate.pilot_ids,
        )
        return self._add_breakdown(valuation, estimate, mix) if is_final else valuation

    def _add_breakdown(self, valuation: Valuation, estimate: Estimate, mix: Mix) -> Valuation:
        shares = estimate_unlisted_shares(self.session.task, mix)
        return replace(
            valuation,
            **self.breakdown.describe_pooled_gains(estimate, shares)._asdict(),
            learning_curve=tuple(
                (row_count, round_figure(gain)) for row_count, gain in estimate.learning_curve
            ),
        )

    def _compute_interval(self, estimate: Estimate, selection_bias: float) -> tuple[float, float]:
        """Lower only the lower end by `selection_bias`: real training shares the same rows."""
        lower, upper = estimate.gain_interval
        return round_interval(self.session.task.baseline_score, lower - selection_bias, upper)


def round_interval(baseline_score: float, *bounds: float) -> tuple[float, float]:
    """Limit both ends to the gains that leave the score between 0 and 100.

    The limits are rounded outwards, so that an interval can contain a perfect score.
    """
    tenths = round(10 * baseline_score, 3)
    min_gain, max_gain = -math.ceil(tenths) / 10, 100 - math.floor(tenths) / 10
    lower, upper = (round_figure(min(max(gain, min_gain), max_gain)) for gain in bounds)
    return lower, upper


def _add_omissions(
    valuation: Valuation,
    request: ValuationRequest,
    reasons: Mapping[str, str],
    *,
    default_reason: str,
) -> Valuation:
    """Account for each seller of `request` that has no line, and for a quote without lines."""
    unsold_ids = set(request.seller_ids) - {line.seller_id for line in valuation.lines}
    counts = Counter(sorted(reason for key, reason in reasons.items() if key in unsold_ids))
    counts += Counter({default_reason: len(unsold_ids) - counts.total()})
    named_ids = [] if request.is_whole_market else sorted(unsold_ids)
    omitted = tuple(OmittedSeller(key, reasons.get(key, default_reason)) for key in named_ids)
    reason: NoSaleReason | None = "no_gain"
    if valuation.cheapest_price_cents is not None:
        reason = "over_budget"
    elif counts and counts.keys() <= COPY_REASONS.keys():
        reason = None  # No seller was priced.
    no_sale_reason = None if valuation.lines else reason
    return replace(
        valuation, omitted=omitted, omitted_counts=dict(counts), no_sale_reason=no_sale_reason
    )


def _select_candidates(builder: OfferBuilder, request: ValuationRequest) -> Candidates:
    ineligible = builder.find_ineligible_sellers(request.seller_ids)
    seller_ids = sorted({*request.seller_ids} - ineligible.keys())
    if request.is_exact_mix:
        return Candidates(seller_ids)
    return select_candidates(builder, seller_ids, request.max_seller_count)


def _get_seller_limit(request: ValuationRequest) -> int:
    return request.max_seller_count or MAX_MIX_SIZE


def _require_listed(market: Market, seller_ids: Sequence[str]) -> None:
    if unknown_ids := [key for key in seller_ids if key not in market.profiles]:
        raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"seller_ids has unlisted {unknown_ids}")


def _get_profiles(market: Market, seller_ids: Iterable[str]) -> list[SellerProfile]:
    return [market.profiles[seller_id] for seller_id in seller_ids]
