"""Predicted, true and delivered gains on a cluster whose clinics have many records a patient."""

import argparse
import functools
import itertools
import os
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange import ModelSpec
from lattice_exchange.protocol.specs import DETECTION_METRICS, OperatingPoint
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import TrainingSession
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.ground_truth import measure_scores, score_probabilities
from testing.clusters import create_buyer_task
from testing.patient_markets import BUYER_ID, generate_isic_market, generate_visit_market

MARKETS = {"isic": generate_isic_market, "visits": generate_visit_market}
MODELS = {"logistic": ModelSpec("logistic_regression"), "mlp": ModelSpec("mlp", 128, 5.0)}
OPERATING_POINT = OperatingPoint(positive_class=1, specificity=0.9)


def load_rows(path: Path):
    """Return the features and labels of an NPZ file."""
    with np.load(path) as arrays:
        return arrays["features"], arrays["labels"]


def print_clinic(cluster: LocalCluster, seller_id: str) -> None:
    """Print its counts, and the positive records in a step of its pilot on every patient."""
    with closing(SellerState(Path(cluster.state.get_process(seller_id).data_directory))) as state:
        schema, trained_count = load_schema(state), 0
        for session in [x for x in state.get_all(TrainingSession) if x.next_round_index][-1:]:
            session.request = msgspec.structs.replace(session.request, sampling_rate=1.0)
            trainer = Trainer(session, schema, RecordStore(state, schema), os.urandom)
            chunks = (
                rows.inputs.projected[(rows.labels == 1) & (rows.weights > 0)]
                for rows in trainer.sample_batch()
            )
            trained_count = sum(len(np.unique(chunk, axis=0)) for chunk in chunks)
        counts = np.bincount(load_rows(cluster.market.get_seller_path(seller_id))[1]).tolist()
        sketched = [segment.class_ids for segment in state.list_segments("verified")]
        print(
            f"{seller_id}: records {counts}, {state.get_listing().published.stored_counts}, "
            f"sketched classes {sketched}, positives in a pilot {trained_count}"
        )


@functools.cache
def measure_true_scores(market, seller_ids: tuple[str, ...], model: ModelSpec):
    """Train on the buyer's rows and on all stored records of `seller_ids`."""
    splits = (load_rows(market.get_buyer_path(BUYER_ID, x)) for x in ("train", "validation"))
    sellers = [load_rows(market.get_seller_path(seller_id)) for seller_id in seller_ids]
    return measure_scores(*splits, sellers, model, operating_point=OPERATING_POINT)


def format_prediction(quote, true_gain: float) -> str:
    """Return the predicted gain and its interval, and whether that contains `true_gain`."""
    lower, upper = quote.gain_interval
    verdict = "holds" if lower <= true_gain <= upper else "MISSES"
    return f"{quote.predicted_gain} [{lower}, {upper}] {verdict}"


def print_purchase(
    cluster: LocalCluster, seller_ids: tuple[str, ...], model: ModelSpec, metric
) -> None:
    """Quote and buy `seller_ids`, and score the downloaded model on the validation rows."""
    baseline, pooled = (
        measure_true_scores(cluster.market, x, model).get_score(metric) for x in ((), seller_ids)
    )
    options = {
        "positive_label": OPERATING_POINT.positive_class if metric in DETECTION_METRICS else None,
        "specificity": OPERATING_POINT.specificity if metric == "sensitivity" else None,
    }
    with cluster.create_client(BUYER_ID) as client:
        task = create_buyer_task(cluster, client, model=model, metric=metric, **options)
        quote, delivered = client.request_quote(task, seller_ids=list(seller_ids)), "none"
        simulated = client.request_quote(task, seller_ids=list(seller_ids), estimate="simulated")
        if quote.lines:
            estimator = client.fetch_estimator(client.settle_quote(quote))
            features, labels = load_rows(cluster.market.get_buyer_path(BUYER_ID, "validation"))
            probabilities = estimator.predict_proba(features.astype(float))
            classes = estimator.classes_.astype(int)
            scores = score_probabilities(probabilities, classes, labels, OPERATING_POINT)
            delivered = f"{scores.get_score(metric) - baseline:.1f}"
    print(
        f"{model.kind} {metric} {seller_ids[0]}+{len(seller_ids) - 1}: baseline {baseline:.1f}, "
        f"true {pooled - baseline:.1f}, predicted {format_prediction(quote, pooled - baseline)}, "
        f"simulated {format_prediction(simulated, pooled - baseline)}, free {quote.free_gain}, "
        f"deliverable {quote.deliverable_gain}, delivered {delivered}, sold {len(quote.lines)}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="A second run reuses its listings and pilots")
    parser.add_argument("--market", choices=MARKETS, default="isic")
    parser.add_argument("--metrics", nargs="+", default=["auroc", "sensitivity"])
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    market = MARKETS[arguments.market](arguments.directory / "market", arguments.seed)
    seller_ids = tuple(market.list_seller_ids())
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=2)
    with LocalCluster(market.root, arguments.directory / "state", options) as cluster:
        for seller_id in seller_ids:
            print_clinic(cluster, seller_id)
        mixes = dict.fromkeys(filter(None, [seller_ids, seller_ids[:1], seller_ids[3:]]))
        for name, mix, metric in itertools.product(arguments.models, mixes, arguments.metrics):
            print_purchase(cluster, mix, MODELS[name], metric)


if __name__ == "__main__":
    main()
