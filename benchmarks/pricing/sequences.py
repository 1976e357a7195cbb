"""What honest buyers pay, and clinics earn, over sequences of purchases on a running cluster.

It uses only the SDK, so another release's interpreter can run this file on the same market.
"""

import argparse
import json
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lattice_exchange import Client, ModelSpec
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster


class Step(NamedTuple):
    """One purchase. `ranks` are indices into the first task's ranking, and None is a search."""

    ranks: tuple[int, ...] | None
    kind: str = "logistic_regression"
    metric: str = "accuracy"
    train_share: float = 1.0
    buyer_offset: int = 0


SEQUENCES = {
    "one purchase of three sellers": [Step((0, 1, 2))],
    "the same purchase twice": [Step((0, 1))] * 2,
    "a mix that grows to three sellers": [Step((2,)), Step((1, 2)), Step((0, 1, 2))],
    "three sellers, each named alone": [Step((2,)), Step((1,)), Step((0,))],
    "a second metric": [Step((0, 1)), Step((0, 1), metric="balanced_accuracy")],
    "logistic regression, then an MLP": [Step((0, 1)), Step((0, 1), kind="mlp")],
    "a search as the training set grows": [Step(None, train_share=x) for x in (0.6, 0.8, 1.0)],
    "two unrelated tasks": [Step((0, 1)), Step((0, 1), buyer_offset=1)],
}


def create_task(cluster: LocalCluster, client: Client, buyer_index: int, step: Step) -> str:
    buyer_ids = sorted(cluster.state.buyer_api_keys)
    buyer_id = buyer_ids[(buyer_index + step.buyer_offset) % len(buyer_ids)]
    with np.load(cluster.market.get_buyer_path(buyer_id, "train")) as arrays:
        row_count = round(step.train_share * len(arrays["labels"]))
        train = arrays["features"][:row_count], arrays["labels"][:row_count]
    return client.create_task(
        train=train,
        validation=cluster.market.get_buyer_path(buyer_id, "validation"),
        model=ModelSpec("mlp", 64, 5.0) if step.kind == "mlp" else ModelSpec(),
        metric=step.metric,
    ).task_id


def run_sequence(cluster: LocalCluster, party_id: str, buyer_index: int, name: str) -> list[dict]:
    """Buy `SEQUENCES[name]` as the new buyer `party_id`, and return each step's result."""
    with cluster.create_operator_client() as operator:
        api_key = operator.admit_party(party_id, "buyer").api_key
        operator.record_deposit(party_id, 10**9, idempotency_key=party_id)
    results = []
    with Client(cluster.state.api_urls, api_key=api_key, ca_file=cluster.state.ca_file) as client:
        ranking = client.rank_sellers(create_task(cluster, client, buyer_index, Step(None)))
        ranked_ids = [x.seller_id for x in sorted(ranking.sellers, key=lambda x: -x.price_cents)]
        for step in SEQUENCES[name]:
            task_id = create_task(cluster, client, buyer_index, step)
            if step.ranks is None:
                quote = client.request_quote(task_id, max_seller_count=2)
            else:
                quote = client.request_quote(task_id, [ranked_ids[rank] for rank in step.ranks])
            result = {"paid_cents": 0, "gain": None, "line_cents": {}}
            if quote.lines:
                delivery = client.wait_for_delivery(client.settle_quote(quote))
                result = {
                    "paid_cents": quote.price_cents - delivery.refunded_cents,
                    "gain": delivery.realized_gain,
                    "line_cents": {line.seller_id: line.amount_cents for line in quote.lines},
                }
            results.append(result)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("market_directory", type=Path)
    parser.add_argument("state_directory", type=Path, help="reuse it to keep the sellers' evidence")
    parser.add_argument("--buyer-prefix", default="sequence", help="use a new one in each run")
    arguments = parser.parse_args()
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=2)
    with LocalCluster(arguments.market_directory, arguments.state_directory, options) as cluster:
        for buyer_index in range(len(cluster.state.buyer_api_keys)):
            for index, name in enumerate(SEQUENCES):
                party_id = f"{arguments.buyer_prefix}-{buyer_index}-{index}"
                steps = run_sequence(cluster, party_id, buyer_index, name)
                print(json.dumps({"name": name, "buyer": buyer_index, "steps": steps}), flush=True)


if __name__ == "__main__":
    main()
