"""The spectrum of wide features, and the overfitting that the law derives from it."""

import numpy as np
import pytest
from scipy.special import expit
from sklearn.linear_model import LogisticRegression

from lattice_exchange.valuation.estimation.scaling_law import (
    interpolate_learning_curve,
    predict_overfitting,
)
from lattice_exchange.valuation.statistics.spectrum import Spectrum, estimate_spectrum


@pytest.mark.parametrize("ridge", [0.1, 1.0, 10.0])
def test_the_spectrum_is_recovered_from_fewer_rows_than_columns(ridge):
    rng, variances = np.random.default_rng(0), 100 / np.arange(1, 601)
    labels = np.arange(500) % 4
    features = rng.normal(size=(500, 600)) * np.sqrt(variances) + rng.normal(0, 3, (4, 600))[labels]

    spectrum = estimate_spectrum(features, labels)

    freedom = spectrum.variances / (spectrum.variances + ridge) @ spectrum.multiplicities
    assert freedom == pytest.approx(np.sum(variances / (variances + ridge)), rel=0.05)


def test_constant_features_have_a_finite_spectrum():
    spectrum = estimate_spectrum(np.ones((50, 8)), np.arange(50) % 2)

    assert spectrum.total_variance < 1e-9
    assert np.isfinite(spectrum.participation_ratio)


@pytest.mark.parametrize(("row_count", "l2_penalty"), [(20_000, 1), (5_000, 1), (5_000, 500)])
def test_the_law_predicts_the_noise_of_real_training(row_count, l2_penalty):
    rng, width = np.random.default_rng(0), 200
    features = rng.normal(size=(row_count, width))
    probabilities = expit(features[:, 0])
    model = LogisticRegression(C=1 / l2_penalty).fit(
        features, rng.random(row_count) < probabilities
    )
    spectrum = Spectrum(np.ones(1), np.array([width]))
    informations = np.array([probabilities @ (1 - probabilities)])

    overfitting = predict_overfitting(spectrum, l2_penalty, informations, np.zeros(1))

    assert overfitting.noise_variances[0] == pytest.approx(np.sum(model.coef_[0, 1:] ** 2), rel=0.3)


@pytest.mark.parametrize("gain", [4.0, -4.0])
def test_the_learning_curve_saturates_towards_the_predicted_gain(gain):
    row_counts, gains = np.transpose(interpolate_learning_curve(500, 40_000, gain))

    assert (row_counts[-1], gains[-1]) == (40_000, gain)
    assert np.all(np.diff(gains / gain, prepend=0) > 0)
    assert np.all(np.diff(gains / gain, 2) < 0)
