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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the threshold is 133 units")
def test_erasure_of_most_records_of_150_patients_is_a_large_change(monkeypatch):
    monkeypatch.setattr(table_changes, "sample_discrete_laplace", lambda scale: 0)
    units, is_erased = np.arange(15_000) % 150, np.arange(15_000) >= 3_000
    noise_scale = table_changes.select_noise_scale(150)
    weights = draw_unit_weights(units, 0 * units, 1, noise_scale)

    change = measure_table_change(units, -is_erased.astype(int), is_erased, weights)

    assert table_changes.is_change_large(change, 0, noise_scale)
