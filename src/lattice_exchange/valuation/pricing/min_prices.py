"""Removes the lines that are below their sellers' minimum prices.

No valuation sees a minimum. A seller's own minimum therefore decides only whether its line is
removed, and never raises its amount or displaces a competitor.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cache

from lattice_exchange.protocol.api import MAX_AMOUNT_CENTS
from lattice_exchange.protocol.api_quotes import NoSaleReason, OmittedSeller
from lattice_exchange.valuation.types import Valuation, ValuationLine, ValuationRequest

_REASON: NoSaleReason = "below_min_price"
_MAX_REPEATED_SEARCH_COUNT = 8
_MAX_TRIED_BUDGET_COUNT = 8


def apply_min_prices(
    valuation: Valuation,
    request: ValuationRequest,
    min_prices: Mapping[str, int],
    value_request: Callable[[ValuationRequest], Valuation],
) -> Valuation:
    """Return `valuation`, or a smaller mix if some list amounts are below `min_prices`.

    Its `cheapest_price_cents`, as the budget, gives a sale despite `min_prices`.
    """
    value_request = cache(value_request)
    result = _remove_declined_lines(valuation, request, min_prices, value_request)
    if result.cheapest_price_cents is None or not any(map(min_prices.get, request.seller_ids)):
        return result
    return _verify_cheapest_price(result, request, min_prices, value_request)


def _verify_cheapest_price(
    valuation: Valuation,
    request: ValuationRequest,
    min_prices: Mapping[str, int],
    value_request: Callable[[ValuationRequest], Valuation],
) -> Valuation:
    """Try the prices that searches reveal as budgets, lowest first. `valuation` has no lines."""
    prices = {valuation.cheapest_price_cents or 0}

    def record_prices(request: ValuationRequest) -> Valuation:
        result = value_request(request)
        prices.update((result.price_cents, result.cheapest_price_cents or 0))
        return result

    def value_budget(budget_cents: int) -> Valuation:
        limited = replace(request, budget_cents=budget_cents)
        return _remove_declined_lines(record_prices(limited), limited, min_prices, record_prices)

    unlimited = value_budget(MAX_AMOUNT_CENTS)
    # A budget that covers every offer of the unlimited searches has their result.
    cheapest_cents = max(prices) if unlimited.lines else MAX_AMOUNT_CENTS
    tried_budgets, min_cents = set[int](), request.budget_cents or 0
    for _ in range(_MAX_TRIED_BUDGET_COUNT):
        if not (budgets := [x for x in prices - tried_budgets if min_cents < x < cheapest_cents]):
            break
        tried_budgets.add(budget_cents := min(budgets))
        if value_budget(budget_cents).lines:
            cheapest_cents = budget_cents
    if cheapest_cents == MAX_AMOUNT_CENTS:
        return unlimited
    return replace(valuation, cheapest_price_cents=cheapest_cents)


def _remove_declined_lines(
    valuation: Valuation,
    request: ValuationRequest,
    min_prices: Mapping[str, int],
    value_request: Callable[[ValuationRequest], Valuation],
) -> Valuation:
    """Repeat `request` until every line of its result has its seller's minimum price.

    Sellers leave one at a time, because the others' amounts may then reach their minimums. A search
    continues among all other sellers, for one line fewer. If nothing remains, the request is
    repeated without the sellers that declined.
    """
    result, current, declined_ids, search_count = valuation, request, set[str](), 0
    while lines := [x for x in result.lines if x.list_cents < min_prices.get(x.seller_id, 0)]:
        kept_count = len(result.lines) - 1
        declined_ids.add(
            _select_declining_seller(lines, current, kept_count, min_prices, value_request)
        )
        if request.is_search and kept_count:
            current = _restrict_request(request, {*request.seller_ids} - declined_ids)
            current = replace(current, max_seller_count=kept_count)
        else:
            current = _restrict_request(request, {x.seller_id for x in result.lines} - declined_ids)
        result = value_request(current)
        if not result.lines and search_count < _MAX_REPEATED_SEARCH_COUNT:
            search_count += 1
            current = _restrict_request(request, {*request.seller_ids} - declined_ids)
            result = value_request(current)
    if not declined_ids:
        return valuation
    if not request.is_search:  # The prediction covers every named seller, sold or not.
        result = replace(
            result,
            predicted_gain=valuation.predicted_gain,
            gain_interval=valuation.gain_interval,
            pilot_ids=valuation.pilot_ids,
            class_gains=valuation.class_gains,
            class_gain_intervals=valuation.class_gain_intervals,
            group_gains=valuation.group_gains,
            learning_curve=valuation.learning_curve,
        )
    return _merge_omissions(valuation, result, request, declined_ids)


def _select_declining_seller(
    lines: list[ValuationLine],
    request: ValuationRequest,
    kept_count: int,
    min_prices: Mapping[str, int],
    value_request: Callable[[ValuationRequest], Valuation],
) -> str:
    """Return the seller of `lines` that a smaller mix is least likely to need.

    That is one that also declines its price alone, else one that no smaller search selects. The
    order of two sellers must not depend on a third one's minimum, or that could raise its amount.
    """
    lines = sorted(lines, key=lambda line: line.list_cents)
    for seller_id in (line.seller_id for line in lines):
        solo_request = ValuationRequest((seller_id,))
        if len(lines) == 1 or value_request(solo_request).list_price_cents < min_prices[seller_id]:
            return seller_id
    for max_seller_count in sorted({1, kept_count}):
        if request.is_search and len(lines) > 1:
            smaller = value_request(replace(request, max_seller_count=max_seller_count))
            selected_ids = {line.seller_id for line in smaller.lines}
            lines = [line for line in lines if line.seller_id not in selected_ids] or lines
    return lines[0].seller_id


def _restrict_request(request: ValuationRequest, seller_ids: set[str]) -> ValuationRequest:
    """Only a search can have no sellers."""
    if not seller_ids:
        return ValuationRequest((), max_seller_count=1)
    return replace(request, seller_ids=tuple(sorted(seller_ids)), is_whole_market=False)


def _merge_omissions(
    first: Valuation, result: Valuation, request: ValuationRequest, declined_ids: set[str]
) -> Valuation:
    reasons = {x.seller_id: x.reason for x in (*first.omitted, *result.omitted)}
    reasons |= dict.fromkeys(declined_ids, _REASON)
    unsold_ids = sorted({*request.seller_ids} - {line.seller_id for line in result.lines})
    omitted = [OmittedSeller(key, reasons.get(key, "not_selected")) for key in unsold_ids]
    reason: NoSaleReason = _REASON if result.cheapest_price_cents is None else "over_budget"
    return replace(
        result,
        omitted=tuple(x for x in omitted if x.reason == _REASON or not request.is_whole_market),
        omitted_counts=dict(Counter(seller.reason for seller in omitted)),
        no_sale_reason=None if result.lines else reason,
    )
