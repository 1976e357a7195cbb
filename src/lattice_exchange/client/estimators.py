"""Conversions from and to scikit-learn estimators. scikit-learn is imported on first use."""

import inspect
import math
import operator
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from lattice_exchange.client.errors import InputError, classify_errors
from lattice_exchange.models.export import decode_model
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.specs import MAX_HIDDEN_LAYER_COUNT, BoostingSpec, ModelSpec

_AUTO_BATCH_SIZE = 200  # MLPClassifier's value of batch_size="auto".

_Check = Callable[[Any], bool]


def _accept_any_value(*names: str) -> dict[str, tuple[str, _Check]]:
    return dict.fromkeys(names, ("any value", lambda _: True))


def _accept_values(*values: object) -> tuple[str, _Check]:
    return " or ".join(map(repr, values)), lambda value: value in values


# For each parameter, the values that describe the training in docs/concepts/estimates.md. A
# parameter that is not listed, such as one of a later scikit-learn, must have its default value.
SUPPORTED_PARAMETERS: dict[str, dict[str, tuple[str, _Check]]] = {
    "Pipeline": _accept_any_value("steps", "memory", "transform_input", "verbose"),
    "StandardScaler": {
        "with_mean": _accept_values(True),
        "with_std": _accept_values(True),
        **_accept_any_value("copy"),
    },
    "LogisticRegression": {
        "C": ("a finite, positive number", lambda x: x == "deprecated" or 0 < x < math.inf),
        "alpha": ("a finite, positive number", lambda value: 0 < value < math.inf),
        "class_weight": _accept_values(None, "balanced"),
        "penalty": _accept_values("l2"),
        "l1_ratio": _accept_values(0, None),
        "fit_intercept": _accept_values(True),
        # liblinear penalizes the intercept. The other solvers find the same minimum.
        "solver": _accept_values(
            "auto",
            "lbfgs",
            "newton-cd",
            "newton-cd-gram",
            "newton-cg",
            "newton-cholesky",
            "sag",
            "saga",
        ),
        "dual": _accept_values(False),
        # The exchange trains to convergence, so only an earlier stop gives another model.
        "max_iter": ("at least 100", lambda value: value >= 100),
        "tol": ("at most 0.0001", lambda value: value <= 1e-4),
        # These do not change the minimum.
        **_accept_any_value("intercept_scaling", "n_jobs", "random_state", "verbose", "warm_start"),
    },
    "MLPClassifier": {
        "hidden_layer_sizes": (
            f"1 to {MAX_HIDDEN_LAYER_COUNT} layers",
            lambda value: 1 <= len(_list_layer_sizes(value)) <= MAX_HIDDEN_LAYER_COUNT,
        ),
        "activation": _accept_values("relu"),
        "alpha": ("a finite, positive number", lambda value: 0 < value < math.inf),
        "solver": _accept_values("adam"),
        # scikit-learn's default stands for the exchange's schedule, which has the last value.
        "batch_size": _accept_values("auto", _AUTO_BATCH_SIZE, 256),
        "learning_rate_init": _accept_values(0.001, 0.003),
        "beta_1": _accept_values(0.9),
        "beta_2": _accept_values(0.999),
        "epsilon": _accept_values(1e-8),
        "shuffle": _accept_values(True),
        "warm_start": _accept_values(False),
        "early_stopping": _accept_values(False),
        "max_iter": ("at least 200", lambda value: value >= 200),
        "n_iter_no_change": ("at least 10", lambda value: value >= 10),
        "tol": ("at most 0.0001", lambda value: value <= 1e-4),
        # Only another solver or early stopping reads these.
        **_accept_any_value("learning_rate", "power_t", "momentum", "nesterovs_momentum"),
        **_accept_any_value("max_fun", "validation_fraction"),
        # A quote is for the mean over seeds.
        **_accept_any_value("random_state", "verbose"),
    },
    "HistGradientBoostingClassifier": {
        # `BoostingSpec` checks the ranges of its fields, which have the same names.
        **_accept_any_value(*BoostingSpec.__struct_fields__),
        "l2_regularization": ("a finite number, at least 0", lambda value: 0 <= value < math.inf),
        "class_weight": _accept_values(None, "balanced"),
        "loss": _accept_values("log_loss"),
        "max_features": _accept_values(1.0),
        "max_bins": _accept_values(255),
        "categorical_features": _accept_values("from_dtype", None),
        "monotonic_cst": _accept_values(None),
        "interaction_cst": _accept_values(None),
        "warm_start": _accept_values(False),
        "scoring": _accept_values("loss"),
        "validation_fraction": _accept_values(0.1),
        "n_iter_no_change": _accept_values(10),
        "tol": _accept_values(1e-7),
        **_accept_any_value("random_state", "verbose"),
    },
}


def load_estimator(
    source: bytes | str | Path, *, feature_names: Iterable[str] | None = None
) -> Any:
    """Return a model file as a fitted scikit-learn `Pipeline`, which needs no part of this package.

    Its last step is a `LogisticRegression` or an `MLPClassifier`. It takes arrays in the schema's
    order, and selects the columns of a data frame by name. Its `classes_` are sorted, as
    scikit-learn's metrics expect. They are strings if the uploaded labels were. Otherwise they are
    numbers if every class name is one, booleans for `True` and `False` in any letter case, and
    else the names.

    Args:
        source: The file's content or path.
        feature_names: The feature columns of your data frames, in any order. Defaults to the task's
            own columns, or else the schema's names, or else `f0`, `f1` and so on.
    """
    from lattice_exchange.client.fitted_estimators import build_estimator

    with classify_errors():
        return build_estimator(decode_model(source), feature_names)


def build_model_spec(estimator: Any, *, train_row_count: int) -> ModelSpec:
    """Describe a pipeline of a `StandardScaler` and a `LogisticRegression` or `MLPClassifier`.

    A `HistGradientBoostingClassifier` needs no scaler.

    Args:
        estimator: Fitted or not.
        train_row_count: Size of the buyer's training set. `MLPClassifier` applies `alpha` to each
            batch, so the equivalent penalty on the summed loss depends on it.

    Raises:
        InputError: The exchange would value a different model than `estimator`.
    """
    *scalers, classifier = list(_iterate_steps(estimator)) or [estimator]
    type_name = _get_type_name(classifier)
    if type_name not in ("LogisticRegression", "MLPClassifier", "HistGradientBoostingClassifier"):
        raise _build_error(
            f"the type {type_name} is not supported; expected a ModelSpec, a "
            "HistGradientBoostingClassifier, or a pipeline of a StandardScaler and a "
            "LogisticRegression or an MLPClassifier"
        )
    for step_name in map(_get_type_name, scalers):
        if step_name != "StandardScaler":
            raise _build_error(f"the step {step_name} is not supported; expected a StandardScaler")
    for step in (classifier, *scalers):
        _validate_parameters(step)
    if type_name == "HistGradientBoostingClassifier":
        with classify_errors():
            return _build_boosting_spec(classifier)
    if not scalers:
        raise _build_error(
            f"the exchange standardizes features, and this {type_name} does not: pass "
            "make_pipeline(StandardScaler(), estimator)"
        )
    with classify_errors():
        if type_name == "MLPClassifier":
            return _build_mlp_spec(classifier, train_row_count)
        return ModelSpec(l2_penalty=_get_penalty(classifier), class_weight=classifier.class_weight)


def _get_penalty(classifier: Any) -> float:
    """scikit-learn 1.10 replaces `C` with its inverse `alpha`, and accepts one of the two."""
    if getattr(classifier, "C", "deprecated") == "deprecated":
        return float(classifier.alpha)
    if getattr(classifier, "alpha", 1.0) != 1.0:
        raise _build_error("LogisticRegression has both alpha and C; set only alpha")
    return float(1 / classifier.C)


def _iterate_steps(estimator: Any) -> Iterator[Any]:
    """Yield the steps of nested pipelines, without those that are switched off."""
    if _get_type_name(estimator) != "Pipeline":
        yield estimator
        return
    _validate_parameters(estimator)
    for _, step in estimator.steps:
        if step not in (None, "passthrough"):
            yield from _iterate_steps(step)


def _get_type_name(estimator: object) -> str:
    """Qualify a type outside scikit-learn, such as a subclass, which may train differently."""
    module, name = type(estimator).__module__, type(estimator).__name__
    return name if module.startswith(("sklearn.", "builtins")) else f"{module}.{name}"


def _validate_parameters(estimator: Any) -> None:
    type_name = _get_type_name(estimator)
    for name, parameter in inspect.signature(type(estimator)).parameters.items():
        value, default = getattr(estimator, name), parameter.default
        expected, check = SUPPORTED_PARAMETERS[type_name].get(name, _accept_values(default))
        with suppress(TypeError, ValueError):
            if check(value) or value == default:
                continue
        raise _build_error(f"{type_name}({name}={value!r}) is not supported; expected {expected}")


def _list_layer_sizes(sizes: Any) -> list[int]:
    return list(map(operator.index, sizes if isinstance(sizes, Iterable) else [sizes]))


def _build_mlp_spec(classifier: Any, train_row_count: int) -> ModelSpec:
    sizes = tuple(_list_layer_sizes(classifier.hidden_layer_sizes))
    batch_size = _AUTO_BATCH_SIZE if classifier.batch_size == "auto" else classifier.batch_size
    l2_penalty = float(classifier.alpha * max(1.0, train_row_count / batch_size))
    if len(sizes) > 1:
        return ModelSpec(kind="mlp", hidden_layer_sizes=sizes, l2_penalty=l2_penalty)
    return ModelSpec(kind="mlp", hidden_units=sizes[0], l2_penalty=l2_penalty)


def _build_boosting_spec(classifier: Any) -> ModelSpec:
    parameters = {name: getattr(classifier, name) for name in BoostingSpec.__struct_fields__}
    return ModelSpec(
        kind="gradient_boosting",
        l2_penalty=float(classifier.l2_regularization),
        class_weight=classifier.class_weight,
        boosting=BoostingSpec(**parameters),
    )


def _build_error(cause: str) -> InputError:
    return InputError(ErrorCode.INVALID_REQUEST, f"model: {cause}")
