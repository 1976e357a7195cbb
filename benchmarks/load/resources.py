"""CPU time and memory of a cluster's local processes, by role."""

from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field

import psutil

from lattice_exchange.simulation.cluster import ClusterState, processes

_MIB = 2**20


@dataclass
class ResourceUsage:
    """Totals by role. CPU time includes exited children, and memory is proportional set size."""

    cpu_seconds: Counter[str] = field(default_factory=Counter)
    memory_mib: Counter[str] = field(default_factory=Counter)
    seller_memory_mib: list[float] = field(default_factory=list)


def measure_resources(state: ClusterState) -> ResourceUsage:
    """Read the counters of every live process, and of the driver."""
    usage = ResourceUsage()
    leader_pids = {record.pid for record in state.processes}
    for role in ("exchange", "replica", "seller"):
        for process in processes.list_live_processes(state.list_processes(role)):
            is_leader = process.pid in leader_pids
            name = "worker" if role == "exchange" and not is_leader else role
            with suppress(psutil.Error):
                memory_mib = process.memory_full_info().pss / _MIB
                usage.cpu_seconds[name] += sum(process.cpu_times()[:4])
                usage.memory_mib[name] += memory_mib
                if role == "seller" and is_leader:
                    usage.seller_memory_mib.append(memory_mib)
    usage.cpu_seconds["driver"] = sum(psutil.Process().cpu_times()[:4])
    return usage
