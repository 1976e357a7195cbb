"""An object store on three object servers."""

import asyncio
import time
from collections.abc import AsyncIterator, Collection, Sequence
from contextlib import asynccontextmanager

import msgspec

from lattice_exchange.objects.base import ObjectStore, ObjectUnavailableError, RepairReport
from lattice_exchange.objects.link import ServerLink
from lattice_exchange.objects.messages import ServerStatus
from lattice_exchange.objects.names import (
    encode_content,
    is_enclosed,
    require_valid_name,
    require_valid_prefix,
)
from lattice_exchange.objects.quorum import COPY_COUNT, Quorum, call_servers
from lattice_exchange.objects.repair import Repair
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.network.tls import TlsFiles, create_client_context

SERVER_COUNT = 3

# Further operations queue here, where the wait does not count as a server's slowness.
_MAX_CONCURRENT_TRANSFERS = 16
# Smaller writes, such as keys, do not queue behind uploads.
_MIN_BULK_BYTES = 2**18
_TOMBSTONE_COPY_INTERVAL_SECONDS = 600.0


class ReplicatedObjectStore(ObjectStore):
    """Keeps each object on two of the servers at `addresses`, which need not be reachable yet.

    Args:
        addresses: `host:port` of each server, in the same order on every client.
        tls: The replica set's authority, and a certificate that it issued.
        timeout_seconds: The limit of one request for an object.
        max_absence_seconds: How long a server may be unreachable before repairs replace its copies.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        tls: TlsFiles,
        *,
        timeout_seconds: float = 20.0,
        max_absence_seconds: float = 600.0,
    ) -> None:
        if not len(addresses) == len(set(addresses)) == SERVER_COUNT:
            message = f"expected {SERVER_COUNT} distinct object servers, got {addresses}"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        context = create_client_context(tls)
        self._links = [ServerLink(address, context, timeout_seconds) for address in addresses]
        self._quorum = Quorum(self._links)
        self._max_absence_seconds = max_absence_seconds
        self._tombstone_copy_time = float("-inf")
        self._bulk_write_slots = asyncio.Semaphore(_MAX_CONCURRENT_TRANSFERS)
        self._small_write_slots = asyncio.Semaphore(_MAX_CONCURRENT_TRANSFERS)
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_TRANSFERS)

    async def put_object(self, name: str, content: bytes) -> None:
        if len(content) < _MIN_BULK_BYTES:
            slots, stored = self._small_write_slots, encode_content(name, content)
        else:
            slots = self._bulk_write_slots
            stored = await asyncio.to_thread(encode_content, name, content)
        async with slots:
            await self._quorum.write_object(name, stored)

    async def get_object(self, name: str) -> bytes:
        require_valid_name(name)
        async with self._read_slots:
            return await self._quorum.read_content(name)

    async def list_objects(self, prefix: str = "") -> list[str]:
        require_valid_prefix(prefix)
        listings = await call_servers(self._links, lambda link: link.fetch_listing(prefix))
        names = sorted({name for listing in listings.values() for name in listing.names})
        tombstones = await call_servers(listings, lambda link: link.find_tombstones(names))
        if addresses := [link.address for link in self._links if link not in tombstones]:
            raise ObjectUnavailableError(f"the object servers {addresses} do not list {prefix=}")
        deleted_paths = set().union(*tombstones.values())
        return [name for name in names if not is_enclosed(name, deleted_paths)]

    async def delete_objects(self, path: str) -> bool:
        require_valid_name(path)
        async with self._small_write_slots:
            return await self._quorum.delete_objects(path)

    async def measure_spare_bytes(self) -> int:
        links = [link for link in self._links if not link.is_suspected]
        statuses = await call_servers(links, ServerLink.fetch_status)
        if len(statuses) < COPY_COUNT:
            statuses = await call_servers(self._links, ServerLink.fetch_status)
        if len(statuses) < COPY_COUNT:
            raise ObjectUnavailableError(f"only {len(statuses)} object servers report their space")
        return compute_spare_bytes([status.spare_bytes for status in statuses.values()])

    async def repair_objects(
        self, live_names: Collection[str], deleted_paths: Collection[str] = (), *, prefix: str = ""
    ) -> RepairReport:
        require_valid_prefix(prefix)
        repair = Repair(self._quorum, self._max_absence_seconds)
        expected_names = {name for name in live_names if name.startswith(prefix)}
        report = await repair.repair_copies(expected_names, set(deleted_paths), prefix)
        # Tombstones are compared as a whole, which a series of calls by prefix need not repeat.
        age_seconds = time.monotonic() - self._tombstone_copy_time
        if not prefix or age_seconds > _TOMBSTONE_COPY_INTERVAL_SECONDS:
            if not await repair.copy_tombstones():
                return msgspec.structs.replace(report, is_complete=False)
            self._tombstone_copy_time = time.monotonic()
        return report

    async def collect_statuses(self) -> list[ServerStatus | None]:
        """Return the status of each server, or None if it does not answer."""
        statuses = await call_servers(self._links, ServerLink.fetch_status)
        return [statuses.get(link) for link in self._links]

    async def close(self) -> None:
        await self._quorum.close()


@asynccontextmanager
async def connect_servers(
    addresses: Sequence[str], tls: TlsFiles, **options: float
) -> AsyncIterator[ReplicatedObjectStore]:
    """Yield a `ReplicatedObjectStore`, and close it afterwards."""
    objects = ReplicatedObjectStore(addresses, tls, **options)
    try:
        yield objects
    finally:
        await objects.close()


async def collect_server_statuses(
    addresses: Sequence[str], tls: TlsFiles
) -> list[ServerStatus | None]:
    """Return each server's status over a new connection, or None if it does not answer."""
    async with connect_servers(addresses, tls) as objects:
        return await objects.collect_statuses()


def compute_spare_bytes(server_spare_bytes: Sequence[int]) -> int:
    """Return how much fits on servers with `server_spare_bytes`, with each byte on two of them."""
    largest, *others = sorted(server_spare_bytes, reverse=True)
    if others[0] <= 0:
        return others[0]
    other_bytes = sum(max(spare_bytes, 0) for spare_bytes in others)
    return min((largest + other_bytes) // COPY_COUNT, other_bytes)
