"""Reaches any seller: directly, or through the node that holds its connection."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress

import structlog
from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed, WebSocketException

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.gateway.presence import Presence, PresenceView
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
from lattice_exchange.exchange.gateway.store_relay import StoreChannel
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import Channel, FrameKind, ReplyT
from lattice_exchange.protocol.gateway.seller_handshake import (
    build_handshake_headers,
    read_negotiated_version,
)
from lattice_exchange.protocol.gateway.seller_messages import MAX_FRAME_BYTES
from lattice_exchange.protocol.network.tls import TlsFiles, create_client_context
from lattice_exchange.store.base import Store

DIAL_INTERVAL_SECONDS = 0.5
# There is one connection for each URL, and the gateway ignores the path.
TRANSFER_PATH = "/transfers"

_PEER_TIMEOUT_SECONDS = 3.0

_logger = structlog.get_logger()


class _PeerChannel(Channel):
    """Sends pings only while it is in use, so that idle pairs of nodes cost nothing."""

    def __init__(self, connection: ClientConnection) -> None:
        version = read_negotiated_version(connection.response)
        super().__init__(
            connection, decode=decode_relay_message, protocol_version=version, splits_messages=False
        )
        self._connection = connection
        self._is_in_use = asyncio.Event()

    async def send_frame(self, kind: FrameKind, request_id: int, message: Message) -> None:
        self._is_in_use.set()
        await super().send_frame(kind, request_id, message)

    async def monitor_peer(self) -> None:
        """Abort the connection when a ping is not answered within `_PEER_TIMEOUT_SECONDS`."""
        with suppress(TimeoutError, ConnectionClosed):
            while await self._is_in_use.wait():
                if not self._replies:
                    self._is_in_use.clear()
                async with asyncio.timeout(_PEER_TIMEOUT_SECONDS):
                    await (await self._connection.ping())
                await asyncio.sleep(_PEER_TIMEOUT_SECONDS)
        self._connection.transport.abort()


class SellerRouter:
    """Holds this node's seller sessions, and its connections to other nodes."""

    def __init__(self, store: Store, presence: PresenceView, tls_files: TlsFiles) -> None:
        self._store = store
        self._presence = presence
        self._unreachable_urls: set[str] = set()
        self._tls_context = create_client_context(tls_files)
        self._peer_channels: dict[str, asyncio.Future[Channel | None]] = {}
        self._peer_tasks: KeyedTasks[None] = KeyedTasks("peer connection")
        self.sessions: dict[str, SellerSession] = {}
        self.transfer_handlers: dict[str, Callable[[bytes, bytes], Awaitable[bytes | None]]] = {}

    def find_remote_presence(self, seller_id: str) -> Presence | None:
        """Return the presence of `seller_id` if another node holds its connection."""
        presence = self._presence.sellers.get(seller_id)
        return None if presence is None or presence.node_id == self._presence.node_id else presence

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
        if (remote := self.find_remote_presence(seller_id)) is None:
            channel = self.get_session(seller_id).channel
            return await send_request(channel, request, reply_type, timeout_seconds)
        relayed = RelayedRequest(seller_id, request, timeout_seconds)
        return await self.request_peer(remote, relayed, reply_type, timeout_seconds)

    async def request_peer(
        self, remote: Presence, request: Message, reply_type: type[ReplyT], timeout_seconds: float
    ) -> ReplyT:
        """Return the reply of the node that holds `remote`, or raise as `send_request` does."""

        def is_current() -> bool:
            latest = self.find_remote_presence(remote.seller_id)
            return latest is not None and latest.node_id == remote.node_id

        channel = await self.find_peer_channel(remote.gateway_url) or StoreChannel(
            self._store, self._presence, remote.node_id, is_current
        )
        return await send_request(channel, request, reply_type, timeout_seconds)

    async def connect_to_next_peer(self) -> None:
        """Dial one peer that has no connection. Call it every `DIAL_INTERVAL_SECONDS`.

        Otherwise all nodes would dial the owner of a new profile at once.
        """
        urls = {item.gateway_url for item in self._presence.peer_announcements.values()}
        urls -= {"", self._presence.gateway_url}
        urls |= {url + TRANSFER_PATH for url in urls}
        if missing_urls := list(urls - self._peer_channels.keys()):
            await self.find_peer_channel(random.choice(missing_urls))

    async def close(self) -> None:
        """Close the connections to other nodes."""
        await self._peer_tasks.close()

    async def find_peer_channel(self, url: str) -> Channel | None:
        """Return the connection to `url`. After a failure, dial again without waiting for it."""
        if (pending := self._peer_channels.get(url)) is None:
            pending = self._peer_channels[url] = asyncio.get_running_loop().create_future()
            self._peer_tasks.start_task(url, self._run_peer_connection, url, pending)
        return None if url in self._unreachable_urls else await asyncio.shield(pending)

    async def _run_peer_connection(self, url: str, pending: asyncio.Future[Channel | None]) -> None:
        try:
            async with connect(
                url,
                ssl=self._tls_context,
                proxy=None,
                additional_headers=build_handshake_headers(self._presence.node_id),
                compression=None,
                max_size=MAX_FRAME_BYTES,
                open_timeout=_PEER_TIMEOUT_SECONDS,
                ping_interval=None,
                close_timeout=0.5,
            ) as connection:
                channel = _PeerChannel(connection)
                pending.set_result(channel)
                self._unreachable_urls.discard(url)
                async with run_in_background(channel.monitor_peer()):
                    await channel.serve_requests(_refuse_request, log_handler_error)
        except (OSError, WebSocketException) as error:
            if url not in self._unreachable_urls:
                _logger.info("peer_unreachable", url=url, error=repr(error))
        finally:
            del self._peer_channels[url]
            if not pending.done():
                self._unreachable_urls.add(url)
                pending.set_result(None)


def log_handler_error(error: Exception) -> None:
    """Log an unexpected failure of a channel's request handler."""
    _logger.error("gateway_handler_failed", exc_info=error)


async def _refuse_request(_: Message) -> None:
    """Handle a request on a connection that this node dialled, where none is expected."""
