"""Turns a settled payment into a model, and releases the sellers' credits.

A delivery starts at the node that settled its payment. Every other node takes over deliveries that
are still waiting, so a backlog drains at the speed of all nodes, and survives the loss of any.
"""

import asyncio
import random
import time
from collections import Counter

import structlog

from lattice_exchange.exchange.errors import RateLimitError, WorkerCrashError
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement.fair_semaphore import FairSemaphore
from lattice_exchange.exchange.settlement.model_building import build_model, plan_job
from lattice_exchange.exchange.settlement.purchases import Purchase, PurchaseStore
from lattice_exchange.exchange.settlement.stall_detector import StallDetector
from lattice_exchange.exchange.training.runner import PilotRunner
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import StoreError

_LEASE_SECONDS = 4.0
_FAILURE_BACKOFF_SECONDS = 15.0
_RETRY_AFTER_SECONDS = 2.0
_OUTAGE_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.RATE_LIMITED)
# A build that still lacks memory or disk space this long after the settlement never will succeed.
_MAX_OUTAGE_SECONDS = 86_400.0

_logger = structlog.get_logger()


class DeliveryService:
    """This node's queue of deliveries."""

    def __init__(self, node: NodeContext, runner: PilotRunner) -> None:
        self._node = node
        self._runner = runner
        self._purchases = PurchaseStore(node.store)
        self._deliveries: KeyedTasks[None] = KeyedTasks("delivery")
        self._job_slots = FairSemaphore(node.config.market.max_concurrent_pilots)
        self._build_slots = FairSemaphore(2 * node.config.worker_count)
        self._stall_detector = StallDetector()
        self._undelivered_counts: Counter[str] = Counter()

    def require_capacity(self, buyer_id: str) -> None:
        """Raise `rate_limited` if the latest sweep found too many undelivered purchases."""
        max_count = self._node.directory.get_quota(buyer_id).pending_valuation_count
        if (count := self._undelivered_counts[buyer_id]) >= max_count:
            message = f"{count} purchases of buyer {buyer_id} await delivery (limit {max_count})"
            raise RateLimitError(message, _RETRY_AFTER_SECONDS)

    async def reserve_job(self, payment_id: str) -> Purchase:
        """Return the purchase of a held payment, with any job planned and its budget reserved."""
        purchase = await self._purchases.get_purchase(payment_id)
        is_undecided = purchase.job is None and not purchase.is_confirmed
        if is_undecided and (
            job := await plan_job(self._node, payment_id, purchase.decode_quote())
        ):
            purchase = await self._purchases.record_job(payment_id, job)
        if purchase.job is not None:
            await self._runner.reserve_budgets(purchase.job)
        return purchase

    async def cancel_job(self, payment_id: str) -> None:
        """Free the budget that the sellers of a voided payment have reserved for its job."""
        purchase = await self._purchases.get_purchase(payment_id)
        if purchase.job is not None:
            await self._runner.cancel_job(purchase.job)

    def start_delivery(self, payment: Payment) -> None:
        """Deliver the settled `payment` in the background, unless this node already does."""
        self._deliveries.start_task(
            payment.payment_id, self._queue_delivery, payment, payment.buyer_id
        )

    async def sweep_deliveries(self) -> None:
        """Take over waiting deliveries. Call it every `SWEEP_INTERVAL_SECONDS` on every node."""
        undelivered = await self._node.ledger.list_undelivered_payments()
        self._undelivered_counts = Counter(payment.buyer_id for payment in undelivered)
        stalled = self._stall_detector.find_stalled(undelivered)
        candidates = [payment for payment in stalled if payment.payment_id not in self._deliveries]
        if not candidates:
            return
        # The oldest are likeliest, and the draw keeps nodes from choosing alike. A saturated node
        # still takes one, so that a dead node's deliveries do not wait for the end of the load.
        weights = [1 / rank for rank in range(1, len(candidates) + 1)]
        draw_count = max(1, self._build_slots.free_slot_count)
        for payment in random.choices(candidates, weights, k=draw_count):
            # It has waited already, so it does not queue behind the buyer's newer purchases.
            flow_id = f"{payment.buyer_id}/stalled"
            self._deliveries.start_task(payment.payment_id, self._queue_delivery, payment, flow_id)

    async def close(self) -> None:
        """Stop delivering, which another node resumes."""
        await self._deliveries.close()

    async def _queue_delivery(self, payment: Payment, flow_id: str) -> None:
        purchase = await self._purchases.get_purchase(payment.payment_id)
        slots = self._build_slots if purchase.job is None else self._job_slots
        try:
            # The lease is taken only with a slot, so that a queued delivery is free for any node.
            async with slots.hold_slot(flow_id):
                await self._node.leases.run_exclusively(
                    f"delivery/{payment.payment_id}",
                    lambda _: self._complete_purchase(payment),
                    _LEASE_SECONDS,
                )
        except Exception as error:
            if not isinstance(error, StoreError):
                # The sweep restarts a delivery once it ends, and a worker may keep failing on it.
                await asyncio.sleep(_FAILURE_BACKOFF_SECONDS)
            raise

    async def _complete_purchase(self, payment: Payment) -> None:
        purchase = await self._purchases.get_purchase(payment.payment_id)
        if not purchase.is_final:
            purchase = await self._attempt_delivery(payment, purchase)
        full_refunds = {line.seller_id: line.amount_cents for line in payment.lines}
        refunds = full_refunds if purchase.result is None else purchase.result.refunds
        await self._node.ledger.release_credits(payment.payment_id, refunds)

    async def _attempt_delivery(self, payment: Payment, purchase: Purchase) -> Purchase:
        """Return the final purchase, or raise the error of an attempt that is to be repeated."""
        payment_id = payment.payment_id
        try:
            if purchase.job is not None:
                await self._runner.run_job(await self._runner.submit_job(purchase.job))
            result, model = await build_model(self._node, purchase.decode_quote())
        except Exception as error:
            if _is_outage(error, payment):
                raise
            purchase = await self._purchases.record_build_failure(payment_id)
            if not purchase.is_final:
                raise
            _logger.exception("final_model_build_failed", payment_id=payment_id)
            return purchase
        return await self._purchases.record_delivery(payment_id, result, model)


def _is_outage(error: Exception, payment: Payment) -> bool:
    """Return whether `error` is a fault of the store or this node, not one of the purchase."""
    if isinstance(error, StoreError | WorkerCrashError):
        return isinstance(error, StoreError)
    is_transient = isinstance(error, OSError) or (
        isinstance(error, LatticeError) and error.code in _OUTAGE_CODES
    )
    return is_transient and time.time() < payment.updated_at + _MAX_OUTAGE_SECONDS
