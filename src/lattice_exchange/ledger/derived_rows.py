"""Checks the rows that repeat the journal: statements, histories and outcomes."""

import hashlib
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.state import build_statement_line
from lattice_exchange.ledger.types import (
    Account,
    EntryKind,
    JournalEntry,
    Payment,
    PaymentLine,
    Posting,
    StatementLine,
    derive_payment_id,
)
from lattice_exchange.store.base import Document


class DerivedRowVerifier:
    """Takes the journal in order, before any payment. Others come anywhere."""

    def __init__(self) -> None:
        # A running hash of the items of each log, by its prefix, and of each transfer, by its key.
        self._expected_hashes: defaultdict[str, bytes] = defaultdict(bytes)
        self._stored_hashes: defaultdict[str, bytes] = defaultdict(bytes)
        self._payment_fields: defaultdict[str, dict[str, object]] = defaultdict(dict)
        self._keyed_payment_ids: set[str] = set()
        self._held_payment_ids: set[str] = set()

    def add_document(self, document: Document) -> None:
        """Record a stored row, if it is of a kind that this class checks."""
        key = document.key
        if key.startswith(keys.STATEMENT_PREFIX):
            self._add_log_row(key, list(document.decode(list[tuple[int, StatementLine]])))
        elif key.startswith((keys.HISTORY_PREFIX, keys.BUYER_HISTORY_PREFIX)):
            self._add_log_row(key, list(document.decode(list[tuple[int, str]])))
        elif key.startswith(keys.IDEMPOTENCY_PREFIX):
            self._add_outcome(key, document.decode(Outcome))

    def replay_posting(
        self, entry: JournalEntry, entry_hash: str, posting: Posting, account: Account
    ) -> None:
        """Expect the rows of one posting, which left `account` with its balances."""
        line = build_statement_line(entry, posting, account)
        prefix = keys.build_statement_prefix(account.account_id)
        _extend_hash(self._expected_hashes, prefix, entry.sequence, line)
        if entry.kind in (EntryKind.DEPOSIT, EntryKind.WITHDRAWAL):
            amount_cents = abs(posting.available_cents)
            _extend_hash(
                self._expected_hashes,
                keys.build_transfer_outcome_key(account.account_id, entry.reference),
                (f"{entry.kind} {amount_cents}", entry.kind, amount_cents),
                (entry.sequence, entry_hash),
                _list_balances(account),
            )

    def replay_payment(self, entry: JournalEntry, entry_hash: str) -> None:
        """Expect the fields that `entry` gives its payment."""
        fields = self._payment_fields[entry.reference]
        buyer_posting, *seller_postings = entry.postings
        seller_cents = {_get_party_id(item): item.pending_cents for item in seller_postings}
        if entry.kind in (EntryKind.HOLD, EntryKind.SETTLEMENT, EntryKind.VOID):
            fields.update(journal_sequence=entry.sequence, journal_hash=entry_hash)
        if entry.kind is EntryKind.HOLD:
            buyer_id = _get_party_id(buyer_posting)
            fields.update(
                quote_id=entry.details["quote_id"],
                buyer_id=buyer_id,
                amount_cents=buyer_posting.held_cents,
                created_at=entry.timestamp,
                hold_sequence=entry.sequence,
                void_reason=None,
                refunds={},
            )
            self._held_payment_ids.add(entry.reference)
            for prefix in map(keys.build_history_prefix, (buyer_id, None)):
                _extend_hash(self._expected_hashes, prefix, entry.sequence, entry.reference)
        elif entry.kind is EntryKind.SETTLEMENT:
            fields["lines"] = tuple(
                PaymentLine(key, entry.details[key], cents) for key, cents in seller_cents.items()
            )
        elif entry.kind is EntryKind.VOID:
            fields["void_reason"] = entry.details["reason"]
        elif entry.kind is EntryKind.REFUND:
            fields["refunds"] = {key: -cents for key, cents in seller_cents.items()}

    def list_wrong_fields(self, payment: Payment) -> list[str]:
        """Return the fields of `payment` and its receipt that differ from the journal."""
        stored = msgspec.structs.asdict(payment) | msgspec.structs.asdict(payment.receipt)
        expected = self._payment_fields.pop(payment.payment_id, {})
        return [name for name, value in expected.items() if stored[name] != value]

    def iterate_problems(self) -> Iterator[str]:
        """Yield each difference, once all rows have been added."""
        for key in sorted(dict(self._expected_hashes.items() ^ self._stored_hashes.items())):
            yield f"{key} differs from the journal"
        for payment_id in sorted(self._keyed_payment_ids ^ self._held_payment_ids):
            yield f"the idempotency keys of payment {payment_id} differ from the journal"

    def _add_log_row(self, key: str, items: list[tuple[int, object]]) -> None:
        prefix = key.rpartition("/")[0] + "/"
        is_ordered = key == keys.build_sequence_key(prefix, items[0][0])
        for item in items:
            _extend_hash(self._stored_hashes, prefix if is_ordered else key, *item)

    def _add_outcome(self, key: str, outcome: Outcome) -> None:
        if (transfer := outcome.transfer) is not None:
            _extend_hash(
                self._stored_hashes,
                key,
                (outcome.request, transfer.kind, transfer.amount_cents),
                (transfer.receipt.journal_sequence, transfer.receipt.journal_hash),
                _list_balances(transfer.account),
            )
        elif outcome.refusal is None:
            self._keyed_payment_ids.add(derive_payment_id(outcome.request))


def _extend_hash(hashes: defaultdict[str, bytes], key: str, *values: object) -> None:
    hashes[key] = hashlib.sha256(hashes[key] + msgspec.msgpack.encode(values)).digest()


def _list_balances(account: Account) -> list[object]:
    return [account.account_id, account.available_cents, account.held_cents, account.pending_cents]


def _get_party_id(posting: Posting) -> str:
    return posting.account_id.partition(":")[2]
