"""An object store with one copy, in a directory or a bucket."""

import asyncio
from collections.abc import Collection
from pathlib import Path

from lattice_exchange.objects.backend import ObjectBackend, require_conditional_writes
from lattice_exchange.objects.base import ObjectStore, RepairReport
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.names import encode_content, is_enclosed, select_enclosing_paths
from lattice_exchange.objects.volume import Volume
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.tracing.spans import start_span

_MAX_RESERVE_BYTES = 2**26


class SingleObjectStore(ObjectStore):
    """The objects in `volume`, which several processes may share."""

    def __init__(self, volume: Volume) -> None:
        self._volume = volume

    async def put_object(self, name: str, content: bytes) -> None:
        with start_span("objects.request", "remote", method="PUT"):
            await asyncio.to_thread(self._write_content, name, content)

    async def get_object(self, name: str) -> bytes:
        with start_span("objects.request", "remote", method="GET"):
            return await asyncio.to_thread(self._volume.read_content, name)

    async def list_objects(self, prefix: str = "") -> list[str]:
        return await asyncio.to_thread(self._list_live_names, prefix)

    async def delete_objects(self, path: str) -> bool:
        with start_span("objects.request", "remote", method="DELETE"):
            await asyncio.to_thread(self._volume.delete_objects, path)
        return True

    async def measure_spare_bytes(self) -> int | None:
        return await asyncio.to_thread(self._volume.measure_spare_bytes)

    async def repair_objects(
        self, live_names: Collection[str], deleted_paths: Collection[str] = (), *, prefix: str = ""
    ) -> RepairReport:
        expected_names = {name for name in live_names if name.startswith(prefix)}
        return await asyncio.to_thread(
            self._compare_names, expected_names, set(deleted_paths), prefix
        )

    async def close(self) -> None:
        pass

    def _write_content(self, name: str, content: bytes) -> None:
        self._volume.write_object(name, encode_content(name, content))

    def _list_live_names(self, prefix: str) -> list[str]:
        return [x for x in self._volume.list_names(prefix) if not self._volume.find_tombstone(x)]

    def _compare_names(
        self, live_names: set[str], deleted_paths: set[str], prefix: str
    ) -> RepairReport:
        stored_names = set(self._volume.list_names(prefix))
        doubtful_names = stored_names ^ live_names
        deleted_paths |= set(filter(None, map(self._volume.find_tombstone, doubtful_names)))
        stragglers = [name for name in stored_names if is_enclosed(name, deleted_paths)]
        for path in select_enclosing_paths(stragglers, deleted_paths):
            self._volume.delete_objects(path)
        names = sorted(name for name in doubtful_names if not is_enclosed(name, deleted_paths))
        return RepairReport(
            removed_count=len(stragglers),
            lost_names=tuple(name for name in names if name in live_names),
            unknown_names=tuple(name for name in names if name in stored_names),
        )


async def open_location(location: str) -> ObjectStore:
    """Open the objects in a directory whose parent exists, or under `s3://BUCKET/PREFIX`."""
    return SingleObjectStore(await asyncio.to_thread(_open_volume, location))


def _open_volume(location: str) -> Volume:
    backend: ObjectBackend
    if location.startswith("s3://"):
        # Imported here because the S3 library belongs to an optional extra.
        from lattice_exchange.objects.bucket import BucketBackend

        require_conditional_writes(backend := BucketBackend(location))
    elif "://" in location:
        message = f"objects are in a directory or in s3://BUCKET/PREFIX, got {location!r}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    else:
        backend = DirectoryBackend(Path(location))
    volume = Volume(backend, _MAX_RESERVE_BYTES)
    volume.require_known_format()
    return volume
