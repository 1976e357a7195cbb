"""The replicas' median time, which the driver's heartbeats report even without a primary."""

import asyncio
import math
import statistics
import time
from contextlib import suppress
from datetime import UTC
from typing import NamedTuple

from pymongo import monitoring

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.mongodb_store.client import QUORUM_SIZE, REPLICA_COUNT

# NTP slews each of two clocks by at most 500 parts in a million.
_MAX_DRIFT_RATE = 1e-3


class _Reply(NamedTuple):
    wall_time: float
    received_at: float


class ReplicaClock(monitoring.ServerHeartbeatListener):
    """Keeps the offset of each replica's wall clock from this machine's monotonic clock.

    Streamed replies queue while this process is paused or overloaded, so each gives only a lower
    bound. An offset falls faster than clocks drift only on evidence that its clock stepped back.
    """

    def __init__(self) -> None:
        self._latest_replies: dict[object, _Reply] = {}
        self._request_times: dict[object, float] = {}
        self._offsets_seconds: dict[object, float] = {}
        self._has_quorum = asyncio.Event()

    def read_time(self) -> float:
        """Return the median time, or raise `unavailable` until two replicas have reported."""
        now = time.monotonic()
        times = [now + offset_seconds for offset_seconds in self._offsets_seconds.values()]
        if len(times) < QUORUM_SIZE:
            raise StoreError(
                ErrorCode.UNAVAILABLE, "no majority of store replicas has reported its time"
            )
        if len(times) < REPLICA_COUNT:
            # The median of three stays between the two replicas, and outvotes a wrong one.
            times.append(time.time())  # noqa: TID251
        return statistics.median_low(times)

    async def wait_for_quorum(self, timeout_seconds: float) -> None:
        """Return once `read_time` succeeds, or after `timeout_seconds`."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._has_quorum.wait()

    def started(self, event: monitoring.ServerHeartbeatStartedEvent) -> None:
        """Note the earliest time of the next reply. A streamed one may already have been sent."""
        self._request_times[event.connection_id] = -math.inf if event.awaited else time.monotonic()

    def succeeded(self, event: monitoring.ServerHeartbeatSucceededEvent) -> None:
        """Record the `localTime` of the reply."""
        if (local_time := event.reply.document.get("localTime")) is None:
            return
        address, now = event.connection_id, time.monotonic()
        wall_time = local_time.replace(tzinfo=UTC).timestamp()
        offset_seconds, previous = wall_time - now, self._latest_replies.get(address)
        if previous is not None and wall_time >= previous.wall_time:
            drift_seconds = _MAX_DRIFT_RATE * (now - previous.received_at)
            max_offset_seconds = wall_time - self._request_times[address]
            kept_seconds = min(self._offsets_seconds[address] - drift_seconds, max_offset_seconds)
            offset_seconds = max(offset_seconds, kept_seconds)
        self._latest_replies[address] = _Reply(wall_time, now)
        self._offsets_seconds[address] = offset_seconds
        if len(self._offsets_seconds) >= QUORUM_SIZE:
            self._has_quorum.set()

    def failed(self, event: monitoring.ServerHeartbeatFailedEvent) -> None:
        """Keep the replica's last offset, so that an outage does not move the median."""
