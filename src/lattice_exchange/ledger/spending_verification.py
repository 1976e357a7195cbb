"""Checks the keys' monthly spending against the payments, and withdrawals against the threshold."""

from collections import Counter
from collections.abc import Iterator

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.spending_rules import THRESHOLD_DETAIL, add_withdrawal
from lattice_exchange.ledger.types import (
    BuyerActivity,
    EntryKind,
    JournalEntry,
    Payment,
    WithdrawalWindow,
)
from lattice_exchange.store.base import Document


class SpendingVerifier:
    """Takes rows in key order, in which the buyers' activities precede their payments."""

    def __init__(self) -> None:
        self._month_indices: dict[str, int] = {}
        # By the row's key, a month and a key's name: the stored cents less the expected ones.
        self._differences: Counter[tuple[str, int, str]] = Counter()
        self._window = self._stored_window = WithdrawalWindow()
        self._excess_sequences: list[int] = []

    def add_document(self, document: Document) -> None:
        """Record a stored row, if it is a buyer's activity or the window of withdrawals."""
        if (key := document.key).startswith(keys.ACTIVITY_PREFIX):
            activity = document.decode(BuyerActivity)
            self._month_indices[key] = activity.month_index
            for name, cents in activity.spent_cents_by_key.items():
                self._differences[key, activity.month_index, name] += cents
        elif key == keys.WITHDRAWAL_WINDOW_KEY:
            self._stored_window = document.decode(WithdrawalWindow)

    def add_payment(self, payment: Payment) -> None:
        """Expect `payment` in the spending of its keys, unless a later month has replaced it."""
        key = keys.ACTIVITY_PREFIX + payment.buyer_id
        if payment.month_index >= self._month_indices.get(key, 0):
            for name in payment.charged_key_names:
                self._differences[key, payment.month_index, name] -= payment.spent_cents

    def replay_entry(self, entry: JournalEntry) -> None:
        """Expect `entry` in the window, if it is a withdrawal that a threshold limited."""
        if entry.kind is EntryKind.WITHDRAWAL and THRESHOLD_DETAIL in entry.details:
            amount_cents = -entry.postings[0].available_cents
            self._window = add_withdrawal(self._window, entry.timestamp, amount_cents)
            if sum(self._window.cents_by_hour.values()) > int(entry.details[THRESHOLD_DETAIL]):
                self._excess_sequences.append(entry.sequence)

    def iterate_problems(self) -> Iterator[str]:
        """Yield each difference, once all rows have been added."""
        for key in sorted({key for (key, _, _), cents in self._differences.items() if cents}):
            yield f"the spending in {key} differs from its payments"
        if self._window != self._stored_window:
            yield f"{keys.WITHDRAWAL_WINDOW_KEY} differs from the journal"
        for sequence in self._excess_sequences:
            yield f"entry {sequence} withdraws more than the threshold without an approval"
