"""Whether the store has spare capacity, judged by the latency of this node's periodic writes.

All nodes write through one primary, so they see its queue grow together without exchanging a
message. The queueing delay is the excess over the least recent latency, as in LEDBAT (RFC 6817).
"""

import statistics
from collections import deque

# Below the latency at which `replica_health` makes the nodes suspect the primary.
_MAX_QUEUE_SECONDS = 0.1
_RECENT_SAMPLE_COUNT = 3
# A node writes one to four times a second. The window forgets a primary that was nearer.
_BASE_SAMPLE_COUNT = 600


class StoreLoad:
    """The latencies of the latest majority writes."""

    def __init__(self) -> None:
        self._latencies: deque[float] = deque(maxlen=_BASE_SAMPLE_COUNT)

    def record_latency(self, latency_seconds: float) -> None:
        """Record one acknowledged write."""
        self._latencies.append(latency_seconds)

    def is_congested(self) -> bool:
        """Return whether most recent writes have queued for over `_MAX_QUEUE_SECONDS`."""
        if not (latencies := list(self._latencies)):
            return False
        recent_seconds = statistics.median(latencies[-_RECENT_SAMPLE_COUNT:])
        return recent_seconds > min(latencies) + _MAX_QUEUE_SECONDS
