"""The gateway's end of a websocket, with the limits that apply before a message is decoded."""

from collections.abc import Callable
from typing import Any

from cryptography import x509
from websockets.asyncio.server import ServerConnection
from websockets.frames import CTRL_OPCODES, Frame, Opcode
from websockets.protocol import Event

from lattice_exchange.exchange.gateway.token_bucket import TokenBucket
from lattice_exchange.protocol.gateway.seller_messages import MAX_FRAME_BYTES, PROTOCOL_VERSION
from lattice_exchange.protocol.network.certificates import hash_certificate_key
from lattice_exchange.protocol.network.tls import PeerIdentity, get_peer_identity

ANONYMOUS_FRAME_BYTES = 32 * 1024

_MAX_HEADER_LENGTH = 64
_FRAMES_PER_SECOND = 50.0
_MAX_FRAME_BURST = 400.0
_BYTES_PER_TOKEN = 256 * 1024
_MAX_REPEATED_BYTES = 4 * 1024
_CONTROL_FRAMES_PER_SECOND = 10.0
# The pings that wait behind an upload on a slow link arrive together.
_MAX_CONTROL_FRAME_BURST = 1_000.0


class FrameLimits:
    """The rates of data frames and of control frames."""

    def __init__(self) -> None:
        self.frame_tokens = TokenBucket(_FRAMES_PER_SECOND, _MAX_FRAME_BURST)
        self.control_tokens = TokenBucket(_CONTROL_FRAMES_PER_SECOND, _MAX_CONTROL_FRAME_BURST)


class GatewayConnection(ServerConnection):
    """A connection of a seller, of another node, or of a client without a certificate.

    Attributes:
        has_received_data: Set when bytes arrive, since heartbeats queue behind a large upload.
        accept_repeated_message: Called with a short message that equals the previous one. If it
            returns True, the message is not queued, which saves most of its cost.
        limits: All connections of one seller share them.
    """

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.has_received_data = False
        self.accept_repeated_message: Callable[[bytes], bool] = lambda _: False
        self._previous_message: bytes | None = None
        self.limits = FrameLimits()
        self.protocol_version = PROTOCOL_VERSION

    def get_identity(self) -> PeerIdentity | None:
        """Return the identity in the client's certificate, or None if it has none."""
        ssl_object = self.transport.get_extra_info("ssl_object")
        return None if ssl_object is None else get_peer_identity(ssl_object)

    def get_client_certificate(self) -> x509.Certificate:
        """Return the client's certificate, which it must have."""
        encoded_certificate = self.transport.get_extra_info("ssl_object").getpeercert(True)
        return x509.load_der_x509_certificate(encoded_certificate)

    def hash_client_key(self) -> str:
        """Return the digest of the key in the client's certificate."""
        return hash_certificate_key(self.get_client_certificate())

    def get_header(self, name: str) -> str:
        """Return the start of the handshake request's header `name`; empty if it is absent."""
        values = [] if self.request is None else self.request.headers.get_all(name)
        return ",".join(values)[:_MAX_HEADER_LENGTH]

    async def throttle_frame(self, byte_count: int) -> None:
        """Wait until the client may send a frame of `byte_count` bytes that we did not ask for."""
        await self.limits.frame_tokens.wait_for_tokens(1 + byte_count / _BYTES_PER_TOKEN)

    def data_received(self, data: bytes) -> None:
        """Note that the client is running."""
        self.has_received_data = True
        super().data_received(data)

    def process_event(self, event: Event) -> None:
        """Apply the limits that depend on the handshake and on the opcode."""
        if not isinstance(event, Frame):
            if self.get_identity() is not None:
                self.protocol.max_message_size = MAX_FRAME_BYTES
        elif event.opcode not in CTRL_OPCODES:
            if self._consume_repetition(event):
                return
        elif not self.limits.control_tokens.try_take_token():
            # The library answers pings without backpressure, even if the client never reads.
            self.transport.abort()
        super().process_event(event)

    def _consume_repetition(self, frame: Frame) -> bool:
        """Return whether `accept_repeated_message` has handled the data frame `frame`."""
        is_short = frame.opcode is Opcode.BINARY and len(frame.data) <= _MAX_REPEATED_BYTES
        message = bytes(frame.data) if is_short and frame.fin else None
        if message is None or message != self._previous_message:
            self._previous_message = message
            return False
        return self.limits.frame_tokens.try_take_token() and self.accept_repeated_message(message)
