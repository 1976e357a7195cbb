"""Memoization of the intermediate results that one task's valuations share."""

import pickle
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol, TypeVar, cast

from cachetools import LRUCache


class SizedValue(Protocol):
    """An array, or a value that mostly consists of arrays."""

    @property
    def nbytes(self) -> int:
        """The size of the arrays."""


ValueT = TypeVar("ValueT")
SizedValueT = TypeVar("SizedValueT", bound=SizedValue)
CacheKey = tuple[object, ...]

_DEFAULT_CAPACITY_BYTES = 64 << 20


class ResultCache(Protocol):
    """The cached results of one task. Any entry may be evicted at any time."""

    def get_or_compute(
        self, key: CacheKey, compute: Callable[[], ValueT], *, is_retained: bool = False
    ) -> ValueT:
        """Return the value of `key`, calling `compute` if it is absent.

        Args:
            key: Strings, numbers and tuples of them, whose `repr` determines the value.
            compute: Deterministic. Its result is picklable, and the caller does not modify it.
            is_retained: Set it for the few results that most requests of a task read, however
                seldom they come. The results of single mixes and sellers then do not evict them.
        """

    def get_local_value(self, key: CacheKey, compute: Callable[[], SizedValueT]) -> SizedValueT:
        """Like `get_or_compute`, for a value that other processes would seldom read."""


class LocalResultCache:
    """A least-recently-used `ResultCache` in the memory of this process."""

    def __init__(self, capacity_bytes: int = _DEFAULT_CAPACITY_BYTES) -> None:
        self._entries: LRUCache[CacheKey, object] = LRUCache(capacity_bytes, _measure_pickle_bytes)

    def get_or_compute(
        self, key: CacheKey, compute: Callable[[], ValueT], *, is_retained: bool = False
    ) -> ValueT:
        """Implement `ResultCache`, with one order of eviction. A size is that of the pickle."""
        del is_retained
        if key in self._entries:
            return cast(ValueT, self._entries[key])
        value = compute()
        with suppress(ValueError):  # It exceeds the capacity.
            self._entries[key] = value
        return value

    def get_local_value(self, key: CacheKey, compute: Callable[[], SizedValueT]) -> SizedValueT:
        """Implement `ResultCache`."""
        return self.get_or_compute(key, compute)


@dataclass(frozen=True)
class PrefixedCache:
    """The entries of `cache` whose keys start with `prefix`."""

    cache: ResultCache
    prefix: str

    def get_or_compute(
        self, key: CacheKey, compute: Callable[[], ValueT], *, is_retained: bool = False
    ) -> ValueT:
        """Implement `ResultCache`."""
        return self.cache.get_or_compute((self.prefix, key), compute, is_retained=is_retained)

    def get_local_value(self, key: CacheKey, compute: Callable[[], SizedValueT]) -> SizedValueT:
        """Implement `ResultCache`."""
        return self.cache.get_local_value((self.prefix, key), compute)


def _measure_pickle_bytes(value: object) -> int:
    return len(pickle.dumps(value, protocol=pickle.HIGHEST_PROTOCOL))
