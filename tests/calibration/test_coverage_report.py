"""Coverage and width of the shipped intervals, with seeded noise, on markets that no fit reads.

`python -m calibration.corpus train` with `--scores` writes the ground truth of `MARKET_NAMES`.
"""

from pathlib import Path

import pandas as pd
import pytest

from calibration.corpus.catalogue import list_market_names
from calibration.corpus.truth import TrueScores
from calibration.requests import RequestBuilder
from calibration.simulate import MarketSimulation
from lattice_exchange.valuation.estimation.constants import load_constants
from lattice_exchange.valuation.estimation.estimator import estimate_gain

MARKET_NAMES = (
    *("teacher-shuffled9", "parts-scales9", "modes-confounded9", "boundary-rare_positives9"),
    *("manifolds-few_rows9", "trees-narrow_mlp9", "dermatology-weighted9", "teacher-separated9"),
)
# The ratio is about 6 over the corpus, and 7.5 on these few markets.
MIN_COVERAGE, MAX_WIDTH_OVER_ERROR = 0.85, 8.5


def estimate_request(request, metric):
    session, (true_score, true_baseline) = request.sessions[metric], request.true_scores[metric]
    estimate = estimate_gain(
        session.task, request.mix, request.classifiers, load_constants(), session.cache
    )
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
    simulations = (MarketSimulation(directory, directory, name) for name in MARKET_NAMES)
    return pd.DataFrame(
        estimate_request(request, metric)
        for simulation in simulations
        for request in RequestBuilder(simulation, true_scores).iterate_requests()
        for metric in request.sessions
    )


def test_report_has_every_market_and_the_corpus_has_none_of_them(report):
    assert set(report.market) == set(MARKET_NAMES) - set(list_market_names(include_sealed=True))


@pytest.mark.parametrize(
    "keys", [["stage", "metric"], ["market"], ["stage", "has_full_evidence"]], ids="-".join
)
def test_intervals_cover_each_group(report, keys):
    summary = report.groupby(keys)[["coverage", "width", "error"]].mean()

    assert summary.coverage.min() >= MIN_COVERAGE, summary.to_string()


def test_intervals_are_a_small_multiple_of_the_error(report):
    summary = report.groupby("stage")[["width", "error"]].mean()

    assert summary.width.sum() <= MAX_WIDTH_OVER_ERROR * summary.error.sum(), summary.to_string()
