"""A reduced run of the accuracy benchmark through real processes, against the committed truth.

Privacy noise is never seeded, so the bounds leave room for its variation between runs.
"""

import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from calibration.corpus.catalogue import load_market
from calibration.corpus.tasks import list_subsets, list_tasks
from calibration.corpus.truth import TrueScores
from testing.accuracy.error_statistics import summarize_errors
from testing.accuracy.evaluation import RANKING_CONDITION, MarketEvaluation
from testing.accuracy.records import read_run
from testing.accuracy.runs import run_cluster
from testing.accuracy.workload import build_tasks


@pytest.fixture(scope="module")
def benchmark(tmp_path_factory):
    directory = tmp_path_factory.mktemp("accuracy")
    market = load_market(directory, "dermatology-crowded")
    mixes = tuple(list_subsets(list_tasks(market)[0].candidate_ids))
    tasks = [
        replace(task, mixes=mixes, purchased_mix=())
        for task in build_tasks(market)
        if task.corpus_index < 2 and task.split == "validation" and "weighting" not in task.options
    ]
    run_cluster(market, tasks, directory / "run.json", Path(sys.executable), worker_count=2)
    run, evaluation = read_run(directory / "run.json"), MarketEvaluation(market, TrueScores())
    return run, [estimate for record in run for estimate in evaluation.list_estimates(record)]


def test_every_request_is_quoted(benchmark):
    run, _ = benchmark

    assert [(record.failures, len(record.quotes)) for record in run] == [([], 15)] * 2 * 4
    assert {len(record.rankings) for record in run} == {5}


@pytest.mark.parametrize(("kind", "max_error"), [("logistic_regression", 1.5), ("mlp", 3.0)])
def test_quotes_track_true_accuracy_gains(benchmark, kind, max_error):
    _, estimates = benchmark

    summary = summarize_errors(
        [
            estimate
            for estimate in estimates
            if (estimate.kind, estimate.metric) == (kind, "accuracy")
            and estimate.condition != RANKING_CONDITION
        ]
    )

    assert summary.mean_absolute_error < min(max_error, summary.constant_error)
    assert summary.rank_correlation > 0.7
