"""Detects a worker that exists but does not run, long before the timeout of its call."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import psutil

CHECK_INTERVAL_SECONDS = 1.0
# Checks are counted instead of seconds, so that a pause of the whole node is not a stall.
MAX_STOPPED_CHECK_COUNT = 5
MAX_BLOCKED_CHECK_COUNT = 30
# A runnable process with less of one core is limited by the load of its machine.
MIN_CPU_SHARE = 0.5


class StallWatchdog:
    """Calls `on_stall` once `process` stays stopped, or stays blocked without using CPU time.

    A process that waits for a core or for the disk has not stalled.

    Attributes:
        stalled_status: The psutil status in which the process has stalled, or None.
    """

    def __init__(self, process: psutil.Process | None, on_stall: Callable[[], None]) -> None:
        self.stalled_status: str | None = None
        self._process = process
        self._on_stall = on_stall
        self._observation: tuple[str, float] | None = None
        self._unchanged_count = 0
        self._runnable_seconds = self._cpu_seconds = 0.0
        self._schedule_check()

    @property
    def is_starved(self) -> bool:
        """Whether the process has had less than `MIN_CPU_SHARE` of a core while it was runnable."""
        return self._cpu_seconds < MIN_CPU_SHARE * self._runnable_seconds

    def close(self) -> None:
        """Stop checking."""
        self._timer.cancel()

    def _schedule_check(self) -> None:
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(CHECK_INTERVAL_SECONDS, self._check_process)

    def _check_process(self) -> None:
        self._schedule_check()
        if self._process is None:
            return
        max_counts: dict[str, int] = {
            psutil.STATUS_STOPPED: MAX_STOPPED_CHECK_COUNT,
            psutil.STATUS_TRACING_STOP: MAX_STOPPED_CHECK_COUNT,
            psutil.STATUS_SLEEPING: MAX_BLOCKED_CHECK_COUNT,
        }
        with suppress(psutil.Error, OSError):
            status, times = self._process.status(), self._process.cpu_times()
            previous, self._observation = self._observation, (status, times.user + times.system)
            if previous is not None:
                self._cpu_seconds += self._observation[1] - previous[1]
                self._runnable_seconds += CHECK_INTERVAL_SECONDS * (status == psutil.STATUS_RUNNING)
            self._unchanged_count = 1 + (
                self._unchanged_count if previous == self._observation else 0
            )
            if status in max_counts and self._unchanged_count >= max_counts[status]:
                self.stalled_status = status
                self.close()
                self._on_stall()
