"""Predictions have the specificity of the task, and the sensitivity that its metric states."""

import numpy as np
import pytest

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.operating_point import shift_logits, threshold_predictions
from lattice_exchange.protocol.specs import OperatingPoint

POSITIVE_CLASS, SPECIFICITY = 1, 0.95


def draw_model(class_count):
    """Return a scorer, and logits whose largest value rarely names the positive class."""
    labels = np.repeat(range(class_count), 1_000)
    logits = np.random.default_rng(0).normal(1.5 * np.eye(class_count)[:, labels])
    logits[POSITIVE_CLASS] -= 3
    point = OperatingPoint(POSITIVE_CLASS, SPECIFICITY)
    return Scorer.from_sorted_labels(labels, "sensitivity", point), logits


def measure_detections(scorer, predictions):
    is_positive, is_detected = scorer.labels == POSITIVE_CLASS, predictions == POSITIVE_CLASS
    return 100 * is_detected[is_positive].mean(), 1 - is_detected[~is_positive].mean()


@pytest.mark.parametrize(("class_count", "tolerance_points"), [(2, 1e-3), (7, 3)])
def test_shifted_logits_predict_at_the_operating_point(class_count, tolerance_points):
    scorer, logits = draw_model(class_count)

    shifted = shift_logits(scorer, logits)

    sensitivity, specificity = measure_detections(scorer, shifted.argmax(axis=0))
    assert scorer.score_logits(shifted) == scorer.score_logits(logits)
    assert sensitivity == pytest.approx(scorer.score_logits(logits), abs=tolerance_points)
    assert specificity == pytest.approx(SPECIFICITY)


@pytest.mark.parametrize("class_count", [2, 7])
def test_current_model_is_compared_at_the_operating_point(class_count):
    scorer, scores = draw_model(class_count)

    predictions = threshold_predictions(scorer, np.full(scores.shape[1], POSITIVE_CLASS), scores)

    expected = scorer.compute_score(scores, is_normalized=True), SPECIFICITY
    assert measure_detections(scorer, predictions) == pytest.approx(expected)


def test_constant_model_detects_nothing():
    scorer, logits = draw_model(2)

    assert not shift_logits(scorer, np.zeros_like(logits)).argmax(axis=0).any()
