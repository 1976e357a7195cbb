"""One seller's enrollment, pilots and sales on a cluster, at several encoder widths."""

import argparse
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil

from benchmarks.load.markets.wide import WideFamily
from lattice_exchange import ModelSpec
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.families import FAMILIES
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from testing.clusters import create_buyer_task
from testing.waiting import wait_until

SELLER_ID = "s0000"
MODELS = (ModelSpec("logistic_regression"), ModelSpec("mlp", 128, 5.0))


def measure_seller_cpu_seconds(cluster: LocalCluster) -> float:
    """Return the CPU time of the node and its workers, once those have exited."""
    node = psutil.Process(cluster.state.get_process(SELLER_ID).pid)
    wait_until(lambda: not node.children(), "the seller's workers have exited")
    return sum(node.cpu_times()[:4])


def measure_enrollment(cluster: LocalCluster) -> dict[str, float]:
    """Read the durations from the node's log of sent messages."""
    with closing(SellerState(Path(cluster.state.get_process(SELLER_ID).data_directory))) as state:
        messages = state.list_sent_messages()
    times = {message.message_type: message.time for message in messages}
    return {
        "listed": times["PublishListing"] - messages[0].time,
        "pilots": times["TrainingUpdate"] - times["PublishListing"],
        "seller CPU": measure_seller_cpu_seconds(cluster),
    }


def measure_purchase(cluster: LocalCluster, buyer_id: str, model: ModelSpec) -> dict[str, float]:
    """Return the durations of one purchase; none if the seller is not sold."""
    with cluster.create_client(buyer_id) as client:
        task = create_buyer_task(cluster, client, buyer_id, model=model)
        if not (quote := client.request_quote(task, seller_ids=[SELLER_ID])).lines:
            return {}
        initial_cpu_seconds, start_time = measure_seller_cpu_seconds(cluster), time.perf_counter()
        payment = client.settle_quote(quote)
        settled_time = time.perf_counter()
        client.wait_for_delivery(payment)
        return {
            "settled": settled_time - start_time,
            "delivered": time.perf_counter() - start_time,
            "seller CPU": measure_seller_cpu_seconds(cluster) - initial_cpu_seconds,
        }


def print_durations(title: str, durations: dict[str, float]) -> None:
    """Print one line of `durations`, in seconds."""
    text = ", ".join(f"{name} {seconds:.2f} s" for name, seconds in durations.items())
    print(f"{title}: {text or 'not sold'}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--widths", type=int, nargs="+", default=[64, 768, 2_048])
    parser.add_argument("--row-count", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    options = ClusterOptions(replica_count=1, node_count=1, worker_count=2)
    for width in arguments.widths:
        FAMILIES["wide"] = partial(WideFamily, width=width)
        spec = MarketSpec(
            family="wide",
            seed=arguments.seed,
            seller_count=1,
            seller_row_counts=(arguments.row_count,),
            buyer_count=12,
        )
        with tempfile.TemporaryDirectory() as name:
            buyer_ids = iter(generate_market(Path(name, "market"), spec, worker_count=1).buyer_ids)
            with LocalCluster(Path(name, "market"), Path(name, "state"), options) as cluster:
                print_durations(f"{width} features, enrollment", measure_enrollment(cluster))
                for model in reversed(MODELS):
                    results = (measure_purchase(cluster, key, model) for key in buyer_ids)
                    print_durations(
                        f"{width} features, {model.kind}", next(filter(None, results), {})
                    )


if __name__ == "__main__":
    main()
