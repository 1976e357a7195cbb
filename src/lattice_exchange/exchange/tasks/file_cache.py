"""A bound on the disk space of a node's tasks, whose files range from 1 MB to hundreds."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from cachetools import LRUCache

from lattice_exchange.exchange.workers.cache_files import CacheFile

_Value = TypeVar("_Value")
_MIN_ENTRY_COUNT = 4


def create_file_cache(
    max_bytes: int, get_file: Callable[[_Value], CacheFile], min_file_bytes: int = 0
) -> LRUCache[str, _Value]:
    """Return a cache whose files total `max_bytes`, but which holds a few of any size."""

    def measure_size(value: _Value) -> int:
        size_bytes = max(Path(get_file(value)).stat().st_size, min_file_bytes)
        return min(size_bytes, max_bytes // _MIN_ENTRY_COUNT)

    return LRUCache(max_bytes, getsizeof=measure_size)
