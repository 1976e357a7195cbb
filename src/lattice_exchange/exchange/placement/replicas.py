"""Spreads a busy task's valuations over further nodes. Only the task's owner decides this.

A replica costs a transfer and cold caches. So the owner adds one only after the task's own requests
have waited for longer than that in total, and only on a node with an idle worker. When all nodes
are overloaded, none is added.
"""

import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from cachetools import LRUCache

from lattice_exchange.exchange.background import get_loop_time
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.placement.decaying_delay import DecayingDelay
from lattice_exchange.exchange.placement.owners import CANDIDATE_COUNT, TaskKey, TaskOwners
from lattice_exchange.exchange.placement.peers import PeerMethod, Peers
from lattice_exchange.protocol.errors import ErrorCode

# A shorter queue is not worth a replica's colder caches and the further hop.
MIN_DELAY_SECONDS = 0.15
# The total of a task's recent queueing delays at which it gets a replica.
REPLICATION_DELAY_SECONDS = 3.0
# The time constant with which those delays, and a replica's reported one, are forgotten.
_MEMORY_SECONDS = 4.0
# The assumed delay that each request adds until the replica reports again.
_SECONDS_PER_UNREPORTED_REQUEST = 0.02
_MAX_TASK_COUNT = 4_096

COPY_TASK = PeerMethod("copy_task", tuple[TaskKey, str], type(None))


@dataclass
class _TaskState:
    total_delay: DecayingDelay = field(default_factory=lambda: DecayingDelay(_MEMORY_SECONDS))
    replica_delays: dict[str, DecayingDelay] = field(default_factory=dict)


class TaskReplicas:
    """The replicas of the tasks that this node owns. `load_task` prepares a task on this node."""

    def __init__(
        self, peers: Peers, owners: TaskOwners, load_task: Callable[[str, str], Awaitable[object]]
    ) -> None:
        self._peers = peers
        self._owners = owners
        self._load_task = load_task
        self._states: LRUCache[TaskKey, _TaskState] = LRUCache(_MAX_TASK_COUNT)
        self._replications: KeyedTasks[None] = KeyedTasks("add_replica", [ErrorCode.UNAVAILABLE])
        peers.register_method(COPY_TASK, self._copy_task)

    def select_replica(self, key: TaskKey, own_delay_seconds: float) -> str | None:
        """Return the replica for one valuation, or None if the owner should run it."""
        if own_delay_seconds < MIN_DELAY_SECONDS:
            return None
        state = self._states.setdefault(key, _TaskState())
        delays: dict[str | None, float] = {None: own_delay_seconds}
        for replica_url, delay in state.replica_delays.items():
            if replica_url not in self._peers.suspected_urls:
                delays[replica_url] = delay.get_seconds()
        url = min(delays, key=delays.__getitem__)
        if url is not None:
            state.replica_delays[url].add_seconds(_SECONDS_PER_UNREPORTED_REQUEST)
        is_delayed = delays[url] >= MIN_DELAY_SECONDS
        total_seconds = state.total_delay.add_seconds(is_delayed * delays[url])
        if total_seconds >= REPLICATION_DELAY_SECONDS and not self._replications:
            self._replications.start_task(key, self._add_replica, key, state)
        return url

    def record_delay(self, key: TaskKey, url: str, delay_seconds: float) -> None:
        """Record the queueing delay that a replica has reported."""
        if (state := self._states.get(key)) is not None:
            state.replica_delays[url] = DecayingDelay(
                _MEMORY_SECONDS, delay_seconds, get_loop_time()
            )

    def remove_replica(self, key: TaskKey, url: str) -> None:
        """Stop using a replica that has failed."""
        if (state := self._states.get(key)) is not None:
            state.replica_delays.pop(url, None)

    async def close(self) -> None:
        """Cancel an unfinished replication."""
        await self._replications.close()

    async def _add_replica(self, key: TaskKey, state: _TaskState) -> None:
        try:
            used_urls = {self._peers.own_url, *state.replica_delays}
            urls = [url for url in self._peers.rank_nodes("") if url not in used_urls]
            candidate_urls = random.sample(urls, min(CANDIDATE_COUNT, len(urls)))
            loads = await self._owners.probe_candidates(candidate_urls)
            if idle_urls := [url for url, load in loads.items() if load.has_idle_worker]:
                url = min(idle_urls, key=lambda url: loads[url].load_seconds)
                await self._peers.call_node(url, COPY_TASK, (key, self._peers.own_url))
                state.replica_delays[url] = DecayingDelay(_MEMORY_SECONDS)
        finally:
            state.total_delay = DecayingDelay(_MEMORY_SECONDS)

    async def _copy_task(self, request: tuple[TaskKey, str]) -> None:
        key, owner_url = request
        self._owners.cache_owner(key, owner_url)
        await self._load_task(*key)
