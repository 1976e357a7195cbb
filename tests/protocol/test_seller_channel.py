import asyncio
from contextlib import suppress

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from websockets.exceptions import ConnectionClosed

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_channel
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import (
    Channel,
    RefusedError,
    decode_frame,
    encode_frame,
)
from lattice_exchange.protocol.gateway.training_messages import TrainingRound

VALID_FRAMES = [
    encode_frame("request", 1, message)
    for message in (
        TrainingRound("p", 0, bytes(8), (0.1, 0.2), 0.0),
        messages.Checkpoint(1, 1, (messages.Spending(1, "pilot", (0.5,) * 13),)),
        messages.PossessionChallenge("c", "a", bytes(32), (messages.SegmentReference("s", "v"),)),
    )
]


class QueueSocket:
    """One end of a connection in memory. Receiving None closes it."""

    def __init__(self, incoming, outgoing):
        self.incoming, self.send = incoming, outgoing.put

    async def recv(self):
        if (frame := await self.incoming.get()) is None:
            raise ConnectionClosed(None, None)
        return frame


def run_exchange(handler, scenario):
    """Return what `scenario(client, client_socket)` returns, and the handler's exceptions."""
    errors = []

    async def connect_ends():
        queues = asyncio.Queue(), asyncio.Queue()
        sockets = QueueSocket(*queues), QueueSocket(*reversed(queues))
        channels = [Channel(socket, max_concurrent_requests=3) for socket in sockets]
        tasks = [
            asyncio.create_task(end.serve_requests(handler, errors.append)) for end in channels
        ]
        result = await scenario(channels[0], sockets[0])
        for task in tasks:
            task.cancel()
        return result

    return asyncio.run(connect_ends()), errors


def send_requests(client, commitment_ids):
    requests = (
        client.send_request(messages.ListingState(name), messages.ListingState, timeout_seconds=60)
        for name in commitment_ids
    )
    return asyncio.gather(*requests, return_exceptions=True)


def test_reply_that_cannot_be_sent_is_repeated(monkeypatch):
    failures, send_frame = [OSError("disk full")] * 3, Channel.send_frame

    async def fail_replies(channel, kind, *arguments):
        if kind == "reply" and failures:
            raise failures.pop()
        await send_frame(channel, kind, *arguments)

    monkeypatch.setattr(Channel, "send_frame", fail_replies)
    monkeypatch.setattr(seller_channel, "_REPLY_RETRY_SECONDS", 0)

    replies, errors = run_exchange(
        lambda message: asyncio.sleep(0, message), lambda client, _: send_requests(client, "0")
    )

    assert (replies, len(errors)) == ([messages.ListingState("0")], 1)


def test_replies_out_of_order_reach_their_requests_and_overload_is_refused():
    async def echo_request(message):
        for _ in range(100 - 10 * int(message.commitment_id)):
            await asyncio.sleep(0)
        return message

    replies, _ = run_exchange(echo_request, lambda client, _: send_requests(client, "0123"))

    assert [reply.commitment_id for reply in replies[:3]] == ["0", "1", "2"]
    assert replies[3].code == messages.RefusalCode.RATE_LIMITED


def test_failures_become_fixed_codes():
    async def handle_request(message):
        if message.commitment_id == "crash":
            raise ValueError("secret")
        return messages.Acknowledgement()

    (crash, invalid, wrong_type), errors = run_exchange(
        handle_request, lambda client, _: send_requests(client, ["crash", "line\n", "valid"])
    )

    assert crash.args == RefusedError(messages.RefusalCode.INTERNAL_ERROR).args
    assert invalid.code == messages.RefusalCode.INVALID_REQUEST
    assert "expected a ListingState reply" in wrong_type.message
    assert [error.args for error in errors] == [("secret",)]


def test_closure_fails_the_pending_request():
    async def close_during_request(client, socket):
        replies = send_requests(client, ["c"])
        await asyncio.sleep(0)
        await socket.incoming.put(None)
        return await replies

    (reply,), _ = run_exchange(lambda message: asyncio.Event().wait(), close_during_request)

    assert isinstance(reply, ConnectionError)


def test_other_protocol_version_is_refused():
    frame = msgspec.msgpack.decode(VALID_FRAMES[0]) | {"version": 1}

    with pytest.raises(LatticeError, match="unsupported_version"):
        decode_frame(msgspec.msgpack.encode(frame))


@settings(derandomize=True, max_examples=1_500, deadline=None)
@given(st.sampled_from(VALID_FRAMES), st.integers(0, 250), st.integers(0, 4), st.binary(max_size=9))
def test_corrupted_frame_is_refused_or_is_a_valid_message(frame, index, length, replacement):
    index %= len(frame)
    corrupted = frame[:index] + replacement + frame[index + length :]

    with suppress(LatticeError):
        message = messages.decode_message(decode_frame(corrupted).body)
        assert (
            msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message)) == message
        )
