"""When a node repeats background work that has failed on it."""

import time

from cachetools import LRUCache

# Work that still lacks memory, disk space or workers at this age is failed.
MAX_OUTAGE_SECONDS = 86_400.0

_MAX_KEY_COUNT = 65_536


class FailureBackoff:
    """Delays each key by half the time for which it has been failing.

    The work thus resumes soon after a short fault, and is rarely repeated during a long one.
    Meanwhile its lease is free for the other nodes.
    """

    def __init__(self) -> None:
        self._first_failure_times: LRUCache[str, float] = LRUCache(_MAX_KEY_COUNT)
        self._retry_times: LRUCache[str, float] = LRUCache(_MAX_KEY_COUNT)

    def record_failure(self, key: str, min_seconds: float, max_seconds: float) -> float:
        """Start a delay between `min_seconds` and `max_seconds`, and return its monotonic end."""
        now = time.monotonic()
        failing_seconds = now - self._first_failure_times.setdefault(key, now)
        self._retry_times[key] = now + min(max(failing_seconds / 2, min_seconds), max_seconds)
        return self._retry_times[key]

    def is_outage_expired(self, key: str) -> bool:
        """Return whether `key` has been failing for `MAX_OUTAGE_SECONDS`."""
        now = time.monotonic()
        return now - self._first_failure_times.get(key, now) >= MAX_OUTAGE_SECONDS

    def is_delayed(self, key: str) -> bool:
        """Return whether the delay after the latest failure of `key` is still running."""
        return time.monotonic() < self._retry_times.get(key, 0.0)

    def clear_failures(self, key: str) -> None:
        """Forget the failures of `key`."""
        self._first_failure_times.pop(key, None)
        self._retry_times.pop(key, None)
