"""Adds the payments of release 0.1.0, whose ledger rows name no task, to their lineages."""

import asyncio
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.tasks.lineage_registry import LineageRegistry
from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.ledger.reader import MAX_PAGE_SIZE
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Payment, PaymentStatus, PurchaseScope
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.store.base import Store

# The checkpoint advances this often, which bounds the scan of a node that starts.
MIGRATION_INTERVAL_SECONDS = 600.0
_CHECKPOINT_KEY = "migration/lineages"


class _MigrationCheckpoint(msgspec.Struct, frozen=True):
    """Each payment with a `hold_sequence` up to `journal_sequence` is final and migrated."""

    journal_sequence: int = 0
    format_version: int = 1


@dataclass(kw_only=True)
class LineageMigration:
    """Every node runs it before its first quote or payment. Concurrent runs are idempotent.

    During a rolling upgrade, a node of release 0.1.0 still creates payments without a lineage, and
    drops the lineage of each payment that it updates. The last node to be upgraded migrates those.
    """

    store: Store
    ledger: Ledger
    tasks: TaskStore
    lineages: LineageRegistry

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)
        self._runs: KeyedTasks[None] = KeyedTasks("migrate_lineages")
        self._has_run = False

    async def wait_until_migrated(self) -> None:
        """Return once this node has completed `migrate_payments`."""
        if not self._has_run:
            await self.migrate_payments()

    async def migrate_payments(self) -> None:
        """Assign a lineage to each payment after the checkpoint that has none, oldest first."""
        await asyncio.shield(self._runs.start_task(_CHECKPOINT_KEY, self._advance_checkpoint))

    async def resolve_scope(self, quote: Quote) -> PurchaseScope:
        """Return the scope of `quote`. A format 1 quote has the lineage of its task."""
        lineage_id = quote.lineage_id
        if lineage_id is None and (
            task := await self.tasks.find_task(quote.buyer_id, quote.task_id)
        ):
            lineage_id = task.lineage_id
        lineage_id = lineage_id or quote.task_id
        return PurchaseScope(
            quote.task_id,
            lineage_id,
            frozenset(quote.known_payment_ids),
            await self.lineages.list_joined_ids(quote.buyer_id, lineage_id),
            {seller.seller_id: seller.commitment_id for seller in quote.purchased_sellers},
            {seller.seller_id: seller.payment_id for seller in quote.purchased_sellers},
        )

    async def close(self) -> None:
        """Cancel an unfinished run."""
        await self._runs.close()

    async def _advance_checkpoint(self) -> None:
        stored = await self.store.get_object(_CHECKPOINT_KEY, _MigrationCheckpoint)
        start_sequence = stored.journal_sequence if stored else 0
        head_sequence = (await self.ledger.get_head()).journal_sequence
        payments = await self._list_payments_after(start_sequence)
        for payment in reversed(payments):
            if payment.lineage_id is None:
                await self._migrate_payment(payment)
        end_sequence = min([head_sequence, *(x.hold_sequence - 1 for x in payments if _is_open(x))])
        if payments and end_sequence > start_sequence:
            await self.store.put_object(_CHECKPOINT_KEY, _MigrationCheckpoint(end_sequence))
        self._has_run = True

    async def _list_payments_after(self, journal_sequence: int) -> list[Payment]:
        page = await self.ledger.list_payments(limit=MAX_PAGE_SIZE)
        payments = page.items
        while page.next_cursor and payments[-1].hold_sequence > journal_sequence:
            page = await self.ledger.list_payments(cursor=page.next_cursor, limit=MAX_PAGE_SIZE)
            payments += page.items
        return [payment for payment in payments if payment.hold_sequence > journal_sequence]

    async def _migrate_payment(self, payment: Payment) -> None:
        # The purchase of a voided payment may have been purged.
        if purchase := await self._purchases.find_purchase(payment.payment_id):
            scope = await self.resolve_scope(purchase.decode_quote())
            await self.ledger.assign_lineage(payment.payment_id, scope)


def _is_open(payment: Payment) -> bool:
    return not payment.is_released and payment.status is not PaymentStatus.VOIDED
