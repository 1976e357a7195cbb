"""Start-up of a large local cluster, and console page loads with many stored payments.

python -m benchmarks.interfaces.console [--sellers 400] [--payments 100000]
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from playwright.sync_api import Page

from benchmarks.interfaces.browser import launch_browser, open_console
from benchmarks.ledger.workload import open_ledger
from lattice_exchange.ledger.types import PaymentLine
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.cluster.options import get_core_count
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.store.config import load_store_config

REPEAT_COUNT = 15
LINE_COUNT = 3
READ_TIMING = """() => {
    const [entry] = performance.getEntriesByType("navigation");
    return [entry.responseEnd - entry.requestStart, entry.loadEventStart];
}"""


async def store_payments(cluster: LocalCluster, payment_count: int) -> None:
    """Settle and release payments in the ledger itself, which skips only their audits."""
    config_file = Path(cluster.state.list_processes("exchange")[0].config_file)
    buyer_ids = sorted(cluster.state.buyer_api_keys)
    async with open_ledger(load_store_config(config_file)) as ledger:
        listings = list((await ledger.get_catalogue()).listings.values())

        async def store_share(first_index: int) -> None:
            for index in range(first_index, payment_count, len(buyer_ids)):
                sellers = [listings[(index + k) % len(listings)] for k in range(LINE_COUNT)]
                payment = await ledger.hold_payment(
                    buyer_id=buyer_ids[first_index],
                    idempotency_key=str(index),
                    quote_id=f"quote_{index}",
                    quote_expires_at=time.time() + 3_600,
                    amount_cents=100 * LINE_COUNT,
                    lines=[PaymentLine(s.seller_id, s.commitment_id, 100) for s in sellers],
                    hold_seconds=600,
                    credits=(await ledger.get_credit(buyer_ids[first_index])).cents_by_seller,
                )
                await ledger.settle_payment(payment.payment_id, [s.commitment_id for s in sellers])
                await ledger.release_credits(payment.payment_id)

        await asyncio.gather(*map(store_share, range(len(buyer_ids))))


def time_pages(page: Page, paths: dict[str, str]) -> None:
    for name, path in paths.items():
        timings = []
        for _ in range(REPEAT_COUNT):
            response = page.goto(f"/console{path}")
            if not response.ok or response.request.redirected_from:
                raise SystemExit(f"{name} answered {response.status} at {response.url}")
            timings.append(page.evaluate(READ_TIMING))
        response_times, load_times = zip(*timings, strict=True)
        medians = map(statistics.median, (response_times, load_times))
        print(
            name, *(f"{value:.0f}" for value in (*medians, max(load_times))), sep=" | ", flush=True
        )


def time_console(cluster: LocalCluster) -> None:
    client, state = cluster.create_client("b0000"), cluster.state
    task = client.create_task(
        train=cluster.market.get_buyer_path("b0000", "train"),
        validation=cluster.market.get_buyer_path("b0000", "validation"),
    )
    quote = client.request_quote(task, max_seller_count=4)
    payment = client.settle_quote(quote)
    client.wait_for_delivery(payment)
    buyer_paths = {
        "Buyer: overview": "",
        "Buyer: task with all sellers": f"/tasks/{task.task_id}",
        "Buyer: quote": f"/quotes/{quote.quote_id}",
        "Buyer: payment": f"/payments/{payment.payment_id}",
        "Buyer: statement": "/statement",
    }
    operator_paths = {"Operator: cluster": ""} | {
        f"Operator: {name}": f"/{name}" for name in ("sellers", "audits", "ledger", "actions")
    }
    print("Page | Median response, ms | Median load, ms | Slowest load, ms")
    with launch_browser() as browser:
        for api_key, paths in [
            (state.buyer_api_keys["b0000"], buyer_paths),
            (state.seller_api_keys["s0000"], {"Clinic: overview": ""}),
            (state.operator_api_key, operator_paths),
        ]:
            time_pages(open_console(browser, cluster, api_key), paths)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sellers", type=int, default=400)
    parser.add_argument("--payments", type=int, default=100_000)
    parser.add_argument("--concurrent-enrollments", type=int, default=get_core_count())
    arguments = parser.parse_args()
    spec = MarketSpec(
        family="teacher",
        seller_count=arguments.sellers,
        min_seller_rows=2_000,
        max_seller_rows=4_000,
        buyer_count=60,
        min_train_rows=50,
        max_train_rows=50,
    )
    options = ClusterOptions(
        node_count=1,
        worker_count=4,
        seller_settings={"max_concurrent_enrollments": arguments.concurrent_enrollments},
    )
    with tempfile.TemporaryDirectory() as directory:
        generate_market(Path(directory, "market"), spec)
        start_time = time.monotonic()
        with LocalCluster(Path(directory, "market"), Path(directory, "state"), options) as cluster:
            print(f"First start: {time.monotonic() - start_time:.0f} s", flush=True)
            # A running node would try to audit and deliver the stored payments.
            cluster.stop_process("exchange-0")
            asyncio.run(store_payments(cluster, arguments.payments))
            start_time = time.monotonic()
            cluster.start()
            print(f"Restart of the node: {time.monotonic() - start_time:.0f} s", flush=True)
            time_console(cluster)
            start_time = time.monotonic()
        print(f"Stop: {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    main()
