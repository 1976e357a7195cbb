"""The time that a periodic check counts as the silence of the peers that it watches."""

import time


class IntervalTimer:
    """Measures the intervals between checks, which grow when the event loop is busy.

    An interval counts for at most `max_interval_seconds`. A longer one means that this process was
    paused or was waiting for the store, and could not have heard from a peer.
    """

    def __init__(self, max_interval_seconds: float) -> None:
        self._max_interval_seconds = max_interval_seconds
        self._checked_at = time.monotonic()

    def measure_interval(self) -> float:
        """Return the seconds since the previous call, up to `max_interval_seconds`."""
        previous_time, self._checked_at = self._checked_at, time.monotonic()
        return min(self._checked_at - previous_time, self._max_interval_seconds)
