"""The comparison of methods in a scoring, on known answers."""

from dataclasses import replace
from pathlib import Path

import pytest

from benchmarks.accuracy.scores import format_scores
from benchmarks.accuracy.scoring import MarketScores, predict_constant_gains
from calibration.corpus.catalogue import load_market
from testing.accuracy.error_statistics import Estimate
from testing.accuracy.workload import build_scored_tasks


def build_estimates(task_index, true_gains, error):
    return [
        Estimate(
            market_name="family-cameras0",
            task_key=(task_index, "validation"),
            kind="mlp",
            metric="accuracy",
            condition="any",
            true_gain=gain,
            predicted_gain=gain + error,
            gain_interval=(gain + error - 2, gain + error + 2),
            row_count=30_000,
        )
        for gain in true_gains
    ]


@pytest.fixture(scope="module")
def sections():
    fast = build_estimates(0, [0, 1, 2, 3, 14], error=1) + build_estimates(1, range(5), error=-3)
    projektor = [replace(x, predicted_gain=-x.true_gain, gain_interval=(0, 0)) for x in fast[:4]]
    estimates = {"fast": fast, "constant": predict_constant_gains(fast), "projektor CS": projektor}
    text = format_scores([MarketScores(estimates, failures=[])])
    return {part.partition("\n")[0]: part.splitlines() for part in text.split("### ")}


@pytest.mark.parametrize(
    ("title", "expected_row"),
    [
        ("By source", "`family` | fast | 10 | 2.00 | -1.0 | 50% | 4.0 | 1.00"),
        ("By source", "`family` | constant | 10 | 2.20 | -1.0 | - | - | -"),
        ("The requests that projektor predicted", "All | fast | 4 | 1.00 | +1.0 | 100% | 4.0 | -"),
        (
            "The requests that projektor predicted",
            "All | projektor CS | 4 | 3.00 | -3.0 | - | - | -",
        ),
        ("Intervals of all metrics", "fast | 50% | 2.00 | 1 of 1 | 1 of 1"),
    ],
)
def test_methods_are_compared_on_equal_requests(sections, title, expected_row):
    mlp_rows = [row.replace("- / ", "") for row in sections[title]]

    assert f"| {expected_row} |" in mlp_rows


def test_each_accuracy_task_of_four_sellers_has_enough_mixes_for_a_rank_correlation():
    tasks = build_scored_tasks(load_market(Path(), "modes-cameras0"))

    assert min(len(task.mixes) for task in tasks if task.metric == "accuracy") >= 5
    assert max(len(task.mixes) for task in tasks if task.metric != "accuracy") == 2
