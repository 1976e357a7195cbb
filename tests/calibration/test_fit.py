"""The fitting procedures recover known constants."""

import numpy as np

from calibration.row_fit import INPUT_NAMES, compute_row_loss, fit_settings, stack_samples
from calibration.row_sample import RowSample, get_typical_settings
from lattice_exchange.valuation.estimation.row_model import (
    SHARPNESS_SETTINGS,
    RowTerms,
    average_rows,
    predict_row_accuracies,
)
from lattice_exchange.valuation.estimation.votes import MARGIN_SETTINGS

ROW_COUNT = 2_000


def draw_rows(rng, true_settings):
    """Return the terms of a mix with three classes, their sample, and the true scores."""
    labels, ones = np.sort(rng.choice(3, ROW_COUNT, p=[0.7, 0.25, 0.05])), np.ones(ROW_COUNT)
    arrays = RowTerms(
        surrogate_margins=rng.normal(1, 1, (2, ROW_COUNT)),
        margin_terms=rng.normal(0.3, 0.3, (len(MARGIN_SETTINGS), 2, ROW_COUNT)),
        sharpness_terms=np.vstack([ones, rng.random((len(SHARPNESS_SETTINGS) - 1, ROW_COUNT))]),
        seller_influence=rng.random(ROW_COUNT),
        teacher_accuracies=rng.random(ROW_COUNT),
        presence=np.where(labels == 2, 0.8, 1),
        baseline_accuracies=rng.integers(2, size=ROW_COUNT),
        baseline_weights=0.1 * ones,
        metric_weights=[ones / ROW_COUNT, 1 / np.bincount(labels)[labels] / 3],
    )
    terms = RowTerms(*map(np.float32, arrays))
    accuracies = predict_row_accuracies(terms, true_settings)
    return terms, RowSample.from_rows(terms, labels, accuracies), terms.metric_weights @ accuracies


def test_a_sample_of_the_rows_predicts_the_scores_of_all_rows():
    settings = get_typical_settings(free_weight=0.5, log_sharpness=1.2)
    terms, sample, _ = draw_rows(np.random.default_rng(0), settings)

    expected = average_rows(terms, predict_row_accuracies(terms, settings))

    np.testing.assert_allclose(sample.predict_row_means(settings), expected, atol=0.004)


def test_the_gradient_of_the_row_loss_equals_its_finite_differences():
    _, sample, scores = draw_rows(np.random.default_rng(0), get_typical_settings(free_weight=0.6))
    batch, settings = stack_samples([sample]), get_typical_settings()[None].astype(float)

    (loss,), (gradient,) = compute_row_loss(batch, scores[None], settings)

    steps = 1e-6 * np.eye(len(gradient))
    losses = np.ravel([compute_row_loss(batch, scores[None], settings + x)[0] for x in steps])
    np.testing.assert_allclose(gradient, (losses - loss) / 1e-6, rtol=0.02)


def test_the_network_recovers_a_nonlinear_effect_despite_outliers():
    rng = np.random.default_rng(0)
    inputs = np.zeros((500, len(INPUT_NAMES)))
    inputs[:, 0], inputs[:, 1:3] = 1, rng.normal(size=(len(inputs), 2))
    draws = [draw_rows(rng, get_typical_settings(free_weight=abs(x))) for x in inputs[:, 1]]
    _, samples, scores = zip(*draws, strict=True)
    is_training, observed = np.arange(len(inputs)) < 400, np.array(scores)
    observed[::25] -= 0.3

    network = fit_settings(stack_samples(samples), observed, inputs, 1.0 * is_training)

    settings = [network.compute_settings(dict(zip(INPUT_NAMES, x, strict=True))) for x in inputs]
    predicted = np.array(list(map(RowSample.predict_row_means, samples, settings)))[..., 0]
    assert np.std(scores) > 0.02
    assert np.abs(predicted - scores)[~is_training].mean() < 0.005
