"""The pause in settlement and the time to full health after replica faults, under load.

Ends by checking that the ledger verifies and holds exactly the acknowledged payments.
"""

import argparse
import asyncio
import json
import random
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.ledger.workload import (
    PaymentClient,
    PaymentLog,
    check_ledger,
    open_ledger,
    prepare_market,
)
from testing.replica_set import REPLICA_INDEXES, ReplicaSet, run_replica_set
from testing.waiting import wait_until

OUTAGE_SECONDS = 6.0
HEALTHY_SECONDS = 2.0


class FaultInjector:
    """Each `inject` method ends with every supervisor running, and corrupts at most one disk."""

    def __init__(self, replica_set: ReplicaSet, seed: int) -> None:
        self._set = replica_set
        self._random = random.Random(seed)

    def inject_leader_kill(self) -> None:
        leader = self._set.wait_for_primary()
        self._set.kill_replicas(leader)
        time.sleep(OUTAGE_SECONDS)
        self._corrupt_disk(leader)
        self._set.start_replicas(leader)

    def inject_leader_restart(self) -> None:
        leader = self._set.wait_for_primary()
        self._set.kill_replicas(leader)
        self._corrupt_disk(leader)
        self._set.start_replicas(leader)

    def inject_leader_pause(self) -> None:
        leader = self._set.wait_for_primary()
        self._set.pause_replicas(leader)
        time.sleep(OUTAGE_SECONDS)
        self._set.resume_replicas(leader)

    def inject_follower_restart(self) -> None:
        follower = self._choose_follower()
        self._set.kill_replicas(follower)
        self._corrupt_disk(follower)
        self._set.start_replicas(follower)

    def inject_full_restart(self) -> None:
        lagging_index = self._choose_follower()
        self._set.pause_replicas(lagging_index)
        time.sleep(1)
        self._set.kill_all()
        self._corrupt_disk(self._random.choice(REPLICA_INDEXES))
        self._set.start_replicas(*REPLICA_INDEXES)

    def inject_second_failure(self) -> None:
        """Restart one of the two survivors while the first failed replica stays down."""
        first, second, _ = self._random.sample(REPLICA_INDEXES, 3)
        self._set.kill_replicas(first)
        self._set.wait_for_exclusion(first)
        self._set.kill_replicas(second)
        self._set.start_replicas(second)
        wait_until(lambda: second in self._set.list_voters(), "the second replica votes")
        self._set.wait_for_primary()
        self._corrupt_disk(first)
        self._set.start_replicas(first)

    def inject_interrupted_recovery(self) -> None:
        """Kill random replicas at random moments of a recovery."""
        victims = self._random.sample(REPLICA_INDEXES, self._random.randint(1, 3))
        self._set.kill_replicas(*victims)
        self._corrupt_disk(victims[0])
        self._set.start_replicas(*victims)
        for _ in range(3):
            time.sleep(self._random.uniform(0.5, 6))
            victims = self._random.sample(REPLICA_INDEXES, self._random.randint(1, 3))
            self._set.kill_replicas(*victims)
            self._set.start_replicas(*victims)

    def _choose_follower(self) -> int:
        return self._random.choice(sorted({*REPLICA_INDEXES} - {self._set.wait_for_primary()}))

    def _corrupt_disk(self, index: int) -> None:
        actions = [self._set.save_disk, self._set.erase_disk, self._set.damage_disk]
        if self._set.has_saved_disk(index):
            actions += [self._set.restore_disk] * 2
        self._random.choice(actions)(index)


FAULT_NAMES = [name[7:] for name in vars(FaultInjector) if name.startswith("inject_")]


def inject_faults(replica_set: ReplicaSet, options) -> list[tuple[str, float, float]]:
    injector = FaultInjector(replica_set, options.seed)
    intervals = []
    for fault_name in options.faults * options.repeats:
        time.sleep(HEALTHY_SECONDS)
        start_time = time.monotonic()
        getattr(injector, f"inject_{fault_name}")()
        replica_set.wait_until_healthy()
        intervals.append((fault_name, start_time, time.monotonic()))
        print(f"{fault_name}: healthy after {time.monotonic() - start_time:.1f} s", flush=True)
    time.sleep(HEALTHY_SECONDS)
    return intervals


async def submit_payments(replica_set: ReplicaSet, options, stop: threading.Event) -> PaymentLog:
    log = PaymentLog()

    async def run_node(node_index: int) -> None:
        async with open_ledger(replica_set.store_config) as ledger:
            client = PaymentClient(ledger, options.seed * 1000 + node_index, line_count=8)
            client.log = log
            await client.run_open_loop(options.rate / options.nodes, lambda: not stop.is_set())

    await asyncio.gather(*map(run_node, range(options.nodes)))
    return log


def summarize_faults(intervals: list[tuple[str, float, float]], log: PaymentLog) -> dict:
    end_times = np.sort(log.end_times)
    gap_starts, gap_seconds = end_times[:-1], np.diff(end_times)
    start_times = np.array(log.start_times)
    latencies = log.end_times - start_times
    summary = defaultdict(lambda: defaultdict(list))
    for fault_name, start_time, end_time in intervals:
        overlaps_fault = (gap_starts + gap_seconds > start_time) & (gap_starts < end_time)
        summary[fault_name]["pause_seconds"].append(round(gap_seconds[overlaps_fault].max(), 1))
        slowest_seconds = latencies[
            (start_times + latencies > start_time) & (start_times < end_time)
        ].max()
        summary[fault_name]["slowest_payment_seconds"].append(round(slowest_seconds, 1))
        summary[fault_name]["recovery_seconds"].append(round(end_time - start_time, 1))
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, default=FAULT_NAMES)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rate", type=float, default=50.0, help="payments a second")
    parser.add_argument("--nodes", type=int, default=1, help="committers that share the lock")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="keeps the supervisors' logs")
    options = parser.parse_args()
    stop = threading.Event()
    with (
        tempfile.TemporaryDirectory() as temporary_directory,
        run_replica_set(options.directory or Path(temporary_directory)) as replica_set,
        ThreadPoolExecutor(1) as pool,
    ):
        asyncio.run(prepare_market(replica_set.store_config))
        load = pool.submit(asyncio.run, submit_payments(replica_set, options, stop))
        try:
            intervals = inject_faults(replica_set, options)
        finally:
            stop.set()
        log = load.result()
        asyncio.run(check_ledger(replica_set.store_config, log.payment_ids))
    print(json.dumps({"payment_count": len(log.payment_ids), **summarize_faults(intervals, log)}))


if __name__ == "__main__":
    main()
