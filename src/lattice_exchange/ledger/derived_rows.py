"""Checks the rows that repeat the journal: statements, histories, event indexes and outcomes."""

import hashlib
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.payment_verification import PaymentVerifier
from lattice_exchange.ledger.state import build_statement_line, list_index_prefixes
from lattice_exchange.ledger.types import (
    Account,
    EntryKind,
    JournalEntry,
    Posting,
    StatementLine,
    derive_payment_id,
)
from lattice_exchange.store.base import Document
from lattice_exchange.store.external_sort import ExternalSorter


class DerivedRowVerifier:
    """Takes the journal in order, and the rows of each log in order."""

    def __init__(self, payments: PaymentVerifier, transfers: ExternalSorter) -> None:
        self._payments = payments
        self._transfers = transfers
        # A running hash of the items of each log, by its account ID or its prefix.
        self._statement_hashes: defaultdict[str, hashlib._Hash] = defaultdict(hashlib.sha256)
        self._history_hashes: defaultdict[str, hashlib._Hash] = defaultdict(hashlib.sha256)
        self._stored_hashes: defaultdict[str, hashlib._Hash] = defaultdict(hashlib.sha256)

    def add_document(self, document: Document) -> None:
        """Record a stored row, if it is of a kind that this class checks."""
        key = document.key
        if key.startswith(keys.STATEMENT_PREFIX):
            self._add_log_row(key, list(document.decode(list[tuple[int, StatementLine]])))
        elif key.startswith(
            (keys.HISTORY_PREFIX, keys.BUYER_HISTORY_PREFIX, keys.EVENT_INDEX_PREFIX)
        ):
            self._add_log_row(key, list(document.decode(list[tuple[int, str]])))
        elif key.startswith(keys.IDEMPOTENCY_PREFIX):
            self._add_outcome(key, document.decode(Outcome))

    def replay_entry(self, entry: JournalEntry) -> None:
        """Expect `entry` in its event indexes."""
        for prefix in list_index_prefixes(entry):
            self._history_hashes[prefix].update(_encode_values(entry.sequence, entry.reference))

    def replay_posting(
        self, entry: JournalEntry, entry_hash: str, posting: Posting, account: Account
    ) -> None:
        """Expect the rows of one posting, which left `account` with its balances."""
        line = build_statement_line(entry, posting, account)
        self._statement_hashes[account.account_id].update(_encode_values(entry.sequence, line))
        if entry.kind is EntryKind.HOLD and not entry.reopens_payment:
            buyer_id = account.account_id.partition(":")[2]
            for prefix in map(keys.build_history_prefix, (buyer_id, None)):
                self._history_hashes[prefix].update(_encode_values(entry.sequence, entry.reference))
        elif entry.kind is EntryKind.DEPOSIT or entry.kind is EntryKind.WITHDRAWAL:
            amount_cents = abs(posting.available_cents)
            outcome = _encode_values(
                (f"{entry.kind} {amount_cents}", entry.kind, amount_cents),
                (entry.sequence, entry_hash),
                _list_balances(account),
            )
            key = keys.build_transfer_outcome_key(account.account_id, entry.reference)
            self._transfers.add_record(key, "expected", outcome)

    def iterate_problems(self) -> Iterator[str]:
        """Yield each difference, once all rows have been added."""
        expected = {(key, item.digest()) for key, item in self._history_hashes.items()} | {
            (keys.build_statement_prefix(account_id), item.digest())
            for account_id, item in self._statement_hashes.items()
        }
        stored = {(key, item.digest()) for key, item in self._stored_hashes.items()}
        for key in sorted(dict(expected ^ stored)):
            yield f"{key} differs from the journal"
        for key, group in self._transfers.iterate_groups():
            records = sorted(group)
            outcome = records[0][1]
            if records != [("expected", outcome), ("stored", outcome)]:
                yield f"{key} differs from the journal"

    def _add_log_row(self, key: str, items: list[tuple[int, object]]) -> None:
        prefix = key.rpartition("/")[0] + "/"
        is_ordered = key == keys.build_sequence_key(prefix, items[0][0])
        encoded_items = b"".join(map(msgspec.msgpack.encode, items))
        self._stored_hashes[prefix if is_ordered else key].update(encoded_items)

    def _add_outcome(self, key: str, outcome: Outcome) -> None:
        if (transfer := outcome.transfer) is not None:
            encoded = _encode_values(
                (outcome.request, transfer.kind, transfer.amount_cents),
                (transfer.receipt.journal_sequence, transfer.receipt.journal_hash),
                _list_balances(transfer.account),
            )
            self._transfers.add_record(key, "stored", encoded)
        elif outcome.refusal is None:
            self._payments.add_reference(derive_payment_id(outcome.request), "key")


def _encode_values(*values: object) -> bytes:
    return msgspec.msgpack.encode(values)


def _list_balances(account: Account) -> list[object]:
    return [account.account_id, account.available_cents, account.held_cents, account.pending_cents]
