"""The rates of backup, verification and restore, and an idle archiver's traffic.

The bucket is a local S3 server behind a proxy with a round trip and a bandwidth. With
`--release-python`, release 0.5.0 moves the same bytes, which it keeps as blobs in the store.
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.store.blobs import put_blob
from lattice_exchange.store.groups.group_store import PIECE_BYTES
from testing import link_proxy
from testing.archives import BUCKET_NAME, run_s3_server
from testing.groups import open_group_store, put_referrer
from testing.waiting import wait_until

TASK_BYTES = 32 * 2**20
WARM_UP_SECONDS = 10.0


async def store_tasks(directory: Path, task_count: int, *, as_blobs: bool) -> None:
    async with open_group_store(directory) as groups:
        for index in range(task_count):
            if as_blobs:
                await put_blob(groups.store, f"task/b/{index}", os.urandom(TASK_BYTES))
                continue
            key = await groups.create_group("b", 3_600.0)
            sizes = await groups.write_pieces(key, "x", TASK_BYTES, lambda n, _: os.urandom(n))
            await groups.publish_objects(key.group_id, sizes)
            await put_referrer(groups.store, f"referrer/{index}", next(iter(sizes)), None)


def connect_bucket(stack: ExitStack, directory: Path, options) -> link_proxy.LinkProxy:
    os.environ.update(stack.enter_context(run_s3_server(directory)))

    def is_writable() -> bool:
        with suppress(LatticeError):
            return bool(open_archive(f"s3://{BUCKET_NAME}/probe").put_content(b"probe"))
        return False

    wait_until(is_writable, "the S3 server accepts an upload")
    link_proxy._BLOCK_BYTES = 2**18
    port = urlsplit(os.environ["AWS_ENDPOINT_URL"]).port
    proxy = link_proxy.LinkProxy(port, 1e6 * options.link_megabytes, options.round_trip_seconds)
    os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.port}"
    return proxy


def measure_raw_requests(location: str, byte_count: int) -> dict[str, float]:
    """Return the limit: the time of bare writes and reads of as many objects, 32 at a time."""
    backend, content, figures = open_archive(location), os.urandom(PIECE_BYTES), {}
    names = [f"raw/{index}" for index in range(byte_count // PIECE_BYTES)]
    requests = {"put": lambda x: backend.create_object(x, content), "get": backend.find_object}
    for method, send_request in requests.items():
        start_time = time.monotonic()
        with ThreadPoolExecutor(32) as executor:
            all(executor.map(send_request, names))
        figures[f"raw_{method}_seconds"] = round(time.monotonic() - start_time, 1)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bucket", action="store_true")
    parser.add_argument("--release-python", help="has release 0.5.0 installed")
    parser.add_argument("--tasks", type=int, default=16, help="of 32 MiB each")
    parser.add_argument("--link-megabytes", type=float, default=100.0, help="a second")
    parser.add_argument("--round-trip-seconds", type=float, default=0.05)
    parser.add_argument("--idle-seconds", type=float, default=0.0)
    options = parser.parse_args()
    command = [options.release_python or sys.executable, "-P", "-m", "lattice_exchange", "ledger"]
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        proxy = connect_bucket(stack, directory, options) if options.bucket else None
        location = f"s3://{BUCKET_NAME}/backup" if proxy else directory / "backup"
        asyncio.run(store_tasks(directory, options.tasks, as_blobs=bool(options.release_python)))
        for name in ("store", "restored"):
            (directory / f"{name}.toml").write_text(f'kind = "sqlite"\npath = "{name}.db"')
        source = "--config", directory / "store.toml", "--output", location
        figures = measure_raw_requests(f"{location}-raw", options.tasks * TASK_BYTES)
        for arguments in (
            ("backup", *source),
            ("verify-backup", location),
            ("restore", location, "--config", directory / "restored.toml"),
        ):
            start_time = time.monotonic()
            subprocess.run([*command, *arguments], check=True, capture_output=True)
            figures[f"{arguments[0]}_seconds"] = round(time.monotonic() - start_time, 1)
        if proxy and options.idle_seconds:
            with subprocess.Popen(
                [*command, "archive", *source], stderr=subprocess.DEVNULL
            ) as child:
                time.sleep(WARM_UP_SECONDS)
                start_count = proxy.byte_counts["download"]
                time.sleep(options.idle_seconds)
                byte_count = proxy.byte_counts["download"] - start_count
                child.terminate()
            figures["idle_bytes_per_second"] = round(byte_count / options.idle_seconds)
        print(json.dumps({"megabytes": round(options.tasks * TASK_BYTES / 1e6), **figures}))


if __name__ == "__main__":
    main()
