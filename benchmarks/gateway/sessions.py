"""Mutual-TLS sessions that dial, greet and send heartbeats as idle sellers' nodes do."""

import asyncio
import itertools
import random
import ssl
from collections.abc import Sequence
from contextlib import suppress

import uvloop
from websockets.asyncio.client import connect
from websockets.exceptions import WebSocketException

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_handshake import build_handshake_headers
from lattice_exchange.protocol.tls import TlsFiles, create_client_context
from lattice_exchange.protocol.training_messages import Budget

_HEARTBEAT = messages.Heartbeat(
    None, messages.Policy(), Budget(4, 0.25, 0.75, 0.2, 0.75, 0.2, 3.5, 10.0, 1e-6)
)
# The timing of `seller/{node,outbox,keepalive}.py`. The delay is that after several failures.
_TIMEOUTS = {"open_timeout": 5, "ping_interval": 2, "ping_timeout": 6, "close_timeout": 1}
_RECONNECT_SECONDS = 3.0


def run_sessions(urls: Sequence[str], tls_files: Sequence[TlsFiles], start_barrier) -> None:
    """Hold one session for each of `tls_files`, from `start_barrier` until the process ends."""
    contexts = [create_client_context(files) for files in tls_files]
    start_barrier.wait()

    async def hold_sessions() -> None:
        await asyncio.gather(*(_keep_connected(urls, context) for context in contexts))

    uvloop.run(hold_sessions())


async def _keep_connected(urls: Sequence[str], context: ssl.SSLContext) -> None:
    for url in itertools.cycle(random.sample(urls, len(urls))):
        await asyncio.sleep(random.uniform(0.5, 1) * _RECONNECT_SECONDS / len(urls))
        with suppress(OSError, WebSocketException, RefusedError):
            await _run_session(url, context)


async def _run_session(url: str, context: ssl.SSLContext) -> None:
    async with connect(
        url,
        ssl=context,
        proxy=None,
        compression=None,
        additional_headers=build_handshake_headers("benchmark"),
        **_TIMEOUTS,
    ) as connection:
        channel = Channel(connection)
        async with run_in_background(channel.serve_requests(None, print)):
            welcome = await channel.send_request(
                messages.Hello(), messages.Welcome, timeout_seconds=30
            )
            while True:
                await channel.send_notification(_HEARTBEAT)
                await asyncio.sleep(welcome.heartbeat_interval_seconds)
