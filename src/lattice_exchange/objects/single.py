"""An object store with one copy, in a directory or a bucket."""

import asyncio
from collections.abc import Collection
from pathlib import Path

from lattice_exchange.objects.backend import ObjectBackend, require_conditional_writes
from lattice_exchange.objects.base import ObjectStore, RepairReport
from lattice_exchange.objects.directory import DirectoryBackend
from lattice_exchange.objects.names import encode_content, is_enclosed
from lattice_exchange.objects.volume import Volume
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_MAX_RESERVE_BYTES = 2**26


class SingleObjectStore(ObjectStore):
    """The objects in `backend`, which several processes may share."""

    def __init__(self, backend: ObjectBackend) -> None:
        self._volume = Volume(backend, _MAX_RESERVE_BYTES)

    async def put_object(self, name: str, content: bytes) -> None:
        await asyncio.to_thread(self._write_content, name, content)

    async def get_object(self, name: str) -> bytes:
        return await asyncio.to_thread(self._volume.read_content, name)

    async def list_objects(self, prefix: str = "") -> list[str]:
        return await asyncio.to_thread(self._list_live_names, prefix)

    async def delete_objects(self, path: str) -> bool:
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
        unexpected_names = sorted(stored_names - live_names)
        deleted_names = {
            name
            for name in unexpected_names
            if is_enclosed(name, deleted_paths) or self._volume.find_tombstone(name)
        }
        for name in deleted_names:
            self._volume.delete_objects(name)
        missing_names = sorted(live_names - stored_names)
        return RepairReport(
            removed_count=len(deleted_names),
            lost_names=tuple(x for x in missing_names if not self._volume.find_tombstone(x)),
            unknown_names=tuple(x for x in unexpected_names if x not in deleted_names),
        )


async def open_location(location: str) -> ObjectStore:
    """Open the objects in a directory whose parent exists, or under `s3://BUCKET/PREFIX`."""
    if location.startswith("s3://"):
        # Imported here because the S3 library belongs to an optional extra.
        from lattice_exchange.objects.bucket import BucketBackend

        backend = BucketBackend(location)
        await asyncio.to_thread(require_conditional_writes, backend)
        return SingleObjectStore(backend)
    if "://" in location:
        message = f"objects are in a directory or in s3://BUCKET/PREFIX, got {location!r}"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    return SingleObjectStore(DirectoryBackend(Path(location)))
