"""The free alternative, against a grid search with scikit-learn."""

import itertools

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import get_scorer
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from lattice_exchange.client import load_estimator
from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.models.export import ExportedModel, encode_model
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData

WIDTH = 160
CLASS_SHARES = (0.75, 0.2, 0.05)


def draw_rows(row_count, seed):
    centers = np.random.default_rng(0).normal(0, 0.13, (len(CLASS_SHARES), WIDTH))
    rng = np.random.default_rng(seed)
    labels = rng.choice(len(CLASS_SHARES), row_count, p=CLASS_SHARES)
    features = 50 + 3 * (centers[labels] + rng.normal(size=(row_count, WIDTH)))
    return features.astype(np.float32), labels


REFERENCE, TRAIN, VALIDATION = draw_rows(400, 1), draw_rows(400, 2), draw_rows(3_000, 3)
CONTEXT = build_context(fit_transform(*REFERENCE), *REFERENCE, len(CLASS_SHARES))


def search_grid(metric):
    scaler = StandardScaler().fit(TRAIN[0])
    with_reference = tuple(map(np.concatenate, zip(TRAIN, REFERENCE, strict=True)))
    grid = itertools.product([TRAIN, with_reference], [1, 10, 100, 1_000], [None, "balanced"])
    models = [
        LogisticRegression(C=1 / penalty, class_weight=weight).fit(
            scaler.transform(features), labels
        )
        for (features, labels), penalty, weight in grid
    ]
    validation = scaler.transform(VALIDATION[0]), VALIDATION[1]
    return 100 * max(get_scorer(metric)(model, *validation) for model in models)


@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy"])
def test_tuning_matches_a_grid_search_and_beats_the_untuned_model(metric):
    task = prepare_task(CONTEXT, TaskData(*TRAIN, *VALIDATION, ModelSpec(), metric))

    expected_score = search_grid(metric)
    assert expected_score - 0.3 < task.free_model.score < expected_score + 1.5
    assert task.free_gain > max(task.reference_gain, 0) + 2


def test_the_layers_of_each_free_model_reproduce_its_score_on_the_original_features():
    train = (array[TRAIN[1] != 1] for array in TRAIN)

    task = prepare_task(CONTEXT, TaskData(*train, *VALIDATION, ModelSpec("mlp", hidden_units=16)))

    assert len(task.free_models) == 4
    for model in task.free_models:
        estimator = load_estimator(encode_model(ExportedModel(("0", "1", "2"), model.layers)))
        assert 100 * estimator.score(*VALIDATION) == pytest.approx(model.score, abs=0.05)


def test_networks_of_other_validation_rows_and_metrics_change_no_model():
    model, networks = ModelSpec("mlp", hidden_units=16), {}
    for seed, metric in enumerate(["auroc", "balanced_accuracy", "accuracy"], 4):
        data = TaskData(*TRAIN, *draw_rows(100, seed), model, metric)
        prepare_task(CONTEXT, data, networks=networks)
    data = TaskData(*TRAIN, *VALIDATION, model)

    tasks = prepare_task(CONTEXT, data, networks=networks), prepare_task(CONTEXT, data)

    np.testing.assert_equal(*([(x.spec, x.layers) for x in task.free_models] for task in tasks))


@pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning")
def test_tuned_mlp_matches_scikit_learn_on_a_wide_nonlinear_task():
    rng = np.random.default_rng(0)
    factors = rng.normal(size=(6_000, 12))
    features = factors @ rng.normal(size=(12, 200)) + 4 * rng.normal(size=(6_000, 200))
    features, labels = features.astype(np.float32), (factors[:, 0] * factors[:, 1] > 0).astype(int)
    reference, train, validation = zip(
        np.split(features, [500, 2_000]), np.split(labels, [500, 2_000]), strict=True
    )
    context = build_context(fit_transform(*reference), *reference, 2)

    task = prepare_task(context, TaskData(*train, *validation, ModelSpec("mlp", hidden_units=32)))

    expected_score = 100 * max(
        make_pipeline(StandardScaler(), MLPClassifier(32, alpha=alpha, max_iter=80, random_state=0))
        .fit(features[:2_000], labels[:2_000])
        .score(*validation)
        for alpha in (0.3, 1, 3)
    )
    assert expected_score > 75
    assert task.free_model.score > expected_score - 1
