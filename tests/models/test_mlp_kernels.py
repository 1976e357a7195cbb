"""The compiled MLP against NumPy, with sizes that fill no panel or tile and sizes that do."""

import numpy as np
import pytest

from lattice_exchange.models.clipping import TrainingRows, sum_clipped_gradients
from lattice_exchange.models.mlp_kernels import PackedMlp
from lattice_exchange.models.network import (
    Architecture,
    InputRows,
    compute_logits,
    initialize_parameters,
)

SIZES = [(1, 1, 2), (10, 6, 3), (64, 128, 8), (131, 70, 67)]
ROW_COUNT = 150


def draw_problem(sizes):
    architecture, rng = Architecture(*sizes), np.random.default_rng(0)
    inputs = rng.standard_normal((ROW_COUNT, architecture.dimension), np.float32)
    labels = rng.integers(architecture.class_count, size=ROW_COUNT)
    return architecture, initialize_parameters(architecture, rng), inputs, labels


def run_adam(network, inputs, masses, batches, penalties):
    network.run_adam(
        inputs,
        masses,
        row_indices=np.concatenate(batches),
        batch_sizes=np.array([len(batch) for batch in batches]),
        learning_rates=np.full(len(batches), 0.01),
        penalties=penalties,
        moment_decays=(0.9, 0.99),
    )


@pytest.mark.parametrize("sizes", SIZES)
def test_steps_match_adam_on_the_numpy_gradient(sizes):
    architecture, parameters, inputs, labels = draw_problem(sizes)
    rng, network = np.random.default_rng(1), PackedMlp(parameters, architecture)
    batches = [rng.integers(ROW_COUNT, size=size) for size in (130, 1, 64, 17)]
    row_weights, penalties = rng.integers(1, 4, ROW_COUNT), rng.uniform(0.5, 2, len(parameters))
    expected, mean, square = parameters.astype(float), 0, 0
    for step, batch in enumerate(batches, start=1):
        indices = np.repeat(batch, row_weights[batch])
        rows = InputRows(inputs.astype(float), inputs[:, :0]).select_rows(indices)
        batch_rows = TrainingRows(rows, labels[indices], np.ones(len(indices)))
        gradient = sum_clipped_gradients(expected, architecture, batch_rows, clip_norm=1e9)
        gradient = (gradient + penalties * expected) / len(indices)
        mean, square = 0.9 * mean + 0.1 * gradient, 0.99 * square + 0.01 * gradient**2
        step_size = 0.01 * np.sqrt(1 - 0.99**step) / (1 - 0.9**step)
        expected -= step_size * mean / (np.sqrt(square) + 1e-8)

    masses = np.eye(architecture.class_count)[labels] * row_weights[:, None]
    run_adam(network, inputs, masses, batches, penalties)

    np.testing.assert_allclose(network.unpack_parameters(), expected, atol=1e-4)


@pytest.mark.parametrize("sizes", SIZES)
def test_padding_has_no_effect_on_the_logits_after_long_training(sizes):
    architecture, parameters, inputs, labels = draw_problem(sizes)
    network, masses = PackedMlp(parameters, architecture), np.eye(architecture.class_count)[labels]

    run_adam(network, inputs, masses, [np.arange(50)] * 300, np.zeros_like(parameters))

    expected = compute_logits(network.unpack_parameters(), architecture, inputs)
    np.testing.assert_allclose(network.compute_logits(inputs), expected, atol=1e-4)


def test_arguments_that_would_be_read_out_of_bounds_are_refused():
    architecture, parameters, inputs, labels = draw_problem((10, 6, 3))
    network, masses = PackedMlp(parameters, architecture), np.eye(3)[labels]

    with pytest.raises(ValueError, match="expected_shape"):
        network.compute_logits(inputs[:, 1:])
    with pytest.raises(ValueError, match="expected_shape"):
        run_adam(network, inputs, masses[1:], [np.arange(4)], parameters)
    with pytest.raises(ValueError, match="row_indices"):
        run_adam(network, inputs, masses, [np.array([ROW_COUNT])], parameters)
