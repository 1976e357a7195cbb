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

import typer

from benchmarks.upgrade.load import LoadHistory, create_tasks, run_load
from lattice_exchange.simulation.cluster import LocalCluster, processes, readiness
from lattice_exchange.simulation.cluster.state import ProcessRole, read_state
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from testing.clusters import get_balances

SELLER_ROW_COUNT = 20_000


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
        for batch in batches:  # An upgraded node is expected to pay for one mixture.
            batch["pilot_rho"] = round(batch["pilot_rho"] + batch.get("spent_mixture_rho", 0), 9)
        budgets[seller.id] = [
            round(batch["sketch_rho"] + batch["pilot_rho"], 12) for batch in batches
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


def upgrade_cluster(cluster: LocalCluster) -> None:
    """Restart the replicas one at a time, then all nodes, then all sellers."""
    replicas = cluster.state.list_processes("replica")
    for replica in replicas:
        cluster.stop_process(replica.id)
        cluster.start_process(replica.id)
        asyncio.run(readiness.wait_for_replicas(replicas))
    run_command(sys.executable, "exchange", "compile")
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
        budgets = read_evidence_budgets(cluster, release_python)
        total_cents = sum(get_balances(cluster).values())
        with run_load(cluster) as history:
            time.sleep(seconds)
            upgrade_cluster(cluster)
            time.sleep(seconds)
            end_time = time.monotonic()
        times = sorted([*history.quote_times, end_time])
        results = {
            "quote_count": len(history.quote_times),
            "longest_gap_seconds": round(max(end - start for start, end in pairwise(times)), 1),
            "errors": history.error_counts,
            "payments": count_outcomes(cluster, history),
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
        print(json.dumps(results | {"changes": changes}, indent=2))
        node = cluster.state.list_processes("exchange")[0]
        run_command(sys.executable, "ledger", "verify", "--config", node.config_file)
    finally:
        cluster.stop()
    if any(changes.values()):
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(measure_upgrade)
