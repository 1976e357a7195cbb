"""Delivered models as plain scikit-learn objects, which pickle and convert without this package."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import numpy as np
from numpy.typing import NDArray
from sklearn.compose import ColumnTransformer
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import Pipeline
from sklearn.preprocessing import FunctionTransformer

from lattice_exchange.datasets.feature_order import expand_name_pattern, find_feature_order
from lattice_exchange.models.export import ExportedModel

_DEFAULT_NAME_PATTERN = "f{0}"


def build_estimator(model: ExportedModel, feature_names: Iterable[str] | None = None) -> Pipeline:
    """Return the fitted pipeline that computes `model`. See `load_estimator`."""
    width = len(model.layers[0][0])
    names: Sequence[str] = model.feature_names or expand_name_pattern(_DEFAULT_NAME_PATTERN, width)
    labels: list[object] | None = None if feature_names is None else list(feature_names)
    steps: list[tuple[str, Any]] = []
    if labels and all(isinstance(label, float | np.floating) for label in labels):
        order = find_feature_order(list(map(str, labels)), width, model.feature_names)
        numbers = [float(str(labels[index])) for index in order]
        names, steps = list(map(str, numbers)), _build_label_conversion(numbers)
    elif labels == list(range(width)) or (labels is None and model.has_integer_columns):
        names, steps = list(map(str, range(width))), _build_label_conversion()
    elif labels is not None:
        names = list(map(str, labels))
        names = [names[index] for index in find_feature_order(names, width, model.feature_names)]
        if all(isinstance(label, int | np.integer) for label in labels):
            steps = _build_label_conversion(list(map(int, names)))
    elif model.has_integer_names:
        steps = _build_label_conversion(list(map(int, names)))
    steps += [
        ("columns", _build_column_selector(width, names)),
        ("classifier", _build_classifier(model)),
    ]
    return Pipeline(steps)


def _build_label_conversion(labels: Sequence[float] | None = None) -> list[tuple[str, Any]]:
    """Return steps that convert numeric column labels to the strings that scikit-learn requires.

    They discard the names of a Polars frame, so a model with named features must not have them.
    `labels` select a frame's columns, and name an array's.
    """
    if find_spec("pandas") is None:  # Only pandas has integer column labels.
        return []
    frame_type = import_module("pandas").DataFrame
    steps = {
        "frame": FunctionTransformer(frame_type, kw_args={"columns": labels}),
        "labels": FunctionTransformer(frame_type.rename, kw_args={"columns": str}),
    }
    return [(name, step.set_output(transform="default")) for name, step in steps.items()]


def _build_column_selector(width: int, names: Sequence[str]) -> ColumnTransformer:
    """Select a data frame's columns by name, and an array's by index.

    A classifier alone warns about each array if it has names, and ignores a frame's if it has none.
    """
    selector = ColumnTransformer([("features", "passthrough", list(range(width)))])
    selector.set_output(transform="default").fit(np.zeros((1, width)))
    selector.feature_names_in_ = np.array(names, dtype=object)
    return selector


def _build_classifier(model: ExportedModel) -> LogisticRegression | MLPClassifier:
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
        # It refuses labels such as 0.5. Those are set afterwards.
        targets = order.astype(float) if labels.dtype.kind == "f" else labels
        estimator.partial_fit(np.zeros((len(order), len(hidden_weights))), targets, classes=targets)
        estimator._label_binarizer.classes_ = labels[order]
        estimator.coefs_, estimator.intercepts_ = [hidden_weights, weights], [hidden_biases, biases]
    estimator.classes_, estimator.n_features_in_ = labels[order], len(model.layers[0][0])
    return estimator


def _convert_labels(class_names: Sequence[str]) -> NDArray[Any]:
    """Return booleans in any letter case, or numbers whose own spellings are `class_names`."""
    if sorted(keys := list(map(str.lower, class_names))) == ["false", "true"]:
        return np.array([key == "true" for key in keys])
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
