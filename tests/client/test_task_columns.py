"""A delivered estimator takes the table that its task was created from."""

import pickle
from types import SimpleNamespace

import msgspec
import numpy as np
import pandas as pd
import pytest

from lattice_exchange import LatticeError
from lattice_exchange.client import load_estimator
from lattice_exchange.datasets.feature_order import validate_name_pattern
from lattice_exchange.datasets.name_lists import decode_name_list, encode_name_list
from lattice_exchange.datasets.uploads import read_task_datasets
from lattice_exchange.exchange.settlement.model_labels import apply_label_spellings
from lattice_exchange.models.export import ExportedModel, encode_model
from lattice_exchange.protocol.api_quotes import TaskRequest

FEATURES = np.random.default_rng(0).normal(size=(50, 3))
WEIGHTS = np.random.default_rng(1).normal(size=(3, 2))
LABELS = (FEATURES @ WEIGHTS).argmax(axis=1)
SCHEMA = SimpleNamespace(input_width=3, feature_names=("mean_radius", "area", "texture"))


def deliver_model(source, label_names=("0", "1"), **options):
    *datasets, spelling = read_task_datasets(source, source, lambda: SCHEMA, **options)
    validate_name_pattern(spelling.feature_name_pattern)
    model = ExportedModel(label_names, ((WEIGHTS, np.zeros(2)),), SCHEMA.feature_names)
    request = msgspec.msgpack.encode(TaskRequest(*datasets))
    return apply_label_spellings(encode_model(model), label_names, request, spelling)


@pytest.mark.parametrize(
    ("columns", "label_column", "excluded_columns"),
    [
        ([1, 2, 3], 0, []),
        ([2, 5, 11], 3, [0, 1]),
        ([0.0, 1.0, 2.0], "label", []),
        ([400.0, 410.0, 1000.0], "label", [5.0]),
        (["f0", "f2", "f4"], "label", ["f1"]),
        (["x007_mean", "x010_mean", "x100_mean"], "label", []),
        (["Mean Radius", "AREA", "texture"], "label", []),
    ],
)
def test_estimator_selects_the_columns_of_its_task(columns, label_column, excluded_columns):
    frame = pd.DataFrame(FEATURES, columns=columns).iloc[:, ::-1].copy()
    frame[excluded_columns], frame[label_column] = 9.0, LABELS
    model_file = deliver_model(frame, label_column=label_column, excluded_columns=excluded_columns)

    for feature_names in (None, columns):
        pickled = pickle.dumps(load_estimator(model_file, feature_names=feature_names))

        assert b"lattice_exchange" not in pickled
        for rows in (frame, frame[columns], FEATURES):
            np.testing.assert_array_equal(pickle.loads(pickled).predict(rows), LABELS)


def test_estimator_takes_fractional_column_labels_as_feature_names():
    frame = pd.DataFrame(FEATURES, columns=[0.5, 1.25, 2.0])
    model = ExportedModel(("0", "1"), ((WEIGHTS, np.zeros(2)),), ("0.5", "1.25", "2.0"))

    estimator = load_estimator(encode_model(model), feature_names=frame.columns[::-1])

    for rows in (frame, frame.iloc[:, ::-1], FEATURES):
        np.testing.assert_array_equal(estimator.predict(rows), LABELS)


@pytest.mark.parametrize("spellings", [("FALSE", "TRUE"), ("false", "true")])
def test_estimator_returns_the_booleans_of_a_csv_file(tmp_path, spellings):
    frame = pd.DataFrame(FEATURES).add_prefix("f").assign(label=np.take(spellings, LABELS))
    frame.to_csv(path := tmp_path / "rows.csv", index=False)

    estimator = load_estimator(deliver_model(path, ("False", "True")))

    assert estimator.predict(frame).tolist() == pd.read_csv(path)["label"].tolist()


def test_widest_selection_of_numbered_columns_fits_a_pattern():
    numbers = np.sort(np.random.default_rng(0).choice(16_384, 8_192, replace=False))
    names = tuple(f"emb_{number}" for number in numbers)

    assert decode_name_list(encode_name_list(names, has_integers=False)).names == names


@pytest.mark.parametrize("pattern", ["list.", "list.é", "list.eJwDAAAAAAE="])
def test_invalid_list_of_names_is_refused(pattern):
    with pytest.raises(LatticeError, match="feature_name_pattern"):
        validate_name_pattern(pattern)
