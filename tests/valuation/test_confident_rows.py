"""Ranking metrics keep the order of rows whose probabilities are nearly 0 or 1."""

import math

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import average_precision_score, roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.specs import RANKING_METRICS, ModelSpec, OperatingPoint
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.in_process_market import GaussianClasses, InProcessMarket

POINT = OperatingPoint(1, 0.5)
LABELS = np.repeat([0, 1], 500)
MARGINS = np.random.default_rng(0).normal(30 * LABELS - 60, 40).astype(np.float32)


def compute_expected_score(metric, is_positive, scores):
    if metric == "auroc":
        return 100 * roc_auc_score(is_positive, scores)
    if metric == "average_precision":
        return 100 * average_precision_score(is_positive, scores)
    if metric == "partial_auroc":
        standardized = roc_auc_score(~is_positive, -scores, max_fpr=0.2)
        return 100 * (0.02 + 0.36 * (standardized - 0.5)) / 0.2
    negatives = np.sort(scores[~is_positive])
    return 100 * np.mean(scores[is_positive] > negatives[math.ceil(len(negatives) / 2) - 1])


@pytest.mark.parametrize("offset", [0, 120])
@pytest.mark.parametrize("metric", sorted(RANKING_METRICS))
def test_score_of_logits_is_that_of_their_margins(metric, offset):
    logits = np.stack([np.zeros_like(MARGINS), MARGINS + offset])

    score = Scorer.from_sorted_labels(LABELS, metric, POINT).score_logits(logits)

    assert score == pytest.approx(compute_expected_score(metric, LABELS == 1, MARGINS), abs=0.01)


def test_auroc_of_several_classes_ranks_each_by_its_log_odds():
    labels = np.repeat(np.arange(4), 200)
    logits = 80 * np.random.default_rng(0).normal(np.eye(4)[:, labels]).astype(np.float32)

    score = Scorer.from_sorted_labels(labels, "auroc").score_logits(logits)

    others = (np.logaddexp.reduce(np.delete(logits, x, axis=0)) for x in range(4))
    areas = [roc_auc_score(labels == x, logits[x] - other) for x, other in enumerate(others)]
    assert score == pytest.approx(100 * np.mean(areas), abs=0.01)


@pytest.mark.parametrize("l2_penalty", [1e-6, 1e-4, 1.0, 1e4, 1e12])
@pytest.mark.parametrize("metric", sorted(RANKING_METRICS))
def test_baseline_score_matches_scikit_learn(metric, l2_penalty):
    draw_records = GaussianClasses(class_count=2, separation=0.3).draw_records
    train, (features, labels) = draw_records(80, 2, [0, 0, 1]), draw_records(2_000, 3)
    features = 4 * features
    point = None if metric == "auroc" else POINT
    model = ModelSpec(l2_penalty=l2_penalty)
    data = TaskData(*train, features, labels, model, metric, operating_point=point)

    task = prepare_task(InProcessMarket(draw_records(200, 1)).context, data)

    classifier = LogisticRegression(C=1 / l2_penalty, max_iter=10_000)
    estimator = make_pipeline(StandardScaler(), classifier).fit(train[0].astype(float), train[1])
    scores = estimator.decision_function(features.astype(float))
    expected_score = compute_expected_score(metric, labels == 1, scores)
    assert task.baseline_score == pytest.approx(expected_score, abs=0.5)


def measure_constant_mlp_error(seed, metric, class_count=4):
    draw_records = GaussianClasses(class_count).draw_records
    train, validation = draw_records(300, seed), draw_records(1_000, 30)
    model = ModelSpec("mlp", l2_penalty=1_000, hidden_units=16)
    data = TaskData(*train, *validation, model, metric)
    task = prepare_task(InProcessMarket(draw_records(120, 1)).context, data)
    return task.baseline_score - measure_scores(train, validation, [], model).get_score(metric)


def test_nearly_constant_mlp_ranks_its_rows_and_predicts_one_class():
    errors = [measure_constant_mlp_error(seed, "auroc") for seed in range(2, 6)]

    assert abs(np.mean(errors)) < 10
    assert measure_constant_mlp_error(2, "accuracy") == pytest.approx(0, abs=0.05)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it ranks the residue of Adam")
def test_auroc_of_a_nearly_constant_mlp_matches_scikit_learn():
    for class_count, seed in [(2, 2), (2, 3), (2, 4), (4, 2), (4, 3), (4, 5)]:
        assert abs(measure_constant_mlp_error(seed, "auroc", class_count)) <= 5
