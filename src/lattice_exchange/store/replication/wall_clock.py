"""Detects a backward step of the wall clock, by which `mongod` schedules its periodic work.

After such a step, each task that was waiting is late by the size of the step. That includes the
task that aborts a dead exchange node's transaction, and so releases the ledger's lock.
"""

import asyncio
import time

_SAMPLE_INTERVAL_SECONDS = 0.1
_MAX_DELAY_SECONDS = 2.0


class WallClockMonitor:
    """Remembers the latest wall time that the running server can have seen."""

    def __init__(self) -> None:
        self._max_time = time.time()

    @property
    def has_delayed_timers(self) -> bool:
        """Whether the clock is now well behind a value that it had since `reset_maximum`."""
        return self._max_time - time.time() > _MAX_DELAY_SECONDS

    def reset_maximum(self) -> None:
        """Record that a new server starts."""
        self._max_time = time.time()

    async def sample_clock(self) -> None:
        """Sample until cancelled, so that a brief step forward and back is noticed too."""
        while True:
            self._max_time = max(self._max_time, time.time())
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
