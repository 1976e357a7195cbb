"""The disk space of cached tasks."""

import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.tasks.file_cache import TARGET_FREE_BYTES, FileCache
from lattice_exchange.exchange.workers.cache_files import CacheDirectory


def fill_cache(path, file_bytes, file_count):
    directory, cache = CacheDirectory(path), FileCache(1_000, lambda file: file)
    for index in range(file_count):
        file = directory.allocate_file("task")
        Path(file).write_bytes(bytes(file_bytes))
        cache[str(index)] = file
    return cache


@pytest.mark.parametrize(("file_bytes", "expected_file_count"), [(10, 20), (100, 10), (5_000, 4)])
def test_files_beyond_the_byte_limit_are_deleted(
    tmp_path, monkeypatch, file_bytes, expected_file_count
):
    monkeypatch.setattr(shutil, "disk_usage", lambda _path: SimpleNamespace(free=2**40))

    cache = fill_cache(tmp_path, file_bytes, 20)

    assert len(list(tmp_path.iterdir())) == expected_file_count
    assert "19" in cache


@pytest.mark.parametrize(("spare_bytes", "expected_file_count"), [(600, 60), (100, 25), (-500, 25)])
def test_cache_shrinks_to_a_quarter_before_the_disk_is_full(
    tmp_path, monkeypatch, spare_bytes, expected_file_count
):
    def measure_disk(_path):
        used_bytes = sum(path.stat().st_size for path in tmp_path.iterdir())
        return SimpleNamespace(free=TARGET_FREE_BYTES + spare_bytes - used_bytes)

    monkeypatch.setattr(shutil, "disk_usage", measure_disk)

    cache = fill_cache(tmp_path, 10, 200)

    assert len(list(tmp_path.iterdir())) == expected_file_count
    assert "199" in cache


def test_idle_cache_shrinks_when_another_fills_the_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _path: SimpleNamespace(free=2**40))
    idle_cache = fill_cache(tmp_path / "idle", 10, 100)
    monkeypatch.setattr(shutil, "disk_usage", lambda _path: SimpleNamespace(free=0))

    active_cache = fill_cache(tmp_path / "active", 10, 1)

    assert (len(idle_cache), len(active_cache)) == (25, 1)
    assert len(list((tmp_path / "idle").iterdir())) == 25
