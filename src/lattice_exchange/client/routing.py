"""The order in which a client tries the exchange nodes."""

import hashlib
import math
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress

from lattice_exchange.protocol.api import NODE_LOAD_HEADER

# How long a node that failed is tried only after the others.
FAILURE_PENALTY_SECONDS = 30.0
# Concurrent requests to one node above which the client prefers the next node.
SPILL_REQUEST_COUNT = 6
# A node's reported jobs per worker from which the client prefers a less loaded second choice.
SPILL_LOAD = 0.85
LOAD_LIFETIME_SECONDS = 1.0


class NodeRouter:
    """Rendezvous hashing with bounded load. It is thread-safe.

    A task goes to the node that has it cached. A task too busy for one node spills over to the
    next nodes in its own fixed order, so that only those few cache it too. While other clients
    saturate its node, it goes to its second node if that has reported less load.
    """

    def __init__(self, api_urls: Sequence[str]) -> None:
        self._penalty_end_times = dict.fromkeys(api_urls, 0.0)
        self._request_counts = dict.fromkeys(api_urls, 0)
        self._load_reports = dict.fromkeys(api_urls, (0.0, -math.inf))
        self._lock = threading.Lock()

    def order_nodes(self, affinity_key: str) -> list[str]:
        """Return all API URLs, the best for `affinity_key` first."""
        now = time.monotonic()
        api_urls = sorted(
            self._request_counts,
            key=lambda api_url: (
                max(now, self._penalty_end_times[api_url]),
                self._request_counts[api_url] // SPILL_REQUEST_COUNT,
                hashlib.sha256(f"{api_url} {affinity_key}".encode()).digest(),
            ),
        )
        if len(api_urls) > 1 and self._penalty_end_times[api_urls[1]] <= now:
            first_load, second_load = (self._get_load(api_url, now) for api_url in api_urls[:2])
            if first_load >= SPILL_LOAD and second_load < first_load:
                api_urls[:2] = api_urls[1], api_urls[0]
        return api_urls

    def record_load(self, api_url: str, response_headers: Mapping[str, str]) -> None:
        """Remember the load that `api_url` reported, if any, for `LOAD_LIFETIME_SECONDS`."""
        with suppress(KeyError, ValueError):
            load = float(response_headers[NODE_LOAD_HEADER])
            self._load_reports[api_url] = load, time.monotonic() + LOAD_LIFETIME_SECONDS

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

    def _get_load(self, api_url: str, now: float) -> float:
        load, expires_at = self._load_reports[api_url]
        return load if now < expires_at else 0.0
