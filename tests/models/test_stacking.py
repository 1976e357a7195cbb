"""The fit of a weighted sum of logits, and the approximations of a full-width model."""

import numpy as np
import pytest

from lattice_exchange.models.full_width import FullWidthModel, linearize_model, merge_model_classes
from lattice_exchange.models.network import Architecture, InputRows, compute_softmax
from lattice_exchange.models.stacking import fit_stack


def draw_sources(weights, intercepts, row_count):
    rng = np.random.default_rng(0)
    sources = rng.standard_normal((len(weights), len(intercepts), row_count), np.float32)
    logits = np.tensordot(weights, sources, 1) + np.array(intercepts)[:, None]
    labels = (logits + rng.gumbel(size=logits.shape)).argmax(axis=0)
    order = np.argsort(labels)
    return sources[..., order], labels[order]


@pytest.mark.parametrize("row_count", [8_000, 50_000])
def test_stack_recovers_the_weights_that_generated_the_labels(row_count):
    sources, labels = draw_sources([1.5, 0.0, -0.5], [1.0, 0.0, -1.0], row_count)

    stack = fit_stack(np.zeros_like(sources[0]), sources, labels)

    assert stack.weights == pytest.approx([1.5, 0.0, -0.5], abs=0.1)
    assert stack.intercepts == pytest.approx([1.0, 0.0, -1.0], abs=0.1)


@pytest.mark.parametrize("scale", [0.0, 1e-12, 1e4, 1e12])
def test_useless_and_repeated_sources_of_any_scale_change_little(scale):
    (useful, useless), labels = draw_sources([1.0, 0.0], [0.0, 0.0, 0.0], 3_000)
    sources = [useful, scale * useless, scale * useless]

    stack = fit_stack(np.zeros_like(useful), sources, labels)

    assert np.std(stack.combine_sources(sources) - useful) < 0.1


def draw_model_and_rows(deviation):
    rng, architecture = np.random.default_rng(0), Architecture(4, 32, 4)
    parameters = 0.4 * rng.standard_normal(architecture.parameter_count, np.float32)
    model = FullWidthModel(architecture, parameters, 0.1 * rng.standard_normal((9, 4), np.float32))
    parts = (1 + deviation * rng.standard_normal((2_000, width), np.float32) for width in (4, 9))
    return model, InputRows(*parts)


def test_linearized_model_agrees_near_its_rows():
    model, rows = draw_model_and_rows(deviation=0.01)

    linear = linearize_model(model, rows)

    assert linear.architecture.hidden_units == 0
    np.testing.assert_allclose(linear.compute_logits(rows), model.compute_logits(rows), atol=0.01)


def test_merged_model_predicts_the_summed_probabilities_of_each_group():
    model, rows = draw_model_and_rows(deviation=1.0)

    merged = merge_model_classes(model, np.array([1, 0, 1, 0]), rows)

    expected = compute_softmax(model.compute_logits(rows))[::2].sum(axis=0)
    errors = compute_softmax(merged.compute_logits(rows))[1] - expected
    assert errors.std() < 0.2 * expected.std()
