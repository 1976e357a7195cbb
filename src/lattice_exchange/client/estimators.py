"""Conversions from and to scikit-learn estimators. scikit-learn is imported on first use."""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from lattice_exchange.client.errors import InputError
from lattice_exchange.models.export import decode_model
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.specs import ModelSpec

_AUTO_BATCH_SIZE = 200  # MLPClassifier's value of batch_size="auto".


def load_estimator(source: bytes | str | Path) -> Any:
    """Return a fitted `LogisticRegression` or `MLPClassifier` for a model file.

    It takes arrays in the schema's order, and data frames with their feature columns in any order.
    Its `classes_` are sorted, as scikit-learn's metrics expect. They are strings if the uploaded
    labels were. Otherwise they are integers if every class name is an integer, booleans for `True`
    and `False`, and else the names.
    """
    from lattice_exchange.client.fitted_estimators import build_estimator

    return build_estimator(decode_model(source))


def build_model_spec(estimator: Any, *, train_row_count: int) -> ModelSpec:
    """Describe a `LogisticRegression` or `MLPClassifier`, alone or after a `StandardScaler`.

    Only the architecture and the penalty carry over. The exchange always standardizes features
    and chooses the optimizer.

    Args:
        estimator: Fitted or not.
        train_row_count: Size of the buyer's training set. `MLPClassifier` applies `alpha` to each
            batch, so the equivalent penalty on the summed loss depends on it.

    Raises:
        InputError: The exchange would value a different model than `estimator`.
    """
    type_name = type(estimator).__name__
    if type_name == "Pipeline":
        *preprocessors, (_, classifier) = estimator.steps
        step_names = [type(step).__name__ for _, step in preprocessors]
        _require_support(step_names in ([], ["StandardScaler"]), f"the pipeline steps {step_names}")
        return build_model_spec(classifier, train_row_count=train_row_count)
    if type_name == "LogisticRegression":
        return _build_logistic_spec(estimator.get_params())
    _require_support(type_name == "MLPClassifier", f"the type {type_name}")
    return _build_mlp_spec(estimator.get_params(), train_row_count)


def _build_logistic_spec(parameters: dict[str, Any]) -> ModelSpec:
    penalty = parameters.get("penalty", "l2")
    _require_support(penalty in ("l2", "deprecated"), f"{penalty=}")
    _require_support(not parameters.get("l1_ratio"), f"l1_ratio={parameters.get('l1_ratio')}")
    class_weight = parameters["class_weight"]
    _require_support(class_weight in (None, "balanced"), "a class_weight other than 'balanced'")
    _require_support(parameters["fit_intercept"], "fit_intercept=False")
    _require_support(0 < parameters["C"] < math.inf, f"C={parameters['C']}")
    return ModelSpec(
        kind="logistic_regression", l2_penalty=float(1 / parameters["C"]), class_weight=class_weight
    )


def _build_mlp_spec(parameters: dict[str, Any], train_row_count: int) -> ModelSpec:
    sizes = parameters["hidden_layer_sizes"]
    layer_sizes = list(sizes) if isinstance(sizes, Iterable) else [sizes]
    _require_support(len(layer_sizes) == 1, f"hidden_layer_sizes={sizes}")
    _require_support(parameters["activation"] == "relu", f"activation={parameters['activation']!r}")
    _require_support(parameters["alpha"] > 0, f"alpha={parameters['alpha']}")
    batch_size = train_row_count if parameters["solver"] == "lbfgs" else parameters["batch_size"]
    batch_size = _AUTO_BATCH_SIZE if batch_size == "auto" else batch_size
    batch_count = max(1.0, train_row_count / max(batch_size, 1))
    l2_penalty = float(parameters["alpha"] * batch_count)
    return ModelSpec(kind="mlp", hidden_units=int(layer_sizes[0]), l2_penalty=l2_penalty)


def _require_support(is_supported: bool, description: str) -> None:
    if not is_supported:
        raise InputError(
            ErrorCode.INVALID_REQUEST,
            f"model does not support {description}; expected a ModelSpec, an L2-penalized "
            "LogisticRegression or an MLPClassifier with one ReLU layer",
        )
