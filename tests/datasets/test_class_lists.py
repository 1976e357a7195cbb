"""Integer labels are read through the class names that their source lists."""

import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lattice_exchange.datasets import limits
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import LatticeError

FEATURES, NAMES = np.arange(6.0).reshape(3, 2), ["nevus", "melanoma", "keratosis"]


def build_table(labels, key, value):
    return pa.table({"x": FEATURES.tolist(), "label": labels}, metadata={key: json.dumps(value)})


def build_hugging_face_table(labels, names):
    features = {"label": {"names": names, "_type": "ClassLabel"}}
    return build_table(labels, "huggingface", {"info": {"features": features}})


def build_spark_table(labels, names):
    fields = [{"name": "label", "metadata": {"ml_attr": {"vals": names, "type": "nominal"}}}]
    key = "org.apache.spark.sql.parquet.row.metadata"
    return build_table(np.array(labels, float), key, {"fields": fields})


def build_frame(labels, names):
    frame = pd.DataFrame(FEATURES).add_prefix("f").assign(label=labels)
    frame.attrs["class_names"] = names
    return frame


BUILDERS = {
    "huggingface": build_hugging_face_table,
    "spark": build_spark_table,
    "attrs": build_frame,
    "id2label": lambda labels, names: build_table(labels, "id2label", dict(enumerate(names))),
    "label2id": lambda labels, names: build_table(
        labels, "label2id", {x: i for i, x in enumerate(names)}
    ),
    "class_names": lambda labels, names: {"X": FEATURES, "y": labels, "class_names": names},
    "classes": lambda labels, names: {"X": FEATURES, "y": labels, "classes": np.array(names, "S")},
    "Bunch": lambda labels, names: {"data": FEATURES, "target": labels, "target_names": names},
}


@pytest.fixture(params=BUILDERS)
def list_sources(request, tmp_path, monkeypatch):
    """Return a function that gives a table in memory and in a file, each read row by row."""
    monkeypatch.setattr(limits, "MAX_BLOCK_ROW_COUNT", 1)

    def build_sources(labels, names):
        source, path = BUILDERS[request.param](labels, names), tmp_path / "table.npz"
        if isinstance(source, dict):
            np.savez(path, **source)
        elif isinstance(source, pd.DataFrame):
            source.to_parquet(path)
        else:
            pq.write_table(source, path)
        return source, path

    return build_sources


@pytest.mark.parametrize("names", [NAMES, ["1", "2", "3"]])
def test_indices_are_decoded_unless_the_list_is_excluded(list_sources, names):
    for source in list_sources([1, 2, 0], names):
        assert read_table(source).labels.tolist() == [names[1], names[2], names[0]]
        table = read_table(source, columns=ColumnNames(excluded=("class_names",)))
        assert table.labels.tolist() == [1, 2, 0]


@pytest.mark.parametrize(
    ("label", "expected_message"), [(-1, "row 2 has no label"), (3, "row 2 is no index into the 3")]
)
def test_index_without_a_name_is_refused(list_sources, label, expected_message):
    for source in list_sources([1, label, 2], NAMES):
        with pytest.raises(LatticeError, match=expected_message):
            read_table(source)


@pytest.mark.parametrize("labels", [[1, 2, 3], NAMES])
def test_labels_that_are_the_listed_names_are_kept(labels):
    table = read_table({"X": FEATURES, "y": labels, "classes": np.unique(labels)})

    assert table.labels.tolist() == list(map(str, labels))


def test_labels_that_could_be_indices_or_names_are_refused():
    with pytest.raises(LatticeError, match="could be values of 'classes' or indices"):
        read_table({"X": FEATURES, "y": [1, 2, 1], "classes": [1, 2, 3]})


@pytest.mark.parametrize("classes", [None, np.array(2), ["nevus", "melanoma", "nevus"]])
def test_entry_that_is_no_list_of_classes_changes_no_label(classes):
    assert read_table({"X": FEATURES, "y": [0, 1, 0], "classes": classes}).labels.tolist() == [
        0,
        1,
        0,
    ]


def test_groups_are_decoded_too():
    features = {"group": {"names": ["light", "dark"], "_type": "ClassLabel"}}
    table = build_table([0, 1, 0], "huggingface", {"info": {"features": features}})

    groups = read_table(table.append_column("group", [[1, -1, 0]])).groups

    assert groups.tolist() == ["dark", "(missing)", "light"]


def test_pickled_list_is_refused_only_if_the_labels_need_it(tmp_path):
    path, classes = tmp_path / "table.npz", np.array(NAMES, dtype=object)
    np.savez(path, X=FEATURES, y=NAMES, classes=classes)
    assert read_table(path).labels.tolist() == NAMES

    np.savez(path, X=FEATURES, y=[0, 1, 2], classes=classes)
    with pytest.raises(LatticeError, match=r"'classes' holds pickled.*`excluded_columns`"):
        read_table(path)
