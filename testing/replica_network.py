"""Delays or cuts single links of a replica set on one machine, without privileges.

Each replica listens on a second loopback address, behind a proxy at its advertised one. The proxy
finds the process that opened a connection in /proc.
"""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST
from lattice_exchange.store.batching import Batcher
from testing.replica_set import ReplicaSet

# The source of every connection that no replica opened.
CLIENTS = -1
BIND_HOST = "127.0.0.2"

_POLL_SECONDS = 0.05
_MAX_CHUNK_BYTES = 2**20
_ESTABLISHED = "01"
_ENCODED_LOOPBACK_HOST = "0100007F"  # As /proc/net/tcp prints it.


class ReplicaNetwork:
    """A link joins two replica indexes, or `CLIENTS` and one index."""

    def __init__(self, replica_set: ReplicaSet) -> None:
        self.replica_set = replica_set
        self._one_way_delays: dict[frozenset[int], float] = {}
        self._rejecting_links: set[frozenset[int]] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_stopped = False
        self._lookups = Batcher(partial(asyncio.to_thread, self._find_sources), max_batch_size=1000)

    def delay_links(self, source: int, *targets: int, round_trip_seconds: float) -> None:
        """Slow the links between `source` and each of `targets`."""
        for target in targets:
            self._one_way_delays[frozenset((source, target))] = round_trip_seconds / 2

    def cut_links(self, source: int, *targets: int) -> None:
        """Hold all data until `heal_links`. Connections still open, as to a paused server."""
        self.delay_links(source, *targets, round_trip_seconds=math.inf)

    def reject_links(self, source: int, *targets: int) -> None:
        """Close every connection that carries data, so that no caller waits for a timeout."""
        self._rejecting_links.update(frozenset((source, target)) for target in targets)

    def heal_links(self) -> None:
        self._rejecting_links.clear()
        self._one_way_delays.clear()

    async def run(self) -> None:
        """Relay connections until `stop`."""
        with contextlib.ExitStack() as stack:
            for index, endpoint in enumerate(self.replica_set.endpoints):
                for port in endpoint.list_ports():
                    accept = partial(self._accept_connection, index, port)
                    stack.callback((await asyncio.start_server(accept, LOOPBACK_HOST, port)).close)
            while not self._is_stopped:  # noqa: ASYNC110
                await asyncio.sleep(_POLL_SECONDS)

    def stop(self) -> None:
        self._is_stopped = True

    def _accept_connection(
        self, index: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = asyncio.create_task(self._relay_connection(index, port, reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: writer.close())

    async def _relay_connection(
        self, index: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        source_port = writer.get_extra_info("peername")[1]
        link = frozenset((await self._lookups.submit_request((source_port, port)), index))
        try:
            server_reader, server_writer = await asyncio.open_connection(BIND_HOST, port)
            with contextlib.closing(server_writer):
                async with asyncio.TaskGroup() as tasks:
                    for source, target in ((reader, server_writer), (server_reader, writer)):
                        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
                        tasks.create_task(_receive_chunks(source, chunks))
                        tasks.create_task(self._deliver_chunks(link, chunks, target))
        except* ConnectionError:
            pass

    async def _deliver_chunks(
        self,
        link: frozenset[int],
        chunks: asyncio.Queue[tuple[float, bytes]],
        writer: asyncio.StreamWriter,
    ) -> None:
        while True:
            receive_time, chunk = await chunks.get()
            while True:
                due_time = receive_time + self._one_way_delays.get(link, 0.0)
                if (remaining_seconds := due_time - time.monotonic()) <= 0:
                    break
                await asyncio.sleep(min(remaining_seconds, _POLL_SECONDS))
            if not chunk or link in self._rejecting_links:
                raise ConnectionResetError
            writer.write(chunk)
            await writer.drain()

    def _find_sources(self, port_pairs: list[tuple[int, int]]) -> list[int]:
        """Return who opened each connection, given as its source and target port."""
        # A connection of the proxy to `BIND_HOST` can have the same two ports.
        socket_names = {
            (int(fields[1][-4:], 16), int(fields[2][-4:], 16)): f"socket:[{fields[9]}]"
            for fields in map(str.split, Path("/proc/net/tcp").read_text().splitlines())
            if fields[3] == _ESTABLISHED and fields[2].startswith(_ENCODED_LOOPBACK_HOST)
        }
        indexes = {}
        for process_id, index in self.replica_set.index_process_ids().items():
            with contextlib.suppress(OSError), os.scandir(f"/proc/{process_id}/fd") as entries:
                for entry in entries:
                    with contextlib.suppress(OSError):
                        indexes[os.fspath(Path(entry).readlink())] = index
        return [indexes.get(socket_names.get(pair), CLIENTS) for pair in port_pairs]


async def _receive_chunks(
    reader: asyncio.StreamReader, chunks: asyncio.Queue[tuple[float, bytes]]
) -> None:
    chunk = None
    while chunk != b"":
        chunk = await reader.read(_MAX_CHUNK_BYTES)
        chunks.put_nowait((time.monotonic(), chunk))


@contextlib.contextmanager
def run_replica_network(directory: Path, **settings: object) -> Iterator[ReplicaNetwork]:
    """Yield the network of an initialized set, whose servers also accept fail points."""
    replica_set = ReplicaSet(directory, bind_host=BIND_HOST, **settings)
    replica_set.supervisor_arguments = ("-m", "testing.fail_point_supervisor")
    network = ReplicaNetwork(replica_set)
    with ThreadPoolExecutor(1) as executor:
        relay = executor.submit(asyncio.run, network.run())
        try:
            with replica_set.run():
                yield network
        finally:
            network.stop()
            relay.result()
