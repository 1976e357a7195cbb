"""An unsketched class, in a later file of listed patients, is piloted, predicted and sold."""

from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from lattice_exchange import ModelSpec
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.config import load_config
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.market_directory import MarketDirectory, write_table
from testing.cli import run_lattice
from testing.clusters import create_buyer_task, get_seller_status
from testing.in_process_market import GaussianClasses
from testing.waiting import wait_until

CLASSES = GaussianClasses(class_count=2, width=32, separation=0.2)
RARE_POSITIVES = [0] * 299 + [1]


def write_records(path, records, **columns):
    write_table(path, [records], shape=records[0].shape, dtype="float32", **columns)


def test_later_rare_class_is_piloted_predicted_and_delivered(tmp_path):
    market, later_path = MarketDirectory(tmp_path / "market"), tmp_path / "later.npz"
    train, validation = CLASSES.draw_records(600, 1, RARE_POSITIVES), CLASSES.draw_records(2_000, 2)
    moles, cancers = CLASSES.draw_records(2_000, 3, [0]), CLASSES.draw_records(900, 4, [1])
    write_records(market.reference_path, CLASSES.draw_records(600, 0, RARE_POSITIVES))
    write_records(market.get_buyer_path("b0000", "train"), train)
    write_records(market.get_buyer_path("b0000", "validation"), validation)
    ids = np.arange(2_000)
    write_records(market.get_seller_path("s0000"), moles, patients=ids // 2, record_ids=ids)
    write_records(later_path, cancers, patients=ids[:900], record_ids=ids[:900] + 2_000)
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=1)

    with (
        LocalCluster(market.root, tmp_path / "state", options) as cluster,
        cluster.create_client("b0000") as client,
    ):
        task = create_buyer_task(cluster, client, metric="auroc")
        first_ids = client.request_quote(task, ["s0000"]).pilot_ids
        config_file = cluster.state.get_process("s0000").config_file
        run_lattice("seller", "add", later_path, "--config", config_file)

        def find_quote_with_new_pilots():
            quote = client.request_quote(task, ["s0000"])
            return set(quote.pilot_ids).isdisjoint(first_ids) and quote

        with closing(Clinic(load_config(Path(config_file)))) as clinic:
            plan = clinic.plan_commit()
            clinic.request_commit()
            commitment_id = clinic.wait_for_listing(300).commitment_id
            wait_until(lambda: is_quotable(cluster, commitment_id), "the new counts are listed")
            quote = wait_until(find_quote_with_new_pilots, "the pilots have continued")
            wait_until(
                lambda: not get_seller_status(cluster, "s0000").pending_pilot_count,
                "the mixture is stored",
            )
            spent_epsilon = clinic.list_budgets()[0].spent_epsilon
        simulated = client.request_quote(task, ["s0000"], estimate="simulated")
        mlp_task = create_buyer_task(
            cluster,
            client,
            model=ModelSpec("mlp", 16),
            metric="average_precision",
            positive_label=1,
        )
        mlp_quote = client.request_quote(mlp_task, ["s0000"])
        estimator = client.fetch_estimator(client.settle_quote(quote))

    truth = measure_true_gain(train, validation, [moles, cancers], ModelSpec("logistic_regression"))
    area = roc_auc_score(validation[1], estimator.predict_proba(validation[0].astype(float))[:, 1])
    assert plan.action == "buffer"
    assert (
        plan.spent_epsilon + 0.25 < spent_epsilon == pytest.approx(plan.epsilon_after_pilots, 0.02)
    )
    assert quote.gain_interval[0] <= truth.get_gain("auroc") <= quote.gain_interval[1]
    assert quote.predicted_gain == pytest.approx(truth.get_gain("auroc"), abs=4)
    assert simulated.predicted_gain == pytest.approx(truth.get_gain("auroc"), abs=4)
    assert mlp_quote.baseline_score + mlp_quote.gain_interval[1] > 99
    assert 100 * area > quote.baseline_score + quote.free_gain + 3


def is_quotable(cluster, commitment_id):
    status = get_seller_status(cluster, "s0000")
    return status.quotable and status.commitment_id == commitment_id
