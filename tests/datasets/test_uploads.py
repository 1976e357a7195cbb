"""A task's two tables are read consistently with each other and with the schema."""

import json
from decimal import Decimal
from types import SimpleNamespace

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.datasets.uploads import read_reference_dataset, read_task_datasets
from lattice_exchange.exchange.market.schemas import describe_schema, fit_schema
from lattice_exchange.protocol.api import SchemaInfo, decode_features
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import LatticeError

FEATURES = np.arange(6.0).reshape(2, 3)
FRAME = pd.DataFrame(FEATURES, columns=["area", "hue", "Edge length"]).assign(label=[0, 1])
ROTATED_FRAME = FRAME[["label", "hue", "Edge length", "area"]]


def read_datasets(train, validation, reference=FRAME, **options):
    dataset, feature_names = read_reference_dataset(reference)
    schema = SchemaInfo("hash", "encoder", "1", ["0", "1"], dataset.width, 1, feature_names)
    return read_task_datasets(train, validation, lambda: schema, **options)[:2]


def save_structured_array(frame, path):
    with path.open("wb") as file:
        np.save(file, frame.to_records(index=False))


@pytest.mark.parametrize(
    "source",
    [
        ROTATED_FRAME,
        ROTATED_FRAME.rename(columns={"Edge length": "edge_length"}),
        (ROTATED_FRAME.drop(columns="label"), FRAME["label"]),
        read_table(ROTATED_FRAME),
    ],
)
def test_columns_in_another_order_than_the_reference_sets_are_aligned(source):
    assert read_datasets(source, source) == read_datasets(FRAME, (FEATURES, [0, 1]))


@pytest.mark.parametrize(
    "save_frame", [pd.DataFrame.to_csv, pd.DataFrame.to_parquet, save_structured_array]
)
def test_columns_of_a_file_are_aligned(save_frame, tmp_path):
    save_frame(ROTATED_FRAME, tmp_path / "table")

    _, validation = read_datasets(FRAME, tmp_path / "table")

    np.testing.assert_array_equal(decode_features(validation, "validation"), FEATURES)


def test_vector_columns_are_aligned():
    frame = pd.DataFrame({"mean": list(FEATURES[:, :2]), "max": list(FEATURES[:, 2:]), "y": [0, 1]})

    train, _ = read_datasets(frame[["max", "mean", "y"]], frame, reference=frame)

    np.testing.assert_array_equal(decode_features(train, "train"), FEATURES)


@pytest.mark.parametrize("template", ["f{}", "resnet50_{}", "vit16_{}_mean", "{}"])
def test_numbered_columns_that_are_sorted_as_text_need_no_names_in_the_schema(template):
    features = np.arange(24.0).reshape(2, 12)
    frame = pd.DataFrame(features).rename(columns=template.format).assign(label=[0, 1])

    train, _ = read_datasets(frame.sort_index(axis=1), frame, reference=(features, [0, 1]))

    np.testing.assert_array_equal(decode_features(train, "train"), features)


@pytest.mark.parametrize(
    ("reference", "names", "expected_message"),
    [
        ((FEATURES, [0, 1]), ["hue", "area", "size"], "the schema names no features"),
        ((FEATURES, [0, 1]), ["age", "f0", "f1"], "the schema names no features"),
        (FRAME, ["hue", "area", "age"], "found no column for the schema's feature 'Edge length'"),
        (FRAME, ["hue", "Hue", "area"], "feature columns 'hue' and 'Hue' have the same name"),
    ],
)
def test_columns_of_unknown_order_are_refused(reference, names, expected_message):
    frame = pd.DataFrame(FEATURES, columns=names).assign(label=[0, 1])

    with pytest.raises(LatticeError, match=f"invalid_file: train: {expected_message}"):
        read_datasets(frame, frame, reference)


def test_published_schema_and_its_hash_have_the_names_of_the_reference_set():
    frame = pd.DataFrame(np.random.default_rng(0).normal(size=(20, 2)), columns=["area", "hue"])
    dataset, feature_names = read_reference_dataset(frame.assign(label=np.arange(20) % 2))

    schema = fit_schema(SchemaRequest(dataset, ["0", "1"], feature_names=feature_names))

    assert describe_schema(schema).feature_names == ["area", "hue"]
    assert schema.hash != msgspec.structs.replace(schema, feature_names=("hue", "area")).hash


@pytest.mark.parametrize("train", [FRAME, FRAME.assign(skin=[5, 6])])
def test_only_the_validation_set_needs_the_group_column(train):
    datasets = read_datasets(train, FRAME.assign(skin=[1, 2]), group_column="skin")

    assert [(dataset.width, dataset.groups) for dataset in datasets] == [(3, None), (3, ["1", "2"])]


MONTHS = pd.period_range("2026-01", periods=2, freq="M")


@pytest.mark.parametrize(
    ("groups", "expected"),
    [
        (pd.cut([20, 70], [0, 50, 100]), ["(0, 50]", "(50, 100]"]),
        (pd.cut([20, 200], [0, 50, 100]), ["(0, 50]", "(missing)"]),
        (pd.interval_range(0, 2), ["(0, 1]", "(1, 2]"]),
        (MONTHS, ["2026-01", "2026-02"]),
        (pd.Categorical(MONTHS), ["2026-01", "2026-02"]),
    ],
)
def test_intervals_and_periods_name_their_groups(groups, expected):
    assert read_datasets(FRAME, FRAME.assign(group=groups))[1].groups == expected


def test_periods_of_a_parquet_file_name_their_groups(tmp_path):
    FRAME.assign(group=MONTHS).to_parquet(path := tmp_path / "validation.parquet")

    assert read_datasets(FRAME, path)[1].groups == ["2026-01", "2026-02"]


@pytest.mark.filterwarnings("ignore:.*(BDay|PeriodDtype).B?.*deprecated")
@pytest.mark.parametrize(
    "frequency",
    ["Y", "Y-JUN", "Q", "Q-MAR", "2M", "W", "W-MON", "W-SAT", "B", "D", "h", "min", "s", "ms"],
)
def test_periods_are_named_alike_without_the_type_that_pandas_registers(frequency):
    periods = pd.PeriodIndex(["1969-03-04 05:06:07", "2026-01-15 13:14:15"], freq=frequency)
    metadata = {
        "ARROW:extension:name": "pandas.period",
        "ARROW:extension:metadata": json.dumps({"freq": periods.freqstr}),
    }
    field = pa.field("group", pa.int64(), metadata=metadata)
    table = pa.table(FRAME).append_column(field, pa.array(periods.asi8))

    assert read_datasets(FRAME, table)[1].groups == list(map(str, periods))


def test_groups_ignore_letter_case():
    assert read_datasets(FRAME, FRAME.assign(group=["North", "north"]))[1].groups == ["North"] * 2


def test_validation_set_without_the_group_column_is_refused():
    with pytest.raises(LatticeError, match="validation: found no group column named 'skin'"):
        read_datasets(FRAME, FRAME, group_column="skin")


@pytest.mark.parametrize("names", [["area", "hue", "Edge length"], ["f0", "f1", "f2"]])
@pytest.mark.parametrize(
    "save", [pd.DataFrame.to_csv, pd.DataFrame.to_parquet, save_structured_array]
)
def test_extra_columns_are_named_and_can_be_excluded(tmp_path, names, save):
    frame, path = pd.DataFrame(FEATURES, columns=names).assign(label=[0, 1]), tmp_path / "export"
    save(frame.assign(Age=[61, 47], fitzpatrick=[2, 5]), path)

    with pytest.raises(LatticeError, match="got 5: remove 'Age', 'fitzpatrick'"):
        read_datasets(path, frame, frame)
    train, _ = read_datasets(path, frame, frame, excluded_columns=["age", " Fitzpatrick"])

    assert np.array_equal(decode_features(train, "train"), FEATURES)


def test_streamed_table_names_its_extra_columns():
    frame = pd.DataFrame(FEATURES).add_prefix("f").assign(label=[0, 1], age=[61, 47])

    with pytest.raises(LatticeError, match="got 4: remove 'age'"):
        read_table(frame, expected_width=3)


@pytest.mark.parametrize("name", ["train", "validation", "reference"])
def test_row_limit_names_its_table(name):
    large_table = (np.zeros((825_000, 3)), np.zeros(825_000, int))

    with pytest.raises(LatticeError, match=f"{name}: the row count is .*, above the limit"):
        read_datasets(**{"train": FRAME, "validation": FRAME, name: large_table})


@pytest.mark.parametrize(
    ("labels", "is_text"),
    [
        (["00", "01"], True),
        (["False", "True"], True),
        (pd.Categorical(["0", "1"]), True),
        ([0, 1], False),
        ([False, True], False),
        ([Decimal(0), Decimal(1)], False),
    ],
)
def test_labels_are_text_only_if_their_source_stores_strings(tmp_path, labels, is_text):
    frame = pd.DataFrame({"0": [0.5, 1.5], "1": [1.5, 0.5], "label": labels})
    frame.to_parquet(parquet_path := tmp_path / "table.parquet")
    frame.to_csv(csv_path := tmp_path / "table.csv", index=False)
    arrays = frame[["0", "1"]].to_numpy(), np.array(labels)

    flags = [
        read_task_datasets(x, x, lambda: None)[2].has_text_labels
        for x in (frame, arrays, parquet_path, csv_path)
    ]

    assert flags == [is_text, is_text, is_text, False]


def test_task_label_of_windows_1252_may_have_an_apostrophe(tmp_path):
    path = tmp_path / "table.csv"
    path.write_text("f0,f1,label\r\n0.5,1.5,Bowen\u2019s\r\n", "cp1252")

    train, _, _ = read_task_datasets(path, path, lambda: None, encoding="cp1252")

    assert list(train.labels) == ["Bowen\u2019s"]


@pytest.mark.parametrize("group", ["I\u2013II", "Women\u2019s", "O\u2019Brien", "Veterans\u2019"])
def test_group_of_windows_1252_may_have_typographic_punctuation(tmp_path, group):
    path = tmp_path / "table.csv"
    path.write_text(f"f0,f1,label,group\r\n0.5,1.5,nv,{group}\r\n", "cp1252")

    _, validation, _ = read_task_datasets(
        path, path, lambda: SimpleNamespace(input_width=2, feature_names=()), encoding="cp1252"
    )

    assert list(validation.groups) == [group]


@pytest.mark.parametrize(
    "group", ["España", "Almería", "León", "Zürich", "País Vasco", "París", "Potosí"]
)
def test_group_of_mac_os_roman_is_refused_only_in_the_validation_set(tmp_path, group):
    path = tmp_path / "table.csv"
    path.write_text(f"f0,f1,label,group\r\n0.5,1.5,nv,{group}\r\n", "mac_roman")

    with pytest.raises(LatticeError, match=r"validation: .*`encoding`"):
        read_task_datasets(path, path, lambda: SimpleNamespace(input_width=2, feature_names=()))


def test_arrow_table_with_separate_labels_is_matched_by_name():
    table = pa.Table.from_pandas(ROTATED_FRAME.drop(columns="label"))

    assert read_datasets((table, [0, 1]), FRAME) == read_datasets(FRAME, FRAME)


def test_null_in_a_separate_arrow_dictionary_is_refused():
    values = pa.chunked_array([pa.DictionaryArray.from_arrays([0, None], [1, 2])])

    with pytest.raises(LatticeError, match="data row 2 has no label"):
        read_table((FEATURES, values))
    with pytest.raises(LatticeError, match="feature 1 of data row 2 is empty"):
        read_table((pa.table({"area": values}), [0, 1]))


def test_separate_arrow_columns_are_read_like_their_table():
    labels = pa.array(map(Decimal, (0, 1)), pa.decimal128(20, 10))
    features = pa.table({"area": [0.5, 1.5], "visit": pa.array([1, 2], pa.date32())})

    table = read_table((features, labels), columns=ColumnNames(excluded=("visit",)))

    expected = read_table(features.append_column("label", labels))
    assert table.features.tolist() == expected.features.tolist() == [[0.5], [1.5]]
    assert table.labels.tolist() == expected.labels.tolist()
    assert not table.has_text_labels


def test_separate_dictionary_of_string_views_is_decoded():
    """A Polars categorical has this type in Arrow."""
    names = pa.array(["benign", "malignant"], pa.string_view())
    first, second, null = (
        pa.DictionaryArray.from_arrays([0, 1, None], names)[i : i + 1] for i in range(3)
    )

    table = read_table((FEATURES, pa.chunked_array([second, first])))

    assert table.labels.tolist() == read_table((FEATURES, ["malignant", "benign"])).labels.tolist()
    with pytest.raises(LatticeError, match="data row 2 has no label"):
        read_table((FEATURES, pa.chunked_array([first, null])))


@pytest.mark.parametrize("dtype", ["float16", "float32"])
def test_features_keep_their_precision(tmp_path, dtype):
    features = np.random.default_rng(0).standard_normal((6, 3)).astype(dtype)
    labels = np.arange(6) % 2
    np.savez(tmp_path / "rows.npz", features=features, labels=labels)
    frame = pd.DataFrame(features).add_prefix("f").assign(label=labels)

    for source in ((features, labels), tmp_path / "rows.npz", frame):
        dataset, _, _ = read_task_datasets(source, source, get_schema=pytest.fail)
        assert (dataset.get_dtype(), dataset.features) == (dtype, features.tobytes())
