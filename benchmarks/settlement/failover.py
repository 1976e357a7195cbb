"""Kill or freeze the node that has just held a payment, and time its settlement by another node."""

import argparse
import signal
import statistics
import tempfile
import time
from pathlib import Path

from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market

BUYER_ID = "b0000"


def measure_failover(cluster: LocalCluster, node_index: int, fault: signal.Signals) -> float:
    """Return the seconds from `fault` to the settlement. The buyer never repeats its request."""
    cluster.start()
    urls, node_id = cluster.state.api_urls, f"exchange-{node_index}"
    files = {s: cluster.market.get_buyer_path(BUYER_ID, s) for s in ("train", "validation")}
    with (
        cluster.create_client(BUYER_ID, api_urls=urls[node_index]) as paying_client,
        cluster.create_client(BUYER_ID, api_urls=urls[1 - node_index]) as observing_client,
    ):
        quote = paying_client.request_quote(paying_client.create_task(**files), max_seller_count=3)
        payment = paying_client.submit_payment(quote)
        cluster.signal_process(node_id, fault)
        started_at = time.monotonic()
        while payment.status == "held":
            payment = observing_client.get_payment(payment, wait_seconds=10)
        elapsed_seconds = time.monotonic() - started_at
        cluster.signal_process(node_id, signal.SIGCONT)
        if payment.status == "settled":
            observing_client.wait_for_delivery(payment)  # The next payment has the same sellers.
    if payment.status != "settled":
        raise RuntimeError(f"expected a settlement, got void_reason={payment.void_reason}")
    return elapsed_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeat-count", type=int, default=6)
    arguments = parser.parse_args()
    options = ClusterOptions(node_count=2, worker_count=1)
    with tempfile.TemporaryDirectory() as directory:
        spec = MarketSpec(seed=202, seller_count=4, max_seller_rows=40_000, buyer_count=1)
        generate_market(Path(directory, "market"), spec)
        with LocalCluster(Path(directory, "market"), Path(directory, "state"), options) as cluster:
            for fault in (signal.SIGKILL, signal.SIGSTOP):
                times = [
                    measure_failover(cluster, index % 2, fault)
                    for index in range(arguments.repeat_count)
                ]
                print(
                    f"{fault.name}: median {statistics.median(times):.1f} s, max {max(times):.1f} s"
                )


if __name__ == "__main__":
    main()
