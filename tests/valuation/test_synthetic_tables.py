"""The synthetic rows, the loss on them and the site density, against their definitions."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import log_softmax
from scipy.stats import multivariate_normal

from lattice_exchange.models.column_blocks import BlockedRows
from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.logistic import append_bias_column
from lattice_exchange.models.network import Architecture
from lattice_exchange.valuation.estimation.surrogates.pooled_table import (
    PooledTable,
    compute_penalized_loss,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.synthetic_table import (
    QuantizedTable,
    draw_synthetic_table,
    get_quantization_step,
)
from lattice_exchange.valuation.market.teachers import Teacher
from lattice_exchange.valuation.statistics.density import SiteDensity
from lattice_exchange.valuation.statistics.moments import ClassMoments, measure_moments
from lattice_exchange.valuation.statistics.sketch import MIN_VARIANCE

DIMENSION, CLASS_COUNT = 33, 3
STEP = get_quantization_step(DIMENSION)
MEANS = np.random.default_rng(0).normal(0, 0.3, (CLASS_COUNT, DIMENSION)).astype(np.float32)
COVARIANCE = 0.8 * np.eye(DIMENSION, dtype=np.float32) + 0.1


def build_profile(seller_id, class_counts):
    """Return the fields that a pooled table reads. The teacher is the Bayes classifier."""
    counts = np.array(class_counts, float)
    moments = ClassMoments(counts, MEANS, np.stack([COVARIANCE] * CLASS_COUNT))
    weights = np.linalg.solve(COVARIANCE, MEANS.T)
    layer = np.vstack([weights, np.log(counts) - np.vecdot(MEANS, weights.T) / 2], dtype=np.float32)
    model = FullWidthModel(Architecture(DIMENSION, 0, CLASS_COUNT), layer.ravel(), np.empty(0))
    teacher = Teacher((model,), np.zeros((CLASS_COUNT, 1), np.float32))
    table = draw_synthetic_table(moments, counts, teacher)
    return SimpleNamespace(
        seller_id=seller_id, moments=moments, class_row_counts=counts, synthetic_table=table
    )


def unpack_blocks(blocks, width):
    return np.hstack(blocks)[:width].T.astype(float)


@pytest.mark.parametrize("rows", [slice(0, 2_048), slice(1_402, 3_450)])
def test_a_range_of_rows_has_closer_moments_than_independent_rows(rows):
    table = build_profile("a", [9_000, 4_000, 1_000]).synthetic_table
    inputs = STEP * unpack_blocks(table.inputs, DIMENSION)[rows]

    moments = measure_moments(inputs, table.labels[rows], CLASS_COUNT)

    np.testing.assert_allclose(moments.shares, np.array([3, 2, 1]) / 6, atol=0.002)
    independent_errors = moments.counts**-0.5
    assert np.all((moments.means - MEANS).std(axis=1) < 0.1 * independent_errors)
    assert np.all((moments.covariances - COVARIANCE).std(axis=(1, 2)) < 0.5 * independent_errors)


@pytest.fixture(scope="module")
def pooled_table():
    """Two weighted sellers and a buyer, for a task that merges the last two classes."""
    profiles = build_profile("a", [9_000, 800, 200]), build_profile("b", [100, 400, 1_500])
    inputs = np.random.default_rng(1).standard_normal((300, DIMENSION), np.float32)
    labels = (np.arange(300) < 100).astype(int)
    buyer = QuantizedTable.from_rows(inputs, labels, np.eye(2, dtype=np.float32)[:, labels])
    mix = Mix(profiles, (0.5, 2.0), buyer_row_count=300, buyer_row_weight=10.0)
    return PooledTable.from_mix(mix, buyer, np.array([0, 1, 1]), np.float32([1e-4, 3e-4]))


def test_pooled_masses_are_the_weighted_class_counts(pooled_table):
    class_masses = unpack_blocks(pooled_table.masses, 2).sum(axis=0)

    expected = [1e-4 * (4_500 + 200 + 2_000), 3e-4 * (500 + 3_800 + 1_000)]
    np.testing.assert_allclose(class_masses, expected, rtol=0.02)


def test_compiled_loss_gradient_and_hessian_equal_their_definitions(pooled_table):
    inputs = append_bias_column(STEP * unpack_blocks(pooled_table.inputs, DIMENSION))
    masses = unpack_blocks(pooled_table.masses, 2)
    weights = np.random.default_rng(2).normal(0, 0.2, (2, DIMENSION + 1)).astype(np.float32)
    penalty = np.diag(np.linspace(0.1, 0, DIMENSION + 1, dtype=np.float32))
    slopes = np.random.default_rng(3).normal(0, 0.1, weights.shape).astype(np.float32)

    loss, gradient, hessian = compute_penalized_loss(weights, slopes, penalty, *pooled_table, STEP)

    log_probabilities = log_softmax(inputs @ weights.T, axis=1)
    predicted = np.exp(log_probabilities) * masses.sum(axis=1, keepdims=True)
    expected_loss = np.vdot(weights @ penalty, weights) / 2 - np.vdot(masses, log_probabilities)
    expected_loss += np.vdot(slopes, weights)
    expected_gradient = (predicted - masses).T @ inputs + weights @ penalty + slopes
    expected_hessian = np.diag(predicted.sum(axis=0)) - predicted.T @ np.exp(log_probabilities)
    assert loss == pytest.approx(expected_loss, rel=1e-4)
    np.testing.assert_allclose(gradient, expected_gradient, atol=1e-4)
    np.testing.assert_allclose(hessian, np.diag(expected_hessian), atol=1e-4)


def test_site_density_is_that_of_the_most_likely_listed_class():
    moments = ClassMoments(np.array([300.0, 0, 100]), MEANS, np.stack([COVARIANCE] * CLASS_COUNT))
    rows = np.random.default_rng(3).standard_normal((300, DIMENSION), np.float32)

    densities = SiteDensity.from_moments(moments).compute_log_density(BlockedRows.from_rows(rows))

    covariance = COVARIANCE + MIN_VARIANCE * np.eye(DIMENSION)
    expected = np.maximum(
        multivariate_normal.logpdf(rows, MEANS[0], covariance) + np.log(0.75),
        multivariate_normal.logpdf(rows, MEANS[2], covariance) + np.log(0.25),
    )
    np.testing.assert_allclose(densities, expected + DIMENSION / 2 * np.log(2 * np.pi), atol=5e-3)


def test_a_classs_rows_are_pairs_of_its_mean_plus_and_minus_a_deviation():
    table = build_profile("a", [9_000, 1, 1_000]).synthetic_table

    for label in (0, 2):
        rows = table.restore_inputs()[table.labels == label]
        midpoints = (rows[:-1:2] + rows[1::2]) / 2
        assert np.abs(midpoints - MEANS[label]).max() <= STEP / 2 + 1e-6
        np.testing.assert_allclose(np.cov(rows.T), COVARIANCE, atol=0.06)


def test_second_moment_is_that_of_the_drawn_rows():
    table = build_profile("a", [9_000, 4_000, 1_000]).synthetic_table
    masses = unpack_blocks(table.masses, CLASS_COUNT).T

    expected = QuantizedTable.from_rows(table.restore_inputs(), table.labels, masses)

    np.testing.assert_array_equal(table.inputs, expected.inputs)
    np.testing.assert_allclose(table.second_moment, expected.second_moment, atol=2e-4)


def test_a_changed_source_is_not_cached_under_the_tables_digest():
    table = build_profile("a", [123, 456, 789]).synthetic_table
    damaged = replace(table, source=table.source._replace(means=MEANS + 1))

    with pytest.raises(OSError, match="changed"):
        damaged.restore_inputs()

    np.testing.assert_array_equal(table.inputs, table.source.draw_inputs())
