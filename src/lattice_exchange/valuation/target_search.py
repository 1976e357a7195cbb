"""The cheapest mix that meets a buyer's requirements, and the best score at each price."""

import heapq
import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from functools import cached_property, partial

from lattice_exchange.protocol.api import MAX_AMOUNT_CENTS
from lattice_exchange.protocol.api_quotes import MAX_MIX_SIZE, NoSaleReason, PricePoint, add_gain
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.pricing.candidate_mixes import (
    CandidateMix,
    CandidateMixes,
    PricedMix,
    estimate_mix_bias,
)
from lattice_exchange.valuation.pricing.min_prices import apply_min_prices
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.prices import round_baseline_score
from lattice_exchange.valuation.pricing.requirements import (
    NO_REQUIREMENTS,
    ReleasedFigures,
    Requirements,
    compute_released_figures,
)
from lattice_exchange.valuation.pricing.search import SearchResult
from lattice_exchange.valuation.tasks.subsets import split_by_kind
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationLine, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator


@dataclass(frozen=True)
class _Selection:
    """The mix that is sold, if any, and the sellers that declined an earlier choice."""

    offer: PricedMix | None
    declined_ids: tuple[str, ...] = ()


class TargetSearch:
    """Selects among one set of `CandidateMixes`, within the limits of `request`."""

    def __init__(
        self,
        valuator: Valuator,
        market: Market,
        request: ValuationRequest,
        tariff: Tariff,
        credits: Mapping[str, int],
        min_prices: Mapping[str, int],
    ) -> None:
        self._valuator, self._request, self._min_prices = valuator, request, min_prices
        self._builder = OfferBuilder(valuator.session, market, tariff, credits)
        self._budget_cents = (
            MAX_AMOUNT_CENTS if request.budget_cents is None else request.budget_cents
        )
        self._selected_mixes: dict[tuple[ValuationLine, ...], PricedMix] = {}

    def value_requirements(self, requirements: Requirements) -> Valuation:
        """Value the cheapest mix that meets `requirements`, or the best if they have no target."""
        classes, groups = split_by_kind(self._valuator.breakdown.scorer.withheld)
        unchecked_classes = () if requirements.min_class_gain is None else tuple(classes)
        unchecked_groups = () if requirements.min_group_gain is None else tuple(groups)
        if (unchecked_classes or unchecked_groups) and not requirements.allow_unchecked:
            valuation = replace(self.describe_task(), no_sale_reason="gain_withheld")
        elif requirements.target_score is not None and requirements.are_met_by(self._free_figures):
            valuation = replace(self.describe_task(), no_sale_reason="free_model_suffices")
        else:
            selection = self._select_mix(requirements, self._budget_cents)
            valuation = self._describe_selection(selection)
            if selection.offer is None:
                valuation = self._explain_no_sale(valuation, requirements)
        return replace(
            valuation, unchecked_classes=unchecked_classes, unchecked_groups=unchecked_groups
        )

    def list_price_points(self, requirements: Requirements = NO_REQUIREMENTS) -> list[PricePoint]:
        """Return the offers that keep the minimum gains and beat every cheaper one.

        Each is the result of its own score as the target, with or without its price as the budget.
        """
        min_gains = replace(requirements, target_score=None)
        scores = {mix.score for mix in self._list_mixes(self._request, min_gains)}
        offers = []
        while scores:
            scores.remove(score := min(scores))
            target = replace(requirements, target_score=score)
            if (offer := self._select_mix(target, self._budget_cents).offer) is None:
                continue
            if offer.mix.score > score:
                scores.add(offer.mix.score)
            elif (
                x := self._select_mix(target, offer.price_cents).offer
            ) and x.lines == offer.lines:
                offers.append(offer)
        points: list[PricePoint] = []
        for mix, lines, price_cents in reversed(offers):
            if not points or price_cents < points[-1].price_cents:
                list_cents = sum(line.list_cents for line in lines)
                points.append(PricePoint(price_cents, mix.score, sorted(mix.shares), list_cents))
        return points[::-1]

    def describe_task(self) -> Valuation:
        """Return a valuation without lines, which has the current and the free score."""
        return self._describe_selection(_Selection(None))

    @cached_property
    def _candidates(self) -> CandidateMixes:
        return self._valuator.build_candidate_mixes(self._builder, self._request)

    @cached_property
    def _free_figures(self) -> ReleasedFigures:
        task, free = self._valuator.session.task, self._builder.free_alternative
        logits = self._builder.free_fusion.logits if free.is_ensemble else task.free_model.logits
        figures = compute_released_figures(task, self._valuator.breakdown, free.gain, logits)
        return figures._replace(
            score=add_gain(round_baseline_score(task.baseline_score), free.gain)
        )

    def _list_mixes(
        self, request: ValuationRequest, requirements: Requirements = NO_REQUIREMENTS
    ) -> list[CandidateMix]:
        """Return the mixes within the limits of `request` that meet `requirements`."""
        candidates, max_seller_count = self._candidates, request.max_seller_count or MAX_MIX_SIZE
        mixes = candidates.list_mixes(
            request.seller_ids, max_seller_count, has_min_gains=requirements.has_min_gains
        )
        return [mix for mix in mixes if candidates.meets_requirements(mix, requirements)]

    def _has_offer(self, requirements: Requirements) -> bool:
        mixes = self._list_mixes(self._request, requirements)
        return self._candidates.select_best(mixes, math.inf) is not None

    def _select_mix(self, requirements: Requirements, budget_cents: int) -> _Selection:
        seller_ids = tuple(sorted(self._candidates.seller_ids))
        request = ValuationRequest(seller_ids, self._request.max_seller_count, budget_cents)
        select_lines = partial(self._select_lines, requirements)
        result = apply_min_prices(select_lines(request), request, self._min_prices, select_lines)
        declined_ids = (x.seller_id for x in result.omitted if x.reason == "below_min_price")
        return _Selection(self._selected_mixes.get(result.lines), tuple(declined_ids))

    def _select_lines(self, requirements: Requirements, request: ValuationRequest) -> Valuation:
        """Return only what `apply_min_prices` reads. It names a seller to get its price alone."""
        if (budget_cents := request.budget_cents) is None:
            best = self._candidates.select_best(self._list_mixes(request), math.inf)
        elif requirements.target_score is None:
            best = self._candidates.select_best(
                self._list_mixes(request, requirements), budget_cents
            )
        else:
            mixes = self._list_mixes(request, requirements)
            best = next(self._candidates.iterate_cheapest(mixes, budget_cents), None)
        lines: tuple[ValuationLine, ...] = ()
        if best:
            lines, self._selected_mixes[best.lines] = best.lines, best
        list_cents, free = sum(line.list_cents for line in lines), self._builder.free_alternative
        return Valuation(0.0, 0.0, free, lines=lines, list_price_cents=list_cents)

    def _describe_selection(self, selection: _Selection) -> Valuation:
        reasons = dict.fromkeys(selection.declined_ids, "below_min_price")
        result = SearchResult({}, 0.0, reasons)
        if offer := selection.offer:
            bias = estimate_mix_bias(offer.mix, self._list_mixes(self._request))
            result = SearchResult(offer.mix.shares, bias, reasons)
        return self._valuator.describe_search(self._builder, self._request, result)

    def _explain_no_sale(self, valuation: Valuation, requirements: Requirements) -> Valuation:
        """Name the first cause of: the budget, minimum prices, the minimum gains, the target."""
        if not self._has_offer(NO_REQUIREMENTS):
            return valuation
        points = self.list_price_points(requirements)
        cheapest_cents = self._find_cheapest_price(requirements)
        min_gains = replace(requirements, target_score=None)
        reason: NoSaleReason = "target_unreachable"
        if cheapest_cents is not None:
            reason = "over_budget"
        elif self._has_offer(requirements):
            reason = "below_min_price"
        elif not self._has_offer(min_gains):
            reason, points = "min_gain_unreachable", self.list_price_points()
        return replace(
            valuation,
            no_sale_reason=reason,
            cheapest_price_cents=cheapest_cents,
            best_score=points[-1].delivered_score if points else None,
        )

    def _find_cheapest_price(self, requirements: Requirements) -> int | None:
        """Return the least price above the budget that, as the budget, gives a sale."""
        unlimited = self._select_mix(requirements, MAX_AMOUNT_CENTS).offer
        offers = self._candidates.iterate_cheapest(self._list_mixes(self._request, requirements))
        prices = heapq.merge(
            (offer.price_cents for offer in offers), [unlimited.price_cents] if unlimited else []
        )
        excess_prices = (price for price in prices if price > self._budget_cents)
        return next((x for x in excess_prices if self._select_mix(requirements, x).offer), None)
