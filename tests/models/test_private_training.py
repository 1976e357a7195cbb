"""The sensitivity and the noise of a private step."""

import numpy as np
import pytest

from lattice_exchange.models.clipping import TrainingRows, run_forward_pass, sum_clipped_gradients
from lattice_exchange.models.label_counts import count_label_outcomes
from lattice_exchange.models.network import (
    Architecture,
    InputRows,
    compute_log_softmax,
    get_residual_weights,
    split_layers,
)
from lattice_exchange.models.private_training import PrivateTrainer


def draw_rows(architecture, row_count, dtype=np.float32):
    rng = np.random.default_rng(1)
    widths = architecture.dimension, architecture.residual_width
    inputs = InputRows(*(rng.standard_normal((row_count, width), dtype) for width in widths))
    labels = rng.integers(architecture.class_count, size=row_count)
    return TrainingRows(inputs, labels, np.ones(row_count, dtype))


def remove_row(rows, index):
    indices = np.delete(np.arange(len(rows.labels)), index)
    return TrainingRows(
        rows.inputs.select_rows(indices), rows.labels[indices], rows.weights[indices]
    )


@pytest.mark.parametrize("hidden_units", [0, 6])
def test_unclipped_gradient_with_a_residual_path_matches_finite_differences(hidden_units):
    architecture = Architecture(10, hidden_units, 3, residual_width=25)
    rows = draw_rows(architecture, 20, np.float64)
    parameters, direction = np.random.default_rng(0).normal(size=(2, architecture.parameter_count))

    def compute_loss(offset):
        _, logits = run_forward_pass(parameters + offset, architecture, rows.inputs, np.matmul)
        return -compute_log_softmax(logits.T)[rows.labels, np.arange(20)].sum()

    gradient = sum_clipped_gradients(parameters, architecture, rows, clip_norm=1e9)

    expected = (compute_loss(1e-6 * direction) - compute_loss(-1e-6 * direction)) / 2e-6
    assert gradient @ direction == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize("hidden_units", [0, 16])
@pytest.mark.parametrize("residual_width", [0, 40])
@pytest.mark.parametrize("scale", [1e-25, 1.0, 1e6, 1e18, 1e36, np.nan])
def test_one_row_moves_the_clipped_sum_by_at_most_its_weight_times_the_clip_norm(
    hidden_units, residual_width, scale
):
    architecture = Architecture(10, hidden_units, 3, residual_width)
    rows = draw_rows(architecture, 12)._replace(weights=np.linspace(0, 1, 12, dtype=np.float32))
    parameters = np.random.default_rng(0).standard_normal(architecture.parameter_count, np.float32)
    parameters *= np.float32(scale)

    with np.errstate(all="ignore"):
        total = sum_clipped_gradients(parameters, architecture, rows, 0.5)
        for index, weight in enumerate(rows.weights):
            rest = sum_clipped_gradients(parameters, architecture, remove_row(rows, index), 0.5)
            assert np.linalg.norm(total - rest) <= 0.5 * (weight + 1e-4)


@pytest.mark.parametrize("hidden_units", [0, 16])
@pytest.mark.parametrize("scale", [0.0, 1.0, 100.0, 1e18, 1e30, np.inf])
def test_row_with_a_clipped_residual_moves_the_sum_by_at_most_the_clip_norm(hidden_units, scale):
    architecture = Architecture(10, hidden_units, 3, residual_width=40)
    rows = draw_rows(architecture, 12)
    rows.inputs.residual[::2] *= np.float32(scale)
    parameters = np.random.default_rng(0).standard_normal(architecture.parameter_count, np.float32)

    def sum_gradients(selected_rows):
        return sum_clipped_gradients(
            parameters, architecture, selected_rows, 0.5, max_residual_norm=8.0
        )

    with np.errstate(all="ignore"):
        for index in range(12):
            change = sum_gradients(rows) - sum_gradients(remove_row(rows, index))
            assert np.linalg.norm(change) <= 0.5 * (1 + 1e-4)


@pytest.mark.parametrize("hidden_units", [0, 128])
@pytest.mark.parametrize("residual_width", [0, 2048])
@pytest.mark.parametrize("row_count", [2, 17, 100, 512])
def test_sensitivity_holds_when_rounding_decides_the_softmax(
    hidden_units, residual_width, row_count
):
    rng, architecture = np.random.default_rng(0), Architecture(256, hidden_units, 8, residual_width)
    parameters = rng.uniform(-9e5, 9e5, architecture.parameter_count).astype(np.float32)
    output_weights, biases = split_layers(parameters, architecture)[-1]
    biases[:] = 0
    # The classes' weights differ by one unit in the last place, so their logits nearly tie.
    for weights in (output_weights, get_residual_weights(parameters, architecture)):
        weights[:] = weights[:, :1] * (1 + 2.0**-23 * rng.integers(-1, 2, weights.shape))
    rows = draw_rows(architecture, row_count)

    total = sum_clipped_gradients(parameters, architecture, rows, 1.0)
    rest = sum_clipped_gradients(parameters, architecture, remove_row(rows, 0), 1.0)

    assert np.linalg.norm(total - rest) <= 1 + 1e-3


def test_a_row_is_counted_by_its_margin_and_the_rank_of_its_label():
    logits = np.array([[0.1, 0, -5], [0, 1.2, -5], [20, 0, -5], [20, 0, -5]], np.float32)

    counts = count_label_outcomes(logits, np.array([0, 0, 2, 2]))

    assert (counts[0, 0], counts[3, 1], counts[-1, 2], counts.sum()) == (1, 1, 2, 4)


@pytest.mark.parametrize("value", [0.0, np.inf, -np.inf, np.nan])
def test_a_row_with_tied_or_non_finite_logits_is_counted_once(value):
    with np.errstate(all="ignore"):
        counts = count_label_outcomes(np.full((1, 4), value), np.array([2]), np.array([0.5]))

    assert counts[counts != 0].tolist() == [0.5]


def test_empty_batches_give_noise_of_the_stated_scales():
    architecture, rng = Architecture(64, 128, 8), np.random.default_rng(0)
    trainer = PrivateTrainer(
        architecture=architecture,
        clip_norm=3.0,
        noise_multiplier=2.0,
        expected_batch_size=10.0,
        label_step_count=9,
        sample_batch=list,
        sample_noise=lambda count: rng.standard_normal(count, dtype=np.float32),
    )
    zeros = np.zeros(architecture.parameter_count)

    parameters = trainer.run_round(zeros, [1.0], 0.0)
    label_counts = [trainer.run_round(zeros, [], 0.0) for _ in range(200)]

    assert parameters.std() == pytest.approx(0.6, rel=0.03)
    assert np.std(label_counts) == pytest.approx(6.0, rel=0.03)
