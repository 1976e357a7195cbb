"""The eviction policy of a node's cache of profiles."""

import os
from collections import OrderedDict
from collections.abc import KeysView, Set

from lattice_exchange.exchange.workers.cache_files import CacheFile


class RetainedFiles:
    """Keeps the most recently used files, also across restarts, within `capacity_bytes`.

    An evicted file is deleted once no job references it.

    Attributes:
        pinned_keys: Those that are evicted only after all others.
    """

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.size_bytes = 0
        self.pinned_keys: Set[str] = frozenset()
        self._entries: OrderedDict[str, tuple[CacheFile, int]] = OrderedDict()

    def list_keys(self) -> KeysView[str]:
        """Return a view of the retained files' keys."""
        return self._entries.keys()

    def mark_used(self, key: str) -> None:
        """Make the file of `key`, if it is retained, the last to be evicted."""
        if key in self._entries:
            self._entries.move_to_end(key)

    def add_file(self, key: str, file: CacheFile) -> None:
        """Retain `file`, and evict others until all fit. Raise `OSError` if it is missing."""
        size_bytes = os.path.getsize(file)
        self.remove_file(key)
        self._entries[key] = file, size_bytes
        self.size_bytes += size_bytes
        file.set_retained(True)
        while self.size_bytes > self.capacity_bytes:
            self.remove_file(self._select_victim())

    def remove_file(self, key: str) -> None:
        """Evict the file of `key`, if it is retained."""
        if (entry := self._entries.pop(key, None)) is not None:
            entry[0].set_retained(False)
            self.size_bytes -= entry[1]

    def _select_victim(self) -> str:
        """Pinned files move to the end, so that the next call does not visit them again."""
        for _ in range(len(self._entries)):
            if (key := next(iter(self._entries))) not in self.pinned_keys:
                break
            self._entries.move_to_end(key)
        return key
