"""The websocket listener that sellers and other nodes dial.

The client certificate alone decides what a connection may do: a seller gets a session, another node
may relay requests to this node's sellers, and a client without a certificate may only join.
"""

import asyncio
import logging
import math
import ssl
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from email.utils import formatdate
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, Protocol, cast

import structlog
from cryptography import x509
from msgspec.structs import replace
from websockets.asyncio.server import ServerConnection, serve
from websockets.exceptions import ConnectionClosed
from websockets.http11 import Request, Response

from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.gateway import relay_messages
from lattice_exchange.exchange.gateway.connection import (
    ANONYMOUS_FRAME_BYTES,
    FrameLimits,
    GatewayConnection,
)
from lattice_exchange.exchange.gateway.interval_timer import IntervalTimer
from lattice_exchange.exchange.gateway.listener import TlsAcceptor
from lattice_exchange.exchange.gateway.liveness import NODE_TIMEOUT_FACTOR
from lattice_exchange.exchange.gateway.outages import OutageTracker
from lattice_exchange.exchange.gateway.presence import GRACE_SECONDS, PresenceView
from lattice_exchange.exchange.gateway.presence_feed import MAX_LAG_SECONDS
from lattice_exchange.exchange.gateway.router import SellerRouter, log_handler_error
from lattice_exchange.exchange.gateway.session import SellerSession, send_request
from lattice_exchange.exchange.gateway.store_relay import POLL_INTERVAL_SECONDS, StoreRelayServer
from lattice_exchange.exchange.gateway.token_bucket import TokenBucket
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway import seller_handshake as handshake
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.pieces import PieceBuffers
from lattice_exchange.protocol.gateway.seller_channel import Channel, Handler, RefusedError
from lattice_exchange.protocol.gateway.seller_handshake import ConnectionRefusal
from lattice_exchange.protocol.gateway.seller_messages import (
    ApplyPolicy,
    GatewayNotice,
    Heartbeat,
    Hello,
    Join,
    RefusalCode,
)
from lattice_exchange.protocol.network.authority_succession import (
    SUCCESSION_HEADER,
    encode_succession,
)
from lattice_exchange.protocol.network.tls import TlsFiles, create_server_context
from lattice_exchange.store.base import Store
from lattice_exchange.tracing.spans import serve_remote_request

_MONITOR_INTERVAL_SECONDS = 0.5

# Of one seller, over all its connections, since each request may cost a write to the store.
_REQUESTS_PER_SECOND = 20.0
_MAX_REQUEST_BURST = 200.0
_JOIN_TIMEOUT_SECONDS = 30.0
_DISCONNECT_SILENCE_SECONDS = 60.0
# Seconds without a write to the store, after which a gateway refuses new sellers, and then advises
# its own to fail over. The gap keeps sellers from moving when every gateway has lost the store.
_REFUSAL_ISOLATION_SECONDS = 3.5
_FAILOVER_ISOLATION_SECONDS = 5.5
# A gateway with a shortage advises a session to fail over after this long. That limits the moves of
# a seller that can reach only such gateways. It refuses none, because the seller may have no other.
_FAILOVER_SHORTAGE_SECONDS = 5.0
_REFUSAL_STATUSES = {
    ConnectionRefusal.STORE_UNAVAILABLE: HTTPStatus.SERVICE_UNAVAILABLE,
    ConnectionRefusal.UPGRADE_REQUIRED: HTTPStatus.UPGRADE_REQUIRED,
}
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

    def find_refusal(self, seller_id: str, key_hash: str) -> ConnectionRefusal | None: ...

    def check_certificate(
        self, seller_id: str, certificate: x509.Certificate
    ) -> ConnectionRefusal | None: ...

    def is_paused(self, seller_id: str) -> bool: ...

    async def redeem_token(self, request: Join) -> Message: ...


@dataclass(kw_only=True)
class Gateway:
    """Accepts connections and keeps `router.sessions` and this node's presence current."""

    config: MarketConfig
    store: Store
    presence: PresenceView
    outages: OutageTracker
    router: SellerRouter
    address: tuple[str, int]
    tls_files: TlsFiles
    seller_ca_file: Path
    credentials: Credentials
    handle_request: Callable[[SellerSession, Message], Awaitable[Message]]
    audit_locally: Callable[[relay_messages.AuditRequest], Awaitable[relay_messages.AuditVerdict]]

    def __post_init__(self) -> None:
        self._connections: dict[SellerSession, GatewayConnection] = {}
        self._displaced_sessions: dict[str, SellerSession] = {}
        self._request_tokens: defaultdict[str, TokenBucket] = defaultdict(
            lambda: TokenBucket(_REQUESTS_PER_SECOND, _MAX_REQUEST_BURST)
        )
        self._frame_limits: dict[str, FrameLimits] = {}
        self._piece_buffers: defaultdict[str, PieceBuffers] = defaultdict(PieceBuffers)
        self._roster_published_at = 0.0
        self._isolated_seconds = 0.0
        self._accepting_seconds = math.inf
        self._monitor_timer = IntervalTimer(self.config.presence_timeout_seconds / 2)
        context = create_server_context(self.tls_files, ssl.CERT_OPTIONAL)
        context.load_verify_locations(self.seller_ca_file)
        self._acceptor = TlsAcceptor(context)
        self._succession = encode_succession(self.tls_files)

    @asynccontextmanager
    async def serve_connections(self) -> AsyncIterator[None]:
        """Listen, monitor the sessions and answer stored requests while the context is open."""

        def create_connection(*arguments: Any, **options: Any) -> asyncio.Protocol:
            return self._acceptor.wrap_protocol(GatewayConnection(*arguments, **options))

        server = serve(
            self._serve_connection,
            *self.address,
            create_connection=cast(type[ServerConnection], create_connection),
            process_request=self._check_handshake,
            process_response=self._set_response_headers,
            compression=None,
            server_header=None,
            max_size=ANONYMOUS_FRAME_BYTES,
            max_queue=2,
            ping_interval=None,  # Sellers send heartbeats, and nodes ping the nodes they dial.
            close_timeout=1.0,
            logger=_websockets_logger,
        )
        handler = partial(_refuse_on_error, self._handle_peer_request)
        relay = StoreRelayServer(self.store, self.presence, handler)
        loops = run_in_background(
            run_periodically(self._monitor_sessions, _MONITOR_INTERVAL_SECONDS),
            run_periodically(relay.poll_requests, POLL_INTERVAL_SECONDS),
        )
        async with server:
            try:
                async with loops:
                    yield
            finally:
                server.close()
                await asyncio.gather(self._acceptor.close(), relay.close())

    async def _monitor_sessions(self) -> None:
        """Act on silence, revocation, isolation, shortages and second nodes."""
        config = self.config
        max_silence_seconds = max(_DISCONNECT_SILENCE_SECONDS, 2 * config.presence_timeout_seconds)
        upload_seconds = config.heartbeat_interval_seconds + 2 * _MONITOR_INTERVAL_SECONDS
        interval_seconds = self._monitor_timer.measure_interval()
        self._measure_isolation(interval_seconds)
        node_timeout_seconds = NODE_TIMEOUT_FACTOR * config.presence_timeout_seconds
        self.outages.record_tick(max(node_timeout_seconds, GRACE_SECONDS))
        is_isolated = self._isolated_seconds > _FAILOVER_ISOLATION_SECONDS
        peers = self.presence.peer_announcements.values()
        has_better_peer = self.presence.has_shortage and any(x.can_serve_sellers() for x in peers)
        for session, connection in list(self._connections.items()):
            self._update_grace_period(session, interval_seconds)
            if session.is_disconnected:
                if session.grace_seconds <= 0:
                    self._unregister_session(session)
                continue
            session.silent_seconds += interval_seconds
            is_uploading = connection.has_received_data and session.silent_seconds > upload_seconds
            connection.has_received_data = False
            if self.credentials.find_refusal(session.seller_id, session.key_hash):
                session.grace_seconds = 0.0
                connection.transport.abort()
            elif is_uploading:
                # The link has slowed down under a window of pieces. The seller's pings are queued
                # too, so it gets an unsolicited pong (RFC 6455).
                session.silent_seconds = min(session.silent_seconds, max_silence_seconds / 2)
                session.tasks.start_task("pong", _send_pong, connection)
            elif session.silent_seconds > max_silence_seconds:
                connection.transport.abort()
            if (
                session.silent_seconds > config.presence_timeout_seconds
                and not session.grace_seconds
            ):
                session.update_presence(
                    is_responsive=False, may_be_failing_over=session.silent_seconds < GRACE_SECONDS
                )
            has_second_node = self._track_second_node(session, interval_seconds)
            is_paused = self.credentials.is_paused(session.seller_id)
            session.shortage_seconds = (
                session.shortage_seconds + interval_seconds if has_better_peer else 0.0
            )
            should_fail_over = is_isolated or session.shortage_seconds > _FAILOVER_SHORTAGE_SECONDS
            session.send_notice(
                GatewayNotice(should_fail_over, has_second_node, session.suggested_url, is_paused)
            )

    def _update_grace_period(self, session: SellerSession, interval_seconds: float) -> None:
        """Start the period in an outage, and end it once the seller is heard here or elsewhere."""
        remaining_seconds = max(session.grace_seconds - interval_seconds, 0.0)
        if self._has_node_timed_out():
            session.grace_seconds = 0.0
        elif session.grace_seconds > 0 and self._has_newer_connection(session):
            session.grace_seconds = min(remaining_seconds, MAX_LAG_SECONDS)
            session.is_grace_renewable = False
        elif self.outages.is_ongoing():
            session.grace_seconds = remaining_seconds
            session.start_grace_period()
        elif session.has_new_heartbeat():
            session.grace_seconds = 0.0
        elif session.grace_seconds > 0:
            session.grace_seconds, session.is_grace_renewable = remaining_seconds, False

    def _has_node_timed_out(self) -> bool:
        """Return whether the other nodes may have declared this node's sellers offline."""
        timeout_seconds = NODE_TIMEOUT_FACTOR * self.config.presence_timeout_seconds
        return timeout_seconds < self.outages.measure_write_age() < math.inf

    def _has_newer_connection(self, session: SellerSession) -> bool:
        own, connections = session.presence, self.presence.list_connections(session.seller_id)
        return any(
            own is None or own.is_superseded_by(item) or item.connected_at > own.connected_at
            for item in connections
        )

    def _measure_isolation(self, interval_seconds: float) -> None:
        """Update the time since the store last acknowledged this node's roster."""
        self._isolated_seconds += interval_seconds
        if self.outages.written_at != self._roster_published_at:
            self._roster_published_at, self._isolated_seconds = self.outages.written_at, 0.0
        self._accepting_seconds += interval_seconds
        if self._isolated_seconds > _REFUSAL_ISOLATION_SECONDS and self.outages.is_ongoing():
            self._accepting_seconds = 0.0
        self.presence.has_recent_outage = self._accepting_seconds < GRACE_SECONDS

    def _track_second_node(self, session: SellerSession, interval_seconds: float) -> bool:
        """Apply the policy of another process with the same key; return whether it is confirmed."""
        if (own := session.presence) is None:
            return False
        presences = connections = self.presence.list_connections(session.seller_id)
        displaced = self._displaced_sessions.get(session.seller_id)
        if displaced and displaced.presence and displaced.presence.is_responsive:
            presences = [*presences, displaced.presence]
        other = next((item for item in presences if item.instance_id != own.instance_id), None)
        if other is None:
            session.overlap_seconds = 0.0
            newest = self.presence.consents.get(session.seller_id, own.consent)
            is_outdated = newest.is_newer_than(own.consent) and newest.heartbeat != own.heartbeat
            if (
                own.has_second_node
                or own.second_node_policy not in (None, own.heartbeat.policy)
                or (is_outdated and not own.is_adopted)
            ):
                # Its next greeting shows it any decision that the other process has stored.
                session.is_redial_expected = True
                self._connections[session].transport.abort()
            elif own.second_node_policy is not None:
                session.update_presence(second_node_policy=None)
            return own.has_second_node
        # A gateway that has stopped never notices this process, and an outage delays its timeout.
        is_mutual = other.second_node_policy is not None or other not in connections
        if is_mutual and not self.outages.is_ongoing():
            session.overlap_seconds += interval_seconds
        # The process before a restart is reported for as long as its gateway is thought to be live.
        max_overlap_seconds = (NODE_TIMEOUT_FACTOR + 1) * self.config.presence_timeout_seconds
        is_confirmed = session.overlap_seconds > max_overlap_seconds
        session.update_presence(
            second_node_policy=other.heartbeat.policy, has_second_node=is_confirmed
        )
        return is_confirmed

    async def _check_handshake(
        self, server_connection: ServerConnection, _: Request
    ) -> Response | None:
        """Return the HTTP response that refuses the connection, or None to accept it."""
        connection = cast(GatewayConnection, server_connection)
        identity = connection.get_identity()
        version = handshake.negotiate_version(
            connection.get_header(handshake.VERSION_HEADER),
            connection.get_header(handshake.MIN_VERSION_HEADER),
        )
        refusal = None
        if isinstance(version, ConnectionRefusal):
            refusal = version
        else:
            connection.protocol_version = version
        if identity is not None:
            self._acceptor.mark_authenticated(connection)
        if identity is not None and identity.role == "seller":
            refusal = refusal or await self._check_seller(connection, identity.name)
            if refusal is not None:
                self.presence.record_refusal(identity.name, refusal)
        if refusal is None:
            return None
        status = _REFUSAL_STATUSES.get(refusal, HTTPStatus.FORBIDDEN)
        response = connection.respond(status, handshake.REFUSAL_MESSAGES[refusal])
        response.headers[handshake.REFUSAL_HEADER] = refusal
        return response

    def _set_response_headers(
        self, connection: ServerConnection, _: Request, response: Response
    ) -> None:
        """A seller renews its certificate by the date, and moves to a new authority."""
        version = cast(GatewayConnection, connection).protocol_version
        response.headers[handshake.VERSION_HEADER] = str(version)
        for value in self._succession:
            response.headers[SUCCESSION_HEADER] = value
        del response.headers["Date"]
        with suppress(LatticeError):
            response.headers["Date"] = formatdate(self.store.read_time(), usegmt=True)

    async def _check_seller(
        self, connection: GatewayConnection, seller_id: str
    ) -> ConnectionRefusal | None:
        certificate = connection.get_client_certificate()
        if self._isolated_seconds > _REFUSAL_ISOLATION_SECONDS:
            return ConnectionRefusal.STORE_UNAVAILABLE
        try:
            await self.credentials.refresh_keys()
        except LatticeError:
            return ConnectionRefusal.STORE_UNAVAILABLE
        return self.credentials.check_certificate(seller_id, certificate)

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
            connection,
            max_concurrent_requests=1,
            throttle_frame=connection.throttle_frame,
            protocol_version=connection.protocol_version,
            buffers=PieceBuffers(max_bytes=0),
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(_JOIN_TIMEOUT_SECONDS):
                await _serve_channel(channel, self._handle_join)

    async def _serve_seller(self, connection: GatewayConnection, seller_id: str) -> None:
        connection.limits = self._frame_limits.setdefault(seller_id, connection.limits)
        channel = Channel(
            connection,
            throttle_frame=connection.throttle_frame,
            protocol_version=connection.protocol_version,
            buffers=self._piece_buffers[seller_id],
        )
        instance_id = connection.get_header(handshake.INSTANCE_HEADER)
        session = SellerSession(
            self.presence,
            seller_id,
            connection.hash_client_key(),
            instance_id,
            channel,
            self.store.read_time,
        )
        self._register_session(session, connection)
        try:
            await _serve_channel(session.channel, partial(self._handle_seller_message, session))
            is_failover = connection.close_code == handshake.FAILOVER_CLOSE_CODE
            if self._has_node_timed_out():
                session.grace_seconds = 0.0
            elif is_failover or self.outages.is_ongoing():
                session.start_grace_period()
        finally:
            session.is_disconnected = True
            if session.grace_seconds <= 0:
                self._unregister_session(session)
            await session.tasks.close()

    def _register_session(self, session: SellerSession, connection: GatewayConnection) -> None:
        """Route the seller's requests to `session`.

        The connection of another process stays open, so that its decisions still take effect.
        """
        seller_id = session.seller_id
        earlier_connections = self.presence.list_connections(seller_id)
        if (previous := self.router.sessions.get(seller_id)) is not None:
            previous.withdraw_presence()
            if previous.instance_id == session.instance_id or previous.is_disconnected:
                self._connections[previous].transport.abort()
            else:
                self._abort_displaced_session(seller_id)
                self._displaced_sessions[seller_id] = previous
        self.router.sessions[seller_id], self._connections[session] = session, connection
        session.adopt_presence(earlier_connections, previous)
        connection.accept_repeated_message = session.accept_repeated_heartbeat

    def _unregister_session(self, session: SellerSession) -> None:
        session.withdraw_presence()
        if self.router.sessions.get(session.seller_id) is session:
            del self.router.sessions[session.seller_id]
            self._abort_displaced_session(session.seller_id)
        elif self._displaced_sessions.get(session.seller_id) is session:
            del self._displaced_sessions[session.seller_id]
        del self._connections[session]

    def _abort_displaced_session(self, seller_id: str) -> None:
        if (displaced := self._displaced_sessions.pop(seller_id, None)) is not None:
            self._connections[displaced].transport.abort()

    async def _serve_peer(self, connection: GatewayConnection) -> None:
        channel = Channel(
            connection,
            decode=relay_messages.decode_relay_message,
            max_concurrent_requests=relay_messages.MAX_CONCURRENT_RELAYS,
            protocol_version=connection.protocol_version,
            splits_messages=False,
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
            if session.session_number is None:  # Only a greeting finds an overdue audit.
                await self._handle_seller_message(session, Hello())
            session.record_heartbeat(message)
            if (routed := self.router.sessions.get(session.seller_id)) is not None:
                self._track_second_node(routed, 0.0)
            return None
        if not self._request_tokens[session.seller_id].try_take_token():
            raise RefusedError(RefusalCode.RATE_LIMITED, retry_after_seconds=1.0)
        if isinstance(message, ApplyPolicy):
            await self._handle_seller_message(session, message.heartbeat)
        return await self.handle_request(session, message)

    async def _handle_peer_request(self, request: Message) -> Message:
        match request:
            case relay_messages.AuditRequest():
                with serve_remote_request(request.request_id, self.presence.node_id) as span:
                    verdict = await self.audit_locally(request)
                return replace(verdict, span=span)
            case relay_messages.TransferRequest() if (
                request.service in self.router.transfer_handlers
            ):
                handler = self.router.transfer_handlers[request.service]
                return relay_messages.TransferReply(await handler(request.query, request.content))
            case relay_messages.RelayedRequest():
                channel = self.router.get_session(request.seller_id).channel
                return await send_request(
                    channel, request.request, Message, request.timeout_seconds
                )
        raise RefusedError(RefusalCode.INVALID_REQUEST)


async def _send_pong(connection: ServerConnection) -> None:
    with suppress(ConnectionClosed):
        await connection.pong()


async def _serve_channel(channel: Channel, handler: Handler) -> None:
    await channel.serve_requests(partial(_refuse_on_error, handler), log_handler_error)


async def _refuse_on_error(handler: Handler, message: Message) -> Message | None:
    """Return the reply of `handler`, or raise its `LatticeError` as a refusal."""
    try:
        return await handler(message)
    except LatticeError as error:
        raise RefusedError(_REFUSAL_CODES.get(error.code, RefusalCode.UNAVAILABLE)) from None
