"""Bulk transfers between nodes, on connections of their own so that they delay no relay."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from lattice_exchange.exchange.gateway.relay_messages import TransferReply, TransferRequest
from lattice_exchange.exchange.gateway.router import TRANSFER_PATH, SellerRouter
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_channel import RefusedError

TransferHandler = Callable[[bytes, bytes], Awaitable[bytes | None]]
"""Returns the reply to the `query` and `content` of `PeerTransfers.call_peer`."""


class PeerTransfers:
    """Calls the handlers that other nodes have registered by service name."""

    def __init__(self, router: SellerRouter) -> None:
        self._router = router

    def register_handler(self, service: str, handler: TransferHandler) -> None:
        """Answer the other nodes' calls of `service` with `handler`."""
        self._router.transfer_handlers[service] = handler

    async def call_peer(
        self,
        gateway_url: str,
        service: str,
        query: bytes,
        content: bytes = b"",
        *,
        timeout_seconds: float,
        is_bulk: bool = True,
    ) -> bytes | None:
        """Return the peer's reply, or raise `unavailable`. The call may then have taken effect.

        The event loop copies a message in one step, so send at most a few MiB in each direction.
        Unless it `is_bulk`, the call uses the relays' connection, where no transfer delays it.
        """
        request, find_channel = (
            TransferRequest(service, query, content),
            self._router.find_peer_channel,
        )
        with suppress(ConnectionError, TimeoutError, RefusedError):
            async with asyncio.timeout(timeout_seconds):
                # After a failure, only the relays' connection has been dialled again.
                channel = await find_channel(gateway_url + TRANSFER_PATH) if is_bulk else None
                if channel := channel or await find_channel(gateway_url):
                    reply = await channel.send_request(
                        request, TransferReply, timeout_seconds=timeout_seconds
                    )
                    return reply.content
        message = f"the node at {gateway_url} did not answer a call of {service=}"
        raise LatticeError(ErrorCode.UNAVAILABLE, message)
