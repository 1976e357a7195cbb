"""Mutual-TLS sessions that dial, greet and send heartbeats as idle sellers' nodes do."""

import asyncio
import multiprocessing
import random
import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.process import BaseProcess
from threading import Barrier

import uvloop
from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import WebSocketException

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_handshake import (
    FAILOVER_CLOSE_CODE,
    build_handshake_headers,
)
from lattice_exchange.protocol.gateway.training_messages import Budget
from lattice_exchange.protocol.network.tls import TlsFiles, create_client_context

# The timing of `seller/{node,outbox,keepalive}.py`. The delay is that after several failures.
_TIMEOUTS = {"open_timeout": 5, "ping_interval": 2, "ping_timeout": 6, "close_timeout": 1}
_RECONNECT_SECONDS = 3.0
_CLIENT_PROCESS_COUNT = 3
# uvloop raises RuntimeError for a write to a closed transport.
_CONNECTION_ERRORS = (OSError, RuntimeError, WebSocketException, RefusedError)
# With more handshakes at once, one process would itself make them time out.
_dial_slots = asyncio.Semaphore(64)


class ScriptedSession:
    """One seller's connection. It reports the commitment that the exchange lists for it."""

    policy = messages.Policy(approved_purposes=())
    budget = Budget(4, 0.25, 0.75, 0.2, 0.75, 0.2, 3.5, 10.0, 1e-6)
    schema_hash: str | None = None

    def __init__(self, urls: Sequence[str], tls_files: TlsFiles) -> None:
        self._urls = random.sample(urls, len(urls))
        self._context = create_client_context(tls_files)
        self._headers = build_handshake_headers(secrets.token_hex(8))
        self._session_number = self._sequence_number = 0
        self._successor: ClientConnection | None = None
        self.channel: Channel | None = None
        self.checkpoint: messages.Checkpoint | None = None
        self.commitment_id: str | None = None

    async def keep_connected(self) -> None:
        """Run one session after another, until cancelled."""
        while True:
            with suppress(*_CONNECTION_ERRORS):
                connection, self._successor = self._successor, None
                if connection is None:
                    await asyncio.sleep(
                        random.uniform(0.5, 1) * _RECONNECT_SECONDS / len(self._urls)
                    )
                    connection = await self._dial_gateway(self._urls[0])
                await self._run_session(connection)

    async def report_commitment(self, commitment_id: str | None) -> None:
        """Send a heartbeat with `commitment_id`, which the later ones repeat."""
        self._sequence_number += commitment_id != self.commitment_id
        self.commitment_id = commitment_id
        await self.channel.send_notification(
            messages.Heartbeat(
                commitment_id, self.policy, self.budget, sequence_number=self._sequence_number
            )
        )

    async def answer_request(self, request: Message) -> Message | None:
        """Return the reply to a gateway's request."""

    async def _dial_gateway(self, url: str) -> ClientConnection:
        self._urls.sort(key=lambda item: item == url)
        async with _dial_slots:
            return await connect(
                url,
                ssl=self._context,
                proxy=None,
                compression=None,
                additional_headers=self._headers,
                **_TIMEOUTS,
            )

    async def _run_session(self, connection: ClientConnection) -> None:
        async def handle_message(message: Message) -> Message | None:
            if not isinstance(message, messages.GatewayNotice):
                return await self.answer_request(message)
            if message.suggested_url in self._urls:
                with suppress(*_CONNECTION_ERRORS):
                    self._successor = await self._dial_gateway(message.suggested_url)
                    await connection.close(FAILOVER_CLOSE_CODE)
            return None

        async with connection:
            self.channel = Channel(connection)
            async with run_in_background(self.channel.serve_requests(handle_message, print)):
                self._session_number += 1
                hello = messages.Hello(self.schema_hash, self._session_number)
                welcome = await self.channel.send_request(
                    hello, messages.Welcome, timeout_seconds=30
                )
                self.commitment_id, self.checkpoint = welcome.commitment_id, welcome.checkpoint
                self._sequence_number = max(self._sequence_number, welcome.sequence_number, 1)
                while True:
                    await self.report_commitment(self.commitment_id)
                    await asyncio.sleep(welcome.heartbeat_interval_seconds)


def run_sessions(
    urls: Sequence[str],
    tls_files: Sequence[TlsFiles],
    start_barrier: Barrier | None = None,
    create_session: Callable[[Sequence[str], TlsFiles], ScriptedSession] = ScriptedSession,
) -> None:
    """Hold one session for each of `tls_files`, from `start_barrier` until the process ends."""
    sessions = [create_session(urls, files) for files in tls_files]
    if start_barrier is not None:
        start_barrier.wait()

    async def hold_sessions() -> None:
        await asyncio.gather(*(session.keep_connected() for session in sessions))

    uvloop.run(hold_sessions())


@contextmanager
def start_sessions(
    urls: list[str],
    tls_files: list[TlsFiles],
    create_session: Callable[[Sequence[str], TlsFiles], ScriptedSession] = ScriptedSession,
) -> Iterator[list[BaseProcess]]:
    """Run the sessions in other processes while the context is open. All of them dial at once."""
    context, count = multiprocessing.get_context("spawn"), _CLIENT_PROCESS_COUNT
    barrier = context.Barrier(count + 1)
    clients = [
        context.Process(
            target=run_sessions, args=(urls, tls_files[index::count], barrier, create_session)
        )
        for index in range(count)
    ]
    for client in clients:
        client.start()
    try:
        barrier.wait()
        yield clients
    finally:
        for client in clients:
            client.kill()
