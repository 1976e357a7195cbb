"""The in-place operations of a simulation equal their NumPy definitions."""

import numpy as np
import pytest

from lattice_exchange.valuation.simulation import row_operations

RANDOM = np.random.default_rng(0)
ROWS, VECTORS = (RANDOM.standard_normal((x, 7), np.float32) for x in (2_500, 4))
GROUPS, WEIGHTS = RANDOM.integers(3, size=len(ROWS)), RANDOM.random(len(ROWS), np.float32)


def test_sums_of_groups_include_an_empty_one():
    sums = row_operations.sum_rows(ROWS, GROUPS, 4, WEIGHTS)

    np.testing.assert_allclose(sums, np.eye(4)[:, GROUPS] * WEIGHTS @ ROWS, atol=1e-3)


def test_rows_change_in_place():
    rows = ROWS.copy()

    row_operations.add_product(rows, ROWS[:, :4], VECTORS)

    expected = ROWS + ROWS[:, :4] @ VECTORS
    np.testing.assert_allclose(rows, expected, atol=1e-4)


def test_factors_give_the_offsets_their_scales():
    norms, factors, sums = row_operations.measure_directions(ROWS, VECTORS, GROUPS, WEIGHTS)

    offsets = ROWS - VECTORS[GROUPS]
    np.testing.assert_allclose(norms, np.linalg.norm(offsets, axis=1), rtol=1e-5)
    np.testing.assert_allclose(factors, WEIGHTS / norms, rtol=1e-5)
    np.testing.assert_allclose(sums, np.eye(4)[:, GROUPS] * factors**2 @ offsets, atol=1e-3)


def test_a_row_at_its_center_has_no_direction():
    _, factors, sums = row_operations.measure_directions(VECTORS, VECTORS, np.arange(4), WEIGHTS)

    assert not factors.any()
    assert not sums.any()


def test_arguments_that_would_corrupt_memory_or_lose_the_result_are_refused():
    with pytest.raises(ValueError, match="indices in"):
        row_operations.sum_rows(ROWS, GROUPS, 2)
    with pytest.raises(ValueError, match="contiguous float32"):
        row_operations.add_product(ROWS.copy()[:, :4], ROWS[:, :4], VECTORS[:, :4])
