"""The baseline's fits, which a node runs as separate jobs."""

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.free_alternative import (
    group_task_fits,
    list_task_fits,
    run_task_fit,
)
from lattice_exchange.valuation.tasks.scaler import Scaler
from lattice_exchange.valuation.tasks.standardized_task import standardize_task
from lattice_exchange.valuation.tasks.task import prepare_task, train_networks
from lattice_exchange.valuation.types import TaskData

MLP = ModelSpec("mlp", hidden_units=16)


def draw_rows(row_count, seed, class_count=3):
    rng = np.random.default_rng(seed)
    labels = rng.integers(class_count, size=row_count)
    return (rng.normal(size=(row_count, 6)) + 4 * np.eye(6)[labels]).astype(np.float32), labels


REFERENCE, VALIDATION = draw_rows(600, 0), draw_rows(600, 1)
CONTEXT = build_context(fit_transform(*REFERENCE), *REFERENCE, 3)


def test_only_the_reference_fit_learns_a_class_that_the_buyer_lacks():
    data = TaskData(*draw_rows(60, 2, class_count=2), *VALIDATION, MLP)

    task = prepare_task(CONTEXT, data)

    assert task.baseline_score == pytest.approx(100 * np.mean(VALIDATION[1] < 2), abs=2)
    assert task.baseline_score + task.reference_gain > 97
    assert len({seed.tobytes() for seed in task.baseline_probabilities}) == 3


def test_class_that_the_buyer_lacks_has_a_baseline_auroc_of_one_half():
    train, (features, labels) = draw_rows(60, 2, class_count=2), VALIDATION
    estimator = make_pipeline(StandardScaler(), LogisticRegression()).fit(*train)
    probabilities = np.pad(estimator.predict_proba(features), ((0, 0), (0, 1)))

    task = prepare_task(CONTEXT, TaskData(*train, *VALIDATION, ModelSpec(), "auroc"))

    expected_score = 100 * roc_auc_score(labels, probabilities, multi_class="ovr")
    assert task.baseline_score == pytest.approx(expected_score, abs=0.1)


def test_every_fit_refuses_an_invalid_task():
    data = TaskData(*draw_rows(60, 2, class_count=1), *VALIDATION, MLP)
    for fit in list_task_fits(MLP, 6):
        with pytest.raises(LatticeError, match="train must have at least 2 classes"):
            run_task_fit(CONTEXT, data, fit)


@pytest.mark.parametrize("model", [ModelSpec(), MLP], ids=lambda model: model.kind)
def test_parallel_jobs_train_each_network_of_a_serial_preparation_once(model):
    data = TaskData(*draw_rows(300, 2), *VALIDATION, model)
    prepare_task(CONTEXT, data, networks=(expected := {}))

    task = standardize_task(CONTEXT, data)
    parts = [train_networks(task, fits) for fits in group_task_fits(model, 6)]

    assert sum(map(len, parts)) == len(expected)
    np.testing.assert_equal({key: x for part in parts for key, x in part.items()}, expected)


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_scaler_matches_scikit_learn_on_offset_and_constant_features(dtype):
    rows = np.random.default_rng(0).normal([0, 1_000, 0.1], [1e-3, 2, 0], (700, 3)).astype(dtype)
    rows[0, 0] = 1_000

    scores = Scaler.from_features(rows[:600]).standardize_features(rows[:600], rows[600:])

    expected = StandardScaler().fit(rows[:600].astype(float)).transform(rows.astype(float))
    np.testing.assert_allclose(scores, expected, rtol=1e-6, atol=1e-6)
