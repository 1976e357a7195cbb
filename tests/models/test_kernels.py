"""The compiled kernels against NumPy and SciPy, at sizes that leave incomplete tiles."""

import numpy as np
import pytest
from scipy.special import log_softmax

from lattice_exchange.models import kernels


def draw_matrix(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def test_exponential_and_logarithm_have_float32_precision():
    exponents = np.linspace(-35, 35, 1_001, dtype=np.float32)
    powers = np.exp(exponents, dtype=float)

    np.testing.assert_allclose([*map(kernels.compute_exp, exponents)], powers, rtol=3e-6)
    np.testing.assert_allclose([*map(kernels.compute_log, powers)], exponents, 3e-7, 2e-7)


def test_normalized_logits_match_scipy():
    logits = 4 * draw_matrix(7, 101) + 1_000
    expected, probabilities = log_softmax(logits.astype(float), axis=0), np.empty_like(logits)

    kernels.normalize_logits(logits, probabilities)

    np.testing.assert_allclose(logits, expected, atol=1e-5)
    np.testing.assert_allclose(probabilities, np.exp(expected), rtol=1e-5)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_logit_makes_only_its_column_nan(value):
    logits, probabilities = draw_matrix(3, 101), draw_matrix(3, 101)
    logits[[0, 1, 2], [0, 50, 100]] = value

    kernels.normalize_logits(logits, probabilities)

    for result in (logits, probabilities):
        assert np.isnan(result[:, ::50]).all()
        assert np.isnan(result).sum() == 9


def test_lowest_class_wins_a_tie():
    values = draw_matrix(5, 203).round()

    np.testing.assert_array_equal(kernels.find_top_classes(values), values.argmax(axis=0))


@pytest.mark.parametrize("left_count", [1, 2, 7])
@pytest.mark.parametrize("right_count", [1, 4, 6, 11])
def test_products_match_numpy(left_count, right_count):
    left, right = draw_matrix(left_count, 67), draw_matrix(right_count, 67)
    small = draw_matrix(left_count, right_count)
    combinations, products = left.copy(), small.copy()

    kernels.add_combinations(small, right, combinations)
    kernels.add_inner_products(left, right, products)

    np.testing.assert_allclose(combinations, left + small @ right, atol=1e-5)
    np.testing.assert_allclose(products, small + left @ right.T, atol=1e-4)
