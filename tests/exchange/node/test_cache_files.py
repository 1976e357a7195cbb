"""Cache files share arrays by mapping, and are deleted with their last reference."""

import pickle
import weakref
from pathlib import Path

import numpy as np
import pytest

from lattice_exchange.exchange.workers import cache_files
from lattice_exchange.exchange.workers.cache_files import (
    CacheDirectory,
    OnDemandObject,
    load_object,
    save_object,
    verify_mappings,
)


@pytest.fixture
def array_path(tmp_path, monkeypatch):
    """A file with one array, in a process that has no other mappings."""
    for name in ("_mappings", "_used_mappings"):
        monkeypatch.setattr(cache_files, name, weakref.WeakSet())
    save_object(np.ones(1_000), tmp_path / "array")
    return tmp_path / "array"


def damage_file(path, monkeypatch):
    """Overwrite the first bytes, as if they had been read from a faulty disk."""
    with path.open("r+b") as file:
        file.write(bytes(8))
    disk_read_count = cache_files._count_disk_reads() + 1
    monkeypatch.setattr(cache_files, "_count_disk_reads", lambda: disk_read_count)


def test_arrays_of_every_layout_round_trip_and_contiguous_ones_are_mapped(tmp_path):
    matrix = np.arange(15, dtype=np.float32).reshape(3, 5)
    arrays = [np.int8([1]), matrix, matrix.T, matrix[:, ::2], np.zeros((0, 4))]

    save_object({"arrays": arrays}, tmp_path / "file")
    loaded = load_object(tmp_path / "file")["arrays"]

    for actual, expected in zip(loaded, arrays, strict=True):
        np.testing.assert_array_equal(actual, expected, strict=True)
    assert not loaded[1].flags.writeable
    assert loaded[1].ctypes.data % 64 == 0


def test_file_outlives_a_workers_copy_but_not_the_nodes_reference(tmp_path):
    file = CacheDirectory(tmp_path / "cache").allocate_file("profile")
    path = Path(file)
    save_object(1, pickle.loads(pickle.dumps(file)))
    assert load_object(path) == 1

    del file

    assert not path.exists()


def test_files_of_an_earlier_process_are_removed(tmp_path):
    (tmp_path / "stale").write_bytes(b"")

    CacheDirectory(tmp_path)

    assert list(tmp_path.iterdir()) == []


def test_on_demand_object_is_verified_by_the_next_job_that_uses_it(array_path, monkeypatch):
    value = OnDemandObject(array_path)
    assert verify_mappings()
    damage_file(array_path, monkeypatch)
    assert verify_mappings()

    with pytest.raises(OSError, match="damaged"):
        value.get_value()

    assert not verify_mappings()
    assert not array_path.exists()


def test_damage_after_the_use_of_an_on_demand_object_fails_that_job(array_path, monkeypatch):
    value = OnDemandObject(array_path)
    assert verify_mappings()
    assert value.get_value().sum() == 1_000

    damage_file(array_path, monkeypatch)

    assert not verify_mappings()


def test_value_that_outlives_its_on_demand_object_is_verified_by_every_job(array_path, monkeypatch):
    array = OnDemandObject(array_path).get_value()
    assert verify_mappings()

    damage_file(array_path, monkeypatch)

    assert (array[0], verify_mappings()) == (0, False)
