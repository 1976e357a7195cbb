"""The websocket listener that sellers and other nodes dial.

The client certificate alone decides what a connection may do: a seller gets a session, another node
may relay requests to this node's sellers, and a client without a certificate may only join.
"""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Protocol, cast

import structlog
from cryptography import x509
from websockets.asyncio.server import Server, ServerConnection, serve
from websockets.exceptions import ConnectionClosed
from websockets.server import ServerProtocol

from lattice_exchange.exchange.gateway import relay_messages
from lattice_exchange.exchange.gateway.connection import ANONYMOUS_FRAME_BYTES, GatewayConnection
from lattice_exchange.exchange.gateway.interval_timer import IntervalTimer
from lattice_exchange.exchange.gateway.listener import PacedListener
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.router import (
    SellerRouter,
    log_handler_error,
)
from lattice_exchange.exchange.gateway.session import SellerSession, send_request
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.protocol.certificates import hash_certificate_key
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_messages import (
    Heartbeat,
    Join,
    Message,
    RefusalCode,
)
from lattice_exchange.protocol.tls import TlsFiles, create_server_context

MONITOR_INTERVAL_SECONDS = 0.5

_JOIN_TIMEOUT_SECONDS = 30.0
_DISCONNECT_SILENCE_SECONDS = 60.0
# Longer than an election of the store, and well below the default audit timeout.
_MAX_ISOLATION_SECONDS = 10.0
_REFUSAL_CODES = {
    ErrorCode.INVALID_REQUEST: RefusalCode.INVALID_REQUEST,
    ErrorCode.UNAUTHENTICATED: RefusalCode.UNAUTHENTICATED,
    ErrorCode.FORBIDDEN: RefusalCode.UNAUTHENTICATED,
}

_logger = structlog.get_logger()
# The library logs every connection, and a traceback for every client that fails its handshake.
_websockets_logger = logging.getLogger(f"{__name__}.websockets")
_websockets_logger.setLevel(logging.CRITICAL)


class Credentials(Protocol):
    """Decides which keys may connect, and certifies new ones."""

    async def refresh_keys(self) -> None: ...

    def is_authorized(self, seller_id: str, key_hash: str) -> bool: ...

    async def redeem_token(self, request: Join) -> Message: ...


@dataclass(kw_only=True)
class Gateway:
    """Accepts connections and keeps `router.sessions` and this node's presence current."""

    config: MarketConfig
    presence: PresenceView
    router: SellerRouter
    address: tuple[str, int]
    tls_files: TlsFiles
    credentials: Credentials
    handle_request: Callable[[SellerSession, Message], Awaitable[Message]]
    audit_locally: Callable[[relay_messages.AuditRequest], Awaitable[Message]]

    def __post_init__(self) -> None:
        self._connections: dict[SellerSession, GatewayConnection] = {}
        self._roster_published_at = 0.0
        self._isolated_seconds = 0.0
        self._monitor_timer = IntervalTimer(self.config.presence_timeout_seconds / 2)

    def create_server(self) -> Server:
        """Return the listener, which runs while it is entered as an asynchronous context."""
        server = serve(self._serve_connection, logger=_websockets_logger)

        def create_connection() -> GatewayConnection:
            protocol = ServerProtocol(max_size=ANONYMOUS_FRAME_BYTES, logger=_websockets_logger)
            # Sellers send heartbeats, and nodes ping the nodes they dial.
            return GatewayConnection(
                protocol, server, ping_interval=None, close_timeout=1.0, max_queue=2
            )

        async def start_listener() -> asyncio.Server:
            context = create_server_context(self.tls_files, ssl.CERT_OPTIONAL)
            return cast(asyncio.Server, PacedListener(self.address, context, create_connection))

        server.create_server = start_listener
        return server

    async def monitor_sessions(self) -> None:
        """Act on silence, revocation and isolation. Call it every `MONITOR_INTERVAL_SECONDS`."""
        is_isolated = self._detect_isolation()
        config = self.config
        max_silence_seconds = max(_DISCONNECT_SILENCE_SECONDS, 2 * config.presence_timeout_seconds)
        upload_seconds = config.heartbeat_interval_seconds + 2 * MONITOR_INTERVAL_SECONDS
        interval_seconds = self._monitor_timer.measure_interval()
        for session, connection in self._connections.items():
            session.silent_seconds += interval_seconds
            is_uploading = connection.has_received_data and session.silent_seconds > upload_seconds
            connection.has_received_data = False
            is_authorized = self.credentials.is_authorized(session.seller_id, session.key_hash)
            if is_isolated or not is_authorized:
                connection.transport.abort()
            elif is_uploading:
                # The seller's pings are queued too, so it gets an unsolicited pong (RFC 6455).
                session.silent_seconds = min(session.silent_seconds, max_silence_seconds / 2)
                session.tasks.start_task("pong", _send_pong, connection)
            elif session.silent_seconds > max_silence_seconds:
                connection.transport.abort()
            if session.silent_seconds > config.presence_timeout_seconds:
                session.update_presence(is_responsive=False)

    def _detect_isolation(self) -> bool:
        """Return True after each `_MAX_ISOLATION_SECONDS` without the store."""
        self._isolated_seconds += MONITOR_INTERVAL_SECONDS
        is_isolated = self._isolated_seconds > _MAX_ISOLATION_SECONDS
        if is_isolated or self.presence.published_at != self._roster_published_at:
            self._roster_published_at = self.presence.published_at
            self._isolated_seconds = 0.0
        return is_isolated

    async def _serve_connection(self, server_connection: ServerConnection) -> None:
        connection = cast(GatewayConnection, server_connection)
        identity = connection.get_identity()
        try:
            if identity is None:
                await self._serve_anonymous(connection)
            elif identity.role == "exchange":
                await self._serve_peer(connection)
            elif identity.role == "seller":
                await self._serve_seller(connection, identity.name)
        except LatticeError as error:
            _logger.warning("gateway_connection_refused", identity=identity, error=str(error))
        except Exception:
            _logger.exception("gateway_connection_failed", identity=identity)

    async def _serve_anonymous(self, connection: GatewayConnection) -> None:
        channel = Channel(
            connection, max_concurrent_requests=1, throttle_frame=connection.throttle_frame
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(_JOIN_TIMEOUT_SECONDS):
                await _serve_channel(channel, self._handle_join)

    async def _serve_seller(self, connection: GatewayConnection, seller_id: str) -> None:
        encoded_certificate = connection.transport.get_extra_info("ssl_object").getpeercert(True)
        key_hash = hash_certificate_key(x509.load_der_x509_certificate(encoded_certificate))
        await self.credentials.refresh_keys()
        if not self.credentials.is_authorized(seller_id, key_hash):
            raise LatticeError(ErrorCode.FORBIDDEN, "the seller or its key is not active")
        channel = Channel(connection, throttle_frame=connection.throttle_frame)
        session = SellerSession(self.presence, seller_id, key_hash, channel)
        if (superseded := self.router.sessions.get(seller_id)) is not None:
            superseded.withdraw_presence()
            self._connections[superseded].transport.abort()
        self.router.sessions[seller_id], self._connections[session] = session, connection
        connection.accept_repeated_message = session.accept_repeated_heartbeat
        try:
            await _serve_channel(session.channel, partial(self._handle_seller_message, session))
        finally:
            session.withdraw_presence()
            del self._connections[session]
            if self.router.sessions.get(seller_id) is session:
                del self.router.sessions[seller_id]
            await session.tasks.close()

    async def _serve_peer(self, connection: ServerConnection) -> None:
        channel = Channel(
            connection,
            decode=relay_messages.decode_relay_message,
            max_concurrent_requests=relay_messages.MAX_CONCURRENT_RELAYS,
        )
        await _serve_channel(channel, self._handle_peer_request)

    async def _handle_join(self, request: Message) -> Message:
        if not isinstance(request, Join):
            raise RefusedError(RefusalCode.UNAUTHENTICATED)
        return await self.credentials.redeem_token(request)

    async def _handle_seller_message(
        self, session: SellerSession, message: Message
    ) -> Message | None:
        if isinstance(message, Heartbeat):
            session.record_heartbeat(message)
            return None
        session.admit_request()
        return await self.handle_request(session, message)

    async def _handle_peer_request(self, request: Message) -> Message:
        match request:
            case relay_messages.AuditRequest():
                return await self.audit_locally(request)
            case relay_messages.RelayedRequest():
                channel = self.router.get_session(request.seller_id).channel
                return await send_request(
                    channel, request.request, Message, request.timeout_seconds
                )
        raise RefusedError(RefusalCode.INVALID_REQUEST)


async def _send_pong(connection: ServerConnection) -> None:
    with suppress(ConnectionClosed):
        await connection.pong()


async def _serve_channel(
    channel: Channel, handler: Callable[[Message], Awaitable[Message | None]]
) -> None:
    """Serve `channel`, answering each `LatticeError` of `handler` with a refusal."""

    async def handle_message(message: Message) -> Message | None:
        try:
            return await handler(message)
        except LatticeError as error:
            raise RefusedError(_REFUSAL_CODES.get(error.code, RefusalCode.UNAVAILABLE)) from None

    await channel.serve_requests(handle_message, log_handler_error)
