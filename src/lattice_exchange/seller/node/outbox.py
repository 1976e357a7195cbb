"""The only way out of a node: each message is recorded on disk, then sent over TLS."""

import hashlib
import logging
import secrets
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from email.utils import parsedate_to_datetime
from typing import Any, cast

import msgspec
from websockets.asyncio.client import ClientConnection, connect
from websockets.frames import CloseCode

from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.pieces import PieceBuffers
from lattice_exchange.protocol.gateway.seller_channel import Channel, FrameKind
from lattice_exchange.protocol.gateway.seller_handshake import (
    build_handshake_headers,
    read_negotiated_version,
)
from lattice_exchange.protocol.gateway.seller_messages import MAX_FRAME_BYTES, Heartbeat, Join
from lattice_exchange.protocol.network.authority_succession import (
    SUCCESSION_HEADER,
    follow_succession,
)
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.node.keepalive import MonitoredConnection
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import SentMessage

REQUEST_TIMEOUT_SECONDS = 30.0
_OPEN_TIMEOUT_SECONDS = 5.0
# It is not stored, so that a copy of the data directory runs under another one.
_INSTANCE_ID = secrets.token_hex(16)
# A download continues on any later connection of this process.
_PIECE_BUFFERS = PieceBuffers()

_logger = logging.getLogger(__name__)


class Outbox(Channel):
    """A channel that logs what it sends. A heartbeat equal to the previous one is not logged."""

    def __init__(
        self, socket: ClientConnection, config: SellerConfig, state: SellerState, gateway_url: str
    ) -> None:
        version = read_negotiated_version(socket.response)
        super().__init__(socket, protocol_version=version, buffers=_PIECE_BUFFERS)
        self._keep_sent_messages = config.keep_sent_messages
        self._state = state
        self.gateway_url = gateway_url
        self._logged_heartbeat: Heartbeat | None = None
        self._connection = socket
        self._clock_offset_seconds = _read_response_time(socket) - time.monotonic()

    @property
    def has_sent_heartbeat(self) -> bool:
        """Whether the session got past its greeting."""
        return self._logged_heartbeat is not None

    def get_gateway_time(self) -> float:
        """Return the gateway's Unix time, to a second, whatever this machine's clock reads."""
        return time.monotonic() + self._clock_offset_seconds

    async def close(self, close_code: int | None = None) -> None:
        """Close the connection."""
        await self._connection.close(close_code or CloseCode.NORMAL_CLOSURE)

    async def send_frame(self, kind: FrameKind, request_id: int, message: Message) -> None:
        """Log `message` durably, then send it."""
        if message != self._logged_heartbeat:
            self._log_message(message)
        if isinstance(message, Heartbeat):
            self._logged_heartbeat = message
        await super().send_frame(kind, request_id, message)

    def _log_message(self, message: Message) -> None:
        body = msgspec.msgpack.encode(message)
        digest = hashlib.sha256(body).hexdigest()
        if self._keep_sent_messages:
            write_private_file(self._state.directory / "sent" / f"{digest}.msgpack", body)
        fields = {
            name: _describe_bytes(value) if isinstance(value, bytes) else value
            for name, value in msgspec.structs.asdict(message).items()
            if value is not msgspec.UNSET
        }
        if isinstance(message, Join):  # After a failed attempt, the token is still valid.
            fields["token"] = _describe_bytes(message.token.encode())
        self._state.append_sent_message(
            SentMessage(
                time.time(), self.gateway_url, type(message).__name__, len(body), digest, fields
            )
        )


class _DirectConnect(connect):
    """Follows no redirect: by default the library would dial any host that a gateway names."""

    def process_redirect(self, exc: Exception) -> Exception:
        return exc


async def open_outbox(
    config: SellerConfig,
    state: SellerState,
    gateway_url: str,
    context: ssl.SSLContext,
    on_tcp_connection: Callable[[], object] = lambda: None,
) -> Outbox:
    """Dial `gateway_url`. This is the only function in which a node opens a network connection."""

    def create_connection(*arguments: Any, **options: Any) -> ClientConnection:
        on_tcp_connection()  # asyncio creates the protocol before the TLS handshake.
        return MonitoredConnection(*arguments, **options)

    socket = await _DirectConnect(
        gateway_url,
        ssl=context,
        proxy=config.find_proxy_url(gateway_url),
        additional_headers=build_handshake_headers(_INSTANCE_ID),
        compression=None,
        max_size=MAX_FRAME_BYTES,
        open_timeout=_OPEN_TIMEOUT_SECONDS,
        ping_interval=None,
        create_connection=cast(type[ClientConnection], create_connection),
        close_timeout=1.0,
        user_agent_header=None,
    )
    if socket.response is not None:
        _follow_authority(config.tls.ca_file, socket.response.headers.get_all(SUCCESSION_HEADER))
    return Outbox(socket, config, state, gateway_url)


def _follow_authority(ca_file: str, header_values: list[str]) -> None:
    try:
        if follow_succession(ca_file, header_values):
            _logger.info("moved to the market's new certificate authority in ca_file=%s", ca_file)
    except FileNotFoundError:
        pass  # The node is joining.
    except (OSError, ValueError) as error:
        _logger.warning("cannot move to the market's new certificate authority: %r", error)


def _read_response_time(socket: ClientConnection) -> float:
    """Return the time in the handshake's `Date` header, or this machine's if it has none."""
    with suppress(LookupError, ValueError):
        if socket.response is not None:
            return parsedate_to_datetime(socket.response.headers["Date"]).timestamp()
    return time.time()


def _describe_bytes(value: bytes) -> str:
    return f"{len(value)} bytes, sha256 {hashlib.sha256(value).hexdigest()}"
