"""The measure of what the public transform's projection drops."""

import numpy as np
import pytest

from lattice_exchange.valuation.tasks.projection import describe_projection

RNG = np.random.default_rng(0)
LABELS = RNG.integers(2, size=4000)
NOISE = RNG.standard_normal((4000, 200), dtype=np.float32)


def test_nothing_is_hidden_when_the_inputs_span_the_features():
    inputs = NOISE[:, :20]

    assert not describe_projection(inputs, inputs, LABELS).any()
    assert not describe_projection(np.hstack([inputs, 2 * inputs]), inputs, LABELS).any()


@pytest.mark.parametrize(("separation", "expected_signal"), [(0.0, 0.0), (1.0, 20.0)])
def test_the_signal_is_the_label_variance_that_dropped_columns_explain(separation, expected_signal):
    features = NOISE.copy()
    features[:, -1] += separation * LABELS

    signal, log_ratio, dropped_share = describe_projection(features, features[:, :50], LABELS)

    assert signal == pytest.approx(expected_signal, abs=2)
    assert (np.exp(log_ratio), dropped_share) == pytest.approx((4, 0.75), rel=0.03)


@pytest.mark.parametrize("row_count", [54, 57, 60])
def test_barely_more_rows_than_columns_show_little_signal_in_noise(row_count):
    samples = np.split(np.arange(20 * row_count), 20)

    signals = [describe_projection(NOISE[i], NOISE[i, :50], LABELS[i])[0] for i in samples]

    assert np.abs(signals).max() < 12
