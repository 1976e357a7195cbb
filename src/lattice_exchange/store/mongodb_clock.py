"""The replicas' wall time, which the driver's heartbeats report even without a primary."""

import statistics
import time
from datetime import UTC

from pymongo import monitoring


class ReplicaClock(monitoring.ServerHeartbeatListener):
    """Keeps the offset of each replica's wall clock from this machine's monotonic clock."""

    def __init__(self) -> None:
        self._offsets_seconds: dict[object, float] = {}

    def estimate_time(self) -> float:
        """Return the replicas' median time, or the local time before the first heartbeat."""
        if not self._offsets_seconds:
            return time.time()
        return time.monotonic() + statistics.median_low(self._offsets_seconds.values())

    def started(self, event: monitoring.ServerHeartbeatStartedEvent) -> None:
        """Ignore the event, which has no time."""

    def succeeded(self, event: monitoring.ServerHeartbeatSucceededEvent) -> None:
        """Record the `localTime` of the reply."""
        if (local_time := event.reply.document.get("localTime")) is not None:
            wall_time = local_time.replace(tzinfo=UTC).timestamp()
            self._offsets_seconds[event.connection_id] = wall_time - time.monotonic()

    def failed(self, event: monitoring.ServerHeartbeatFailedEvent) -> None:
        """Keep the replica's last offset, so that an outage does not move the median."""
