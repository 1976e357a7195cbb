"""A process that records its host's CPU time by role, and its network, disk and memory use."""

import os
import time
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from benchmarks.load.harness import deployment
from benchmarks.load.harness.records import HostSample, Processor, append_record
from benchmarks.load.harness.setup import Host

INTERVAL_SECONDS = 0.5

_CPU_STATES = {
    "computing": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "disk_wait": ("iowait",),
    "stolen": ("steal",),
    "idle": ("idle",),
}
_MATRIX_SIZE = 1_024


def read_session_cpu_seconds(session_ids: Mapping[int, object]) -> Counter[int]:
    """Return the CPU time of each session's processes, with that of their reaped children."""
    ticks: Counter[int] = Counter()
    for pid in psutil.pids():
        with suppress(OSError):
            if (session_id := os.getsid(pid)) in session_ids:
                fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
                ticks[session_id] += sum(map(int, fields[11:15]))
    return Counter({key: count / os.sysconf("SC_CLK_TCK") for key, count in ticks.items()})


def read_machine_counters() -> dict[str, float]:
    """Return the time of the cores that this process may use, and the machine's traffic."""
    all_times = psutil.cpu_times(percpu=True)
    times = [all_times[index] for index in os.sched_getaffinity(0)]
    interfaces, disks = psutil.net_io_counters(pernic=True).values(), psutil.disk_io_counters()
    return {
        **{
            f"cpu.{state}": sum(getattr(core, name) for core in times for name in names)
            for state, names in _CPU_STATES.items()
        },
        # Not the sum, because a tunnel's packets pass two interfaces.
        "sent_bytes": max(interface.bytes_sent for interface in interfaces),
        "written_bytes": disks.write_bytes if disks else 0,
    }


def measure_processor(host: Host) -> Processor:
    """Time NumPy's matrix product, which uses none of the product's code."""
    matrix, durations = np.ones((_MATRIX_SIZE, _MATRIX_SIZE), np.float32), []
    for _ in range(10):
        started_at = time.process_time()
        matrix @ matrix
        durations.append(time.process_time() - started_at)
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    name = next((x.partition(": ")[2] for x in lines if x.startswith("model name")), "unknown")
    return Processor(host.name, name, 2 * _MATRIX_SIZE**3 / min(durations))


def main() -> None:
    """Append a sample every `INTERVAL_SECONDS`, until the process is terminated."""
    host, role_seconds, session_seconds = deployment.load_own_host(), Counter(), Counter()
    if any(map(host.is_named, host.setup.layout.node_hosts)):
        append_record(host.results_directory, host.name, measure_processor(host))
    roles, modified_at = {}, None
    while True:
        if modified_at != (modified_at := host.own_directory.stat().st_mtime_ns):
            roles = {record.pid: record.role for record in deployment.list_processes(host)}
        # A session's total falls for a moment when a child has exited and is not yet reaped.
        for session_id, seconds in (read_session_cpu_seconds(roles) - session_seconds).items():
            role_seconds[f"role.{roles[session_id]}"] += seconds
            session_seconds[session_id] += seconds
        memory = psutil.virtual_memory()
        sample = HostSample(
            host.name,
            time.time(),
            len(os.sched_getaffinity(0)),
            {name: round(x, 2) for name, x in (read_machine_counters() | role_seconds).items()},
            memory.total - memory.available,
            psutil.disk_usage(str(host.directory)).free,
        )
        append_record(host.results_directory, host.name, sample)
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
