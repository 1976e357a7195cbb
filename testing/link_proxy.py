"""A TCP proxy on the loopback interface that behaves like a slow, distant and unreliable link."""

import asyncio
import socket
import threading
import time
from contextlib import suppress

_BLOCK_BYTES = 4_096


class LinkProxy:
    """Forwards to `target_port`. All connections share `bytes_per_second` in each direction.

    Attributes:
        byte_counts: The forwarded bytes, by direction.
    """

    def __init__(self, target_port, bytes_per_second, round_trip_seconds):
        self.bytes_per_second, self.round_trip_seconds = bytes_per_second, round_trip_seconds
        self.byte_counts = {"upload": 0, "download": 0}
        self._idle_times = dict.fromkeys(self.byte_counts, 0.0)
        self._target_port, self._writers = target_port, set()
        listener = socket.create_server(("127.0.0.1", 0))
        self.port = listener.getsockname()[1]
        self._loop = asyncio.new_event_loop()
        self._loop.run_until_complete(asyncio.start_server(self._serve_client, sock=listener))
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def reset_connections(self):
        """Abort every open connection, and lose the bytes in transit."""
        for writer in list(self._writers):
            self._loop.call_soon_threadsafe(writer.transport.abort)

    async def _serve_client(self, reader, writer):
        writers = {writer}
        with suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection(
                "127.0.0.1", self._target_port
            )
            writers.add(target_writer)
            self._writers |= writers
            await asyncio.gather(
                self._forward_bytes(reader, target_writer, "upload"),
                self._forward_bytes(target_reader, writer, "download"),
            )
        self._writers -= writers

    async def _forward_bytes(self, reader, writer, direction):
        def write_block(block):
            if not writer.is_closing():
                writer.write(block)

        try:
            while not writer.is_closing() and (block := await reader.read(_BLOCK_BYTES)):
                start_time = max(self._idle_times[direction], time.monotonic() - 0.01)
                self._idle_times[direction] = start_time + len(block) / self.bytes_per_second
                await asyncio.sleep(self._idle_times[direction] - time.monotonic())
                self.byte_counts[direction] += len(block)
                self._loop.call_later(self.round_trip_seconds / 2, write_block, block)
        finally:
            self._loop.call_later(self.round_trip_seconds / 2, writer.close)
