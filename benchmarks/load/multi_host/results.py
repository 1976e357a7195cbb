"""What each host measures in a period, and the summary of all hosts."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.load.multi_host.deployment import open_main_store
from benchmarks.load.multi_host.layout import Host, NodeAddress
from benchmarks.load.resources import fetch_metrics
from benchmarks.load.runner.driver import Observations
from benchmarks.load.runner.report import summarize_latencies
from lattice_exchange.simulation.cluster import ClusterState, processes


class HostResult(msgspec.Struct):
    """One period on one host.

    Attributes:
        usage: Busy cores, or megabytes a second, by name.
        latency_counts: By label, the number of calls that took each whole number of milliseconds.
    """

    period_index: int
    duration_seconds: float
    start_delay_seconds: float
    usage: dict[str, float] = {}
    event_seconds: dict[str, float] = {}
    counts: dict[str, int] = {}
    misses: dict[str, int] = {}
    violations: dict[str, int] = {}
    latency_counts: dict[str, dict[int, int]] = {}

    def add_observations(self, observations: Observations) -> None:
        """Include what this host's drivers saw."""
        self.counts, self.misses = observations.counts, observations.misses
        self.latency_counts = {
            label: Counter(round(1e3 * seconds) for seconds in values)
            for label, values in observations.latencies.items()
        }

    def write_file(self, path: Path) -> None:
        """Save the result for `summarize_results`."""
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(self))


def read_metrics(state: ClusterState, node: NodeAddress, name: str) -> dict[str, float]:
    """Return the samples of one metric by their labels. A node that is down has none."""
    text = fetch_metrics(state, f"https://{node.host}:{node.api_port}")
    samples = (x for family in text_string_to_metric_families(text) for x in family.samples)
    return {" ".join(x.labels.values()): x.value for x in samples if x.name == name}


async def measure_usage(host: Host, state: ClusterState, seconds: float) -> dict[str, float]:
    """Return the rate of each of this host's counters over the next `seconds`."""
    end_time = time.monotonic() + seconds
    before = await asyncio.to_thread(_read_counters, host, state)
    await asyncio.sleep(end_time - time.monotonic())
    after = await asyncio.to_thread(_read_counters, host, state)
    usage = {name: total / seconds for name, total in (after - before).items()}
    if host.name in host.layout.replica_hosts:
        async with open_main_store(host) as store:
            replicas = (await store.get_status()).replicas
        if any(x.role == "primary" and x.address.startswith(f"{host.name}:") for x in replicas):
            role = _get_role(host)
            usage["primary"] = usage[f"replicas_on_{role}_hosts"]
            usage["primary_host_sent_mb"] = usage[f"{role}_hosts_sent_mb"]
    return usage


def summarize_results(files: Iterable[Path]) -> list[dict]:
    """Return the figures of each period, from the results of all hosts."""
    periods = defaultdict(list)
    for file in files:
        result = msgspec.json.decode(file.read_bytes(), type=HostResult)
        periods[result.period_index].append(result)
    return [_summarize_period(periods[index]) for index in sorted(periods)]


def _get_role(host: Host) -> str:
    layout = host.layout
    roles = {
        "node": layout.node_hosts,
        "store": layout.replica_hosts,
        "seller": layout.seller_hosts,
        "driver": layout.driver_hosts,
    }
    return next((role for role, hosts in roles.items() if host.name in hosts), "other")


def _read_counters(host: Host, state: ClusterState) -> Counter[str]:
    role, times, counters = _get_role(host), psutil.cpu_times(), Counter()
    counters[f"{role}_hosts"] = times.user + times.nice + times.system + times.softirq
    counters[f"{role}_hosts_stolen"] = times.steal
    interfaces = psutil.net_io_counters(pernic=True).values()
    counters[f"{role}_hosts_sent_mb"] = max(item.bytes_sent for item in interfaces) / 1e6
    for process in processes.list_live_processes(state.list_processes("replica")):
        counters[f"replicas_on_{role}_hosts"] += sum(process.cpu_times()[:2])
    for node in host.layout.list_nodes():
        if node.host == host.name:
            with suppress(psutil.Error):
                process = psutil.Process(state.get_process(node.node_id).pid)
                counters["event_loops"] += sum(process.cpu_times()[:2])
            seconds = read_metrics(state, node, "lattice_worker_job_seconds_sum")
            counters.update({f"job_{name}": total for name, total in seconds.items()})
    return counters


def _summarize_period(results: list[HostResult]) -> dict:
    counts, hours = _add_up(x.counts for x in results), results[0].duration_seconds / 3_600
    latencies = {}
    for label in {label for result in results for label in result.latency_counts}:
        histogram = _add_up(result.latency_counts.get(label, {}) for result in results)
        latencies[label] = np.repeat(list(histogram), list(histogram.values())) / 1e3
    return {
        "start_delay_seconds": round(max(x.start_delay_seconds for x in results), 1),
        "offered_per_hour": round(counts["quote_sent"] / hours),
        "quotes_per_hour": round(counts["quote_in_period"] / hours),
        "misses": _add_up(result.misses for result in results),
        "violations": _add_up(result.violations for result in results),
        "count_p50_p99_max_ms": summarize_latencies(latencies),
        "usage_total_max": {
            name: [round(total, 2), round(max(x.usage.get(name, 0) for x in results), 2)]
            for name, total in sorted(_add_up(result.usage for result in results).items())
        },
        "event_seconds": {
            name: round(max(x.event_seconds.get(name, 0) for x in results), 1)
            for name in _add_up(result.event_seconds for result in results)
        },
    }


def _add_up(mappings: Iterable[Mapping]) -> Counter:
    total = Counter()
    for mapping in mappings:
        total.update(mapping)
    return total
