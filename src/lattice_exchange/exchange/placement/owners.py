"""The directory of the tasks' owners: the nodes that have them prepared and their results cached.

A task's entry is in the memory of its directory node, the first in the task's rendezvous order.
Other nodes ask it once and cache the answer. If the entry is missing, or its owner is suspected, it
assigns the task's standby, or else the least loaded of a few nodes. So the store is never written,
and a lost or stale entry costs at most a second preparation.
"""

import asyncio
import math
import random
from collections.abc import Collection, Sequence
from operator import itemgetter
from typing import TypeVar

import msgspec
from cachetools import LRUCache

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.placement.peers import PeerMethod, Peers
from lattice_exchange.exchange.placement.preparations import PreparationQueue
from lattice_exchange.exchange.workers.worker_pool import NodeLoad
from lattice_exchange.protocol.errors import ErrorCode, suppress_error

RequestT = TypeVar("RequestT")
ReplyT = TypeVar("ReplyT")
TaskKey = tuple[str, str]
"""A buyer's ID and a task's ID."""

CANDIDATE_COUNT = 3
_MAX_ENTRY_COUNT = 65_536
# A training set's first node may have its networks and rows, and is preferred by this much load.
_AFFINITY_SECONDS = 0.2
# After the first ready candidate has answered, the others have this long.
_CANDIDATE_TIMEOUT_SECONDS = 0.15
# An upload that has arrived is sent on only to a node with this much less load.
_FORWARDING_SECONDS = 1.0
_MAX_DIRECTORY_ATTEMPT_COUNT = 3


class _Assignment(msgspec.Struct, frozen=True):
    """Asks for a task's owner.

    Attributes:
        excluded_urls: The nodes that the caller, or its client, cannot use.
        holder_url: A node that has the task prepared, and so is the best new owner.
        training_key: Set for a task that has yet to be uploaded.
    """

    key: TaskKey
    excluded_urls: frozenset[str]
    holder_url: str | None = None
    training_key: str | None = None


HAS_TASK = PeerMethod("has_task", tuple[str, str], bool)
_ASSIGN_OWNER = PeerMethod("assign_owner", _Assignment, str)
_GET_OWNER = PeerMethod("get_owner", tuple[str, str], str)
_SET_OWNER = PeerMethod("set_owner", tuple[TaskKey, str], type(None))
_RESERVE_TASK = PeerMethod("reserve_task", tuple[str, str], type(None))


class TaskOwners:
    """This node's part of the directory, and its cache of the other parts."""

    def __init__(
        self, peers: Peers, preparations: PreparationQueue, admission: ValuationAdmission
    ) -> None:
        self._admission = admission
        self.peers = peers
        self.preparations = preparations
        self._directory: LRUCache[TaskKey, str] = LRUCache(_MAX_ENTRY_COUNT)
        self._cached_owners: LRUCache[TaskKey, str] = LRUCache(_MAX_ENTRY_COUNT)
        self._lookups: KeyedTasks[str] = KeyedTasks("find_owner")
        self._claims: KeyedTasks[None] = KeyedTasks("claim_task")
        peers.register_method(_ASSIGN_OWNER, self._assign_owner)
        peers.register_method(_GET_OWNER, self._get_entry)
        peers.register_method(_SET_OWNER, self._set_entry)
        peers.register_method(_RESERVE_TASK, self._reserve_task)

    def get_cached_owner(self, key: TaskKey) -> str | None:
        """Return the last known owner, unless it is suspected or has left."""
        url = self._cached_owners.get(key)
        return url if url and self._is_usable(url) else None

    def get_api_url(self, key: TaskKey) -> str | None:
        """Return the API URL of `get_cached_owner(key)`, if there is one."""
        return self.peers.list_api_urls().get(self.get_cached_owner(key) or "")

    def cache_owner(self, key: TaskKey, url: str) -> None:
        """Record that `url` has acted as the task's owner."""
        self._cached_owners[key] = url

    def claim_task(self, key: TaskKey) -> None:
        """Become the owner of a task that this node has just prepared."""
        self._admission.record_new_task(*key)
        self.cache_owner(key, self.peers.own_url)
        request = key, self.peers.own_url
        self._claims.start_task(key, self._call_directory, key, _SET_OWNER, request)

    async def find_owner(self, key: TaskKey, *, is_prepared_here: bool) -> str:
        """Return the owner of a stored task, and have one assigned if it has no usable one."""
        holder_url = self.peers.own_url if is_prepared_here else None
        request = _Assignment(key, frozenset(self.peers.suspected_urls), holder_url)
        lookup = self._lookups.start_task(key, self._call_directory, key, _ASSIGN_OWNER, request)
        url = self._cached_owners[key] = await asyncio.shield(lookup)
        return url

    async def find_other_owner(self, key: TaskKey) -> str | None:
        """Return the task's owner if that is another node, without assigning one."""
        url = self.get_cached_owner(key) or await self._call_directory(key, _GET_OWNER, key)
        return url if url != self.peers.own_url and self._is_usable(url) else None

    async def place_upload(
        self, key: TaskKey, training_key: str, api_urls: Collection[str]
    ) -> str | None:
        """Reserve the preparation of a new task, and return the one of `api_urls` that has it.

        Returns:
            None if no usable node has one of `api_urls`, as behind a proxy.

        Raises:
            RateLimitError: Even the least loaded candidate has too many preparations.
        """
        nodes = self.peers.list_api_urls()
        excluded_urls = {url for url, api_url in nodes.items() if api_url not in api_urls}
        excluded_urls |= self.peers.suspected_urls
        if excluded_urls >= nodes.keys():
            return None
        request = _Assignment(key, frozenset(excluded_urls), training_key=training_key)
        url = await self._call_directory(key, _ASSIGN_OWNER, request)
        return None if url in excluded_urls else nodes.get(url)

    async def find_better_node(self, buyer_id: str, training_key: str) -> str | None:
        """Return a much less loaded node for an upload that arrived here without a placement."""
        if self.preparations.has_reservation(buyer_id):
            return None
        own_load = await self.peers.probe_node(self.peers.own_url)
        if own_load is None or own_load.load_seconds < _FORWARDING_SECONDS:
            return None
        url, seconds = await self._select_node(f"{buyer_id}/{training_key}", [self.peers.own_url])
        return url if seconds + _FORWARDING_SECONDS < own_load.load_seconds else None

    async def probe_candidates(self, urls: Sequence[str]) -> dict[str, NodeLoad]:
        """Return the loads of those of `urls` that are ready and answer promptly."""
        probes = {url: asyncio.create_task(self.peers.probe_node(url)) for url in urls}
        try:
            pending = set(probes.values())
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                if pending and any(probe.result() for probe in done):
                    await asyncio.wait(pending, timeout=_CANDIDATE_TIMEOUT_SECONDS)
                    break
            return {url: load for url, x in probes.items() if x.done() and (load := x.result())}
        finally:
            for probe in probes.values():
                probe.cancel()

    async def close(self) -> None:
        """Cancel the unfinished lookups and claims."""
        await asyncio.gather(self._lookups.close(), self._claims.close())

    def _is_usable(self, url: str) -> bool:
        if url == self.peers.own_url:
            return True
        return url not in self.peers.suspected_urls and url in self.peers.list_api_urls()

    async def _call_directory(
        self, key: TaskKey, method: PeerMethod[RequestT, ReplyT], request: RequestT
    ) -> ReplyT:
        """Call the task's first directory node that answers. The last resort is this node."""
        urls = self.peers.rank_nodes("/".join(key))[:_MAX_DIRECTORY_ATTEMPT_COUNT]
        if self.peers.suspected_urls:  # Nodes fail together, and their timeouts must not add up.
            urls = list(await self.probe_candidates(urls))
        for url in urls:
            with suppress_error(ErrorCode.UNAVAILABLE):
                return await self.peers.call_node(url, method, request)
        return await self.peers.call_node(self.peers.own_url, method, request)

    async def _assign_owner(self, request: _Assignment) -> str:
        def find_entry() -> str | None:
            url = self._directory.get(request.key)
            return (
                url if url and url not in request.excluded_urls and self._is_usable(url) else None
            )

        if (url := find_entry()) is None:
            buyer_id, task_id = request.key
            key = f"{buyer_id}/{request.training_key or task_id}"
            url, excluded_urls = request.holder_url, request.excluded_urls
            if url is None and request.training_key is None:
                url = await self.peers.find_holder(key, HAS_TASK, request.key, excluded_urls)
            url = url or (await self._select_node(key, excluded_urls))[0]
            url = find_entry() or url  # A concurrent request may have assigned one.
        if request.training_key is not None:
            with suppress_error(ErrorCode.UNAVAILABLE):  # The client fails over by itself.
                await self.peers.call_node(url, _RESERVE_TASK, request.key)
        self._directory[request.key] = url
        return url

    async def _select_node(self, key: str, excluded_urls: Collection[str]) -> tuple[str, float]:
        """Return the best of the first node for `key` and a few random others, and its load."""
        urls = [url for url in self.peers.rank_nodes(key) if url not in excluded_urls]
        candidate_urls = urls[:1] + random.sample(urls[1:], len(urls[1:CANDIDATE_COUNT]))
        seconds = {
            url: load.load_seconds - _AFFINITY_SECONDS * (url == urls[0])
            for url, load in (await self.probe_candidates(candidate_urls)).items()
        }
        return min(seconds.items(), key=itemgetter(1), default=(self.peers.own_url, math.inf))

    async def _get_entry(self, key: TaskKey) -> str:
        return self._directory.get(key, "")

    async def _set_entry(self, request: tuple[TaskKey, str]) -> None:
        key, url = request
        self._directory[key] = url

    async def _reserve_task(self, key: TaskKey) -> None:
        self.preparations.reserve_task(*key)
