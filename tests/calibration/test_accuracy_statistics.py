"""The accuracy benchmark's statistics, on cases with known answers."""

from dataclasses import astuple

import numpy as np
import pytest

from calibration.corpus.tasks import list_subsets
from testing.accuracy import projektor
from testing.accuracy.error_statistics import Estimate, summarize_errors
from testing.accuracy.evaluation import compute_regret
from testing.accuracy.records import BenchmarkTask, QuoteRecord, TaskRecord

SELLER_GAINS = {"best": 5.0, "large": -2.0, "near": 1.0}
ROW_COUNTS = {"large": 900, "near": 200, "best": 100}


def build_quote(mix, budget_cents=None):
    return QuoteRecord(
        seller_ids=mix,
        sold_weights=dict.fromkeys(mix, 0.4),
        predicted_gain=0.0,
        gain_interval=(-1.0, 1.0),
        price_cents=100 * len(mix),
        budget_cents=budget_cents,
    )


@pytest.mark.parametrize(
    ("search", "expected"),
    [(build_quote(("best",)), (1, 7, 7)), (build_quote(("large",), 150), (7, 7, 4))],
)
def test_regret_is_measured_against_the_best_affordable_mix(search, expected):
    mixes = tuple(list_subsets(tuple(SELLER_GAINS)))
    task = BenchmarkTask(
        corpus_index=0,
        buyer_id="buyer",
        split="validation",
        metric="accuracy",
        model={},
        options={},
        mixes=mixes,
        candidate_ids=tuple(SELLER_GAINS),
    )
    distances = {"near": 1.0, "large": 2.0, "best": 3.0}
    record = TaskRecord(task, list(map(build_quote, mixes)), distances=distances)
    gains = {mix: sum(map(SELLER_GAINS.get, mix)) for mix in ((), *mixes)}

    assert astuple(compute_regret(record, search, gains, ROW_COUNTS)) == expected


def test_error_summary_of_known_estimates():
    estimates = [
        Estimate(
            market_name="market",
            task_key=(0, "validation"),
            kind="mlp",
            metric="accuracy",
            condition="any",
            true_gain=true_gain,
            predicted_gain=gain,
            gain_interval=(gain - 1, gain + 1),
        )
        for true_gain, gain in [(0, 0.5), (1, 1.5), (2, 2.5), (3, 3.5), (14, 11)]
    ]

    summary = summarize_errors(estimates)

    assert (summary.mean_absolute_error, summary.bias) == pytest.approx((1.0, -0.2))
    assert (summary.rank_correlation, summary.coverage, summary.mean_width) == pytest.approx(
        (1.0, 0.8, 2.0)
    )
    assert summary.constant_error == pytest.approx(3.2)


def test_projektor_extends_scores_linearly_in_log_size():
    projected = projektor.project_score(60.0, 64.0, np.array([1_000, 16_000, 4_000 * 4**12]))

    np.testing.assert_allclose(projected, [60, 68, 100])


def test_dataset_distance_is_zero_only_for_equal_labelled_sets():
    labels = np.arange(60) % 2
    features = np.random.default_rng(0).normal(size=(60, 3)) + 3 * labels[:, None]
    rows, mislabelled = (features, labels), (features, np.arange(60) // 30)

    assert projektor.compute_dataset_distance(rows, rows) == pytest.approx(0, abs=1e-9)
    assert projektor.compute_dataset_distance(mislabelled, rows) > 1
