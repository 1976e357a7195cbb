"""The baseline and the predicted gain match scikit-learn's over the whole range of `l2_penalty`."""

from unittest.mock import Mock

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

from lattice_exchange.datasets.transform import fit_transform, quantize_rows
from lattice_exchange.models import logistic
from lattice_exchange.models.logistic import LogisticTrainer, append_bias_column, train_logistic
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import build_simulated_market, simulate_evidence
from lattice_exchange.valuation.statistics.context import build_context
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.in_process_market import GaussianClasses


def draw_rows(row_count, width, class_count, seed):
    """Return correlated features of unit variance, like an encoder's."""
    random = np.random.default_rng(0)
    mixing = random.normal(size=(width, width)) / np.arange(4, width + 4)[:, None]
    random = np.random.default_rng(seed)
    labels = random.integers(class_count, size=row_count)
    factors = random.normal(size=(row_count, width)) + 2.5 * np.eye(width)[labels]
    return (factors @ mixing / np.linalg.norm(mixing, axis=0)).astype(np.float32), labels


def fit_estimator(features, labels, l2_penalty):
    return LogisticRegression(C=1 / l2_penalty, max_iter=5_000).fit(features.astype(float), labels)


@pytest.mark.parametrize("l2_penalty", [1e-12, 1e-4, 1e-2, 1.0, 1e3, 1e12])
@pytest.mark.parametrize(
    ("row_count", "width", "class_count"),
    [(100, 64, 2), (150, 128, 5), (3_000, 32, 5), (300, 768, 4), (200, 1_100, 3)],
)
def test_accuracy_matches_scikit_learn(row_count, width, class_count, l2_penalty):
    train = draw_rows(row_count, width, class_count, 1)
    features, labels = draw_rows(4_000, width, class_count, 2)

    weights = train_logistic(*train, class_count, l2_penalty=l2_penalty)

    accuracy = np.mean((append_bias_column(features) @ weights.T).argmax(axis=1) == labels)
    expected_accuracy = fit_estimator(*train, l2_penalty).score(features, labels)
    assert accuracy == pytest.approx(expected_accuracy, abs=0.01)


@pytest.mark.parametrize("l2_penalty", [1e4, 1e5, 3e5, 1e6, 3e6, 1e8, 1e12])
@pytest.mark.parametrize("class_count", [2, 5])
def test_balanced_weights_under_a_strong_penalty_predict_as_scikit_learn(class_count, l2_penalty):
    features, labels = draw_rows(600, 32, class_count, 1)
    is_kept = (labels > 0) | (np.arange(len(labels)) < 100)
    features, labels = features[is_kept] - features[is_kept].mean(axis=0), labels[is_kept]
    row_weights = (len(labels) / class_count / np.bincount(labels)[labels]).astype(np.float32)
    inputs = append_bias_column(draw_rows(4_000, 32, class_count, 2)[0])

    weights = train_logistic(
        features, labels, class_count, l2_penalty=l2_penalty, row_weights=row_weights
    )

    estimator = LogisticRegression(C=1 / l2_penalty, class_weight="balanced")
    expected = estimator.fit(features.astype(float), labels).predict(inputs[:, :-1].astype(float))
    assert np.mean(compute_softmax(weights @ inputs.T).argmax(axis=0) == expected) > 0.99


@pytest.mark.parametrize("l2_penalty", [1e6, 1e9, 1e12])
def test_strong_penalty_keeps_the_order_of_the_rows(l2_penalty):
    reference, train, validation, seller = (
        draw_rows(row_count, 16, 3, seed)
        for seed, row_count in enumerate((900, 100, 2_000, 6_000), 1)
    )
    context = build_context(fit_transform(*reference), *reference, 3)
    table = quantize_rows(context.transform.project_rows(seller[0])), seller[1]
    evidence = simulate_evidence(context, "seller", table, np.random.default_rng(0))
    task = TaskData(*train, *validation, ModelSpec(l2_penalty=l2_penalty), "auroc")

    valuation = Valuator(prepare_task(context, task)).value_request(
        build_simulated_market(context, {"seller": evidence}),
        ValuationRequest(("seller",)),
        Tariff(),
    )

    def measure_auroc(*tables):
        features, labels = map(np.concatenate, zip(*tables, strict=True))
        center, deviations = train[0].mean(axis=0, dtype=float), train[0].std(axis=0)
        estimator = fit_estimator((features - center) / deviations, labels, l2_penalty)
        probabilities = estimator.predict_proba((validation[0] - center) / deviations)
        return 100 * roc_auc_score(validation[1], probabilities, multi_class="ovr")

    assert valuation.baseline_score == pytest.approx(measure_auroc(train), abs=1)
    expected_gain = measure_auroc(train, seller) - measure_auroc(train)
    assert valuation.predicted_gain == pytest.approx(expected_gain, abs=3)


def test_only_the_baseline_is_refused_if_it_does_not_converge(monkeypatch):
    reference, train, validation = (draw_rows(x, 16, 3, x) for x in (900, 100, 500))
    context = build_context(fit_transform(*reference), *reference, 3)
    failing_row_counts = {1_000}

    def prevent_convergence(name):
        fit_weights = getattr(LogisticTrainer, name)

        def fit_without_convergence(trainer, *arguments):
            fit = fit_weights(trainer, *arguments)
            is_failing = len(trainer._labels) in failing_row_counts
            return fit._replace(has_converged=False) if is_failing else fit

        monkeypatch.setattr(LogisticTrainer, name, fit_without_convergence)

    prevent_convergence("_fit_whitened")
    prevent_convergence("_fit_unwhitened")
    task = TaskData(*train, *validation, ModelSpec())

    assert prepare_task(context, task).baseline_score > 50
    failing_row_counts.add(100)
    with pytest.raises(LatticeError, match="does not converge"):
        prepare_task(context, task)


def test_accuracy_matches_scikit_learn_at_a_moderate_penalty_on_separable_rows():
    draw_records = GaussianClasses(10, width=768, separation=0.12).draw_records
    train, (features, labels) = draw_records(3_600, 1), draw_records(5_000, 2)

    weights = train_logistic(*train, 10, l2_penalty=0.3)

    accuracy = np.mean((append_bias_column(features) @ weights.T).argmax(axis=1) == labels)
    assert accuracy == pytest.approx(fit_estimator(*train, 0.3).score(features, labels), abs=0.01)


@pytest.mark.parametrize("row_count", [300, 6_000], ids=["separable", "overlapping"])
def test_table_at_the_time_limit_gets_few_passes_and_matches_scikit_learn(row_count, monkeypatch):
    train, (features, labels) = draw_rows(row_count, 256, 5, 1), draw_rows(4_000, 256, 5, 2)
    monkeypatch.setattr(logistic, "_MAX_UNWHITENED_PRODUCT_COUNT", 60 * 5 * train[0].size)
    monkeypatch.setattr(logistic, "_sum_losses", Mock(wraps=logistic._sum_losses))

    weights = train_logistic(*train, 5, l2_penalty=0.01)

    assert logistic._sum_losses.call_count < 80
    accuracy = np.mean((append_bias_column(features) @ weights.T).argmax(axis=1) == labels)
    assert accuracy == pytest.approx(fit_estimator(*train, 0.01).score(features, labels), abs=0.01)
