"""The test of whether a table has changed since training."""

import numpy as np
import pytest

from lattice_exchange.privacy import table_changes
from lattice_exchange.privacy.table_changes import draw_unit_weights, measure_table_change

UNITS = np.arange(60_000) // 3
# The rare class is 2,000 units' only one.
LABELS = (UNITS < 2_000).astype(int)
IS_UNCHANGED = np.zeros(len(UNITS), bool)


@pytest.mark.parametrize(
    ("units", "labels", "is_changed", "expected_change"),
    [
        (UNITS, LABELS, IS_UNCHANGED, 0),
        (UNITS, np.where(UNITS % 2 == 0, -1, LABELS), UNITS % 2 == 0, 6_000),
        (UNITS, LABELS, UNITS % 2 == 0, 9_000),
        (UNITS, LABELS, UNITS < 2_000, 1_333),
        (UNITS, np.where(UNITS < 2_000, -1, 0), UNITS < 2_000, 1_333),
        (np.maximum(UNITS, 1_999), LABELS, IS_UNCHANGED, 1_333),
    ],
    ids=[
        "unchanged",
        "half erased",
        "half replaced",
        "class replaced",
        "class erased",
        "class merged",
    ],
)
def test_change_is_the_excess_of_the_table_or_of_a_class(
    units, labels, is_changed, expected_change
):
    weights = draw_unit_weights(UNITS, LABELS, class_count=2)

    change = max(measure_table_change(units, labels, is_changed, weights), 0)

    assert change == pytest.approx(expected_change, abs=200)


def test_one_unit_moves_the_change_by_at_most_one():
    rng = np.random.default_rng(0)
    for _ in range(300):
        units, labels = rng.integers(6, size=40), rng.integers(-1, 3, size=40)
        is_changed = (rng.random(40) < rng.random()) | (labels < 0)
        weights = rng.integers(-(2**16), 2**19, size=4).tolist()

        first, second = (
            measure_table_change(units[mask], labels[mask], is_changed[mask], weights)
            for mask in (units >= 0, units > 0)
        )

        assert abs(first - second) <= 1 + 1e-9


@pytest.mark.parametrize(
    ("unit_count", "noise_scale"), [(30, 10), (150, 10), (450, 10), (450, 30), (3_000, 30)]
)
def test_erasure_of_two_thirds_is_a_large_change_at_every_size(
    monkeypatch, unit_count, noise_scale
):
    monkeypatch.setattr(table_changes, "sample_discrete_gaussian", lambda _, count: [0] * count)
    monkeypatch.setattr(table_changes, "sample_discrete_laplace", lambda scale: 0)
    units = np.arange(30 * unit_count) % unit_count
    weights = draw_unit_weights(units, 0 * units, 1, noise_scale)
    offset = table_changes.compute_table_offset(weights, noise_scale)

    def is_detected(erased_count, threshold_noise):
        is_erased = np.arange(len(units)) < erased_count
        change = measure_table_change(units, -is_erased.astype(int), is_erased, weights, (), offset)
        return table_changes.is_change_large(change, threshold_noise * 2**16, noise_scale)

    assert is_detected(20 * unit_count, threshold_noise=4 * noise_scale)
    assert unit_count < 150 or not is_detected(1, threshold_noise=-4 * noise_scale)
