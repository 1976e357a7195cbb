"""Typed calls between the nodes that run the same code, with cancellation and failure detection.

A call has no short timeout, because a busy node is slow but must keep its tasks. Instead a late
call starts a readiness probe, which waits for no worker. A node that fails it is suspected until it
passes another. Only late calls and suspected nodes cause probes, so idle pairs cost nothing.
"""

import asyncio
import itertools
import math
import uuid
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterator, Set
from contextlib import AsyncExitStack
from dataclasses import dataclass
from typing import Generic, TypeVar

import msgspec
import structlog
from prometheus_client import CollectorRegistry, Counter

from lattice_exchange.exchange.background import get_loop_time, start_subtask
from lattice_exchange.exchange.errors import RateLimitError, UnconfirmedSellerError
from lattice_exchange.exchange.gateway.peer_transfers import PeerTransfers
from lattice_exchange.exchange.gateway.presence import Announcements, PresenceView
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.placement.decaying_delay import DecayingDelay
from lattice_exchange.exchange.workers.worker_pool import NodeLoad
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.tracing.spans import (
    Span,
    attach_remote_span,
    get_request_id,
    serve_remote_request,
    start_span,
)

RequestT = TypeVar("RequestT")
ReplyT = TypeVar("ReplyT")

RECOVERY_INTERVAL_SECONDS = 1.0
# The nodes, in distinct failure domains, that may have a copy of a cached file.
HOLDER_COUNT = 2
# For about this long after a failure, the other nodes value its tasks with cold caches.
FAILOVER_SECONDS = 60.0
# A call is late if its node has sent no reply for this long.
_SILENCE_SECONDS = 0.25
# Under overload all calls are late, so a node that has passed a probe gets no other for this long.
_PROBE_INTERVAL_SECONDS = 1.0
# A silent node fails a probe this long after this node's own check of the store. Each suspicion
# that ends within `_FALSE_ALARM_SECONDS` adds as much again, which is then forgotten gradually.
_PROBE_TOLERANCE_SECONDS = 0.5
_FALSE_ALARM_SECONDS = 3.0
_FALSE_ALARM_MEMORY_SECONDS = 60.0
_MAX_FURTHER_TOLERANCE_SECONDS = 2.0
# A node that answers a ping is only waiting for the store, whose latency has a long tail.
_PING_DELAY_SECONDS = 0.1
_STORE_TOLERANCE_SECONDS = 1.0
_PROBE_TIMEOUT_SECONDS = 5.0
_CALL_TIMEOUT_SECONDS = 3_600.0

_logger = structlog.get_logger()


@dataclass(frozen=True)
class PeerMethod(Generic[RequestT, ReplyT]):
    """One kind of call. If it `is_bulk`, it uses the connection for transfers."""

    name: str
    request_type: type[RequestT]
    reply_type: type[ReplyT]
    is_bulk: bool = False


class _Failure(msgspec.Struct, frozen=True):
    code: ErrorCode
    message: str
    retry_after_seconds: float | None
    is_seller_unconfirmed: bool

    def build_error(self) -> LatticeError:
        if self.retry_after_seconds is not None:
            return RateLimitError(self.message, self.retry_after_seconds)
        if self.is_seller_unconfirmed:
            return UnconfirmedSellerError(self.message)
        return LatticeError(self.code, self.message)


# The ID of the traced request, if any, and the method's request.
_CALL_TYPE = tuple[str | None, msgspec.Raw]
_REPLY_TYPE = tuple[_Failure | None, msgspec.Raw, Span | None]
_REPORT_LOAD = PeerMethod("report_load", type(None), NodeLoad)
_PING_NODE = PeerMethod("ping_node", type(None), type(None))
_CANCEL_CALL = PeerMethod("cancel_call", bytes, type(None))


class Peers:
    """Nodes are named by their gateway URLs. A call of this node's own URL is a function call.

    Args:
        code_version: Calls carry prepared tasks, so a node with other code refuses them.
        check_store: Returns once this node has read the store. It tells a failed peer from an
            outage of the store, and from a stall of this node.
        report_load: Returns this node's load, or raises `unavailable` if it is not ready.

    Attributes:
        suspected_urls: The nodes that have failed their latest probe.
        silent_urls: Those of them that have answered no other call meanwhile.
    """

    def __init__(
        self,
        presence: PresenceView,
        transfers: PeerTransfers,
        code_version: str,
        check_store: Callable[[], Awaitable[None]],
        report_load: Callable[[], Awaitable[NodeLoad]],
        registry: CollectorRegistry,
    ) -> None:
        self._call_counter = Counter(
            "lattice_peer_calls", "Calls of other nodes.", ["method"], registry=registry
        )
        self.own_url = presence.gateway_url
        self.suspected_urls: set[str] = set()
        self.silent_urls: set[str] = set()
        self._presence = presence
        self._transfers = transfers
        self._code_version = code_version
        self._check_store = check_store
        self._report_load = report_load
        self._replied_at: dict[str, float] = {}
        self._suspected_at: dict[str, float] = {}
        self._further_tolerance = DecayingDelay(_FALSE_ALARM_MEMORY_SECONDS)
        self._next_probe_times: dict[str, float] = {}
        self._local_handlers: dict[str, Callable[..., Awaitable[object]]] = {}
        self._served_calls: dict[bytes, asyncio.Task[object] | None] = {}
        self._probes: KeyedTasks[NodeLoad | None] = KeyedTasks("probe_node")
        self._cancellations: KeyedTasks[None] = KeyedTasks("cancel_call")
        self.register_method(_REPORT_LOAD, lambda _: report_load())
        self.register_method(_PING_NODE, lambda _: asyncio.sleep(0))
        self.register_method(_CANCEL_CALL, self._cancel_served_call)

    def rank_nodes(self, key: str) -> list[str]:
        """Return the unsuspected nodes that value with this code, in `key`'s rendezvous order."""
        urls = self._presence.rank_nodes(key, self._code_version, for_buyers=True)
        return [url for url in urls if url not in self.suspected_urls]

    def spread_nodes(self, key: str) -> list[str]:
        """Return `rank_nodes(key)`, with one node of each failure domain before any second one."""
        domains = self.map_failure_domains()
        counters = defaultdict[str, Iterator[int]](itertools.count)
        return sorted(self.rank_nodes(key), key=lambda url: next(counters[domains[url]]))

    def map_failure_domains(self) -> dict[str, str]:
        """Return each live node's failure domain by URL. A node without one has its own."""
        nodes: list[Announcements | PresenceView]
        nodes = [self._presence, *self._presence.peer_announcements.values()]
        return {x.gateway_url: x.failure_domain or x.gateway_url for x in nodes}

    async def find_holder(
        self,
        key: str,
        method: PeerMethod[RequestT, bool],
        request: RequestT,
        excluded_urls: Collection[str] = (),
    ) -> str | None:
        """Return the first of the `HOLDER_COUNT` leading `spread_nodes(key)` to reply True."""

        async def ask_node(url: str) -> str | None:
            with suppress_error(ErrorCode.UNAVAILABLE):
                return url if await self.call_node(url, method, request) else None
            return None

        urls = self.spread_nodes(key)[:HOLDER_COUNT]
        async with AsyncExitStack() as stack:
            subtasks = (start_subtask(ask_node(x)) for x in urls if x not in excluded_urls)
            calls = [await stack.enter_async_context(subtask) for subtask in subtasks]
            for call in asyncio.as_completed(calls):
                if (url := await call) is not None:
                    return url
        return None

    def list_api_urls(self) -> dict[str, str]:
        """Return the API URL of each live node with this code, and of this one, by gateway URL."""
        announcements = self._presence.peer_announcements.values()
        peers = (item for item in announcements if item.cache_version == self._code_version)
        return {x.gateway_url: x.api_url for x in peers} | {self.own_url: self._presence.api_url}

    def has_recent_failure(self) -> bool:
        """Return whether a node became suspected within `FAILOVER_SECONDS`, and is not back."""
        return any(get_loop_time() - x < FAILOVER_SECONDS for x in self._suspected_at.values())

    def register_method(
        self, method: PeerMethod[RequestT, ReplyT], handler: Callable[[RequestT], Awaitable[ReplyT]]
    ) -> None:
        """Answer the calls of `method` with `handler`. The caller gets its `LatticeError`."""

        async def serve_call(call_id: bytes, content: bytes) -> bytes:
            self._served_calls[call_id] = asyncio.current_task()
            request_id, request = msgspec.msgpack.decode(content, type=_CALL_TYPE)
            failure, reply = None, None
            try:
                with serve_remote_request(request_id, self._presence.node_id) as span:
                    reply = await handler(msgspec.msgpack.decode(request, type=method.request_type))
            except LatticeError as error:
                delay = error.retry_after_seconds if isinstance(error, RateLimitError) else None
                is_unconfirmed = isinstance(error, UnconfirmedSellerError)
                failure = _Failure(error.code, error.message, delay, is_unconfirmed)
            finally:
                del self._served_calls[call_id]
            return msgspec.msgpack.encode((failure, reply, span))

        self._local_handlers[method.name] = handler
        self._transfers.register_handler(f"{self._code_version}/{method.name}", serve_call)

    async def call_node(
        self, url: str, method: PeerMethod[RequestT, ReplyT], request: RequestT
    ) -> ReplyT:
        """Return the reply, or raise the handler's error, or `unavailable` if the node has failed.

        After `unavailable`, `suspected_urls` tells whether the node or only this call has failed.
        """
        if url == self.own_url:
            return await self._local_handlers[method.name](request)  # type: ignore[return-value]
        if url in self.suspected_urls:
            raise _build_unavailable_error()
        call_id = uuid.uuid4().bytes
        sending = self._send_call(url, method, request, _CALL_TIMEOUT_SECONDS, call_id)
        async with start_subtask(sending) as call:
            try:
                await self.watch_call(url, call, self.suspected_urls)
            finally:
                if not call.done():
                    self._cancellations.start_task(call_id, self._cancel_call, url, call_id)
        try:
            return call.result()
        except LatticeError as error:
            if error.code is ErrorCode.UNAVAILABLE:
                await self.probe_node(url)
            raise

    async def query_node(
        self,
        url: str,
        method: PeerMethod[RequestT, ReplyT],
        request: RequestT,
        timeout_seconds: float,
    ) -> ReplyT:
        """Like `call_node`, with a timeout instead of probes, for a node that need not be ready."""
        if url == self.own_url:
            return await self.call_node(url, method, request)
        return await self._send_call(url, method, request, timeout_seconds)

    async def watch_call(self, url: str, call: asyncio.Task[ReplyT], failed_urls: Set[str]) -> None:
        """Return when `call` has ended, or raise `unavailable` once `url` is in `failed_urls`.

        Pass `suspected_urls`, or `silent_urls` if the call needs no ready node.
        """
        async with start_subtask(self._watch_node(url, failed_urls)) as watcher:
            await asyncio.wait([call, watcher], return_when=asyncio.FIRST_COMPLETED)
        if not call.done():
            raise _build_unavailable_error()

    async def probe_node(self, url: str) -> NodeLoad | None:
        """Return the node's load, or None if it is not ready. Concurrent callers share a probe."""
        return await asyncio.shield(self._probes.start_task(url, self._run_probe, url))

    async def probe_suspected_nodes(self) -> None:
        """Probe the nodes that this one suspects, or whose heartbeats any node has missed.

        Call it every `RECOVERY_INTERVAL_SECONDS`.
        """
        peers, silent_ids = self._presence.peer_announcements, self._presence.suspected_process_ids
        silent_ids = silent_ids.union(*(x.suspected_process_ids for x in peers.values()))
        overdue_urls = {peers[process_id].gateway_url for process_id in silent_ids & peers.keys()}
        live_urls = self.list_api_urls().keys()
        self.suspected_urls.intersection_update(live_urls)
        self.silent_urls.intersection_update(live_urls)
        for url in self.suspected_urls | (overdue_urls & live_urls):
            self._probes.start_task(url, self._run_probe, url)

    async def close(self) -> None:
        """Cancel the probes."""
        await asyncio.gather(self._probes.close(), self._cancellations.close())

    async def _send_call(
        self,
        url: str,
        method: PeerMethod[RequestT, ReplyT],
        request: RequestT,
        timeout_seconds: float,
        call_id: bytes | None = None,
    ) -> ReplyT:
        self._call_counter.labels(method.name).inc()
        with start_span("node.call", "remote", method=method.name, url=url) as call_span:
            content = await self._transfers.call_peer(
                url,
                f"{self._code_version}/{method.name}",
                call_id or uuid.uuid4().bytes,
                msgspec.msgpack.encode((call_span and get_request_id(), request)),
                timeout_seconds=timeout_seconds,
                is_bulk=method.is_bulk,
            )
            failure, reply, span = msgspec.msgpack.decode(content or b"", type=_REPLY_TYPE)
            attach_remote_span(span)
        if failure is not None:
            raise failure.build_error()
        self._replied_at[url] = get_loop_time()
        return msgspec.msgpack.decode(reply, type=method.reply_type)

    async def _watch_node(self, url: str, failed_urls: Set[str]) -> None:
        while True:
            await asyncio.sleep(_SILENCE_SECONDS)
            late_at = self._replied_at.get(url, -math.inf) + _SILENCE_SECONDS
            is_due = get_loop_time() >= max(late_at, self._next_probe_times.get(url, -math.inf))
            if is_due and await self.probe_node(url):
                self._next_probe_times[url] = get_loop_time() + _PROBE_INTERVAL_SECONDS
            if url in failed_urls:
                return

    async def _run_probe(self, url: str) -> NodeLoad | None:
        with suppress_error(ErrorCode.UNAVAILABLE):
            if url == self.own_url:
                return await self._report_load()
            started_at = get_loop_time()
            sending = self._send_call(url, _REPORT_LOAD, None, _PROBE_TIMEOUT_SECONDS)
            async with start_subtask(sending) as probe:
                await self._check_store()
                await self._wait_for_probe(url, probe, get_loop_time() - started_at)
                if probe.done() or self._replied_at.get(url, -math.inf) >= started_at:
                    self.silent_urls.discard(url)
                else:
                    self.silent_urls.add(url)
                if probe.done() and probe.exception() is None:
                    self._clear_suspicion(url)
                    return probe.result()
                if url not in self.suspected_urls:
                    self.suspected_urls.add(url)
                    self._suspected_at[url] = get_loop_time()
                    _logger.info("peer_suspected", url=url, is_silent=not probe.done())
        return None

    async def _wait_for_probe(
        self, url: str, probe: asyncio.Task[NodeLoad], own_seconds: float
    ) -> None:
        """Return when `probe` has ended, or is too late for a store check of `own_seconds`."""
        started_at = get_loop_time()
        await asyncio.wait([probe], timeout=_PING_DELAY_SECONDS)
        if probe.done():
            return
        async with start_subtask(self._send_call(url, _PING_NODE, None, _PROBE_TIMEOUT_SECONDS)):
            tolerance_seconds = _PROBE_TOLERANCE_SECONDS + self._further_tolerance.get_seconds()
            for seconds in (tolerance_seconds, tolerance_seconds + _STORE_TOLERANCE_SECONDS):
                deadline = started_at + own_seconds + seconds
                await asyncio.wait([probe], timeout=deadline - get_loop_time())
                if self._replied_at.get(url, -math.inf) < started_at:
                    break

    def _clear_suspicion(self, url: str) -> None:
        self.suspected_urls.discard(url)
        is_false_alarm = (
            get_loop_time() - self._suspected_at.pop(url, -math.inf) < _FALSE_ALARM_SECONDS
        )
        if (
            is_false_alarm
            and self._further_tolerance.get_seconds() < _MAX_FURTHER_TOLERANCE_SECONDS
        ):
            self._further_tolerance.add_seconds(_PROBE_TOLERANCE_SECONDS)

    async def _cancel_call(self, url: str, call_id: bytes) -> None:
        with suppress_error(ErrorCode.UNAVAILABLE):
            await self._send_call(url, _CANCEL_CALL, call_id, _PROBE_TIMEOUT_SECONDS)

    async def _cancel_served_call(self, call_id: bytes) -> None:
        if (task := self._served_calls.get(call_id)) is not None:
            task.cancel()


def _build_unavailable_error() -> LatticeError:
    return LatticeError(ErrorCode.UNAVAILABLE, "another exchange node has failed a readiness probe")
