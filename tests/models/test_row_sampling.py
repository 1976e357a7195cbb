"""Importance sampling of the backward pass."""

import numpy as np

from lattice_exchange.models.panels import PANEL_WIDTH
from lattice_exchange.models.row_sampling import sample_rows


def test_sample_omits_rows_with_small_errors_and_keeps_the_mean_gradient():
    rng, row_count, draw_count = np.random.default_rng(0), 50, 4_000
    errors = rng.normal(size=(4, row_count)) * rng.lognormal(size=row_count)
    probabilities = np.linalg.norm(errors, axis=0) / np.linalg.norm(errors, axis=0).mean()
    gradient = np.zeros((4, PANEL_WIDTH))

    for _ in range(draw_count):
        order, sampled_errors = rng.permutation(row_count), np.zeros((4, PANEL_WIDTH), np.float32)
        inputs = np.eye(PANEL_WIDTH, dtype=np.float32)
        sampled_errors[:, :row_count], inputs[:row_count] = errors[:, order], inputs[order]
        sample_size = sample_rows(sampled_errors, row_count, (inputs.reshape(1, -1),))
        assert abs(sample_size - probabilities.clip(max=1).sum()) < 1
        assert not sampled_errors[:, sample_size:].any()
        gradient += sampled_errors @ inputs / draw_count

    np.testing.assert_allclose(gradient[:, :row_count], errors, atol=0.1)
