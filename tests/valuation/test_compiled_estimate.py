"""The compiled steps of an estimate against the array formulas that the fit differentiates."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import log_softmax

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.valuation.estimation import row_model
from lattice_exchange.valuation.estimation.classifiers import VOTER_NAMES, Classifiers
from lattice_exchange.valuation.estimation.covariates import ClassCovariates, MixDescription
from lattice_exchange.valuation.estimation.row_statistics import measure_rows
from lattice_exchange.valuation.estimation.scores import score_classifiers
from lattice_exchange.valuation.estimation.votes import COMPETITOR_COUNT, Votes

ROW_COUNT, TRUE_TEMPERATURE = 3_001, 1.5


@pytest.fixture(params=[2, 3, 11], ids="{}_classes".format)
def labelled_classifiers(request):
    """Sorted labels, and noisy models of them. The surrogate is only overconfident."""
    random, shape = np.random.default_rng(0), (request.param, ROW_COUNT)
    logits = random.normal(0, 1.2, shape)
    labels = (logits + random.gumbel(size=shape)).argmax(axis=0)
    logits = logits.take(labels.argsort(), axis=1)
    models = {name: logits + random.normal(size=shape) for name in VOTER_NAMES}
    models["surrogate"] = TRUE_TEMPERATURE * logits
    models = {name: np.float32(log_softmax(values, axis=0)) for name, values in models.items()}
    counts = SimpleNamespace(pooled=np.full(request.param, 1_000.0))
    influence = random.random(ROW_COUNT, np.float32)
    return Classifiers("mlp", models, counts, influence, 0.0, None, None), np.sort(labels)


def test_row_statistics_equal_their_definitions(labelled_classifiers):
    classifiers, labels = labelled_classifiers
    voters = np.array(classifiers.voters)

    rows = measure_rows(classifiers, labels)

    outcomes = voters.argmax(axis=1) == labels
    confident_rows = voters.max(axis=1).argsort(axis=1)[:, 2_100:]
    error_rates = 1 - np.take_along_axis(outcomes, confident_rows, axis=1).mean(axis=1)
    np.testing.assert_array_equal(rows.outcomes, outcomes)
    np.testing.assert_array_equal(rows.choice_counts, np.bincount(voters[0].argmax(axis=0)))
    np.testing.assert_allclose(rows.disagreements, np.mean(outcomes != outcomes[0], axis=1))
    assert rows.confident_error_rate == pytest.approx(error_rates[[0, 2]].min(), abs=0.002)
    assert rows.temperature == pytest.approx(TRUE_TEMPERATURE, rel=0.1)


def test_competitors_are_the_other_classes_of_most_support(labelled_classifiers):
    classifiers, labels = labelled_classifiers
    support = np.tensordot([2, 1, 1, 1, 1], np.exp(np.array(classifiers.voters) / 2), axes=1)
    support[labels, np.arange(ROW_COUNT)] = -1

    competitors = Votes.from_classifiers(classifiers, labels).competitors

    expected = -np.sort(-support, axis=0)[: min(COMPETITOR_COUNT, len(support) - 1)]
    np.testing.assert_allclose(np.take_along_axis(support, competitors, 0), expected, rtol=1e-4)


def test_the_fit_and_the_exchange_compute_the_same_row_model(labelled_classifiers):
    (classifiers, labels), random = labelled_classifiers, np.random.default_rng(1)
    matrix = random.random((len(ClassCovariates._fields), labels[-1] + 1), np.float32)
    covariates, rows = SimpleNamespace(buyer_row_share=0.6), measure_rows(classifiers, labels)
    description = MixDescription(covariates, ClassCovariates(*matrix), matrix, matrix[0], rows)
    scorer = Scorer.from_sorted_labels(labels, "accuracy")
    task = SimpleNamespace(scorer=scorer, baseline_probabilities=classifiers.voters[2:])
    settings = random.normal(0, 0.5, len(row_model.SETTING_NAMES)).astype(np.float32)
    baseline = row_model.measure_baseline_accuracies(task)

    accuracies, means = row_model.predict_rows(labels, classifiers, description, baseline, settings)

    terms = row_model.build_row_terms(task, classifiers, description)
    expected = row_model.predict_row_accuracies(terms, settings)
    np.testing.assert_allclose(accuracies, expected, atol=1e-5)
    np.testing.assert_allclose(means, row_model.average_rows(terms, expected), atol=1e-5)


@pytest.mark.parametrize("scale", [0, 1e-3, 1, 4])
def test_auroc_from_histograms_is_within_a_hundredth_of_a_point(labelled_classifiers, scale):
    classifiers, labels = labelled_classifiers
    models, scorer = classifiers.log_probabilities, Scorer.from_sorted_labels(labels, "auroc")
    models.update({name: log_softmax(scale * values, axis=0) for name, values in models.items()})
    matrix = np.zeros((len(ClassCovariates._fields), labels[-1] + 1), np.float32)
    rows = measure_rows(classifiers, labels)
    description = MixDescription(None, ClassCovariates(*matrix), matrix, 1 + matrix[0], rows)

    scores = score_classifiers(scorer, classifiers, description)[0].scores

    expected = {name: scorer.compute_score(np.exp(x)) / 100 for name, x in models.items()}
    assert scores == pytest.approx(expected, abs=1e-4)
