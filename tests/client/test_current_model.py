"""The validation predictions that the SDK takes from a fitted estimator."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.model_selection import FixedThresholdClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.svm import LinearSVC

from lattice_exchange import ModelSpec
from lattice_exchange.client import Client, InputError
from lattice_exchange.client.current_model import add_current_scores, select_current_model
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import TaskRequest

FEATURES = np.random.default_rng(0).normal(size=(200, 3)).astype(np.float32)
LABELS = np.where(FEATURES[:, 0] + np.random.default_rng(1).normal(size=200) > 0, "yes", "no")
FRAME = pd.DataFrame(FEATURES, columns=["f0", "f1", "f2"])
SCHEMA = SimpleNamespace(class_names=["yes", "no"], input_width=3, feature_names=())


def predict_rows(model=None, current_scores=None, validation="validation.csv", metric="accuracy"):
    rows = encode_dataset(FEATURES, LABELS)
    scores = add_current_scores(
        TaskRequest(rows, rows, metric=metric),
        select_current_model(model, current_scores),
        validation=validation,
        get_schema=lambda: SCHEMA,
        has_text_labels=True,
    ).current_scores
    if scores is None:
        return None
    values = np.eye(len(scores.labels))[scores.predictions]
    if scores.probabilities:
        values = np.frombuffer(scores.probabilities, "<f8").reshape(200, -1)
    return pd.DataFrame(values, columns=scores.labels)


@pytest.mark.parametrize(
    "model", [None, ModelSpec(), make_pipeline(StandardScaler(), LogisticRegression())]
)
def test_unfitted_model_supplies_no_scores(model):
    assert predict_rows(model) is None


def test_tuned_threshold_decides_the_predictions():
    model = FixedThresholdClassifier(LogisticRegression(), threshold=0.8).fit(FEATURES, LABELS)

    assert list(predict_rows(current_scores=model).idxmax(axis=1)) == list(model.predict(FEATURES))


def test_auroc_uses_probabilities_or_the_decision_function():
    forest = RandomForestClassifier(5, max_depth=2, random_state=0).fit(FEATURES, LABELS)
    machine = LinearSVC().fit(FEATURES, LABELS)

    for model, scores in [
        (forest, forest.predict_proba(FEATURES)[:, 1]),
        (machine, machine.decision_function(FEATURES)),
    ]:
        uploaded = predict_rows(current_scores=model, metric="auroc")["yes"]
        assert roc_auc_score(LABELS, uploaded) == pytest.approx(roc_auc_score(LABELS, scores))


@pytest.mark.parametrize("validation", [FRAME.assign(label=LABELS), "validation.csv"])
def test_estimator_gets_the_columns_in_the_order_of_its_fit(validation):
    columns = FRAME[["f1", "f2", "f0"]]
    model = make_pipeline(StandardScaler(), LogisticRegression()).fit(columns, LABELS)

    predictions = predict_rows(model, validation=validation).idxmax(axis=1)

    assert list(predictions) == list(model.predict(columns))


def test_current_scores_take_precedence_over_a_fitted_model():
    model = LogisticRegression().fit(FEATURES, LABELS)

    assert list(predict_rows(model, LABELS).idxmax(axis=1)) == list(LABELS)


def test_estimator_that_cannot_predict_the_rows_is_refused():
    with pytest.raises(InputError, match=r"LogisticRegression cannot predict.*ValueError"):
        predict_rows(LogisticRegression().fit(FEATURES[:, :2], LABELS))
    with pytest.raises(InputError, match=r"cannot predict.*NotFittedError"):
        predict_rows(current_scores=LogisticRegression())


def test_estimator_without_feature_names_needs_columns_in_the_order_of_the_schema(tmp_path):
    client = Mock(get_schema=lambda _schema_version: SCHEMA)
    model, frame = LogisticRegression().fit(FEATURES, LABELS), FRAME.assign(label=LABELS)
    frame[["f1", "f0", "label", "f2"]].to_csv(path := tmp_path / "validation.csv")

    Client.create_task(client, train=frame, validation=frame, current_scores=model)
    with pytest.raises(InputError, match="validation: the columns are not in the schema's order"):
        Client.create_task(client, train=frame, validation=path, current_scores=model)

    client._transport.call_route.assert_called_once()
