"""Table arrangement keeps every distinct record and publishes only noisy counts."""

import numpy as np
import pytest

from lattice_exchange.audit.table import ERASED_LABEL, PADDING_INDEX, arrange_table
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from tests.audit.harness import RHO, arrange_honestly, create_random_bytes, generate_records

COUNT_MARGIN = 43


def test_table_holds_each_distinct_record_once_and_zero_padding():
    rows, labels = generate_records(600)
    table = arrange_honestly(np.tile(rows, (2, 1)), np.tile(labels, 2))

    is_record = table.source_indices != PADDING_INDEX
    record_indices = table.source_indices[is_record] % 600
    assert sorted(record_indices) == list(range(600))
    assert np.array_equal(table.rows[is_record], rows[record_indices])
    assert labels[record_indices].tolist() == [0] * 300 + [1] * 300
    assert not table.rows[~is_record].any()


def test_erased_rows_and_small_classes_are_left_out():
    rows, labels = generate_records(900, class_count=3)
    labels[:30] = ERASED_LABEL
    labels[60:][labels[60:] == 1] = 0

    table = arrange_honestly(rows, labels, class_count=4)

    assert table.class_ids == (0, 2)
    assert set(table.source_indices) == {PADDING_INDEX, *np.flatnonzero(np.isin(labels, (0, 2)))}


def test_count_noise_is_redrawn_until_it_is_within_the_margin():
    draws = iter([COUNT_MARGIN + 1, COUNT_MARGIN, -COUNT_MARGIN - 1, -COUNT_MARGIN])

    table = arrange_table(
        *generate_records(600),
        class_count=2,
        rho=RHO,
        random_bytes=create_random_bytes(0),
        sample_noise=lambda variance, count: np.array([next(draws)]),
    )

    assert table.tested_counts == (300, 300 - 2 * COUNT_MARGIN)
    assert (table.source_indices != PADDING_INDEX).sum() == 600


@pytest.mark.parametrize(
    ("rows", "labels", "expected_code"),
    [
        (np.ones((5_000, 8), np.int8), np.zeros(5_000, int), ErrorCode.EMPTY_DATASET),
        (np.ones((0, 8), np.int8), np.zeros(0, int), ErrorCode.EMPTY_DATASET),
        (np.full((1, 2), 90, np.int8), np.zeros(1, int), ErrorCode.INVALID_REQUEST),
        (np.ones((1, 2)), np.zeros(1, int), ErrorCode.INVALID_REQUEST),
        (np.ones((1, 2), np.int8), np.array([2]), ErrorCode.UNKNOWN_LABEL),
        (np.zeros((1, 257), np.int8), np.zeros(1, int), ErrorCode.LIMIT_EXCEEDED),
    ],
    ids=["repeated", "empty", "above-norm", "float", "label", "wide"],
)
def test_invalid_records_are_refused(rows, labels, expected_code):
    with pytest.raises(LatticeError) as raised:
        arrange_honestly(rows, labels, class_count=2)
    assert raised.value.code == expected_code
