"""Delivered models as scikit-learn estimators that match a data frame's columns as uploads do.

scikit-learn ignores column names if an estimator has none, and refuses another order if it has.
"""

import copy
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray
from sklearn import linear_model, metrics, neural_network

from lattice_exchange.client.errors import classify_errors
from lattice_exchange.datasets.feature_order import find_column_names, find_feature_order
from lattice_exchange.models.export import ExportedModel


class _FractionalLabelMixin:
    """scikit-learn's metrics refuse labels such as 0.5, which they take for a regression's."""

    def score(self: Any, X: Any, y: Any, sample_weight: Any = None) -> float:  # noqa: N803
        predictions = self.predict(X)
        if self.classes_.dtype.kind == "f":
            y, predictions = np.asarray(y, float).astype(str), predictions.astype(str)
        return float(metrics.accuracy_score(y, predictions, sample_weight=sample_weight))


class LogisticRegression(_FractionalLabelMixin, linear_model.LogisticRegression):  # type: ignore[misc]
    """A delivered linear model. Its other prediction methods call `decision_function`."""

    def decision_function(self, X: Any) -> Any:  # noqa: N803
        return linear_model.LogisticRegression.decision_function(*_align_columns(self, X))


class MLPClassifier(_FractionalLabelMixin, neural_network.MLPClassifier):  # type: ignore[misc]
    """A delivered network."""

    def predict(self, X: Any) -> Any:  # noqa: N803
        return self.classes_[self.predict_proba(X).argmax(axis=1)]

    def predict_proba(self, X: Any) -> Any:  # noqa: N803
        return neural_network.MLPClassifier.predict_proba(*_align_columns(self, X))


def build_estimator(model: ExportedModel) -> LogisticRegression | MLPClassifier:
    """Return the fitted estimator that computes `model`."""
    names = model.class_names
    labels = np.array(names) if model.has_text_labels else _convert_labels(names)
    order = np.argsort(labels)
    weights, biases = (array[..., order] for array in model.layers[-1])
    if len(labels) == 2:  # scikit-learn gives a binary classifier one logit.
        weights, biases = np.diff(weights), np.diff(biases)
    estimator: LogisticRegression | MLPClassifier
    if len(model.layers) == 1:
        estimator = LogisticRegression()
        estimator.coef_, estimator.intercept_ = weights.T, biases
    else:
        hidden_weights, hidden_biases = model.layers[0]
        estimator = MLPClassifier(hidden_layer_sizes=(len(hidden_biases),))
        # One step creates the rest of the fitted state, part of which is private.
        targets = order if labels.dtype.kind == "f" else labels
        estimator.partial_fit(np.zeros((len(order), len(hidden_weights))), targets, classes=targets)
        estimator.coefs_, estimator.intercepts_ = [hidden_weights, weights], [hidden_biases, biases]
    estimator.classes_, estimator.n_features_in_ = labels[order], len(model.layers[0][0])
    if model.feature_names:
        estimator.feature_names_in_ = np.array(model.feature_names, dtype=object)
    return estimator


def _align_columns(estimator: Any, features: Any) -> tuple[Any, Any]:
    """Return a copy of `estimator` without feature names, and `features` in the schema's order."""
    unnamed = copy.copy(estimator)
    schema_names = list(vars(unnamed).pop("feature_names_in_", ()))
    if (names := find_column_names(features)) is None:
        return unnamed, features
    with classify_errors():
        order = find_feature_order(names, unnamed.n_features_in_, schema_names)
    return unnamed, np.asarray(features)[:, order]


def _convert_labels(class_names: Sequence[str]) -> NDArray[Any]:
    """Return booleans or numbers only if their own spelling is each of `class_names`."""
    if set(class_names) == {"False", "True"}:
        return np.array([name == "True" for name in class_names])
    if all(re.fullmatch(r"0|-?[1-9][0-9]{0,19}", name) for name in class_names):
        for integer_type in (np.int64, np.uint64):
            with suppress(OverflowError):
                return np.array([int(name) for name in class_names], integer_type)
    else:
        with suppress(ValueError):
            numbers = [float(name) for name in class_names]
            spellings = [repr(number).removesuffix(".0") for number in numbers]
            if spellings == list(class_names) and np.isfinite(numbers).all():
                return np.array(numbers)
    return np.array(class_names)
