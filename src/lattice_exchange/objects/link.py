"""A client's connections to one object server, and what it knows of that server's health."""

import asyncio
import ssl
import time
from contextlib import suppress
from http import HTTPStatus
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp.abc import AbstractStreamWriter

from lattice_exchange.objects.base import (
    ObjectConflictError,
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectStoreFullError,
    ObjectUnavailableError,
)
from lattice_exchange.objects.messages import (
    ROUTE_PREFIX,
    STATUS_BY_ERROR_TYPE,
    Listing,
    ServerStatus,
)
from lattice_exchange.objects.names import decode_content
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.tracing.spans import start_span

T = TypeVar("T")

_LISTING_TIMEOUT_SECONDS = 300.0
_STATUS_TIMEOUT_SECONDS = 2.0
_PROBE_INTERVAL_SECONDS = 2.0
_FULL_MEMORY_SECONDS = 5.0
_KEEPALIVE_SECONDS = 300.0
_READ_BUFFER_BYTES = 2**21
_WRITE_BYTES = 2**18
_TOMBSTONE_BATCH_SIZE = 2000
_ERROR_TYPE_BY_STATUS = {int(status): kind for kind, status in STATUS_BY_ERROR_TYPE.items()}


class _BufferPayload(aiohttp.Payload):
    """A body in memory. Unlike the library's own, it does not warn above 1 MiB."""

    _autoclose = True

    def __init__(self, content: bytes) -> None:
        super().__init__(content)
        self._size = len(content)

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._value, encoding, errors)

    async def write(self, writer: AbstractStreamWriter) -> None:
        view = memoryview(self._value)
        for start in range(0, len(view), _WRITE_BYTES):  # The event loop encrypts each slice.
            await writer.write(view[start : start + _WRITE_BYTES])


class ServerLink:
    """Requests to the server at `address`. They raise like `Volume`."""

    def __init__(self, address: str, context: ssl.SSLContext, timeout_seconds: float) -> None:
        self.address = address
        self._timeout_seconds = timeout_seconds
        self._session = aiohttp.ClientSession(
            f"https://{address}",
            connector=aiohttp.TCPConnector(ssl=context, keepalive_timeout=_KEEPALIVE_SECONDS),
            read_bufsize=_READ_BUFFER_BYTES,
        )
        self._suspicion_time: float | None = None
        self._full_time = float("-inf")
        self._probe_task: asyncio.Task[None] | None = None

    @property
    def is_suspected(self) -> bool:
        """Whether a request failed or was slow, and no probe has succeeded since."""
        return self._suspicion_time is not None

    @property
    def absence_seconds(self) -> float:
        """How long the server has been suspected."""
        return 0.0 if self._suspicion_time is None else time.monotonic() - self._suspicion_time

    @property
    def is_full(self) -> bool:
        """Whether the server has recently refused an object for lack of space."""
        return time.monotonic() - self._full_time < _FULL_MEMORY_SECONDS

    def suspect_server(self) -> None:
        """Suspect the server until it answers a probe."""
        if self._suspicion_time is None and not self._session.closed:
            self._suspicion_time = time.monotonic()
            self._probe_task = asyncio.create_task(self._probe_until_answered())

    async def write_object(self, name: str, stored: bytes) -> None:
        """Write the stored form of `name` durably."""
        await self._send_request("PUT", "/objects/", name, stored)

    async def read_content(self, name: str) -> bytes:
        """Return the verified content of `name`."""
        stored = await self._send_request("GET", "/objects/", name)
        if (content := await asyncio.to_thread(decode_content, name, stored)) is None:
            raise ObjectDamagedError(f"the object {name} on {self.address} does not match its hash")
        return content

    async def delete_objects(self, path: str) -> None:
        """Write the tombstone of `path`, and remove the objects that it includes."""
        await self._send_request("DELETE", "/objects/", path)

    async def find_tombstones(self, names: list[str]) -> set[str]:
        """Return deleted paths that together include each deleted one of `names`."""
        paths: set[str] = set()
        for start in range(0, len(names), _TOMBSTONE_BATCH_SIZE):
            body = msgspec.msgpack.encode(names[start : start + _TOMBSTONE_BATCH_SIZE])
            answer = await self._send_request("GET", "/tombstones", body=body)
            paths |= msgspec.msgpack.decode(answer, type=set[str])
        return paths

    async def fetch_listing(self, prefix: str) -> Listing:
        """Return the names that start with `prefix`, even if they have a tombstone."""
        return await self._fetch_inventory(f"/names?prefix={prefix}", Listing)

    async def fetch_shard_digests(self) -> dict[str, str]:
        """Return a digest of each shard of the tombstones."""
        return await self._fetch_inventory("/shards", dict[str, str])

    async def fetch_shard(self, shard: str) -> set[str]:
        """Return the deleted paths in `shard`."""
        return await self._fetch_inventory(f"/shards/{shard}", set[str])

    async def fetch_status(self) -> ServerStatus:
        """Return the server's status."""
        answer = await self._send_request("GET", "/status", timeout_seconds=_STATUS_TIMEOUT_SECONDS)
        self._suspicion_time = None
        return msgspec.msgpack.decode(answer, type=ServerStatus)

    async def close(self) -> None:
        """Stop probing, and close the connections."""
        await self._session.close()
        if self._probe_task is not None:
            self._probe_task.cancel()
            await asyncio.wait([self._probe_task])

    async def _fetch_inventory(self, route: str, answer_type: type[T]) -> T:
        await self.fetch_status()  # A paused server should not cost the long timeout.
        answer = await self._send_request("GET", route, timeout_seconds=_LISTING_TIMEOUT_SECONDS)
        return msgspec.msgpack.decode(answer, type=answer_type)

    async def _probe_until_answered(self) -> None:
        while self.is_suspected and self._probe_task is asyncio.current_task():
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            with suppress(ObjectUnavailableError):
                await self.fetch_status()

    async def _send_request(
        self,
        method: str,
        route: str,
        name: str = "",
        body: bytes | None = None,
        timeout_seconds: float | None = None,
    ) -> bytes:
        if self._session.closed:
            raise ObjectUnavailableError(f"the connections to {self.address} are closed")
        timeout = aiohttp.ClientTimeout(total=timeout_seconds or self._timeout_seconds)
        try:
            payload = _BufferPayload(body) if body else body
            request = self._session.request(
                method, ROUTE_PREFIX + route + name, data=payload, timeout=timeout
            )
            with start_span("objects.request", "remote", method=method, address=self.address):
                async with request as response:
                    answer = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            self.suspect_server()
            cause = str(error) or f"no answer in {timeout.total} s"
            raise ObjectUnavailableError(f"the object server {self.address}: {cause}") from error
        if response.status != HTTPStatus.OK:
            raise self._convert_refusal(response.status, name, answer.decode(errors="replace"))
        return answer

    def _convert_refusal(self, status: int, name: str, text: str) -> LatticeError:
        kind, message = (
            _ERROR_TYPE_BY_STATUS.get(status),
            f"the object server {self.address}: {text}",
        )
        if kind is ObjectNotFoundError or kind is ObjectDeletedError or kind is ObjectConflictError:
            return kind(name)
        if kind is ObjectDamagedError:
            return ObjectDamagedError(message)
        if kind is ObjectStoreFullError:
            self._full_time = time.monotonic()
            return ObjectStoreFullError(message)
        if status == HTTPStatus.BAD_REQUEST:
            return LatticeError(ErrorCode.INVALID_REQUEST, text)
        self.suspect_server()
        return ObjectUnavailableError(message)
