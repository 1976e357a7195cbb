"""The nodes that keep copies of chunks on their disks, and the calls that reach those copies."""

import asyncio
import hashlib
import math
import time
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Literal, NamedTuple

import msgspec
from cachetools import TTLCache

from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.gateway.peer_transfers import PeerTransfers
from lattice_exchange.exchange.gateway.presence import Announcements, PresenceView
from lattice_exchange.exchange.placement.peers import Peers
from lattice_exchange.exchange.tasks.chunk_directory import ChunkDirectory, ChunkId
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.protocol.formats import decode_record

COPY_COUNT = 2

_SERVICE_NAME = "chunks"
_THREAD_COUNT = 16
_TIMEOUT_SECONDS = 5.0
# A holder that did not answer gets no further copy for this long.
_SUSPICION_SECONDS = 5.0
_FULL_RETRY_SECONDS = 30.0
# A scrape of the metrics waits for the probes.
_PROBE_TIMEOUT_SECONDS = 2.0
_PROBE_CHUNK = ChunkId("probe", "0" * 64)

_Action = Literal["write", "read", "find"]


class _Query(msgspec.Struct, frozen=True):
    """The reply is None if the disk is full (`write`) or lacks the chunk (`read`).

    For `find`, it has one byte for each chunk, which is 1 if the holder has it. If `is_probe`,
    it is the holder's process token instead. A node of 0.4.0 ignores that field.
    """

    node_id: str
    action: _Action
    chunks: Sequence[ChunkId]
    expires_at: float = 0.0
    format_version: int = 1
    is_probe: bool = False


class _Holder(NamedTuple):
    gateway_url: str
    failure_domain: str
    seen_at: float


class ChunkHolders:
    """A node is a holder if it has a `failure_domain`. Any node can call the holders.

    Attributes:
        generation: Increases when another holder starts, stops or changes its reply to a probe.
            A check of that holder's copies is then outdated, because its disk may be empty.
    """

    def __init__(
        self,
        directory: ChunkDirectory,
        failure_domain: str | None,
        presence: PresenceView,
        transfers: PeerTransfers,
        peers: Peers,
    ) -> None:
        self.node_id = presence.node_id
        self.generation = 0
        self._process_token = uuid.uuid4().bytes
        self._process_ids: set[str] = set()
        self._probe_replies: dict[str, bytes | None] = {}
        self._directory = directory
        self._presence = presence
        self._transfers = transfers
        self._peers = peers
        # A stalled disk must not occupy the threads of `asyncio.to_thread`.
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "chunks")
        self._started_at = time.monotonic()
        # A holder stays here after its heartbeats end, which may be due to the store.
        self._holders: dict[str, _Holder] = {}
        self._suspected_ids: TTLCache[str, None] = TTLCache(math.inf, _SUSPICION_SECONDS)
        if failure_domain is not None:
            presence.chunk_holder = self.node_id, failure_domain
            transfers.register_handler(_SERVICE_NAME, self._answer_peer)

    def refresh_holders(self) -> list[str]:
        """Note the holders that announce themselves now, and return their node IDs."""
        nodes: list[Announcements | PresenceView] = [*self._presence.peer_announcements.values()]
        live_holders = {
            node.chunk_holder[0]: _Holder(node.gateway_url, node.chunk_holder[1], time.monotonic())
            for node in (*nodes, self._presence)
            if node.chunk_holder is not None
        }
        self._holders |= live_holders
        process_ids = {k for k, x in self._presence.peer_announcements.items() if x.chunk_holder}
        self.generation += process_ids != self._process_ids
        self._process_ids = process_ids
        return list(live_holders)

    async def probe_holders(self) -> bool:
        """Return whether all other live holders answer now, and update `generation`.

        Announcements show a stopped holder for many seconds, and a restarted one late.
        """

        async def probe_holder(node_id: str) -> bool:
            query, reply = _Query(node_id, "find", [_PROBE_CHUNK], is_probe=True), None
            with suppress(LatticeError, TimeoutError):
                async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                    reply = await self._send_query(query, b"", has_alternative=False)
            self.generation += reply != self._probe_replies.get(node_id)
            self._probe_replies[node_id] = reply
            return reply is not None

        node_ids = [x for x in self.refresh_holders() if x != self.node_id]
        return all(await asyncio.gather(*map(probe_holder, node_ids)))

    def measure_absence(self, node_id: str) -> float:
        """Return the seconds for which this process has not seen the holder."""
        holder = self._holders.get(node_id)
        return time.monotonic() - (holder.seen_at if holder else self._started_at)

    def count_domains(self, node_ids: Sequence[str]) -> int:
        """Return the number of failure domains of `node_ids`. An unknown node counts as one."""
        return len({self._holders[x].failure_domain if x in self._holders else x for x in node_ids})

    def has_enough_domains(self) -> bool:
        """Return whether the live holders could take `COPY_COUNT` copies."""
        return self.count_domains(self.refresh_holders()) >= COPY_COUNT

    async def write_copies(
        self, chunk: ChunkId, content: bytes, expires_at: float, *, has_local_copy: bool = False
    ) -> list[str]:
        """Return the holders of `COPY_COUNT` copies in distinct failure domains, or else none.

        If this node `has_local_copy`, that counts and is not written, so its disk may be full.

        Raises:
            RateLimitError: Too few copies were written, and `COPY_COUNT` disks or more are full.
        """
        ranked_ids, full_ids = self._rank_holders(chunk), []
        kept_ids = [self.node_id] if has_local_copy and self.node_id in self._holders else []
        used_domains = {self._holders[x].failure_domain for x in kept_ids}
        if (domain_count := self.count_domains([*kept_ids, *ranked_ids])) < COPY_COUNT:
            return []
        # One domain remains for a copy whose holder is silent.
        call_holder = partial(self._call_holder, has_alternative=domain_count > COPY_COUNT)

        def iterate_candidates() -> Iterator[str]:
            while node_id := next(
                (x for x in ranked_ids if self._holders[x].failure_domain not in used_domains), None
            ):
                ranked_ids.remove(node_id)
                used_domains.add(domain := self._holders[node_id].failure_domain)
                yield node_id
                used_domains.remove(domain)

        async def write_copy() -> str | None:
            for node_id in iterate_candidates():
                with suppress_error(ErrorCode.UNAVAILABLE):
                    query = _Query(node_id, "write", [chunk], expires_at)
                    if await call_holder(query, content) is not None:
                        return node_id
                    full_ids.append(node_id)
            return None

        results = await asyncio.gather(*(write_copy() for _ in range(COPY_COUNT - len(kept_ids))))
        if len(holder_ids := [*kept_ids, *filter(None, results)]) == COPY_COUNT:
            return holder_ids
        if len(full_ids) >= COPY_COUNT:
            message = f"the nodes {sorted(full_ids)} have no disk space for uploads"
            raise RateLimitError(message, _FULL_RETRY_SECONDS)
        return []

    async def read_copy(self, chunk: ChunkId, holder_ids: Sequence[str]) -> bytes | None:
        """Return the content, or None if each holder lacks it. Raises `unavailable`."""
        live_ids, silent_ids = self.refresh_holders(), []
        node_ids = sorted(
            holder_ids,
            key=lambda x: (x != self.node_id, x not in live_ids or self._is_suspected(x)),
        )
        for node_id in node_ids:
            try:
                query, has_alternative = _Query(node_id, "read", [chunk]), node_id != node_ids[-1]
                content = await self._call_holder(query, has_alternative=has_alternative)
                if content is not None:
                    return content
            except LatticeError:
                silent_ids.append(node_id)
        if silent_ids:
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"the nodes {silent_ids}, which hold chunk {chunk.chunk_hash}, do not answer; "
                "if they are lost, create the task again",
            )
        return None

    async def find_copies(self, node_id: str, chunks: Sequence[ChunkId]) -> set[ChunkId] | None:
        """Return those of `chunks` that the holder has, or None if it does not answer."""
        if node_id in self.refresh_holders() and node_id not in self._suspected_ids:
            with suppress_error(ErrorCode.UNAVAILABLE):
                flags = await self._call_holder(_Query(node_id, "find", chunks)) or b""
                return {chunk for chunk, flag in zip(chunks, flags, strict=True) if flag}
        return None

    def _rank_holders(self, chunk: ChunkId) -> list[str]:
        """Put this node first, which saves a transfer, and suspected ones last."""
        return sorted(
            (x for x in self.refresh_holders() if x not in self._suspected_ids),
            key=lambda x: (
                x != self.node_id,
                self._is_suspected(x),
                hashlib.sha256(f"{x} {chunk}".encode()).digest(),
            ),
        )

    def _is_suspected(self, node_id: str) -> bool:
        url = self._holders[node_id].gateway_url
        return node_id in self._suspected_ids or url in self._peers.silent_urls

    async def _call_holder(
        self, query: _Query, content: bytes = b"", *, has_alternative: bool = False
    ) -> bytes | None:
        """If the caller `has_alternative`, an unanswered probe ends the call before its timeout."""
        if query.node_id not in self._holders:
            raise LatticeError(ErrorCode.UNAVAILABLE, f"node {query.node_id} is not a holder")
        try:
            return await self._send_query(query, content, has_alternative=has_alternative)
        except LatticeError:
            self._suspected_ids[query.node_id] = None
            raise

    async def _send_query(
        self, query: _Query, content: bytes, *, has_alternative: bool
    ) -> bytes | None:
        if query.node_id == self.node_id:
            return await self._run_query(query, content)
        url, encoded_query = self._holders[query.node_id].gateway_url, msgspec.msgpack.encode(query)
        sending = self._transfers.call_peer(
            url, _SERVICE_NAME, encoded_query, content, timeout_seconds=_TIMEOUT_SECONDS
        )
        async with start_subtask(sending) as call:
            if has_alternative:
                await self._peers.watch_call(url, call, self._peers.silent_urls)
            return await call

    async def _answer_peer(self, encoded_query: bytes, content: bytes) -> bytes | None:
        if (query := decode_record(encoded_query, _Query)).node_id != self.node_id:
            raise LatticeError(ErrorCode.UNAVAILABLE, f"this node is not {query.node_id}")
        return await self._run_query(query, content)

    async def _run_query(self, query: _Query, content: bytes) -> bytes | None:
        def access_disk() -> bytes | None:
            directory, chunk = self._directory, query.chunks[0]
            if query.action == "write":
                return b"" if directory.write_chunk(chunk, content, query.expires_at) else None
            if query.action == "read":
                return directory.read_chunk(chunk)
            flags = bytes(map(directory.has_chunk, query.chunks))
            return self._process_token if query.is_probe else flags

        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                return await asyncio.get_running_loop().run_in_executor(self._executor, access_disk)
        except OSError as error:
            message = f"node {self.node_id} cannot use its chunk directory: {error!r}"
            raise LatticeError(ErrorCode.UNAVAILABLE, message) from None
