"""The disk space of cached tasks."""

from pathlib import Path

import pytest

from lattice_exchange.exchange.tasks.file_cache import create_file_cache
from lattice_exchange.exchange.workers.cache_files import CacheDirectory


@pytest.mark.parametrize(("file_bytes", "expected_file_count"), [(10, 20), (100, 10), (5_000, 4)])
def test_files_beyond_the_byte_limit_are_deleted(tmp_path, file_bytes, expected_file_count):
    directory, cache = CacheDirectory(tmp_path), create_file_cache(1_000, lambda file: file)

    for index in range(20):
        file = directory.allocate_file("task")
        Path(file).write_bytes(bytes(file_bytes))
        cache[str(index)] = file

    assert len(list(tmp_path.iterdir())) == expected_file_count
    assert "19" in cache
