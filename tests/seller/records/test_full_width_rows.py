"""A market whose transform drops columns also stores each record at its full width."""

from contextlib import closing

import numpy as np

from lattice_exchange.seller.records.changes.erasure import ErasureRequest, erase_records
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.source_file import SourceFile
from tests.seller.harness import (
    PROJECTED_SCHEMA,
    SCHEMA,
    add_new_records,
    create_state,
    sample_records,
)


def test_full_width_row_is_stored_and_erased_with_its_record(tmp_path):
    features, labels = sample_records(100, seed=1)
    expected_rows = PROJECTED_SCHEMA.transform.encode_full_width_rows(features)
    np.savez(tmp_path / "erased.npz", features=features[7:8], labels=labels[7:8])
    with closing(create_state(tmp_path / "data", PROJECTED_SCHEMA)) as state:
        add_new_records(state, 100, seed=1)

        erase_records(state, ErasureRequest(sources=[SourceFile(tmp_path / "erased.npz")]))

        expected_rows[7] = 0
        stored_rows = RecordStore(state, PROJECTED_SCHEMA).map_full_width_rows()
        np.testing.assert_array_equal(stored_rows, expected_rows)


def test_market_without_dropped_columns_stores_no_second_form(state):
    add_new_records(state, 100, seed=1)

    assert RecordStore(state, SCHEMA).map_full_width_rows().shape == (100, 0)
