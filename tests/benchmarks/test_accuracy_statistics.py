"""The accuracy benchmark's statistics, on cases with known answers."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.accuracy import evaluation, projektor
from benchmarks.accuracy.records import QuoteRecord, RunRecord
from benchmarks.accuracy.workload import BenchmarkTask, list_subsets
from lattice_exchange.protocol.specs import ModelSpec

SELLER_GAINS = {"large": -2.0, "near": 1.0, "best": 5.0}
ROW_COUNTS = {"large": 900, "near": 200, "best": 100}


class AdditiveTruth:
    """Ground truth in which a mix gains the sum of SELLER_GAINS."""

    market = SimpleNamespace(
        read_manifest=lambda: SimpleNamespace(
            sellers={key: SimpleNamespace(row_count=count) for key, count in ROW_COUNTS.items()}
        )
    )

    def get_true_gain(self, buyer_id, mix, model, weights):
        return SimpleNamespace(get_gain=lambda metric: sum(map(SELLER_GAINS.get, mix)))


def build_quote(request, mix, budget_cents=None):
    gain_names = ("predicted_gain", "surrogate_gain", "deliverable_gain", "priced_gain")
    return QuoteRecord(
        task_index=0,
        metric="accuracy",
        request=request,
        seller_ids=mix,
        sold_weights=dict.fromkeys(mix, 0.4),
        baseline_score=50.0,
        gain_interval=(-1.0, 1.0),
        price_cents=100 * len(mix),
        budget_cents=budget_cents,
        **dict.fromkeys(gain_names, 0.0),
    )


def test_regret_is_measured_against_the_best_affordable_mix():
    seller_ids = tuple(sorted(SELLER_GAINS))
    task = BenchmarkTask("buyer", ModelSpec(), seller_ids, tuple(list_subsets(seller_ids)))
    quotes = [build_quote("mix", mix) for mix in task.mixes]
    quotes += [build_quote("search", ("best",)), build_quote("search", ("large",), 150)]
    run = RunRecord(quotes=quotes, distances=[{"near": 1.0, "large": 2.0, "best": 3.0}])
    market = evaluation.MarketEvaluation([task], AdditiveTruth())

    regrets = market.list_regrets(run, "accuracy")

    assert [(r.search, r.largest_first, r.nearest_first) for r in regrets] == [(1, 7, 7), (7, 7, 4)]
    assert market.list_sold_gains(run, "search") == [5, -2]


def test_error_summary_of_known_estimates():
    estimates = [
        evaluation.Estimate(0, "mlp", "accuracy", ("s",), False, true, gain, (gain - 1, gain + 1))
        for true, gain in [(0, 0.5), (1, 1.5), (2, 2.5), (3, 3.5), (14, 11)]
    ]

    summary = evaluation.summarize_errors(estimates)

    assert (summary.mean_absolute_error, summary.bias) == pytest.approx((1.0, -0.2))
    assert (summary.rank_correlation, summary.coverage, summary.mean_width) == pytest.approx(
        (1.0, 0.8, 2.0)
    )
    constants = evaluation.predict_best_constants(estimates)
    assert evaluation.summarize_errors(constants).mean_absolute_error == pytest.approx(3.2)


def test_projektor_extends_scores_linearly_in_log_size():
    projected = projektor.project_score(60.0, 64.0, np.array([1_000, 16_000, 4_000 * 4**12]))

    np.testing.assert_allclose(projected, [60, 68, 100])


def test_dataset_distance_is_zero_only_for_equal_labelled_sets():
    labels = np.arange(60) % 2
    features = np.random.default_rng(0).normal(size=(60, 3)) + 3 * labels[:, None]
    rows, mislabelled = (features, labels), (features, np.arange(60) // 30)

    assert projektor.compute_dataset_distance(rows, rows) == pytest.approx(0, abs=1e-9)
    assert projektor.compute_dataset_distance(mislabelled, rows) > 1
