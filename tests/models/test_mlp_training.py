"""Both trainers against NumPy, with sizes that need padding and sizes that do not."""

import os
import subprocess
import sys
import zlib

import numpy as np
import pytest

from lattice_exchange.models import mlp_training
from lattice_exchange.models.clipping import TrainingRows, sum_clipped_gradients
from lattice_exchange.models.compilation import HAS_512_BIT_REGISTERS
from lattice_exchange.models.integer_mlp_kernels import draw_row_weights
from lattice_exchange.models.mlp_steps import Targets
from lattice_exchange.models.mlp_training import run_adam
from lattice_exchange.models.network import (
    Architecture,
    InputRows,
    compute_logits,
    initialize_parameters,
    split_layers,
)

SIZES = [(1, 2, 2), (10, 6, 3), (64, 128, 8), (131, 70, 67), (20, 16, 200)]
ROW_COUNT = 150


@pytest.fixture(params=[False, True], ids=["float32", "8 bits"])
def has_integers(request, monkeypatch):
    monkeypatch.setattr(mlp_training, "MAX_FLOAT_WIDTH", 0 if request.param else 1_000)
    return request.param


def draw_problem(sizes):
    architecture, rng = Architecture(*sizes), np.random.default_rng(0)
    inputs = 4 * rng.random((ROW_COUNT, architecture.dimension), np.float32) - 1
    labels = rng.integers(architecture.class_count, size=ROW_COUNT)
    return architecture, initialize_parameters(architecture, rng), inputs, labels


def train_network(architecture, parameters, inputs, targets, batches, **options):
    options = {"weight_penalty": 0.0, "moment_decays": (0.9, 0.99), **options}
    rates = np.full(len(batches), 0.01)
    return run_adam(
        parameters, architecture, inputs, targets, batches=batches, learning_rates=rates, **options
    )


@pytest.mark.parametrize("sizes", SIZES)
def test_steps_follow_adam_on_the_numpy_gradient(sizes, has_integers):
    architecture, parameters, inputs, labels = draw_problem(sizes)
    rng, penalties = np.random.default_rng(1), np.full(len(parameters), 0.5)
    batches = [rng.integers(ROW_COUNT, size=size) for size in (130, 1, 64, 17, 130, 130)]
    row_weights = rng.integers(1, 4, ROW_COUNT)
    for weights, _ in split_layers(penalties, architecture):
        weights[:] = 20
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

    targets = Targets.from_masses(np.eye(architecture.class_count)[:, labels] * row_weights)
    trained = train_network(
        architecture, parameters, inputs, targets, batches, weight_penalty=20, bias_penalty=0.5
    )

    if not has_integers:
        np.testing.assert_allclose(trained, expected, atol=1e-4)
    # Rounding can change the sign of a small gradient, which Adam amplifies.
    layers = (split_layers(x, architecture) for x in (trained - expected, expected - parameters))
    for errors, changes in zip(*(sum(x, ()) for x in layers), strict=True):
        assert np.abs(errors).mean() < 0.08 * np.abs(changes).mean()


@pytest.mark.parametrize("sizes", SIZES[2:])
@pytest.mark.usefixtures("has_integers")
def test_padding_does_not_help_to_fit_the_rows(sizes):
    architecture, parameters, inputs, labels = draw_problem(sizes)
    targets = Targets.from_labels(labels)

    trained = train_network(architecture, parameters, inputs, targets, [np.arange(50)] * 300)

    assert (compute_logits(trained, architecture, inputs[:50]).argmax(axis=0) == labels[:50]).all()


def test_arguments_that_would_be_read_out_of_bounds_are_refused():
    architecture, parameters, inputs, labels = draw_problem((10, 6, 3))
    targets, batches = Targets.from_labels(labels), [np.arange(4)]

    with pytest.raises(ValueError, match="expected_shape"):
        train_network(architecture, parameters, inputs[:, 1:], targets, batches)
    with pytest.raises(ValueError, match="expected_shape"):
        train_network(architecture, parameters, inputs, Targets.from_labels(labels[1:]), batches)
    with pytest.raises(ValueError, match="targets must have classes"):
        train_network(architecture, parameters, inputs, Targets.from_labels(labels + 1), batches)
    with pytest.raises(ValueError, match="batches must have indices"):
        train_network(architecture, parameters, inputs, targets, [np.array([ROW_COUNT])])


def test_row_sample_omits_small_errors_and_keeps_the_mean_gradient():
    rng, row_count, draw_count = np.random.default_rng(0), 50, 4_000
    errors = (rng.normal(size=(4, row_count)) * rng.lognormal(size=row_count)).astype(np.float32)
    probabilities = np.linalg.norm(errors, axis=0) / np.linalg.norm(errors, axis=0).mean()
    mean_weights, weights = np.zeros(row_count), np.empty(row_count, np.float32)

    for _ in range(draw_count):
        order = rng.permutation(row_count)
        draw_row_weights(errors.take(order, axis=1), weights)
        assert abs(np.count_nonzero(weights) - probabilities.clip(max=1).sum()) < 1
        mean_weights[order] += weights / draw_count

    np.testing.assert_allclose(mean_weights * errors, errors, atol=0.1)


def compute_checksum():
    architecture, parameters, inputs, labels = draw_problem((300, 100, 21))
    batches = list(np.random.default_rng(0).integers(ROW_COUNT, size=(200, 90)))
    targets = Targets.from_labels(labels)
    trained = train_network(
        architecture, parameters, inputs, targets, batches, weight_penalty=1, samples_rows=True
    )
    return zlib.crc32(trained.tobytes())


def test_8_bit_weights_do_not_depend_on_the_vector_width_or_on_the_kernel_cache(tmp_path):
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    if HAS_512_BIT_REGISTERS:
        environment |= {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}

    output = subprocess.check_output([sys.executable, __file__], env=environment)

    assert int(output) == compute_checksum()


if __name__ == "__main__":
    print(compute_checksum())
