"""A process that keeps its host's faulty sellers offline or slow, and makes the others change."""

import asyncio
import os
import signal
from collections.abc import Sequence
from itertools import cycle

import numpy as np

from benchmarks.load.harness import deployment
from benchmarks.load.harness.deployment import Process
from benchmarks.load.harness.setup import Host
from benchmarks.load.harness.workloads import REISSUES_PER_SELLER_HOUR
from lattice_exchange.simulation.cluster import processes

# A slow seller is frozen for most of each cycle, which is longer than the presence timeout.
_FROZEN_SECONDS, _RUNNING_SECONDS = 7.0, 3.0


def send_signal(records: Sequence[Process], signal_number: signal.Signals) -> None:
    """Signal the process group of each running process of `records`."""
    for record in filter(processes.is_running, records):
        os.killpg(record.pid, signal_number)


async def _cycle_slow_sellers(records: Sequence[Process]) -> None:
    while True:
        await asyncio.sleep(_FROZEN_SECONDS)
        send_signal(records, signal.SIGCONT)
        await asyncio.sleep(_RUNNING_SECONDS)
        send_signal(records, signal.SIGSTOP)


async def _change_sellers(host: Host, records: Sequence[Process]) -> None:
    """The sellers take turns, so that the driver sees each commitment in a catalogue."""
    random, day_seconds = np.random.default_rng(), host.workload.day_seconds
    interval_seconds = 7 * day_seconds or 3_600 / REISSUES_PER_SELLER_HOUR
    for index in cycle(random.permutation(len(records))):
        await asyncio.sleep(random.exponential(interval_seconds / len(records)))
        record_id = random.integers(host.market.spec.seller_rows[0] // 2)
        change = (
            ["erase", "--allow-unmatched", "--record-id", record_id] if day_seconds else ["reissue"]
        )
        arguments = "seller", *change, "--config", records[index].config_file
        try:
            await asyncio.to_thread(deployment.run_lattice, *arguments)
        except RuntimeError as error:
            print(error, flush=True)


async def impair_sellers(host: Host) -> None:
    """Run until the process is terminated. `stop_host` continues the stopped sellers."""
    sellers = [x for x in deployment.list_processes(host, "seller") if x.id in host.seller_ids]
    faulty = [record for record in sellers if record.id in host.faulty_seller_ids]
    send_signal(faulty, signal.SIGSTOP)
    await asyncio.gather(
        _cycle_slow_sellers([x for x in faulty if x.id not in host.offline_seller_ids]),
        _change_sellers(host, [record for record in sellers if record not in faulty]),
    )


if __name__ == "__main__":
    asyncio.run(impair_sellers(deployment.load_own_host()))
