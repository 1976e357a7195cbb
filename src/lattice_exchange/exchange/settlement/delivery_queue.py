"""The order in which one node works through undelivered payments."""

import asyncio
import itertools
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable

from lattice_exchange.exchange.failure_backoff import FailureBackoff
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.ledger.types import Payment
from lattice_exchange.store.base import StoreError

_FAILURE_BACKOFF_SECONDS = 15.0
_MAX_BACKOFF_SECONDS = 120.0


class DeliveryQueue:
    """Runs `handle_payment` on `slot_count` payments at a time, round-robin by buyer.

    A buyer's payments start in the order of their holds, whenever they were added. The handler
    returns False if the work was another node's, which does not count as the buyer's turn.
    """

    def __init__(
        self,
        name: str,
        slot_count: int,
        handle_payment: Callable[[Payment], Awaitable[bool]],
        max_hold_seconds: float = math.inf,
    ) -> None:
        """A handler that runs for `max_hold_seconds` continues without a slot."""
        self.slot_count = slot_count
        self._max_hold_seconds = max_hold_seconds
        self._slot_holders: set[asyncio.Task[None]] = set()
        self._handle_payment = handle_payment
        self._waiting: dict[str, Payment] = {}
        self._tasks: KeyedTasks[None] = KeyedTasks(name)
        self._running_counts: Counter[str] = Counter()
        self._last_turn_indices: Counter[str] = Counter()
        self._turn_indices = itertools.count(1)
        self._backoff = FailureBackoff()

    def __contains__(self, payment_id: str) -> bool:
        """Return whether the payment is waiting, running or in the backoff after a failure."""
        return (
            payment_id in self._waiting
            or payment_id in self._tasks
            or self._backoff.is_delayed(payment_id)
        )

    def add_payments(self, payments: Iterable[Payment]) -> None:
        """Enqueue those of `payments` that the queue does not contain."""
        self._waiting |= {item.payment_id: item for item in payments if item.payment_id not in self}
        self._fill_slots()

    def remove_payments(self, payment_ids: Iterable[str]) -> None:
        """Drop delivered payments. A running handler continues."""
        for payment_id in payment_ids:
            self._waiting.pop(payment_id, None)
            self._backoff.clear_failures(payment_id)

    async def close(self) -> None:
        """Cancel the running handlers and start no more."""
        self.slot_count = 0
        await self._tasks.close()

    def _fill_slots(self) -> None:
        while self._waiting and len(self._slot_holders) < self.slot_count:
            payment = min(self._waiting.values(), key=self._get_priority)
            del self._waiting[payment.payment_id]
            self._running_counts[payment.buyer_id] += 1
            task = self._tasks.start_task(payment.payment_id, self._run_handler, payment)
            self._slot_holders.add(task)
            task.add_done_callback(self._release_slot)
            if math.isfinite(self._max_hold_seconds):
                task.get_loop().call_later(self._max_hold_seconds, self._release_slot, task)

    def _release_slot(self, task: asyncio.Task[None]) -> None:
        self._slot_holders.discard(task)
        self._fill_slots()

    def _get_priority(self, payment: Payment) -> tuple[int, int, int]:
        buyer_id = payment.buyer_id
        running_count, turn_index = (
            self._running_counts[buyer_id],
            self._last_turn_indices[buyer_id],
        )
        return running_count, turn_index, payment.hold_sequence

    async def _run_handler(self, payment: Payment) -> None:
        try:
            if await self._handle_payment(payment):
                self._last_turn_indices[payment.buyer_id] = next(self._turn_indices)
        except Exception as error:
            if not isinstance(error, StoreError):
                # The next sweep would add the payment again, and a worker may keep failing on it.
                self._backoff.record_failure(
                    payment.payment_id, _FAILURE_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS
                )
            raise
        finally:
            self._running_counts[payment.buyer_id] -= 1
