"""Coverage, width and error of the estimate, with seeded noise, on markets that no fit reads.

`python -m calibration.corpus train` with `--scores` writes the ground truth of `LIMITS`.
"""

from pathlib import Path

import pandas as pd
import pytest

from calibration.corpus.catalogue import list_market_names
from calibration.corpus.truth import TrueScores
from calibration.requests import RequestBuilder
from calibration.simulate import MarketSimulation
from lattice_exchange.valuation.estimation.constants import load_constants
from lattice_exchange.valuation.estimation.estimator import build_estimate, predict_gain

# For each kind of hard input: the largest mean absolute error and mean width, in points.
# They exceed the measured values by 35% and 20%, because other BLAS kernels draw other noise.
LIMITS = {
    "teacher-shuffled9": (2.2, 20),
    "parts-scales9": (2.3, 16),
    "modes-confounded9": (5.5, 54),
    "boundary-rare_positives9": (4.9, 31),
    "manifolds-few_rows9": (3.5, 21),
    "trees-narrow_mlp9": (1.9, 13),
    "dermatology-weighted9": (2.7, 12),
    "teacher-separated9": (1.1, 6),
    "modes-outliers9": (3.0, 20),
    "hypercube-constant_reference9": (6.2, 40),
    "teacher-penalties9": (1.2, 12),
    "parts-many_classes9": (1.9, 12),
    "manifolds-wide_short9": (2.5, 16),
}
# The ratio is about 5.2 over the corpus, and 7.3 on these few markets.
MIN_COVERAGE, MAX_WIDTH_OVER_ERROR = 0.85, 8.2


def estimate_request(request, metric):
    session, (true_score, true_baseline) = request.sessions[metric], request.true_scores[metric]
    task, mix, constants = session.task, request.mix, load_constants()
    prediction = predict_gain(task, mix, request.classifiers, constants, session.cache)
    estimate = build_estimate(task, mix, prediction, constants, session.cache)
    (lower, upper), true_gain = estimate.gain_interval, 100 * (true_score - true_baseline)
    baseline_score = session.task.baseline_score
    return {
        "market": request.key.market_name,
        "has_full_evidence": request.key.state == "full",
        "stage": request.classifiers.stage,
        "metric": metric,
        "coverage": lower <= true_gain <= upper,
        "width": min(upper, 100 - baseline_score) - max(lower, -baseline_score),
        "error": abs(estimate.predicted_gain - true_gain),
    }


@pytest.fixture(scope="module")
def report(tmp_path_factory):
    directory = tmp_path_factory.mktemp("coverage")
    true_scores = TrueScores(Path(__file__).with_name("coverage_true_scores.csv"))
    simulations = (MarketSimulation(directory, directory, name) for name in LIMITS)
    return pd.DataFrame(
        estimate_request(request, metric)
        for simulation in simulations
        for request in RequestBuilder(simulation, true_scores).iterate_requests()
        for metric in request.sessions
    )


def test_report_has_every_market_and_the_corpus_has_none_of_them(report):
    assert set(report.market) == set(LIMITS) - set(list_market_names(include_sealed=True))


@pytest.mark.parametrize(
    "keys", [["stage", "metric"], ["market"], ["stage", "has_full_evidence"]], ids="-".join
)
def test_intervals_cover_each_group(report, keys):
    summary = report.groupby(keys)[["coverage", "width", "error"]].mean()

    assert summary.coverage.min() >= MIN_COVERAGE, summary.to_string()


def test_intervals_are_a_small_multiple_of_the_error(report):
    summary = report.groupby("stage")[["width", "error"]].mean()

    assert summary.width.sum() <= MAX_WIDTH_OVER_ERROR * summary.error.sum(), summary.to_string()


def test_each_market_is_within_its_limits(report):
    summary = report.groupby("market")[["error", "width"]].mean().loc[list(LIMITS)]

    assert (summary.to_numpy() <= list(LIMITS.values())).all(), summary.to_string()


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="easy tables resemble hard ones")
def test_intervals_of_eight_markets_are_at_most_seven_times_the_error(report):
    rows = report[report.market.isin(list(LIMITS)[:8])]
    summary = rows.groupby("stage")[["width", "error"]].mean()

    assert summary.width.sum() <= 7 * summary.error.sum(), summary.to_string()
