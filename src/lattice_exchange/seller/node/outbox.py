"""The only way out of a node: each message is recorded on disk, then sent over TLS."""

import hashlib
import ssl
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import msgspec
from websockets.asyncio.client import connect

from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.seller_channel import Channel, FrameKind, Socket
from lattice_exchange.protocol.seller_messages import MAX_FRAME_BYTES, Heartbeat, Message
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.node.keepalive import MonitoredConnection
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import SentMessage

REQUEST_TIMEOUT_SECONDS = 30.0
_OPEN_TIMEOUT_SECONDS = 5.0


class Outbox(Channel):
    """A channel that logs what it sends. A heartbeat equal to the previous one is not logged."""

    def __init__(
        self, socket: Socket, config: SellerConfig, state: SellerState, gateway_url: str
    ) -> None:
        super().__init__(socket)
        self._keep_sent_messages = config.keep_sent_messages
        self._state = state
        self._gateway_url = gateway_url
        self._logged_heartbeat: Heartbeat | None = None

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
        }
        self._state.append_sent_message(
            SentMessage(
                time.time(), self._gateway_url, type(message).__name__, len(body), digest, fields
            )
        )


class _DirectConnect(connect):
    """Follows no redirect: by default the library would dial any host that a gateway names."""

    def process_redirect(self, exc: Exception) -> Exception:
        return exc


@asynccontextmanager
async def open_outbox(
    config: SellerConfig, state: SellerState, gateway_url: str, context: ssl.SSLContext
) -> AsyncIterator[Outbox]:
    """Dial `gateway_url`. This is the only function in which a node opens a network connection."""
    async with _DirectConnect(
        gateway_url,
        ssl=context,
        proxy=config.proxy_url,
        compression=None,
        max_size=MAX_FRAME_BYTES,
        open_timeout=_OPEN_TIMEOUT_SECONDS,
        ping_interval=None,
        create_connection=MonitoredConnection,
        close_timeout=1.0,
        user_agent_header=None,
    ) as socket:
        yield Outbox(socket, config, state, gateway_url)


def _describe_bytes(value: bytes) -> str:
    return f"{len(value)} bytes, sha256 {hashlib.sha256(value).hexdigest()}"
