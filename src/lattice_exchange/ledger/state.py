"""An in-memory overlay on the rows of one transaction, and the only code that moves money."""

import hashlib
from collections.abc import Mapping, Sequence
from typing import Protocol, TypeVar, cast

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import (
    EXTERNAL_ACCOUNT_ID,
    LEDGER_FORMAT_VERSION,
    Account,
    BuyerActivity,
    EntryKind,
    JournalEntry,
    JournalPosition,
    LedgerHead,
    Listing,
    Posting,
    StatementLine,
    build_buyer_account_id,
    build_seller_account_id,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record, require_format_version
from lattice_exchange.protocol.later_releases import encode_update
from lattice_exchange.store.base import RowChanges

T = TypeVar("T")
ResultT_co = TypeVar("ResultT_co", covariant=True)

_JOURNAL_HASH_DOMAIN = b"lattice-exchange/journal/v1\0"


class LedgerInvariantError(RuntimeError):
    """A rule tried to create money or a negative balance. Its whole batch is discarded."""


def hash_journal_entry(encoded_entry: bytes) -> str:
    """Return the chain hash of an entry, from its stored bytes."""
    return hashlib.sha256(_JOURNAL_HASH_DOMAIN + encoded_entry).hexdigest()


def decode_head(encoded_head: bytes | None) -> LedgerHead:
    """Decode the head row of a usable ledger. None is an empty ledger."""
    head = LedgerHead() if encoded_head is None else decode_record(encoded_head, LedgerHead)
    if head.is_restoring:
        raise LatticeError(
            ErrorCode.UNAVAILABLE,
            "the store holds an incomplete restore; run the same `lattice ledger restore` again",
        )
    return head


def describe_lost_entry(sequence: int) -> str:
    """Return the refusal of a node whose store has gone back to before entry `sequence`."""
    return (
        f"the store lacks journal entry {sequence}, which it confirmed earlier; "
        "after a restore or a forced recovery, restart this node"
    )


def apply_posting(account: Account, posting: Posting) -> Account:
    """Return `account` after `posting`."""
    updated = Account(
        account.account_id,
        account.available_cents + posting.available_cents,
        account.held_cents + posting.held_cents,
        account.pending_cents + posting.pending_cents,
        account.is_suspended,
        account.suspension_version,
    )
    if min(updated.available_cents, updated.held_cents, updated.pending_cents) < 0:
        raise LedgerInvariantError(f"{posting} would overdraw {account}")
    return updated


def build_statement_line(entry: JournalEntry, posting: Posting, account: Account) -> StatementLine:
    """Return the line of `posting`, given `account` after it."""
    return StatementLine(
        entry.sequence,
        entry.timestamp,
        entry.kind,
        entry.reference,
        posting.available_cents,
        posting.held_cents,
        posting.pending_cents,
        account.available_cents,
        account.held_cents,
        account.pending_cents,
    )


def list_index_prefixes(entry: JournalEntry) -> list[str]:
    """Return the event indexes that list `entry`. An entry without these details is in none."""
    if entry.kind is EntryKind.RELEASE and "buyer_id" in entry.details:
        return [keys.build_event_index_prefix(build_buyer_account_id(entry.details["buyer_id"]))]
    if entry.kind in (EntryKind.LISTING, EntryKind.DELISTING) and "change" in entry.details:
        seller_prefix = keys.build_event_index_prefix(build_seller_account_id(entry.reference))
        return [keys.LISTING_INDEX_PREFIX, seller_prefix]
    return []


def sum_postings(postings: Sequence[Posting]) -> int:
    """Return the net amount of `postings`, which is zero for a balanced entry."""
    return sum(item.available_cents + item.held_cents + item.pending_cents for item in postings)


class LedgerState:
    """Typed access to `rows`. Changes accumulate in memory until `collect_changes`."""

    def __init__(
        self, rows: Mapping[str, bytes | None], now: float, replica_count: int, quorum_size: int
    ) -> None:
        self.now = now
        self.head = decode_head(rows[keys.HEAD_KEY])
        require_format_version("the ledger", self.head.format_version, LEDGER_FORMAT_VERSION)
        self._rows = rows
        self._replica_count = replica_count
        self._quorum_size = quorum_size
        self._values: dict[str, object] = {}
        self._changed_keys: set[str] = set()
        self._logs: dict[str, list[tuple[int, object]]] = {}

    def get_row(self, key: str, value_type: type[T]) -> T | None:
        """Return the current value of `key`, which the command must have declared."""
        if key not in self._values:
            encoded = self._rows[key]
            self._values[key] = None if encoded is None else decode_record(encoded, value_type)
        return cast(T | None, self._values[key])

    def put_row(self, key: str, value: object) -> None:
        """Set `key`. A key that was not read must be new."""
        self._values[key] = value
        self._changed_keys.add(key)

    def delete_row(self, key: str) -> None:
        """Remove `key`."""
        self.put_row(key, None)

    def append_to_log(self, prefix: str, sequence: int, item: object) -> None:
        """Append to an insert-only log. All items of one transaction share one row."""
        self._logs.setdefault(prefix, []).append((sequence, item))

    def get_account(self, account_id: str) -> Account:
        """Return an account, which has zero balances before its first use."""
        return self.get_row(keys.ACCOUNT_PREFIX + account_id, Account) or Account(account_id)

    def get_activity(self, buyer_id: str) -> BuyerActivity:
        """Return a buyer's activity, which is empty before its first payment."""
        return self.get_row(keys.ACTIVITY_PREFIX + buyer_id, BuyerActivity) or BuyerActivity()

    def get_listing(self, seller_id: str) -> Listing | None:
        """Return the latest commitment of `seller_id`, listed or not."""
        return self.get_row(keys.LISTING_PREFIX + seller_id, Listing)

    def append_entry(
        self,
        kind: EntryKind,
        reference: str,
        postings: Sequence[Posting] = (),
        details: dict[str, str] | None = None,
    ) -> JournalPosition:
        """Append a balanced entry to the journal, and apply it to balances and statements."""
        if sum_postings(postings) != 0:
            raise LedgerInvariantError(f"{kind} of {reference!r} is unbalanced: {postings}")
        entry = JournalEntry(
            sequence=self.head.journal_sequence + 1,
            previous_hash=self.head.journal_hash,
            timestamp=self.now,
            kind=kind,
            reference=reference,
            postings=tuple(postings),
            details=details or {},
        )
        for posting in postings:
            if posting.account_id != EXTERNAL_ACCOUNT_ID:
                self._post_to_account(entry, posting)
        for prefix in list_index_prefixes(entry):
            self.append_to_log(prefix, entry.sequence, entry.reference)
        encoded = msgspec.msgpack.encode(entry)
        self.put_row(
            keys.build_sequence_key(keys.JOURNAL_PREFIX, entry.sequence), msgspec.Raw(encoded)
        )
        self.head.journal_sequence = entry.sequence
        self.head.journal_hash = hash_journal_entry(encoded)
        self.put_row(keys.HEAD_KEY, self.head)
        return JournalPosition(
            entry.sequence,
            self.head.journal_hash,
            self._replica_count,
            self._quorum_size,
            is_quorum_signed=True,
        )

    def collect_changes(self) -> RowChanges:
        """Encode every changed row once."""
        changes = RowChanges()
        for key in self._changed_keys:
            if (value := self._values[key]) is None:
                changes.deletes.append(key)
            else:
                target = changes.inserts if self._rows.get(key) is None else changes.updates
                target[key] = encode_update(value, self._rows.get(key))
        for prefix, items in self._logs.items():
            key = keys.build_sequence_key(prefix, items[0][0])
            changes.inserts[key] = msgspec.msgpack.encode(items)
        return changes

    def _post_to_account(self, entry: JournalEntry, posting: Posting) -> None:
        account = apply_posting(self.get_account(posting.account_id), posting)
        self.put_row(keys.ACCOUNT_PREFIX + account.account_id, account)
        line = build_statement_line(entry, posting, account)
        self.append_to_log(keys.build_statement_prefix(account.account_id), entry.sequence, line)


class Command(Protocol[ResultT_co]):
    """A deterministic, idempotent transition of the ledger. It does no I/O."""

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        """Return the keys that `apply_to_state` may read, given the `rows` read so far."""

    def apply_to_state(self, state: LedgerState) -> ResultT_co:
        """Change `state` and return the answer.

        Raises:
            LatticeError: The command is refused. At most its idempotency record was written.
        """
