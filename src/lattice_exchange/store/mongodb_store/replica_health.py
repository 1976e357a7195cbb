"""Judges the replicas from a client's probes. It does no I/O.

A replica is suspected only in comparison with both others. Overload of the client or of a shared
machine slows all three probes, and so suspects none.
"""

import math
import statistics
from collections import deque
from collections.abc import Mapping
from typing import TypedDict

PROBE_INTERVAL_SECONDS = 0.5

_SAMPLE_COUNT = 4
# Just under three probe intervals.
_MIN_SILENCE_SECONDS = 1.4
# A busy server answers sooner than this.
_MIN_UNREACHABLE_SECONDS = 2.4
# The margin exceeds the round trip between two sites on one continent.
_LATENCY_MARGIN_SECONDS = 0.1
_LATENCY_RATIO = 2.0


class HealthReport(TypedDict):
    """What a client leaves on each replica. `is_unreachable` describes the suspected one."""

    suspected_address: str | None
    is_unreachable: bool


class ProbeHistory:
    """The latest probes of one replica. Times are monotonic seconds."""

    def __init__(self) -> None:
        self._latencies: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._silence_start_time: float | None = None

    @property
    def min_latency_seconds(self) -> float:
        """The least recent latency, which queueing does not raise. Zero with too few samples."""
        return min(self._latencies) if len(self._latencies) == _SAMPLE_COUNT else 0.0

    def record_request(self, now: float) -> None:
        """Record that a probe was sent."""
        if self._silence_start_time is None:
            self._silence_start_time = now

    def record_reply(self, latency_seconds: float) -> None:
        """Record that the latest probe succeeded."""
        self._latencies.append(latency_seconds)
        self._silence_start_time = None

    def measure_silence(self, now: float) -> float:
        """Return the seconds since the first probe after the latest reply."""
        return 0.0 if self._silence_start_time is None else now - self._silence_start_time

    def is_unreachable(self, now: float) -> bool:
        """Return whether the replica has been silent for longer than load can explain."""
        return self.measure_silence(now) >= _MIN_UNREACHABLE_SECONDS

    def compute_latency_bounds(self, now: float) -> tuple[float, float]:
        """Return a low and a high estimate of the replica's latency, in seconds."""
        silence_seconds = self.measure_silence(now)
        low_seconds = silence_seconds if silence_seconds >= _MIN_SILENCE_SECONDS else 0.0
        if not self._latencies:
            return low_seconds, math.inf
        high_seconds = max(silence_seconds, self._latencies[-1], statistics.median(self._latencies))
        return max(low_seconds, self.min_latency_seconds), high_seconds


def find_suspected_address(histories: Mapping[str, ProbeHistory], now: float) -> str | None:
    """Return the replica that is silent or persistently slow while both others are not."""
    bounds = {address: item.compute_latency_bounds(now) for address, item in histories.items()}
    for address, (low_seconds, _) in bounds.items():
        peer_seconds = max(
            (high_seconds for peer, (_, high_seconds) in bounds.items() if peer != address),
            default=math.inf,
        )
        if low_seconds > _LATENCY_MARGIN_SECONDS + _LATENCY_RATIO * peer_seconds:
            return address
    return None
