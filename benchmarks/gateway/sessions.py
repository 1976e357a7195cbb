"""Mutual-TLS sessions that dial, greet and send heartbeats as idle sellers' nodes do."""

import asyncio
import itertools
import random
from collections.abc import Sequence
from contextlib import suppress
from threading import Barrier

import uvloop
from websockets.asyncio.client import connect
from websockets.exceptions import WebSocketException

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.protocol import seller_messages as messages
from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_handshake import build_handshake_headers
from lattice_exchange.protocol.tls import TlsFiles, create_client_context
from lattice_exchange.protocol.training_messages import Budget

_POLICY = messages.Policy(approved_purposes=())
_BUDGET = Budget(4, 0.25, 0.75, 0.2, 0.75, 0.2, 3.5, 10.0, 1e-6)
# The timing of `seller/{node,outbox,keepalive}.py`. The delay is that after several failures.
_TIMEOUTS = {"open_timeout": 5, "ping_interval": 2, "ping_timeout": 6, "close_timeout": 1}
_RECONNECT_SECONDS = 3.0
# With more handshakes at once, one process would itself make them time out.
_dial_slots = asyncio.Semaphore(64)


class ScriptedSession:
    """One seller's connection. It reports the commitment that the exchange lists for it."""

    def __init__(self, urls: Sequence[str], tls_files: TlsFiles) -> None:
        self._urls = random.sample(urls, len(urls))
        self._context = create_client_context(tls_files)
        self._channel: Channel | None = None
        self.commitment_id: str | None = None

    async def keep_connected(self) -> None:
        """Run one session after another, until cancelled."""
        for url in itertools.cycle(self._urls):
            await asyncio.sleep(random.uniform(0.5, 1) * _RECONNECT_SECONDS / len(self._urls))
            # uvloop raises RuntimeError for a write to a closed transport.
            with suppress(OSError, RuntimeError, WebSocketException, RefusedError):
                await self._run_session(url)

    async def report_commitment(self, commitment_id: str | None) -> None:
        """Send a heartbeat with `commitment_id`, which the later ones repeat."""
        self.commitment_id = commitment_id
        await self._channel.send_notification(messages.Heartbeat(commitment_id, _POLICY, _BUDGET))

    async def _run_session(self, url: str) -> None:
        async with _dial_slots:
            connection = await connect(
                url,
                ssl=self._context,
                proxy=None,
                compression=None,
                additional_headers=build_handshake_headers("benchmark"),
                **_TIMEOUTS,
            )
        async with connection:
            self._channel = Channel(connection)
            async with run_in_background(self._channel.serve_requests(_ignore_request, print)):
                welcome = await self._channel.send_request(
                    messages.Hello(), messages.Welcome, timeout_seconds=30
                )
                self.commitment_id = welcome.commitment_id
                while True:
                    await self.report_commitment(self.commitment_id)
                    await asyncio.sleep(welcome.heartbeat_interval_seconds)


def run_sessions(
    urls: Sequence[str], tls_files: Sequence[TlsFiles], start_barrier: Barrier | None = None
) -> None:
    """Hold one session for each of `tls_files`, from `start_barrier` until the process ends."""
    sessions = [ScriptedSession(urls, files) for files in tls_files]
    if start_barrier is not None:
        start_barrier.wait()

    async def hold_sessions() -> None:
        await asyncio.gather(*(session.keep_connected() for session in sessions))

    uvloop.run(hold_sessions())


async def _ignore_request(_: object) -> None:
    pass
