"""The trainers and metrics against scikit-learn."""

from unittest.mock import Mock

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression

from lattice_exchange.models import logistic, mlp_training, principal_axes
from lattice_exchange.models.logistic import append_bias_column, train_logistic
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import (
    Architecture,
    compute_logits,
    compute_softmax,
)
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.ground_truth import fit_mlp, score_probabilities


def draw_rows(row_count, class_count, seed):
    centers = np.random.default_rng(0).normal(0, 1.2, (class_count, 3, 10))
    rng = np.random.default_rng(seed)
    labels = np.sort(rng.integers(class_count, size=row_count))
    features = centers[labels, rng.integers(3, size=row_count)] + rng.normal(size=(row_count, 10))
    return features.astype(np.float32), labels


@pytest.mark.parametrize("class_count", [2, 5])
@pytest.mark.parametrize("is_weighted", [False, True])
def test_logistic_probabilities_match_scikit_learn(class_count, is_weighted):
    features, labels = draw_rows(400, class_count, 1)
    row_weights = np.linspace(0.2, 1.8, 400, dtype=np.float32) if is_weighted else None
    expected = LogisticRegression(C=1 / 30, tol=1e-8, max_iter=1000)
    expected.fit(features.astype(float), labels, sample_weight=row_weights)

    weights = train_logistic(features, labels, class_count, l2_penalty=30, row_weights=row_weights)

    probabilities = compute_softmax(weights @ append_bias_column(features).T)
    np.testing.assert_allclose(probabilities.T, expected.predict_proba(features), atol=3e-3)


@pytest.mark.parametrize("row_count", [40, 1_500])
def test_wide_logistic_fit_decomposes_no_matrix_of_its_width(row_count, monkeypatch):
    rows, labels = draw_rows(row_count, 5, 1)
    rng = np.random.default_rng(0)
    features = rows @ rng.normal(0, 0.1, (10, 1_200)) + rng.normal(size=(row_count, 1_200))
    expected = LogisticRegression(C=1 / 30, tol=1e-8, max_iter=1000).fit(features, labels)
    monkeypatch.setattr(principal_axes, "eigh", Mock(wraps=principal_axes.eigh))

    weights = train_logistic(features, labels, 5, l2_penalty=30)

    assert max(len(call.args[0]) for call in principal_axes.eigh.call_args_list) <= 256
    probabilities = compute_softmax(weights @ append_bias_column(features).T)
    np.testing.assert_allclose(probabilities.T, expected.predict_proba(features), atol=1e-2)


def draw_wide_correlated_rows():
    rng, width = np.random.default_rng(1), 1_100
    labels = rng.integers(4, size=1_500)
    factors = rng.normal(size=(1_500, width)) + 0.5 * np.eye(width)[labels]
    features = (factors / np.sqrt(np.arange(1, width + 1))) @ rng.normal(size=(width, width))
    return features / features.std(axis=0), labels


# Below `_MIN_PENALTY_PER_ROW`, a fit of separable rows stops at scikit-learn's default tolerance.
# There, rounding errors alone move the weights by 0.03, and the minimum is at a distance of 0.19.
@pytest.mark.parametrize(("l2_penalty", "tol", "atol"), [(1.0, 1e-8, 0.05), (0.1, 1e-4, 0.1)])
def test_wide_logistic_fit_matches_scikit_learn_on_correlated_features(l2_penalty, tol, atol):
    features, labels = draw_wide_correlated_rows()

    weights = train_logistic(features, labels, 4, l2_penalty=l2_penalty)

    expected = LogisticRegression(C=1 / l2_penalty, tol=tol, max_iter=2000)
    np.testing.assert_allclose(weights[:, :-1], expected.fit(features, labels).coef_, atol=atol)


def test_wide_logistic_fit_converges_on_correlated_features(monkeypatch):
    # At this penalty, a fit would otherwise stop at scikit-learn's default tolerance.
    monkeypatch.setattr(logistic, "_MIN_PENALTY_PER_ROW", 0)
    features, labels = draw_wide_correlated_rows()

    weights = train_logistic(features, labels, 4, l2_penalty=0.1)

    expected = LogisticRegression(C=10, tol=1e-8, max_iter=2000).fit(features, labels)
    np.testing.assert_allclose(weights[:, :-1], expected.coef_, atol=0.05)


@pytest.mark.parametrize("first_scale", [1, 1e4])
def test_logistic_fit_of_correlated_features_and_unequal_classes_needs_few_passes(
    first_scale, monkeypatch
):
    rng, width = np.random.default_rng(1), 100
    labels = rng.choice(4, 4_000, p=[0.8, 0.15, 0.04, 0.01])
    factors = rng.normal(size=(4_000, width)) + np.eye(width)[labels]
    features = 3 + (factors / np.arange(1, width + 1)) @ rng.normal(size=(width, width))
    features[:, 0] *= first_scale
    trainer = logistic.LogisticTrainer(features, labels, 4)
    monkeypatch.setattr(logistic, "_sum_losses", Mock(wraps=logistic._sum_losses))

    weights = trainer.approach_minimum(30, loss_tolerance=1e-5)

    assert logistic._sum_losses.call_count <= 20
    expected = LogisticRegression(C=1 / 30, solver="newton-cholesky").fit(features, labels)
    probabilities = compute_softmax(weights @ append_bias_column(features).T)
    assert np.abs(probabilities.T - expected.predict_proba(features)).mean() < 1e-3


@pytest.mark.parametrize(("max_float_width", "samples_rows"), [(10, False), (0, False), (0, True)])
@pytest.mark.parametrize("l2_penalty", [1.0, 30.0])
def test_mlp_differs_from_scikit_learn_about_as_much_as_another_seed(
    l2_penalty, max_float_width, samples_rows, monkeypatch
):
    monkeypatch.setattr(mlp_training, "MAX_FLOAT_WIDTH", max_float_width)
    (features, labels), (test_features, _) = draw_rows(1500, 4, 1), draw_rows(2000, 4, 2)
    architecture = Architecture(10, 32, 4)
    fits = [fit_mlp(features, labels, ModelSpec("mlp", 32, l2_penalty), None, s) for s in (0, 1)]
    expected, reseeded = (fit.predict_proba(test_features) for fit in fits)

    rng = np.random.default_rng(0)
    parameters = train_mlp(
        architecture, features, labels, l2_penalty=l2_penalty, rng=rng, samples_rows=samples_rows
    )

    probabilities = compute_softmax(compute_logits(parameters, architecture, test_features))
    assert np.abs(probabilities.T - expected).mean() < 1.3 * np.abs(reseeded - expected).mean()


@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy", "auroc"])
def test_metrics_match_scikit_learn_with_an_absent_class(metric):
    rng = np.random.default_rng(0)
    labels = np.sort(rng.choice([0, 1, 3], 500, p=[0.7, 0.2, 0.1]))
    probabilities = compute_softmax(rng.normal(size=(4, 500)) + np.eye(4)[:, labels])
    expected = score_probabilities(probabilities.T, np.arange(4), labels).get_score(metric)

    likelihoods = probabilities * rng.uniform(1, 9, 500)

    assert Scorer.from_sorted_labels(labels, metric).compute_score(likelihoods) == pytest.approx(
        expected
    )


@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy", "auroc"])
@pytest.mark.parametrize("level_count", [1, 3], ids=["constant", "some_ties"])
def test_metrics_break_ties_as_scikit_learn_does(metric, level_count):
    rng = np.random.default_rng(0)
    labels = np.sort(rng.integers(4, size=500))
    likelihoods = 2.0 ** rng.integers(level_count, size=(4, 500))
    probabilities = (likelihoods / likelihoods.sum(axis=0)).T
    expected = score_probabilities(probabilities, np.arange(4), labels).get_score(metric)

    assert Scorer.from_sorted_labels(labels, metric).compute_score(likelihoods) == pytest.approx(
        expected
    )
