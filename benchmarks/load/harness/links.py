"""A process that gives each of its host's sellers a slow link, as that seller's HTTP proxy."""

import asyncio
import time
from contextlib import suppress
from functools import partial

import numpy as np

from benchmarks.load.harness import deployment
from benchmarks.load.harness.setup import GATEWAY_PORT, Host

_FIRST_PORT = 10_000
_ROUND_TRIP_SECONDS = (0.1, 0.3)
_BITS_PER_SECOND = (2e6, 20e6)
_READ_BYTES = 16_384


def get_proxy_address(host: Host, seller_index: int) -> tuple[str, int]:
    """Return a loopback address that no other prepared directory on this machine uses."""
    node_host = host.setup.layout.node_hosts[0]
    return node_host if node_host.startswith("127.") else "127.0.0.1", _FIRST_PORT + seller_index


async def _forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: tuple[float, float]
) -> None:
    round_trip_seconds, bits_per_second = link
    in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def send_bytes() -> None:
        content = None
        while content != b"":
            content = await reader.read(_READ_BYTES)
            await asyncio.sleep(8 * len(content) / bits_per_second)
            in_flight.put_nowait((time.monotonic() + round_trip_seconds / 2, content))

    async with asyncio.TaskGroup() as group:
        group.create_task(send_bytes())
        while (item := await in_flight.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
            await writer.drain()
        writer.close()


async def _serve_tunnel(
    host: Host,
    link: tuple[float, float],
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    """Answer one CONNECT request, if it names a gateway of this market."""
    gateways = {f"{name}:{GATEWAY_PORT}": name for name in host.setup.layout.node_hosts}
    writers = [writer]
    with suppress(OSError, KeyError, asyncio.IncompleteReadError, ExceptionGroup):
        name = gateways[(await reader.readuntil(b"\r\n\r\n")).split()[1].decode()]
        gateway_reader, gateway_writer = await asyncio.open_connection(name, GATEWAY_PORT)
        writers.append(gateway_writer)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        async with asyncio.TaskGroup() as group:
            group.create_task(_forward_bytes(reader, gateway_writer, link))
            group.create_task(_forward_bytes(gateway_reader, writer, link))
    for item in writers:
        item.close()


async def serve_links(host: Host) -> None:
    """Run until the process is terminated. A seller's link depends only on its index."""
    servers = []
    for index in host.list_seller_indices():
        random = np.random.default_rng(index)
        link = (
            random.uniform(*_ROUND_TRIP_SECONDS),
            np.exp(random.uniform(*np.log(_BITS_PER_SECOND))),
        )
        handler = partial(_serve_tunnel, host, link)
        servers.append(await asyncio.start_server(handler, *get_proxy_address(host, index)))
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(serve_links(deployment.load_own_host()))
