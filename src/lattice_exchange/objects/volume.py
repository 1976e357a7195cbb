"""The verified objects and the tombstones of one directory or bucket.

Invariants:
    1. A deletion writes its tombstone before its last removal, and a write looks for tombstones
       after creating its object. So in any interleaving, one of the two removes the object.
    2. A read looks for tombstones, so an interrupted deletion or write exposes nothing.
    3. Tombstones are kept for ever, because a disk of any age may return.
"""

import errno
from collections.abc import Iterator
from contextlib import contextmanager

from lattice_exchange.objects.backend import ObjectBackend
from lattice_exchange.objects.base import (
    ObjectConflictError,
    ObjectDamagedError,
    ObjectDeletedError,
    ObjectNotFoundError,
    ObjectStoreFullError,
    ObjectUnavailableError,
)
from lattice_exchange.objects.names import (
    compute_digest,
    decode_content,
    is_valid_name,
    list_enclosing_paths,
    require_valid_name,
    require_valid_prefix,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import require_format_version

LIVE_PREFIX = "live/"
TOMBSTONE_SHARDS = tuple(f"{index:02x}" for index in range(256))

# The first layout needs no marker.
_FORMAT_MARKER_NAME = "format-version"
_FORMAT_VERSION = 1
_FULL_DISK_ERRORS = {errno.ENOSPC, errno.EDQUOT}


class Volume:
    """Blocking operations on the stored form of objects. They raise like `ObjectStore`.

    Args:
        backend: Receives `live/NAME` for each object, and `deleted/` for the tombstones.
        max_reserve_bytes: The space that uploads leave on a large disk, for a database that shares
            it. Other objects may use half of it.
    """

    def __init__(self, backend: ObjectBackend, max_reserve_bytes: int) -> None:
        self._backend = backend
        self._max_reserve_bytes = max_reserve_bytes

    def require_known_format(self) -> None:
        """Raise `unsupported_version` if a later release has marked the layout as its own."""
        with self._convert_errors():
            marker = self._backend.find_object(_FORMAT_MARKER_NAME)
        if marker is not None:
            version = int(marker) if marker.strip().isdigit() else 0
            require_format_version(self._backend.location, version, _FORMAT_VERSION)

    def write_object(self, name: str, stored: bytes) -> None:
        """Verify `stored`, and write it durably."""
        require_valid_name(name)
        if decode_content(name, stored) is None:
            message = f"the content of the object {name} does not match its hash"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        with self._convert_errors():
            self._require_no_tombstone(name)
            self._require_space(name, len(stored))
            try:
                self._store_copy(name, stored)
            finally:
                self._require_no_tombstone(name)

    def read_object(self, name: str) -> bytes:
        """Return the stored form of `name`, unverified."""
        require_valid_name(name)
        with self._convert_errors():
            try:
                stored = self._backend.find_object(LIVE_PREFIX + name)
            except OSError as error:
                if error.errno == errno.EIO:
                    raise ObjectDamagedError(f"the object {name} is unreadable: {error}") from error
                raise
            finally:
                if self.find_tombstone(name) is not None:
                    raise ObjectDeletedError(name)
        if stored is None:
            raise ObjectNotFoundError(name)
        return stored

    def read_content(self, name: str) -> bytes:
        """Return the verified content of `name`."""
        if (content := decode_content(name, self.read_object(name))) is None:
            message = f"the object {name} in {self._backend.location} does not match its hash"
            raise ObjectDamagedError(message)
        return content

    def find_tombstone(self, name: str) -> str | None:
        """Return the outermost deleted path that includes `name`, or None."""
        require_valid_name(name)
        with self._convert_errors():
            for path in list_enclosing_paths(name):
                if self._backend.has_object(_build_tombstone_name(path)):
                    return path
        return None

    def list_tombstones(self, shard: str) -> list[str]:
        """Return the sorted deleted paths in one of `TOMBSTONE_SHARDS`."""
        with self._convert_errors():
            children = self._backend.list_children(f"deleted/{shard}")
        return sorted(filter(is_valid_name, (child.replace("~", "/") for child in children)))

    def list_names(self, prefix: str) -> list[str]:
        """Return the stored names that start with `prefix`, even if they have a tombstone."""
        require_valid_prefix(prefix)
        with self._convert_errors():
            names = self._backend.list_names(LIVE_PREFIX + prefix)
        return sorted(filter(is_valid_name, (name.removeprefix(LIVE_PREFIX) for name in names)))

    def list_children(self, path: str) -> list[str]:
        """Return the next component of the stored names under `path/`, without listing those."""
        require_valid_name(path)
        with self._convert_errors():
            return self._backend.list_children(LIVE_PREFIX + path)

    def delete_objects(self, path: str) -> None:
        """Write the tombstone of `path`, and remove the objects that it includes."""
        require_valid_name(path)
        with self._convert_errors():
            try:
                self._backend.create_object(_build_tombstone_name(path), b"")
            except OSError as error:
                if error.errno not in _FULL_DISK_ERRORS:
                    raise
                self._backend.remove_objects(LIVE_PREFIX + path)
                self._backend.create_object(_build_tombstone_name(path), b"")
            self._backend.remove_objects(LIVE_PREFIX + path)

    def measure_spare_bytes(self) -> int | None:
        """Return the available bytes beyond the reserve, or None if there is no known limit."""
        with self._convert_errors():
            return self._measure_excess_bytes(reserve_share=1.0)

    def _store_copy(self, name: str, stored: bytes) -> None:
        if self._backend.create_object(LIVE_PREFIX + name, stored):
            return
        try:
            existing = self.read_object(name)
        except ObjectDamagedError:
            existing = None
        if existing != stored:
            if existing is not None and decode_content(name, existing) is not None:
                raise ObjectConflictError(name)
            self._backend.replace_object(LIVE_PREFIX + name, stored)

    def _require_no_tombstone(self, name: str) -> None:
        if (path := self.find_tombstone(name)) is not None:
            self._backend.remove_objects(LIVE_PREFIX + path)
            raise ObjectDeletedError(name)

    def _require_space(self, name: str, byte_count: int) -> None:
        excess_bytes = self._measure_excess_bytes(reserve_share=0.5)
        if excess_bytes is not None and excess_bytes < byte_count:
            raise ObjectStoreFullError(f"{self._backend.location} has no space for {name}")

    def _measure_excess_bytes(self, reserve_share: float) -> int | None:
        if (disk := self._backend.measure_disk()) is None:
            return None
        total_bytes, free_bytes = disk
        return free_bytes - int(reserve_share * min(self._max_reserve_bytes, total_bytes // 2))

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            is_full = error.errno in _FULL_DISK_ERRORS
            error_type = ObjectStoreFullError if is_full else ObjectUnavailableError
            raise error_type(f"{self._backend.location} failed: {error}") from error


def _build_tombstone_name(path: str) -> str:
    return f"deleted/{compute_digest(path.encode())[:2]}/{path.replace('/', '~')}"
