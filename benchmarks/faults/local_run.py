"""A fault run with every process on this machine."""

import asyncio
import os
from collections.abc import Iterable
from contextlib import aclosing
from pathlib import Path

from benchmarks.faults.history import FaultRecord, History
from benchmarks.faults.injector import Injector
from benchmarks.faults.planted_bugs import BUGS
from benchmarks.faults.schedule import Fault
from benchmarks.faults.workload import MAX_REISSUING_SELLER_COUNT, Workload, WorkloadOptions
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster, readiness

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
# These only end a run that hangs.
RECOVERY_TIMEOUT_SECONDS = 300.0
HANG_TIMEOUT_SECONDS = 1_800.0
GAP_SECONDS = 1.0


def build_cluster_options(node_count: int, bug: str | None = None, **options) -> ClusterOptions:
    """Return options for nodes that can crash on demand, with `bug` planted if it is given."""
    commands = {
        f"exchange-{index}": ["-m", "benchmarks.faults.crashing_node"]
        for index in range(node_count)
    }
    if bug is not None:
        role = BUGS[bug][0]
        for index in range(max(node_count, 3)):
            commands[f"{role}-{index}"] = ["-m", "benchmarks.faults.planted_bugs", bug]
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
    seller_ids = sorted(cluster.state.seller_api_keys)[MAX_REISSUING_SELLER_COUNT:-1]
    injector = Injector(cluster, seller_ids, records.append, RECOVERY_TIMEOUT_SECONDS)
    workload = Workload(cluster, options)
    async with asyncio.timeout(HANG_TIMEOUT_SECONDS), aclosing(workload):
        await workload.prepare()
        await asyncio.to_thread(injector.save_disks)
        async with workload.generate_load(), asyncio.TaskGroup() as group:
            group.create_task(asyncio.sleep(min_seconds))
            for fault in faults:
                while all(record.fault_id != fault.fault_id for record in records):
                    await _wait_until_healthy(cluster, injector)
                    await injector.inject_fault(fault)
            await _wait_until_healthy(cluster, injector)
        history = await workload.finish(RECOVERY_TIMEOUT_SECONDS)
    history.faults = records
    return history


async def _wait_until_healthy(cluster: LocalCluster, injector: Injector) -> None:
    async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
        await asyncio.to_thread(readiness.wait_for_nodes, cluster.state)
        await asyncio.sleep(GAP_SECONDS)
        has_replicas = cluster.state.replica_count > 1
        while has_replicas and await injector.find_healthy_leader() is None:  # noqa: ASYNC110
            await asyncio.sleep(GAP_SECONDS)
