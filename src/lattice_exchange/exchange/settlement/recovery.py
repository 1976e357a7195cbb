"""Resumes the payments and deliveries whose node has stopped, and voids expired holds."""

from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.ledger.types import Payment
from lattice_exchange.store.base import Fence

SWEEP_INTERVAL_SECONDS = 1.0

# A payment that this many consecutive sweeps have found at the same step is driven here as well.
_STALLED_SWEEP_COUNT = 3


class _StallDetector:
    """Counts the consecutive sweeps in which each payment appears, so that no clock is involved."""

    def __init__(self) -> None:
        self._sweep_counts: dict[str, int] = {}

    def find_stalled(self, payments: list[Payment], weight: int) -> list[Payment]:
        previous = self._sweep_counts
        counts = {x.payment_id: previous.get(x.payment_id, 0) + weight for x in payments}
        self._sweep_counts = counts
        return [x for x in payments if counts[x.payment_id] >= _STALLED_SWEEP_COUNT]


class RecoverySweeper:
    """Runs on the node that holds the sweep's lease.

    The lease only saves duplicate work. A sweeper that has lost it can do no harm, because the
    ledger applies each step of a payment once.
    """

    def __init__(
        self, node: NodeContext, payments: PaymentService, deliveries: DeliveryService
    ) -> None:
        self._node = node
        self._payments = payments
        self._deliveries = deliveries
        self._fence: Fence | None = None
        self._held = _StallDetector()
        self._undelivered = _StallDetector()

    async def sweep_payments(self, fence: Fence) -> None:
        """Examine every unfinished payment. Call it every `SWEEP_INTERVAL_SECONDS`."""
        ledger = self._node.ledger
        # After a takeover, the payments have already waited for the previous holder's lease.
        weight = 1 if fence == self._fence else _STALLED_SWEEP_COUNT
        self._fence = fence
        if stalled := self._held.find_stalled(await ledger.list_held_payments(), weight):
            expired_ids = {payment.payment_id for payment in await ledger.void_expired_payments()}
            is_paused = (await ledger.get_head()).is_paused
            for payment in stalled:
                if not is_paused and payment.payment_id not in expired_ids:
                    self._payments.start_settlement(payment)
        undelivered = await ledger.list_undelivered_payments()
        for payment in self._undelivered.find_stalled(undelivered, weight):
            self._deliveries.start_delivery(payment)
