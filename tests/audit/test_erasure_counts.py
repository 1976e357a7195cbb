"""Erased counts always permit the update, and cost no more than the segment has paid."""

import math
from functools import partial

import numpy as np
import pytest

from lattice_exchange.audit.erasure_proof.counts import ErasureCounter, compute_erasure_limits
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import (
    COUNT_RHO_SHARE,
    ERASURE_RHO_SHARE,
    MIN_TESTED_COUNT,
    compute_count_margin,
)
from lattice_exchange.privacy.accounting import ORDERS
from lattice_exchange.privacy.noise import sample_geometric
from lattice_exchange.privacy.sketch_budget import SKETCH_RHO_VALUES
from tests.audit.harness import create_noise_sampler


def build_header(rho, tested_count=20_000):
    return ManifestHeader("s0", 1, "schema", 8, rho, (0,), (tested_count,), 1.25, bytes(32))


def compute_crossing_probabilities(header, row_counts):
    """Return the exact probability that each update is the first to count, and that none does."""
    scales = []
    counter = ErasureCounter(header, create_noise_sampler(0), lambda x: scales.append(x) or 0)
    counter.draw_threshold_noise()
    threshold = next(n for n in range(10_000) if counter.count_rows(0, n, 0) is not None)
    noise = np.arange(compute_erasure_limits(header, [0])[0] - threshold + 1)
    weights = np.exp(-noise / scales[0])
    gaps = np.maximum(threshold + noise[:, None] - row_counts, 0)
    hazards = np.c_[np.exp(-gaps / scales[1]), np.ones(len(noise))]
    survivals = np.c_[np.ones(len(noise)), np.cumprod(1 - hazards[:, :-1], axis=1)]
    return weights @ (hazards * survivals) / weights.sum()


@pytest.mark.parametrize(("rho", "records_per_unit"), [(0.25, 1), (0.06, 2), (0.004, 8)])
@pytest.mark.parametrize("rows_per_update", [0.02, 1, 7, 60])
def test_comparisons_cost_at_most_their_share(rho, records_per_unit, rows_per_update):
    header = build_header(rho)
    (limit,) = compute_erasure_limits(header, [0])
    row_counts = np.arange(
        limit - 5 * header.count_margin, limit, rows_per_update * records_per_unit**2
    )
    row_counts = row_counts.astype(int)
    paid_rho = float(ERASURE_RHO_SHARE - COUNT_RHO_SHARE) * rho * records_per_unit**2
    absent = compute_crossing_probabilities(header, row_counts)

    for update_index in np.linspace(0, len(row_counts), 8, dtype=int):
        is_erased = np.arange(len(row_counts)) >= update_index
        present = compute_crossing_probabilities(header, row_counts + records_per_unit * is_erased)

        is_likely = np.minimum(absent, present) > 1e-12
        for first, second in ((absent, present), (present, absent)):
            assert first[~is_likely].sum() < 5e-9
            ratios = first[is_likely] / second[is_likely]
            for order in ORDERS[:6]:
                divergence = math.log(first[is_likely] @ ratios ** (order - 1)) / (order - 1)
                assert divergence <= order * paid_rho


@pytest.mark.parametrize("count_noise_sign", [-1, 1])
def test_limit_covers_the_masked_rows_with_extreme_noise(count_noise_sign):
    header = build_header(0.25)
    counter_type = partial(
        ErasureCounter, header, lambda *_: np.array([count_noise_sign * header.count_margin])
    )
    noise = max(counter_type(lambda _, x=x: x).draw_threshold_noise() for x in range(1_000))
    counter, erased_count, counted_row_count = counter_type(lambda _: 0), 0, 0

    for row_count in range(5_000):
        if (increase := counter.count_rows(0, row_count - counted_row_count, noise)) is not None:
            erased_count, counted_row_count = erased_count + increase, row_count

        assert row_count <= compute_erasure_limits(header, [erased_count])[0]
    assert erased_count == pytest.approx(5_000, rel=0.1)


def simulate_remaining_shares(record_count, erased_row_counts, trial_count=1_000):
    """Return the share of a class's weight that is left after the updates, for each trial."""
    header = build_header(0.25, record_count - compute_count_margin(0.25))
    random, (tested_count,) = np.random.default_rng(0), header.tested_counts
    counter = ErasureCounter(header, create_noise_sampler(0), lambda x: int(random.exponential(x)))
    erased_counts = np.zeros(trial_count, int)
    for trial in range(trial_count):
        counted_row_count, noise = 0, counter.draw_threshold_noise()
        for row_count in erased_row_counts:
            if (
                increase := counter.count_rows(0, row_count - counted_row_count, noise)
            ) is not None:
                erased_counts[trial] += increase
                counted_row_count, noise = row_count, counter.draw_threshold_noise()
    return np.maximum(1 - erased_counts / tested_count, 0)


@pytest.mark.parametrize("record_count", [80, 110, 128, 150, 170])
def test_small_class_loses_its_weight_if_it_is_erased_and_keeps_it_otherwise(record_count):
    assert (simulate_remaining_shares(record_count, [record_count]) == 0).mean() > 0.95
    assert simulate_remaining_shares(record_count, range(2, record_count + 1, 2)).mean() < 0.12
    assert (simulate_remaining_shares(record_count, [0] * 52) == 1).mean() > 0.99


@pytest.mark.parametrize("rho", SKETCH_RHO_VALUES)
def test_class_whose_count_is_no_upper_bound_may_mask_all_of_its_rows(rho):
    margin = compute_count_margin(rho)
    for tested_count in range(MIN_TESTED_COUNT, 6 * margin):
        header = build_header(rho, tested_count)
        counter = ErasureCounter(header, lambda *_: np.array([-margin]), lambda _: 0)
        (size,) = header.class_sizes

        assert compute_erasure_limits(header, [counter.count_rows(0, size, 0)]) == [size]
        if counter.count_rows(0, size, 0) < size:
            assert compute_erasure_limits(header, [0]) == [size]


def test_geometric_noise_has_the_stated_distribution():
    values = np.array([sample_geometric(2.0) for _ in range(2_000)])

    expected = np.exp(-np.arange(4) / 2.0)
    assert (values[:, None] >= np.arange(4)).mean(axis=0) == pytest.approx(expected, abs=0.07)
