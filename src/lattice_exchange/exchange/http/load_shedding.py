"""Refuses a buyer's excess valuations before routing, authentication and decoding.

Otherwise each refusal would wait for a read of the store, and nothing would bound the requests that
wait. The key is matched against the node's cached directory, which is enough to refuse a request
and never enough to serve one. Each response states the queue's delay, by which clients route.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from litestar.types import ASGIApp, Message, Receive, Scope, Send

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.http.requests import get_api_key, is_valuation_request
from lattice_exchange.exchange.http.responses import send_error_response
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api import QUEUE_DELAY_HEADER

# About a second's work for one event loop. Beyond it, each buyer is limited to an equal share.
MAX_PENDING_COUNT = 512
_QUEUE_DELAY_HEADER = QUEUE_DELAY_HEADER.lower().encode()


class ValuationAdmission:
    """Counts each valuation from its arrival until its response."""

    def __init__(self, directory: Directory, workers: WorkerPool) -> None:
        self._directory = directory
        self._workers = workers
        self._pending_counts: Counter[str] = Counter()

    def find_buyer_id(self, api_key: str) -> str | None:
        """Return the active buyer that had `api_key` when this node last read the directory."""
        party = self._directory.find_key_owner(api_key)
        is_buyer = party is not None and (party.role, party.status) == ("buyer", "active")
        return party.party_id if party and is_buyer else None

    def estimate_queue_seconds(self, buyer_id: str) -> float:
        """Return the value of `QUEUE_DELAY_HEADER`."""
        return round(self._workers.estimate_queue_seconds(buyer_id), 2)

    @contextmanager
    def admit_valuation(self, buyer_id: str) -> Iterator[None]:
        """Raise `RateLimitError`, or count a pending valuation while the context is open."""
        counts = self._pending_counts
        max_count = self._directory.get_quota(buyer_id).pending_valuation_count
        if counts.total() >= MAX_PENDING_COUNT:
            max_count = min(max_count, MAX_PENDING_COUNT // len(counts))
        self._workers.check_admission(buyer_id, counts[buyer_id], max_count)
        counts[buyer_id] += 1
        try:
            yield
        finally:
            counts[buyer_id] -= 1
            if not counts[buyer_id]:
                del counts[buyer_id]


def shed_excess_valuations(app: ASGIApp, admission: ValuationAdmission) -> ASGIApp:
    """Return `app` with its HTTP requests for valuations behind `admission`."""

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        is_valuation = is_valuation_request(scope)
        buyer_id = admission.find_buyer_id(get_api_key(scope) or "") if is_valuation else None
        if buyer_id is None:
            return await app(scope, receive, send)

        async def send_message(message: Message) -> None:
            if message["type"] == "http.response.start":
                header = _QUEUE_DELAY_HEADER, b"%.2f" % admission.estimate_queue_seconds(buyer_id)
                message["headers"] = [*message["headers"], header]
            await send(message)

        try:
            with admission.admit_valuation(buyer_id):
                await app(scope, receive, send_message)
        except RateLimitError as error:
            scope["path_template"] = scope["path"]
            await send_error_response(error, send_message)

    return handle_request
