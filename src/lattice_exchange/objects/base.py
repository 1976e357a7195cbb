"""The contract of an object store.

Invariants:
    1. A name has one content for ever. Callers choose names that no other writer can choose.
    2. An object is durable once `put_object` returns.
    3. A read returns the content that was written, or raises.
    4. Deletion is final. It leaves a tombstone, which refuses every later write and read of the
       name, so a delayed write cannot bring an object back.
"""

from collections.abc import Collection
from typing import Protocol

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

MAX_OBJECT_BYTES = 64 * 2**20


class ObjectNotFoundError(LatticeError):
    """The object certainly does not exist."""

    def __init__(self, name: str, cause: str = "does not exist") -> None:
        super().__init__(ErrorCode.NOT_FOUND, f"the object {name} {cause}")


class ObjectDeletedError(ObjectNotFoundError):
    """The object, or a path above it, has a tombstone."""

    def __init__(self, name: str) -> None:
        super().__init__(name, "was deleted")


class ObjectConflictError(LatticeError):
    """The name already has other content."""

    def __init__(self, name: str) -> None:
        super().__init__(ErrorCode.VERSION_CONFLICT, f"the object {name} has other content")


class ObjectUnavailableError(LatticeError):
    """The store cannot answer now. The object may exist, and a write may have been applied."""

    def __init__(self, message: str) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, message)


class ObjectDamagedError(ObjectUnavailableError):
    """No copy matches its hash. Writing the content again repairs the object."""


class ObjectStoreFullError(ObjectUnavailableError):
    """Too few disks have space for the object."""


class RepairReport(msgspec.Struct, frozen=True):
    """The outcome of `ObjectStore.repair_objects`.

    Attributes:
        restored_count: Copies of live objects that were written.
        removed_count: Copies of deleted objects that were removed.
        lost_names: Live names of which no copy exists.
        unknown_names: Stored names that are neither live nor deleted. They are never removed.
        is_complete: Whether every disk was examined, and every necessary change was made.
    """

    restored_count: int = 0
    removed_count: int = 0
    lost_names: tuple[str, ...] = ()
    unknown_names: tuple[str, ...] = ()
    is_complete: bool = True


class ObjectStore(Protocol):
    """Immutable objects, named as `objects.names` describes.

    Every method can raise `ObjectUnavailableError`.
    """

    async def put_object(self, name: str, content: bytes) -> None:
        """Store `content` durably. Repeating the call is harmless, and replaces a damaged copy.

        Raises:
            ObjectDeletedError: `name` was deleted.
            ObjectConflictError: `name` has other content. This is a guard, and not a lock.
            ObjectStoreFullError: There is no space.
        """

    async def get_object(self, name: str) -> bytes:
        """Return the verified content of `name`.

        Raises:
            ObjectNotFoundError: It was deleted, or every disk has answered that it has no copy.
        """

    async def list_objects(self, prefix: str = "") -> list[str]:
        """Return the sorted names that start with `prefix`. Every disk must answer."""

    async def delete_objects(self, path: str) -> bool:
        """Delete the object `path` and all objects under `path/`, also on a full disk.

        Returns:
            Whether every disk has removed its copies. Otherwise two disks have the tombstone and
            reads fail, but the third may keep a copy: repeat the call until it returns True.
        """

    async def measure_spare_bytes(self) -> int | None:
        """Return the bytes that uploads may still use, which may be negative, or None if unlimited.

        `put_object` succeeds somewhat beyond that, which leaves space for the objects of sales.
        """

    async def repair_objects(
        self, live_names: Collection[str], deleted_paths: Collection[str] = (), *, prefix: str = ""
    ) -> RepairReport:
        """Restore missing copies of `live_names`, and remove the copies of deleted objects.

        It is safe beside every other operation, and with outdated `live_names`.

        Args:
            live_names: The names that should exist.
            deleted_paths: Paths to delete if a disk still has objects under them. A tombstone on
                any disk has the same effect, so this matters only after a restore.
            prefix: Only names that start with it are examined, which bounds time and memory.
        """

    async def close(self) -> None:
        """Release the connections."""
