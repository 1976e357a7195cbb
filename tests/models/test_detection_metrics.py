import numpy as np
import pytest
from sklearn import metrics

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.simulation.ground_truth import score_probabilities

POINT = OperatingPoint(positive_class=1)
METRICS = ["partial_auroc", "average_precision"]


def draw_probabilities(rng, positive_count, negative_count, decimals=12):
    labels = np.repeat([0, 1], [negative_count, positive_count])
    positive = (1 / (1 + np.exp(1 - rng.normal(1.8 * labels)))).round(decimals)
    return labels, np.array([1 - positive, positive])


def integrate_isic_area(labels, scores):
    false_rates, true_rates, _ = metrics.roc_curve(labels, scores)
    sensitivities = np.linspace(0.8, 1, 200_001)[:-1] + 0.5e-6
    return 0.2 * np.mean(1 - np.interp(sensitivities, true_rates, false_rates))


@pytest.mark.parametrize("decimals", [12, 1, -1], ids=["distinct", "tied", "constant"])
@pytest.mark.parametrize("positive_count", [20, 23, 400])
def test_scores_equal_their_definitions(positive_count, decimals):
    rng = np.random.default_rng(positive_count)
    labels, probabilities = draw_probabilities(rng, positive_count, 700, decimals)
    expected = [
        100 * integrate_isic_area(labels, probabilities[1]) / 0.2,
        100 * metrics.average_precision_score(labels, probabilities[1]),
    ]

    scorers = [Scorer.from_sorted_labels(labels, metric, POINT) for metric in METRICS]
    truth = score_probabilities(probabilities.T, np.arange(2), labels, POINT)

    assert [x.compute_score(probabilities) for x in scorers] == pytest.approx(expected, abs=1e-3)
    assert [*map(truth.get_score, METRICS)] == pytest.approx(expected, abs=1e-3)


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize("positive_count", [60, 300])
def test_row_values_predict_the_sampling_error_of_the_score(metric, positive_count):
    rng, scores, variances = np.random.default_rng(0), [], []
    for _ in range(400):
        labels, probabilities = draw_probabilities(rng, positive_count, 2_700)
        scorer = Scorer.from_sorted_labels(labels, metric, POINT)
        values = scorer.score_rows(probabilities)[labels == 1]
        scores.append(values.mean())
        variances.append(values.var() / positive_count)

    assert np.sqrt(np.mean(variances)) == pytest.approx(np.std(scores), rel=0.2)
