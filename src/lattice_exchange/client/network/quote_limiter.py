"""Limits a client's concurrent quotes at a node that is overloaded.

After HTTP 429, the limit is the number of quotes that the node has accepted, and each one that ends
lets another start. The excess waits in the client, oldest first, or is refused there. So a refusal
costs no request, and new calls cannot starve the refused ones.

A queue that keeps overflowing absorbs no burst: it only delays every quote, also after the overload
has ended. So the allowed wait falls for as long as the client refuses quotes.
"""

import asyncio
import heapq
import itertools
import math
from collections import deque

from lattice_exchange.client.network.event_loop import get_loop_time

# After `Retry-After`, the limit rises by this share and by one, at this interval.
_GROWTH_SHARE = 0.25
_GROWTH_INTERVAL_SECONDS = 0.1
# The throughput is estimated from the successes of this period.
_SAMPLE_WINDOW_SECONDS = 15.0
# A quote is refused only if the sample spans that period, or this share of the allowed wait. In a
# shorter one, a single stall dominates, such as the one that the submission of a burst causes.
_MIN_SAMPLE_SHARE = 0.2
# A longer interval between two successes is an outage, which does not predict the throughput.
_MAX_INTERVAL_SECONDS = 1.0
# A busy node may serve a client less often, so that limit is at least this many mean intervals.
_MAX_INTERVAL_FACTOR = 4
# Each second of an overflow lowers the allowed wait by this much, down to `MIN_WAIT_SECONDS`.
_WAIT_DECREASE_RATE = 0.75
MIN_WAIT_SECONDS = 2.0
# An overflow ends after this long without a refused quote.
OVERFLOW_MEMORY_SECONDS = 15.0


class WaitLimit:
    """How long a client's new quotes may wait for a slot, at any node."""

    def __init__(self, max_seconds: float) -> None:
        self._max_seconds = max_seconds
        self._first_refusal_at = self._last_refusal_at = -math.inf

    def get_seconds(self) -> float:
        """Return `max_seconds`, less a share of the duration of the current overflow."""
        if get_loop_time() - self._last_refusal_at > OVERFLOW_MEMORY_SECONDS:
            return self._max_seconds
        decrease_seconds = _WAIT_DECREASE_RATE * (self._last_refusal_at - self._first_refusal_at)
        return max(self._max_seconds - decrease_seconds, min(self._max_seconds, MIN_WAIT_SECONDS))

    def record_refusal(self) -> None:
        """Record that a quote was refused for its expected wait."""
        if (now := get_loop_time()) - self._last_refusal_at > OVERFLOW_MEMORY_SECONDS:
            self._first_refusal_at = now
        self._last_refusal_at = now


class QuoteLimiter:
    """A semaphore whose limit follows the exchange's refusals. Without any, it has no limit.

    Attributes:
        succeeded_at: The loop time of the latest quote that was served.
    """

    def __init__(self) -> None:
        self.succeeded_at = -math.inf
        self._limit = math.inf
        self._active_count = 0
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._sequence_numbers = itertools.count()
        self._success_intervals: deque[float] = deque()
        self._sample_seconds = 0.0
        self._growth_timer: asyncio.TimerHandle | None = None

    def can_start(self, max_wait_seconds: float) -> bool:
        """Return whether a new quote is expected to get a slot within `max_wait_seconds`."""
        if self._active_count < self._limit:
            return True
        # The estimate below lacks a sample at first, and misses a fall of the throughput.
        oldest_at = next((x for x, _, _ in self._waiters[:1] if x > -math.inf), math.inf)
        if get_loop_time() - oldest_at > max_wait_seconds:
            return False
        min_sample_seconds = min(_MIN_SAMPLE_SHARE * max_wait_seconds, _SAMPLE_WINDOW_SECONDS)
        if self._sample_seconds <= min_sample_seconds:
            return max_wait_seconds > 0
        interval_seconds = self._sample_seconds / len(self._success_intervals)
        return len(self._waiters) * interval_seconds < max_wait_seconds

    def request_slot(self, called_at: float) -> asyncio.Future[None]:
        """Return a future that is done once the caller holds a slot. Pass it to `release_slot`."""
        slot: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (called_at, next(self._sequence_numbers), slot))
        self._grant_slots()
        return slot

    def release_slot(self, slot: asyncio.Future[None]) -> None:
        """Free `slot`, or withdraw the request for it."""
        if not slot.cancel():
            self._active_count -= 1
            self._grant_slots()

    def record_success(self) -> None:
        """Record that a quote was served."""
        now = get_loop_time()
        if self._limit < math.inf:
            intervals = self._success_intervals
            mean_seconds = self._sample_seconds / max(1, len(intervals))
            max_seconds = max(_MAX_INTERVAL_SECONDS, _MAX_INTERVAL_FACTOR * mean_seconds)
            intervals.append(min(now - self.succeeded_at, max_seconds))
            self._sample_seconds += intervals[-1]
            while self._sample_seconds - intervals[0] > _SAMPLE_WINDOW_SECONDS:
                self._sample_seconds -= intervals.popleft()
        self.succeeded_at = now

    def record_refusal(self, retry_after_seconds: float) -> None:
        """Lower the limit to the active quotes, except the refused one that still holds a slot."""
        self._limit = self._active_count - 1
        self._schedule_growth(retry_after_seconds)

    def _schedule_growth(self, delay_seconds: float) -> None:
        if self._growth_timer is not None:
            self._growth_timer.cancel()
        self._growth_timer = asyncio.get_running_loop().call_later(delay_seconds, self._raise_limit)

    def _raise_limit(self) -> None:
        if self._waiters:
            self._limit += 1 + int(_GROWTH_SHARE * self._limit)
            self._grant_slots()
            self._schedule_growth(_GROWTH_INTERVAL_SECONDS)
        else:
            self._limit = math.inf
            self._success_intervals.clear()
            self._sample_seconds = 0.0

    def _grant_slots(self) -> None:
        waiters = self._waiters
        while waiters and (waiters[0][2].cancelled() or self._active_count < self._limit):
            if not (slot := heapq.heappop(waiters)[2]).cancelled():
                self._active_count += 1
                slot.set_result(None)
