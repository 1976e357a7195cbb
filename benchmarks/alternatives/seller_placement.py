"""Places each named mix at the node of one of its sellers, instead of the node of its task.

A node then maps fewer profiles, and no task can overload one node. But each task is prepared and
cached on every node. It takes the arguments of `benchmarks.load.multi_host`; journal/placement.md
has the comparison.
"""

import hashlib
import math
from dataclasses import replace

import msgspec

from benchmarks.load.multi_host.__main__ import main
from lattice_exchange.client.dispatcher import Dispatcher
from lattice_exchange.client.messages import Request
from lattice_exchange.protocol.api_quotes import QuoteRequest
from lattice_exchange.protocol.api_routes import CREATE_QUOTE

_send_by_task = Dispatcher.send_request


async def send_by_seller(
    dispatcher: Dispatcher, request: Request, max_seconds: float = math.inf
) -> bytes:
    """Use the seller with the least hash, which overlapping mixes most often share."""
    if request.route is CREATE_QUOTE and (
        seller_ids := msgspec.json.decode(request.content, type=QuoteRequest).seller_ids
    ):
        seller_id = min(seller_ids, key=lambda key: hashlib.sha256(key.encode()).digest())
        request = replace(request, task_id=seller_id)
    return await _send_by_task(dispatcher, request, max_seconds)


# Each driver process imports this module too.
Dispatcher.send_request = send_by_seller

if __name__ == "__main__":
    main()
