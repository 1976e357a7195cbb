"""Checks of every answer against its request and the history of the catalogue."""

import math
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Set
from typing import Self

from lattice_exchange.protocol import api_quotes
from lattice_exchange.protocol.api import CatalogueEntry
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.protocol.api_quotes import Quote, QuoteRequest, Ranking


class AnswerChecker:
    """Counts violations by kind. Times are `time.monotonic` of the driver.

    Attributes:
        violations: Complete only after `check_commitments`.
    """

    def __init__(self, offline_seller_ids: Set[str]) -> None:
        self._offline_seller_ids = offline_seller_ids
        self._current_ids: dict[str, str] = {}
        self._replaced_at: dict[tuple[str, str], float] = {}
        self._last_requested_at: dict[tuple[str, str], float] = {}
        self._purchase_counts: Counter[str] = Counter()
        self.violations: Counter[str] = Counter()

    def observe_catalogue(self, entries: Iterable[CatalogueEntry]) -> None:
        """Record a catalogue that has just been received. Calls must not overlap."""
        for entry in entries:
            previous_id = self._current_ids.get(entry.seller_id, entry.commitment_id)
            if previous_id != entry.commitment_id:
                self._replaced_at[entry.seller_id, previous_id] = time.monotonic()
            self._current_ids[entry.seller_id] = entry.commitment_id

    def check_quote(
        self, buyer_id: str, request: QuoteRequest, quote: Quote, requested_at: float
    ) -> None:
        """Check a quote whose signature has been verified."""
        self.violations.update(self._find_violations(buyer_id, request, quote))
        for line in quote.lines:
            self._record_request((line.seller_id, line.commitment_id), requested_at)

    def check_ranking(
        self, task_id: str, ranking: Ranking, seller_ids: Iterable[str] | None = None
    ) -> None:
        """Check a ranking of `seller_ids`, or of all listed sellers."""
        sellers = ranking.sellers
        gains = [seller.predicted_gain for seller in sellers]
        reported_ids = [seller.seller_id for seller in (*sellers, *ranking.omitted)]
        conditions = {
            **_check_exact_entries(ranking, seller_ids),
            "wrong_owner": ranking.task_id == task_id,
            "wrong_order": gains == sorted(gains, reverse=True),
            "wrong_sellers": sorted(reported_ids) == sorted(seller_ids or self._current_ids),
            "wrong_interval": all(
                x.gain_interval[0] <= x.predicted_gain <= x.gain_interval[1] for x in sellers
            ),
        }
        self.violations.update(
            f"ranking_{kind}" for kind, is_met in conditions.items() if not is_met
        )

    def record_purchase(self, quote: Quote) -> None:
        """Count an attempt to pay for `quote`."""
        self._purchase_counts[quote.buyer_id] += 1

    def has_other_purchase(self, quote: Quote) -> bool:
        """Return whether the buyer tried another payment, which can outdate `quote`."""
        return self._purchase_counts[quote.buyer_id] > 1

    def check_payment(self, quote: Quote, payment: Payment) -> None:
        """Check that the debit and the sum of the credits both equal the price of `quote`."""
        amounts = {payment.amount_cents, sum(line.amount_cents for line in payment.lines)}
        if amounts != {quote.price_cents}:
            self.violations["wrong_payment_amount"] += 1

    def add_checker(self, other: Self) -> None:
        """Include the violations and the quoted commitments of another process on this host."""
        self.violations += other.violations
        for key, requested_at in other._last_requested_at.items():
            self._record_request(key, requested_at)

    def check_commitments(self) -> None:
        """Count the commitments that were never listed, or were quoted after their replacement."""
        for (seller_id, commitment_id), requested_at in self._last_requested_at.items():
            if self._current_ids.get(seller_id) == commitment_id:
                continue
            if (seller_id, commitment_id) not in self._replaced_at:
                self.violations["unknown_commitment"] += 1
            elif requested_at > self._replaced_at[seller_id, commitment_id]:
                self.violations["stale_commitment"] += 1

    def _record_request(self, key: tuple[str, str], requested_at: float) -> None:
        self._last_requested_at[key] = max(requested_at, self._last_requested_at.get(key, 0))

    def _find_violations(self, buyer_id: str, request: QuoteRequest, quote: Quote) -> Iterator[str]:
        sold_ids = [line.seller_id for line in quote.lines]
        reported_ids = sold_ids + [seller.seller_id for seller in quote.omitted]
        lower_gain, upper_gain = quote.gain_interval
        conditions = {
            "wrong_owner": (quote.buyer_id, quote.task_id) == (buyer_id, request.task_id),
            "wrong_sum": sum(line.amount_cents for line in quote.lines) == quote.price_cents,
            "negative_amount": all(line.amount_cents >= 0 for line in quote.lines),
            "wrong_interval": -100 <= lower_gain <= quote.predicted_gain <= upper_gain <= 100,
            "wrong_distance": all(0 < line.distance < math.inf for line in quote.lines),
            "offline_seller_sold": self._offline_seller_ids.isdisjoint(sold_ids),
            "excluded_seller_sold": request.excluded_seller_ids.isdisjoint(sold_ids),
            "over_seller_limit": len(sold_ids) <= (request.max_seller_count or math.inf),
            "wrong_sellers": request.is_search or sorted(reported_ids) == request.seller_ids,
            "not_partial": quote.status == "partial"
            or self._offline_seller_ids.isdisjoint(request.seller_ids or ()),
        }
        return (kind for kind, is_met in conditions.items() if not is_met)


def _check_exact_entries(ranking: Ranking, seller_ids: Iterable[str] | None) -> dict[str, bool]:
    if not hasattr(api_quotes, "DEFAULT_EXACT_COUNT"):  # Up to 0.3.0, every entry is exact.
        return {}
    sellers = ranking.sellers
    flags = [seller.is_approximate for seller in sellers]
    return {
        "too_few_exact": not any(flags[: None if seller_ids else api_quotes.DEFAULT_EXACT_COUNT]),
        "approximate_before_exact": flags == sorted(flags),
        "wrong_price": all(
            x.price_cents is None if x.is_approximate else 0 <= x.price_cents <= x.list_price_cents
            for x in sellers
        ),
    }
