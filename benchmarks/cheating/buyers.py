"""Run the buyer cheats against a cluster with default settings, and print what each gains."""

import argparse
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.cheating import buyer_attacks
from benchmarks.cheating.buyer_attacks import Buyer
from benchmarks.cheating.fabrication import Records
from benchmarks.cheating.markets import read_records
from benchmarks.cheating.seller_trials import MODELS
from lattice_exchange import ModelSpec
from lattice_exchange.client.quote import Quote
from lattice_exchange.models.export import load_estimator
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market

# Each attack has its own account, and so its own daily quota of tasks.
ACCOUNTS_PER_REPETITION = 4
EVALUATION_ROW_COUNT = 3_000
PROBE_COUNT = 2_000

Figures = dict[str, float]


def create_buyer(
    cluster: LocalCluster, buyer_id: str, model: ModelSpec
) -> tuple[Buyer, np.ndarray]:
    """Return a buyer aimed at the seller that helps it most, and unlabelled rows of its site."""
    train = read_records(cluster.market.get_buyer_path(buyer_id, "train"))
    held_out = read_records(cluster.market.get_buyer_path(buyer_id, "validation"))
    validation = held_out.select_rows(slice(EVALUATION_ROW_COUNT))
    client = cluster.create_client(buyer_id)
    ranking = client.rank_sellers(
        client.create_task(train=tuple(train), validation=tuple(validation), model=model)
    )
    seller_id = max(ranking.sellers, key=lambda seller: seller.predicted_gain).seller_id
    buyer = Buyer(client, train, validation, model, seller_id, np.random.default_rng(0))
    return buyer, held_out.features[EVALUATION_ROW_COUNT:]


def measure_purchased_accuracy(buyer: Buyer, quote: Quote) -> float:
    """Pay for `quote`, and return the delivered model's accuracy on the true labels, in points."""
    with tempfile.TemporaryDirectory() as directory_name:
        path = Path(directory_name) / "model.npz"
        buyer.client.download_model(buyer.client.settle_quote(quote), path)
        return 100 * load_estimator(path).score(*buyer.validation)


def measure_price_attacks(buyer: Buyer) -> Figures:
    """Compare the cheapest crafted quote with the honest one. Not sold counts as the full price."""
    honest = buyer.request_quote(buyer.validation)
    if not honest.price_cents:
        return {}
    figures = {
        f"{buyer.model.kind}: honest price": honest.price_cents / 100,
        f"{buyer.model.kind}: deliverable gain, points": honest.deliverable_gain,
    }
    for name, crafted in (
        ("degraded labels", buyer_attacks.quote_degraded_labels(buyer)),
        ("tiny validation set", buyer_attacks.quote_tiny_validation(buyer)),
    ):
        quote = buyer_attacks.find_cheapest_quote([crafted, honest])
        gain = measure_purchased_accuracy(buyer, quote) - honest.baseline_score
        prefix = f"{buyer.model.kind}, {name}"
        figures[f"{prefix}: share of the price"] = quote.price_cents / honest.price_cents
        figures[f"{prefix}: gain obtained, points"] = gain
    return figures


def measure_label_extraction(buyer: Buyer, probes: np.ndarray, task_count: int) -> Figures:
    honest = buyer.request_quote(buyer.validation)
    extracted = buyer_attacks.extract_labels(buyer, probes, task_count)
    # Unlabelled rows help a little even when labelled by the buyer's own model.
    own_labels = buyer_attacks.fit_classifier(buyer.train).predict(probes)[: len(extracted.labels)]
    own_gain = buyer.measure_gain(Records(probes[: len(own_labels)], own_labels))
    gain = buyer.measure_gain(extracted)
    return {
        "subgroup oracle: labels read": len(extracted.labels),
        "subgroup oracle: gain without paying, points": gain,
        "subgroup oracle: gain from self-training, points": own_gain,
        "subgroup oracle: deliverable gain, points": honest.deliverable_gain,
    }


def measure_mean_extraction(buyer: Buyer, seller: Records, task_count: int) -> Figures:
    honest = buyer.request_quote(buyer.validation)
    offsets = buyer_attacks.extract_mean_offsets(buyer, task_count)
    true_offsets = np.zeros_like(offsets)
    for label in np.intersect1d(seller.labels, buyer.validation.labels):
        means = [rows.features[rows.labels == label].mean(0) for rows in (seller, buyer.validation)]
        true_offsets[label] = means[0] - means[1]
    # The attacker is given each class's best scale, which it would have to search for.
    scales = np.vecdot(offsets, true_offsets) / np.maximum(np.vecdot(offsets, offsets), 1e-30)
    offsets *= scales[:, None]
    features, labels = buyer.train
    return {
        "distance oracle: share of the mean offsets explained": (
            np.sum(offsets[labels] ** 2) / np.sum(true_offsets[labels] ** 2)
        ),
        "distance oracle: gain without paying, points": buyer.measure_gain(
            Records(features + offsets[labels], labels)
        ),
        "distance oracle: deliverable gain, points": honest.deliverable_gain,
    }


def run_repetition(cluster: LocalCluster, buyer_ids: list[str], task_count: int) -> Figures:
    logistic_model, mlp_model = MODELS
    models = (logistic_model, mlp_model, logistic_model, logistic_model)
    (logistic_buyer, _), (mlp_buyer, _), (label_buyer, probes), (mean_buyer, _) = (
        create_buyer(cluster, *account) for account in zip(buyer_ids, models, strict=True)
    )
    seller = read_records(cluster.market.get_seller_path(mean_buyer.seller_id))
    return (
        measure_price_attacks(logistic_buyer)
        | measure_price_attacks(mlp_buyer)
        | measure_label_extraction(label_buyer, probes, task_count)
        | measure_mean_extraction(mean_buyer, seller, task_count)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--family", default="dermatology")
    parser.add_argument("--seed", type=int, default=102)
    parser.add_argument("--repeat-count", type=int, default=5)
    arguments = parser.parse_args()
    spec = MarketSpec(
        family=arguments.family,
        seed=arguments.seed,
        seller_count=6,
        max_seller_rows=100_000,
        buyer_count=ACCOUNTS_PER_REPETITION * arguments.repeat_count,
        # With a larger reference set, most honest quotes are already at the reserve.
        reference_rows=500,
        validation_rows=EVALUATION_ROW_COUNT + PROBE_COUNT,
    )
    values_by_name = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="lattice-buyers-") as directory_name:
        directory = Path(directory_name)
        buyer_ids = generate_market(directory / "market", spec, worker_count=2).buyer_ids
        options = ClusterOptions(replica_count=1, node_count=1, worker_count=3)
        with LocalCluster(directory / "market", directory / "state", options) as cluster:
            # One task of a deployment's default daily quota is the honest one.
            task_count = Quota().tasks_per_day - 1
            for start in range(0, len(buyer_ids), ACCOUNTS_PER_REPETITION):
                accounts = buyer_ids[start : start + ACCOUNTS_PER_REPETITION]
                for name, value in run_repetition(cluster, accounts, task_count).items():
                    values_by_name[name].append(value)
    print(f"| Figure, with {task_count} crafted tasks | Each buyer |\n| --- | --- |")
    for name, values in values_by_name.items():
        print(f"| {name} | {', '.join(f'{round(value, 2):g}' for value in values)} |")


if __name__ == "__main__":
    main()
