"""Each party's events, read from the journal and the audit logs. Nothing is stored for a reader.

A cursor names a journal entry, by sequence and hash, and an item of the caller's audit log. Both
only grow, so it is valid at every node and after any failover.
"""

import asyncio
import heapq
import re
from typing import Any, NamedTuple

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.audits import audit_log
from lattice_exchange.exchange.audits.audit_log import AuditLogEnd, AuditLogItem
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.journal_tail import JournalTail
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import (
    GENESIS_HASH,
    EntryKind,
    HashedEntry,
    JournalEntry,
    LedgerHead,
    build_buyer_account_id,
    build_seller_account_id,
)
from lattice_exchange.protocol.api import Identity
from lattice_exchange.protocol.api_events import LATEST_CURSOR, Event, EventKind, EventPage
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store

_HASH_LENGTH = 12
_CURSOR_PATTERN = re.compile(
    rf"([0-9]{{1,15}})-([0-9a-f]{{{_HASH_LENGTH}}})-([0-9]{{1,12}})(?:-([0-9a-f]{{8}}))?"
)
_EVENT_KINDS: dict[EntryKind, EventKind] = {
    EntryKind.DEPOSIT: "funds.deposited",
    EntryKind.WITHDRAWAL: "funds.withdrawn",
    EntryKind.HOLD: "payment.held",
    EntryKind.SETTLEMENT: "payment.settled",
    EntryKind.VOID: "payment.voided",
    EntryKind.REFUND: "payment.refunded",
    EntryKind.RELEASE: "delivery.finished",
    EntryKind.LISTING: "listing.created",
    EntryKind.DELISTING: "listing.removed",
}


class _Cursor(NamedTuple):
    journal_sequence: int = 0
    journal_hash: str = GENESIS_HASH
    audit_number: int = 0
    audit_nonce: str = ""

    def __str__(self) -> str:
        text = f"{self.journal_sequence}-{self.journal_hash[:_HASH_LENGTH]}-{self.audit_number}"
        return f"{text}-{self.audit_nonce}" if self.audit_nonce else text

    def advance_journal(self, sequence: int, entry_hash: str) -> "_Cursor":
        return self._replace(journal_sequence=sequence, journal_hash=entry_hash)


class EventFeed:
    """Reads the events of any caller."""

    def __init__(self, store: Store, ledger: Ledger, archive: ArchiveMonitor) -> None:
        self._store = store
        self._ledger = ledger
        self._archive = archive
        self._tail = JournalTail(ledger)

    async def list_events(self, caller: Identity, cursor_text: str | None, limit: int) -> EventPage:
        """Return at most `limit` of the caller's events that follow the cursor."""
        # It is read first, so the later reads have everything that precedes it.
        head = await self._ledger.get_head()
        log_name = audit_log.OPERATOR_LOG_NAME if caller.role == "operator" else caller.party_id
        log_end = AuditLogEnd()
        if caller.role != "buyer":
            log_end = await audit_log.get_log_end(self._store, log_name)
        end = _Cursor(head.journal_sequence, head.journal_hash, log_end.number, log_end.nonce)
        cursor = end if cursor_text == LATEST_CURSOR else _parse_cursor(cursor_text)
        if cursor.journal_sequence > end.journal_sequence or cursor.audit_number > end.audit_number:
            raise _build_history_error()
        entries = await self._list_entries(caller, cursor, head, limit + 1)
        audits = await self._list_audits(log_name, cursor, log_end, limit + 1)
        # An audit follows the entry that it names. One beyond the head waits for the next page.
        audits = [item for item in audits if item.journal_sequence <= head.journal_sequence]
        items: list[HashedEntry | AuditLogItem] = sorted([*entries, *audits], key=_get_sequence)
        archived_count = await self._count_archived_items(items)
        page_items = items[: min(limit, archived_count)]
        entry_hashes = await self._get_entry_hashes(page_items, cursor)
        events, cursor = _describe_items(page_items, caller, cursor, entry_hashes)
        has_more = archived_count > limit
        if not has_more and archived_count == len(items):
            cursor = cursor.advance_journal(head.journal_sequence, head.journal_hash)
        return EventPage(events, str(cursor), has_more)

    async def _get_entry_hashes(
        self, items: list[HashedEntry | AuditLogItem], cursor: _Cursor
    ) -> dict[int, str]:
        """Return the hash of each entry after `cursor` that an audit among `items` follows."""
        sequences = {x.journal_sequence for x in items if isinstance(x, AuditLogItem)}
        later = sorted(x for x in sequences if x > cursor.journal_sequence)
        entries = await self._ledger.get_entries(later) if later else []
        return {item.entry.sequence: item.entry_hash for item in entries}

    async def _count_archived_items(self, items: list[HashedEntry | AuditLogItem]) -> int:
        """Return the index of the first entry that moves funds and that a restore could undo."""
        sequences = {
            index: item.entry.sequence
            for index, item in enumerate(items)
            if isinstance(item, HashedEntry) and item.entry.postings
        }
        archive = self._archive
        if not (sequences and archive.is_required):
            return len(items)
        await archive.wait_for_entry(max(sequences.values()))
        return next((x for x in sequences if not archive.has_entry(sequences[x])), len(items))

    async def _list_audits(
        self, log_name: str, cursor: _Cursor, log_end: AuditLogEnd, limit: int
    ) -> list[AuditLogItem]:
        """Return the items after `cursor`, or refuse the cursor of an item that a restore lost."""
        items, nonces = [], {log_end.number: log_end.nonce}
        if cursor.audit_number < log_end.number:
            items = await audit_log.list_log_items(
                self._store, log_name, cursor.audit_number, limit
            )
            nonces = {item.number - 1: item.previous_nonce for item in items[:1]}
        # The cursor cannot be checked once the next item has expired.
        if nonces.get(cursor.audit_number, cursor.audit_nonce) != cursor.audit_nonce:
            raise _build_history_error()
        return items

    async def _list_entries(
        self, caller: Identity, cursor: _Cursor, head: LedgerHead, limit: int
    ) -> list[HashedEntry]:
        """Return the caller's entries between `cursor` and `head`, or refuse an unknown cursor."""
        after_sequence, prefixes = cursor.journal_sequence, _list_log_prefixes(caller)
        sequences = range(after_sequence + 1, head.journal_sequence + 1)
        if (tail := await self._tail.read_entries(after_sequence, head)) is not None:
            cursor_hash = tail[0].item.entry.previous_hash if tail else head.journal_hash
            entries = [item for item, logs in tail if not (prefixes and logs.isdisjoint(prefixes))][
                :limit
            ]
        else:
            indexes = await asyncio.gather(
                *(self._ledger.list_log_sequences(x, after_sequence, limit) for x in prefixes)
            )
            selected = (
                [x for x in heapq.merge(*indexes) if x in sequences] if prefixes else sequences
            )
            first, *entries = await self._ledger.get_entries([sequences[0], *selected[:limit]])
            cursor_hash = first.entry.previous_hash
        if not cursor_hash.startswith(cursor.journal_hash):
            raise _build_history_error()
        return entries


def _parse_cursor(text: str | None) -> _Cursor:
    if text is None:
        return _Cursor()
    if (match := _CURSOR_PATTERN.fullmatch(text)) is None:
        message = f"cursor must be the cursor of an event or a page, or {LATEST_CURSOR!r}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    return _Cursor(int(match[1]), match[2], int(match[3]), match[4] or "")


def _build_history_error() -> LatticeError:
    message = "cursor is not in this party's history, as after a restore; use an earlier one"
    return LatticeError(ErrorCode.VERSION_CONFLICT, message)


def _list_log_prefixes(caller: Identity) -> list[str]:
    """Return the logs that list a party's entries. The operator needs none, as it gets all."""
    if caller.role == "operator":
        return []
    account_id = _build_account_id(caller)
    prefixes = [keys.build_statement_prefix(account_id), keys.build_event_index_prefix(account_id)]
    return [*prefixes, keys.LISTING_INDEX_PREFIX] if caller.role == "buyer" else prefixes


def _get_sequence(item: HashedEntry | AuditLogItem) -> int:
    return item.journal_sequence if isinstance(item, AuditLogItem) else item.entry.sequence


def _describe_items(
    items: list[HashedEntry | AuditLogItem],
    caller: Identity,
    cursor: _Cursor,
    entry_hashes: dict[int, str],
) -> tuple[list[Event], _Cursor]:
    events = []
    for item in items:
        if isinstance(item, AuditLogItem):
            # Its cursor must not depend on how far an earlier page has advanced the reader's.
            if (sequence := item.journal_sequence) > cursor.journal_sequence:
                cursor = cursor.advance_journal(sequence, entry_hashes[sequence])
            cursor = cursor._replace(audit_number=item.number, audit_nonce=item.nonce)
            events.append(_describe_audit(item, str(cursor)))
            continue
        cursor = cursor.advance_journal(item.entry.sequence, item.entry_hash)
        if item.entry.kind in _EVENT_KINDS:
            events.append(_describe_entry(item.entry, caller, str(cursor)))
    return events, cursor


def _describe_entry(entry: JournalEntry, caller: Identity, cursor: str) -> Event:
    kind, details = _EVENT_KINDS[entry.kind], entry.details
    fields: dict[str, Any]
    if entry.kind in (EntryKind.LISTING, EntryKind.DELISTING):
        kind = "listing.replaced" if details.get("change") == "replaced" else kind
        fields = {"seller_id": entry.reference, "commitment_id": details["commitment_id"]}
        if caller.role != "buyer":
            fields["reason"] = details.get("reason")
    elif entry.kind in (EntryKind.DEPOSIT, EntryKind.WITHDRAWAL):
        fields = {
            "party_id": entry.postings[0].account_id.partition(":")[2],
            "amount_cents": abs(entry.postings[0].available_cents),
            "reference": entry.reference,
            "key_name": details.get("key_name") if caller.role == "operator" else None,
        }
    else:
        fields = {"payment_id": entry.reference, "amount_cents": _compute_amount(entry, caller)}
        # A settlement's details are keyed by seller IDs, which can be any word.
        if entry.kind in (EntryKind.HOLD, EntryKind.VOID):
            fields |= {"key_name": details.get("key_name"), "reason": details.get("reason")}
    return Event(cursor=cursor, kind=kind, created_at=entry.timestamp, **fields)


def _compute_amount(entry: JournalEntry, caller: Identity) -> int:
    """Return the seller's share of what `entry` moves, or the whole for another caller."""
    if caller.role != "seller":
        return entry.amount_cents
    account_id = _build_account_id(caller)
    return sum(abs(x.pending_cents) for x in entry.postings if x.account_id == account_id)


def _describe_audit(item: AuditLogItem, cursor: str) -> Event:
    report = item.report
    kind: EventKind = "audit.failed" if report.outcome == "failed" else "audit.passed"
    return Event(
        cursor=cursor,
        kind="audit.reviewed" if report.review_count else kind,
        created_at=item.created_at,
        payment_id=report.payment_id,
        seller_id=report.seller_id,
        commitment_id=report.commitment_id or None,
        audit_id=report.audit_id,
        reason=report.review_decision or report.reason or None,
    )


def _build_account_id(caller: Identity) -> str:
    build_id = build_buyer_account_id if caller.role == "buyer" else build_seller_account_id
    return build_id(caller.party_id)
