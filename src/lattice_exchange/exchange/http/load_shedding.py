"""Refuses a buyer's excess valuations before routing, authentication and decoding.

Otherwise each refusal would wait for a read of the store, and nothing would bound the requests that
wait. The key is matched against the node's cached directory, which is enough to refuse a request
and never enough to serve one. Each response states the queue's delay.
"""

from litestar.types import ASGIApp, Message, Receive, Scope, Send

from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.http.requests import get_api_key, is_valuation_request
from lattice_exchange.exchange.http.responses import send_error_response
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.protocol.api import QUEUE_DELAY_HEADER
from lattice_exchange.protocol.api_routes import RANK_SELLERS
from lattice_exchange.tracing.spans import set_request_attributes

_QUEUE_DELAY_HEADER = QUEUE_DELAY_HEADER.lower().encode()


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
            with admission.admit_valuation(buyer_id, is_ranking=scope["path"] == RANK_SELLERS.path):
                await app(scope, receive, send_message)
        except RateLimitError as error:
            scope["path_template"] = scope["path"]
            set_request_attributes(party_id=buyer_id)
            await send_error_response(error, send_message)

    return handle_request
