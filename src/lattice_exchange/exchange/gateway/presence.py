"""Which sellers can be reached now, and through which node.

A node writes its roster of connections and a seller's `Presence` when they change, and announces
the roster in a feed. The other nodes fetch only what is announced, and remove a stopped node from
the feed. Presence decides who is offered in a quote and where a request is routed. No payment's
correctness depends on it, so it is allowed to lag.
"""

import asyncio
import math
import secrets
import time
from dataclasses import dataclass, field
from functools import reduce

import msgspec
from cachetools import TTLCache

from lattice_exchange.exchange.gateway.liveness import RETENTION_SECONDS, LivenessMonitor
from lattice_exchange.protocol.seller_handshake import REFUSAL_MESSAGES, SECOND_NODE_MESSAGE
from lattice_exchange.protocol.seller_messages import DENY_ALL, Heartbeat, Policy
from lattice_exchange.store.base import Put, Store

POLL_INTERVAL_SECONDS = 0.25

_HEARTBEAT_INTERVAL_SECONDS = 1.0
# An unchanged roster is written again, in case a delayed write has replaced it or its entry.
_ROSTER_RENEWAL_SECONDS = 60.0
_FEED_NAME = "rosters"
# A seller's longest delay between attempts to connect, and the time to greet and publish it.
_REDIAL_SECONDS = 5.0
_ROSTER_PREFIX = "presence/roster/"
# How long a roster names a refused seller, or a node to which a request was relayed.
_ANNOUNCEMENT_SECONDS = 30.0


class Presence(msgspec.Struct, frozen=True, kw_only=True):
    """A connected seller's latest heartbeat, and what its node has observed.

    Attributes:
        gateway_url: The gateway that holds the connection.
        connected_at: Unix time, used only to prefer the newer of two connections.
        is_responsive: Whether heartbeats arrive within the presence timeout.
        is_audit_overdue: Whether the seller owes the answer to an earlier audit's seed.
        piloted_commitment_id: The commitment whose solo pilots have all ended.
        instance_id: Identifies the seller's process.
        second_node_policy: The latest policy of another process with the seller's key, if one was
            connected during this connection. It restricts the seller until it reconnects.
        has_second_node: Whether the two overlapped for longer than a restart can explain.
        change_number: Increases with each stored version.
    """

    format_version: int = 1
    seller_id: str
    node_id: str
    gateway_url: str
    connected_at: float
    heartbeat: Heartbeat
    is_responsive: bool = True
    is_audit_overdue: bool = False
    piloted_commitment_id: str | None = None
    instance_id: str = ""
    second_node_policy: Policy | None = None
    has_second_node: bool = False
    change_number: int = 0

    @property
    def has_pilots_due(self) -> bool:
        """Whether the seller permits pilots on a commitment whose solo pilots have not ended."""
        if self.heartbeat.commitment_id in (None, self.piloted_commitment_id):
            return False
        policy = self.heartbeat.policy
        return not policy.paused and "pilot" in policy.approved_purposes


class _Roster(msgspec.Struct, frozen=True):
    """One node's connections. A seller's number changes whenever its `Presence` does.

    Attributes:
        refusals: The `ConnectionRefusal` of each seller that the node has recently refused.
        relay_node_ids: The nodes for which it has recently stored a request.
        number: Increases with each change. It is the roster's value in the feed.
    """

    node_id: str
    change_numbers: dict[str, int]
    format_version: int = 1
    refusals: dict[str, str] = {}
    relay_node_ids: frozenset[str] = frozenset()
    number: int = 0
    published_at: float = 0.0


@dataclass
class _RemoteNode:
    roster: _Roster = field(default_factory=lambda: _Roster("", {}))
    applied_roster: _Roster | None = None
    change_numbers: dict[str, int] = field(default_factory=dict)
    sellers: dict[str, Presence] = field(default_factory=dict)


class PresenceView:
    """This node's view of all connected sellers. Local changes take effect at once.

    Attributes:
        sellers: The presence of each connected seller, by seller ID.
        published_at: Monotonic time of the latest heartbeat that the store acknowledged.
    """

    def __init__(
        self, store: Store, node_id: str, gateway_url: str, timeout_seconds: float
    ) -> None:
        self._store = store
        self.node_id = node_id
        self.gateway_url = gateway_url
        self._local: dict[str, Presence] = {}
        self._published: dict[str, tuple[Presence, int]] = {}
        self.published_at = -math.inf
        self._first_published_at = math.inf
        self._remote_nodes: dict[str, _RemoteNode] = {}
        self.sellers: dict[str, Presence] = {}
        self._changed_ids: set[str] = set()
        self._connections: dict[str, list[Presence]] = {}
        self._refusals: TTLCache[str, str] = TTLCache(math.inf, _ANNOUNCEMENT_SECONDS)
        self._relay_node_ids: TTLCache[str, None] = TTLCache(math.inf, _ANNOUNCEMENT_SECONDS)
        # A restarted node must not overwrite the roster of the sellers that are still failing over.
        self._process_id = f"{node_id}/{secrets.token_hex(4)}"
        self._liveness = LivenessMonitor(store, self._process_id, timeout_seconds)
        self._roster = _Roster(node_id, {})
        self._roster_count = 0
        self._roster_written_at = -math.inf
        self._is_announced = False
        self._feed_version = 0
        self._announced_numbers: dict[str, int] = {}
        self._poll_lock = asyncio.Lock()

    def get_unavailable_reason(
        self, seller_id: str, commitment_id: str, buyer_id: str | None = None
    ) -> str | None:
        """Return why the listed `commitment_id` cannot be offered to `buyer_id` now, or None."""
        presence = self.sellers.get(seller_id)
        if presence is None:
            return "offline"
        if not presence.is_responsive:
            return "unresponsive"
        if presence.has_second_node:
            return "second_node"
        if presence.is_audit_overdue:
            return "audit_overdue"
        if presence.heartbeat.policy.paused:
            return "paused"
        if buyer_id is not None and self.has_declined_buyer(seller_id, buyer_id):
            return "buyer_not_approved"
        return None if presence.heartbeat.commitment_id == commitment_id else "commitment_changing"

    def is_awaiting_sellers(self) -> bool:
        """Return whether this node is so new that running sellers may not have dialled yet."""
        return time.monotonic() < self._first_published_at + _REDIAL_SECONDS

    def pop_changed_ids(self) -> set[str]:
        """Return the sellers whose presence has changed since the previous call."""
        changed_ids, self._changed_ids = self._changed_ids, set()
        return changed_ids

    def has_buyer_restrictions(self, seller_id: str) -> bool:
        """Return whether the seller is connected and its policy approves only some buyers."""
        presence = self.sellers.get(seller_id)
        return presence is not None and presence.heartbeat.policy.approved_buyer_ids is not None

    def has_declined_buyer(self, seller_id: str, buyer_id: str) -> bool:
        """Return whether the seller is connected and its policy excludes `buyer_id`."""
        presence = self.sellers.get(seller_id)
        approved_ids = None if presence is None else presence.heartbeat.policy.approved_buyer_ids
        return approved_ids is not None and buyer_id not in approved_ids

    def list_connections(self, seller_id: str) -> list[Presence]:
        """Return each responsive connection of `seller_id`, with its own unrestricted policy."""
        return self._connections.get(seller_id, [])

    def record_refusal(self, seller_id: str, refusal: str) -> None:
        """Let every node know why this one has refused a connection of `seller_id`."""
        self._refusals[seller_id] = refusal

    def describe_connection_problem(self, seller_id: str) -> str | None:
        """Return why `seller_id` is refused, or that it has a second node; otherwise None."""
        if (presence := self.sellers.get(seller_id)) is not None:
            return SECOND_NODE_MESSAGE if presence.has_second_node else None
        tables = [self._refusals, *(roster.refusals for roster in self._list_live_rosters())]
        refusals = filter(None, (table.get(seller_id) for table in tables))
        return REFUSAL_MESSAGES.get(next(refusals, ""))

    def announce_relay(self, node_id: str) -> None:
        """Have `node_id` look for requests in the store."""
        self._relay_node_ids[node_id] = None

    def has_relayed_requests(self) -> bool:
        """Return whether another node has recently stored a request for this one."""
        return any(self.node_id in roster.relay_node_ids for roster in self._list_live_rosters())

    def set_local(self, seller_id: str, presence: Presence | None) -> None:
        """Record the state of this node's connection to `seller_id`; None if it has closed."""
        if presence == self._local.get(seller_id):
            return
        if presence is None:
            self._discard_outdated_connections(self._local.pop(seller_id))
        else:
            self._local[seller_id] = presence
        self._merge_seller(seller_id)

    async def publish_roster(self) -> None:
        """Write and announce this node's changes, and write its heartbeat if that is due."""
        change_number = time.time_ns()
        current = {
            seller_id: previous
            if (previous := self._published.get(seller_id)) and previous[0] is presence
            else (presence, change_number)
            for seller_id, presence in self._local.items()
        }
        roster = msgspec.structs.replace(
            self._roster,
            change_numbers={seller_id: number for seller_id, (_, number) in current.items()},
            refusals=dict(self._refusals),
            relay_node_ids=frozenset(self._relay_node_ids),
        )
        is_changed, now = roster != self._roster or not self._is_announced, time.monotonic()
        if not is_changed and now - self.published_at < _HEARTBEAT_INTERVAL_SECONDS:
            return
        puts = [self._liveness.build_heartbeat()] + [
            Put(
                _build_seller_key(self.node_id, seller_id),
                msgspec.msgpack.encode(msgspec.structs.replace(presence, change_number=number)),
            )
            for seller_id, (presence, number) in current.items()
            if number == change_number
        ]
        if is_changed:
            # A failed attempt may have been stored, so its number is never used again.
            self._roster_count, self._is_announced = self._roster_count + 1, False
            roster = msgspec.structs.replace(
                roster, number=self._roster_count, published_at=time.time()
            )
        is_roster_due = is_changed or now - self._roster_written_at > _ROSTER_RENEWAL_SECONDS
        if is_roster_due:
            key, self._roster_written_at = _ROSTER_PREFIX + self._process_id, now
            puts.append(Put(key, msgspec.msgpack.encode(roster), time.time() + RETENTION_SECONDS))
        await self._store.put_many(puts)
        if is_roster_due:
            await self._store.set_feed_entry(_FEED_NAME, self._process_id, roster.number)
            self._is_announced = True
        self._roster, self._published, self.published_at = roster, current, time.monotonic()
        self._first_published_at = min(self._first_published_at, self.published_at)

    async def poll_rosters(self) -> None:
        """Apply the other nodes' changes. Call it every `POLL_INTERVAL_SECONDS`."""
        async with self._poll_lock:
            await self._read_feed()
            await self._read_announced_rosters()
            stopped_ids = await self._liveness.find_stopped_peers()
            for process_id, node in self._remote_nodes.items():
                await self._update_node(node, self._liveness.is_live(process_id))
        for process_id in stopped_ids[:1]:  # Its other watchers may remove the rest meanwhile.
            await self._store.set_feed_entry(_FEED_NAME, process_id, None)

    def _list_live_rosters(self) -> list[_Roster]:
        nodes = self._remote_nodes.items()
        return [node.roster for process_id, node in nodes if self._liveness.is_live(process_id)]

    async def _read_feed(self) -> None:
        changes = await self._store.read_feed(_FEED_NAME, self._feed_version)
        if changes.version <= self._feed_version:
            return
        numbers = dict(changes.values)
        if numbers.pop(self._process_id, None) is None and changes.is_complete:
            self._is_announced = False  # A peer has removed this node.
        self._feed_version = changes.version
        self._announced_numbers = (
            numbers if changes.is_complete else self._announced_numbers | numbers
        )
        self._liveness.set_peers(self._announced_numbers)
        for process_id in self._announced_numbers.keys() - self._remote_nodes.keys():
            self._remote_nodes[process_id] = _RemoteNode()
        for process_id in self._remote_nodes.keys() - self._announced_numbers.keys():
            for seller_id in self._remote_nodes.pop(process_id).sellers:
                self._merge_seller(seller_id)

    async def _read_announced_rosters(self) -> None:
        outdated = {
            _ROSTER_PREFIX + process_id: node
            for process_id, node in self._remote_nodes.items()
            if node.roster.number < self._announced_numbers[process_id]
        }
        documents = await self._store.get_many(outdated, allow_stale=True) if outdated else {}
        for key, document in documents.items():
            if (roster := document.decode(_Roster)).number > outdated[key].roster.number:
                outdated[key].roster = roster

    async def _update_node(self, node: _RemoteNode, is_live: bool) -> None:
        roster = node.roster if is_live else None
        if roster is node.applied_roster and (is_live or not node.sellers):
            return
        numbers = roster.change_numbers if roster else {}
        keys = {
            seller_id: _build_seller_key(node.roster.node_id, seller_id)
            for seller_id, _ in numbers.items() - node.change_numbers.items()
        }
        documents = await self._store.get_many(keys.values(), allow_stale=True) if keys else {}
        for seller_id in node.change_numbers.keys() - numbers.keys():
            del node.change_numbers[seller_id]
            if (closed := node.sellers.pop(seller_id, None)) is not None:
                self._discard_outdated_connections(closed)
                self._merge_seller(seller_id)
        for seller_id, key in keys.items():
            presence = documents[key].decode(Presence) if key in documents else None
            # What a lagging replica lacks is read again at the next poll.
            if presence is not None and presence.change_number >= numbers[seller_id]:
                node.sellers[seller_id] = presence
                node.change_numbers[seller_id] = numbers[seller_id]
                self._merge_seller(seller_id)
        node.applied_roster = roster if node.change_numbers == numbers else None

    def _discard_outdated_connections(self, closed: Presence) -> None:
        """Keep a stopped node's older report of a seller from replacing that of `closed`.

        If the older connection is in fact open, its node publishes it again.
        """
        for table in [self._local, *(node.sellers for node in self._remote_nodes.values())]:
            other = table.get(closed.seller_id, closed)
            if other.connected_at < closed.connected_at and other.heartbeat != closed.heartbeat:
                if table is self._local:
                    table[closed.seller_id] = msgspec.structs.replace(other)
                else:
                    del table[closed.seller_id]

    def _merge_seller(self, seller_id: str) -> None:
        """Choose the newest connection, and permit only what every process of the seller does.

        After a failover, the old node briefly reports a connection of the same process too.
        """
        self._changed_ids.add(seller_id)
        tables = [self._local, *(node.sellers for node in self._remote_nodes.values())]
        candidates = [table[seller_id] for table in tables if seller_id in table]
        self._connections[seller_id] = [item for item in candidates if item.is_responsive]
        if not candidates:
            self.sellers.pop(seller_id, None)
            return
        newest = max(candidates, key=lambda item: (item.is_responsive, item.connected_at))
        policies = [DENY_ALL if newest.has_second_node else newest.heartbeat.policy]
        policies += filter(None, [newest.second_node_policy])
        policies += [
            item.heartbeat.policy
            for item in self._connections[seller_id]
            if item.instance_id != newest.instance_id
        ]
        heartbeat = msgspec.structs.replace(
            newest.heartbeat, policy=reduce(Policy.intersect_with, policies)
        )
        self.sellers[seller_id] = msgspec.structs.replace(newest, heartbeat=heartbeat)


def _build_seller_key(node_id: str, seller_id: str) -> str:
    return f"presence/seller/{node_id}/{seller_id}"
