"""Detects that all nodes respond late, and limits the work that a client then adds.

Probes, handshakes and hedges use the event loops that they wait for. Without a limit, those of many
clients keep the nodes saturated after the load has fallen.
"""

import math
import random
from collections.abc import Awaitable

from lattice_exchange.client.network.event_loop import get_loop_time
from lattice_exchange.client.network.retry_policy import RetryBudget

_MAX_CHECK_TOKEN_COUNT = 6.0
_CHECK_TOKENS_PER_SUCCESS = 0.5
# Under overload, the delay before the next check is up to this multiple of a probe's latency.
_CHECK_DELAY_FACTOR = 10
_MAX_CHECK_DELAY_SECONDS = 20.0
# A short outage delays all probes too, so the limit starts here, and doubles with each check.
_INITIAL_CHECK_DELAY_SECONDS = 1.0
_LATE_PROBE_MEMORY_SECONDS = 2 * _MAX_CHECK_DELAY_SECONDS
# Each successful call shortens that delay, so the rate of probes follows the throughput.
_CHECK_ADVANCE_SECONDS = 0.25
# A probe within this time of the link's latency found an idle event loop. It returns its token if
# no call has earned one for `_EARNING_PAUSE_SECONDS`, so that a lone long call stays watched.
_IDLE_TOLERANCE_SECONDS = 0.025
_EARNING_PAUSE_SECONDS = 2.0
# TCP, TLS and the request take one round trip each.
_NEW_CONNECTION_ROUND_TRIP_COUNT = 3
# A client that starts during an overload must not take the nodes' latency for its link's.
_MAX_LINK_SECONDS = 1.0


class OverloadDetector:
    """A response is late if it exceeds the link's own latency by `tolerance_seconds`.

    Attributes:
        check_budget: Limits the checks of healthy nodes, and under overload all checks and hedges.
    """

    def __init__(self, tolerance_seconds: float) -> None:
        self.check_budget = RetryBudget(_MAX_CHECK_TOKEN_COUNT, _CHECK_TOKENS_PER_SUCCESS)
        self._tolerance_seconds = tolerance_seconds
        self._link_seconds = _MAX_LINK_SECONDS
        self._max_delay_seconds = _INITIAL_CHECK_DELAY_SECONDS
        self._succeeded_at = -math.inf
        self._pending_start_times: list[float] = []
        self._late_probe_started_at = self._prompt_response_at = self._next_check_at = -math.inf

    def is_confirmed(self) -> bool:
        """Return whether a recent probe ended late, and no success was prompt since its start."""
        min_time = max(self._prompt_response_at, get_loop_time() - _LATE_PROBE_MEMORY_SECONDS)
        return self._late_probe_started_at > min_time

    def is_suspected(self) -> bool:
        """Return whether `is_confirmed` is true, or would be if the pending probes ended now."""
        latest_start = get_loop_time() - self._link_seconds - self._tolerance_seconds
        return self.is_confirmed() or any(
            self._prompt_response_at < x <= latest_start for x in self._pending_start_times
        )

    def record_call(self, latency_seconds: float) -> None:
        """Record a successful call. A late one proves nothing: it may have waited for a worker."""
        self.check_budget.record_success(is_hedge=False)
        self._succeeded_at = get_loop_time()
        self._next_check_at -= _CHECK_ADVANCE_SECONDS
        self._record_latency(latency_seconds)

    async def observe_probe(self, probe: Awaitable[bool]) -> bool:
        """Return the result of `probe`, which is whether its node is ready."""
        self._pending_start_times.append(started_at := get_loop_time())
        try:
            is_ready = await probe
        finally:
            self._pending_start_times.remove(started_at)
        latency_seconds = get_loop_time() - started_at
        if is_ready:
            self._record_latency(latency_seconds)
            is_idle = latency_seconds < self._link_seconds + _IDLE_TOLERANCE_SECONDS
            if is_idle and started_at - self._succeeded_at >= _EARNING_PAUSE_SECONDS:
                self.check_budget.return_token()
        if self._is_late(latency_seconds) and started_at > self._prompt_response_at:
            self._late_probe_started_at = started_at
            delay_seconds = min(_CHECK_DELAY_FACTOR * latency_seconds, self._max_delay_seconds)
            due_at = get_loop_time() + delay_seconds * random.uniform(0.5, 1.0)
            self._next_check_at = max(self._next_check_at, due_at)
        return is_ready

    def admit_check(self, *, is_healthy: bool) -> bool:
        """Return whether a node's check may start, and spend a token if it needs one."""
        now = get_loop_time()
        if not self.is_confirmed():
            return not is_healthy or self.check_budget.acquire_token(now)
        if now < self._next_check_at or not self.check_budget.acquire_token(now):
            return False
        self._max_delay_seconds = min(2 * self._max_delay_seconds, _MAX_CHECK_DELAY_SECONDS)
        return True

    def _record_latency(self, latency_seconds: float) -> None:
        link_seconds = _NEW_CONNECTION_ROUND_TRIP_COUNT * latency_seconds
        self._link_seconds = min(self._link_seconds, link_seconds)
        if not self._is_late(latency_seconds):
            self._prompt_response_at, self._next_check_at = get_loop_time(), -math.inf
            self._max_delay_seconds = _INITIAL_CHECK_DELAY_SECONDS

    def _is_late(self, latency_seconds: float) -> bool:
        return latency_seconds >= self._link_seconds + self._tolerance_seconds
