"""Enrolls a generated market in a new local cluster, prints the progress, and stops the cluster."""

import argparse
import json
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.load.market import UPLOAD_BUDGET_SETTINGS
from benchmarks.load.resources import measure_host
from lattice_exchange.protocol.api_operator import SettingsUpdate
from lattice_exchange.simulation.cluster import ClusterOptions, LocalCluster, processes

REPORT_INTERVAL_SECONDS = 120.0
SAMPLE_INTERVAL_SECONDS = 1.0
READY_PERCENTS = (10, 50, 90, 100)
# With these, the store of a 30-minute soak reaches its steady size after 17 minutes.
SOAK_QUOTE_LIFETIME_SECONDS = 60.0
SOAK_SETTINGS = {
    "unsold_quote_retention_seconds": 60.0,
    "task_lifetime_seconds": 900.0,
    "market": {"hold_seconds": 120.0},
}


class EnrollmentMonitor:
    """Follows the ready sellers, the CPU time by role and the largest seller's memory."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._started_at = time.monotonic()
        sellers = cluster.market.read_manifest().sellers
        self._largest_id = max(sellers, key=lambda seller_id: sellers[seller_id].row_count)
        self._largest_row_count = sellers[self._largest_id].row_count
        self._ready_count = 0
        self._seconds_by_ready_percent: dict[int, int] = {}
        self._peak_bytes = 0
        self.is_started = threading.Event()

    def record_progress(self, ready_count: int, seller_count: int) -> None:
        """Implement the progress callback of `LocalCluster.start`."""
        self._ready_count = ready_count
        seconds = round(time.monotonic() - self._started_at)
        for percent in READY_PERCENTS:
            if 100 * ready_count >= percent * seller_count:
                self._seconds_by_ready_percent.setdefault(percent, seconds)
        self.is_started.set()

    def monitor_cluster(self) -> None:
        """Sample memory and print reports, until the process exits."""
        self.is_started.wait()
        record = self._cluster.state.get_process(self._largest_id)
        next_report_at = self._started_at + REPORT_INTERVAL_SECONDS
        while processes.is_running(record):
            with suppress(psutil.Error, OSError):
                seller = psutil.Process(record.pid)
                peak_bytes = sum(map(read_peak_rss_bytes, [seller, *seller.children()]))
                self._peak_bytes = max(self._peak_bytes, peak_bytes)
            if time.monotonic() > next_report_at:
                next_report_at += REPORT_INTERVAL_SECONDS
                self.print_report()
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def print_report(self) -> None:
        """Print one JSON line."""
        seconds = round(time.monotonic() - self._started_at)
        usage = measure_host(self._cluster.state, self._cluster.state_directory)
        report = {
            "seconds": seconds,
            "ready": self._ready_count,
            "seconds_by_ready_percent": self._seconds_by_ready_percent,
            "cpu_seconds": {role: round(total) for role, total in usage.cpu_seconds.items()},
            "largest_seller_rows_peak_mib": [self._largest_row_count, self._peak_bytes >> 20],
        }
        print(json.dumps(report), flush=True)


def read_peak_rss_bytes(process: psutil.Process) -> int:
    """Return the high-water mark of the resident set, which Linux records."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    return sum(int(line.split()[1]) << 10 for line in status.splitlines() if "VmHWM" in line)


def main() -> None:
    """Run the enrollment."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--market", type=Path, required=True)
    parser.add_argument("--state", type=Path, required=True)
    parser.add_argument("--nodes", type=int)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--soak", action="store_true", help="embedded store and short retention")
    arguments = parser.parse_args()
    options = ClusterOptions(
        node_count=arguments.nodes,
        worker_count=arguments.workers,
        replica_count=1 if arguments.soak else 3,
        exchange_settings=UPLOAD_BUDGET_SETTINGS | (SOAK_SETTINGS if arguments.soak else {}),
    )
    cluster = LocalCluster(arguments.market, arguments.state, options)
    monitor = EnrollmentMonitor(cluster)
    threading.Thread(target=monitor.monitor_cluster, daemon=True).start()
    try:
        statuses = cluster.start(monitor.record_progress)
        monitor.print_report()
        print(json.dumps({"listed": sum(status.state == "listed" for status in statuses)}))
        if arguments.soak:
            update = SettingsUpdate(quote_lifetime_seconds=SOAK_QUOTE_LIFETIME_SECONDS)
            cluster.create_operator_client().update_settings(update)
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()
