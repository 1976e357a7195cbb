"""A model file predicts, through scikit-learn, exactly what the delivered network does."""

import dataclasses
import io
import pickle

import msgspec
import numpy as np
import pandas as pd
import pytest
from scipy.special import softmax
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier

from lattice_exchange.client import load_estimator
from lattice_exchange.datasets.feature_order import validate_name_pattern
from lattice_exchange.datasets.uploads import read_task_datasets
from lattice_exchange.exchange.settlement.model_labels import apply_label_spellings
from lattice_exchange.models import export
from lattice_exchange.models.network import Architecture, compute_activations, split_layers
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.errors import LatticeError

INPUT_WIDTH, DIMENSION = 12, 5


def build_model(hidden_units, class_names):
    """Return a model file, original features, and the network's probabilities for them."""
    generator = np.random.default_rng(0)
    architecture = Architecture(DIMENSION, hidden_units, len(class_names))
    layers = split_layers(generator.normal(size=architecture.parameter_count), architecture)
    mean = 100 + generator.normal(size=INPUT_WIDTH)
    matrix = generator.normal(size=(INPUT_WIDTH, DIMENSION)) / 4
    features = mean + generator.normal(size=(200, INPUT_WIDTH))
    hidden = compute_activations(layers, (features - mean) @ matrix)[-1]
    probabilities = softmax(hidden @ layers[-1][0] + layers[-1][1], axis=1)
    model = export.ExportedModel(class_names, tuple(export.fold_transform(layers, mean, matrix)))
    return export.encode_model(model), features, probabilities


def rewrite_archive(model_file, save=np.savez, **changes):
    buffer = io.BytesIO()
    save(buffer, **dict(np.load(io.BytesIO(model_file))) | changes)
    return buffer.getvalue()


@pytest.mark.parametrize("hidden_units", [0, 16])
@pytest.mark.parametrize(
    ("class_names", "labels"),
    [
        (("nevus", "melanoma"), ["nevus", "melanoma"]),
        (("nevus", "melanoma", "keratosis"), ["nevus", "melanoma", "keratosis"]),
        (("2", "10", "1"), [2, 10, 1]),
        (("-1", "0"), [-1, 0]),
        (("2_3", "0_1"), ["2_3", "0_1"]),
        (("True", "False"), [True, False]),
        (("true", "false"), [True, False]),
        (("TRUE", "FALSE"), [True, False]),
    ],
)
def test_estimator_reproduces_the_network(tmp_path, hidden_units, class_names, labels):
    model_file, features, probabilities = build_model(hidden_units, class_names)
    (tmp_path / "model.npz").write_bytes(model_file)

    estimator = load_estimator(tmp_path / "model.npz")

    assert estimator.classes_.tolist() == sorted(labels)
    expected_probabilities = probabilities[:, np.argsort(labels)]
    np.testing.assert_allclose(estimator.predict_proba(features), expected_probabilities, atol=1e-9)
    assert estimator.score(features, np.array(labels)[probabilities.argmax(axis=1)]) == 1.0


@pytest.mark.parametrize("hidden_units", [0, 16])
@pytest.mark.parametrize(
    ("class_names", "has_text_labels", "labels"),
    [
        (("0.5", "0"), False, [0.5, 0.0]),
        (("10", "-0.25", "2.5", "1e-05"), False, [10.0, -0.25, 2.5, 1e-05]),
        (("0.5", "1.5"), True, ["0.5", "1.5"]),
        (("TRUE", "FALSE"), True, ["TRUE", "FALSE"]),
        (("250.1", "250.10"), False, ["250.1", "250.10"]),
        (("0.5", "inf"), False, ["0.5", "inf"]),
        (("0.5", "9007199254740993"), False, ["0.5", "9007199254740993"]),
    ],
)
def test_estimator_predicts_fractional_labels_as_floats_unless_they_are_text(
    hidden_units, class_names, has_text_labels, labels
):
    model_file, features, probabilities = build_model(hidden_units, class_names)
    model = dataclasses.replace(export.decode_model(model_file), has_text_labels=has_text_labels)

    estimator = load_estimator(export.encode_model(model))

    assert estimator.classes_.tolist() == sorted(labels)
    expected_labels = np.array(labels)[probabilities.argmax(axis=1)]
    assert estimator.predict(features).tolist() == expected_labels.tolist()


@pytest.mark.parametrize("hidden_units", [0, 16])
@pytest.mark.parametrize("schema_names", [tuple("abcdefghijkl"), ()], ids=["named", "numbered"])
def test_estimator_matches_reordered_columns(hidden_units, schema_names):
    model_file, features, probabilities = build_model(hidden_units, ("0", "1", "2"))
    model = dataclasses.replace(export.decode_model(model_file), feature_names=schema_names)
    columns = list(schema_names) or [f"f{i}" for i in range(INPUT_WIDTH)]
    frame = pd.DataFrame(features, columns=columns).iloc[:, ::-1]

    estimator = pickle.loads(pickle.dumps(load_estimator(export.encode_model(model))))

    assert estimator.feature_names_in_.tolist() == columns
    for rows in (frame, frame.assign(age=61), features):
        np.testing.assert_allclose(estimator.predict_proba(rows), probabilities, atol=1e-9)
        assert estimator.score(rows, probabilities.argmax(axis=1)) == 1.0
    with pytest.raises(ValueError, match=f"columns are missing.*{columns[0]}"):
        estimator.predict(frame.rename(columns={columns[0]: "age"}))


@pytest.mark.parametrize("hidden_units", [0, 16])
def test_estimator_is_a_plain_scikit_learn_object(hidden_units):
    estimator = load_estimator(build_model(hidden_units, ("0", "1", "2"))[0])

    assert b"lattice_exchange" not in pickle.dumps(estimator)
    assert type(estimator[-1]) is (MLPClassifier if hidden_units else LogisticRegression)


def test_feature_names_argument_matches_columns_as_an_upload_does():
    model_file, features, probabilities = build_model(0, ("0", "1", "2"))
    frame = pd.DataFrame(features).add_prefix("emb_").sort_index(axis=1)

    estimator = load_estimator(model_file, feature_names=frame.columns)

    for rows in (frame, features):
        np.testing.assert_allclose(estimator.predict_proba(rows), probabilities, atol=1e-9)
    with pytest.raises(LatticeError, match="the schema names no features"):
        load_estimator(model_file, feature_names=list("abcdefghijkl"))


@pytest.mark.parametrize(
    "feature_names",
    [
        pd.RangeIndex(INPUT_WIDTH),
        pytest.param(
            None,
            marks=pytest.mark.xfail(
                raises=TypeError, strict=True, reason="a ColumnTransformer expects text labels"
            ),
        ),
    ],
)
def test_estimator_takes_a_frame_with_integer_column_labels(feature_names):
    model_file, features, probabilities = build_model(0, ("0", "1", "2"))

    estimator = load_estimator(model_file, feature_names=feature_names)

    for rows in (pd.DataFrame(features), pd.DataFrame(features).iloc[:, ::-1], features):
        np.testing.assert_allclose(estimator.predict_proba(rows), probabilities, atol=1e-9)


@pytest.mark.parametrize(
    ("damage", "code"),
    [
        (lambda file: file[:-100], "invalid_file"),
        (lambda file: pickle.dumps({"weights_0": 1}), "invalid_file"),
        (lambda file: rewrite_archive(file, class_names=np.array([{}, {}])), "invalid_file"),
        (lambda file: rewrite_archive(file, biases_0=np.zeros(3)), "invalid_file"),
        (
            lambda file: rewrite_archive(file, np.savez_compressed, padding=np.zeros(10**6)),
            "invalid_file",
        ),
        (lambda file: rewrite_archive(file, format_version=np.array(2)), "unsupported_version"),
    ],
    ids=["truncated", "pickle", "object array", "wrong shape", "compressed", "newer version"],
)
def test_damaged_file_is_refused(damage, code):
    model_file, _, _ = build_model(16, ("a", "b"))

    with pytest.raises(LatticeError, match=code):
        export.decode_model(damage(model_file))


@pytest.mark.parametrize("has_label_column", [False, True])
def test_estimator_takes_the_integer_column_labels_of_its_task(has_label_column):
    model_file, features, probabilities = build_model(0, ("0", "1", "2"))
    frame, labels = pd.DataFrame(features), probabilities.argmax(axis=1)
    source = frame.assign(label=labels) if has_label_column else (frame, labels)
    *datasets, spelling = read_task_datasets(source, source, get_schema=pytest.fail)
    validate_name_pattern(spelling.feature_name_pattern)
    request = msgspec.msgpack.encode(TaskRequest(*datasets))

    pickled = pickle.dumps(
        load_estimator(apply_label_spellings(model_file, "012", request, spelling))
    )

    assert b"lattice_exchange" not in pickled
    estimator = pickle.loads(pickled)
    for rows in (frame, frame.iloc[:, ::-1], frame.assign(label=labels), features):
        np.testing.assert_allclose(estimator.predict_proba(rows), probabilities, atol=1e-9)
    with pytest.raises(ValueError, match=r"columns are missing.*'3'"):
        estimator.predict(frame.rename(columns={3: 99}))
