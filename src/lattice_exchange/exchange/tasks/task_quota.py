"""The limits on a buyer's new tasks. The quotes of each task reveal a little of every sketch.

That leakage accumulates, so beyond a free allowance a buyer earns further tasks by purchases. A
task then costs more than it can reveal: see docs/measurements/cheating.md.
"""

import math
from collections.abc import Awaitable, Callable

import msgspec

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import MarketClock, Store

FREE_DAY_COUNT = 3
"""The free allowance, as a multiple of the buyer's `tasks_per_day`."""
TASKS_PER_PURCHASED_POINT = 5

_WINDOW_SECONDS = 86_400.0


class _QuotaUsage(msgspec.Struct, frozen=True):
    """When a buyer's recent tasks were created, by task ID, and how many it has ever created."""

    created_at: dict[str, float] = {}
    total_count: int = 0
    format_version: int = 1


class TaskQuota:
    """Counts each buyer's tasks in the store.

    Both methods raise `rate_limited` at the daily limit, and `limit_exceeded` at the total limit.
    """

    def __init__(
        self,
        store: Store,
        directory: Directory,
        ledger: LedgerReader,
        find_quote: Callable[[str], Awaitable[Quote | None]],
        clock: MarketClock,
    ) -> None:
        """`find_quote` takes a payment ID."""
        self._find_quote = find_quote
        self._store = store
        self._directory = directory
        self._ledger = ledger
        self._clock = clock

    async def check_quota(self, buyer_id: str, task_id: str) -> None:
        """Refuse the task before any work is spent on it. This charges nothing."""
        usage = await self._store.get_object(_build_key(buyer_id), _QuotaUsage)
        self._add_task(buyer_id, task_id, usage, await self._compute_total_limit(buyer_id, usage))

    async def charge_quota(self, buyer_id: str, task_id: str) -> None:
        """Count the task, once for each `task_id`."""
        key = _build_key(buyer_id)
        usage = await self._store.get_object(key, _QuotaUsage)
        total_limit = await self._compute_total_limit(buyer_id, usage)
        await self._store.update_object(
            key, _QuotaUsage, lambda usage: self._add_task(buyer_id, task_id, usage, total_limit)
        )

    async def _compute_total_limit(self, buyer_id: str, usage: _QuotaUsage | None) -> int:
        """Add up the buyer's allowance, but only until it covers one more day of tasks."""
        daily_count = self._directory.get_quota(buyer_id).tasks_per_day
        required_count = (usage.total_count if usage else 0) + daily_count
        limit, cursor = float(FREE_DAY_COUNT * daily_count), None
        while limit < required_count:
            page = await self._ledger.list_payments(buyer_id, cursor=cursor)
            for payment in page.items:
                if payment.is_released and limit < required_count:
                    limit += await self._count_earned_tasks(payment)
            if (cursor := page.next_cursor) is None:
                break
        return math.floor(limit)

    async def _count_earned_tasks(self, payment: Payment) -> float:
        """Use the tariff of the payment's quote, or the current one if the quote shows none."""
        if not (spent_cents := payment.amount_cents - payment.refunded_cents):
            return 0.0
        quote = await self._find_quote(payment.payment_id)
        quoted_cents = quote.find_cents_per_point() if quote else None
        cents_per_point = quoted_cents or self._directory.settings.cents_per_point
        return TASKS_PER_PURCHASED_POINT * spent_cents / cents_per_point

    def _add_task(
        self, buyer_id: str, task_id: str, usage: _QuotaUsage | None, total_limit: int
    ) -> _QuotaUsage:
        now, max_task_count = self._clock(), self._directory.get_quota(buyer_id).tasks_per_day
        usage = usage or _QuotaUsage()
        total_count = usage.total_count + (task_id not in usage.created_at)
        if total_count > max(total_limit, usage.total_count):
            raise LatticeError(
                ErrorCode.LIMIT_EXCEEDED,
                f"buyer {buyer_id} has used its allowance of {total_limit} tasks; a delivered "
                f"purchase adds {TASKS_PER_PURCHASED_POINT} tasks for each point of the tariff",
            )
        recent = {
            recent_id: created_at
            for recent_id, created_at in usage.created_at.items()
            if created_at > now - _WINDOW_SECONDS and recent_id != task_id
        }
        if len(recent) >= max_task_count:
            raise RateLimitError(
                f"buyer {buyer_id} has reached its quota of tasks_per_day={max_task_count}",
                sorted(recent.values())[-max_task_count] + _WINDOW_SECONDS - now,
            )
        return _QuotaUsage({**recent, task_id: now}, total_count)


def _build_key(buyer_id: str) -> str:
    return f"task-quota/{buyer_id}"
