"""Every mark of a missing value is refused with its row, or becomes the missing group."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from lattice_exchange.datasets.labels import require_no_placeholder_class
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.errors import LatticeError

FEATURES, LABELS = np.arange(6.0).reshape(3, 2), [0, 1, 0]
MASKED_FEATURES = np.ma.masked_equal(FEATURES, 3)
# The second value of each is missing.
CATEGORIES = {
    "masked integers": np.ma.masked_equal([0, 1, 0], 1),
    "masked text": np.ma.array(["a", "b", "a"], mask=[0, 1, 0]),
    "masked constant": [0, np.ma.masked, 1],
    "masked object": np.array(["a", np.ma.masked, "b"], dtype=object),
    "None": ["a", None, "b"],
    "NaN among text": ["a", np.nan, "b"],
    "Decimal": [Decimal(0), Decimal("NaN"), Decimal(1)],
    "pd.NA": ["a", pd.NA, "b"],
    "pd.NaT": ["a", pd.NaT, "b"],
    "datetime64": np.array(["2020", "NaT", "2021"], "datetime64[D]"),
    "StringDType": np.array(["a", "x", "b"], np.dtypes.StringDType(na_object="x")),
    "Arrow": pa.array([0, None, 1]),
    **{name: pd.Series([0, None, 1], dtype=name) for name in ("Int64", "boolean", "category")},
    **{name: pd.Series(["a", None, "b"], dtype=name) for name in ("string", "str")},
    **{f"text {text}": ["a", text, "b"] for text in (" ", "N/A", "Null", "NAN", "?", "#NAME?")},
}


@pytest.mark.parametrize("name", CATEGORIES)
def test_missing_label_or_patient_is_refused_and_a_missing_group_is_named(name):
    values = CATEGORIES[name]

    with pytest.raises(LatticeError, match="data row 2 has no label"):
        read_table((FEATURES, values))
    with pytest.raises(LatticeError, match="data row 2 has no patient"):
        read_table({"features": FEATURES, "labels": LABELS, "patients": values})
    assert read_table((FEATURES, LABELS, values)).groups[1] == "(missing)"


@pytest.mark.parametrize(
    "source",
    [
        (MASKED_FEATURES, LABELS),
        (MASKED_FEATURES.astype(int), LABELS),
        (list(MASKED_FEATURES), LABELS),
        (MASKED_FEATURES.tolist(), LABELS),
        {"features": MASKED_FEATURES, "labels": LABELS},
        pd.DataFrame({"embedding": list(MASKED_FEATURES), "label": LABELS}),
        pa.table({"embedding": MASKED_FEATURES.tolist(), "label": LABELS}),
    ],
)
def test_masked_feature_is_refused(source):
    with pytest.raises(LatticeError, match="feature 2 of data row 2 is empty"):
        read_table(source)


@pytest.mark.parametrize("value", [pd.NA, pd.NaT, np.datetime64("NaT"), "n/a"])
def test_missing_feature_of_an_object_array_is_refused(value):
    with pytest.raises(LatticeError, match="feature 2 of data row 1 is missing"):
        read_table((np.array([[0.5, value]], dtype=object), [0]))


def test_masked_array_without_masked_entries_is_read():
    table = read_table((np.ma.array(FEATURES), np.ma.array(LABELS)))

    assert (table.features.tolist(), table.labels.tolist()) == (FEATURES.tolist(), LABELS)


@pytest.mark.parametrize(
    "dtype", [float, object, "Int64", "Float32", "boolean", "category", "Sparse[float]"]
)
def test_missing_feature_of_a_frame_names_its_column(dtype):
    frame = pd.DataFrame({"f1": pd.Series([0, None, 1], dtype=dtype), "f0": FEATURES[:, 0]})

    for source in (frame.assign(label=LABELS), (frame, LABELS)):
        with pytest.raises(LatticeError, match=r"data row 2 .*column 'f1'.*`excluded_columns`"):
            read_table(source)


@pytest.mark.parametrize("names", [("a", "None"), ("a", "Unknown"), ("a", "-"), ("0", "1", "-1")])
def test_inferred_class_that_may_mark_missing_labels_must_be_listed(names):
    with pytest.raises(LatticeError, match=f"'{names[-1]}' may mark rows without a class"):
        require_no_placeholder_class(names)


@pytest.mark.parametrize("names", [("-1", "1"), ("+", "-"), ("-2", "-1", "0", "1")])
def test_signed_classes_are_no_placeholders(names):
    assert require_no_placeholder_class(names) is None
