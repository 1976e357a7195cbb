"""The validation predictions of the model that a buyer already has."""

from collections.abc import Callable
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import numpy as np
from msgspec.structs import replace

from lattice_exchange.client.errors import InputError, classify_errors
from lattice_exchange.datasets.current_scores import CurrentScoreEncoder
from lattice_exchange.datasets.feature_order import find_column_names, find_feature_order
from lattice_exchange.datasets.uploads import DataSource
from lattice_exchange.protocol.api import SchemaInfo, decode_features
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.specs import RANKING_METRICS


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
) -> TaskRequest:
    """Return `request` with the result of `select_current_model` as its `current_scores`."""
    if source is None:
        return request
    schema, predictions = get_schema(), None
    if _is_estimator(source):
        try:
            features = _get_features(source, request, validation, schema)
            # Unlike the largest score, `predict` applies any tuned threshold.
            predictions = source.predict(features)
            is_ranked = request.metric in RANKING_METRICS
            source = _predict_scores(source, features) if is_ranked else None
        except Exception as error:  # The estimator is the caller's code.
            raise InputError(
                ErrorCode.INVALID_REQUEST,
                f"the {type(source).__name__} cannot predict the validation rows "
                f"(see the {type(error).__name__} that caused this); pass its predictions as "
                "`current_scores`",
            ) from error
    encoder = CurrentScoreEncoder(request, schema.class_names, has_text_labels=has_text_labels)
    with classify_errors():
        if source is None:
            return replace(request, current_scores=encoder.encode_scores(predictions))
        scores = encoder.encode_scores(source)
        if predictions is not None:
            scores = encoder.add_predictions(scores, predictions)
        return replace(request, current_scores=scores)


def _is_estimator(source: Any) -> bool:
    return callable(getattr(source, "predict", None))


def _predict_scores(estimator: Any, features: Any) -> dict[Any, Any]:
    """Return the probabilities or the logits of each class."""
    if hasattr(estimator, "predict_proba"):
        scores = np.asarray(estimator.predict_proba(features))
    else:
        scores = np.asarray(estimator.decision_function(features))
    columns = (-scores / 2, scores / 2) if scores.ndim == 1 else scores.T
    return dict(zip(estimator.classes_, columns, strict=True))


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
