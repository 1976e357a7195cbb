"""Sensitivity at a stated specificity, against scikit-learn's ROC curve."""

import numpy as np
import pytest

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.simulation.ground_truth import score_probabilities

LABELS = np.repeat([0, 1, 2], [120, 60, 80])


@pytest.mark.parametrize("specificity", [0.001, 0.55, 0.9, 0.95, 0.999])
@pytest.mark.parametrize("level_count", [4, 1_024])
def test_sensitivity_matches_the_roc_curve_with_ties(specificity, level_count):
    shares = (np.eye(3)[LABELS] + np.random.default_rng(0).dirichlet([1] * 3, len(LABELS)) * 4) / 5
    probabilities = np.random.default_rng(1).multinomial(level_count, shares) / level_count
    point = OperatingPoint(1, specificity)

    score = Scorer.from_sorted_labels(LABELS, "sensitivity", point).compute_score(probabilities.T)

    expected = score_probabilities(probabilities, np.arange(3), LABELS, point).sensitivity
    assert score == pytest.approx(expected, abs=1e-3)


def test_a_constant_model_detects_nothing_and_a_saturated_one_keeps_its_order():
    scorer = Scorer.from_sorted_labels(LABELS, "sensitivity", OperatingPoint(1, 0.9))
    others = np.where(LABELS == 1, 1e-20, 1e-10)
    saturated = np.array([others, np.ones(len(LABELS)), others], np.float32)

    assert scorer.compute_score(np.ones((3, len(LABELS)))) == 0
    assert scorer.compute_score(saturated) == pytest.approx(100)
