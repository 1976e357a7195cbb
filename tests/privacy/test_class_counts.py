"""The stored counts have the sensitivities that they pay for, and follow heavy-tailed tables."""

import numpy as np
import pytest

from lattice_exchange.privacy import class_counts
from lattice_exchange.privacy.class_counts import ChangeTest, draw_class_counts, measure_change
from lattice_exchange.privacy.noise import select_noisy_maximum

RHO = 0.05


def record_mechanisms(monkeypatch, units, labels, outputs):
    """Return the scores and scale of each selection, and the noise-free counts."""
    selections, remaining = [], iter(outputs)

    def record_selection(scores, scale):
        selections.append(np.array(scores) / scale)
        return next(remaining)

    monkeypatch.setattr(class_counts, "select_noisy_maximum", record_selection)
    monkeypatch.setattr(class_counts, "sample_discrete_gaussian", lambda _, n: np.zeros(n, int))
    return selections, draw_class_counts(units, labels, RHO, [0] * 4)


@pytest.mark.parametrize("sizes", [(1, 0, 0, 0), (9_000, 0, 0, 0), (900, 3, 70, 2), (5, 5, 5, 0)])
@pytest.mark.parametrize("outputs", [(0, 0, 0, 0, 0), (9, 1, 3, 0, 2), (2, 2, 16, 2, 1)])
def test_one_patient_costs_at_most_the_paid_rho(monkeypatch, sizes, outputs):
    rng, laplace_scales = np.random.default_rng(0), []
    units, labels = rng.integers(50, size=700), rng.integers(4, size=700)
    added = np.repeat(np.arange(4), sizes)
    monkeypatch.setattr(class_counts, "sample_discrete_laplace", laplace_scales.append)

    scores, first = record_mechanisms(monkeypatch, units, labels, outputs)
    other_scores, second = record_mechanisms(
        monkeypatch, np.append(units, 50 + 0 * added), np.append(labels, added), outputs
    )
    ChangeTest(RHO).draw_threshold_noise()

    selection_rho = np.sum(np.ptp(np.subtract(other_scores, scores), axis=1) ** 2) / 8
    count_rho = np.sum(((second.counts - first.counts) / first.deviations) ** 2) / 2
    test_rho = (2 * 2**16 / laplace_scales[0]) ** 2 / 2
    assert count_rho > 0
    assert selection_rho + count_rho + test_rho <= RHO


def test_one_patient_moves_the_change_by_at_most_one_unit():
    rng, differences = np.random.default_rng(0), []
    for _ in range(200):
        table = (
            *rng.integers([[6], [3]], size=(2, 30)),
            *(rng.random((2, 30)) < rng.random((2, 1))),
        )
        neighbor = (column[table[0] > 0] for column in table)
        differences.append((measure_change(*table) - measure_change(*neighbor)) / 2**16)

    assert -0.1001 < min(differences) <= 0.8 < max(differences) <= 0.9


def test_selection_is_the_exponential_mechanism():
    indices = [select_noisy_maximum([0, 1_000], scale=1_000) for _ in range(4_000)]

    assert np.mean(indices) == pytest.approx(1 / (1 + np.exp(-1)), abs=0.04)


def test_counts_follow_a_rare_class_beside_heavy_tailed_patients():
    rng = np.random.default_rng(0)
    sizes = rng.lognormal(size=1_042)
    units = rng.choice(len(sizes), 401_059, p=sizes / sizes.sum())
    labels = (np.arange(len(units)) < 393).astype(int)

    counts = [draw_class_counts(units, labels, 0.02, [0, 0]).counts for _ in range(15)]

    assert np.median(counts, axis=0) == pytest.approx(np.bincount(labels), rel=0.25)
