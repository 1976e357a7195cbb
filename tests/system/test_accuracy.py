"""A seeded, reduced run of the accuracy benchmark through real processes.

Privacy noise is never seeded, so the bounds leave room for its variation between runs.
"""

import pytest

from benchmarks.accuracy.collection import collect_run
from benchmarks.accuracy.evaluation import (
    MarketEvaluation,
    predict_best_constants,
    summarize_errors,
)
from benchmarks.accuracy.records import Workspace
from benchmarks.accuracy.workload import build_tasks
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market

MARKET = MarketSpec(seed=110, seller_count=4, max_seller_rows=30_000, buyer_count=1)


@pytest.fixture(scope="module")
def benchmark(tmp_path_factory):
    workspace = Workspace(tmp_path_factory.mktemp("accuracy"), "dermatology")
    generate_market(workspace.market.root, MARKET)
    tasks = build_tasks(workspace.market, candidate_count=4, max_candidate_rows=30_000)
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=2)
    with LocalCluster(
        workspace.market.root, workspace.get_state_directory("ci"), options
    ) as cluster:
        run = collect_run(cluster, tasks, workspace.truth, include_purchases=False)
    return MarketEvaluation(tasks, workspace.truth), run


def test_every_request_is_quoted(benchmark):
    evaluation, run = benchmark

    assert run.failures == []
    assert len(evaluation.list_estimates(run)) == 2 * 3 * 12


@pytest.mark.parametrize(("kind", "max_error"), [("logistic_regression", 1.5), ("mlp", 3.0)])
def test_quotes_track_true_accuracy_gains(benchmark, kind, max_error):
    evaluation, run = benchmark
    estimates = [
        estimate
        for estimate in evaluation.list_estimates(run)
        if (estimate.kind, estimate.metric) == (kind, "accuracy")
    ]

    summary = summarize_errors(estimates)

    constant = summarize_errors(predict_best_constants(estimates))
    assert summary.mean_absolute_error < min(max_error, constant.mean_absolute_error)
    assert summary.rank_correlation > 0.7
