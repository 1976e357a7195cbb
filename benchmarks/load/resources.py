"""CPU time, memory and disk of a cluster's local processes, by role."""

import ssl
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from lattice_exchange.simulation.cluster import ClusterState, processes

NODE_METRICS = {
    "lattice_worker_job_seconds_sum": "job",
    "lattice_worker_queue_seconds_sum": "queue",
    "lattice_quote_stage_seconds_sum": "stage",
    "lattice_settlement_stage_seconds_sum": "settlement",
}

_MIB = 2**20
_CHILD_NAMES = {"exchange": "worker", "replica": "replica", "seller": "seller_worker"}


@dataclass
class ResourceUsage:
    """Totals by role. CPU time includes exited children, and memory is proportional set size.

    Attributes:
        node_seconds: Elapsed time by node, value of `NODE_METRICS`, and function or stage.
        store_mib: The files of the embedded store; 0 with replicas.
    """

    cpu_seconds: Counter[str] = field(default_factory=Counter)
    memory_mib: Counter[str] = field(default_factory=Counter)
    seller_memory_mib: list[float] = field(default_factory=list)
    node_seconds: Counter[tuple[str, str, str]] = field(default_factory=Counter)
    store_mib: float = 0.0


def measure_resources(state: ClusterState, state_directory: Path) -> ResourceUsage:
    """Read the counters of every live process and of the driver."""
    usage = measure_host(state, state_directory)
    # With several hosts, each driver measures only its own.
    if len(state.list_processes("exchange")) == len(state.api_urls):
        for api_url in state.api_urls:
            for family in text_string_to_metric_families(fetch_metrics(state, api_url)):
                for sample in family.samples:
                    if kind := NODE_METRICS.get(sample.name):
                        usage.node_seconds[api_url, kind, *sample.labels.values()] = sample.value
    return usage


def fetch_metrics(state: ClusterState, api_url: str) -> str:
    """Return one node's Prometheus metrics, or an empty string if it is down."""
    try:
        response = httpx.get(
            f"{api_url}/metrics",
            headers={"Authorization": f"Bearer {state.operator_api_key}"},
            verify=ssl.create_default_context(cafile=state.ca_file),
            trust_env=False,
        )
        return response.raise_for_status().text
    except httpx.HTTPError:
        return ""


def measure_host(state: ClusterState, state_directory: Path) -> ResourceUsage:
    """Return the figures that the operating system reports."""
    usage = ResourceUsage()
    usage.store_mib = sum(path.stat().st_size for path in state_directory.glob("store/*")) / _MIB
    leader_pids = {record.pid for record in state.processes}
    for role in _CHILD_NAMES:
        for process in processes.list_live_processes(state.list_processes(role)):
            is_leader = process.pid in leader_pids
            name = role if is_leader else _CHILD_NAMES[role]
            with suppress(psutil.Error):
                memory_mib = process.memory_full_info().pss / _MIB
                times = process.cpu_times()
                usage.cpu_seconds[name] += sum(times[:2])
                usage.cpu_seconds[_CHILD_NAMES[role]] += sum(times[2:4])
                usage.memory_mib[name] += memory_mib
                if role == "seller" and is_leader:
                    usage.seller_memory_mib.append(memory_mib)
    for process in (psutil.Process(), *psutil.Process().children()):
        if process.pid not in leader_pids:
            with suppress(psutil.Error):
                usage.cpu_seconds["driver"] += sum(process.cpu_times()[:4])
    return usage


def read_peak_rss_bytes(process: psutil.Process) -> int:
    """Return the high-water mark of the resident set, which Linux records."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    return sum(int(line.split()[1]) << 10 for line in status.splitlines() if "VmHWM" in line)
