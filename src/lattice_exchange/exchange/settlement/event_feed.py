"""Each party's events, read from the journal and the audit logs. Nothing is stored for a reader.

A cursor names a journal entry, by sequence and hash, and an item of the caller's audit log. Both
only grow, so it is valid at every node and after any failover.
"""

import asyncio
import heapq
import re
from dataclasses import dataclass
from typing import Any, NamedTuple

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.audits import audit_log
from lattice_exchange.exchange.audits.audit_log import AuditLogItem
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import (
    GENESIS_HASH,
    EntryKind,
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
_CURSOR_PATTERN = re.compile(rf"([0-9]{{1,15}})-([0-9a-f]{{{_HASH_LENGTH}}})-([0-9]{{1,12}})")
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

    def __str__(self) -> str:
        return f"{self.journal_sequence}-{self.journal_hash[:_HASH_LENGTH]}-{self.audit_number}"


@dataclass(frozen=True)
class EventFeed:
    """Reads the events of any caller."""

    store: Store
    ledger: Ledger
    archive: ArchiveMonitor

    async def list_events(self, caller: Identity, cursor_text: str | None, limit: int) -> EventPage:
        """Return at most `limit` of the caller's events that follow the cursor."""
        # It is read first, so the later reads have everything that precedes it.
        head = await self.ledger.get_head()
        log_name = audit_log.OPERATOR_LOG_NAME if caller.role == "operator" else caller.party_id
        last_audit_number = 0
        if caller.role != "buyer":
            last_audit_number = (await audit_log.get_log_end(self.store, log_name)).number
        end = _Cursor(head.journal_sequence, head.journal_hash, last_audit_number)
        if cursor_text in (LATEST_CURSOR, str(end)):
            return EventPage([], str(end), has_more=False)
        cursor = await self._parse_cursor(cursor_text, end)
        sequences = await self._list_sequences(caller, cursor.journal_sequence, head, limit + 1)
        audits = []
        if cursor.audit_number < last_audit_number:
            audits = await audit_log.list_log_items(
                self.store, log_name, cursor.audit_number, limit + 1
            )
        # An audit follows the entry that it names. One beyond the head waits for the next page.
        audits = [item for item in audits if item.journal_sequence <= head.journal_sequence]
        merged = list(
            heapq.merge(
                [(sequence, None) for sequence in sequences],
                [(item.journal_sequence, item) for item in audits],
                key=lambda pair: pair[0],
            )
        )
        events, cursor = await self._describe_items(caller, merged[:limit], cursor)
        if has_more := len(merged) > limit:
            return EventPage(events, str(cursor), has_more)
        return EventPage(events, str(end._replace(audit_number=cursor.audit_number)), has_more)

    async def _parse_cursor(self, text: str | None, end: _Cursor) -> _Cursor:
        if text is None:
            return _Cursor()
        if (match := _CURSOR_PATTERN.fullmatch(text)) is None:
            message = f"cursor must be the cursor of an event or a page, or {LATEST_CURSOR!r}"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        cursor = _Cursor(int(match[1]), match[2], int(match[3]))
        entry_hash = GENESIS_HASH if cursor.journal_sequence == 0 else ""
        if 0 < cursor.journal_sequence <= end.journal_sequence:
            ((_, entry_hash),) = await self.ledger.get_entries([cursor.journal_sequence])
        if not entry_hash.startswith(cursor.journal_hash) or cursor.audit_number > end.audit_number:
            raise LatticeError(
                ErrorCode.VERSION_CONFLICT,
                "cursor is not in this party's history, as after a restore; use an earlier one",
            )
        return cursor

    async def _list_sequences(
        self, caller: Identity, after_sequence: int, head: LedgerHead, limit: int
    ) -> list[int]:
        sequences = range(after_sequence + 1, head.journal_sequence + 1)
        if caller.role == "operator" or not sequences:
            return list(sequences[:limit])
        account_id = _build_account_id(caller)
        prefixes = [
            keys.build_statement_prefix(account_id),
            keys.build_event_index_prefix(account_id),
        ]
        if caller.role == "buyer" and head.catalogue_version > after_sequence:
            prefixes.append(keys.LISTING_INDEX_PREFIX)
        logs = await asyncio.gather(
            *(self.ledger.list_log_sequences(prefix, after_sequence, limit) for prefix in prefixes)
        )
        return [sequence for sequence in heapq.merge(*logs) if sequence in sequences][:limit]

    async def _describe_items(
        self, caller: Identity, items: list[tuple[int, AuditLogItem | None]], cursor: _Cursor
    ) -> tuple[list[Event], _Cursor]:
        sequences = [sequence for sequence, audit in items if audit is None]
        entries = iter(await self.ledger.get_entries(sequences))
        if sequences:  # As with a receipt, the archive first gets a payment that is reported.
            await self.archive.wait_for_entry(sequences[-1])
        events = []
        for sequence, audit in items:
            if audit is not None:
                cursor = cursor._replace(audit_number=audit.number)
                events.append(_describe_audit(audit, str(cursor)))
                continue
            entry, entry_hash = next(entries)
            cursor = cursor._replace(journal_sequence=sequence, journal_hash=entry_hash)
            if entry.kind in _EVENT_KINDS:
                events.append(_describe_entry(entry, caller, str(cursor)))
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
