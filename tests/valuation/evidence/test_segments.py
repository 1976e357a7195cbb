"""Summed sketches have the stated noise, and only tested, distinct rows have weight in them."""

import dataclasses

import numpy as np
import pytest

from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.statistics.segments import add_sketches, find_copied_segments
from lattice_exchange.valuation.statistics.sketch import decode_sketch
from tests.audit.harness import generate_records

CLASS_COUNT = 4
DIMENSION = 64
ROWS, LABELS = generate_records(24_000, class_count=CLASS_COUNT, dimension=DIMENSION)
PRIOR = ClassMoments(
    np.ones(CLASS_COUNT),
    np.zeros((CLASS_COUNT, DIMENSION)),
    np.tile(np.eye(DIMENSION), (CLASS_COUNT, 1, 1)),
)


def simulate_segments(*selections, seed=0):
    rng = np.random.default_rng(seed)
    return [simulate_sketch((ROWS[rows], LABELS[rows]), CLASS_COUNT, rng) for rows in selections]


def test_sum_estimates_the_union_with_the_stated_noise_for_each_class():
    is_first = (np.arange(len(ROWS)) < 12_000) | (LABELS == 0)
    records = np.stack([ROWS[label::CLASS_COUNT] for label in range(CLASS_COUNT)]).astype(float)

    totals = [add_sketches(simulate_segments(is_first, ~is_first, seed=i)) for i in range(30)]

    sum_noise = np.array([total.sums for total in totals]) - records.sum(axis=1)
    moment_noise = np.array([total.second_moments for total in totals]) - records.mT @ records
    sum_variances, moment_variances = totals[0].sum_noise_variance, totals[0].moment_noise_variance
    assert sum_variances / sum_variances[0] == pytest.approx([1, 2, 2, 2], rel=1e-3)
    assert np.mean(sum_noise**2, axis=(0, 2)) == pytest.approx(sum_variances, rel=0.1)
    assert np.mean(moment_noise**2, axis=(0, 2, 3)) == pytest.approx(moment_variances, rel=0.05)


def test_spare_rows_have_no_weight():
    (honest,) = simulate_segments(slice(None))
    padded = dataclasses.replace(
        honest,
        counts=np.full(CLASS_COUNT, 32.0),
        sample_counts=np.full(CLASS_COUNT, 507.0),
        sums=np.zeros_like(honest.sums),
    )

    moments = decode_sketch(add_sketches([honest, padded]))

    assert moments.counts == pytest.approx(honest.counts + 32)
    honest_shares = (honest.counts / moments.counts)[:, None]
    assert moments.means == pytest.approx(honest_shares * decode_sketch(honest).means, rel=1e-5)


@pytest.mark.parametrize(
    ("last_segment", "expected_indices"),
    [(slice(16_000, None), []), (slice(8_000), [2]), (slice(16_000), [2])],
)
def test_segment_that_repeats_earlier_rows_is_a_copy(last_segment, expected_indices):
    sketches = simulate_segments(slice(8_000), slice(8_000, 16_000), last_segment)
    assert find_copied_segments(sketches, PRIOR) == expected_indices


@pytest.mark.parametrize(("first_row_index", "expected_indices"), [(0, [1, 2, 3, 4]), (12_000, [])])
def test_segments_that_each_repeat_a_part_are_copies(first_row_index, expected_indices):
    parts = np.split(first_row_index + np.arange(12_000), 4)
    assert find_copied_segments(simulate_segments(slice(12_000), *parts), PRIOR) == expected_indices
