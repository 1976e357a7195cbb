"""Columns are sorted only by a number that is the whole number in their names."""

import pandas as pd
import pytest

from lattice_exchange.datasets.feature_order import align_features
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.errors import LatticeError


def read_columns(names, order):
    return read_table(pd.DataFrame({names[i]: [float(i)] for i in order}).assign(label=0))


@pytest.mark.parametrize(
    "text",
    [
        "band_0.1 band_0.11 band_0.2",
        "band_0_1 band_0_11 band_0_2",
        "1,25nm 1,5nm 1,75nm",
        "offset_-64 offset_-2 offset_-1",
        "-3 -2 -1",
        "p1e-3 p1e-2 p1e-1",
    ],
)
def test_fractional_and_negative_columns_are_matched_by_name(text):
    names = text.split()
    reference, shuffled = read_columns(names, [0, 1, 2]), read_columns(names, [2, 0, 1])

    assert reference.features.tolist() == [[0, 1, 2]]
    assert align_features(shuffled, 3, reference.feature_names).features.tolist() == [[0, 1, 2]]
    with pytest.raises(LatticeError, match="cannot be checked"):
        align_features(shuffled, 3, ())


@pytest.mark.parametrize(
    "text", ["f-1 f-2 f-11", "X.1 X.2 X.11", "fc1.2 fc1.10 fc1.11", "b_0.05 b_0.15 b_0.25"]
)
def test_indices_after_punctuation_are_sorted(text):
    table = read_columns(text.split(), [2, 0, 1])

    assert (table.features.tolist(), table.feature_names) == ([[0, 1, 2]], ())
