"""Ledger format 1 to 2: all earlier payments become credit, and the lineages' rows are deleted."""

from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.state import decode_head
from lattice_exchange.ledger.types import BuyerActivity, BuyerCredit, LedgerHead, Payment
from lattice_exchange.migrations.store.open_purchases import convert_open_purchases, find_quote
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import RowChanges, Store

_LINEAGE_PREFIX = "ledger/lineage/"
_LINEAGE_REFUSAL_CODES = ("already_purchased", "purchase_refunded")
_BATCH_ROW_COUNT = 200


@dataclass(frozen=True)
class _ConditionalWrite:
    """Writes `values`, where None deletes a row, unless the head differs from `encoded_head`."""

    encoded_head: bytes
    values: Mapping[str, object]

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> set[str]:
        return {keys.HEAD_KEY, *self.values}

    def compute_changes(self, rows: Mapping[str, bytes | None]) -> RowChanges:
        changes = RowChanges()
        if rows[keys.HEAD_KEY] != self.encoded_head:
            return changes
        for key, value in self.values.items():
            if value is None:
                changes.deletes.append(key)
            else:
                target = changes.inserts if rows[key] is None else changes.updates
                target[key] = msgspec.msgpack.encode(value)
        return changes


async def convert_payments_to_credit(store: Store) -> None:
    """Derive the credits from the payments, and raise the head's version in the last write.

    The conversion starts again if a node of an earlier release commits meanwhile. Such a node
    refuses the converted ledger.
    """
    while (document := await store.get_document(keys.HEAD_KEY)) is not None:
        if (head := decode_head(document.value)).format_version > 1:
            await convert_open_purchases(store)
            return
        batch: dict[str, object] = {}
        async for key, value in _iterate_converted_rows(store, head):
            batch[key] = value
            if len(batch) == _BATCH_ROW_COUNT or key == keys.HEAD_KEY:
                await store.run_transaction(_ConditionalWrite(document.value, batch))
                batch = {}


async def _iterate_converted_rows(
    store: Store, head: LedgerHead
) -> AsyncIterator[tuple[str, object]]:
    credits: defaultdict[str, Counter[str]] = defaultdict(Counter)
    activities: defaultdict[str, BuyerActivity] = defaultdict(BuyerActivity)
    async for document in store.iterate_documents(keys.PAYMENT_PREFIX):
        payment = document.decode(Payment)
        credits[payment.buyer_id].update(payment.earned_cents)
        if payment.is_open:
            activities[payment.buyer_id].open_payments[payment.payment_id] = payment.seller_ids
        # Release 0.1.0 stored the task only in the quote.
        if payment.task_id is None and (quote := await find_quote(store, payment.payment_id)):
            yield document.key, replace(payment, task_id=quote.task_id)
    for buyer_id, cents_by_seller in credits.items():
        credit = BuyerCredit(dict(+cents_by_seller), head.journal_sequence)
        yield keys.CREDIT_PREFIX + buyer_id, credit
        yield keys.ACTIVITY_PREFIX + buyer_id, activities[buyer_id]
    async for document in store.iterate_documents(_LINEAGE_PREFIX):
        yield document.key, None
    async for document in store.iterate_documents(keys.IDEMPOTENCY_PREFIX):
        outcome = document.decode(Outcome)
        if outcome.refusal is not None and outcome.refusal[0] in _LINEAGE_REFUSAL_CODES:
            refusal = ErrorCode.QUOTE_OUTDATED, outcome.refusal[1]
            yield document.key, replace(outcome, refusal=refusal)
    yield keys.HEAD_KEY, replace(head, format_version=2)
