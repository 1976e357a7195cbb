"""Axes of the console's charts."""

import pytest

from lattice_exchange.exchange.console.charts import (
    build_gain_axis,
    build_row_count_axis,
    format_count,
)


@pytest.mark.parametrize(
    ("gains", "expected_ticks"),
    [
        ([7.1, 9.5], [0, 2, 4, 6, 8, 10]),
        ([-38.0, 3.0], [-40, -30, -20, -10, 0, 10]),
        ([-0.3], [-0.3, -0.2, -0.1, 0]),
        ([0.0], [0, 0.2]),
    ],
)
def test_gain_axis_covers_zero_and_every_gain(gains, expected_ticks):
    axis = build_gain_axis(gains, 100, 200)

    assert list(axis.ticks) == pytest.approx(expected_ticks)
    assert all(100 <= axis.compute_position(gain) <= 200 for gain in [0.0, *gains])


def test_row_count_axis_is_logarithmic_and_accepts_a_single_point():
    axis = build_row_count_axis([1_000, 100_000], 0, 100)

    assert axis.compute_position(10_000) == 50
    assert list(map(format_count, axis.ticks)) == ["1k", "3k", "10k", "30k", "100k"]
    assert build_row_count_axis([2_000_000], 0, 100).compute_position(2_000_000) == 50
