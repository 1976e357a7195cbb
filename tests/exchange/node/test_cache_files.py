"""Cache files share arrays by mapping, and are deleted with their last reference."""

import pickle
from pathlib import Path

import numpy as np

from lattice_exchange.exchange.workers.cache_files import CacheDirectory, load_object, save_object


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
