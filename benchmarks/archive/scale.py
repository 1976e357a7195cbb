"""Time and memory of backup, verification and restore on three replicas, under load.

Each phase continues from what the earlier ones left in DIRECTORY.
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import sys
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.archive.preload import LINE_COUNT, TASK_BYTES, build_sold_documents, preload_store
from benchmarks.ledger.workload import PaymentClient
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.recovery.history import find_archive_progress
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.blobs import put_blob
from lattice_exchange.store.config import load_store_config
from lattice_exchange.store.replication.provisioning import (
    initialize_replica_set,
    provision_replica_set,
)
from testing.replica_set import SUPERVISOR_ARGUMENTS, create_loopback_endpoints

PHASES = ("preload", "backup", "follow", "verify", "restore")
TASK_INTERVAL_SECONDS = 10.0


class PurchasingLedger(Ledger):
    """Stores a payment's quote and purchase before its hold, as a node does."""

    async def hold_payment(self, **fields):
        documents = build_sold_documents(fields["buyer_id"], fields["quote_id"])
        await self._store.put_many([Put(key, value) for key, value in documents.items()])
        return await super().hold_payment(**fields)


@contextlib.contextmanager
def run_replicas(directory: Path, cache_gigabytes: float) -> Iterator[Path]:
    """Yield the `store.toml` of three replicas, whose disks stay in `directory`."""
    if not directory.exists():
        endpoints = create_loopback_endpoints(3)
        provision_replica_set(directory, endpoints, cache_gigabytes=cache_gigabytes)
    with contextlib.ExitStack() as stack:
        log_file = stack.enter_context((directory / "supervisors.log").open("ab"))
        for config_file in directory.glob("replica-*/replica.toml"):
            command = [sys.executable, *SUPERVISOR_ARGUMENTS, config_file]
            stack.callback(stack.enter_context(psutil.Popen(command, stderr=log_file)).terminate)
        asyncio.run(initialize_replica_set(directory, timeout_seconds=300.0))
        yield directory / "client" / "store.toml"


@contextlib.asynccontextmanager
async def run_load(store: Store, rate: float, figures: dict) -> AsyncIterator[None]:
    """Pay and upload tasks while the context is open, and add the latencies to `figures`."""
    client, is_running = PaymentClient(PurchasingLedger(store), time.time_ns(), LINE_COUNT), True

    async def upload_tasks() -> None:
        while is_running:
            await put_blob(store, f"task/b1/{time.time_ns()}", os.urandom(TASK_BYTES))
            await asyncio.sleep(TASK_INTERVAL_SECONDS)

    load = asyncio.gather(client.run_open_loop(rate, lambda: is_running), upload_tasks())
    yield
    is_running = False
    await load
    latencies = np.subtract(client.log.end_times, client.log.start_times)
    figures["load_payment_count"] = len(latencies)
    figures["load_p50_p99_ms"] = np.percentile(1000 * latencies, [50, 99]).round().tolist()


async def measure_command(*arguments: object) -> dict:
    """Run `lattice ledger`, which must succeed, and return its duration and peak memory."""
    start_time, peak_bytes = time.monotonic(), 0
    process = await _start_command(*arguments, "--json")
    output = asyncio.ensure_future(process.communicate())
    while not (await asyncio.wait([output], timeout=0.1))[0]:
        with contextlib.suppress(psutil.NoSuchProcess):
            peak_bytes = max(peak_bytes, psutil.Process(process.pid).memory_info().rss)
    if process.returncode != 0:
        raise SystemExit(f"{arguments} failed: {output.result()[0].decode()[:1000]}")
    return {
        "seconds": round(time.monotonic() - start_time, 1),
        "peak_megabytes": round(peak_bytes / 1e6),
        "entry_count": json.loads(output.result()[0])["entry_count"],
    }


async def measure_lag(store: Store, arguments: list[object], duration_seconds: float) -> dict:
    """Run the archiver, and sample the lag that it publishes once it has caught up."""
    process, start_time, lags = await _start_command(*arguments), time.time(), []
    try:
        while len(lags) < 10 * duration_seconds:
            progress = await find_archive_progress(store)
            if progress is not None and progress.complete_at > start_time:
                lags.append(store.read_time() - progress.complete_at)
            await asyncio.sleep(0.1)
        cpu_seconds = sum(psutil.Process(process.pid).cpu_times()[:2])
    finally:
        process.terminate()
        await process.wait()
    return {
        "lag_p50_p99_max_seconds": np.percentile(lags, [50, 99, 100]).round(2).tolist(),
        "cores": round(cpu_seconds / (time.time() - start_time), 2),
    }


async def measure_under_load(phase: str, config_file: Path, options: argparse.Namespace) -> dict:
    archive, figures = options.directory / "archive", {}
    update = ["archive", "--config", config_file, "--output", archive]
    async with connect_store(_load_config(config_file)) as store:
        async with run_load(store, options.rate, figures):
            if phase == "backup":
                figures["first"] = await measure_command(*update, "--once")
                figures["first_megabytes"] = _measure_megabytes(archive)
                await asyncio.sleep(TASK_INTERVAL_SECONDS)
            elif phase == "follow":
                figures |= await measure_lag(store, update, options.follow_seconds)
            else:
                figures |= await measure_command("verify", "--config", config_file)
        figures["next_update"] = await measure_command(*update, "--once")
    return figures | {"archive_megabytes": _measure_megabytes(archive)}


def run_phase(phase: str, options: argparse.Namespace) -> dict:
    replica_directory = options.directory / "replicas"
    if phase == "restore":
        shutil.rmtree(replica_directory)
    with run_replicas(replica_directory, options.cache_gigabytes) as config_file:
        if phase == "restore":
            archive = options.directory / "archive"
            return asyncio.run(measure_command("restore", archive, "--config", config_file))
        if phase != "preload":
            return asyncio.run(measure_under_load(phase, config_file, options))
        start_time = time.monotonic()
        preload_store(_load_config(config_file), options.entries, options.task_gigabytes * 1e9)
        seconds = round(time.monotonic() - start_time)
    return {"seconds": seconds, "replicas_megabytes": _measure_megabytes(replica_directory)}


async def _start_command(*arguments: object) -> asyncio.subprocess.Process:
    command = [sys.executable, "-m", "lattice_exchange", "ledger", *map(str, arguments)]
    return await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)


def _load_config(config_file: Path):
    return msgspec.structs.replace(load_store_config(config_file), timeout_seconds=120.0)


def _measure_megabytes(directory: Path) -> int:
    return round(sum(path.stat().st_size for path in directory.rglob("*")) / 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    parser.add_argument("--entries", type=int, default=10_000_000)
    parser.add_argument("--task-gigabytes", type=float, default=20.0)
    parser.add_argument("--rate", type=float, default=20.0, help="payments a second")
    parser.add_argument("--follow-seconds", type=float, default=300.0)
    parser.add_argument("--cache-gigabytes", type=float, default=4.0, help="of each replica")
    options = parser.parse_args()
    options.directory.mkdir(exist_ok=True)
    for phase in options.phases:
        print(phase, json.dumps(run_phase(phase, options)), flush=True)


if __name__ == "__main__":
    main()
