"""A task's two tables are read consistently."""

import pandas as pd
import pytest

from lattice_exchange.datasets.uploads import read_task_datasets
from lattice_exchange.protocol.errors import LatticeError

FRAME = pd.DataFrame({"area": [1.0, 2.0], "hue": [3.0, 4.0], "label": [0, 1]})


@pytest.mark.parametrize(
    "validation", [FRAME[["label", "hue", "area"]], (FRAME[["hue", "area"]], FRAME["label"])]
)
def test_equal_columns_in_another_order_are_refused(validation):
    with pytest.raises(LatticeError, match="'area' in train and 'hue' in validation"):
        read_task_datasets(FRAME, validation)


@pytest.mark.parametrize("train", [FRAME, FRAME.assign(skin=[5, 6])])
def test_only_the_validation_set_needs_the_group_column(train):
    datasets = read_task_datasets(train, FRAME.assign(skin=[1, 2]), group_column="skin")

    assert [(dataset.width, dataset.groups) for dataset in datasets] == [(2, None), (2, ["1", "2"])]


def test_validation_set_without_the_group_column_is_refused():
    with pytest.raises(LatticeError, match="validation: found no group column named 'skin'"):
        read_task_datasets(FRAME, FRAME, group_column="skin")
