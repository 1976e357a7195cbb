"""Checks the keys' monthly spending against the payments, and transfers against the threshold."""

from collections import Counter
from collections.abc import Iterator

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.spending_rules import THRESHOLD_DETAIL, WINDOW_KEYS, add_transfer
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
        self._windows = dict.fromkeys(WINDOW_KEYS.values(), WithdrawalWindow())
        self._stored_windows = dict(self._windows)
        self._excess_entries: list[JournalEntry] = []

    def add_document(self, document: Document) -> None:
        """Record a stored row, if it is a buyer's activity or a window of transfers."""
        if (key := document.key).startswith(keys.ACTIVITY_PREFIX):
            activity = document.decode(BuyerActivity)
            self._month_indices[key] = activity.month_index
            for name, cents in activity.spent_cents_by_key.items():
                self._differences[key, activity.month_index, name] += cents
        elif key in self._stored_windows:
            self._stored_windows[key] = document.decode(WithdrawalWindow)

    def add_payment(self, payment: Payment) -> None:
        """Expect `payment` in the spending of its keys, unless a later month has replaced it."""
        key = keys.ACTIVITY_PREFIX + payment.buyer_id
        if payment.month_index >= self._month_indices.get(key, 0):
            for name in payment.charged_key_names:
                self._differences[key, payment.month_index, name] -= payment.spent_cents

    def replay_entry(self, entry: JournalEntry) -> None:
        """Expect `entry` in its window, if it is a transfer that a threshold limited."""
        if entry.kind in WINDOW_KEYS and THRESHOLD_DETAIL in entry.details:
            key, amount_cents = WINDOW_KEYS[entry.kind], abs(entry.postings[0].available_cents)
            window = add_transfer(self._windows[key], entry.timestamp, amount_cents)
            self._windows[key] = window
            if sum(window.cents_by_hour.values()) > int(entry.details[THRESHOLD_DETAIL]):
                self._excess_entries.append(entry)

    def iterate_problems(self) -> Iterator[str]:
        """Yield each difference, once all rows have been added."""
        for key in sorted({key for (key, _, _), cents in self._differences.items() if cents}):
            yield f"the spending in {key} differs from its payments"
        for key, window in self._windows.items():
            if window != self._stored_windows[key]:
                yield f"{key} differs from the journal"
        for entry in self._excess_entries:
            verb = "deposits" if entry.kind is EntryKind.DEPOSIT else "withdraws"
            yield f"entry {entry.sequence} {verb} more than the threshold without an approval"
