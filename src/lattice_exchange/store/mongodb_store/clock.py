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
_MAX_DISAGREEMENT_SECONDS = 60.0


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
        self._median_offset_seconds: float | None = None
        self._has_quorum = asyncio.Event()

    def read_time(self) -> float:
        """Return the median time, or raise `unavailable` until a majority has agreed on one."""
        if self._median_offset_seconds is not None:
            return time.monotonic() + self._median_offset_seconds
        if len(offsets := self._offsets_seconds.values()) < QUORUM_SIZE:
            message = "no majority of store replicas has reported its time"
        else:
            message = (
                f"the clocks of the two reachable store replicas differ by "
                f"{max(offsets) - min(offsets):.0f} s; correct the wrong one, or start the third"
            )
        raise StoreError(ErrorCode.UNAVAILABLE, message)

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
        self._update_median()

    def failed(self, event: monitoring.ServerHeartbeatFailedEvent) -> None:
        """Keep the replica's last offset, so that an outage does not move the median."""

    def _update_median(self) -> None:
        """Without a third replica, the earlier median outvotes a clock that steps.

        This machine's wall clock may be one of the replicas', so it only chooses the first time
        between two that agree.
        """
        offsets = list(self._offsets_seconds.values())
        if len(offsets) < REPLICA_COUNT:
            if self._median_offset_seconds is not None:
                offsets.append(self._median_offset_seconds)
            elif (
                len(offsets) < QUORUM_SIZE
                or max(offsets) - min(offsets) > _MAX_DISAGREEMENT_SECONDS
            ):
                return
            else:
                offsets.append(time.time() - time.monotonic())  # noqa: TID251
        self._median_offset_seconds = statistics.median_low(offsets)
        self._has_quorum.set()
