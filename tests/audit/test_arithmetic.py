"""The batched arithmetic agrees with Python integers and with coincurve's public API."""

import random

import coincurve
import numpy as np
import pytest

from lattice_exchange.audit.padding import get_four_square_table, pad_to_squared_norm
from lattice_exchange.audit.primitives import curve, pedersen
from lattice_exchange.audit.primitives.scalars import (
    GROUP_ORDER,
    WeightedGram,
    build_scalars,
    combine_rows,
)
from lattice_exchange.audit.primitives.transcript import Transcript


def draw_scalars(count, seed=0):
    generator = random.Random(seed)
    return build_scalars(generator.randrange(-GROUP_ORDER, GROUP_ORDER) for _ in range(count))


def encode_base_multiple(scalar):
    return coincurve.PrivateKey.from_int(scalar % GROUP_ORDER).public_key.format()


@pytest.mark.parametrize(
    ("shape", "bits"),
    [((68, 50), 7), ((5, 9), 36), ((300, 7), 62), ((3, 700_000), 1), ((17_000, 128), 1)],
)
def test_combine_rows_is_exact(shape, bits):
    matrix = np.random.default_rng(0).integers(-(2**bits), 2**bits, shape)
    scalars = draw_scalars(shape[0])
    columns = [0, 1, shape[1] // 2, -1]

    expected = np.dot(scalars, matrix[:, columns].astype(object)) % GROUP_ORDER

    assert combine_rows(scalars, matrix)[columns].tolist() == expected.tolist()


def test_weighted_gram_is_exact_at_the_extreme_values():
    columns = np.array([[-128] * 1024, [127] * 1024], np.int8)
    weight_sets = [build_scalars([GROUP_ORDER - 1] * 1024), draw_scalars(1024)]
    gram = WeightedGram(2)
    for weights in weight_sets:
        gram.add_columns(columns, weights)

    values = columns.astype(object)
    expected = np.dot(values * sum(weight_sets), values.T) % GROUP_ORDER

    assert gram.compute_matrix().tolist() == expected.tolist()


@pytest.mark.parametrize("point_count", [1, 2, 40, 3_000])
def test_sum_products_matches_the_discrete_logarithms(point_count):
    logarithms, scalars = draw_scalars(point_count, seed=1), draw_scalars(point_count, seed=2)

    total = curve.sum_products(scalars, curve.multiply_base_point(logarithms))

    assert curve.encode_points(total) == encode_base_multiple(np.dot(scalars, logarithms))


def test_zero_scalars_cancelling_points_and_infinity_are_handled():
    points = curve.multiply_base_point(build_scalars([5, -5, 0, 7]))

    assert curve.find_finite_points(points).tolist() == [True, True, False, True]
    assert not curve.sum_products(build_scalars([3, 3, 9, 0]), points).any()
    assert not curve.add_points(points[:1], points[1:2]).any()
    assert not curve.scale_points(points, GROUP_ORDER).any()
    assert curve.encode_points(curve.add_points(points[2:3], points[3:])) == encode_base_multiple(7)
    with pytest.raises(ValueError, match="infinity"):
        curve.encode_points(points)


@pytest.mark.parametrize(("dtype", "bound"), [(np.int8, 128), (np.int64, 2**40)])
def test_lookup_commitment_equals_the_generic_commitment(dtype, bound):
    vector = np.random.default_rng(0).integers(-bound, bound, 1024).astype(dtype)
    vector[:3] = -bound, bound - 1, 0

    commitment = pedersen.commit_integer_vectors(vector[None], build_scalars([11]))

    expected = pedersen.commit_scalar_vector(vector.astype(object), 11)
    assert curve.encode_points(commitment) == curve.encode_points(expected)


def test_generators_are_distinct():
    generators = np.concatenate(
        [
            pedersen.get_vector_generators(1024),
            pedersen.get_scalar_generator(),
            pedersen.get_blinding_generator(),
        ]
    )
    assert len(np.unique(generators, axis=0)) == 1026


def test_four_square_table_covers_every_deficit():
    squares = get_four_square_table().astype(int) ** 2
    assert squares.sum(axis=1).tolist() == list(range(127**2 + 1))


@pytest.mark.parametrize("squared_norm", [25, 32, 2**40 - 1, 2**64 - 1])
def test_padding_reaches_the_exact_squared_norm(squared_norm):
    vectors = pad_to_squared_norm(np.array([3, -4]), squared_norm, vector_length=16)
    assert (vectors.astype(object) ** 2).sum() == squared_norm


def test_transcript_separates_domains_message_boundaries_and_draws():
    transcripts = [Transcript("a", b"xy"), Transcript("b", b"xy"), Transcript("a", b"x", b"y")]
    challenges = {transcript.draw_scalar() for transcript in transcripts for _ in range(2)}
    assert len(challenges) == 6
    assert Transcript("a", b"xy").draw_scalar() in challenges
