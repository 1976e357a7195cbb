"""The protocol's integers deliver the stated privacy cost and failure probabilities."""

import math

import numpy as np
import pytest
from scipy import optimize, stats

from lattice_exchange.audit import parameters
from lattice_exchange.privacy.sketch_budget import SKETCH_RHO_VALUES


@pytest.mark.parametrize("rho", SKETCH_RHO_VALUES)
def test_noise_costs_at_most_rho_for_a_record_at_the_norm_bound(rho):
    record = np.array([72.0, -96.0, 0.0]) * parameters.NORM_BOUND / 120
    noise = parameters.compute_noise_parameters(rho, class_count=8, dimension=3)
    moment_variances = noise.moment_variance * (1 + np.eye(3))

    cost = (
        1 / parameters.compute_count_variance(rho)
        + (record**2).sum() / noise.sum_variance
        + np.triu(np.outer(record, record) ** 2 / moment_variances).sum()
    ) / 2

    assert 0.999 * rho < cost <= rho


@pytest.mark.parametrize(("class_count", "dimension"), [(1, 1), (8, 64), (64, 256)])
def test_honest_sum_noise_is_almost_never_redrawn(class_count, dimension):
    noise = parameters.compute_noise_parameters(0.25, class_count, dimension)
    assert stats.chi2.sf(noise.sum_bound / noise.sum_variance, class_count * dimension) < 1e-12


@pytest.mark.parametrize("class_count", range(1, parameters.MAX_CLASS_COUNT + 1, 9))
def test_honest_bound_matches_its_definition(class_count):
    excess_count = parameters.PROJECTION_COUNT * class_count
    positive_counts = np.arange(1, excess_count + 1)
    weights = stats.binom.pmf(positive_counts, excess_count, 0.5)

    threshold = optimize.brentq(
        lambda value: weights @ stats.chi2.sf(value, positive_counts) - 1e-8, 1, 20_000
    )

    expected = math.floor((64 * threshold**0.5 + excess_count**0.5) ** 2)
    max_bound = expected if class_count <= 128 else 1.03 * expected
    assert expected <= parameters.get_honest_bound(class_count) <= max_bound
