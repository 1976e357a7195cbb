"""The blocked kernels against NumPy, on shapes that do not fill a tile or a block."""

import numpy as np
import pytest

from lattice_exchange.models.column_blocks import BlockedRows, FixedPointRows
from lattice_exchange.models.network import Architecture, compute_logits, initialize_parameters


@pytest.mark.parametrize("row_count", [1, 256, 601])
@pytest.mark.parametrize(
    "sizes", [(1, 0, 2), (64, 0, 8), (7, 0, 5), (7, 17, 3), (32, 128, 8), (130, 70, 3)]
)
def test_blocked_logits_equal_the_networks(row_count, sizes):
    random, architecture = np.random.default_rng(0), Architecture(*sizes)
    rows = random.standard_normal((row_count, architecture.dimension), np.float32)
    parameters = initialize_parameters(architecture, random)

    logits = BlockedRows.from_rows(rows).compute_logits(parameters, architecture)

    np.testing.assert_allclose(logits, compute_logits(parameters, architecture, rows), atol=1e-5)


def test_stacked_linear_models_equal_the_single_ones():
    random, architecture = np.random.default_rng(0), Architecture(7, 0, 5)
    rows = BlockedRows.from_rows(random.standard_normal((300, 7), np.float32))
    models = [initialize_parameters(architecture, random) for _ in range(3)]

    expected = [rows.compute_logits(parameters, architecture) for parameters in models]

    np.testing.assert_array_equal(rows.compute_linear_logits(models), expected)


def test_a_network_of_another_dimension_is_refused():
    rows, architecture = BlockedRows.from_rows(np.zeros((3, 7))), Architecture(8, 0, 2)

    with pytest.raises(ValueError, match="shape mismatch"):
        rows.compute_logits(np.zeros(architecture.parameter_count), architecture)


@pytest.mark.parametrize("width", [0, 7, 768])
def test_fixed_point_rows_keep_four_digits_at_any_scale(width):
    random = np.random.default_rng(0)
    scales = np.append(np.geomspace(1e-6, 1e6, 299, dtype=np.float32), np.float32(0))
    rows = scales[:, None] * random.standard_normal((300, width), np.float32)
    weights = random.standard_normal((width, 5)) / np.sqrt(width + 1)

    quantized = FixedPointRows.from_rows(rows)

    assert np.all(np.abs(quantized.restore_rows() - rows) <= 1e-4 * scales[:, None])
    assert np.all(np.abs(quantized.apply_weights(weights) - (rows @ weights).T) <= 2e-4 * scales)
