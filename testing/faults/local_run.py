"""A fault run with every process on this machine."""

import asyncio
import os
from collections.abc import Iterable, Mapping, Sequence
from contextlib import aclosing
from pathlib import Path

from lattice_exchange.simulation import dishonest_seller
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster, readiness
from lattice_exchange.simulation.market_directory import MarketDirectory
from testing.faults.history import HISTORY_FILE_NAME, FaultRecord, History
from testing.faults.injector import Injector
from testing.faults.planted_bugs import BUGS
from testing.faults.roles import assign_roles
from testing.faults.schedule import HOST_ACTIONS, Fault, Step
from testing.faults.workload import LOGISTIC_MODEL, Workload, WorkloadOptions

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
# These only end a run that hangs.
RECOVERY_TIMEOUT_SECONDS = 300.0
HANG_TIMEOUT_SECONDS = 1_800.0
GAP_SECONDS = 1.0
# Rates that a few cores sustain, although they also run the replicas.
LOCAL_WORKLOAD = WorkloadOptions(
    purchase_rate=4.0,
    quote_rate=2.0,
    read_rate=20.0,
    transfer_rate=8.0,
    reissue_interval_seconds=2.0,
    suspension_interval_seconds=2.0,
    job_rate=0.5,
    download_share=1.0,
    pause_interval_seconds=4.0,
    removal_interval_seconds=6.0,
    models=(LOGISTIC_MODEL,),
)


def list_local_kinds(steps_by_kind: Mapping[str, Sequence[Step]]) -> list[str]:
    """Return the kinds of fault that need no machine of their own."""
    return [
        kind
        for kind, steps in steps_by_kind.items()
        if not any(step.action in HOST_ACTIONS for step in steps)
    ]


def build_cluster_options(
    market: MarketDirectory,
    node_count: int,
    bugs: Sequence[str] = (),
    clock_offsets_seconds: Sequence[int] = (),
    **options,
) -> ClusterOptions:
    """Return options for nodes that can crash on demand, a cheating seller, and `bugs`.

    Args:
        clock_offsets_seconds: The error of each node's wall clock, by node index. It needs three
            replicas, because the embedded store runs on the nodes' own clock.
    """
    commands = {
        f"exchange-{index}": ["-m", "testing.faults.crashing_node"] for index in range(node_count)
    }
    for index, offset_seconds in enumerate(clock_offsets_seconds):
        commands[f"exchange-{index}"] = ["-m", "testing.faults.skewed_node", str(offset_seconds)]
    for seller_id in assign_roles(market).cheating_seller_ids:
        commands[seller_id] = dishonest_seller.build_command("swapped-table")
    if bugs:
        [role] = {BUGS[bug][0] for bug in bugs}
        for index in range(max(node_count, 3)):
            commands[f"{role}-{index}"] = ["-m", "testing.faults.planted_bugs", *bugs]
    python_path = os.pathsep.join(filter(None, [str(REPOSITORY_ROOT), os.getenv("PYTHONPATH")]))
    return ClusterOptions(
        node_count=node_count,
        deposit_cents=0,
        commands=commands,
        environment={"PYTHONPATH": python_path},
        **options,
    )


async def record_history(
    cluster: LocalCluster, options: WorkloadOptions, faults: Iterable[Fault], min_seconds: float = 0
) -> History:
    """Inject `faults` one after another under load that lasts at least `min_seconds`."""
    records: list[FaultRecord] = []
    injector = Injector(cluster, records.append, RECOVERY_TIMEOUT_SECONDS)
    workload = Workload(cluster, options, cluster.state_directory / HISTORY_FILE_NAME)
    async with asyncio.timeout(HANG_TIMEOUT_SECONDS), aclosing(workload):
        await workload.prepare_market()
        await asyncio.to_thread(injector.save_disks)
        async with workload.generate_load(), asyncio.TaskGroup() as group:
            group.create_task(asyncio.sleep(min_seconds))
            await inject_faults(cluster, injector, faults, records)
        return await workload.read_history(records)


async def inject_faults(
    cluster: LocalCluster, injector: Injector, faults: Iterable[Fault], records: list[FaultRecord]
) -> None:
    """Inject each of `faults` into a healthy cluster, until `injector` adds it to `records`."""
    for fault in faults:
        while all(record.fault_id != fault.fault_id for record in records):
            await _wait_until_healthy(cluster, injector)
            await injector.inject_fault(fault)
    await _wait_until_healthy(cluster, injector)


async def _wait_until_healthy(cluster: LocalCluster, injector: Injector) -> None:
    async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
        await asyncio.to_thread(readiness.wait_for_nodes, cluster.state)
        await asyncio.sleep(GAP_SECONDS)
        has_replicas = cluster.state.replica_count > 1
        while has_replicas and await injector.find_healthy_leader() is None:  # noqa: ASYNC110
            await asyncio.sleep(GAP_SECONDS)
