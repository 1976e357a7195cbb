"""Upgrade a loaded cluster by docs/operating/upgrades.md, and check what it keeps."""

import asyncio
import json
import subprocess
import sys
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from benchmarks.upgrade.load import LoadHistory, create_tasks, run_load
from lattice_exchange.client import verify_receipt
from lattice_exchange.exchange.config import load_config
from lattice_exchange.protocol.api_payments import Payment
from lattice_exchange.simulation.cluster import LocalCluster, processes, readiness
from lattice_exchange.simulation.cluster.state import ProcessRole, read_state
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from testing.clusters import admit_new_buyer, create_buyer_task, get_balances

SELLER_ROW_COUNT = 20_000
# This seller withdraws its approval of pilots before the upgrade.
UNAPPROVING_SELLER_ID = "s0000"


def run_command(python: Path | str, *arguments: object) -> str:
    """Return the output of the `lattice` command of the release that `python` has."""
    command = [str(python), "-P", "-m", "lattice_exchange", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def read_evidence_budgets(cluster: LocalCluster, python: Path | str) -> dict[str, list[float]]:
    """Return each batch's rho left for sketches plus pilots. Releases divide it differently."""
    budgets = {}
    for seller in cluster.state.list_processes("seller"):
        output = run_command(python, "seller", "budget", "--json", "--config", seller.config_file)
        batches = json.loads(output)
        for batch in batches:  # A node that approves pilots is expected to pay for one mixture.
            rho = 0 if seller.id == UNAPPROVING_SELLER_ID else batch.get("spent_mixture_rho", 0)
            batch["pilot_rho"] += rho
        budgets[seller.id] = [
            round(batch["sketch_rho"] + batch["pilot_rho"], 9) for batch in batches
        ]
    return budgets


def has_outcome_audit(cluster: LocalCluster, seller_id: str) -> bool:
    """Return whether a purchase has caused an outcome audit, which spends pilot budget."""
    with cluster.create_seller_client(seller_id) as client:
        return any(report.kind == "outcome" for report in client.iterate_audits())


def restart_role(cluster: LocalCluster, role: ProcessRole) -> None:
    """Stop every process of `role`, and then start them on this version."""
    records = cluster.state.list_processes(role)
    processes.stop_processes(records)
    for record in records:
        cluster.start_process(record.id)


def initialize_nodes(cluster: LocalCluster, archive: Path) -> None:
    """Repeat `exchange init` for each node, with `archive`."""
    directory = cluster.state_directory
    store_file = directory / "replicas" / "client" / "store.toml"
    (directory / "nodes").symlink_to("exchanges")  # The name that `exchange init` uses.
    for node in cluster.state.list_processes("exchange"):
        config = load_config(Path(node.config_file))
        run_command(
            sys.executable,
            *("exchange", "init", node.id, "--directory", directory, "--archive", archive),
            *(
                "--host",
                config.advertised_host,
                "--store",
                store_file,
            ),
            *("--api-port", config.api_port, "--gateway-port", config.gateway_port),
        )


def upgrade_cluster(cluster: LocalCluster, release_python: Path, backup: Path) -> None:
    """Take `backup`, and restart the replicas one at a time, then all nodes, then all sellers."""
    config_file = Path(cluster.state.list_processes("exchange")[0].config_file)
    run_command(release_python, "ledger", "backup", "--config", config_file, "--output", backup)
    replicas = cluster.state.list_processes("replica")
    for replica in replicas:
        cluster.stop_process(replica.id)
        cluster.start_process(replica.id)
        asyncio.run(readiness.wait_for_replicas(replicas))
    initialize_nodes(cluster, cluster.state_directory / "archive")
    run_command(sys.executable, "exchange", "compile")
    processes.stop_processes(cluster.state.archivers)
    restart_role(cluster, "exchange")
    restart_role(cluster, "seller")
    readiness.wait_for_nodes(cluster.state)


def count_outcomes(cluster: LocalCluster, history: LoadHistory) -> Counter[str]:
    """Wait for the end of every acknowledged payment. A lost one raises `not_found`."""
    outcomes: Counter[str] = Counter()
    for acknowledged in history.payments:
        with cluster.create_client(acknowledged.buyer_id) as client:
            while (payment := client.get_payment(acknowledged, wait_seconds=10)).status == "held":
                pass
            if payment.status == "settled":
                outcomes[client.wait_for_delivery(payment).status] += 1
            else:
                outcomes[f"voided: {payment.void_reason}"] += 1
    return outcomes


def list_settled_payments(cluster: LocalCluster) -> list[Payment]:
    """Return the settled payments of all buyers, each with its receipt."""
    payments: list[Payment] = []
    for buyer_id in cluster.state.buyer_api_keys:
        with cluster.create_client(buyer_id) as client:
            payments += [item for item in client.iterate_payments() if item.status == "settled"]
    return payments


def count_valid_receipts(cluster: LocalCluster, payments: list[Payment], public_key: bytes) -> int:
    """Verify the saved and the current receipt of each payment, and raise if one is invalid."""
    with cluster.create_operator_client() as operator:
        key_ring = operator.get_key_ring()
        for payment in payments:
            saved, current = (
                verify_receipt(item.receipt, public_key, key_ring)
                for item in (payment, operator.get_payment(payment.payment_id))
            )
            if saved != current:
                raise RuntimeError(f"the receipt of {payment.payment_id} has changed")
    return len(payments)


def buy_from_each_seller(cluster: LocalCluster) -> Counter[str]:
    """Count the outcomes of a new buyer's purchase from each seller, validated on its rows."""
    outcomes: Counter[str] = Counter()
    with cluster.create_client(admit_new_buyer(cluster)) as client:
        for seller_id in cluster.market.list_seller_ids():
            with np.load(cluster.market.get_seller_path(seller_id)) as table:
                rows = table["features"][:1_000], table["labels"][:1_000]
            task = create_buyer_task(cluster, client, validation=rows)
            quote = client.request_quote(task, [seller_id])
            if quote.lines:
                outcomes[client.wait_for_delivery(client.settle_quote(quote)).status] += 1
            else:
                outcomes[f"{seller_id}: {quote.no_sale_reason or quote.omitted_counts}"] += 1
    return outcomes


def measure_upgrade(
    work_directory: Path,
    release_python: Annotated[Path, typer.Argument(help="Has the earlier release installed.")],
    sellers: int = 12,
    buyers: int = 4,
    seconds: Annotated[float, typer.Option(help="Of load before and after the upgrade.")] = 30.0,
) -> None:
    """Print the results as JSON, and fail if the upgrade changed stored state."""
    market, state = work_directory / "market", work_directory / "state"
    spec = MarketSpec(seller_count=sellers, buyer_count=buyers, max_seller_rows=SELLER_ROW_COUNT)
    generate_market(market, spec)
    cluster = LocalCluster(market, state)
    options = "--market", market, "--state", state, "--nodes", 2, "--workers", 2
    run_command(release_python, "cluster", "up", *options)
    try:
        cluster.state = read_state(state)
        config_file = cluster.state.get_process(UNAPPROVING_SELLER_ID).config_file
        approval = "approve", "--purpose", "training", "--config", config_file
        run_command(release_python, "seller", *approval)
        budgets = read_evidence_budgets(cluster, release_python)
        total_cents = sum(get_balances(cluster).values())
        with run_load(cluster) as history:
            time.sleep(seconds)
            with cluster.create_operator_client() as operator:
                public_key, old_payments = operator.get_public_key(), list_settled_payments(cluster)
            upgrade_cluster(cluster, release_python, backup := work_directory / "old.backup")
            time.sleep(seconds)
            end_time = time.monotonic()
        times = sorted([*history.quote_times, end_time])
        results = {
            "quote_count": len(history.quote_times),
            "longest_gap_seconds": round(max(end - start for start, end in pairwise(times)), 1),
            "errors": history.error_counts,
            "payments": count_outcomes(cluster, history),
            "valid_old_receipt_count": count_valid_receipts(cluster, old_payments, public_key),
        }
        budgets = {k: old for k, old in budgets.items() if not has_outcome_audit(cluster, k)}
        results["compared_budget_count"] = len(budgets)
        new_budgets = read_evidence_budgets(cluster, sys.executable)
        changes = {
            "total_cents": sum(get_balances(cluster).values()) - total_cents,
            "budgets": {
                k: (old, new_budgets[k]) for k, old in budgets.items() if old != new_budgets[k]
            },
            "task_ids": [
                k for k, old in history.task_ids.items() if old != create_tasks(cluster, k)
            ],
        }
        results["later_purchases"] = buy_from_each_seller(cluster)
        print(json.dumps(results | {"changes": changes}, indent=2))
        node = cluster.state.list_processes("exchange")[0]
        run_command(sys.executable, "ledger", "verify", "--config", node.config_file)
        run_command(sys.executable, "ledger", "verify-backup", backup)
    finally:
        cluster.stop()
    if any(changes.values()):
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(measure_upgrade)
