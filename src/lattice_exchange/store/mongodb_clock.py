"""The replicas' median time, which the driver's heartbeats report even without a primary."""

import asyncio
import statistics
import time
from collections import defaultdict, deque
from contextlib import suppress
from datetime import UTC
from typing import NamedTuple

from pymongo import monitoring

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import StoreError
from lattice_exchange.store.mongodb_client import QUORUM_SIZE, REPLICA_COUNT

_SAMPLE_WINDOW_SECONDS = 5.0


class _Sample(NamedTuple):
    monotonic_time: float
    offset_seconds: float


class ReplicaClock(monitoring.ServerHeartbeatListener):
    """Keeps the offset of each replica's wall clock from this machine's monotonic clock.

    A reply's delay only lowers the measured offset, so the largest recent sample is the best one.
    """

    def __init__(self) -> None:
        self._samples: defaultdict[object, deque[_Sample]] = defaultdict(deque)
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
        """Ignore the event, which has no time."""

    def succeeded(self, event: monitoring.ServerHeartbeatSucceededEvent) -> None:
        """Record the `localTime` of the reply."""
        if (local_time := event.reply.document.get("localTime")) is None:
            return
        now, samples = time.monotonic(), self._samples[event.connection_id]
        samples.append(_Sample(now, local_time.replace(tzinfo=UTC).timestamp() - now))
        # One sample precedes the window. After a pause of this process, all later ones are delayed.
        while len(samples) > 1 and now - samples[1].monotonic_time > _SAMPLE_WINDOW_SECONDS:
            samples.popleft()
        self._offsets_seconds[event.connection_id] = max(item.offset_seconds for item in samples)
        if len(self._offsets_seconds) >= QUORUM_SIZE:
            self._has_quorum.set()

    def failed(self, event: monitoring.ServerHeartbeatFailedEvent) -> None:
        """Keep the replica's last offset, so that an outage does not move the median."""
