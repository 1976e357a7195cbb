"""`python -m benchmarks.objects.transfers DIRECTORY` prints the cost of three object servers.

The servers and one client run on loopback, with TLS and fsync. Each read is compared with what was
written.
"""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from lattice_exchange.objects.names import build_hashed_name
from testing.object_servers import SERVER_INDEXES, ObjectServers

CALLER_COUNT = 8
# The size and number of the objects in each run.
WORKLOADS = ((2**21, 250), (20 * 2**20, 25), (64, 1000))
REPEAT_COUNT = 3


def read_counters(servers):
    """Return the client's and the servers' CPU seconds, and the bytes that the servers wrote."""
    processes = [psutil.Process(process.pid) for process in servers.processes.values()]
    return (
        time.process_time(),
        sum(sum(process.cpu_times()[:2]) for process in processes),
        sum(process.io_counters().write_bytes for process in processes),
    )


async def measure_calls(servers, label, call, names, object_bytes):
    latencies, iterator = [], iter(names)

    async def run_caller():
        for name in iterator:
            start = time.monotonic()
            await call(name)
            latencies.append(time.monotonic() - start)

    before, start = read_counters(servers), time.monotonic()
    await asyncio.gather(*(run_caller() for _ in range(CALLER_COUNT)))
    seconds = time.monotonic() - start
    client, server, written = (b - a for a, b in zip(before, read_counters(servers), strict=True))
    total_bytes = len(names) * object_bytes
    unit, scale = ("s/GB", 1e9 / total_bytes) if object_bytes > 2**16 else ("ms", 1e3 / len(names))
    print(
        f"{label} {object_bytes} B: CPU {client * scale:.2f} (client) + {server * scale:.2f} "
        f"(servers) {unit}; {total_bytes / seconds / 1e6:.0f} MB/s; written "
        f"{written / len(names):.0f} B an object, {written / total_bytes:.2f} a byte; median "
        f"{statistics.median(latencies) * 1e3:.0f} ms, longest {max(latencies) * 1e3:.0f} ms"
    )


async def measure_workload(servers, objects, group, object_bytes, object_count, *, pauses=False):
    content = os.urandom(object_bytes)
    digest = build_hashed_name("", content)
    names = [f"{group}/{index}{digest}" for index in range(object_count)]

    async def put_object(name):
        await objects.put_object(name, content)

    async def get_object(name):
        assert await objects.get_object(name) == content

    for label, call in (("PUT", put_object), ("GET", get_object)):
        if pauses:
            await objects.collect_statuses()  # The client does not yet suspect the server.
            servers.pause_server(0)
        await measure_calls(servers, label + " paused" * pauses, call, names, object_bytes)
        servers.resume_server(0)
    if pauses:
        servers.erase_disk(SERVER_INDEXES[-1])
        start = time.monotonic()
        report = await objects.repair_objects(names)
        print(f"repair: {report.restored_count} copies in {time.monotonic() - start:.1f} s")
    await objects.delete_objects(group)


async def run_benchmark(directory):
    with ObjectServers(directory).run() as servers:
        async with servers.open_store() as objects:
            for index, workload in enumerate(WORKLOADS * REPEAT_COUNT):
                await measure_workload(servers, objects, f"group-{index}", *workload)
            await measure_workload(servers, objects, "paused", *WORKLOADS[0], pauses=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as temporary_directory:
        uvloop.run(run_benchmark(Path(temporary_directory)))
