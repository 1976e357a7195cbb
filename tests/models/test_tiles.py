"""The register-tiled product against NumPy."""

import numba
import numpy as np
import pytest

from lattice_exchange.models.tiles import NO_FLOOR, add_matrix_product


@pytest.mark.parametrize("dtype", [np.float32, np.int16, np.int8])
@pytest.mark.parametrize("floor", [NO_FLOOR, 0.0])
@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize(("row_count", "inner_count", "width"), [(4, 0, 64), (12, 7, 192)])
def test_product_is_added_and_raised_to_the_floor(
    dtype, floor, is_transposed, row_count, inner_count, width
):
    random = np.random.default_rng(0)
    left = random.standard_normal((row_count, inner_count), np.float32)
    right = random.integers(-100, 100, (inner_count, width)).astype(dtype)
    sums = random.standard_normal((row_count, width), np.float32)
    expected = np.maximum(sums + left @ right, floor)
    strided = (left.T.ravel(), 1, row_count) if is_transposed else (left.ravel(), inner_count, 1)

    add_matrix_product(*strided, right.ravel(), sums.ravel(), width, floor)

    np.testing.assert_allclose(sums, expected, atol=1e-3)


def test_floor_keeps_nan():
    sums = np.zeros(4 * 64, np.float32)

    add_matrix_product(np.full(4, np.nan, np.float32), 1, 1, np.ones(64, np.float32), sums, 64, 0.0)

    assert np.isnan(sums).all()


def test_later_kernels_are_compiled_with_the_default_vectorizers():
    assert (numba.config.SLP_VECTORIZE, numba.config.LOOP_VECTORIZE) == (0, 1)
