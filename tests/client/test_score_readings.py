"""Each form of a buyer's predictions gives the buyer's own result, or is refused."""

import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
from scipy.special import softmax
from scipy.stats import rankdata
from sklearn.model_selection import GridSearchCV
from sklearn.pipeline import make_pipeline
from sklearn.svm import SVC

from lattice_exchange.client import Client, InputError, buyer
from lattice_exchange.exchange.tasks.task_validation import decode_task

ROW_COUNT = 120
FEATURES = np.random.default_rng(0).normal(size=(ROW_COUNT, 2))
SCHEMAS = {
    "sorted": ["bcc", "keratosis", "melanoma", "nevus"],
    "unsorted": ["melanoma", "nevus", "bcc", "keratosis"],
    "from 0": [0, 1, 2, 3],
    "from 1": [1, 2, 3, 4],
}
BUYER_CLASSES = [[0, 1, 2, 3], [0, 1, 3], [1, 2, 3], [2, 3], [0, 1]]


@pytest.fixture
def decode_model(monkeypatch):
    monkeypatch.setattr(buyer, "upload_task", lambda _transport, request, _query: request)

    def decode_model(class_names, table, scores, **options):
        names = list(map(str, class_names))
        schema = SimpleNamespace(class_names=names, input_width=2, feature_names=())
        request = Client.create_task(
            Mock(get_schema=lambda _version: schema),
            train=table,
            validation=table,
            current_scores=scores,
            **options,
        )
        return decode_task(request, 2, names)[0].current_model

    return decode_model


def list_score_forms(classes, logits, stored_labels, score_file):
    """Return the forms in which a buyer passes the output of a model with these `classes`."""
    probabilities, predictions = softmax(logits, axis=1), classes[logits.argmax(axis=1)]
    frame = pd.DataFrame(probabilities, columns=classes)
    frame.to_csv(score_file, index=False)
    forms = {
        "estimator": SimpleNamespace(
            classes_=classes, predict=lambda _: predictions, predict_proba=lambda _: probabilities
        ),
        "mapping": dict(zip(classes, probabilities.T, strict=True)),
        "logits": dict(zip(classes, logits.T, strict=True)),
        "array": probabilities,
        "frame": frame,
        "default frame": pd.DataFrame(probabilities),
        "labelled frame": frame.assign(label=stored_labels),
        "shuffled frame": frame.assign(label=stored_labels).sample(frac=1, random_state=0),
        "file": score_file,
        "predictions": predictions,
    }
    if len(classes) == 2:
        forms |= {f"series {index}": frame[name] for index, name in enumerate(classes)}
    return forms


@pytest.mark.parametrize("metric", ["accuracy", "auroc"])
@pytest.mark.parametrize("schema_name", SCHEMAS)
def test_scores_equal_those_of_the_buyer_or_are_refused(
    decode_model, tmp_path, schema_name, metric
):
    generator, schema = np.random.default_rng(1), np.array(SCHEMAS[schema_name])
    for indices, label_form, has_groups in itertools.product(
        BUYER_CLASSES, ["names", "own list", "schema list"], [False, True]
    ):
        labels = np.resize(indices, ROW_COUNT)
        table, stored = {"features": FEATURES}, schema[labels]
        if label_form != "names":
            class_list = generator.permutation(indices if label_form == "own list" else len(schema))
            stored = np.array([class_list.tolist().index(label) for label in labels])
            table["class_names"] = schema[class_list].astype(str)
        table["labels"] = stored
        classes, first_rows = np.unique(stored, return_index=True)
        logits = generator.normal(size=(ROW_COUNT, len(classes)))
        task_classes, options = np.arange(len(schema)), {"metric": metric}
        if has_groups:
            task_classes = np.array([1, 0, 1, 0])
            options["label_groups"] = {"malignant": schema[[0, 2]], "benign": "*"}
        column_classes = task_classes[labels[first_rows]]
        expected = softmax(logits, axis=1) @ np.eye(task_classes.max() + 1)[column_classes]
        forms = list_score_forms(classes, logits, stored, tmp_path / "scores.csv")
        for form, scores in forms.items():
            case = f"{indices=} {label_form=} {has_groups=} {form=} {table.get('class_names')}"
            try:
                model = decode_model(schema, table, scores, **options)
            except InputError:
                is_numeric_list = label_form != "names" and schema.dtype.kind == "i"
                is_ambiguous = is_numeric_list or len(set(column_classes)) == 1
                assert is_ambiguous or form not in ("estimator", "mapping", "logits"), case
                continue
            if form in ("estimator", "predictions"):
                assert (model.predictions == column_classes[logits.argmax(axis=1)]).all(), case
            else:
                assert (model.predictions == expected.argmax(axis=1)).all(), case
            if metric == "auroc" and len(set(column_classes)) > 1:
                assert (model.scores + 1 == rankdata(expected, "dense", axis=0)).all(), case


def test_indices_of_an_estimator_are_decoded_by_the_class_list(decode_model):
    indices = np.resize([0, 1, 2], ROW_COUNT)
    table = {"features": FEATURES, "labels": indices, "class_names": np.array(["1", "2", "4"])}
    estimator = SimpleNamespace(classes_=np.arange(3), predict=lambda _: indices)

    model = decode_model(range(8), table, estimator)

    np.testing.assert_array_equal(model.predictions, np.take([1, 2, 4], indices))


def test_column_of_0_and_1_has_scores_only_if_it_names_a_label(decode_model, tmp_path):
    table, is_benign = (FEATURES, np.resize(range(4), ROW_COUNT)), np.resize([1, 0, 0], ROW_COUNT)
    groups = {"label_groups": {"malignant": [0, 2], "benign": "*"}}
    pd.DataFrame({"benign": 1.0 * is_benign}).to_csv(tmp_path / "scores.csv", index=False)

    for scores in (tmp_path / "scores.csv", {"benign": is_benign}):
        model = decode_model(range(4), table, scores, **groups)
        np.testing.assert_array_equal(model.predictions, 1 - is_benign)
    for scores in (is_benign, {"p_benign": is_benign}):
        with pytest.raises(InputError, match="a column of 0 and 1"):
            decode_model(range(4), table, scores, **groups)


def test_pairwise_scores_are_refused(decode_model):
    table = FEATURES, np.resize(range(3), ROW_COUNT)
    machine = SVC(decision_function_shape="ovo")

    for model in (machine, GridSearchCV(make_pipeline(machine), {"svc__C": [1]}, cv=2)):
        with pytest.raises(InputError, match="pairs of classes"):
            decode_model(range(3), table, model.fit(*table), metric="auroc")


def test_default_columns_may_name_the_groups_0_and_1(decode_model):
    names = SCHEMAS["unsorted"]
    table, risks = (FEATURES, np.resize(names, ROW_COUNT)), np.linspace(0.01, 0.99, ROW_COUNT)
    frame = pd.DataFrame(np.stack([1 - risks, risks], axis=1))

    for scores in (frame, frame[1], frame.to_numpy()):
        model = decode_model(names, table, scores, label_groups={1: ["bcc"], 0: "*"})
        np.testing.assert_array_equal(model.predictions, risks > 0.5)


def test_logits_of_impossible_classes_are_accepted(decode_model):
    labels = np.resize(range(4), ROW_COUNT)
    logits = np.where(np.eye(4)[labels], -0.5, -np.inf)

    model = decode_model(range(4), (FEATURES, labels), logits, metric="auroc")

    np.testing.assert_array_equal(model.scores, np.eye(4)[labels])


@pytest.mark.parametrize("has_class_list", [False, True])
@pytest.mark.parametrize(
    ("groups", "targets"),
    [
        ({"malignant": [0, 2], "benign": "*"}, [1, 0, 1, 0]),
        ({"malignant": [1], "benign": "*"}, [1, 2, 1, 1]),
        ({"a": [2], "b": [0, 3], "c": [1]}, [1, 2, 0, 1]),
    ],
    ids=["from 0", "from 1", "three groups"],
)
def test_numbered_groups_are_not_read_as_classes(decode_model, groups, targets, has_class_list):
    labels, schema = np.resize(range(4), ROW_COUNT), np.arange(4)
    table = {"features": FEATURES, "labels": labels}
    if has_class_list:
        table["class_names"] = schema = np.array(SCHEMAS["sorted"])
        groups = {name: x if x == "*" else schema[x] for name, x in groups.items()}
    predictions = np.take(targets, labels)
    classes, indices = np.unique(predictions, return_inverse=True)
    frame = pd.DataFrame(np.eye(len(classes))[indices], columns=classes)
    estimator = SimpleNamespace(classes_=classes, predict=lambda _: predictions)

    for scores in (estimator, frame, dict(frame.items()), predictions):
        with pytest.raises(InputError, match=r"may be labels|a column of 0 and 1"):
            decode_model(schema, table, scores, label_groups=groups)


def test_default_columns_may_be_the_sorted_names_of_a_class_list(decode_model):
    names, labels = SCHEMAS["unsorted"], np.resize(range(4), ROW_COUNT)
    table = {"features": FEATURES, "labels": labels, "class_names": np.array(names)}
    probabilities = pd.get_dummies(np.take(names, labels), dtype=float).to_numpy()

    with pytest.raises(InputError, match="may be labels"):
        decode_model(names, table, pd.DataFrame(probabilities))


@pytest.mark.parametrize(
    ("other_classes", "options"),
    [("*", {}), ([0, 2, 3], {"metric": "average_precision", "positive_label": "melanoma"})],
)
def test_unnamed_columns_are_refused_if_the_positive_group_sorts_first(
    decode_model, other_classes, options
):
    table, risks = (FEATURES, np.resize(range(4), ROW_COUNT)), np.linspace(0.01, 0.99, ROW_COUNT)
    scores = np.stack([1 - risks, risks], axis=1)

    model = decode_model(
        range(4), table, scores, label_groups={"melanoma": [1], "benign": other_classes}, **options
    )
    np.testing.assert_array_equal(model.predictions, risks > 0.5)
    groups = {"melanoma": [1], "other": other_classes}
    with pytest.raises(InputError, match="name the columns"):
        decode_model(range(4), table, scores, label_groups=groups, **options)


def test_index_in_a_column_name_must_agree_with_the_class_list(decode_model):
    names, risks = ["benign", "malignant"], np.linspace(0.01, 0.99, ROW_COUNT)
    table = {"features": FEATURES, "labels": np.resize([0, 1], ROW_COUNT)}
    options = {"metric": "sensitivity", "positive_label": "malignant", "specificity": 0.9}

    model = decode_model(names, table | {"class_names": names}, {"proba_1": risks}, **options)

    np.testing.assert_array_equal(model.predictions, risks > 0.5)
    with pytest.raises(InputError, match="name the column by its label"):
        decode_model(names, table | {"class_names": names[::-1]}, {"proba_1": risks}, **options)


@pytest.mark.parametrize("has_files", [False, True])
@pytest.mark.parametrize("record_ids", [np.arange(ROW_COUNT), [f"I-{i}" for i in range(ROW_COUNT)]])
def test_scores_whose_ids_have_another_order_are_refused(
    decode_model, tmp_path, record_ids, has_files
):
    def convert_frame(frame, name):
        frame.to_csv(tmp_path / name, index=False)
        return tmp_path / name if has_files else frame

    def predict_rows(frame):
        source = convert_frame(frame, "scores.csv")
        return decode_model([0, 1], table, source, label_column="finding").predictions

    labels = np.resize([0, 1], ROW_COUNT)
    rows = pd.DataFrame(FEATURES, columns=["f0", "f1"]).assign(image_id=record_ids, finding=labels)
    table = convert_frame(rows, "table.csv")
    scores = pd.DataFrame({"image_id": record_ids, "prediction": labels})

    for frame in (
        scores,
        scores.assign(image_id=np.arange(ROW_COUNT) + 1),
        scores.assign(scan_id=record_ids[::-1]),
    ):
        np.testing.assert_array_equal(predict_rows(frame), labels)
    with pytest.raises(InputError, match="'image_id' differs from the validation set's"):
        predict_rows(scores[::-1])


@pytest.mark.parametrize("is_table_indexed", [False, True])
@pytest.mark.parametrize("score_form", ["columns", "frame", "series", "levels"])
def test_ids_in_a_pandas_index_show_another_order(decode_model, is_table_indexed, score_form):
    labels, record_ids = np.resize([0, 1], ROW_COUNT), np.arange(ROW_COUNT)
    table = pd.DataFrame(FEATURES, columns=["f0", "f1"]).assign(image_id=record_ids, label=labels)
    table = table.set_index("image_id") if is_table_indexed else table
    frame = pd.DataFrame({"image_id": record_ids, "prediction": labels})
    scores = {
        "columns": frame,
        "frame": frame.set_index("image_id"),
        "series": frame.set_index("image_id")["prediction"],
        "levels": frame.set_index([record_ids // 2, "image_id"]),
    }[score_form]

    np.testing.assert_array_equal(decode_model([0, 1], table, scores).predictions, labels)
    with pytest.raises(InputError, match="'image_id' differs from the validation set's"):
        decode_model([0, 1], table, scores.iloc[::-1])


@pytest.mark.parametrize("table_form", ["tuple", "tuple with a column", "missing group"])
def test_ids_show_another_order_in_each_form_of_the_validation_set(decode_model, table_form):
    labels, index = np.resize([0, 1], ROW_COUNT), pd.RangeIndex(ROW_COUNT, name="image_id")
    frame = pd.DataFrame(FEATURES, index, ["f0", "f1"])
    groups = np.resize([1, 2, np.nan], ROW_COUNT)
    table, options = {
        "tuple": ((frame, labels), {}),
        "tuple with a column": ((frame.reset_index(), labels), {"excluded_columns": ["image_id"]}),
        "missing group": (
            frame.assign(label=labels, fitzpatrick=groups).reset_index(),
            {"group_column": "fitzpatrick"},
        ),
    }[table_form]
    scores = pd.Series(labels, index, name="prediction")

    model = decode_model([0, 1], table, scores, **options)

    np.testing.assert_array_equal(model.predictions, labels)
    with pytest.raises(InputError, match="'image_id' differs from the validation set's"):
        decode_model([0, 1], table, scores.iloc[::-1], **options)


@pytest.mark.parametrize("reversed_label", ["a", "d"])
def test_index_of_each_series_in_a_mapping_shows_another_order(decode_model, reversed_label):
    names, index = list("abcd"), pd.RangeIndex(ROW_COUNT, name="image_id")
    labels = pd.Series(np.resize(names, ROW_COUNT), index)
    table = pd.DataFrame(FEATURES, index, ["f0", "f1"]).assign(label=labels)
    scores = {name: (labels == name).astype(float) for name in names}

    assert decode_model(names, table, scores).predictions.tolist() == [0, 1, 2, 3] * 30
    scores[reversed_label] = scores[reversed_label].iloc[::-1]
    with pytest.raises(InputError, match="'image_id' differs from the validation set's"):
        decode_model(names, table, scores)


@pytest.mark.parametrize(
    ("header", "rows"),
    [
        ('"grade 1" "Bowen\u2019s 2"', ["0.9 0.1", "0.2 0.8"]),
        ('"grade 1" "Bowen\u2019s 2"', ["0,9 0,1", "0,2 0,8"]),
        ("image_id prediction", ['IMG "grade 1"', 'IMG "Bowen\u2019s 2"']),
        ("predicted label", ["grade 1", "Bowen\u2019s 2"]),
        ("image_id,prediction", ["IMG 1,grade 1", "IMG 2,Bowen\u2019s 2"]),
    ],
)
def test_space_separates_scores_unless_it_is_part_of_a_cell(decode_model, tmp_path, header, rows):
    names, path = ["grade 1", "Bowen\u2019s 2"], tmp_path / "scores.csv"
    path.write_text("\n".join([header, *rows * (ROW_COUNT // 2)]))

    model = decode_model(names, (FEATURES, np.resize(names, ROW_COUNT)), path)

    assert model.predictions.tolist() == [0, 1] * (ROW_COUNT // 2)


@pytest.mark.parametrize("is_indexed", [False, True])
def test_scores_may_have_binary_ids(decode_model, is_indexed):
    labels, record_ids = np.resize([0, 1], ROW_COUNT), [bytes([255, i]) for i in range(ROW_COUNT)]
    table = pd.DataFrame(FEATURES, pd.Index(record_ids, name="image_id"), ["f0", "f1"])
    scores = pd.DataFrame({"prediction": labels}, table.index)
    scores = scores if is_indexed else scores.reset_index()

    model = decode_model([0, 1], table.assign(label=labels), scores)

    np.testing.assert_array_equal(model.predictions, labels)
