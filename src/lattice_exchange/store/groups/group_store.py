"""Writes and reads the encrypted objects of groups. `records` has the invariants."""

import asyncio
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial

from cachetools import TTLCache

from lattice_exchange.objects.base import ObjectDamagedError, ObjectNotFoundError, ObjectStore
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.groups.encryption import GroupKey, StorageKey, parse_label
from lattice_exchange.store.groups.records import (
    LABEL_PREFIX,
    Group,
    build_key_name,
    build_record_key,
    parse_group_id,
)
from lattice_exchange.store.groups.updates import GroupUpdate

FINGERPRINT_KEY = "market/storage-key"
PIECE_BYTES = 2 * 2**20
CONCURRENT_TRANSFER_COUNT = 8
# Each reference rewrites the record, so further uploads of its content start another group.
MAX_REFERENCE_COUNT = 1_000
LOSS_ERRORS = (ObjectNotFoundError, ObjectDamagedError)

# A process forgets an erased key within this time.
_KEY_CACHE_SECONDS = 30.0
_MAX_CACHED_KEY_COUNT = 4_096


class GroupStore:
    """The groups whose records are in `store`, and whose keys and objects are in `objects`."""

    def __init__(self, store: Store, objects: ObjectStore, storage_key: StorageKey) -> None:
        self.store = store
        self.objects = objects
        self.storage_key = storage_key
        self._keys: TTLCache[str, GroupKey] = TTLCache(_MAX_CACHED_KEY_COUNT, _KEY_CACHE_SECONDS)
        self._is_key_checked = False

    async def create_group(
        self, owner_id: str, lifetime_seconds: float, id_prefix: str = ""
    ) -> GroupKey:
        """Store the record and the key of a group, which waits `lifetime_seconds` for a use."""
        await self._require_market_key()
        key, wrapped_key = self.storage_key.create_group_key(id_prefix)
        group = Group(key.group_id, owner_id, self.store.read_time() + lifetime_seconds)
        await self.store.write_documents(group.build_puts())
        await self.objects.put_object(*wrapped_key)
        self._keys[key.group_id] = key
        return key

    async def get_key(self, group_id: str) -> GroupKey:
        """Return the key of a group, or raise as `ObjectStore.get_object` does."""
        if (key := self._keys.get(group_id)) is None:
            content = await self.objects.get_object(build_key_name(group_id))
            key = self._keys[group_id] = self.storage_key.unwrap_group_key(group_id, content)
        return key

    async def write_object(
        self,
        key: GroupKey,
        label: str,
        read_content: Callable[[], bytes | memoryview],
        secret: str = "",
    ) -> str:
        """Store an object durably, and return its name. `read_content` runs in another thread."""
        name, content = await asyncio.to_thread(
            lambda: key.encrypt_object(label, read_content(), secret)
        )
        await self.objects.put_object(name, content)
        return name

    async def read_object(self, name: str, secret: str = "") -> bytes:
        """Return the plaintext of an object, or raise as `ObjectStore.get_object` does."""
        key = await self.get_key(parse_group_id(name))
        content = await self.objects.get_object(name)
        return await asyncio.to_thread(key.decrypt_object, name, content, secret)

    async def write_pieces(
        self, key: GroupKey, label: str, byte_count: int, read_range: Callable[[int, int], bytes]
    ) -> dict[str, int]:
        """Store content of any size as objects of `PIECE_BYTES`, and return their sizes by name.

        `read_range` takes a length and an offset, like `os.pread`.
        """

        async def write_piece(offset: int) -> tuple[str, int]:
            length = min(PIECE_BYTES, byte_count - offset)
            read_piece = partial(read_range, length, offset)
            return await self.write_object(
                key, f"{label}-{offset // PIECE_BYTES}", read_piece
            ), length

        offsets, byte_counts = range(0, max(byte_count, 1), PIECE_BYTES), dict[str, int]()
        for start in range(0, len(offsets), CONCURRENT_TRANSFER_COUNT):
            batch = offsets[start : start + CONCURRENT_TRANSFER_COUNT]
            byte_counts.update(await asyncio.gather(*map(write_piece, batch)))
        return byte_counts

    async def write_content(self, key: GroupKey, label: str, content: bytes) -> dict[str, int]:
        """Call `write_pieces` for `content`."""
        return await self.write_pieces(
            key, label, len(content), lambda length, offset: content[offset : offset + length]
        )

    async def read_pieces(self, names: Sequence[str], sink: Callable[[bytes], object]) -> None:
        """Pass the plaintext of each of `names` to `sink`, in order and in another thread."""
        for start in range(0, len(names), CONCURRENT_TRANSFER_COUNT):
            await self.get_key(parse_group_id(names[start]))
            batch = names[start : start + CONCURRENT_TRANSFER_COUNT]
            for piece in await asyncio.gather(*map(self.read_object, batch)):
                await asyncio.to_thread(sink, piece)

    async def read_content(self, names: Sequence[str]) -> bytes:
        """Return the content that `write_content` stored as `names`."""
        pieces: list[bytes] = []
        await self.read_pieces(names, pieces.append)
        return b"".join(pieces)

    async def get_groups(self, group_ids: Iterable[str]) -> dict[str, Group]:
        """Return the records of those of `group_ids` that exist and are not dead."""
        keys = list(map(build_record_key, set(group_ids)))
        documents = await self.store.get_many(keys) if keys else {}
        groups = (document.decode(Group) for document in documents.values())
        return {group.group_id: group for group in groups if not group.is_dead}

    async def publish_objects(self, group_id: str, byte_counts: Mapping[str, int]) -> None:
        """Add durable objects to their record and to `find_objects`, or raise `not_found`."""
        labels = set(map(parse_label, byte_counts))
        puts = [Put(LABEL_PREFIX + label, group_id.encode()) for label in labels]
        while True:
            update = GroupUpdate(self.store)
            await update.read_documents(group_ids=[group_id])
            update.add_objects(group_id, byte_counts)
            if await update.commit_changes(puts):
                return

    async def find_objects(self, labels: Collection[str]) -> dict[str, str]:
        """Return the name of a published object for each of `labels` that can be shared."""
        keys = [LABEL_PREFIX + label for label in labels]
        documents = await self.store.get_many(keys) if keys else {}
        group_ids = {x.key.removeprefix(LABEL_PREFIX): x.value.decode() for x in documents.values()}
        names: dict[str, str] = {}

        async def add_names(group: Group) -> None:
            if len(group.references) < MAX_REFERENCE_COUNT:
                with suppress(*LOSS_ERRORS):  # A restore cannot bring an erased key back.
                    await self.get_key(group.group_id)
                    for name in group.object_names:
                        if group_ids.get(label := parse_label(name)) == group.group_id:
                            names[label] = name

        await asyncio.gather(*map(add_names, (await self.get_groups(group_ids.values())).values()))
        return names

    async def _require_market_key(self) -> None:
        """Other nodes could not read what a node with another storage key writes."""
        if not self._is_key_checked:
            fingerprint = self.storage_key.fingerprint
            await self.store.put_if_absent(FINGERPRINT_KEY, fingerprint.encode())
            document = await self.store.get_document(FINGERPRINT_KEY)
            if document is not None and (expected := document.value.decode()) != fingerprint:
                raise LatticeError(
                    ErrorCode.INTERNAL_ERROR,
                    f"this node's storage key has the fingerprint {fingerprint}, but the market's "
                    f"has {expected}; its operator must set storage_key_file to the market's key",
                )
            self._is_key_checked = True


async def list_label_keys(store: Store, names: Iterable[str]) -> list[str]:
    """Return the keys of the documents through which `find_objects` finds `names`."""
    group_ids = {LABEL_PREFIX + parse_label(name): parse_group_id(name) for name in names}
    documents = await store.get_many(group_ids) if group_ids else {}
    return [key for key, document in documents.items() if document.value.decode() == group_ids[key]]


async def withdraw_objects(store: Store, names: Iterable[str]) -> None:
    """Hide lost objects from `find_objects`, so that the next upload sends them again.

    Their record keeps them, because the archive may have a copy.
    """
    if keys := await list_label_keys(store, names):
        await store.write_documents(deletes=keys)
