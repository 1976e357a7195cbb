"""The seller's decision to prove costs at most its charge, and a proof that follows succeeds."""

import numpy as np
import pytest

from lattice_exchange.audit import parameters
from lattice_exchange.audit.enrollment_proof.duplicate_test import (
    compute_excesses,
    compute_statistic,
)
from lattice_exchange.audit.enrollment_proof.prover import prove_enrollment
from lattice_exchange.audit.enrollment_proof.verdict import (
    compute_pass_probability,
    compute_verdict_curve,
)
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import PROJECTION_COUNT, RESIDUE_MODULUS, RESIDUE_VARIANCE
from lattice_exchange.privacy.accounting import ORDERS
from tests.audit import harness

HEADERS = [
    ManifestHeader("s", 1, "h", 64, rho, tuple(range(len(counts))), counts, 1.25, bytes(32))
    for rho, counts in [
        (0.25, (32,)),
        (0.25, (2_500,) * 8),
        (0.03, (1_000_000, 32, 400)),
        (0.002, (40,) * 64),
    ]
]


def compute_limit(header):
    deviation = header.compute_verdict_deviation()
    return parameters.compute_statistic_limit(len(header.class_ids), deviation)


def compute_divergence(first, second, order):
    """Return the Renyi divergence of two decisions, given their probabilities in each trial."""
    terms = first * (first / second) ** (order - 1)
    terms += (1 - first) * ((1 - first) / (1 - second)) ** (order - 1)
    return np.log(terms.mean()) / (order - 1)


@pytest.mark.parametrize("header", HEADERS)
@pytest.mark.parametrize("records_per_unit", [1, 2])
@pytest.mark.parametrize("deviation_count", [3, 5, 6, 7, 9])
def test_decision_costs_at_most_its_curve(header, records_per_unit, deviation_count):
    """The statistic moves by the whole change of the excesses, which is the worst case."""
    half = RESIDUE_MODULUS // 2
    residues = np.random.default_rng(0).integers(-half, half + 1, (2, 2_000, PROJECTION_COUNT))
    changes = np.linalg.norm(residues[0] ** 2 - residues[1] ** 2, axis=1)
    changes *= records_per_unit / min(header.compute_excess_steps())
    statistic = compute_limit(header) - deviation_count * header.compute_verdict_deviation()

    first, second = (
        np.array([compute_pass_probability(header, x, records_per_unit) for x in statistics])
        for statistics in (statistic + 0 * changes, statistic + changes)
    )

    curve = compute_verdict_curve(header.rho * records_per_unit**2)
    for order, cost in zip(ORDERS, curve, strict=True):
        assert compute_divergence(first, second, order) <= cost
        assert compute_divergence(second, first, order) <= cost
    if deviation_count == 6 and records_per_unit == 1:
        assert compute_divergence(first, second, ORDERS[0]) > curve[0] / 2


@pytest.mark.parametrize("header", HEADERS)
@pytest.mark.parametrize("records_per_unit", [1, 8])
def test_neighbor_of_a_failing_table_is_proven_only_within_delta(header, records_per_unit):
    max_change = PROJECTION_COUNT**0.5 * (RESIDUE_MODULUS // 2) ** 2 * records_per_unit
    statistic = compute_limit(header) - max_change / min(header.compute_excess_steps())

    assert compute_pass_probability(header, statistic, records_per_unit) < 2e-8


@pytest.mark.parametrize("header", HEADERS)
def test_excesses_at_the_limit_are_within_the_proven_bound(header):
    steps = np.array(header.compute_excess_steps())[:, None]
    shape = (len(steps), PROJECTION_COUNT)
    # Each excess is just above an integer, so that rounding adds the most.
    excess = int(compute_limit(header) / np.prod(shape) ** 0.5 - 0.01)
    square_sums = RESIDUE_VARIANCE * np.array(header.tested_counts)[:, None] + excess * steps + 1
    square_sums = np.broadcast_to(square_sums, shape)

    assert compute_statistic(header, square_sums) <= compute_limit(header)
    assert (compute_excesses(header, square_sums)[0] ** 2).sum() <= header.compute_excess_bound()


@pytest.mark.parametrize("header", HEADERS)
def test_honest_statistic_is_almost_never_refused(header):
    normals = np.random.default_rng(0).normal(size=(2_000, len(header.class_ids) * 32))
    deviation = parameters.EXCESS_STEPS_PER_DEVIATION / header.duplicate_allowance**0.5
    statistics = deviation * np.linalg.norm(np.maximum(normals, 0), axis=1)

    assert np.mean([1 - compute_pass_probability(header, x, 1) for x in statistics]) < 1e-6


def is_proven(prover, random_seed):
    try:
        prove_enrollment(
            *(prover.manifest, prover.opening, prover.rows, harness.SEED),
            random_bytes=harness.create_random_bytes(random_seed),
        )
    except SelfCheckError:
        return False
    return True


def test_decision_on_a_borderline_table_is_random_and_drawn_once_for_each_manifest():
    records = harness.copy_records(*harness.generate_records(200), 8)
    table = harness.arrange_without_deduplication(*records)
    provers = [harness.create_prover(table, random_seed=seed) for seed in range(8)]

    decisions = {tuple(is_proven(prover, seed) for seed in range(2)) for prover in provers}

    assert decisions == {(False, False), (True, True)}
    assert all(prover.enroll_without_self_check() for prover in provers)
