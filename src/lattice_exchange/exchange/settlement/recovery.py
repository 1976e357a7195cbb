"""Resumes the payments and deliveries whose node has stopped, and voids expired holds."""

from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.settlement.delivery import DeliveryService
from lattice_exchange.exchange.settlement.payments import PaymentService
from lattice_exchange.store.base import Fence

SWEEP_INTERVAL_SECONDS = 1.0

# A payment that this many consecutive sweeps have found held is driven here as well.
_HELD_SWEEP_COUNT = 3
# Deliveries queue behind quotes and nothing is in escrow, so their own node gets longer.
_UNDELIVERED_SWEEP_COUNT = 10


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
        self._held_counts: dict[str, int] = {}
        self._undelivered_counts: dict[str, int] = {}

    async def sweep_payments(self, _: Fence) -> None:
        """Examine every unfinished payment. Call it every `SWEEP_INTERVAL_SECONDS`."""
        ledger = self._node.ledger
        held = await ledger.list_held_payments()
        self._held_counts = {x.payment_id: self._held_counts.get(x.payment_id, 0) + 1 for x in held}
        stalled = [x for x in held if self._held_counts[x.payment_id] >= _HELD_SWEEP_COUNT]
        if stalled:
            await ledger.void_expired_payments()
        if stalled and not (await ledger.get_head()).is_paused:
            for payment in stalled:
                self._payments.start_settlement(payment)

        undelivered = await ledger.list_undelivered_payments()
        self._undelivered_counts = {
            x.payment_id: self._undelivered_counts.get(x.payment_id, 0) + 1 for x in undelivered
        }
        for payment in undelivered:
            if self._undelivered_counts[payment.payment_id] >= _UNDELIVERED_SWEEP_COUNT:
                self._deliveries.start_delivery(payment)
