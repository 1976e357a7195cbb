"""Large messages on a simulated link of 256 kbit/s with a round trip of 300 ms."""

import asyncio
import hashlib
import random
from contextlib import asynccontextmanager

import pytest
from websockets.exceptions import ConnectionClosed

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.pieces import Piece, PieceAcknowledgement, PieceBuffers
from lattice_exchange.protocol.gateway.seller_channel import Channel, encode_frame
from lattice_exchange.protocol.gateway.seller_messages import Acknowledgement
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    GetPilotCopy,
    PilotCopy,
)
from testing.virtual_time import VirtualTimeLoop

BYTES_PER_SECOND, DELAY_SECONDS = 32_000, 0.15
COPY = PilotCopy("pilot", "table", random.Random(0).randbytes(2_000_000))
TRANSFER_SECONDS = len(COPY.content) / BYTES_PER_SECOND


class SlowSocket:
    """One end of a link with an unbounded queue, so that only the channel limits the delay."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.sent_bytes = bytes_per_second, 0
        self.incoming, self.peer, self._idle_at = asyncio.Queue(), None, 0.0

    async def send(self, frame):
        loop = asyncio.get_running_loop()
        self._idle_at = max(self._idle_at, loop.time()) + len(frame) / self.bytes_per_second
        self.sent_bytes += len(frame)
        loop.call_at(self._idle_at + DELAY_SECONDS, self.peer.incoming.put_nowait, frame)

    async def recv(self):
        if (frame := await self.incoming.get()) is None:
            raise ConnectionClosed(None, None)
        return frame


class Link:
    """A gateway and a seller that returns `COPY`, over successive connections."""

    def __init__(self, bytes_per_second=BYTES_PER_SECOND):
        self.bytes_per_second = bytes_per_second
        self.buffers = PieceBuffers(), PieceBuffers()
        self.requests, self.sockets = [], []

    async def answer_request(self, request):
        self.requests.append(request)
        return COPY if isinstance(request, GetPilotCopy) else Acknowledgement()

    @asynccontextmanager
    async def connect_gateway(self):
        sockets = SlowSocket(self.bytes_per_second), SlowSocket(self.bytes_per_second)
        sockets[0].peer, sockets[1].peer = sockets[::-1]
        self.sockets += sockets
        channels = [Channel(x, buffers=y) for x, y in zip(sockets, self.buffers, strict=True)]
        tasks = [
            asyncio.create_task(x.serve_requests(self.answer_request, print)) for x in channels
        ]
        try:
            yield channels[0]
        finally:
            for socket in sockets:
                socket.incoming.put_nowait(None)
            await asyncio.gather(*tasks)

    def count_sent_bytes(self):
        return sum(socket.sent_bytes for socket in self.sockets)


def run_simulation(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine), runner.get_loop().time()


def transfer_copy(gateway, direction, timeout_seconds=5):
    if direction == "upload":
        request, reply_type = GetPilotCopy("pilot"), PilotCopy
    else:
        request, reply_type = COPY, Acknowledgement
    return gateway.send_request(request, reply_type, timeout_seconds=timeout_seconds)


@pytest.mark.parametrize("direction", ["upload", "download"])
@pytest.mark.parametrize("rate_factor", [1, 8])
def test_short_requests_pass_a_large_message_that_fills_the_link(direction, rate_factor):
    link = Link(rate_factor * BYTES_PER_SECOND)

    async def send_short_requests():
        async with link.connect_gateway() as gateway:
            transfer = asyncio.create_task(transfer_copy(gateway, direction))
            while not transfer.done():
                await gateway.send_request(CloseTraining("p"), Acknowledgement, timeout_seconds=2)
            return transfer.result()

    reply, simulated_seconds = run_simulation(send_short_requests())

    assert [reply, *link.requests].count(COPY) == 1
    assert simulated_seconds < 1.05 * TRANSFER_SECONDS / rate_factor + 3


@pytest.mark.parametrize("direction", ["upload", "download"])
def test_message_continues_after_each_reset(direction):
    link = Link()

    async def repeat_transfer():
        for _ in range(20):
            async with link.connect_gateway() as gateway:
                transfer = asyncio.create_task(transfer_copy(gateway, direction))
                await asyncio.wait([transfer], timeout=10)
            if not isinstance(
                result := (await asyncio.gather(transfer, return_exceptions=True))[0],
                ConnectionError,
            ):
                return result

    reply, _ = run_simulation(repeat_transfer())

    assert [reply, *link.requests].count(COPY) == 1
    assert len(link.sockets) > 10
    assert link.count_sent_bytes() < 1.25 * len(COPY.content)


def test_reply_stops_when_nobody_awaits_it_and_continues_for_the_next_request():
    link = Link()

    async def cancel_and_repeat():
        async with link.connect_gateway() as gateway:
            transfer = asyncio.create_task(transfer_copy(gateway, "upload"))
            await asyncio.sleep(TRANSFER_SECONDS / 2)
            transfer.cancel()
            await asyncio.sleep(TRANSFER_SECONDS)
            return link.count_sent_bytes(), await transfer_copy(gateway, "upload")

    (first_bytes, reply), _ = run_simulation(cancel_and_repeat())

    assert reply == COPY
    assert first_bytes < 0.55 * len(COPY.content)
    assert link.count_sent_bytes() < 1.1 * len(COPY.content)


def test_message_restarts_if_the_receiver_has_dropped_its_first_part():
    link = Link()

    async def drop_buffer():
        async with link.connect_gateway() as gateway:
            transfer = asyncio.create_task(transfer_copy(gateway, "upload", TRANSFER_SECONDS))
            await asyncio.sleep(10)
            link.buffers[0]._buffers.clear()
            return await transfer

    assert run_simulation(drop_buffer())[0] == COPY


def test_concurrent_equal_messages_are_each_delivered_once():
    link = Link()

    async def send_twice():
        async with link.connect_gateway() as gateway:
            await asyncio.gather(*(transfer_copy(gateway, "download", 60) for _ in range(2)))
            await asyncio.sleep(10)

    run_simulation(send_twice())

    assert link.requests == [COPY, COPY]


@pytest.mark.parametrize("bytes_per_second", [1e-3, 1_000])
def test_stalled_or_trickling_reply_times_out(bytes_per_second):
    link = Link()

    async def slow_down():
        async with link.connect_gateway() as gateway:
            transfer = asyncio.create_task(transfer_copy(gateway, "upload", 20))
            await asyncio.sleep(10)
            link.sockets[1].bytes_per_second = bytes_per_second
            with pytest.raises(TimeoutError):
                await transfer

    assert run_simulation(slow_down())[1] < 60


def build_piece(content, total_bytes, digest=bytes(32)):
    return Piece("request", digest, total_bytes, 0, content)


@pytest.mark.parametrize(
    ("frames", "expected_message"),
    [
        ([("piece", build_piece(b"x", 1))], "does not match its digest"),
        ([("piece", build_piece(bytes(4_096), 20_000))], "exceeds max_bytes"),
        ([("piece", ["request", bytes(32), 8_000, 0, b"x"])], "got 1 bytes"),
        ([("piece", build_piece(bytes(4_096), 8_000))] * 4, "3 pieces are unacknowledged"),
        ([("acknowledgement", PieceAcknowledgement(0))], "no piece awaits"),
    ],
)
def test_invalid_piece_ends_the_connection(frames, expected_message):
    async def receive_frames():
        socket = SlowSocket(BYTES_PER_SECOND)
        for kind, body in frames:
            socket.incoming.put_nowait(encode_frame(kind, 1, body))
        await Channel(socket, buffers=PieceBuffers(10_000)).serve_requests(None, print)

    with pytest.raises(LatticeError, match=expected_message):
        run_simulation(receive_frames())


def test_buffers_are_bounded_and_expire():
    digests = [hashlib.sha256(bytes([index])).digest() for index in range(3)]

    async def fill_buffers():
        buffers = PieceBuffers(max_bytes=10_000)
        for digest in digests:
            buffers.add_piece(build_piece(bytes(4_096), 8_000, digest))
        byte_counts = list(map(buffers.count_bytes, digests))
        await asyncio.sleep(601)
        return byte_counts, list(map(buffers.count_bytes, digests))

    assert run_simulation(fill_buffers())[0] == ([0, 4_096, 4_096], [0, 0, 0])
