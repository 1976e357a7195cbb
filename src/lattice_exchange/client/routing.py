"""The order in which a client tries the exchange nodes."""

import hashlib
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

# How long a node that failed is tried only after the others.
FAILURE_PENALTY_SECONDS = 30.0
# Concurrent requests to one node above which the client prefers the next node.
SPILL_REQUEST_COUNT = 6


class NodeRouter:
    """Rendezvous hashing with bounded load. It is thread-safe.

    A task goes to the node that has it cached. A task too busy for one node spills over to the
    next nodes in its own fixed order, so that only those few cache it too.
    """

    def __init__(self, api_urls: Sequence[str]) -> None:
        self._penalty_end_times = dict.fromkeys(api_urls, 0.0)
        self._request_counts = dict.fromkeys(api_urls, 0)
        self._lock = threading.Lock()

    def order_nodes(self, affinity_key: str) -> list[str]:
        """Return all API URLs, the best for `affinity_key` first."""
        now = time.monotonic()
        return sorted(
            self._request_counts,
            key=lambda api_url: (
                max(now, self._penalty_end_times[api_url]),
                self._request_counts[api_url] // SPILL_REQUEST_COUNT,
                hashlib.sha256(f"{api_url} {affinity_key}".encode()).digest(),
            ),
        )

    def record_failure(self, api_url: str) -> None:
        """Try `api_url` last for `FAILURE_PENALTY_SECONDS`."""
        self._penalty_end_times[api_url] = time.monotonic() + FAILURE_PENALTY_SECONDS

    @contextmanager
    def track_request(self, api_url: str) -> Iterator[None]:
        """Count one request to `api_url` as outstanding while the context is open."""
        with self._lock:
            self._request_counts[api_url] += 1
        try:
            yield
        finally:
            with self._lock:
                self._request_counts[api_url] -= 1
