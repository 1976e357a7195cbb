"""The compiled steps of an estimate against their array formulas."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import log_softmax, softmax

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.valuation.estimation.classifiers import VOTER_NAMES, Classifiers
from lattice_exchange.valuation.estimation.covariates import ClassCovariates, MixDescription
from lattice_exchange.valuation.estimation.row_statistics import measure_rows
from lattice_exchange.valuation.estimation.scores import score_classifiers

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
    counts = SimpleNamespace(pooled=np.full(request.param, 1_000.0), loss_weights=np.ones(1))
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
    np.testing.assert_allclose(rows.disagreements, np.mean(outcomes != outcomes[0], axis=1))
    assert rows.confident_error_rate == pytest.approx(error_rates[[0, 2]].min(), abs=0.002)
    assert rows.temperature == pytest.approx(TRUE_TEMPERATURE, rel=0.1)


def compute_scores(classifiers, labels, metric, logit_noise=0.1):
    zeros = np.zeros(labels[-1] + 1, np.float32)
    classes, rows = ClassCovariates(1 + zeros, zeros, zeros), measure_rows(classifiers, labels)
    description = MixDescription(SimpleNamespace(logit_noise=logit_noise), classes, rows)
    scorer = Scorer.from_sorted_labels(labels, metric)
    surrogate = classifiers.voters[0]
    return score_classifiers(scorer, classifiers, surrogate, surrogate.copy(), description)[
        0
    ].scores


def test_noisy_variants_score_as_labels_drawn_from_the_surrogate_do(labelled_classifiers):
    classifiers, labels = labelled_classifiers

    scores = compute_scores(classifiers, labels, "accuracy")

    for name, scale in (("very_noisy", 1), ("noisy", 2)):
        expected = softmax(scale * classifiers.voters[0], axis=0)[labels, np.arange(ROW_COUNT)]
        assert scores[name] == pytest.approx(expected.mean(), abs=1e-4)


@pytest.mark.parametrize("metric", ["accuracy", "auroc"])
def test_more_noise_of_the_scaling_law_lowers_its_score(labelled_classifiers, metric):
    weak, strong = (compute_scores(*labelled_classifiers, metric, x) for x in (0.01, 1.0))

    assert weak["law"] == pytest.approx(weak["surrogate"], abs=0.005)
    assert strong["law"] < weak["law"] - 0.02


@pytest.mark.parametrize("scale", [0, 1e-3, 1, 4])
def test_auroc_from_histograms_is_within_a_hundredth_of_a_point(labelled_classifiers, scale):
    classifiers, labels = labelled_classifiers
    models, scorer = classifiers.log_probabilities, Scorer.from_sorted_labels(labels, "auroc")
    models.update({name: log_softmax(scale * values, axis=0) for name, values in models.items()})

    scores = compute_scores(classifiers, labels, "auroc")

    expected = {name: scorer.compute_score(np.exp(x)) / 100 for name, x in models.items()}
    assert {name: scores[name] for name in models} == pytest.approx(expected, abs=1e-4)
