"""One purchase on a local market: a rejected seller, a quote, a payment and a failed audit."""

import tempfile
import time
from pathlib import Path

from lattice_exchange.client import Client, Quote
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.protocol.api_operator import Quota
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.protocol.text.formatting import format_cents
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster
from lattice_exchange.simulation.dishonest_seller import build_command
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from lattice_exchange.simulation.ground_truth import measure_true_gain
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.simulation.tampering import change_committed_record

MARKET_SPEC = MarketSpec(
    seller_count=12,
    seller_row_counts=(300_000,) * 4,
    min_seller_rows=20_000,
    max_seller_rows=40_000,
    buyer_count=1,
)
BUYER_ID = "b0000"
DISHONEST_SELLER_ID = "s0011"
MAX_SELLER_COUNT = 2
BUDGET_CENTS = 500_000

_START_TIME = time.monotonic()


def run_demo(directory: Path) -> None:
    """Run every step, with the market and the cluster's state in `directory`."""
    _print_step(f"Generating {MARKET_SPEC.seller_count} sellers, four with 300,000 rows")
    generate_market(directory / "market", MARKET_SPEC)
    options = ClusterOptions(
        replica_count=1,
        tasks_per_day=Quota().tasks_per_day,
        commands={DISHONEST_SELLER_ID: build_command("inflated-count")},
    )

    _print_step(f"Enrolling: commitments, proofs, pilots. {DISHONEST_SELLER_ID} inflates its size")
    with (
        LocalCluster(directory / "market", directory / "state", options) as cluster,
        cluster.create_client(BUYER_ID) as client,
    ):
        _print_sellers(cluster)

        _print_step(f"Searching for the best {MAX_SELLER_COUNT} sellers for {BUYER_ID}")
        task = client.create_task(
            train=cluster.market.get_buyer_path(BUYER_ID, "train"),
            validation=cluster.market.get_buyer_path(BUYER_ID, "validation"),
            model=ModelSpec(kind="logistic_regression"),
        )
        quote = client.request_quote(
            task, max_seller_count=MAX_SELLER_COUNT, budget_cents=BUDGET_CENTS
        )
        print(quote)

        _print_step("Pooled training on those sellers' full data, which only a simulation can do")
        true_gain = _measure_true_gain(cluster.market, task, quote)
        print(f"True gain {true_gain:+.1f} points; predicted {quote.predicted_gain:+.1f}")

        _print_step("Paying: escrow, possession audits, payout and delivery")
        _settle_quote(client, quote)
        _show_failed_audit(cluster, client, task, quote.lines[0].seller_id)
    _print_step("Stopped every process")


def _print_sellers(cluster: LocalCluster) -> None:
    with cluster.create_operator_client() as operator:
        sellers = operator.get_cluster_status().sellers
    for seller in sellers:
        detail = f"{seller.row_count:>7,} audited rows, {seller.completed_pilot_count} pilots"
        print(f"{seller.seller_id}  {seller.state:<8}  {seller.reason or detail}")


def _measure_true_gain(market: MarketDirectory, task: Task, quote: Quote) -> float:
    paths = [
        market.get_buyer_path(BUYER_ID, "train"),
        market.get_buyer_path(BUYER_ID, "validation"),
        *(market.get_seller_path(line.seller_id) for line in quote.lines),
    ]
    train, validation, *sellers = ((t.features, t.labels) for t in map(read_table, paths))
    return measure_true_gain(train, validation, sellers, task.model).get_gain(task.metric)


def _settle_quote(client: Client, quote: Quote) -> None:
    print(f"Balance before: {format_cents(client.get_account().available_cents)}")
    payment = client.settle_quote(quote)
    reason = f" ({payment.void_reason})" if payment.void_reason else ""
    print(f"Payment of {format_cents(payment.amount_cents)}: {payment.status}{reason}")
    if payment.status == "settled":
        delivery = client.wait_for_delivery(payment)
        print(
            f"Delivered a model that scores {delivery.realized_score}%, quoted at "
            f"{quote.delivered_score}%; "
            f"refunded {format_cents(delivery.refunded_cents)}"
        )
    print(f"Balance after:  {format_cents(client.get_account().available_cents)}")


def _show_failed_audit(cluster: LocalCluster, client: Client, task: Task, seller_id: str) -> None:
    _print_step(f"Paying {seller_id} again, after it changed one bit of one committed record")
    quote = client.request_quote(task, [seller_id])
    change_committed_record(Path(cluster.state.get_process(seller_id).data_directory))
    _settle_quote(client, quote)
    with cluster.create_seller_client(seller_id) as seller:
        print(f"{seller_id} is now {seller.get_status().state}")


def _print_step(description: str) -> None:
    print(f"\n[{time.monotonic() - _START_TIME:3.0f} s] {description}", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="lattice-demo-") as temporary_directory:
        run_demo(Path(temporary_directory))
