"""The validation predictions of the model that a buyer already has."""

from collections.abc import Callable, Mapping
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lattice_exchange.client.errors import InputError, classify_errors
from lattice_exchange.datasets.class_lists import ClassList
from lattice_exchange.datasets.current_scores import CurrentScoreEncoder
from lattice_exchange.datasets.feature_order import find_column_names, find_feature_order
from lattice_exchange.datasets.score_order import ValidationIdReader
from lattice_exchange.datasets.uploads import DataSource
from lattice_exchange.protocol.api import SchemaInfo, decode_features
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.specs import RANKING_METRICS

# The attributes in which scikit-learn's wrappers keep the estimator that they call.
_INNER_NAMES = ("best_estimator_", "final_estimator_", "estimator_")


def select_current_model(model: Any, current_scores: Any) -> Any:
    """Return `current_scores`, or else `model` if it is fitted, or else None."""
    return model if current_scores is None and hasattr(model, "classes_") else current_scores


def reads_columns_by_index(source: Any) -> bool:
    """Return whether `source` is an estimator that was fitted without feature names."""
    return _is_estimator(source) and not hasattr(source, "feature_names_in_")


def add_current_scores(
    request: TaskRequest,
    source: Any,
    *,
    validation: DataSource,
    get_schema: Callable[[], SchemaInfo],
    has_text_labels: bool,
    class_lists: Mapping[str, ClassList] | None = None,
    read_ids: ValidationIdReader | None = None,
    encoding: str | None = None,
) -> TaskRequest:
    """Return `request` with the result of `select_current_model` as its `current_scores`."""
    if source is None:
        return request
    schema = get_schema()
    with classify_errors():
        encoder = CurrentScoreEncoder(
            request,
            schema.class_names,
            has_text_labels=has_text_labels,
            class_lists=class_lists,
            encoding=encoding,
        )
        if not _is_estimator(source):
            return replace(request, current_scores=encoder.encode_scores(source, read_ids))
    is_ranked, has_margins = request.metric in RANKING_METRICS, not hasattr(source, "predict_proba")
    if is_ranked and has_margins and _has_pairwise_scores(source):
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            "current_scores: decision_function_shape='ovo' scores pairs of classes; use 'ovr'",
        )
    try:
        features = _get_features(source, request, validation, schema)
        # Unlike the largest score, `predict` applies any tuned threshold.
        predictions = source.predict(features)
        scores = _predict_scores(source, features) if is_ranked else None
    except Exception as error:  # The estimator is the caller's code.
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            f"the {type(source).__name__} cannot predict the validation rows "
            f"(see the {type(error).__name__} that caused this); pass its predictions as "
            "`current_scores`",
        ) from error
    with classify_errors():
        if (classes := getattr(source, "classes_", None)) is None:
            return replace(request, current_scores=encoder.encode_scores(predictions))
        encoded = encoder.encode_model_output(classes, predictions, scores, has_margins=has_margins)
        return replace(request, current_scores=encoded)


def _is_estimator(source: Any) -> bool:
    return callable(getattr(source, "predict", None))


def _has_pairwise_scores(estimator: Any) -> bool:
    """Return whether `estimator`, or one whose scores it returns, has a column for each pair."""
    if len(getattr(estimator, "classes_", ())) <= 2:
        return False
    while estimator is not None and getattr(estimator, "decision_function_shape", "") != "ovo":
        inner = (getattr(estimator, name) for name in _INNER_NAMES if hasattr(estimator, name))
        estimator = estimator.steps[-1][1] if hasattr(estimator, "steps") else next(inner, None)
    return estimator is not None


def _predict_scores(estimator: Any, features: Any) -> NDArray[Any]:
    """Return a column of probabilities or margins for each class."""
    if hasattr(estimator, "predict_proba"):
        scores = np.asarray(estimator.predict_proba(features))
    else:
        scores = np.asarray(estimator.decision_function(features))
    scores = np.stack([-scores / 2, scores / 2], axis=1) if scores.ndim == 1 else scores
    if scores.shape[1:] != (class_count := len(estimator.classes_),):
        raise ValueError(f"expected {class_count} columns, got shape {scores.shape}")
    return scores


def _get_features(
    estimator: Any, request: TaskRequest, validation: DataSource, schema: SchemaInfo
) -> Any:
    """Return the validation rows with the columns that `estimator` was fitted on."""
    features = decode_features(request.validation, "validation").astype(np.float64)
    if not (names := list(getattr(estimator, "feature_names_in_", ()))):
        return features
    if set(names) <= set(find_column_names(validation) or ()):
        return (
            validation.select(names) if hasattr(type(validation), "select") else validation[names]
        )
    features = features[
        :, np.argsort(find_feature_order(names, features.shape[1], schema.feature_names))
    ]
    # Neither library is a dependency. Without both, only a delivered model has feature names.
    if (library := next(filter(find_spec, ("pandas", "polars")), None)) is None:
        return features
    return import_module(library).DataFrame(dict(zip(names, features.T, strict=True)))
