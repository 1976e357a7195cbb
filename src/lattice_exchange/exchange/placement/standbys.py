"""Keeps a copy of each task in use on a node of another failure domain, its standby.

A prepared task is a quarter of the size of its rows, and copying it needs no worker. When its owner
fails, the directory assigns the standby, so no quote waits for a second preparation. The standby is
one of the task's first two nodes in `Peers.spread_nodes`, and is therefore recorded nowhere.
"""

from cachetools import TTLCache

from lattice_exchange.exchange.background import get_loop_time
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.placement.owners import TaskKey
from lattice_exchange.exchange.placement.peers import Peers
from lattice_exchange.exchange.placement.replicas import COPY_TASK
from lattice_exchange.protocol.errors import ErrorCode

# A renewal keeps the copy in the standby's LRU cache, or replaces one that it has lost.
RENEWAL_SECONDS = 60.0
_MAX_TASK_COUNT = 4_096


class TaskStandbys:
    """The standbys of the tasks that this node owns."""

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._standby_urls: TTLCache[TaskKey, str] = TTLCache(
            _MAX_TASK_COUNT, RENEWAL_SECONDS, get_loop_time
        )
        self._copies: KeyedTasks[None] = KeyedTasks(
            "copy_to_standby", [ErrorCode.UNAVAILABLE, ErrorCode.NOT_FOUND]
        )

    def renew_standby(self, key: TaskKey) -> None:
        """Have a task that is prepared here copied in the background, unless that is recent."""
        peers, url = self._peers, self._standby_urls.get(key)
        if url is not None and url not in peers.suspected_urls:
            return
        urls = [x for x in peers.spread_nodes("/".join(key)) if x != peers.own_url]
        domains = peers.map_failure_domains()
        if url := min(urls, key=lambda x: domains[x] == domains[peers.own_url], default=None):
            self._standby_urls[key] = url
            self._copies.start_task(key, peers.call_node, url, COPY_TASK, (key, peers.own_url))

    async def close(self) -> None:
        """Cancel the unfinished copies."""
        await self._copies.close()
