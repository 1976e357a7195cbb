"""A bound on the disk space of a node's tasks, whose files range from 1 MB to hundreds.

When the disk is nearly full, each cache shrinks to as little as `_MIN_SHARE` of its size. They give
up that share too before a full disk makes the node unready.
"""

import asyncio
import os
import shutil
from collections.abc import Callable
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from cachetools import Cache, LRUCache

from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile

_Value = TypeVar("_Value")
_MIN_ENTRY_COUNT = 4
_MIN_SHARE = 0.25
# Left to a replica or an object server on the same disk.
TARGET_FREE_BYTES = 3 * 2**30
# Below this, no file is exempt from eviction.
CRITICAL_FREE_BYTES = 2**28
CHECK_INTERVAL_SECONDS = 1.0


class FileCache(LRUCache[str, _Value]):
    """A cache whose files total `max_bytes`, but which holds a few of any size.

    `shrink_caches` also evicts each entry for whose key and value `is_obsolete` holds.
    """

    def __init__(
        self,
        max_bytes: int,
        get_file: Callable[[_Value], CacheFile],
        min_file_bytes: int = 0,
        is_obsolete: Callable[[str, _Value], bool] | None = None,
    ) -> None:
        def measure_size(value: _Value) -> int:
            size_bytes = max(os.path.getsize(get_file(value)), min_file_bytes)
            return min(size_bytes, max_bytes // _MIN_ENTRY_COUNT)

        super().__init__(max_bytes, getsizeof=measure_size)
        self._get_file = get_file
        self._is_obsolete = is_obsolete
        _caches[id(self)] = self

    def __setitem__(self, key: str, value: _Value) -> None:
        super().__setitem__(key, value)
        missing_bytes = TARGET_FREE_BYTES - shutil.disk_usage(self._get_file(value)).free
        if missing_bytes > 0:
            for cache in (self, *_caches.values()):
                missing_bytes -= cache._evict_files(missing_bytes)

    def list_items(self) -> list[tuple[str, _Value]]:
        """Return all entries, without counting that as their use."""
        return [(key, Cache.__getitem__(self, key)) for key in self]

    def _evict_obsolete_files(self) -> None:
        if self._is_obsolete is not None:
            for key, value in self.list_items():
                if self._is_obsolete(key, value):
                    del self[key]

    def _evict_files(self, missing_bytes: int, *, is_critical: bool = False) -> int:
        """Return the number of evicted bytes."""
        min_share, min_entry_count = (0.0, 0) if is_critical else (_MIN_SHARE, _MIN_ENTRY_COUNT)
        initial_bytes = self.currsize
        max_bytes = max(initial_bytes - missing_bytes, min_share * self.maxsize)
        while self.currsize > max_bytes and len(self) > min_entry_count:
            self.popitem()
        return int(initial_bytes - self.currsize)


# All caches of this process, by `id`, because a mapping is not hashable.
_caches = WeakValueDictionary[int, FileCache[Any]]()


async def shrink_caches(directory: CacheDirectory) -> None:
    """Evict obsolete files, and others if the disk is so full that no write of a cache succeeds."""
    for cache in list(_caches.values()):
        cache._evict_obsolete_files()
    free_bytes = await asyncio.to_thread(directory.measure_free_bytes)
    for target_bytes, is_critical in ((TARGET_FREE_BYTES, False), (CRITICAL_FREE_BYTES, True)):
        for cache in list(_caches.values()):
            free_bytes += cache._evict_files(target_bytes - free_bytes, is_critical=is_critical)
