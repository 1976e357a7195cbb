"""A loopback HTTP CONNECT proxy that behaves like a long, lossy TCP path.

It delays bytes by half the round trip, caps throughput at the rate that TCP sustains under that
loss (Mathis et al., 1997), and stalls the stream for one retransmission when a segment is lost.
"""

import asyncio
import math
import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST

SEGMENT_BYTES = 1_460
MIN_RETRANSMISSION_TIMEOUT_SECONDS = 0.2
# Fewer segments than this in flight give too few duplicate acknowledgements for a fast retransmit.
FAST_RETRANSMIT_SEGMENT_COUNT = 4


@dataclass(frozen=True)
class SlowLink:
    round_trip_seconds: float
    loss_rate: float

    @property
    def bytes_per_second(self) -> float:
        if self.loss_rate == 0 or self.round_trip_seconds == 0:
            return math.inf
        return SEGMENT_BYTES / self.round_trip_seconds * math.sqrt(1.5 / self.loss_rate)

    def draw_transmission_seconds(self, byte_count: int) -> float:
        """Return how long `byte_count` bytes occupy the link. The rate already covers bulk loss."""
        segment_count = min(math.ceil(byte_count / SEGMENT_BYTES), FAST_RETRANSMIT_SEGMENT_COUNT)
        is_tail_lost = random.random() > (1 - self.loss_rate) ** segment_count
        stall_seconds = self.round_trip_seconds + MIN_RETRANSMISSION_TIMEOUT_SECONDS
        return byte_count / self.bytes_per_second + is_tail_lost * stall_seconds

    async def forward_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(maxsize=64)

        async def receive_chunks() -> None:
            free_at, chunk = 0.0, None
            while chunk != b"":
                chunk = await reader.read(2**18)
                free_at = max(free_at, time.monotonic()) + self.draw_transmission_seconds(
                    len(chunk)
                )
                await in_flight.put((free_at + self.round_trip_seconds / 2, chunk))

        async def deliver_chunks() -> None:
            while (item := await in_flight.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                writer.write(item[1])
                await writer.drain()

        try:
            with suppress(ConnectionError):
                await asyncio.gather(receive_chunks(), deliver_chunks())
        finally:
            writer.close()

    async def serve_tunnel(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        """Open the tunnel that the request names. Only its port is used: the host is loopback."""
        authority = (await reader.readuntil(b"\r\n\r\n")).split()[1]
        port = int(authority.rpartition(b":")[2])
        try:
            target_reader, target_writer = await asyncio.open_connection(LOOPBACK_HOST, port)
        except ConnectionError:
            writer.close()
            return
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(
            self.forward_bytes(reader, target_writer), self.forward_bytes(target_reader, writer)
        )


@contextmanager
def run_proxy(link: SlowLink) -> Iterator[str]:
    """Run the proxy in a thread, and yield its URL."""
    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(link.serve_tunnel, LOOPBACK_HOST, 0))
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        yield f"http://{LOOPBACK_HOST}:{server.sockets[0].getsockname()[1]}"
    finally:
        loop.call_soon_threadsafe(server.close)
