"""The least that an outdated quote costs, if it sells a line.

Its new priced gain is the least of the quoted one, the new margin and the new cap. A buyer sees
neither of the last two, so each has a bound only where other quotes of the history imply one.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

from lattice_exchange.protocol.api_payments import Delivery
from lattice_exchange.protocol.api_quotes import PurchasedSeller, Quote, QuoteLine
from testing.faults.history import History

MIN_PRICED_POINTS = 0.2
# At most three figures enter a comparison, and a buyer sees each rounded to 0.1 points.
ROUNDING_TOLERANCE_POINTS = 0.15
# The optimism of fitted weights, and the change of a gain when single records are erased.
REPRICING_TOLERANCE_POINTS = 1.0


class RepricingBounds:
    """Indexes the quotes of one history. `refunds` are in cents, by payment ID and seller ID."""

    def __init__(
        self,
        history: History,
        quotes: Mapping[str, Quote],
        refunds: Mapping[str, Mapping[str, int]],
    ) -> None:
        self._refunds = refunds
        self._paid_quotes = {x.payment_id: quotes.get(x.quote_id) for x in history.payments}
        self._exact_task_ids = {
            task.task_id
            for task in history.tasks
            if (task.model.kind, task.weighting) == ("logistic_regression", "pooled")
        }
        self._appending_ids = {
            call.party_id
            for call in history.list_calls("reissue")
            if call.subject not in ("reissue", "erase")
        }
        # A mix's cap is at least that of its best seller, which is at least its priced gain alone.
        self._solo_gains: dict[tuple, list[float]] = defaultdict(list)
        for quote in quotes.values():
            if len(quote.lines) == 1 and not quote.purchased_sellers:
                key = quote.task_id, self._identify_evidence(quote.lines[0])
                self._solo_gains[key].append(quote.priced_gain)

    def compute_min_cents(self, delivery: Delivery, owned_ids: Sequence[str]) -> int:
        """Return the bound, given the earlier payments not refunded in full, oldest first."""
        quote = self._paid_quotes[delivery.payment_id]
        lines = self._list_sold_lines(delivery.payment_id)
        if not lines or delivery.realized_gain is None:
            return 1
        free_gain = quote.free_gain if delivery.free_gain is None else delivery.free_gain
        marginal_gain = delivery.realized_gain - free_gain
        points = min(MIN_PRICED_POINTS, marginal_gain - ROUNDING_TOLERANCE_POINTS)
        if self._is_margin_observed(delivery, owned_ids):
            keys = [(quote.task_id, self._identify_evidence(line)) for line in lines]
            min_cap = min(min(self._solo_gains[key], default=0.0) for key in keys)
            purchased = set(map(self._identify_evidence, quote.purchased_sellers))
            if len(quote.lines) == 1 and purchased == self._collect_owned_evidence(owned_ids):
                min_cap = quote.priced_gain  # The mix is the quoted one, so it has the same cap.
            priced_gain = min(quote.priced_gain, marginal_gain, min_cap)
            points = max(points, priced_gain - REPRICING_TOLERANCE_POINTS)
        cents = math.floor(points * (quote.cents_per_point or 0)) - len(quote.lines)
        # No line rises, so one that is kept in full may have been limited to its quoted amount.
        refunds = self._refunds[delivery.payment_id]
        limits = [line.amount_cents for line in lines if not refunds.get(line.seller_id)]
        return max(1, min([cents, *limits]))

    def list_repeated_seller_ids(self, payment_id: str, owned_ids: Sequence[str]) -> list[str]:
        """Return the sellers that kept cents for evidence that `owned_ids` bought for that task."""
        task_id = self._paid_quotes[payment_id].task_id
        owned = {
            (line.commitment_id, self._identify_evidence(line))
            for key in owned_ids
            if self._paid_quotes[key].task_id == task_id
            for line in self._list_sold_lines(key)
        }
        return [
            line.seller_id
            for line in self._list_sold_lines(payment_id)
            if (line.commitment_id, self._identify_evidence(line)) in owned
        ]

    def _is_margin_observed(self, delivery: Delivery, owned_ids: Sequence[str]) -> bool:
        """Return whether the new margin is the realized gain less the free gain.

        That needs a model of all sold and owned evidence, without distillation or a training job,
        and an earlier model of all owned evidence on the same task.
        """
        quote = self._paid_quotes[delivery.payment_id]
        earlier_quotes = [self._paid_quotes[key] for key in owned_ids]
        if quote.task_id not in self._exact_task_ids or delivery.model_source != "surrogate":
            return False
        owned = self._collect_owned_evidence(owned_ids)
        sold_ids = {line.seller_id for line in self._list_sold_lines(delivery.payment_id)}
        if any(seller_id in sold_ids for seller_id, *_ in owned):
            return False  # Its new evidence may be priced at the quoted model's gain alone.
        has_owned_model = not owned or any(
            earlier.task_id == quote.task_id and self._collect_evidence(earlier) == owned
            for earlier in earlier_quotes
        )
        if not has_owned_model and len(owned) == len({seller_id for seller_id, *_ in owned}):
            # The model of an outdated quote has all evidence that was owned at its delivery.
            latest = earlier_quotes[-1]
            is_outdated = not set(owned_ids[:-1]).issubset(latest.delivered_payment_ids)
            has_owned_model = is_outdated and latest.task_id == quote.task_id
        # The quoted model is delivered if it is better than the one that was priced.
        is_better = delivery.realized_gain > quote.deliverable_gain + REPRICING_TOLERANCE_POINTS
        return has_owned_model and (is_better or owned <= self._collect_evidence(quote))

    def _list_sold_lines(self, payment_id: str) -> list[QuoteLine]:
        lines, refunds = self._paid_quotes[payment_id].lines, self._refunds[payment_id]
        return [line for line in lines if refunds.get(line.seller_id, 0) < line.amount_cents]

    def _collect_owned_evidence(self, owned_ids: Sequence[str]) -> set[tuple]:
        return {self._identify_evidence(x) for k in owned_ids for x in self._list_sold_lines(k)}

    def _collect_evidence(self, quote: Quote) -> set[tuple]:
        return set(map(self._identify_evidence, quote.list_included_sellers()))

    def _identify_evidence(self, seller: QuoteLine | PurchasedSeller) -> tuple:
        """Only an append changes the segments of a commitment."""
        commitment_id = seller.commitment_id if seller.seller_id in self._appending_ids else None
        return seller.seller_id, commitment_id, frozenset(seller.pilot_ids or ())
