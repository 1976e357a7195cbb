"""Keeps each task's trained networks in the object store, so that no task is trained twice.

A prepared task is a third as large as its rows, and few are needed beyond their nodes' disks.
So it is added only once a node has had to prepare it again (journal/task-objects.md).

They are caches in the group of the task's request, and so end with the task. They hold pickles,
which only a node with the storage key can have written, and which only the same code reads. After
any failure the caller computes the content itself.
"""

import asyncio
import os
import secrets
from contextlib import suppress
from functools import partial

import msgspec

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.tasks.task_inputs import SplitRequest
from lattice_exchange.exchange.tasks.task_store import StoredTask
from lattice_exchange.exchange.workers.cache_files import (
    CacheDirectory,
    CacheFile,
    compute_code_fingerprint,
    require_intact_file,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Put
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.groups.records import CACHE_PREFIX, build_object_path

# It is followed by a label of training rows, and names the group of the latest task that has them.
NETWORKS_PREFIX = "task-networks/"

_NETWORKS_INDEX_SECONDS = 30 * 86_400.0


class _Listing(msgspec.Struct, frozen=True):
    """The objects of each kind of file, which are all in the group's `directory`."""

    code_fingerprint: str
    directory: str
    names: dict[str, list[str]]
    format_version: int = 1


class DerivedFiles:
    """Publishes files in the background, and fetches those of any node."""

    def __init__(self, groups: GroupStore, cache_directory: CacheDirectory) -> None:
        self._groups = groups
        self._cache_directory = cache_directory
        self._publications: KeyedTasks[None] = KeyedTasks("publish_task", [ErrorCode.NOT_FOUND])
        self._unpublished_networks: dict[str, CacheFile] = {}

    def publish_files(
        self, task: StoredTask, split: SplitRequest, files: dict[str, CacheFile]
    ) -> None:
        """Store the file `networks`, and optionally `task`, in the background."""
        hashes, group_id = (split.training_hash, split.rows_hash), task.group_ids[0]
        networks_keys = [self._build_networks_key(task.buyer_id, x) for x in hashes]
        self._unpublished_networks |= dict.fromkeys(networks_keys, files["networks"])

        def forget_networks(_publication: object) -> None:
            for key in networks_keys:
                self._unpublished_networks.pop(key, None)

        publication = self._publications.start_task(
            group_id, self._write_files, group_id, networks_keys, files
        )
        publication.add_done_callback(forget_networks)

    async def find_networks(self, buyer_id: str, training_hash: str) -> CacheFile | None:
        """Return the networks of the buyer's latest task with a hash of `SplitRequest`, or None."""
        key = self._build_networks_key(buyer_id, training_hash)
        if (file := self._unpublished_networks.get(key)) is not None and file.exists():
            return file
        with suppress(LatticeError):
            if document := await self._groups.store.get_document(key):
                return await self.find_file(document.value.decode(), "networks")
        return None

    async def find_file(self, group_id: str, kind: str) -> CacheFile | None:
        """Return an intact copy of a file of the task whose request is in `group_id`, or None."""
        with suppress(LatticeError, OSError):
            listing = await self._groups.store.get_object(CACHE_PREFIX + group_id, _Listing)
            is_current = listing and listing.code_fingerprint == compute_code_fingerprint()
            if listing and is_current and kind in listing.names:
                file = self._cache_directory.allocate_file(kind)
                with await asyncio.to_thread(open, file, "wb") as stream:
                    await self._groups.read_pieces(listing.names[kind], stream.write)
                await asyncio.to_thread(require_intact_file, file)
                return file
        return None

    async def close(self) -> None:
        """Cancel the unfinished publications."""
        await self._publications.close()

    def _build_networks_key(self, buyer_id: str, training_hash: str) -> str:
        # Without `buyer_id`, a fast upload would reveal that another buyer has the rows.
        return NETWORKS_PREFIX + self._groups.storage_key.derive_label(buyer_id, training_hash)

    async def _write_files(
        self, group_id: str, networks_keys: list[str], files: dict[str, CacheFile]
    ) -> None:
        store, key = self._groups.store, await self._groups.get_key(group_id)
        listing = _Listing(compute_code_fingerprint(), f"cache-{secrets.token_hex(8)}", {})
        for kind, file in files.items():
            label, read_range = f"{listing.directory}/{kind}", partial(_read_range, file)
            try:
                byte_count = await asyncio.to_thread(os.path.getsize, file)
                sizes = await self._groups.write_pieces(key, label, byte_count, read_range)
            except OSError:  # The task was deleted, or the file was damaged.
                return
            listing.names[kind] = list(sizes)
        previous = await store.get_object(CACHE_PREFIX + group_id, _Listing)
        await store.put_many(
            [
                Put(CACHE_PREFIX + group_id, msgspec.msgpack.encode(listing)),
                *(
                    Put(x, group_id.encode(), store.read_time() + _NETWORKS_INDEX_SECONDS)
                    for x in networks_keys
                ),
            ]
        )
        if previous is not None:
            path = f"{build_object_path(group_id)}/{previous.directory}"
            await self._groups.objects.delete_objects(path)


def _read_range(file: CacheFile, length: int, offset: int) -> bytes:
    with open(file, "rb") as stream:
        return os.pread(stream.fileno(), length, offset)
