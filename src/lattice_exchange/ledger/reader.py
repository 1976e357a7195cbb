"""Queries of the ledger. They are linearizable and do not take the ledger's lock."""

import asyncio
from collections.abc import Container, Sequence
from typing import TypeVar

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.policy_rules import SellerPolicy, find_payment_objection
from lattice_exchange.ledger.state import decode_head, describe_lost_entry, hash_journal_entry
from lattice_exchange.ledger.types import (
    Account,
    BuyerActivity,
    BuyerCredit,
    HashedEntry,
    JournalEntry,
    LedgerHead,
    Listing,
    Page,
    Payment,
    PaymentStatus,
    StatementLine,
)
from lattice_exchange.ledger.validation import validate_integer
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.base import Document, Store, StoreError

T = TypeVar("T")

MAX_PAGE_SIZE = 1000
_END_OF_LOG = 10**16 - 1
# Of one scan. A log's row holds all items of one transaction, which may be hundreds.
_MAX_LOG_ROW_COUNT = 128


class LedgerReader:
    """Read-only access to the ledger in `store`."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._is_head_checked = False
        self._head_without_holds: Document | None = None
        # The latest result, and the head row that preceded its read.
        self._undelivered: tuple[Document | None, list[Payment]] = (None, [])

    async def get_head(self) -> LedgerHead:
        """Return the journal position, the pause switch and the totals."""
        document = await self._store.get_document(keys.HEAD_KEY)
        return decode_head(None if document is None else document.value)

    async def get_account(self, account_id: str) -> Account:
        """Return the balances of `account_id`, which are zero if it was never used."""
        store = await self._get_checked_store()
        account = await store.get_object(keys.ACCOUNT_PREFIX + account_id, Account)
        return account or Account(account_id)

    async def list_accounts(self) -> list[Account]:
        """Return every account that was ever used. The balances are not one snapshot."""
        store = await self._get_checked_store()
        return [item.decode(Account) async for item in store.iterate_documents(keys.ACCOUNT_PREFIX)]

    async def check_transfer_outcomes(self, transfers: Sequence[tuple[str, str]]) -> list[bool]:
        """Return whether each account ID and idempotency key has a transfer or a refusal."""
        outcome_keys = [keys.build_transfer_outcome_key(*transfer) for transfer in transfers]
        store = await self._get_checked_store()
        outcomes = await store.get_many(outcome_keys) if outcome_keys else {}
        return [key in outcomes for key in outcome_keys]

    async def get_listing(self, seller_id: str) -> Listing | None:
        """Return the latest commitment of `seller_id`, listed or delisted."""
        store = await self._get_checked_store()
        return await store.get_object(keys.LISTING_PREFIX + seller_id, Listing)

    async def get_policy(self, seller_id: str) -> SellerPolicy | None:
        """Return the policy that decides the payouts of `seller_id`, or None."""
        store = await self._get_checked_store()
        return await store.get_object(keys.POLICY_PREFIX + seller_id, SellerPolicy)

    async def find_objection(
        self, payment: Payment, pilot_seller_ids: Container[str]
    ) -> tuple[str, str] | None:
        """Return `find_payment_objection` for the current policies."""
        rows = await asyncio.gather(*map(self.get_policy, payment.seller_ids))
        policies = dict(zip(payment.seller_ids, rows, strict=True))
        return find_payment_objection(payment, policies, pilot_seller_ids)

    async def get_payment(self, payment_id: str) -> Payment | None:
        """Return a payment in its current state, or None."""
        store = await self._get_checked_store()
        return await store.get_object(keys.PAYMENT_PREFIX + payment_id, Payment)

    async def get_credit(self, buyer_id: str) -> BuyerCredit:
        """Return the buyer's credit with every seller. It needs no primary."""
        store = await self._get_checked_store()
        document = await store.get_monotonic(keys.CREDIT_PREFIX + buyer_id)
        return BuyerCredit() if document is None else document.decode(BuyerCredit)

    async def get_activity(self, buyer_id: str) -> BuyerActivity:
        """Return the buyer's open payments, and its use of free deliveries."""
        store = await self._get_checked_store()
        activity = await store.get_object(keys.ACTIVITY_PREFIX + buyer_id, BuyerActivity)
        return activity or BuyerActivity()

    async def list_held_payments(self) -> list[Payment]:
        """Return the payments that await settlement, oldest first."""
        # Unlike a scan, the head's read makes the replicas write nothing. Each hold changes it.
        head = await self._store.get_monotonic(keys.HEAD_KEY)
        if head is not None and head == self._head_without_holds:
            return []
        if not (payments := await self._read_index(keys.HELD_PREFIX)):
            self._head_without_holds = head
        return [payment for payment in payments if payment.status is PaymentStatus.HELD]

    async def list_undelivered_payments(self) -> list[Payment]:
        """Return the settled payments whose credits are still pending, oldest first."""
        head = await self._store.get_monotonic(keys.HEAD_KEY)
        previous_head, payments = self._undelivered
        if head != previous_head:
            # A settled payment changes only when it leaves the index.
            payments = await self._read_index(keys.UNDELIVERED_PREFIX, payments)
            self._undelivered = (head, payments)
        return [payment for payment in payments if not payment.is_released]

    async def list_payments(
        self, buyer_id: str | None = None, *, cursor: str | None = None, limit: int = 100
    ) -> Page[Payment]:
        """Return the payments of `buyer_id`, or of all buyers, newest hold first."""
        prefix = keys.build_history_prefix(buyer_id)
        page = await self._read_log(prefix, list[tuple[int, str]], cursor, limit)
        return Page(await self._get_payments(page.items), page.next_cursor)

    async def get_statement(
        self, account_id: str, *, cursor: str | None = None, limit: int = 100
    ) -> Page[StatementLine]:
        """Return the changes to the balances of `account_id`, newest first."""
        prefix = keys.build_statement_prefix(account_id)
        return await self._read_log(prefix, list[tuple[int, StatementLine]], cursor, limit)

    async def get_entries(self, sequences: Sequence[int]) -> list[HashedEntry]:
        """Return the journal entry of each of `sequences` with its hash, or raise `unavailable`."""
        entry_keys = [keys.build_sequence_key(keys.JOURNAL_PREFIX, x) for x in sequences]
        documents = await (await self._get_checked_store()).get_many(entry_keys)
        for sequence, key in zip(sequences, entry_keys, strict=True):
            if key not in documents:
                raise StoreError(ErrorCode.UNAVAILABLE, describe_lost_entry(sequence))
        rows = [documents[key] for key in entry_keys]
        return [
            HashedEntry(row.decode(JournalEntry), hash_journal_entry(row.value)) for row in rows
        ]

    async def list_log_sequences(self, prefix: str, after_sequence: int, limit: int) -> list[int]:
        """Return the first `limit` journal sequences above `after_sequence` in a log."""
        store = await self._get_checked_store()
        after = keys.build_sequence_key(prefix, after_sequence)
        row_count = min(limit, _MAX_LOG_ROW_COUNT)
        # A row has the key of its first item, so the preceding row can have later items.
        preceding, rows = await asyncio.gather(
            self._scan_backwards(prefix, after_sequence + 1, 1),
            store.scan_documents(prefix, after=after, limit=row_count),
        )
        sequences = [x for row in preceding for x in _decode_sequences(row) if x > after_sequence]
        while True:
            sequences += [x for row in rows for x in _decode_sequences(row.value)]
            if len(sequences) >= limit or len(rows) < row_count:
                return sequences[:limit]
            rows = await store.scan_documents(prefix, after=rows[-1].key, limit=row_count)

    async def list_journal(
        self, *, cursor: str | None = None, limit: int = 100
    ) -> Page[JournalEntry]:
        """Return journal entries, newest first."""
        end_sequence = _parse_page_request(cursor, limit)
        rows = await self._scan_backwards(keys.JOURNAL_PREFIX, end_sequence, limit + 1)
        entries = [decode_record(row, JournalEntry) for row in rows]
        return _build_page([(entry.sequence, entry) for entry in entries], limit)

    async def require_usable_ledger(self) -> None:
        """Refuse a ledger of another format version, or one whose restore is incomplete."""
        if not self._is_head_checked:
            document = await self._store.get_monotonic(keys.HEAD_KEY)
            decode_head(None if document is None else document.value)
            self._is_head_checked = True

    async def _get_checked_store(self) -> Store:
        await self.require_usable_ledger()
        return self._store

    async def _read_log(
        self, prefix: str, row_type: type[list[tuple[int, T]]], cursor: str | None, limit: int
    ) -> Page[T]:
        end_sequence = _parse_page_request(cursor, limit)
        row_count = min(limit + 1, _MAX_LOG_ROW_COUNT)
        items: list[tuple[int, T]] = []
        while True:
            rows = await self._scan_backwards(prefix, end_sequence, row_count)
            for row in rows:
                decoded = decode_record(row, row_type)
                items.extend(item for item in reversed(decoded) if item[0] < end_sequence)
                if len(items) > limit:
                    break
            if len(items) > limit or len(rows) < row_count:
                return _build_page(items, limit)
            end_sequence = items[-1][0]

    async def _scan_backwards(self, prefix: str, end_sequence: int, row_count: int) -> list[bytes]:
        after = keys.build_sequence_key(prefix, end_sequence)
        store = await self._get_checked_store()
        documents = await store.scan_documents(prefix, after=after, limit=row_count, reverse=True)
        return [document.value for document in documents]

    async def _read_index(self, prefix: str, unchanged: Sequence[Payment] = ()) -> list[Payment]:
        store = await self._get_checked_store()
        payment_ids = [document.decode(str) async for document in store.iterate_documents(prefix)]
        known = {payment.payment_id: payment for payment in unchanged}
        payments = [known[key] for key in payment_ids if key in known]
        payments += await self._get_payments([key for key in payment_ids if key not in known])
        return sorted(payments, key=lambda payment: payment.hold_sequence)

    async def _get_payments(self, payment_ids: Sequence[str]) -> list[Payment]:
        payment_keys = [keys.PAYMENT_PREFIX + payment_id for payment_id in payment_ids]
        documents: dict[str, Document] = {}
        store = await self._get_checked_store()
        for start in range(0, len(payment_keys), MAX_PAGE_SIZE):
            documents |= await store.get_many(payment_keys[start : start + MAX_PAGE_SIZE])
        return [documents[key].decode(Payment) for key in payment_keys]


def _decode_sequences(log_row: bytes) -> list[int]:
    return [sequence for sequence, _ in decode_record(log_row, list[tuple[int, object]])]


def _parse_page_request(cursor: str | None, limit: int) -> int:
    """Validate both arguments, and return the sequence below which the page starts."""
    validate_integer("limit", limit, 1, MAX_PAGE_SIZE)
    if cursor is None:
        return _END_OF_LOG
    if not (cursor.isascii() and cursor.isdigit() and len(cursor) <= 16):
        raise LatticeError(ErrorCode.INVALID_REQUEST, "cursor must be the next_cursor of a page")
    return int(cursor)


def _build_page(items: list[tuple[int, T]], limit: int) -> Page[T]:
    next_cursor = str(items[limit - 1][0]) if len(items) > limit else None
    return Page([item for _, item in items[:limit]], next_cursor)
