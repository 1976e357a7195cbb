"""The lock-free cache that a node's workers share."""

import hashlib
import multiprocessing
import os
import random

import numpy as np
import pytest

from lattice_exchange.exchange.workers.shared_cache import (
    MAX_SMALL_ENTRY_BYTES,
    RingBuffer,
    SharedCache,
    SharedTables,
    TaskResultCache,
    create_cache_memory,
)


@pytest.fixture
def descriptor():
    with create_cache_memory(2**22) as memory:
        yield memory.fileno()


def build_digest(index):
    return hashlib.sha256(str(index).encode()).digest()[:16]


def build_value(index):
    return build_digest(index) * (1 + index % 700)


def fail_on_computation():
    raise AssertionError("the value was not cached")


def test_second_mapping_reads_the_value_and_tasks_do_not_share_keys(descriptor):
    writer, reader = SharedCache(descriptor), SharedCache(descriptor)
    TaskResultCache(writer, "first").get_or_compute(("gain", 1), lambda: 2.5)

    assert TaskResultCache(reader, "first").get_or_compute(("gain", 1), fail_on_computation) == 2.5
    assert TaskResultCache(reader, "second").get_or_compute(("gain", 1), lambda: 7.0) == 7.0


@pytest.mark.parametrize(
    "array",
    [
        np.arange(6, dtype=np.float32).reshape(2, 3),
        np.arange(6.0).reshape(2, 3).T,
        np.arange(6)[::2],
        np.array([True, False]),
        np.array(2.5),
        np.empty((0, 8), np.float16),
        np.array(["a", "bc"]),
    ],
)
def test_second_mapping_reads_an_equal_array(descriptor, array):
    SharedCache(descriptor).get_or_compute(("key",), lambda: array)

    copy = SharedCache(descriptor).get_or_compute(("key",), fail_on_computation)

    np.testing.assert_array_equal(copy, array, strict=True)


def test_process_keeps_recent_values_within_its_limit(descriptor):
    cache = SharedCache(descriptor, local_bytes=50_000)
    values = [cache.get_or_compute((index,), lambda: bytearray(20_000)) for index in range(3)]

    copies = [cache.get_or_compute((index,), fail_on_computation) for index in (2, 1, 0)][::-1]

    assert copies == values
    assert [copy is value for copy, value in zip(copies, values, strict=True)] == [
        False,
        True,
        True,
    ]


def test_all_memory_is_allocated_before_the_first_entry(descriptor):
    SharedCache(descriptor)

    assert os.fstat(descriptor).st_blocks * 512 == os.fstat(descriptor).st_size


def test_large_values_do_not_evict_small_ones(descriptor):
    cache = SharedCache(descriptor)
    cache.get_or_compute(("small",), lambda: 1)
    for index in range(200):
        cache.get_or_compute(("large", index), lambda: bytes(MAX_SMALL_ENTRY_BYTES))

    assert cache.get_or_compute(("small",), fail_on_computation) == 1
    assert len(cache.get_or_compute(("large", 199), fail_on_computation)) == MAX_SMALL_ENTRY_BYTES
    assert cache.get_or_compute(("large", 0), lambda: "evicted") == "evicted"


def test_other_values_do_not_evict_retained_ones(descriptor):
    cache, sizes = SharedCache(descriptor), (100, 30_000, 2 * MAX_SMALL_ENTRY_BYTES)
    cache.get_or_compute(("retained",), lambda: 1, is_retained=True)
    cache.get_or_compute(("ordinary",), lambda: 1)
    for index in range(300):
        cache.get_or_compute((index,), lambda index=index: bytes(sizes[index % 3]))

    assert cache.get_or_compute(("retained",), fail_on_computation, is_retained=True) == 1
    assert cache.get_or_compute(("ordinary",), lambda: "evicted") == "evicted"


def test_retained_value_beyond_its_buffer_is_stored_with_the_large_ones(descriptor):
    cache = SharedCache(descriptor)
    cache.get_or_compute(("key",), lambda: bytes(2**18), is_retained=True)

    assert len(cache.get_or_compute(("key",), fail_on_computation, is_retained=True)) == 2**18


def test_value_larger_than_the_memory_is_returned_and_not_stored(descriptor):
    cache = SharedCache(descriptor)

    assert len(cache.get_or_compute(("key",), lambda: bytes(2**23))) == 2**23
    assert cache.get_or_compute(("key",), lambda: "recomputed") == "recomputed"


def test_entry_that_is_read_survives_several_wraparounds():
    buffer = RingBuffer(memoryview(bytearray(2**18)))
    buffer.write_entry(build_digest(0), b"frequent")
    buffer.write_entry(build_digest(1), b"unused")
    for index in range(2, 500):
        buffer.write_entry(build_digest(index), bytes(4_000))
        assert buffer.read_entry(build_digest(0)) == b"frequent"

    assert buffer.read_entry(build_digest(1)) is None


def test_damaged_entry_is_a_miss():
    memory = bytearray(2**16)
    buffer = RingBuffer(memoryview(memory))
    buffer.write_entry(build_digest(0), b"original payload")

    memory[memory.index(b"payload")] ^= 1

    assert buffer.read_entry(build_digest(0)) is None


def check_random_keys(descriptor, seed):
    """Exit with status 0 if every value is right, and both hits and evictions occurred."""
    cache, generator, computed_indices = SharedCache(descriptor), random.Random(seed), []
    for _ in range(20_000):
        index = generator.randrange(400)

        def compute_value(index=index):
            computed_indices.append(index)
            return build_value(index)

        if cache.get_or_compute((index,), compute_value) != build_value(index):
            os._exit(1)
    os._exit(0 if 400 < len(computed_indices) < 20_000 else 2)


def test_concurrent_writers_never_cause_a_wrong_value(descriptor):
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=check_random_keys, args=(descriptor, seed)) for seed in range(4)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()

    assert [process.exitcode for process in processes] == [0] * 4


def test_second_worker_reads_a_table_without_drawing_it(descriptor):
    table = np.arange(100_000).astype(np.int8)
    SharedTables(descriptor).get_or_compute(build_digest(0), lambda: table)

    actual = SharedTables(descriptor).get_or_compute(build_digest(0), fail_on_computation)

    np.testing.assert_array_equal(actual, table, strict=True)
