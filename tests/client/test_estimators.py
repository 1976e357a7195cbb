"""`ModelSpec` from scikit-learn estimators."""

import numpy as np
import pytest
from sklearn.decomposition import PCA
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier
from sklearn.linear_model import LogisticRegression, LogisticRegressionCV
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import Pipeline, make_pipeline
from sklearn.preprocessing import MinMaxScaler, StandardScaler

from lattice_exchange import BoostingSpec, ModelSpec
from lattice_exchange.client import InputError, build_model_spec
from lattice_exchange.client.estimators import SUPPORTED_PARAMETERS

# scikit-learn 1.10 adds the first, and removes the others.
VERSIONED_NAMES = {"alpha", "penalty", "n_jobs"}
ABSENT_NAMES = {LogisticRegression: VERSIONED_NAMES - set(LogisticRegression().get_params())}
# A value other than the default for every parameter, by what the exchange must do with it.
HONORED_VALUES = {
    LogisticRegression: {"C": 0.25, "alpha": 4.0, "class_weight": "balanced"},
    MLPClassifier: {"hidden_layer_sizes": 32, "alpha": 0.5, "batch_size": 256},
    HistGradientBoostingClassifier: {
        **{"learning_rate": 0.3, "max_iter": 20, "max_leaf_nodes": 8, "max_depth": 3},
        **{"min_samples_leaf": 5, "l2_regularization": 2.0, "early_stopping": False},
        "class_weight": "balanced",
    },
}
REFUSED_VALUES = {
    StandardScaler: {"with_mean": False, "with_std": False},
    LogisticRegression: {
        **{"penalty": None, "l1_ratio": 1.0, "fit_intercept": False, "dual": True},
        **{"solver": "liblinear", "max_iter": 2, "tol": 0.5},
    },
    MLPClassifier: {
        **{"activation": "tanh", "solver": "sgd", "learning_rate_init": 1e-6, "shuffle": False},
        **{"beta_1": 0.1, "beta_2": 0.1, "epsilon": 1.0, "warm_start": True},
        **{"early_stopping": True, "max_iter": 2, "n_iter_no_change": 1, "tol": 0.5},
    },
    HistGradientBoostingClassifier: {
        **{"loss": "exponential", "max_features": 0.5, "max_bins": 16, "warm_start": True},
        **{"categorical_features": np.array([0, 1]), "monotonic_cst": [1, 0, 0], "tol": 0.5},
        **{"interaction_cst": "pairwise", "scoring": "accuracy", "validation_fraction": 0.5},
        "n_iter_no_change": 1,
    },
}
IRRELEVANT_VALUES = {
    StandardScaler: {"copy": False},
    LogisticRegression: {
        "intercept_scaling": 9,
        "n_jobs": 1,
        "random_state": 7,
        "verbose": 1,
        "warm_start": True,
    },
    MLPClassifier: {
        **{"learning_rate": "invscaling", "power_t": 2.0, "momentum": 0.1, "max_fun": 1},
        **{"nesterovs_momentum": False, "validation_fraction": 0.5, "verbose": True},
    },
    HistGradientBoostingClassifier: {"random_state": 7, "verbose": 1},
}


def list_cases(values_by_type):
    return [
        (type_, name, value)
        for type_, values in values_by_type.items()
        for name, value in values.items()
        if name not in ABSENT_NAMES.get(type_, ())
    ]


def build_pipeline(step):
    if isinstance(step, StandardScaler):
        return make_pipeline(step, LogisticRegression())
    return make_pipeline(StandardScaler(), step)


def build_spec(estimator):
    return build_model_spec(estimator, train_row_count=1_000)


@pytest.mark.parametrize("step_type", list(REFUSED_VALUES))
def test_every_parameter_is_classified(step_type):
    tables = (HONORED_VALUES, REFUSED_VALUES, IRRELEVANT_VALUES)
    tested_names = {name for table in tables for name in table.get(step_type, ())}
    names = set(step_type().get_params())

    assert set(SUPPORTED_PARAMETERS[step_type.__name__]) == names | ABSENT_NAMES.get(
        step_type, set()
    )
    assert names - tested_names == ({"random_state"} if step_type is MLPClassifier else set())


def test_every_pipeline_parameter_is_classified():
    assert set(SUPPORTED_PARAMETERS["Pipeline"]) == set(Pipeline([]).get_params(deep=False))


@pytest.mark.parametrize(("step_type", "name", "value"), list_cases(HONORED_VALUES))
def test_honored_parameter_changes_the_spec(step_type, name, value):
    spec = build_spec(build_pipeline(step_type(**{name: value})))

    assert spec != build_spec(build_pipeline(step_type()))


@pytest.mark.parametrize(("step_type", "name", "value"), list_cases(REFUSED_VALUES))
def test_other_training_is_refused_by_parameter_name(step_type, name, value):
    with pytest.raises(InputError, match=rf"{step_type.__name__}\({name}="):
        build_spec(build_pipeline(step_type(**{name: value})))


@pytest.mark.filterwarnings(
    "ignore::sklearn.exceptions.ConvergenceWarning", "ignore::FutureWarning"
)
@pytest.mark.parametrize(("step_type", "name", "value"), list_cases(IRRELEVANT_VALUES))
def test_irrelevant_parameter_does_not_change_scikit_learns_model(step_type, name, value):
    features, labels = np.random.default_rng(0).normal(size=(20, 3)), np.arange(20) % 2
    seed = {"random_state": 0} if step_type is MLPClassifier else {}
    pipelines = [build_pipeline(step_type(**seed, **options)) for options in ({}, {name: value})]

    expected, actual = (
        x.fit(features.copy(), labels).predict_proba(features.copy()) for x in pipelines
    )

    np.testing.assert_allclose(actual, expected)
    assert build_spec(pipelines[1]) == build_spec(pipelines[0])


def test_unlisted_parameter_must_have_its_default(monkeypatch):
    monkeypatch.delitem(SUPPORTED_PARAMETERS["LogisticRegression"], "verbose")

    assert build_spec(build_pipeline(LogisticRegression())) == ModelSpec()
    with pytest.raises(InputError, match="verbose=1"):
        build_spec(build_pipeline(LogisticRegression(verbose=1)))


@pytest.mark.parametrize(
    ("step", "expected_spec"),
    [
        (LogisticRegression(C=0.25, max_iter=1_000, tol=1e-6), ModelSpec(l2_penalty=4.0)),
        (make_pipeline("passthrough", None, LogisticRegression()), ModelSpec()),
        (MLPClassifier((64,), alpha=0.512, batch_size=256), ModelSpec("mlp", 64, 2.0)),
        (MLPClassifier(np.array([32]), alpha=0.5, random_state=1), ModelSpec("mlp", 32, 2.5)),
        (MLPClassifier([64, 32, 16], alpha=0.2), ModelSpec("mlp", hidden_layer_sizes=(64, 32, 16))),
    ],
)
def test_supported_estimator_keeps_its_architecture_and_penalty(step, expected_spec):
    assert build_spec(build_pipeline(step)) == expected_spec


def test_boosted_trees_need_no_scaler():
    expected_spec = ModelSpec("gradient_boosting", l2_penalty=0, boosting=BoostingSpec(max_iter=30))

    assert build_spec(HistGradientBoostingClassifier(max_iter=30)) == expected_spec


@pytest.mark.parametrize(
    ("estimator", "expected_cause"),
    [
        (LogisticRegression(), r"make_pipeline\(StandardScaler\(\), estimator\)"),
        (make_pipeline("passthrough", MLPClassifier()), r"make_pipeline\(StandardScaler"),
        (RandomForestClassifier(), "RandomForestClassifier"),
        (build_pipeline(LogisticRegressionCV()), "LogisticRegressionCV"),
        (build_pipeline(type("LogisticRegression", (LogisticRegression,), {})()), "the type"),
        (make_pipeline(StandardScaler(), PCA(), LogisticRegression()), "PCA"),
        (make_pipeline(MinMaxScaler(), LogisticRegression()), "MinMaxScaler"),
        (build_pipeline(LogisticRegression(class_weight={0: 2.0})), "class_weight"),
        (build_pipeline(LogisticRegression(C=float("inf"))), "C=inf"),
        (build_pipeline(LogisticRegression(C="1")), "C='1'"),
        (build_pipeline(MLPClassifier((64, 64, 64, 64))), "hidden_layer_sizes"),
        (build_pipeline(MLPClassifier((64, 4))), r"hidden_layer_sizes\[1\]"),
        (HistGradientBoostingClassifier(max_leaf_nodes=None), "max_leaf_nodes"),
        (HistGradientBoostingClassifier(max_iter=10**6), "max_iter"),
        (build_pipeline(MLPClassifier(4)), "hidden_units"),
        (build_pipeline(MLPClassifier(batch_size=8)), "batch_size"),
    ],
)
def test_different_model_is_refused_with_its_cause(estimator, expected_cause):
    with pytest.raises(InputError, match=expected_cause):
        build_spec(estimator)


@pytest.mark.parametrize(
    ("parameters", "l2_penalty"), [({}, 1.0), ({"alpha": 10}, 10.0), ({"C": 0.1}, 10.0)]
)
def test_penalty_has_the_names_of_scikit_learn_1_10(parameters, l2_penalty):
    """The stand-in has that release's signature, so that every installed version runs this."""

    class LogisticRegression:
        __module__ = "sklearn.linear_model"

        def __init__(self, alpha=1.0, C="deprecated", solver="auto", class_weight=None):  # noqa: N803
            self.alpha, self.C, self.solver, self.class_weight = alpha, C, solver, class_weight

    spec = build_spec(Pipeline([("a", StandardScaler()), ("b", LogisticRegression(**parameters))]))

    assert spec == ModelSpec(l2_penalty=l2_penalty)
