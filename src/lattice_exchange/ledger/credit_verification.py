"""Checks the buyers' credits and open payments against the payment rows."""

from collections import Counter
from collections.abc import Iterator

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import BuyerActivity, BuyerCredit, Payment
from lattice_exchange.store.base import Document


class CreditVerifier:
    """Takes rows in any order. Its memory grows with the credits, and not with the payments."""

    def __init__(self) -> None:
        # By the row's key and a seller or an open payment: the stored value less the expected one.
        self._differences: Counter[tuple[str, object]] = Counter()

    def add_document(self, document: Document) -> None:
        """Record a stored row, if it is a buyer's credit or activity."""
        if (key := document.key).startswith(keys.CREDIT_PREFIX):
            for seller_id, cents in document.decode(BuyerCredit).cents_by_seller.items():
                self._differences[key, seller_id] += cents
        elif key.startswith(keys.ACTIVITY_PREFIX):
            for item in document.decode(BuyerActivity).open_payments.items():
                self._differences[key, item] += 1

    def add_payment(self, payment: Payment) -> None:
        """Expect `payment` in the rows of its buyer."""
        for seller_id, cents in payment.earned_cents.items():
            self._differences[keys.CREDIT_PREFIX + payment.buyer_id, seller_id] -= cents
        if payment.is_open:
            item = payment.payment_id, payment.seller_ids
            self._differences[keys.ACTIVITY_PREFIX + payment.buyer_id, item] -= 1

    def iterate_problems(self) -> Iterator[str]:
        """Yield each wrong or missing row, once all rows have been added."""
        for key in sorted({key for (key, _), value in self._differences.items() if value}):
            yield f"{key} differs from its payments"
