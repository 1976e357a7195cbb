"""No numeric column, and no argument that names a column, is ignored silently."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.sources import csv_files
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.datasets.uploads import read_task_datasets
from lattice_exchange.protocol.api import SchemaInfo
from lattice_exchange.protocol.errors import LatticeError

FEATURES, LABELS = np.array([[0.5, 1.25], [2.5, -3.75]], np.float32), [0, 1]
FRAME = pd.DataFrame(FEATURES).add_prefix("f").assign(label=LABELS)


def read_task(train, validation, width=2, **options):
    schema = SchemaInfo("hash", "encoder", "1", ["0", "1"], width, 1, [])
    return read_task_datasets(train, validation, lambda: schema, **options)


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("12,594.5", {}),
        ("12'594.5", {}),
        ("12.594,5", {"sep": ";", "decimal": ","}),
        ("12\N{NO-BREAK SPACE}594,5", {"sep": ";", "decimal": ","}),
    ],
)
def test_unambiguous_thousands_separators_are_read(tmp_path, text, options):
    FRAME.assign(f2=text).to_csv(path := tmp_path / "table.csv", index=False, **options)

    assert read_table(path).features.tolist() == [[0.5, 1.25, 12594.5], [2.5, -3.75, 12594.5]]


@pytest.mark.parametrize(
    "value",
    [
        *("1,234,567", "2 594", "$5.20", "5,20 €", "12%", "(3.5)", "<0.1", "3.5 mm", "'0.5"),
        *("1.5D+00", "True", "(1, 2)", "tensor(0.5)", {"x": 1.0}, [[1, 2], [3, 4]]),
        pd.Timedelta(days=1),
    ],
)
def test_column_that_looks_numeric_is_refused_unless_the_width_matches_without_it(value):
    frame = FRAME.assign(f2=[value, value])

    with pytest.raises(LatticeError, match=r"column 'f2' .*`excluded_columns`"):
        read_table(frame)
    with pytest.raises(LatticeError, match=r"expected 3 features, got 2.*column 'f2'"):
        read_table(frame, expected_width=3)
    with pytest.raises(LatticeError, match=r"train: expected 3 features, got 2.*column 'f2'"):
        read_task(frame, frame, width=3)
    assert read_table(frame, expected_width=2).features.shape == (2, 2)
    assert read_table(frame, columns=ColumnNames(excluded=("f2",))).features.shape == (2, 2)


def test_column_that_is_empty_in_the_first_block_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(csv_files, "MAX_BLOCK_ROW_COUNT", 1)
    FRAME.assign(f2=[None, 0.5]).to_csv(path := tmp_path / "table.csv")

    with pytest.raises(LatticeError, match="column 'f2' is empty in data row 1"):
        read_table(path)


@pytest.mark.parametrize("dtype", ["U8", "S8", "c8"])
def test_structured_field_of_another_dtype_is_refused(tmp_path, dtype):
    rows = np.array([(0.5, 1.5, 0)], [("f0", "f4"), ("f1", dtype), ("label", "i4")])
    np.save(path := tmp_path / "table.npy", rows)

    with pytest.raises(LatticeError, match="field 'f1' has numbers"):
        read_table(path)


def test_short_vector_does_not_displace_the_features():
    with pytest.raises(LatticeError, match="column 'size' has vectors, so 3 other numeric"):
        read_table(FRAME.assign(f2=0.5, size=[[224, 224]] * 2))


def test_ignored_columns_are_logged_where_no_schema_checks_the_width(caplog):
    frame = FRAME.assign(cluster_id=[4, 5], site=[1, 2], empty=None, age=61)

    read_table(frame, columns=ColumnNames(excluded=("age",)))

    assert caplog.messages == [
        "these columns are not read as features: 'cluster_id', 'site', 'empty'"
    ]


@pytest.mark.parametrize(
    "format_cell",
    [
        lambda row: str(list(row)),
        lambda row: str([row.tolist()]),
        lambda row: "{" + ",".join(map(str, row)) + "}",
    ],
    ids=["NumPy scalars", "batch dimension", "PostgreSQL"],
)
def test_vector_text_is_read(tmp_path, format_cell):
    frame = pd.DataFrame({"vector": map(format_cell, FEATURES), "label": LABELS, "age": 61})
    frame.to_csv(path := tmp_path / "table.csv", index=False)

    assert read_table(path).features.tolist() == FEATURES.tolist()


def test_vector_with_a_batch_dimension_keeps_every_digit():
    features = FEATURES[:, None] / 777

    for table in (
        pd.DataFrame({"vector": list(features), "label": LABELS}),
        pa.table({"vector": features.tolist(), "label": LABELS}),
    ):
        assert read_table(table).features.tolist() == features[:, 0].tolist()


@pytest.mark.parametrize("cell", ["[0.5 ... 1.5]", "tensor([0.5, 1.5])", "0.5;1.5", "[nan, 1]"])
def test_unreadable_vector_column_is_named(tmp_path, cell):
    frame = pd.DataFrame({"vector": cell, "label": ["nevus", "melanoma"]})
    frame.to_csv(path := tmp_path / "table.csv", index=False)

    for source in (frame, path):
        with pytest.raises(LatticeError, match="'vector'"):
            read_table(source)


def test_invalid_vector_cell_is_named_with_its_row():
    frame = pd.DataFrame({"vector": ["[1, 2]", "[1, 2]", "[1, ...]", "[1, 2]"], "label": 0})

    with pytest.raises(LatticeError, match="column 'vector' of data row 3"):
        read_table(frame)


def test_feature_names_of_an_archive_order_and_exclude_its_columns(tmp_path):
    features = np.column_stack([FEATURES[:, ::-1], [61, 47]])
    np.savez(
        path := tmp_path / "table.npz", X=features, y=LABELS, feature_names=["f1", "f0", "age"]
    )

    table = read_table(path, columns=ColumnNames(excluded=("age",)))

    assert table.features.tolist() == FEATURES.tolist()


def test_mask_array_is_refused():
    with pytest.raises(LatticeError, match="'mask' may mark missing values"):
        read_table({"data": FEATURES, "mask": FEATURES > 2, "labels": LABELS})


@pytest.fixture(params=["arrays", "frame", "mapping", "npz", "npy", "csv", "parquet"])
def source(request, tmp_path):
    mapping = {"features": FEATURES, "labels": LABELS}
    np.savez(tmp_path / "table.npz", **mapping)
    np.save(tmp_path / "table.npy", FRAME.to_numpy())
    FRAME.to_csv(tmp_path / "table.csv")
    FRAME.to_parquet(tmp_path / "table.parquet")
    sources = {"arrays": (FEATURES, LABELS), "frame": FRAME, "mapping": mapping}
    return sources.get(request.param, tmp_path / f"table.{request.param}")


@pytest.mark.parametrize("parameter", ["label_column", "group_column", "excluded_columns"])
def test_column_argument_that_matches_nothing_is_refused(source, parameter):
    with pytest.raises(LatticeError, match=f"`{parameter}`"):
        read_task(source, source, **{parameter: "absent"})


def test_column_argument_may_apply_to_only_one_table():
    frame = FRAME.rename(columns={"label": "finding"}).assign(age=61)

    train, validation, _ = read_task(
        (FEATURES, LABELS), frame, label_column="finding", excluded_columns=["age"]
    )

    assert train == validation


def test_group_column_of_a_frame_with_separate_labels_is_read():
    source = FRAME.drop(columns="label").assign(skin=["II", "V"]), LABELS

    train, validation, _ = read_task(source, source, group_column="skin")

    assert (train.width, validation.width, validation.groups) == (2, 2, ["II", "V"])


def test_groups_of_only_the_training_set_are_refused():
    with pytest.raises(LatticeError, match="train has a third array of groups"):
        read_task((FEATURES, LABELS, ["II", "V"]), (FEATURES, LABELS))
