"""Reaches any seller: directly, or through the node that holds its connection."""

import asyncio

import structlog
from websockets.asyncio.client import connect
from websockets.exceptions import WebSocketException

from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.relay_messages import (
    RelayedRequest,
    TrainingRequest,
    decode_relay_message,
)
from lattice_exchange.exchange.gateway.session import (
    SellerSession,
    SellerUnresponsiveError,
    send_request,
)
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.protocol.seller_channel import Channel, ReplyT
from lattice_exchange.protocol.seller_messages import MAX_FRAME_BYTES, Message
from lattice_exchange.protocol.tls import TlsFiles, create_client_context

_PEER_TIMEOUT_SECONDS = 3.0

_logger = structlog.get_logger()


class SellerRouter:
    """Holds this node's seller sessions, and connections to other nodes, opened on demand."""

    def __init__(self, presence: PresenceView, tls_files: TlsFiles) -> None:
        self._presence = presence
        self._tls_context = create_client_context(tls_files)
        self._peer_channels: dict[str, asyncio.Future[Channel | None]] = {}
        self._peer_tasks: KeyedTasks[None] = KeyedTasks("peer connection")
        self.sessions: dict[str, SellerSession] = {}

    def get_peer_url(self, seller_id: str) -> str | None:
        """Return the gateway of the other node that holds `seller_id`, if another node does."""
        presence = self._presence.sellers.get(seller_id)
        if presence is None or presence.node_id == self._presence.node_id:
            return None
        return presence.gateway_url

    def get_session(self, seller_id: str) -> SellerSession:
        """Return the local session of `seller_id`, or raise `SellerUnresponsiveError`."""
        if (session := self.sessions.get(seller_id)) is None:
            raise SellerUnresponsiveError(f"{seller_id} is not connected")
        return session

    async def request_seller(
        self,
        seller_id: str,
        request: TrainingRequest,
        reply_type: type[ReplyT],
        timeout_seconds: float,
    ) -> ReplyT:
        """Return the seller's reply, or raise as `send_request` does."""
        if (peer_url := self.get_peer_url(seller_id)) is None:
            channel = self.get_session(seller_id).channel
            return await send_request(channel, request, reply_type, timeout_seconds)
        relayed = RelayedRequest(seller_id, request, timeout_seconds)
        return await self.request_peer(peer_url, relayed, reply_type, timeout_seconds)

    async def request_peer(
        self, peer_url: str, request: Message, reply_type: type[ReplyT], timeout_seconds: float
    ) -> ReplyT:
        """Return the reply of the node at `peer_url`, or raise as `send_request` does."""
        if (pending := self._peer_channels.get(peer_url)) is None:
            pending = self._peer_channels[peer_url] = asyncio.get_running_loop().create_future()
            self._peer_tasks.start_task(peer_url, self._run_peer_connection, peer_url, pending)
        if (channel := await asyncio.shield(pending)) is None:
            raise SellerUnresponsiveError(f"its node at {peer_url} is unreachable")
        return await send_request(channel, request, reply_type, timeout_seconds)

    async def close(self) -> None:
        """Close the connections to other nodes."""
        await self._peer_tasks.close()

    async def _run_peer_connection(self, url: str, pending: asyncio.Future[Channel | None]) -> None:
        try:
            async with connect(
                url,
                ssl=self._tls_context,
                proxy=None,
                compression=None,
                max_size=MAX_FRAME_BYTES,
                open_timeout=_PEER_TIMEOUT_SECONDS,
                ping_interval=_PEER_TIMEOUT_SECONDS,
                ping_timeout=_PEER_TIMEOUT_SECONDS,
                close_timeout=0.5,
            ) as connection:
                channel = Channel(connection, decode=decode_relay_message)
                pending.set_result(channel)
                await channel.serve_requests(_refuse_request, log_handler_error)
        except (OSError, WebSocketException) as error:
            _logger.info("peer_unreachable", url=url, error=repr(error))
        finally:
            del self._peer_channels[url]
            if not pending.done():
                pending.set_result(None)


def log_handler_error(error: Exception) -> None:
    """Log an unexpected failure of a channel's request handler."""
    _logger.error("gateway_handler_failed", exc_info=error)


async def _refuse_request(_: Message) -> None:
    """Handle a request on a connection that this node dialled, where none is expected."""
