"""A purchase in a market whose projection drops most of the signal."""

import numpy as np
import pytest

from lattice_exchange import ModelSpec
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.ground_truth import measure_scores
from lattice_exchange.simulation.market_directory import MarketDirectory, write_table
from testing.clusters import create_buyer_task

WIDTH = 400
CLASS_MEANS = np.random.default_rng(0).normal(0, 0.075, (3, WIDTH))


def draw_rows(row_count, seed):
    rng = np.random.default_rng(seed)
    labels = rng.integers(3, size=row_count)
    return (CLASS_MEANS[labels] + rng.normal(size=(row_count, WIDTH))).astype(np.float16), labels


def test_delivered_model_has_its_quoted_gain_and_most_of_that_of_pooled_training(tmp_path):
    market = MarketDirectory(tmp_path / "market")
    train, validation, seller = draw_rows(300, 1), draw_rows(4_000, 2), draw_rows(35_000, 3)
    for path, rows in {
        market.reference_path: draw_rows(300, 4),
        market.get_buyer_path("b0000", "train"): train,
        market.get_buyer_path("b0000", "validation"): validation,
        market.get_seller_path("s0000"): seller,
    }.items():
        write_table(path, [rows], shape=rows[0].shape, dtype="float16")
    settings = {"market": {"outcome_audit_share": 1.0}}
    options = ClusterOptions(
        replica_count=1, node_count=1, worker_count=2, exchange_settings=settings
    )
    model = ModelSpec("logistic_regression", l2_penalty=100.0)

    with LocalCluster(market.root, tmp_path / "state", options) as cluster:
        with cluster.create_client("b0000") as client:
            quote = client.request_quote(create_buyer_task(cluster, client, model=model), ["s0000"])
            payment = client.settle_quote(quote)
            client.wait_for_delivery(payment)
            estimator = client.fetch_estimator(payment)
        with cluster.create_seller_client("s0000") as client:
            outcomes = [x.outcome for x in client.iterate_audits() if x.kind == "outcome"]

    gain = 100 * estimator.score(validation[0].astype(float), validation[1]) - quote.baseline_score
    pooled_gain = measure_scores(train, validation, [seller], model).accuracy - quote.baseline_score
    assert gain >= quote.deliverable_gain - 0.1
    assert (gain - quote.free_gain) / (pooled_gain - quote.free_gain) == pytest.approx(1, abs=0.2)
    assert outcomes == ["passed"]
