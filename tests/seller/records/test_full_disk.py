"""A write that fails near the end of a file commits nothing."""

import resource
from contextlib import contextmanager

import numpy as np
import pytest

from lattice_exchange.seller.records.record_store import RecordStore
from tests.seller.harness import SCHEMA, add_selection, erase_selection


@contextmanager
def limit_file_size(size_bytes):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_index_that_lacks_space_for_its_last_byte_is_an_error(state):
    add_selection(state, np.arange(100))
    store = RecordStore(state, SCHEMA)
    index = store.map_index()
    size_bytes = max(path.stat().st_size for path in store.directory.glob("index-*/*"))

    with pytest.raises(OSError, match="too large"), limit_file_size(size_bytes - 1):
        store.write_index(index)

    assert erase_selection(state, [7]).remaining_count == 99
