"""The compact arrays of a profile, against the exact ones."""

import numpy as np
import pytest

from lattice_exchange.valuation.statistics.distance import (
    QuantizedEmbedding,
    compute_distance,
    embed_moments,
)
from lattice_exchange.valuation.statistics.moments import measure_moments
from lattice_exchange.valuation.statistics.quantized_arrays import QuantizedTriangles


@pytest.mark.parametrize("code_type", [np.int8, np.int16])
@pytest.mark.parametrize("shape", [(1, 1), (33, 33), (3, 20, 20)])
def test_each_row_of_a_triangle_is_within_half_of_its_own_step(shape, code_type):
    scales = np.geomspace(1e-4, 1e4, shape[-1])[:, None]
    matrices = scales * np.random.default_rng(0).standard_normal(shape)
    matrices[..., shape[-1] // 2, :] = 0

    restored = QuantizedTriangles.from_matrices(matrices, code_type).restore_matrices()

    expected = np.tril(matrices)
    max_errors = 0.51 * np.abs(expected).max(axis=-1, keepdims=True) / np.iinfo(code_type).max
    assert np.all(np.abs(restored - expected) <= max_errors)


@pytest.mark.parametrize(("dimension", "scale"), [(2, 1.1), (16, 1.1), (128, 1.1), (128, 10)])
def test_a_quantized_embedding_keeps_the_distance(dimension, scale):
    random, labels = np.random.default_rng(0), np.arange(4_000) % 2
    first, second = (
        embed_moments(
            measure_moments(x * random.standard_normal((4_000, dimension), np.float32), labels, 2)
        )
        for x in (scale, 1)
    )
    shares = np.array([0.5, 0.5])

    restored = QuantizedEmbedding.from_embedding(first).restore_embedding()

    expected = compute_distance(first, second, shares)
    assert compute_distance(restored, second, shares) == pytest.approx(expected, rel=0.005)
