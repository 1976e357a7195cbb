"""Memoization of the intermediate results that one task's valuations share."""

import pickle
from collections import OrderedDict
from collections.abc import Callable
from typing import Protocol, TypeVar, cast

ValueT = TypeVar("ValueT")
CacheKey = tuple[object, ...]

_DEFAULT_CAPACITY_BYTES = 64 << 20


class ResultCache(Protocol):
    """The cached results of one task. Any entry may be evicted at any time."""

    def get_or_compute(self, key: CacheKey, compute: Callable[[], ValueT]) -> ValueT:
        """Return the value of `key`, calling `compute` if it is absent.

        Args:
            key: Strings, numbers and tuples of them, whose `repr` determines the value.
            compute: Deterministic. Its result is picklable, and the caller does not modify it.
        """


class LocalResultCache:
    """A least-recently-used `ResultCache` in the memory of this process."""

    def __init__(self, capacity_bytes: int = _DEFAULT_CAPACITY_BYTES) -> None:
        self._free_bytes = capacity_bytes
        self._entries: OrderedDict[CacheKey, tuple[object, int]] = OrderedDict()

    def get_or_compute(self, key: CacheKey, compute: Callable[[], ValueT]) -> ValueT:
        """Implement `ResultCache`. An entry's size is that of its pickle."""
        if key in self._entries:
            self._entries.move_to_end(key)
            return cast(ValueT, self._entries[key][0])
        value = compute()
        size_bytes = len(pickle.dumps(value, protocol=pickle.HIGHEST_PROTOCOL))
        self._entries[key] = value, size_bytes
        self._free_bytes -= size_bytes
        while self._free_bytes < 0:
            self._free_bytes += self._entries.popitem(last=False)[1][1]
        return value
