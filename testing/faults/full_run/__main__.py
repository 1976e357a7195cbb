"""Records and checks one full run. It needs root, nftables and about four cores."""

import asyncio
import json
import os
import random
import shutil
import sys
import time
from contextlib import aclosing, closing
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from lattice_exchange.simulation.cluster import LocalCluster, processes, readiness
from testing.archives import pause_archivers
from testing.cli import run_lattice
from testing.faults.checker import check_history
from testing.faults.checker.quotes import check_equal_offers
from testing.faults.full_run import gateway_traffic, market
from testing.faults.full_run.partitions import PartitionInjector, install_connection_marks
from testing.faults.full_run.planted_records import PlantedRecords
from testing.faults.full_run.traffic import FeatureTraffic
from testing.faults.history import (
    HISTORY_FILE_NAME,
    RESTORE_KIND,
    FaultRecord,
    read_clock,
    read_history,
)
from testing.faults.injector import Injector
from testing.faults.local_run import LOCAL_WORKLOAD, inject_faults, list_local_kinds
from testing.faults.report import print_violations, summarize_history
from testing.faults.schedule import (
    NODE_AND_SELLER_FAULTS,
    OBJECT_FAULTS,
    REPLICA_FAULTS,
    SITE_FAULTS,
    iterate_faults,
)
from testing.faults.workload import Workload

NAMESPACE_VARIABLE = "FAULTS_HAS_NAMESPACE"
FIRST_HISTORY_FILE_NAME = f"before-restore-{HISTORY_FILE_NAME}"
CRASH_TIMEOUT_SECONDS = 5.0
OVERLOAD_CALLER_COUNT, OVERLOAD_SECONDS = 600, 25.0
RESTORE_LOAD_SECONDS = 15.0
WORKLOAD = replace(LOCAL_WORKLOAD, purchase_rate=1.5, read_rate=6.0, transfer_rate=1.5)
WORKLOAD = replace(WORKLOAD, reissue_interval_seconds=10.0, removal_interval_seconds=30.0)
WORKLOAD = replace(WORKLOAD, pause_interval_seconds=30.0, admission_rate=0.1, job_rate=0.2)
STORE_KINDS = [
    *list_local_kinds(REPLICA_FAULTS | OBJECT_FAULTS),
    *("isolated_leader", "leader_cut_from_nodes", "leader_cut_from_follower", "no_majority_long"),
    *("node_cut_from_leader", "isolated_node_and_empty_disk"),
]
NODE_KINDS = [
    *(x for x in list_local_kinds(NODE_AND_SELLER_FAULTS) if not x.endswith("_seller")),
    *("isolated_node", "node_cut_from_replicas", "node_cut_from_nodes", "node_cut_from_client"),
]
SELLER_KINDS = ["isolated_seller", "kill_seller", "pause_seller", "old_disk_seller"]
MEAN_GAP_SECONDS = 20.0


def run_faults(
    directory: Annotated[Path, typer.Argument(resolve_path=True)],
    seconds: Annotated[float, typer.Option(help="Of overlapping faults.")] = 300.0,
    seed: int = 0,
) -> None:
    """Print the figures and violations of a new run. The exit status is 1 if there is one."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-m", __package__, *sys.argv[1:]])
    cluster = market.create_cluster(directory, seed)
    install_connection_marks(cluster.options.commands)
    with cluster:
        planted = PlantedRecords(cluster)
        planted.add_stored_records()
        planted.upload_control_records()
        asyncio.run(record_histories(cluster, planted, seconds, seed))
        run_lattice("ledger", "verify", *_get_config_option(cluster, "exchange-0"))
        planted.add_stored_records()
        searches, violations = planted.check_sources()
    history = read_history(cluster.state_directory / HISTORY_FILE_NAME)
    frames = gateway_traffic.iterate_frames(cluster.state_directory)
    replies = list(gateway_traffic.iterate_replies(frames))
    figures = {"searches": searches, "releases": gateway_traffic.count_releases(replies)}
    print(json.dumps(summarize_history(history) | figures, indent=1))
    violations += gateway_traffic.check_releases(replies, history)
    violations += check_history(read_history(cluster.state_directory / FIRST_HISTORY_FILE_NAME))
    violations += [*check_history(history), *check_equal_offers(history)]
    raise typer.Exit(print_violations(violations))


async def record_histories(
    cluster: LocalCluster, planted: PlantedRecords, seconds: float, seed: int
) -> None:
    """Record the faults and read everything. Then lose all disks, restore, and read it again."""
    records: list[FaultRecord] = []
    injector = PartitionInjector(cluster, records.append, CRASH_TIMEOUT_SECONDS)
    history_file = cluster.state_directory / HISTORY_FILE_NAME
    workload = Workload(cluster, replace(WORKLOAD, seed=seed), history_file)

    async def read_final_state() -> None:
        await workload.read_history(records)
        await traffic.read_final_state()
        await asyncio.sleep(0)  # The recorder writes a result in the next iteration of the loop.
        workload.context.writer.write_state(workload.context.history)

    async with aclosing(workload):
        with closing(FeatureTraffic(workload.context)) as traffic:
            await asyncio.gather(workload.prepare_market(), traffic.prepare_market())
            await asyncio.to_thread(injector.save_disks)
            async with workload.generate_load(workload.list_loops() + traffic.list_loops()):
                await inject_overlapping_faults(injector, read_clock() + seconds, seed)
                sites = iterate_faults(list(SITE_FAULTS), seed)
                await inject_faults(cluster, injector, [next(sites)], records)
                await asyncio.gather(
                    traffic.overload_nodes(OVERLOAD_CALLER_COUNT, OVERLOAD_SECONDS),
                    inject_faults(cluster, injector, [next(sites)], records),
                )
            await read_final_state()
            shutil.copy(history_file, history_file.with_name(FIRST_HISTORY_FILE_NAME))
            planted.save_traces()
            async with workload.generate_load(traffic.list_purchase_loops()):
                await asyncio.sleep(RESTORE_LOAD_SECONDS)
                records.append(await asyncio.to_thread(restore_archive, cluster))
                await asyncio.sleep(2 * RESTORE_LOAD_SECONDS)
            await read_final_state()


async def inject_overlapping_faults(injector: Injector, deadline: float, seed: int) -> None:
    """Run one sequence of faults each for the store, the nodes and the sellers."""

    async def inject_sequence(kinds: list[str]) -> None:
        generator = random.Random(f"{seed} {kinds}")
        for fault in iterate_faults(kinds, seed):
            await asyncio.sleep(generator.uniform(0.5, 1.5) * MEAN_GAP_SECONDS)
            while kinds is STORE_KINDS and await injector.find_healthy_leader() is None:  # noqa: ASYNC110
                await asyncio.sleep(1.0)
            if read_clock() > deadline:
                return
            await injector.inject_fault(fault)

    await asyncio.gather(*map(inject_sequence, (STORE_KINDS, NODE_KINDS, SELLER_KINDS)))


def restore_archive(cluster: LocalCluster) -> FaultRecord:
    """Delete every replica's and node's disk, and follow docs/operating/recovery.md."""
    replicas, nodes = map(cluster.state.list_processes, ("replica", "exchange"))
    start = read_clock()
    # The store outlives the archiver, so that it commits writes which the archive never gets.
    pause_archivers(cluster)
    time.sleep(2.0)
    processes.kill_processes(replicas + nodes)
    for record in replicas + nodes:
        shutil.rmtree(record.data_directory)
    for record in replicas:
        cluster.start_process(record.id)
    run_lattice("replica", "init", *_get_config_option(cluster, "replica-0"))
    run_lattice("ledger", "restore", *_get_config_option(cluster, "exchange-0"))
    end = read_clock()
    for record in nodes:
        cluster.start_process(record.id)
    readiness.wait_for_nodes(cluster.state)
    return FaultRecord(fault_id=RESTORE_KIND, kind=RESTORE_KIND, target="", start=start, end=end)


def _get_config_option(cluster: LocalCluster, process_id: str) -> tuple[str, str]:
    return "--config", cluster.state.get_process(process_id).config_file


if __name__ == "__main__":
    typer.run(run_faults)
