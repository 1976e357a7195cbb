"""Distribution tests. OpenDP cannot be seeded, so its tests fail by chance once in 10^9 runs."""

import numpy as np
import pytest
from scipy import stats

from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.privacy.sampling import sample_normal, sample_poisson_indices, snap_to_grid


@pytest.fixture
def random_bytes():
    return np.random.default_rng(0).bytes


def test_normal_sampler_agrees_with_opendp(random_bytes):
    reference = sample_discrete_gaussian(10**12, 60_000) / 10**6
    values = sample_normal(1_000_001, random_bytes)

    assert stats.ks_2samp(values, reference).pvalue > 1e-9
    assert stats.ks_2samp(values * 1.1, reference).pvalue < 1e-9


def test_normal_sampler_has_gaussian_tails_and_independent_halves(random_bytes):
    values = sample_normal(4_000_000, random_bytes).astype(float)

    assert values.var() == pytest.approx(1, abs=0.003)
    assert (np.abs(values) > 4).mean() == pytest.approx(2 * stats.norm.sf(4), rel=0.2)
    assert abs(np.corrcoef(values.reshape(2, -1) ** 2)[0, 1]) < 0.003


@pytest.mark.parametrize("byte", [b"\x00", b"\xff"])
def test_extreme_random_bytes_give_finite_noise(byte):
    assert np.isfinite(sample_normal(10, lambda count: byte * count)).all()


def test_discrete_gaussian_has_the_exact_probabilities():
    values = np.clip(sample_discrete_gaussian(2, 30_000), -4, 4)
    support = np.arange(-40, 41)
    weights = np.bincount(np.clip(support, -4, 4) + 4, np.exp(-(support**2) / 4))

    expected_counts = len(values) * weights / weights.sum()
    assert stats.chisquare(np.bincount(values + 4, minlength=9), expected_counts).pvalue > 1e-9


@pytest.mark.parametrize("sampling_rate", [0.01, 0.3, 0.95])
def test_poisson_sample_includes_each_index_independently(sampling_rate, random_bytes):
    is_included = np.zeros((10_000, 40), bool)
    for row in is_included:
        indices = sample_poisson_indices(40, sampling_rate, random_bytes)
        assert (np.diff(indices) > 0).all()
        row[indices] = True

    variance = sampling_rate * (1 - sampling_rate)
    tolerance = 4 * np.sqrt(variance / len(is_included))
    np.testing.assert_allclose(is_included.mean(axis=0), sampling_rate, atol=tolerance)
    assert is_included.sum(axis=1).var() == pytest.approx(40 * variance, rel=0.07)


def test_rounding_keeps_values_within_a_sixteenth_of_the_deviation():
    values = np.random.default_rng(0).normal(size=1_000)

    snapped = snap_to_grid(values, noise_deviation=1.0)

    assert np.abs(snapped - values).max() <= 1 / 16
    np.testing.assert_array_equal(snapped % 0.125, 0)
    assert not np.signbit(snapped[snapped == 0]).any()
