"""The in-place operations of a simulation equal their NumPy definitions."""

import numpy as np
import pytest

from lattice_exchange.valuation.simulation import row_operations

RANDOM = np.random.default_rng(0)
ROWS, VECTORS, MATRIX = (RANDOM.standard_normal((x, 7), np.float32) for x in (2_500, 4, 7))
GROUPS, WEIGHTS = RANDOM.integers(3, size=len(ROWS)), RANDOM.random(len(ROWS), np.float32)


def test_sums_of_groups_include_an_empty_one():
    sums = row_operations.sum_rows(ROWS, GROUPS, 4, WEIGHTS)

    np.testing.assert_allclose(sums, np.eye(4)[:, GROUPS] * WEIGHTS @ ROWS, atol=1e-3)


def test_rows_change_in_place():
    rows = ROWS.copy()

    row_operations.add_vectors(rows, VECTORS, GROUPS, -2)
    row_operations.transform_rows(rows, MATRIX)
    row_operations.add_product(rows, ROWS[:, :4], VECTORS)

    expected = (ROWS - 2 * VECTORS[GROUPS]) @ MATRIX + ROWS[:, :4] @ VECTORS
    np.testing.assert_allclose(rows, expected, atol=1e-4)


def test_directions_have_the_given_norms():
    indices = np.arange(0, len(ROWS), 3)

    directions, norms = row_operations.compute_directions(ROWS, indices, VECTORS, GROUPS, WEIGHTS)

    offsets = (ROWS - VECTORS[GROUPS])[indices]
    np.testing.assert_allclose(norms, np.linalg.norm(offsets, axis=1), rtol=1e-5)
    np.testing.assert_allclose(directions, offsets * (WEIGHTS[indices] / norms)[:, None], atol=1e-5)


def test_arguments_that_would_corrupt_memory_or_lose_the_result_are_refused():
    with pytest.raises(ValueError, match="indices in"):
        row_operations.sum_rows(ROWS, GROUPS, 2)
    with pytest.raises(ValueError, match="contiguous float32"):
        row_operations.add_product(ROWS.copy()[:, :4], ROWS[:, :4], VECTORS[:, :4])
