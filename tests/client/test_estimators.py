"""`ModelSpec` from scikit-learn estimators."""

import pytest
from sklearn.decomposition import PCA
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from lattice_exchange import ModelSpec
from lattice_exchange.client import InputError, build_model_spec


@pytest.mark.parametrize(
    ("estimator", "expected_spec"),
    [
        (LogisticRegression(C=0.25), ModelSpec(l2_penalty=4.0)),
        (make_pipeline(StandardScaler(), LogisticRegression()), ModelSpec(l2_penalty=1.0)),
        (MLPClassifier((64,), alpha=0.5, batch_size=250), ModelSpec("mlp", 64, 2.0)),
        (MLPClassifier(32, alpha=0.5), ModelSpec("mlp", 32, 2.5)),
        (MLPClassifier(32, alpha=0.5, solver="lbfgs"), ModelSpec("mlp", 32, 0.5)),
    ],
)
def test_supported_estimator_keeps_its_architecture_and_penalty(estimator, expected_spec):
    assert build_model_spec(estimator, train_row_count=1_000) == expected_spec


@pytest.mark.parametrize(
    ("estimator", "expected_cause"),
    [
        (RandomForestClassifier(), "RandomForestClassifier"),
        (make_pipeline(PCA(), LogisticRegression()), "PCA"),
        (LogisticRegression(l1_ratio=1.0), "l1_ratio"),
        (LogisticRegression(class_weight={0: 2.0}), "class_weight"),
        (LogisticRegression(C=float("inf")), "C=inf"),
        (MLPClassifier((64, 64)), "hidden_layer_sizes"),
        (MLPClassifier(activation="tanh"), "tanh"),
    ],
)
def test_different_model_is_refused_with_its_cause(estimator, expected_cause):
    with pytest.raises(InputError, match=expected_cause):
        build_model_spec(estimator, train_row_count=1_000)
