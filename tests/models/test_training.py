"""The trainers and metrics against scikit-learn, and the sensitivity of a private step."""

from unittest.mock import Mock

import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression

from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.logistic import append_bias_column, train_logistic
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.mlp import train_mlp
from lattice_exchange.models.network import (
    Architecture,
    compute_gradient_sum,
    compute_log_softmax,
    compute_logits,
    compute_softmax,
    initialize_parameters,
    split_layers,
)
from lattice_exchange.models.private_training import run_private_steps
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
    monkeypatch.setattr(np.linalg, "eigh", Mock(wraps=np.linalg.eigh))

    weights = train_logistic(features, labels, 5, l2_penalty=30)

    assert max(len(call.args[0]) for call in np.linalg.eigh.call_args_list) <= 256
    probabilities = compute_softmax(weights @ append_bias_column(features).T)
    np.testing.assert_allclose(probabilities.T, expected.predict_proba(features), atol=1e-2)


def test_wide_logistic_fit_converges_on_correlated_features():
    rng, width = np.random.default_rng(1), 1_100
    labels = rng.integers(4, size=1_500)
    factors = rng.normal(size=(1_500, width)) + 0.5 * np.eye(width)[labels]
    features = (factors / np.sqrt(np.arange(1, width + 1))) @ rng.normal(size=(width, width))
    features /= features.std(axis=0)

    weights = train_logistic(features, labels, 4, l2_penalty=0.1)

    expected = LogisticRegression(C=10, tol=1e-8, max_iter=2000).fit(features, labels)
    np.testing.assert_allclose(weights[:, :-1], expected.coef_, atol=0.05)


@pytest.mark.parametrize("l2_penalty", [1.0, 30.0])
def test_mlp_differs_from_scikit_learn_about_as_much_as_another_seed(l2_penalty):
    (features, labels), (test_features, _) = draw_rows(1500, 4, 1), draw_rows(2000, 4, 2)
    architecture = Architecture(10, 32, 4)
    fits = [fit_mlp(features, labels, ModelSpec("mlp", 32, l2_penalty), None, s) for s in (0, 1)]
    expected, reseeded = (fit.predict_proba(test_features) for fit in fits)

    rng = np.random.default_rng(0)
    parameters = train_mlp(architecture, features, labels, l2_penalty=l2_penalty, rng=rng)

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


@pytest.mark.parametrize("hidden_units", [0, 6])
def test_gradient_matches_finite_differences(hidden_units):
    features, labels = draw_rows(20, 3, 1)
    architecture = Architecture(10, hidden_units, 3)
    rng = np.random.default_rng(0)
    parameters = initialize_parameters(architecture, rng).astype(float)
    direction = rng.normal(size=len(parameters)) * 1e-6

    def compute_loss(point):
        logits = compute_logits(point, architecture, features.astype(float))
        return -compute_log_softmax(logits)[labels, np.arange(20)].sum()

    gradient = compute_gradient_sum(parameters, architecture, features.astype(float), labels)

    expected = (compute_loss(parameters + direction) - compute_loss(parameters - direction)) / 2
    assert gradient @ direction == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize("hidden_units", [0, 16])
@pytest.mark.parametrize("scale", [1e-25, 1.0, 1e6, 1e18, 1e36, np.nan])
def test_one_row_moves_the_clipped_sum_by_at_most_the_clip_norm(hidden_units, scale):
    features, labels = draw_rows(12, 3, 1)
    architecture = Architecture(10, hidden_units, 3)
    parameters = initialize_parameters(architecture, np.random.default_rng(0)) * np.float32(scale)

    with np.errstate(all="ignore"):
        total = compute_gradient_sum(parameters, architecture, features, labels, clip_norm=0.5)
        for index in range(12):
            others = np.delete(features, index, axis=0), np.delete(labels, index)
            rest = compute_gradient_sum(parameters, architecture, *others, clip_norm=0.5)
            assert np.linalg.norm(total - rest) <= 0.5 * (1 + 1e-4)


@pytest.mark.parametrize("hidden_units", [0, 128])
@pytest.mark.parametrize("row_count", [2, 17, 100, 512])
def test_sensitivity_holds_when_rounding_decides_the_softmax(hidden_units, row_count):
    rng, architecture = np.random.default_rng(0), Architecture(256, hidden_units, 8)
    parameters = rng.uniform(-9e5, 9e5, architecture.parameter_count).astype(np.float32)
    weights, biases = split_layers(parameters, architecture)[-1]
    # The classes' weights differ by one unit in the last place, so their logits nearly tie.
    weights[:], biases[:] = weights[:, :1] * (1 + 2.0**-23 * rng.integers(-1, 2, weights.shape)), 0
    features = rng.standard_normal((row_count, 256), np.float32)
    labels = rng.integers(0, 8, row_count)

    total = compute_gradient_sum(parameters, architecture, features, labels, clip_norm=1.0)
    rest = compute_gradient_sum(parameters, architecture, features[1:], labels[1:], clip_norm=1.0)

    assert np.linalg.norm(total - rest) <= 1 + 1e-3


def test_an_empty_batch_gives_noise_of_the_stated_scale():
    architecture = Architecture(64, 128, 8)
    rng = np.random.default_rng(0)

    parameters = run_private_steps(
        np.zeros(architecture.parameter_count, dtype=np.float32),
        architecture,
        input_map=InputMap.decode(b"", 64),
        learning_rates=[1.0],
        weight_decay=0.0,
        clip_norm=3.0,
        noise_multiplier=2.0,
        expected_batch_size=10.0,
        sample_batch=lambda: (np.zeros((0, 64), np.int8), np.zeros(0, int)),
        sample_noise=lambda count: rng.standard_normal(count, dtype=np.float32),
    )

    assert parameters.std() == pytest.approx(0.6, rel=0.03)
