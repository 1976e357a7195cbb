"""A cache of valuation results in memory that all workers of a node map.

It has no lock, so a worker that is killed or descheduled never blocks another. Concurrent writers
can overwrite each other, and a reader can copy an entry while it is replaced. Every read therefore
verifies a checksum on its own copy, and any damage is a cache miss.
"""

import hashlib
import mmap
import os
import struct
import tempfile
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from typing import BinaryIO, cast

from xxhash import xxh3_64_intdigest

from lattice_exchange.exchange.workers.aligned_pickles import (
    decode_content,
    encode_chunks,
)
from lattice_exchange.valuation.result_cache import CacheKey, SizedValueT, ValueT

# Arrays over the validation rows are large and cheap to recompute. They have their own ring buffer,
# so that they do not evict the small and expensive estimates.
MAX_SMALL_ENTRY_BYTES = 64 << 10
# A wide task writes 1 MB of retained entries, 6 of small and 48 of large ones.
_RETAINED_SIXTEENTHS, _SMALL_SIXTEENTHS = 2, 3
# Holds the arrays of a typical request, which reads each of them several times.
LOCAL_CACHE_BYTES = 20 << 20
_OBJECT_OVERHEAD_BYTES = 1_024
# The size of `SharedTables`, as a share of the size of the `SharedCache`.
TABLE_CACHE_SHARE = 0.25

_DIGEST_BYTES = 16
_HEADER = struct.Struct(f"<{_DIGEST_BYTES}sIQ")
_SLOT_BYTES = 8
_SLOTS_PER_BUCKET = 8
_TAG_BITS = 8
_TAG_MASK = 2**_TAG_BITS - 1
_CAPACITY_BYTES_PER_BUCKET = 4_096
_MAX_ENTRY_CAPACITY_DIVISOR = 8
# Allocates and maps all pages at start-up, so that a node's memory does not grow as the cache fills
# and no valuation waits for page faults.
_MAP_FLAGS = mmap.MAP_SHARED | getattr(mmap, "MAP_POPULATE", 0)


class RingBuffer:
    """A hash table of byte strings that overwrites its oldest entries.

    The memory holds the write position, buckets of entry positions, and the entries. Positions only
    grow, and are reduced modulo the capacity. An entry is its key's digest, size, hash and payload.
    Beside each position is the digest's last byte, so that a miss seldom reads an entry.
    """

    def __init__(self, memory: memoryview) -> None:
        self._bucket_count = len(memory) // _CAPACITY_BYTES_PER_BUCKET
        index_bytes = _SLOT_BYTES * (1 + self._bucket_count * _SLOTS_PER_BUCKET)
        self._slots = memory[:index_bytes].cast("Q")
        self._entries = memory[index_bytes:]
        self._capacity_bytes = len(self._entries)

    def read_entry(self, digest: bytes) -> memoryview | None:
        """Return the payload of `digest` or None. An entry halfway to eviction is written again."""
        first_slot, bucket = self._read_bucket(digest)
        for slot, tagged_position in enumerate(bucket, first_slot):
            if tagged_position & _TAG_MASK != digest[-1]:
                continue
            position = tagged_position >> _TAG_BITS
            offset = position % self._capacity_bytes
            if offset + _HEADER.size > self._capacity_bytes:
                continue
            stored_digest, size, checksum = _HEADER.unpack_from(self._entries, offset)
            if stored_digest != digest:
                continue
            payload = memoryview(bytearray(self._entries[offset + _HEADER.size :][:size]))
            if _compute_checksum(digest, payload) == checksum:
                if self._slots[0] - position > self._capacity_bytes // 2:
                    self._append_entry(slot, digest, payload)
                return payload
        return None

    def write_entry(self, digest: bytes, payload: bytes) -> bool:
        """Store `payload` in its bucket's oldest slot. Return False if it would evict too much."""
        if len(payload) > self._capacity_bytes // _MAX_ENTRY_CAPACITY_DIVISOR:
            return False
        first_slot, bucket = self._read_bucket(digest)
        self._append_entry(first_slot + bucket.index(min(bucket)), digest, payload)
        return True

    def _read_bucket(self, digest: bytes) -> tuple[int, list[int]]:
        first_slot = 1 + int.from_bytes(digest[:8]) % self._bucket_count * _SLOTS_PER_BUCKET
        return first_slot, self._slots[first_slot : first_slot + _SLOTS_PER_BUCKET].tolist()

    def _append_entry(self, slot: int, digest: bytes, payload: bytes | memoryview) -> None:
        size, position = _HEADER.size + len(payload), self._slots[0]
        if position % self._capacity_bytes + size > self._capacity_bytes:
            position += -position % self._capacity_bytes
        self._slots[0] = position + size
        offset = position % self._capacity_bytes
        checksum = _compute_checksum(digest, payload)
        _HEADER.pack_into(self._entries, offset, digest, len(payload), checksum)
        self._entries[offset + _HEADER.size : offset + size] = payload
        self._slots[slot] = position << _TAG_BITS | digest[-1]


class SharedCache:
    """Pickled values by key, in the zero-initialized memory of the file `descriptor`.

    The process also keeps up to `local_bytes` of recent values, which it need not copy again.
    """

    def __init__(self, descriptor: int, local_bytes: int = 0) -> None:
        memory = memoryview(mmap.mmap(descriptor, 0, _MAP_FLAGS))
        start = len(memory) // 16 * _RETAINED_SIXTEENTHS
        stop = start + len(memory) // 16 * _SMALL_SIXTEENTHS
        self._retained_entries, self._small_entries, self._large_entries = map(
            RingBuffer, (memory[:start], memory[start:stop], memory[stop:])
        )
        # A quote makes 200 lookups, for which `LRUCache` would take 2% of its time.
        self._local_entries: OrderedDict[CacheKey, tuple[object, int]] = OrderedDict()
        self._local_bytes, self._used_local_bytes = local_bytes, 0

    def get_or_compute(
        self, key: CacheKey, compute: Callable[[], ValueT], *, is_retained: bool = False
    ) -> ValueT:
        """Return the value of `key`, calling `compute` if no worker has stored it."""
        if (entry := self._local_entries.get(key)) is not None:
            self._local_entries.move_to_end(key)
            return cast(ValueT, entry[0])
        digest = hashlib.blake2b(repr(key).encode(), digest_size=_DIGEST_BYTES).digest()
        payload: bytes | memoryview | None
        entries = self._retained_entries if is_retained else self._small_entries
        payload = entries.read_entry(digest) or self._large_entries.read_entry(digest)
        if payload is None:
            value = compute()
            payload = b"".join(encode_chunks(value))
            is_large = not is_retained and len(payload) > MAX_SMALL_ENTRY_BYTES
            if is_large or not entries.write_entry(digest, payload):
                self._large_entries.write_entry(digest, payload)
        else:
            value = decode_content(memoryview(payload))
        self._store_locally(key, value, len(payload))
        return value

    def get_local_value(self, key: CacheKey, compute: Callable[[], SizedValueT]) -> SizedValueT:
        """Return the value of `key`, calling `compute` if this process has not kept it."""
        if (entry := self._local_entries.get(key)) is not None:
            self._local_entries.move_to_end(key)
            return cast(SizedValueT, entry[0])
        value = compute()
        self._store_locally(key, value, value.nbytes)
        return value

    def _store_locally(self, key: CacheKey, value: object, payload_bytes: int) -> None:
        if (size_bytes := payload_bytes + _OBJECT_OVERHEAD_BYTES) <= self._local_bytes:
            self._local_entries[key] = value, size_bytes
            self._used_local_bytes += size_bytes
            while self._used_local_bytes > self._local_bytes:
                self._used_local_bytes -= self._local_entries.popitem(last=False)[1][1]


class SharedTables:
    """Sellers' synthetic tables, which do not depend on a task, in the file `descriptor`."""

    def __init__(self, descriptor: int) -> None:
        self._entries = RingBuffer(memoryview(mmap.mmap(descriptor, 0, _MAP_FLAGS)))

    def get_or_compute(self, digest: bytes, compute: Callable[[], ValueT]) -> ValueT:
        """Implement `SharedLookup`."""
        if (payload := self._entries.read_entry(digest)) is not None:
            return cast(ValueT, decode_content(payload))
        value = compute()
        self._entries.write_entry(digest, b"".join(encode_chunks(value)))
        return value


@dataclass(frozen=True)
class TaskResultCache:
    """The `ResultCache` of the task that `namespace` identifies."""

    shared_cache: SharedCache
    namespace: str

    def get_or_compute(
        self, key: CacheKey, compute: Callable[[], ValueT], *, is_retained: bool = False
    ) -> ValueT:
        """Implement `ResultCache`."""
        return self.shared_cache.get_or_compute(
            (self.namespace, key), compute, is_retained=is_retained
        )

    def get_local_value(self, key: CacheKey, compute: Callable[[], SizedValueT]) -> SizedValueT:
        """Implement `ResultCache`."""
        return self.shared_cache.get_local_value((self.namespace, key), compute)


def create_cache_memory(size_bytes: int) -> BinaryIO:
    """Return an anonymous file for `SharedCache`. Its pages are allocated when it is mapped."""
    if hasattr(os, "memfd_create"):
        file = os.fdopen(os.memfd_create("lattice-results"), "r+b")
    else:
        file = tempfile.TemporaryFile()  # noqa: SIM115
    file.truncate(size_bytes)
    return file


def _compute_checksum(digest: bytes, payload: bytes | memoryview) -> int:
    """CRC-32 takes 20 times as long as XXH3."""
    return xxh3_64_intdigest(payload, seed=int.from_bytes(digest[8:]))
