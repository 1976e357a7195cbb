"""Keeps a node connected to one gateway, and records the state of that connection."""

import asyncio
import logging
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace
from websockets.exceptions import InvalidMessage, WebSocketException

from lattice_exchange.protocol.backoff import iterate_backoff_delays
from lattice_exchange.protocol.gateway.seller_handshake import (
    FAILOVER_CLOSE_CODE,
    SECOND_NODE_MESSAGE,
)
from lattice_exchange.protocol.gateway.seller_messages import GatewayNotice
from lattice_exchange.protocol.network import certificates
from lattice_exchange.protocol.network.tls import create_client_context
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.node import diagnosis
from lattice_exchange.seller.node.outbox import Outbox, open_outbox
from lattice_exchange.seller.state.connection import ConnectionStatus, write_connection_status
from lattice_exchange.seller.state.database import SellerState

_MIN_RECONNECT_SECONDS = 0.1
_MAX_RECONNECT_SECONDS = 3.0
# A gateway that has not answered by then may be dead, so the next one is dialled beside it.
_DIAL_STAGGER_SECONDS = 1.5
# The same for its machine, which accepts a TCP connection however busy the gateway is. A lost site
# can have many, and the exchange offers a seller for only a few seconds while it dials them.
_TCP_STAGGER_SECONDS = 0.4

_logger = logging.getLogger(__name__)


class Dialer:
    """Dials the gateways in a random order, backing off after all of them have failed.

    A gateway that has lost its store is left only for one that has not. If the store itself is
    down, the node therefore stays connected, and can be quoted as soon as the store returns. A
    gateway with too many sellers is left in the same way, for the one that it suggests.

    Args:
        run_session: Serves a connection, and raises when it ends.
    """

    def __init__(
        self,
        config: SellerConfig,
        state: SellerState,
        run_session: Callable[[Outbox], Awaitable[None]],
    ) -> None:
        self._config = config
        self._state = state
        self._run_session = run_session
        self._urls = random.sample(urls := list(set(config.gateway_urls)), len(urls))
        self._delays = iterate_backoff_delays(_MIN_RECONNECT_SECONDS, _MAX_RECONNECT_SECONDS)
        self._notice = GatewayNotice()
        self._has_new_notice = asyncio.Event()
        self._status: ConnectionStatus | None = None
        self._accepting_urls: set[str] = set()
        self._dial_problems: dict[str, str] = {}

    async def keep_connected(self) -> None:
        """Run one session after another, until cancelled."""
        self._record_status(ConnectionStatus())
        outbox, upload_url = None, None
        while True:
            # Only the gateway of an interrupted upload has its first part.
            urls = sorted(self._urls, key=lambda url: url != upload_url)
            if served := outbox or await self._dial_any_gateway(urls):
                outbox = await self._serve_connection(served)
                if served.pieces.has_interrupted_message:
                    upload_url = served.gateway_url
                elif served.has_sent_heartbeat:
                    upload_url = None
            if outbox is None:
                self._record_status(ConnectionStatus(problem=self._summarize_dial_problems()))
                await asyncio.sleep(next(self._delays))

    def apply_notice(self, outbox: Outbox, notice: GatewayNotice) -> None:
        """Act on what the gateway of `outbox` reports."""
        self._notice = notice
        self._has_new_notice.set()
        problem = diagnosis.find_clock_problem(outbox.get_gateway_time())
        if notice.has_second_node:
            problem = SECOND_NODE_MESSAGE
        if problem is not None:
            _logger.warning(problem)
        self._record_status(
            ConnectionStatus(outbox.gateway_url, problem, is_paused=notice.is_paused)
        )

    async def _serve_connection(self, outbox: Outbox) -> Outbox | None:
        """Run a session until it fails, or until another connection is open, which is returned."""
        _logger.info("connected to %s", outbox.gateway_url)
        self._dial_problems.clear()
        self._urls.sort(key=lambda url: url == outbox.gateway_url)  # If it fails, try it last.
        self.apply_notice(outbox, GatewayNotice())
        started_at, successor = time.monotonic(), None
        session = asyncio.ensure_future(self._run_session(outbox))
        failover = asyncio.create_task(self._find_successor())
        try:
            await asyncio.wait([session, failover], return_when=asyncio.FIRST_COMPLETED)
            if failover.done():
                successor = failover.result()
            else:
                session.result()
        except* Exception as errors:
            self._record_problem(
                outbox.gateway_url, diagnosis.describe_failure(errors.exceptions[0])
            )
        finally:
            session.cancel()
            failover.cancel()
            await asyncio.gather(session, failover, return_exceptions=True)
            await outbox.close(None if successor is None else FAILOVER_CLOSE_CODE)
        # A greeting that timed out also took long, and must not reset the delay.
        if outbox.has_sent_heartbeat and time.monotonic() - started_at > _MAX_RECONNECT_SECONDS:
            self._delays = iterate_backoff_delays(_MIN_RECONNECT_SECONDS, _MAX_RECONNECT_SECONDS)
        return successor

    async def _find_successor(self) -> Outbox:
        """Return a connection to another gateway, opened on the current one's advice."""
        while True:
            self._has_new_notice.clear()
            notice = self._notice
            urls = [x for x in self._urls[:-1] if notice.is_isolated or x == notice.suggested_url]
            if outbox := await self._dial_any_gateway(urls):
                return outbox
            if notice.is_isolated and urls:
                await asyncio.sleep(next(self._delays))
            else:
                await self._has_new_notice.wait()

    async def _dial_any_gateway(self, urls: list[str]) -> Outbox | None:
        """Dial `urls` in order, and return the first connection that opens."""
        remaining_urls, outbox = deque(urls), None
        attempts: list[asyncio.Task[Outbox | None]] = []
        try:
            while outbox is None and (remaining_urls or not all(x.done() for x in attempts)):
                if remaining_urls:
                    self._accepting_urls.discard(url := remaining_urls.popleft())
                    attempts.append(asyncio.create_task(self._dial_gateway(url)))
                pending = [attempt for attempt in attempts if not attempt.done()]
                wait = partial(asyncio.wait, pending, return_when=asyncio.FIRST_COMPLETED)
                await wait(timeout=_TCP_STAGGER_SECONDS)
                if url in self._accepting_urls:
                    await wait(timeout=_DIAL_STAGGER_SECONDS - _TCP_STAGGER_SECONDS)
                outbox = next(filter(None, (x.result() for x in attempts if x.done())), None)
            return outbox
        finally:
            for attempt in attempts:
                attempt.cancel()
            for result in await asyncio.gather(*attempts, return_exceptions=True):
                if isinstance(result, Outbox) and result is not outbox:
                    await result.close()

    async def _dial_gateway(self, url: str) -> Outbox | None:
        try:
            context = create_client_context(self._config.tls)  # It may have been renewed.
        except OSError as error:
            self._record_problem(url, f"cannot load the files in [tls]: {error!r}")
            return None
        try:
            record_acceptance = partial(self._accepting_urls.add, url)
            return await open_outbox(self._config, self._state, url, context, record_acceptance)
        except Exception as error:
            problem = diagnosis.explain_dial_failure(self._config, url, error)
            if isinstance(error, InvalidMessage | ConnectionResetError):
                if outbox := await self._dial_with_previous_certificate(url):
                    return outbox
                problem = diagnosis.find_certificate_problem(self._config) or problem
            self._record_problem(url, problem)
            return None

    async def _dial_with_previous_certificate(self, url: str) -> Outbox | None:
        """A gateway whose clock was ahead has issued a certificate that is not valid yet."""
        tls = self._config.tls
        previous_file = certificates.get_previous_file(Path(tls.certificate_file))
        with suppress(OSError, WebSocketException):
            context = create_client_context(replace(tls, certificate_file=str(previous_file)))
            return await open_outbox(self._config, self._state, url, context)
        return None

    def _record_problem(self, url: str, problem: str) -> None:
        if self._dial_problems.get(url) != problem:
            _logger.warning("connection to %s failed: %s", url, problem)
        self._dial_problems[url] = problem

    def _summarize_dial_problems(self) -> str:
        """Name each distinct problem once, with one of the gateways that has it."""
        urls = {problem: url for url, problem in sorted(self._dial_problems.items())}
        return "\n".join(f"{url}: {problem}" for problem, url in urls.items())

    def _record_status(self, status: ConnectionStatus) -> None:
        if status != self._status:
            with suppress(OSError):  # A full disk must not end the connection.
                write_connection_status(self._state.directory, status)
                self._status = status
