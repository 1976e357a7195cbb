"""Finds the nodes that have stopped, without every node reading every other's heartbeat.

A new node watches each peer until it has seen that peer's heartbeat advance, and afterwards only
its successors on a ring. While any of them is silent, it watches all peers, whose own watchers may
have stopped too, and has every other node watch the silent ones.

A process ID names one run of one node.
"""

import bisect
import math
import time
import zlib
from collections.abc import Collection, Iterable, Set
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange.gateway.interval_timer import IntervalTimer
from lattice_exchange.store.base import Put, Store

# A node's silence says nothing about its sellers, which need two timeouts to notice it. Those that
# have not moved after the first of these factors are unconfirmed, and after the second offline.
NODE_OVERDUE_FACTOR = 3
NODE_TIMEOUT_FACTOR = 5
HEARTBEAT_INTERVAL_SECONDS = 1.0
RETENTION_SECONDS = 86_400.0

_HEARTBEAT_PREFIX = "presence/heartbeat/"
_SUCCESSOR_COUNT = 4
# After this long without a change of its own heartbeat, a node distrusts the others' silence.
_MAX_UNCHANGED_SECONDS = 3.0
_SUSPICION_SECONDS = 2.0


class _NodeHeartbeat(msgspec.Struct, frozen=True):
    number: int
    published_at: float
    format_version: int = 1


@dataclass
class _Observation:
    """What this node has seen of one peer.

    Attributes:
        initial_age_seconds: The first heartbeat's age, or None once a second one has arrived.
    """

    heartbeat_number: int = 0
    silent_seconds: float = 0.0
    initial_age_seconds: float | None = math.inf

    @property
    def age_seconds(self) -> float:
        """The time for which the peer is known to have been silent."""
        return self.silent_seconds + (self.initial_age_seconds or 0.0)


class LivenessMonitor:
    """Measures the silence of the peers that this process watches."""

    def __init__(self, store: Store, process_id: str, timeout_seconds: float) -> None:
        self._store = store
        self._process_id = process_id
        self._node_timeout_seconds = NODE_TIMEOUT_FACTOR * timeout_seconds
        self._overdue_seconds = NODE_OVERDUE_FACTOR * timeout_seconds
        # On a busy node, a poll's own duration lengthens the interval.
        self._poll_timer = IntervalTimer(max(timeout_seconds / 2, HEARTBEAT_INTERVAL_SECONDS))
        self._observations: dict[str, _Observation] = {}
        self._successor_ids: set[str] = set()
        self._watched_ids: set[str] = set()
        self._visible_heartbeat_number = 0
        self._heartbeat_visible_at = -math.inf

    def set_peers(self, peer_ids: Collection[str], *, are_new_peers_live: bool) -> None:
        """Replace the set of other processes.

        Args:
            are_new_peers_live: Whether they have announced themselves since this process started.
                Otherwise the age of their first heartbeat decides.
        """
        if self._observations.keys() != set(peer_ids):
            age_seconds = None if are_new_peers_live else math.inf
            self._observations = {
                x: self._observations.get(x) or _Observation(initial_age_seconds=age_seconds)
                for x in peer_ids
            }
            ring = sorted(peer_ids, key=_compute_ring_position)
            position = _compute_ring_position(self._process_id)
            index = bisect.bisect(ring, position, key=_compute_ring_position)
            self._successor_ids = set((ring[index:] + ring[:index])[:_SUCCESSOR_COUNT])

    def is_live(self, peer_id: str) -> bool:
        """Return whether the reports of `peer_id` belong in this node's view."""
        return self._observations[peer_id].age_seconds < self._node_timeout_seconds

    def is_overdue(self, peer_id: str) -> bool:
        """Return whether the running sellers of `peer_id` have had time to leave it."""
        return self._observations[peer_id].age_seconds >= self._overdue_seconds

    def list_suspected_peers(self) -> frozenset[str]:
        """Return the silent peers that the other nodes should watch, if a successor is one."""
        silent_ids = frozenset(
            x for x, item in self._observations.items() if item.silent_seconds >= _SUSPICION_SECONDS
        )
        return silent_ids if silent_ids & self._successor_ids else frozenset()

    def has_advanced(self, peer_id: str) -> bool:
        """Return whether `peer_id` has written to the store since this process started."""
        return self._observations[peer_id].initial_age_seconds is None

    async def find_stopped_peers(self, suspected_ids: Set[str]) -> list[str]:
        """Poll the watched peers. Return those that this node itself saw silent for the timeout.

        Args:
            suspected_ids: The union of the other nodes' `list_suspected_peers`.
        """
        has_silent_successor = bool(self.list_suspected_peers())
        watched = {
            peer_id: observation
            for peer_id, observation in self._observations.items()
            if peer_id in self._successor_ids
            or observation.initial_age_seconds is not None
            or observation.silent_seconds
            or peer_id in suspected_ids
            or has_silent_successor
        }
        heartbeats = await _read_heartbeats(self._store, [self._process_id, *watched])
        interval_seconds = self._measure_interval(heartbeats.get(self._process_id))
        for peer_id, observation in watched.items():
            observation.silent_seconds += interval_seconds
            heartbeat = heartbeats.get(peer_id)
            if heartbeat is not None and heartbeat.number > observation.heartbeat_number:
                age_seconds = max(self._store.read_time() - heartbeat.published_at, 0.0)
                is_first = observation.initial_age_seconds == math.inf
                observation.initial_age_seconds = age_seconds if is_first else None
                observation.heartbeat_number, observation.silent_seconds = heartbeat.number, 0.0
                was_unwatched = not is_first and peer_id not in self._watched_ids
                if was_unwatched and age_seconds >= _SUSPICION_SECONDS:
                    # The age may include an outage of the store, so it is capped.
                    observation.silent_seconds = min(age_seconds, 2 * _SUSPICION_SECONDS)
        self._watched_ids = set(watched)
        return [
            x for x, item in watched.items() if item.silent_seconds >= self._node_timeout_seconds
        ]

    def _measure_interval(self, own_heartbeat: _NodeHeartbeat | None) -> float:
        """Return 0 while the store takes no writes, or the replica that answers lags."""
        interval_seconds = self._poll_timer.measure_interval()
        now = time.monotonic()
        if own_heartbeat is not None and own_heartbeat.number > self._visible_heartbeat_number:
            self._visible_heartbeat_number, self._heartbeat_visible_at = own_heartbeat.number, now
        is_stale = now - self._heartbeat_visible_at > _MAX_UNCHANGED_SECONDS
        return 0.0 if is_stale else interval_seconds


def build_heartbeat(process_id: str, number: int, published_at: float) -> Put:
    """Return the write of a heartbeat. `number` must exceed that of the previous one."""
    heartbeat = _NodeHeartbeat(number, published_at)
    key, value = _HEARTBEAT_PREFIX + process_id, msgspec.msgpack.encode(heartbeat)
    return Put(key, value, heartbeat.published_at + RETENTION_SECONDS)


async def list_running_processes(store: Store, process_ids: Iterable[str]) -> list[str]:
    """Return those of `process_ids` whose latest heartbeat is not overdue."""
    heartbeats = await _read_heartbeats(store, process_ids)
    min_time = store.read_time() - _MAX_UNCHANGED_SECONDS
    return [key for key, heartbeat in heartbeats.items() if heartbeat.published_at > min_time]


async def _read_heartbeats(store: Store, process_ids: Iterable[str]) -> dict[str, _NodeHeartbeat]:
    keys = [_HEARTBEAT_PREFIX + process_id for process_id in process_ids]
    return {
        key.removeprefix(_HEARTBEAT_PREFIX): document.decode(_NodeHeartbeat)
        for key, document in (await store.get_many(keys, allow_stale=True)).items()
    }


def _compute_ring_position(process_id: str) -> int:
    # Nodes with consecutive names tend to fail together.
    return zlib.crc32(process_id.encode())
