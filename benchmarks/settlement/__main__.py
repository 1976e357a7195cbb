"""Time enrollment with pilots, quotes, and payments from the hold to the signed receipt."""

import argparse
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

from benchmarks.settlement.slow_link import SlowLink, run_proxy
from lattice_exchange.client import verify_receipt
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from testing.clusters import admit_new_buyer, create_buyer_task

MAX_MIX_SIZE = 4
MAX_TASK_COUNT, MAX_MIXES_PER_TASK = 16, 16
PAYMENTS_PER_CLIENT = 6
MIN_PAYMENT_COUNT = 30


def format_latencies(seconds: list[float]) -> str:
    return ", ".join(f"{np.percentile(seconds, rank):.2f}" for rank in (50, 99))


def measure_cpu_seconds(cluster: LocalCluster) -> Counter[str]:
    """Return the CPU time of each role's processes, children included. Workers count apart."""
    totals: Counter[str] = Counter()
    for record in cluster.state.list_processes():
        root = psutil.Process(record.pid)
        totals[record.role] += sum(root.cpu_times()[:4])
        child_role = "workers" if record.role == "exchange" else record.role
        totals[child_role] += sum(sum(x.cpu_times()[:4]) for x in root.children(recursive=True))
    return totals


class PaymentLoad:
    """Buys mixes of Zipf sellers. Each purchase has a new buyer, so none outdates another."""

    def __init__(self, cluster: LocalCluster, stack: ExitStack, seed: int) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._stack = stack
        self.quote_seconds: list[float] = []

    def measure_payments(self, client_count: int) -> dict[str, str]:
        """Settle fresh quotes in a closed loop of `client_count` clients, and check each."""
        payment_count = max(MIN_PAYMENT_COUNT, PAYMENTS_PER_CLIENT * client_count)
        orders = [self._request_quote() for _ in range(payment_count)]
        audit_count, cpu_seconds = self._count_audits(), measure_cpu_seconds(self._cluster)
        started_at = time.monotonic()
        with ThreadPoolExecutor(client_count) as pool:
            payments, latencies = zip(*pool.map(_settle_order, orders), strict=True)
        settled_seconds = time.monotonic() - started_at
        for (client, _), payment in zip(orders, payments, strict=True):
            client.wait_for_delivery(payment)
        delivered_seconds = time.monotonic() - started_at
        cpu_seconds = measure_cpu_seconds(self._cluster) - cpu_seconds
        line_count = sum(len(quote.lines) for _, quote in orders)
        return {
            "clients": str(client_count),
            "payments": str(payment_count),
            "settled/s": f"{payment_count / settled_seconds:.1f}",
            "latency s: p50, p99": format_latencies(latencies),
            "audits per line": f"{(self._count_audits() - audit_count) / line_count:.2f}",
            "delivered/s": f"{payment_count / delivered_seconds:.1f}",
            "core-s per purchase": f"{cpu_seconds.total() / payment_count:.2f}",
            "by role": ", ".join(
                f"{x} {n / payment_count:.2f}" for x, n in cpu_seconds.most_common()
            ),
        }

    def _choose_skewed(self, items, count):
        weights = [1 / rank for rank in range(1, len(items) + 1)]
        return self._generator.choices(items, weights, k=count)

    def _request_quote(self):
        seller_ids = self._cluster.market.list_seller_ids()
        client = self._stack.enter_context(
            self._cluster.create_client(admit_new_buyer(self._cluster))
        )
        # In a small market, no seller may improve a given task.
        for files_id in self._choose_skewed(self._cluster.market.list_buyer_ids(), MAX_TASK_COUNT):
            task = create_buyer_task(self._cluster, client, files_id)
            for _ in range(MAX_MIXES_PER_TASK):
                mix = self._choose_skewed(seller_ids, self._generator.randint(1, MAX_MIX_SIZE))
                started_at = time.monotonic()
                quote = client.request_quote(task, sorted(set(mix)))
                self.quote_seconds.append(time.monotonic() - started_at)
                if quote.lines:
                    return client, quote
        raise RuntimeError(f"no mix had an offer for any of {MAX_TASK_COUNT} tasks")

    def _count_audits(self) -> int:
        audit_count = 0
        for seller_id in self._cluster.market.list_seller_ids():
            with self._cluster.create_seller_client(seller_id) as client:
                audit_count += sum(report.kind == "payment" for report in client.iterate_audits())
        return audit_count


def _settle_order(order):
    client, quote = order
    started_at = time.monotonic()
    payment = client.settle_quote(quote)
    latency_seconds = time.monotonic() - started_at
    receipt = verify_receipt(payment.receipt, client.get_public_key(), key_ring=None)
    if (receipt.status, receipt.amount_cents) != ("settled", quote.price_cents):
        raise RuntimeError(f"expected a settlement of {quote.price_cents} cents, got {payment}")
    return payment, latency_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seller-count", type=int, default=16)
    parser.add_argument("--max-seller-rows", type=int, default=MarketSpec().max_seller_rows)
    parser.add_argument("--client-counts", type=int, nargs="+", default=[1, 16, 64])
    parser.add_argument("--node-count", type=int, default=2)
    parser.add_argument("--worker-count", type=int, default=2, help="in each node")
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=0, help="to each seller")
    parser.add_argument("--loss-rate", type=float, default=0)
    parser.add_argument("--seed", type=int, default=202)
    arguments = parser.parse_args()
    spec = MarketSpec(
        seed=arguments.seed,
        seller_count=arguments.seller_count,
        max_seller_rows=arguments.max_seller_rows,
    )
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        generate_market(directory / "market", spec)
        link = SlowLink(arguments.round_trip_ms / 1_000, arguments.loss_rate)
        proxy_url = stack.enter_context(run_proxy(link)) if arguments.round_trip_ms else None
        options = ClusterOptions(
            node_count=arguments.node_count,
            worker_count=arguments.worker_count,
            replica_count=arguments.replica_count,
            seller_settings={"proxy_url": proxy_url},
        )
        cluster = LocalCluster(directory / "market", directory / "state", options)
        started_at = time.monotonic()
        statuses = cluster.start()
        stack.callback(cluster.stop)
        pilot_count = sum(status.completed_pilot_count for status in statuses)
        print(f"start-up with {pilot_count} solo pilots: {time.monotonic() - started_at:.0f} s")
        load = PaymentLoad(cluster, stack, arguments.seed)
        rows = [load.measure_payments(client_count) for client_count in arguments.client_counts]
    print(f"quote latency s: p50, p99: {format_latencies(load.quote_seconds)}")
    print(f"| {' | '.join(rows[0])} |\n|{' --- |' * len(rows[0])}")
    for row in rows:
        print(f"| {' | '.join(row.values())} |")


if __name__ == "__main__":
    main()
