"""A node's files of prepared tasks, which survive its restart.

The files are plaintext. Each is named after the group of its task's request, and is deleted once
that group has ended: at a deletion's event, or else by the next `evict_ended_tasks`.
"""

import asyncio
import os
import uuid
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from lattice_exchange.exchange.tasks.file_cache import FileCache
from lattice_exchange.exchange.tasks.task_store import StoredTask
from lattice_exchange.exchange.workers.cache_files import (
    CacheFile,
    compute_code_fingerprint,
    require_intact_file,
)
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.store.events import EventBus
from lattice_exchange.store.groups.group_store import GroupStore

EVICTION_INTERVAL_SECONDS = 20.0

_MAX_CACHED_BYTES = 4 * 2**30
_LOOKUP_BATCH_SIZE = 500
_ENDED_TOPIC = "groups-ended"
# No field of a file's name contains it.
_SEPARATOR = "+"


@dataclass(frozen=True)
class CachedTask:
    """A task, and the file of its `PreparedTask` on this node."""

    task: Task
    file: CacheFile


@dataclass
class _Entry:
    """`cached` is None for a file of an earlier process that has not been verified."""

    group_id: str
    file: CacheFile
    cached: CachedTask | None = None


class PreparedTasks:
    """The files in `directory`, by buyer and task."""

    def __init__(self, directory: Path, groups: GroupStore, events: EventBus) -> None:
        self._directory = directory.resolve()
        self._groups = groups
        self._events = events
        events.subscribe_to_topic(_ENDED_TOPIC, lambda ids: self.evict_groups(ids.decode().split()))
        self._entries: FileCache[_Entry] = FileCache(_MAX_CACHED_BYTES, lambda entry: entry.file)
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for path in sorted(self._directory.iterdir(), key=lambda x: x.lstat().st_mtime):
            file, fields = CacheFile(path), path.name.split(_SEPARATOR)
            if len(fields) == 5 and fields[0] == compute_code_fingerprint():
                self._entries[f"{fields[1]}/{fields[2]}"] = _Entry(fields[3], file)

    def find_task(self, buyer_id: str, task_id: str) -> CachedTask | None:
        """Return the task as of its last `add_task` or `renew_task`, if its file exists."""
        entry = self._find_entry(buyer_id, task_id)
        return entry.cached if entry else None

    def find_file(self, buyer_id: str, task_id: str) -> CacheFile | None:
        """Return the task's file, which may be an earlier process's and damaged, or None."""
        entry = self._find_entry(buyer_id, task_id)
        return entry.file if entry else None

    def add_task(self, task: StoredTask, file: CacheFile) -> CachedTask:
        """Take over the content of `file`, which no job may have used yet."""
        fields = compute_code_fingerprint(), task.buyer_id, task.task_id, task.group_ids[0]
        # Workers share results by path, so no path is used twice.
        kept_file = CacheFile(self._directory / _SEPARATOR.join((*fields, uuid.uuid4().hex)))
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        os.rename(file, kept_file)
        cached = CachedTask(task.get_task(), kept_file)
        entry = _Entry(task.group_ids[0], kept_file, cached)
        self._entries[f"{task.buyer_id}/{task.task_id}"] = entry
        return cached

    async def renew_task(self, task: StoredTask) -> CachedTask | None:
        """Return `task` with this node's file of it, or None without an intact one."""
        entry = self._find_entry(task.buyer_id, task.task_id)
        if entry is None or task.group_ids[:1] != (entry.group_id,):
            return None
        if entry.cached is None:
            try:
                await asyncio.to_thread(require_intact_file, entry.file)
            except OSError:
                return None
        entry.cached = CachedTask(task.get_task(), entry.file)
        return entry.cached

    def announce_groups(self, group_ids: Collection[str]) -> None:
        """Have every node call `evict_groups`, beginning with this one."""
        self.evict_groups(group_ids)
        self._events.publish_event(_ENDED_TOPIC, " ".join(group_ids).encode())

    def evict_groups(self, group_ids: Collection[str]) -> None:
        """Delete the files of the tasks whose request is in one of `group_ids`, even if in use."""
        for key, entry in self._entries.list_items() if group_ids else ():
            if entry.group_id in group_ids:
                del self._entries[key]
                with suppress(OSError):
                    os.unlink(entry.file)

    async def evict_ended_tasks(self) -> None:
        """Call this every `EVICTION_INTERVAL_SECONDS`."""
        group_ids = [entry.group_id for _, entry in self._entries.list_items()]
        for start in range(0, len(group_ids), _LOOKUP_BATCH_SIZE):
            batch = group_ids[start : start + _LOOKUP_BATCH_SIZE]
            self.evict_groups(set(batch).difference(await self._groups.get_groups(batch)))

    def close(self) -> None:
        """Leave the files to the next process."""
        for _, entry in self._entries.list_items():
            entry.file.set_retained(True)

    def _find_entry(self, buyer_id: str, task_id: str) -> _Entry | None:
        entry = self._entries.get(f"{buyer_id}/{task_id}")
        return entry if entry is not None and entry.file.exists() else None
