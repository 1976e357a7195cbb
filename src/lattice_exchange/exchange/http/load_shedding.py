"""Refuses a buyer's excess valuations before routing, authentication and decoding.

Otherwise each refusal would wait for a read of the store, and nothing would bound the requests that
wait. The key is matched against the node's cached directory, which is enough to refuse a request
and never enough to serve one. Each response states the queue's delay, by which clients route.
"""

from collections import Counter

from litestar.types import ASGIApp, Message, Receive, Scope, Send

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.http.requests import get_api_key, is_valuation_request
from lattice_exchange.exchange.http.responses import send_error_response
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api import QUEUE_DELAY_HEADER

_QUEUE_DELAY_HEADER = QUEUE_DELAY_HEADER.lower().encode()


def shed_excess_valuations(app: ASGIApp, directory: Directory, workers: WorkerPool) -> ASGIApp:
    """Return `app` behind admission control that counts a valuation from its arrival."""
    pending_counts: Counter[str] = Counter()

    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        is_valuation = is_valuation_request(scope)
        party = directory.find_key_owner(get_api_key(scope) or "") if is_valuation else None
        if party is None or party.status != "active":
            return await app(scope, receive, send)
        buyer_id = party.party_id

        async def send_message(message: Message) -> None:
            if message["type"] == "http.response.start":
                header = _QUEUE_DELAY_HEADER, b"%.2f" % workers.estimate_queue_seconds(buyer_id)
                message["headers"] = [*message["headers"], header]
            await send(message)

        max_pending_count = directory.get_quota(buyer_id).pending_valuation_count
        try:
            workers.check_admission(buyer_id, pending_counts[buyer_id], max_pending_count)
        except RateLimitError as error:
            scope["path_template"] = scope["path"]
            return await send_error_response(error, send_message)
        pending_counts[buyer_id] += 1
        try:
            await app(scope, receive, send_message)
        finally:
            pending_counts[buyer_id] -= 1

    return handle_request
