"""Moments, denoising, the market prior, the distance and the logistic surrogate."""

import dataclasses

import numpy as np
import ot
import pytest

from lattice_exchange.datasets.transform import MAX_ROW_NORM, quantize_rows
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.logistic import append_bias_column, train_logistic
from lattice_exchange.models.network import compute_softmax
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.statistics.distance import (
    compute_distance,
    embed_moments,
    shorten_embedding,
)
from lattice_exchange.valuation.statistics.moments import ClassMoments, measure_moments
from lattice_exchange.valuation.statistics.sketch import (
    decode_sketch,
    denoise_moments,
    shrink_symmetric_matrix,
)
from lattice_exchange.valuation.statistics.surrogate import ObservedRows, train_surrogate

DIMENSION = 16
SHARES = np.full(3, 1 / 3)


def draw_rows(row_count, seed, *, distortion=0.05, dimension=DIMENSION):
    rng = np.random.default_rng(seed)
    labels = np.arange(row_count) % 3
    mixing = np.eye(dimension) + rng.normal(0, distortion, (dimension, dimension))
    rows = rng.normal(size=(row_count, dimension)) @ mixing + rng.normal(0, distortion, dimension)
    return (rows + np.eye(3, dimension)[labels]).astype(np.float32), labels


def measure_distance(first, second):
    first, second = (embed_moments(measure_moments(*rows, 3)) for rows in (first, second))
    return compute_distance(first, second, SHARES)


@pytest.mark.parametrize("distortion", [0.02, 0.15])
def test_distance_is_within_two_percent_above_the_bures_distance_of_pot(distortion):
    first, second = (draw_rows(3000, seed, distortion=distortion) for seed in (1, 2))
    a, b = measure_moments(*first, 3), measure_moments(*second, 3)
    squared_distances = [
        ot.gaussian.bures_wasserstein_distance(
            *(x[c].astype(float) for x in (a.means, b.means, a.covariances, b.covariances))
        )
        ** 2
        for c in range(3)
    ]
    expected = np.sqrt(np.mean(squared_distances))

    assert expected * (1 - 1e-4) <= measure_distance(first, second) <= expected * 1.02


def test_distance_of_a_translation_is_its_length():
    rows, labels = draw_rows(900, 1)

    assert measure_distance((rows, labels), (rows, labels)) == pytest.approx(0, abs=2e-3)
    assert measure_distance((rows, labels), (rows + 0.5, labels)) == pytest.approx(2, rel=1e-4)


@pytest.mark.parametrize("row_count", [2, 3, 129])
def test_distance_to_a_rank_deficient_or_incomplete_set_is_large_and_finite(row_count):
    small, large = draw_rows(row_count, 1, dimension=128), draw_rows(3000, 2, dimension=128)

    assert 5 < measure_distance(small, large) < 30


def test_distance_refuses_non_finite_moments():
    embedding = embed_moments(measure_moments(*draw_rows(90, 1), 3))
    broken = dataclasses.replace(embedding, points=embedding.points * np.nan)

    with pytest.raises(LatticeError, match="numerical_failure"):
        compute_distance(embedding, broken, SHARES)


def draw_sketch(row_count, seed, dimension=DIMENSION):
    rows, labels = draw_rows(row_count, seed, dimension=dimension, distortion=0.02)
    table = quantize_rows(rows / get_input_scale(dimension))
    exact = measure_moments(table * get_input_scale(dimension), labels, 3)
    return simulate_sketch((table, labels), 3, np.random.default_rng(seed)), exact


def test_denoising_at_least_halves_the_covariance_error():
    (sketch, exact), (_, prior) = draw_sketch(1500, 1, 64), draw_sketch(9000, 2, 64)
    noisy = decode_sketch(sketch)

    denoised = denoise_moments(noisy, prior)

    noisy_error = np.linalg.norm(noisy.covariances - exact.covariances)
    assert np.linalg.norm(denoised.covariances - exact.covariances) < noisy_error / 2


def test_an_impossible_sketch_is_projected_to_feasible_moments():
    sketch, exact = draw_sketch(3000, 1)
    sketch.sums[0, 0] += 1e6
    sketch.second_moments[1, 2, 2] -= 1e8
    sketch.second_moments[2, 3, 3] += 1e9
    radius = MAX_ROW_NORM * get_input_scale(DIMENSION)

    moments = denoise_moments(decode_sketch(sketch), exact)

    assert np.linalg.norm(moments.means, axis=1).max() <= radius * 1.001
    assert np.linalg.eigvalsh(moments.covariances).min() > 0
    assert np.trace(moments.covariances, axis1=1, axis2=2).max() <= radius**2 * 1.001


def test_one_seller_that_claims_no_noise_barely_moves_the_market_prior():
    sketches = [draw_sketch(6000, seed)[0] for seed in range(8)]
    context = dataclasses.make_dataclass("Context", ["class_count", "reference_moments"])(
        3, draw_sketch(2000, 9)[1]
    )
    honest = sketches[0]
    outlier = dataclasses.replace(
        honest,
        counts=honest.counts * 1000,
        sums=(honest.sums + 20 * honest.counts[:, None]) * 1000,
        second_moments=honest.second_moments * 2000,
    )

    before = fit_market_prior(context, sketches)
    after = fit_market_prior(context, [*sketches, outlier])

    assert np.abs(after.means - before.means).max() < 0.02
    assert np.abs(after.covariances - before.covariances).max() < 0.03


@pytest.mark.parametrize("class_count", [2, 3])
def test_surrogate_matches_training_on_gaussian_rows(class_count):
    (rows, labels), (own_rows, own_labels) = draw_rows(60_000, 1), draw_rows(3000, 2)
    # The seller lacks the last class, which only the buyer's rows teach.
    rows, labels = rows[labels < class_count], labels[labels < class_count]
    expected = train_logistic(
        np.vstack([rows, own_rows]), np.append(labels, own_labels), 3, l2_penalty=500
    )
    inputs = append_bias_column(own_rows)
    penalty = np.diag([500.0] * DIMENSION + [0]).astype(np.float32)

    weights = train_surrogate(
        measure_moments(rows, labels, 3),
        ObservedRows(inputs, own_labels, penalty),
        np.zeros_like(expected),
    )

    differences = compute_softmax(weights @ inputs.T) - compute_softmax(expected @ inputs.T)
    assert np.abs(differences).mean() < 0.005


def test_surrogate_of_hundreds_of_classes_is_nearly_as_accurate_as_training():
    rng, class_count = np.random.default_rng(0), 150
    means = rng.standard_normal((class_count, 16))
    labels = np.arange(200 * class_count) % class_count
    rows, new_rows = (means[labels] + rng.standard_normal((2, len(labels), 16))).astype(np.float32)
    own_rows = ObservedRows(append_bias_column(rows[:150]), labels[:150], np.eye(17, dtype="f4"))
    trained_weights = train_logistic(rows, labels, class_count, l2_penalty=1)

    moments = measure_moments(rows, labels, class_count)
    weights = train_surrogate(moments, own_rows, np.zeros((class_count, 17), np.float32))

    accuracy, trained_accuracy = (
        np.mean((append_bias_column(new_rows) @ x.T).argmax(axis=1) == labels)
        for x in (weights, trained_weights)
    )
    assert accuracy > trained_accuracy - 0.02


@pytest.mark.parametrize("class_count", [6, 130])
def test_surrogate_ignores_the_moments_of_an_absent_class(class_count):
    rng, labels = np.random.default_rng(0), np.arange(3_000) % 3
    rows = (rng.standard_normal((3, 8))[labels] + rng.standard_normal((3_000, 8))).astype("f4")
    own_rows = ObservedRows(append_bias_column(rows[:3]), labels[:3], np.eye(9, dtype="f4"))
    moments = measure_moments(rows, labels, class_count)
    other = ClassMoments(moments.counts, moments.means.copy(), moments.covariances.copy())
    other.means[3:], other.covariances[3:] = 1e3, -1e3

    weights = [
        train_surrogate(x, own_rows, np.zeros((class_count, 9), "f4")) for x in (moments, other)
    ]

    np.testing.assert_array_equal(*weights)
    assert (append_bias_column(rows) @ weights[0].T).argmax(axis=1).max() == 2


@pytest.mark.parametrize("spike", [0.0, 30.0, -30.0])
def test_shrinkage_keeps_only_the_eigenvalues_outside_the_noise(spike):
    noise = np.random.default_rng(0).normal(0, 0.5**0.5, (64, 64))
    signal = np.diag([spike] + [0.0] * 63)

    shrunk = shrink_symmetric_matrix(signal + noise + noise.T, 1.0)

    eigenvalues = sorted(np.linalg.eigvalsh(shrunk), key=abs)
    assert eigenvalues[-1] == pytest.approx(spike, abs=5)
    assert abs(eigenvalues[-2]) < 1


def test_a_sketch_without_rows_is_refused():
    sketch, _ = draw_sketch(3000, 1)

    with pytest.raises(LatticeError, match="numerical_failure: the sketch is empty"):
        decode_sketch(dataclasses.replace(sketch, counts=np.zeros(3)))


def test_short_embeddings_keep_distances_within_a_few_percent():
    rows = (draw_rows(3_000, seed, dimension=128) for seed in range(6))
    first, *others = (embed_moments(measure_moments(*item, 3)) for item in rows)

    for other in others:
        short = compute_distance(shorten_embedding(first), shorten_embedding(other), SHARES)
        assert short == pytest.approx(compute_distance(first, other, SHARES), rel=0.06)
    assert shorten_embedding(first).points.nbytes < first.points.nbytes / 20
