"""Requests between supervisors: one JSON line each way, over mutual TLS."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable

import msgspec

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.network.tls import (
    create_client_context,
    create_server_context,
    get_peer_identity,
)
from lattice_exchange.store.replication.config import ReplicaConfig
from lattice_exchange.store.replication.messages import (
    SPOOL_CHUNK_BYTES,
    GetStatus,
    Message,
    ReadSpool,
    ReplicationError,
    Request,
    Response,
    SupervisorStatus,
    WriteSpool,
)

_TIMEOUT_SECONDS = 2.0
_CHUNK_TIMEOUT_SECONDS = 30.0
_MAX_LINE_BYTES = 2 * SPOOL_CHUNK_BYTES
_REQUEST_DECODER: msgspec.json.Decoder[Request] = msgspec.json.Decoder(Request)


class PeerNotRunningError(ReplicationError):
    """The peer's machine refused the connection, so its supervisor and server are not running."""


async def start_listener(
    config: ReplicaConfig, handle_request: Callable[[Request], Response]
) -> asyncio.Server:
    """Serve the requests of peers whose certificate has the role `replica`."""

    def answer_line(line: bytes) -> Message:
        try:
            decode_record(line, Message, msgspec.json.decode)
        except LatticeError:
            return Message()  # The peer reports the two versions.
        return handle_request(_REQUEST_DECODER.decode(line))

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, ValueError):
            identity = get_peer_identity(writer.get_extra_info("ssl_object"))
            if identity is not None and identity.role == "replica":
                line = await asyncio.wait_for(reader.readline(), _CHUNK_TIMEOUT_SECONDS)
                writer.write(msgspec.json.encode(answer_line(line)) + b"\n")

    return await asyncio.start_server(
        serve_connection,
        config.bind_host or config.endpoint.host,
        config.endpoint.supervisor_port,
        ssl=create_server_context(config.tls, ssl.CERT_REQUIRED),
        limit=_MAX_LINE_BYTES,
    )


class SupervisorClient:
    """Calls the three supervisors with the certificate of one of them."""

    def __init__(self, config: ReplicaConfig) -> None:
        self._endpoints = config.endpoints
        self._context = create_client_context(config.tls)

    async def send_request(self, index: int, request: Request) -> SupervisorStatus:
        """Return the status of replica `index` after `request`. It raises like `fetch_response`."""
        return (await self.fetch_response(index, request)).status

    async def fetch_response(self, index: int, request: Request) -> Response:
        """Return the response of replica `index` to `request`.

        Raises:
            ReplicationError: The supervisor did not answer, or refused.
        """
        has_chunk = isinstance(request, ReadSpool | WriteSpool)
        try:
            async with asyncio.timeout(_CHUNK_TIMEOUT_SECONDS if has_chunk else _TIMEOUT_SECONDS):
                response = await self._exchange_lines(index, request)
        except ConnectionRefusedError as error:
            raise PeerNotRunningError(f"replica {index} is not running") from error
        except (OSError, ValueError, LatticeError) as error:
            raise ReplicationError(f"replica {index} did not answer: {error!r}") from error
        if response.status.index != index:
            raise ReplicationError(f"replica {response.status.index} answered for replica {index}")
        if response.refusal is not None:
            raise ReplicationError(f"replica {index} refused: {response.refusal}")
        return response

    async def collect_statuses(self) -> dict[int, SupervisorStatus]:
        """Return the status of every supervisor that answers."""

        async def try_get_status(index: int) -> SupervisorStatus | None:
            with contextlib.suppress(ReplicationError):
                return await self.send_request(index, GetStatus())
            return None

        statuses = await asyncio.gather(*map(try_get_status, range(len(self._endpoints))))
        return {status.index: status for status in statuses if status is not None}

    async def _exchange_lines(self, index: int, request: Request) -> Response:
        endpoint = self._endpoints[index]
        reader, writer = await asyncio.open_connection(
            endpoint.host, endpoint.supervisor_port, ssl=self._context, limit=_MAX_LINE_BYTES
        )
        try:
            writer.write(msgspec.json.encode(request) + b"\n")
            return decode_record(await reader.readline(), Response, msgspec.json.decode)
        finally:
            writer.transport.abort()
