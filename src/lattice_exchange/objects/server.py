"""The HTTPS server of one directory of objects."""

import asyncio
import fcntl
import os
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from lattice_exchange.objects.base import MAX_OBJECT_BYTES
from lattice_exchange.objects.catch_up import CatchUp
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.messages import (
    ROUTE_PREFIX,
    STATUS_BY_ERROR_TYPE,
    Listing,
    ServerStatus,
)
from lattice_exchange.objects.names import CHECKSUM_BYTES, compute_digest
from lattice_exchange.objects.replicated import connect_servers
from lattice_exchange.objects.scrub import Scrubber
from lattice_exchange.objects.volume import TOMBSTONE_SHARDS, Volume
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, get_http_status
from lattice_exchange.protocol.files import sync_path
from lattice_exchange.protocol.network.tls import TlsFiles, create_server_context, get_peer_identity

_CLIENT_ROLES = ("exchange", "replica")
_THREAD_COUNT = 32
_READ_BUFFER_BYTES = 2**21
_MAX_BODY_BYTES = MAX_OBJECT_BYTES + CHECKSUM_BYTES


class ServerConfig(msgspec.Struct, frozen=True):
    """The settings of one object server.

    Attributes:
        directory: It is created if its parent exists.
        addresses: All three servers, if this one is to catch up with the others.
        max_reserve_bytes: See `Volume`.
        scrub_pause_seconds: The time between two passes of the scrub.
    """

    directory: str
    bind_host: str
    port: int
    tls: TlsFiles
    addresses: tuple[str, ...] = ()
    max_reserve_bytes: int = 2**30
    scrub_bytes_per_second: float = 2**23
    scrub_pause_seconds: float = 86_400.0


class _Routes:
    def __init__(self, volume: Volume, scrubber: Scrubber, catch_up: CatchUp) -> None:
        self._catch_up = catch_up
        self._volume = volume
        self._scrubber = scrubber

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.put(ROUTE_PREFIX + "/objects/{name:.+}", self._put_object),
            web.get(ROUTE_PREFIX + "/objects/{name:.+}", self._get_object),
            web.delete(ROUTE_PREFIX + "/objects/{name:.+}", self._delete_objects),
            web.get(ROUTE_PREFIX + "/names", self._get_listing),
            web.get(ROUTE_PREFIX + "/tombstones", self._find_tombstones),
            web.get(ROUTE_PREFIX + "/shards", self._get_shard_digests),
            web.get(ROUTE_PREFIX + "/shards/{shard:[0-9a-f]{2}}", self._get_shard),
            web.get(ROUTE_PREFIX + "/status", self._get_status),
        ]

    async def _put_object(self, request: web.Request) -> web.Response:
        def write_object(name: str, parts: list[bytes]) -> None:
            self._volume.write_object(name, b"".join(parts))
            self._scrubber.clear_damage(name)

        if request.content_length is None or request.content_length > _MAX_BODY_BYTES:
            message = f"Content-Length must be at most {_MAX_BODY_BYTES}"
            raise LatticeError(ErrorCode.BODY_TOO_LARGE, message)
        parts = [part async for part in request.content.iter_any()]
        return await _respond(write_object, request.match_info["name"], parts)

    async def _get_object(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        return web.Response(body=await asyncio.to_thread(self._volume.read_object, name))

    async def _delete_objects(self, request: web.Request) -> web.Response:
        def delete_objects(path: str) -> None:
            self._volume.delete_objects(path)
            self._scrubber.clear_damage(path)

        return await _respond(delete_objects, request.match_info["name"])

    async def _get_listing(self, request: web.Request) -> web.Response:
        def build_listing(prefix: str) -> Listing:
            damaged_names = [x for x in self._scrubber.list_damaged_names() if x.startswith(prefix)]
            return Listing(self._volume.list_names(prefix), damaged_names)

        return await _respond(build_listing, request.query.get("prefix", ""))

    async def _find_tombstones(self, request: web.Request) -> web.Response:
        def find_tombstones(body: bytes) -> list[str]:
            names = msgspec.msgpack.decode(body, type=list[str])
            return [path for path in set(map(self._volume.find_tombstone, names)) if path]

        return await _respond(find_tombstones, await request.read())

    async def _get_shard_digests(self, _: web.Request) -> web.Response:
        def digest_shard(shard: str) -> str:
            return compute_digest("\n".join(self._volume.list_tombstones(shard)).encode())

        return await _respond(lambda: {shard: digest_shard(shard) for shard in TOMBSTONE_SHARDS})

    async def _get_shard(self, request: web.Request) -> web.Response:
        return await _respond(self._volume.list_tombstones, request.match_info["shard"])

    async def _get_status(self, _: web.Request) -> web.Response:
        return await _respond(
            lambda: ServerStatus(
                is_caught_up=self._catch_up.is_complete,
                spare_bytes=self._volume.measure_spare_bytes() or 0,
                damaged_count=len(self._scrubber.list_damaged_names()),
                scrubbed_bytes=self._scrubber.scrubbed_bytes,
            )
        )


async def serve_objects(config: ServerConfig) -> None:
    """Serve and scrub until cancelled. Killing the process loses no acknowledged write."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    lock_descriptor = _lock_directory(Path(config.directory))
    backend = DirectoryBackend(Path(config.directory))
    backend.remove_staged_files(min_age_seconds=float("-inf"))
    volume = Volume(backend, config.max_reserve_bytes)
    volume.require_known_format()
    scrubber, catch_up = Scrubber(backend, volume), CatchUp()
    application = web.Application(middlewares=[_guard_request], client_max_size=_MAX_BODY_BYTES)
    application.add_routes(_Routes(volume, scrubber, catch_up).list_routes())
    runner = web.AppRunner(application, access_log=None, read_bufsize=_READ_BUFFER_BYTES)
    await runner.setup()
    try:
        context = create_server_context(config.tls, ssl.CERT_REQUIRED)
        await web.TCPSite(runner, config.bind_host, config.port, ssl_context=context).start()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                scrubber.run(config.scrub_bytes_per_second, config.scrub_pause_seconds)
            )
            if config.addresses:
                async with connect_servers(config.addresses, config.tls) as objects:
                    await catch_up.run(objects, lambda: bool(scrubber.list_damaged_names()))
    finally:
        await runner.cleanup()
        os.close(lock_descriptor)


@web.middleware
async def _guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    connection = request.get_extra_info("ssl_object")
    identity = connection and get_peer_identity(connection)
    if not identity or identity.role not in _CLIENT_ROLES:
        raise web.HTTPForbidden(text=f"the certificate's role must be one of {_CLIENT_ROLES}")
    try:
        return await handler(request)
    except LatticeError as error:
        status = STATUS_BY_ERROR_TYPE.get(type(error), get_http_status(error.code))
        return web.Response(status=status, text=error.message)
    except OSError as error:  # Also a client that has disconnected.
        return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE, text=str(error))


async def _respond(function: Callable[..., object], *arguments: Any) -> web.Response:
    body = await asyncio.to_thread(lambda: msgspec.msgpack.encode(function(*arguments)))
    return web.Response(body=body)


def _lock_directory(directory: Path) -> int:
    """Keep two servers from counting one directory as two copies."""
    if not directory.is_dir():
        directory.mkdir(mode=0o700)
        sync_path(directory.parent)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        message = f"another object server is using {directory}"
        raise LatticeError(ErrorCode.UNAVAILABLE, message) from None
    return descriptor
