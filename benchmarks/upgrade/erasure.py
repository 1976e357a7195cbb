"""Upgrade a market of 0.5.0, erase its plaintext by docs/operating/upgrades.md, and search disks.

The market has tasks in its replicas, in a buyer store and on nodes' disks. Its migration is killed
twice. Every task has a planted row, whose bytes are searched in every file after each stage.
"""

import asyncio
import json
import shutil
import subprocess
import sys
import time
import zlib
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from benchmarks.upgrade.__main__ import run_command
from lattice_exchange import Client
from lattice_exchange.simulation.cluster import LocalCluster, readiness
from lattice_exchange.simulation.cluster.state import read_state
from lattice_exchange.simulation.generation import MarketSpec, generate_market
from testing.waiting import wait_until

# The three places of rows: the replicas, a buyer store and the nodes' disks.
LOCATION_COUNT = 3
ROW_COUNT = 20_000
PATTERN_BYTES = 24


def write_rows(directory: Path, cluster: LocalCluster, task_count: int) -> list[bytes]:
    """Write each task's training set, and return the first bytes of its planted row."""
    random, patterns = np.random.default_rng(0), []
    with np.load(cluster.market.get_buyer_path("b0000", "train")) as table:
        features, labels = table["features"].astype(np.float32), table["labels"]
    for index in range(task_count):
        sample = random.integers(len(labels), size=ROW_COUNT)
        noise = random.normal(scale=0.1, size=(ROW_COUNT, features.shape[1]))
        rows = (features[sample] + noise).astype(np.float32)
        np.savez(directory / f"rows-{index}.npz", features=rows, labels=labels[sample])
        patterns.append(rows[100].tobytes()[:PATTERN_BYTES])
    return patterns


def search_disks(directory: Path, patterns: list[bytes]) -> dict[str, int]:
    """Return the number of planted rows under each directory. An archive's pages are compressed."""
    found: dict[str, set[bytes]] = {}
    for path in directory.rglob("*"):
        if path.is_file() and not path.name.startswith("rows-"):
            with suppress(FileNotFoundError):
                content = path.read_bytes()
                with suppress(zlib.error):
                    content = zlib.decompress(content)
                name = "/".join(path.relative_to(directory).parts[:5]).split("/objects/")[0]
                found.setdefault(name, set()).update(x for x in patterns if x in content)
    return {name: len(rows) for name, rows in sorted(found.items()) if rows}


def kill_migration(cluster: LocalCluster, converted_count: int) -> None:
    """Start one node, and kill it once it has converted `converted_count` more tasks."""
    log_file = Path(cluster.state.get_process("exchange-0").log_file)
    expected_count = log_file.read_text().count("task_converted") + converted_count
    cluster.start_process("exchange-0")
    wait_until(lambda: log_file.read_text().count("task_converted") >= expected_count, "progress")
    cluster.kill_process("exchange-0")


def change_settings(cluster: LocalCluster, **changes: object) -> None:
    for node in cluster.state.list_processes("exchange"):
        table = msgspec.toml.decode(Path(node.config_file).read_bytes()) | changes
        Path(node.config_file).write_bytes(msgspec.toml.encode(table))


def rebuild_replicas(cluster: LocalCluster) -> None:
    replicas = cluster.state.list_processes("replica")
    for replica in replicas:
        cluster.stop_process(replica.id)
        for path in Path(replica.data_directory).glob("db*"):
            shutil.rmtree(path)
        cluster.start_process(replica.id)
        asyncio.run(readiness.wait_for_replicas(replicas))


def check_erasure(
    directory: Path,
    release_python: Annotated[Path, typer.Argument(help="Has release 0.5.0 installed.")],
    tasks_per_location: int = 3,
) -> None:
    """Print one line of JSON for each stage, and fail if a planted row or a key remains."""
    spec = MarketSpec(seller_count=2, buyer_count=1, max_seller_rows=20_000)
    generate_market(directory / "market", spec)
    cluster = LocalCluster(directory / "market", directory / "state")
    patterns = write_rows(directory, cluster, LOCATION_COUNT * tasks_per_location)
    script = Path(__file__).with_name("earlier_market.py")
    subprocess.run([release_python, "-P", script, directory, str(tasks_per_location)], check=True)
    tasks, start_time = json.loads((directory / "tasks.json").read_text()), time.monotonic()
    cluster.state = read_state(cluster.state_directory)
    config = "--config", cluster.state.get_process("exchange-0").config_file

    def report_stage(stage: str, **results: object) -> dict[str, int]:
        found, seconds = search_disks(directory, patterns), round(time.monotonic() - start_time)
        print(
            json.dumps({"stage": stage, "seconds": seconds, **results, "found": found}), flush=True
        )
        return found

    def connect_buyer(task: dict) -> Client:
        return Client(
            cluster.state.api_urls, api_key=task["api_key"], ca_file=cluster.state.ca_file
        )

    def use_tasks() -> Counter[str]:
        outcomes: Counter[str] = Counter()
        for task in tasks:
            with connect_buyer(task) as client:
                outcomes[client.request_quote(task["task_id"], ["s0001"]).status] += 1
                if task["payment_id"]:
                    outcomes[client.wait_for_delivery(task["payment_id"]).status] += 1
        return outcomes

    def delete_task(task: dict) -> list[str]:
        with connect_buyer(task) as client:
            return list(client.delete_task(task["task_id"]).remaining_copies)

    report_stage("release 0.5.0")
    (scratch_file := directory / "scratch.toml").write_text('kind = "sqlite"\npath = "scratch.db"')
    run_command(
        sys.executable, "ledger", "restore", directory / "old-backup", "--config", scratch_file
    )
    for path in directory.glob("scratch.db*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    change_settings(cluster, archive=str(directory / "new-archive"))
    try:
        for replica in cluster.state.list_processes("replica"):
            cluster.start_process(replica.id)
        for _ in range(2):
            kill_migration(cluster, converted_count=1)
        cluster.start()
        report_stage("migrated", outcomes=use_tasks(), remaining_copies=delete_task(tasks.pop()))
        backup = "ledger", "backup", *config, "--output", directory / "new-backup"
        run_command(sys.executable, *backup)
        run_command(sys.executable, "ledger", "verify", *config)
        for path in (directory / "old-backup", cluster.state_directory / "archive"):
            shutil.rmtree(path)
        for path in directory.glob("east.sqlite3*"):
            path.unlink()
        rebuild_replicas(cluster)
        run_command(sys.executable, "exchange", "confirm-rebuild", *config)
        report_stage("rebuilt", outcomes=use_tasks())
        remaining_copies = [name for task in tasks for name in delete_task(task)]
        run_command(sys.executable, *backup)
        time.sleep(60)
        key_count = len(list(directory.rglob("live/keys/*")))
        found = report_stage("deleted", remaining_copies=remaining_copies, key_count=key_count)
        run_command(sys.executable, "ledger", "verify", *config)
    finally:
        cluster.stop()
    if found or remaining_copies or key_count:
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(check_erasure)
