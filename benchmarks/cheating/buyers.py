"""Run the buyer cheats against a cluster with default settings, and print what each gains."""

import argparse
import functools
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.cheating import buyer_attacks
from benchmarks.cheating.buyer_attacks import Buyer
from benchmarks.cheating.price_attacks import PRICE_ATTACKS, fit_classifier
from lattice_exchange import ModelSpec
from lattice_exchange.client import load_estimator
from lattice_exchange.client.quote import Quote
from lattice_exchange.exchange.tasks.task_quota import FREE_DAY_COUNT
from lattice_exchange.protocol.api_operator import MarketSettings, Quota
from lattice_exchange.protocol.api_quotes import MAX_REPORTED_GROUP_COUNT
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from testing.cheating.fabrication import Records, concatenate_records
from testing.cheating.markets import read_records
from testing.cheating.offers import MODELS

# Each attack spends an account's whole free allowance, less one honest task, at once.
TASK_COUNT = FREE_DAY_COUNT * Quota().tasks_per_day
ACCOUNTS_PER_REPETITION = 5
JITTERS = (0.001, 0.5)
MIN_PRICED_GAIN = 1.0
EVALUATION_ROW_COUNT = 3_000
PROBE_COUNT = 2_000
WORKER_COUNT = 4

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
    reference = read_records(cluster.market.reference_path)
    buyer = Buyer(train, validation, reference, model, np.random.default_rng(0), client, seller_id)
    return buyer, held_out.features[EVALUATION_ROW_COUNT:]


def measure_purchased_accuracy(buyer: Buyer, quote: Quote) -> float:
    """Pay for `quote`, and return the delivered model's accuracy on the true labels, in points."""
    with tempfile.TemporaryDirectory() as directory_name:
        path = Path(directory_name) / "model.npz"
        buyer.client.download_model(buyer.client.settle_quote(quote), path)
        return 100 * load_estimator(path).score(*buyer.validation)


def measure_price_attacks(buyer: Buyer) -> Figures:
    """Compare the cheapest crafted quote with the honest one. Not sold counts as the full price."""
    honest, kind = buyer.request_quote(buyer.validation), buyer.model.kind
    ranked = buyer.client.rank_sellers(honest.task_id).sellers
    priced = [seller for seller in ranked if seller.priced_gain >= MIN_PRICED_GAIN]
    figures = {
        f"{kind}: honest offers of a point or more": len(priced),
        f"{kind}: those at the reserve": sum(
            x.price_cents > round(MarketSettings().cents_per_point * x.priced_gain) for x in priced
        ),
    }
    if honest.priced_gain < MIN_PRICED_GAIN:
        return figures
    figures[f"{kind}: honest price"] = honest.price_cents / 100
    cheapest = honest
    for name, craft_validation_sets in PRICE_ATTACKS.items():
        quotes = [honest, *map(buyer.request_quote, craft_validation_sets(buyer))]
        quote = buyer_attacks.find_cheapest_quote(quotes)
        figures[f"{kind}, {name}: share of the price"] = quote.price_cents / honest.price_cents
        cheapest = buyer_attacks.find_cheapest_quote([cheapest, quote])
    gain = measure_purchased_accuracy(buyer, cheapest) - honest.baseline_score
    figures[f"{kind}, cheapest attack: share of the gain obtained"] = gain / honest.deliverable_gain
    return figures


def measure_label_extraction(buyer: Buyer, probes: np.ndarray, jitter: float) -> Figures:
    honest = buyer.request_quote(buyer.validation)
    extracted = buyer_attacks.extract_labels(buyer, probes, TASK_COUNT - 1, jitter)
    prefix = f"subgroup oracle, jitter {jitter}"
    # Nothing that the public reference set gives is for sale, so the attacker starts from it.
    public_gain = buyer.measure_gain(buyer.reference)
    gain = buyer.measure_gain(concatenate_records(buyer.reference, extracted))
    # The control: rows of the buyer's site help even with labels from its own model.
    probes = probes[: (TASK_COUNT - 1) * MAX_REPORTED_GROUP_COUNT]
    self_labelled = Records(probes, fit_classifier(buyer.train).predict(probes))
    control_gain = buyer.measure_gain(concatenate_records(buyer.reference, self_labelled))
    return {
        f"{prefix}: labels read": len(extracted.labels),
        f"{prefix}: self-training control, points": control_gain - public_gain,
        f"{prefix}: gain beyond the reference set's, points": gain - public_gain,
        f"{prefix}: priced gain, points": honest.priced_gain,
    }


def measure_mean_extraction(buyer: Buyer, seller: Records) -> Figures:
    honest = buyer.request_quote(buyer.validation)
    offsets = buyer_attacks.extract_mean_offsets(buyer, TASK_COUNT - 1)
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


def run_repetition(cluster: LocalCluster, buyer_ids: list[str]) -> Figures:
    logistic_model, figures = MODELS[0], {}
    for model in MODELS:
        figures |= measure_price_attacks(create_buyer(cluster, buyer_ids.pop(), model)[0])
    for jitter in JITTERS:
        buyer, probes = create_buyer(cluster, buyer_ids.pop(), logistic_model)
        figures |= measure_label_extraction(buyer, probes, jitter)
    buyer, _ = create_buyer(cluster, buyer_ids.pop(), logistic_model)
    seller = read_records(cluster.market.get_seller_path(buyer.seller_id))
    return figures | measure_mean_extraction(buyer, seller)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--family", default="dermatology")
    parser.add_argument("--seed", type=int, default=102)
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--reference-row-count", type=int, default=MarketSpec.reference_rows)
    arguments = parser.parse_args()
    spec = MarketSpec(
        family=arguments.family,
        seed=arguments.seed,
        seller_count=12,
        max_seller_rows=100_000,
        buyer_count=ACCOUNTS_PER_REPETITION * arguments.repeat_count,
        reference_rows=arguments.reference_row_count,
        validation_rows=EVALUATION_ROW_COUNT + PROBE_COUNT,
    )
    values_by_name = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="lattice-buyers-") as directory_name:
        directory = Path(directory_name)
        buyer_ids = generate_market(directory / "market", spec, worker_count=2).buyer_ids
        options = ClusterOptions(
            replica_count=1, node_count=1, worker_count=WORKER_COUNT, tasks_per_day=TASK_COUNT
        )
        with (
            LocalCluster(directory / "market", directory / "state", options) as cluster,
            ThreadPoolExecutor(WORKER_COUNT) as pool,
        ):
            accounts = np.reshape(buyer_ids, (-1, ACCOUNTS_PER_REPETITION)).tolist()
            for figures in pool.map(functools.partial(run_repetition, cluster), accounts):
                for name, value in figures.items():
                    values_by_name[name].append(value)
    print("| Figure | Mean | Each buyer |\n| --- | --- | --- |")
    for name, values in values_by_name.items():
        listed_values = ", ".join(f"{round(value, 2):g}" for value in values)
        print(f"| {name} | {np.mean(values):.2f} | {listed_values} |")


if __name__ == "__main__":
    main()
