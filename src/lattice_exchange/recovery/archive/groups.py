"""An archive's copies of groups: the ciphertext of their objects, and their wrapped keys.

Unlike the commits, they have no history. An erased group leaves only a tombstone, whichever state
of the archive is restored.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from lattice_exchange.objects.backend import ObjectBackend
from lattice_exchange.objects.base import ObjectDamagedError, ObjectNotFoundError
from lattice_exchange.objects.names import encode_content
from lattice_exchange.objects.volume import Volume
from lattice_exchange.recovery.archive.concurrency import call_backend
from lattice_exchange.store.base import Document
from lattice_exchange.store.groups.records import (
    KEY_PREFIX,
    OBJECT_PREFIX,
    Group,
    build_key_name,
    build_object_path,
)

# Objects leave this much of a directory's disk to the commits.
_MAX_RESERVE_BYTES = 2**27


class ArchivedGroups:
    """The groups in one archive or backup."""

    def __init__(self, backend: ObjectBackend) -> None:
        self.location = backend.location
        self._volume = Volume(backend, _MAX_RESERVE_BYTES)

    async def put_object(self, name: str, content: bytes) -> None:
        """Store an object or replace its damaged copy, or raise `ObjectDeletedError`."""
        await call_backend(self._volume.write_object, name, encode_content(name, content))

    async def find_object(self, name: str) -> bytes | None:
        """Return the verified content, or None if it is absent, erased or damaged."""
        with suppress(ObjectNotFoundError, ObjectDamagedError):
            return await call_backend(self._volume.read_content, name)
        return None

    async def list_missing_names(self, group: Group) -> list[str]:
        """Return those of `list_required_names` that the archive lacks, without reading any."""
        prefix = f"{build_object_path(group.group_id)}/"
        names = set(await call_backend(self._volume.list_names, prefix))
        # The key is written last, so it is read only if it should exist.
        if names.issuperset(group.object_names) and await self.find_object(group.key_name):
            names.add(group.key_name)
        return [name for name in list_required_names(group) if name not in names]

    async def list_group_ids(self) -> tuple[set[str], set[str]]:
        """Return the groups that have a key, and those that have objects."""
        key_ids, object_ids = [
            set(await call_backend(self._volume.list_children, prefix.rstrip("/")))
            for prefix in (KEY_PREFIX, OBJECT_PREFIX)
        ]
        return key_ids, object_ids

    async def is_erased(self, group_id: str) -> bool:
        """Return whether `erase_key` has begun."""
        return await call_backend(self._volume.find_tombstone, build_key_name(group_id)) is not None

    async def erase_key(self, group_id: str) -> None:
        """Make the group unreadable for good."""
        await call_backend(self._volume.delete_objects, build_key_name(group_id))

    async def erase_objects(self, group_id: str) -> None:
        """Free the group's space, after `erase_key`."""
        await call_backend(self._volume.delete_objects, build_object_path(group_id))


def list_required_names(group: Group) -> list[str]:
    """Return the objects of `group`, and then its key."""
    return [*group.object_names, group.key_name]


def has_content(group: Group) -> bool:
    """Return whether a stored document refers to `group`, so that a copy of the market needs it."""
    return bool(group.references)


def decode_groups(documents: Iterable[Document]) -> Iterator[Group]:
    """Yield the intact records among `documents`. A verification of the rows reports the others."""
    return (document.decode(Group) for document in documents if not document.is_damaged)
