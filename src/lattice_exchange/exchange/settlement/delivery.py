"""Turns a settled payment into a model, and releases the sellers' credits.

A delivery starts at the node that settled its payment. Once it has stalled, every node queues it by
the age of its hold, and a lease decides which one runs it. A backlog thus drains in order and at
the speed of all nodes, whichever of them die.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass

import structlog

from lattice_exchange.exchange.errors import RateLimitError, is_shortage
from lattice_exchange.exchange.failure_backoff import MAX_OUTAGE_SECONDS
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.settlement.delivery_queue import DeliveryQueue
from lattice_exchange.exchange.settlement.model_building import ModelBuilder
from lattice_exchange.exchange.settlement.model_objects import write_model
from lattice_exchange.exchange.settlement.purchases import (
    MAX_BUILD_FAILURE_COUNT,
    Purchase,
    PurchaseStore,
)
from lattice_exchange.exchange.settlement.refunds import compute_final_refunds
from lattice_exchange.exchange.settlement.stall_detector import StallDetector
from lattice_exchange.exchange.settlement.training_jobs import (
    TrainingJobService,
)
from lattice_exchange.exchange.training.runner import PilotRunner
from lattice_exchange.exchange.training.slots import MAX_HOLD_SECONDS
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api_quotes import QuoteLine
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import MarketClock, Store, StoreError
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.leases import LeaseManager

_LEASE_SECONDS = 4.0
_RETRY_AFTER_SECONDS = 2.0
# A build that still lacks memory, disk space or evidence this long after the settlement fails.
_MAX_OUTAGE_SECONDS = MAX_OUTAGE_SECONDS

_logger = structlog.get_logger()


@dataclass(kw_only=True)
class DeliveryService:
    """This node's queue of deliveries."""

    config: MarketConfig
    store: Store
    groups: GroupStore
    ledger: Ledger
    leases: LeaseManager
    directory: Directory
    evidence: EvidenceStore
    workers: WorkerPool
    runner: PilotRunner
    jobs: TrainingJobService
    builder: ModelBuilder
    is_assigned: Callable[[str], bool]
    clock: MarketClock

    def __post_init__(self) -> None:
        self._purchases = PurchaseStore(self.store)
        job_slot_count = self.config.max_concurrent_pilots
        self._job_queue = DeliveryQueue(
            "training job", job_slot_count, self._train_mix, MAX_HOLD_SECONDS
        )
        build_slot_count = 2 * self.workers.worker_count
        self._build_queue = DeliveryQueue("delivery", build_slot_count, self._deliver_payment)
        self._stall_detector = StallDetector()
        self._undelivered_ids: set[str] = set()
        self._undelivered_counts: Counter[str] = Counter()

    def require_capacity(self, buyer_id: str) -> None:
        """Raise `rate_limited` if the latest sweep found too many undelivered purchases."""
        max_count = self.directory.get_quota(buyer_id).pending_valuation_count
        if (count := self._undelivered_counts[buyer_id]) >= max_count:
            message = f"{count} purchases of buyer {buyer_id} await delivery (limit {max_count})"
            raise RateLimitError(message, _RETRY_AFTER_SECONDS)

    async def reserve_job(self, payment_id: str) -> Purchase:
        """Return the purchase of a held payment, with any job planned and its budget reserved."""
        purchase = await self._purchases.get_purchase(payment_id)
        is_undecided = purchase.job is None and not purchase.is_confirmed
        if is_undecided and (job := await self.jobs.plan_job(payment_id, purchase.decode_quote())):
            purchase = await self._purchases.record_job(payment_id, job)
        if purchase.job is not None:
            await self.runner.reserve_budgets(purchase.job, payment_id)
        return purchase

    async def cancel_job(self, payment_id: str) -> None:
        """Free the budget that the sellers of a voided payment have reserved for its job."""
        purchase = await self._purchases.get_purchase(payment_id)
        if purchase.job is not None:
            await self.runner.cancel_job(purchase.job)

    def start_delivery(self, payment: Payment) -> None:
        """Deliver the settled `payment` in the background, unless this node already does."""
        if payment.payment_id not in self._job_queue:
            self._build_queue.add_payments([payment])

    async def sweep_deliveries(self) -> bool:
        """Queue this node's share of the stalled deliveries, and return whether any is unfinished.

        While one is, call it every `SWEEP_INTERVAL_SECONDS` on every node.
        """
        undelivered = await self.ledger.list_undelivered_payments()
        self._undelivered_counts = Counter(payment.buyer_id for payment in undelivered)
        undelivered_ids = {payment.payment_id for payment in undelivered}
        for queue in (self._job_queue, self._build_queue):
            queue.remove_payments(self._undelivered_ids - undelivered_ids)
        self._undelivered_ids = undelivered_ids
        stalled = self._stall_detector.find_stalled(undelivered)
        self._build_queue.add_payments(
            x
            for x in stalled
            if x.payment_id not in self._job_queue and self.is_assigned(x.payment_id)
        )
        return bool(undelivered)

    async def close(self) -> None:
        """Stop delivering, which another node resumes."""
        await asyncio.gather(self._job_queue.close(), self._build_queue.close())

    async def _deliver_payment(self, payment: Payment) -> bool:
        """Return whether this node delivered `payment`. One with a pending job is requeued."""
        payment_id = payment.payment_id
        purchase = await self._purchases.get_purchase(payment_id)
        if purchase.is_final:
            current = await self.ledger.get_payment(payment_id)
            if current is not None and current.is_released:
                return False
        elif await self._is_evidence_pending(payment, purchase):
            return False
        elif purchase.job is not None and await self.jobs.is_job_pending(purchase.job):
            self._job_queue.add_payments([payment])
            return False
        return await self.leases.run_exclusively(
            f"delivery/{payment_id}", lambda _: self._complete_purchase(payment), _LEASE_SECONDS
        )

    async def _is_evidence_pending(self, payment: Payment, purchase: Purchase) -> bool:
        """Return whether an imported `payment` needs evidence that a seller has yet to resend."""
        age_seconds = self.clock() - payment.updated_at
        if payment.imported_receipt is None or age_seconds >= _MAX_OUTAGE_SECONDS:
            return False
        quote = purchase.decode_quote()
        await self.evidence.refresh_index()
        for line in quote.lines:
            if not (self._has_evidence(line) or await self._has_resent_evidence(line.seller_id)):
                return await self.jobs.tasks.find_task(quote.buyer_id, quote.task_id) is not None
        return False

    def _has_evidence(self, line: QuoteLine) -> bool:
        commitment = self.evidence.find_commitment(line.commitment_id)
        return commitment is not None and all(map(self.evidence.get_pilot_entry, line.pilot_ids))

    async def _has_resent_evidence(self, seller_id: str) -> bool:
        """A seller that is offered again, with its pilots, has nothing more to resend."""
        listing, presence = await self.ledger.get_listing(seller_id), self.jobs.presence
        return (
            listing is not None
            and presence.get_unavailable_reason(seller_id, listing.commitment_id) is None
            and not presence.sellers[seller_id].has_pilots_due
        )

    async def _train_mix(self, payment: Payment) -> bool:
        """Return False if another job on the mix is running. The sweep then requeues `payment`."""
        purchase = await self._purchases.get_purchase(payment.payment_id)
        if purchase.job is not None and not purchase.is_final:
            async with self._count_failure(payment):
                if not await self.jobs.train_mix(purchase.job):
                    return False
        self._build_queue.add_payments([payment])
        return True

    async def _complete_purchase(self, payment: Payment) -> None:
        payment_id = payment.payment_id
        purchase = await self._purchases.get_purchase(payment_id)
        if not purchase.is_final:
            async with self._count_failure(payment):
                result, model_file = await self.builder.build_model(purchase)
                model = await write_model(self.groups, payment.buyer_id, model_file)
                await self._purchases.record_delivery(payment_id, result, model)
            purchase = await self._purchases.get_purchase(payment_id)
        if (job := purchase.job) and self.evidence.get_pilot_entry(job.plan.pilot_id) is None:
            await self.runner.cancel_job(job)  # It was not needed, so its budget is free again.
        await self.ledger.release_credits(payment_id, compute_final_refunds(purchase))

    @asynccontextmanager
    async def _count_failure(self, payment: Payment) -> AsyncIterator[None]:
        """Count an error against the purchase, and suppress it if that makes the purchase final."""
        try:
            yield
        except Exception as error:
            if _is_outage(error, self.clock() - payment.updated_at):
                raise
            await self._abandon_lost_import(payment, error)
            if not (await self._purchases.record_build_failure(payment.payment_id)).is_final:
                raise
            _logger.exception("final_model_build_failed", payment_id=payment.payment_id)

    async def _abandon_lost_import(self, payment: Payment, error: Exception) -> None:
        """Inputs that a restore has lost are no cause for a refund of an imported `payment`."""
        if payment.imported_receipt is None:
            return
        purchase = await self._purchases.get_purchase(payment.payment_id)
        if purchase.build_failure_count + 1 < MAX_BUILD_FAILURE_COUNT:
            return
        await self.evidence.refresh_index()
        is_not_found = isinstance(error, LatticeError) and error.code is ErrorCode.NOT_FOUND
        if is_not_found or not all(map(self._has_evidence, purchase.decode_quote().lines)):
            await self.ledger.abandon_delivery(payment.payment_id)


def _is_outage(error: Exception, payment_age_seconds: float) -> bool:
    """Return whether `error` is a fault of the store or this node, not one of the purchase."""
    if isinstance(error, StoreError):
        return True
    return is_shortage(error) and payment_age_seconds < _MAX_OUTAGE_SECONDS
