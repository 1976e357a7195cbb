"""The periods in which this node could not write to the store.

The node may then have been cut off or paused, and it refused connections. So it does not attribute
a seller's silence in such a period to the seller.
"""

import math
import time

from lattice_exchange.store.base import MarketClock

# A node writes at least once a second.
_OUTAGE_THRESHOLD_SECONDS = 2.0


class OutageTracker:
    """Remembers the latest outage. The time before the node's first write counts as one.

    Attributes:
        written_at: Monotonic time of the latest acknowledged write.
    """

    def __init__(self, clock: MarketClock) -> None:
        self._clock = clock
        self.written_at = -math.inf
        self._latest_outage = (-math.inf, -math.inf)
        self._pause_deadline, self._resumed_at = math.inf, -math.inf

    def is_ongoing(self) -> bool:
        """Return whether a write is overdue."""
        return self.measure_write_age() > _OUTAGE_THRESHOLD_SECONDS

    def measure_write_age(self) -> float:
        """Return the seconds since `written_at`, including those in which the process stalled."""
        return time.monotonic() - self.written_at

    def record_write(self) -> None:
        """Note that the store has just acknowledged a write."""
        self._latest_outage = self._get_latest_outage()
        self.written_at = time.monotonic()

    def measure_recovery(self, start_time: float, end_time: float) -> float:
        """Return the seconds since an outage that overlaps these market times, or infinity."""
        started_at, ended_at = self._get_latest_outage()
        offset_seconds = self._clock() - (now := time.monotonic())
        if start_time < ended_at + offset_seconds and started_at + offset_seconds < end_time:
            return now - ended_at
        return math.inf

    def get_outage_end(self, min_seconds: float) -> float:
        """Return the monotonic end of the latest outage, or minus infinity if it was shorter."""
        started_at, ended_at = self._get_latest_outage()
        return ended_at if ended_at - started_at >= min_seconds else -math.inf

    def record_tick(self, min_pause_seconds: float) -> None:
        """Note that the process runs. `min_pause_seconds` without a call count as a pause."""
        if (now := time.monotonic()) > self._pause_deadline:
            self._resumed_at = now
        self._pause_deadline = now + min_pause_seconds

    def measure_resumption_age(self) -> float:
        """Return the seconds since the end of the latest such pause, or infinity."""
        now = time.monotonic()
        return 0.0 if now > self._pause_deadline else now - self._resumed_at

    def _get_latest_outage(self) -> tuple[float, float]:
        return (self.written_at, time.monotonic()) if self.is_ongoing() else self._latest_outage
