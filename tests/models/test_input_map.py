import numpy as np
import pytest

from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.models.clipping import run_forward_pass
from lattice_exchange.models.input_map import InputMap, get_input_scale
from lattice_exchange.models.network import Architecture, InputRows
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.training_messages import MAX_RESIDUAL_SCALE


@pytest.mark.parametrize("hidden_units", [0, 16])
def test_folded_parameters_give_the_same_logits_on_unmapped_inputs(hidden_units):
    rng = np.random.default_rng(0)
    architecture = Architecture(8, hidden_units, 3, residual_width=20)
    parameters = rng.normal(0, 0.3, architecture.parameter_count).astype(np.float32)
    residuals = rng.normal(size=(50, 20)).astype(np.float16)
    rows = quantize_rows(rng.normal(0, 30, (50, 8)))
    center, matrix = rng.normal(size=8), rng.normal(size=(8, 8))
    input_map = InputMap.decode(InputMap.from_center(center, matrix).encode(), 8, 0.7)
    inputs = rows * np.float32(get_input_scale(8))

    folded = input_map.fold_parameters(parameters, architecture)

    mapped = input_map.map_rows(rows, residuals)
    np.testing.assert_allclose(mapped.projected, (inputs - center) @ matrix, atol=0.03)
    _, logits = run_forward_pass(folded, architecture, InputRows(inputs, residuals), np.matmul)
    _, expected = run_forward_pass(parameters, architecture, mapped, np.matmul)
    np.testing.assert_allclose(logits, expected, atol=1e-4)


def test_the_product_is_exact_for_the_largest_coefficients():
    rng = np.random.default_rng(0)
    rows = quantize_rows(rng.uniform(500, 1000, (300, 256)))
    input_map = InputMap.decode(rng.integers(8000, 32768, 257 * 256, np.int16).tobytes(), 256)

    product = rows.astype(np.float32) @ input_map.matrix

    np.testing.assert_array_equal(product, rows.astype(np.int64) @ input_map.matrix.astype(int))


@pytest.mark.parametrize("scale", [0.0, 0.75, MAX_RESIDUAL_SCALE])
def test_every_finite_stored_residual_is_scaled_exactly(scale):
    residuals = np.arange(2**16, dtype=np.uint16).view(np.float16)
    residuals = residuals[np.isfinite(residuals)][None]

    mapped = InputMap.decode(b"", 2, scale).map_rows(np.zeros((1, 2)), residuals)

    np.testing.assert_array_equal(mapped.residual, residuals.astype(np.float32) * scale)


def test_a_map_of_another_dimension_is_refused():
    with pytest.raises(LatticeError, match="input_map must have 144 bytes, got 40"):
        InputMap.decode(bytes(40), 8)
