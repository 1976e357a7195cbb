"""Runs under release 0.5.0: fills a market in the directory `sys.argv[1]`, and stops it.

Each task's rows go to a buyer store, or to the nodes' disks if the store's budget is empty.
"""

import json
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange import Client
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster

directory, task_count = Path(sys.argv[1]), int(sys.argv[2])
settings = {"buyer_stores": {"east": {"kind": "sqlite", "path": str(directory / "east.sqlite3")}}}
options = ClusterOptions(node_count=2, replica_count=3, worker_count=1)
cluster, tasks = LocalCluster(directory / "market", directory / "state", options), []


def restart_nodes(**changes) -> None:
    for node in cluster.state.list_processes("exchange"):
        cluster.stop_process(node.id)
        table = msgspec.toml.decode(Path(node.config_file).read_bytes())
        Path(node.config_file).write_bytes(msgspec.toml.encode(table | changes))
    cluster.start()


def create_tasks(api_key: str) -> None:
    with Client(cluster.state.api_urls, api_key=api_key, ca_file=cluster.state.ca_file) as client:
        for index in range(task_count):
            with np.load(directory / f"rows-{len(tasks)}.npz") as rows:
                train = rows["features"], rows["labels"]
            validation = cluster.market.get_buyer_path("b0000", "validation")
            task = client.create_task(train=train, validation=validation)
            payment_id = None
            if index == 0:
                payment = client.settle_quote(client.request_quote(task, ["s0000"]))
                payment_id = client.wait_for_delivery(payment).payment_id
            tasks.append({"api_key": api_key, "task_id": task.task_id, "payment_id": payment_id})


with cluster:
    create_tasks(cluster.state.buyer_api_keys["b0000"])
    restart_nodes(**settings)
    with cluster.create_operator_client() as operator:
        late_key = operator.admit_party("late", "buyer").api_key
        operator.record_deposit("late", 10**9, idempotency_key="first")
    create_tasks(late_key)
    restart_nodes(store_upload_bytes_per_second=0)
    create_tasks(late_key)
    config_file = cluster.state.get_process("exchange-0").config_file
    backup = ["ledger", "backup", "--config", config_file, "--output", directory / "old-backup"]
    subprocess.run([sys.executable, "-P", "-m", "lattice_exchange", *backup], check=True)
(directory / "tasks.json").write_text(json.dumps(tasks))
