"""Which sellers can be reached now, and through which node.

Each node writes a roster of its connections about once a second, and a seller's `Presence` only
when it changes. Presence decides who is offered in a quote and where a request is routed. No
payment's correctness depends on it, so it is allowed to lag.
"""

import math
import secrets
import time
from dataclasses import dataclass, field
from functools import reduce

import msgspec
from cachetools import TTLCache

from lattice_exchange.exchange.gateway.interval_timer import IntervalTimer
from lattice_exchange.protocol.seller_handshake import REFUSAL_MESSAGES, SECOND_NODE_MESSAGE
from lattice_exchange.protocol.seller_messages import DENY_ALL, Heartbeat, Policy
from lattice_exchange.store.base import Put, Store

POLL_INTERVAL_SECONDS = 0.25

_PUBLISH_INTERVAL_SECONDS = 1.0
_ROSTER_RETENTION_SECONDS = 600.0
_ROSTER_PREFIX = "presence/roster/"
# A node's silence says nothing about its sellers, which need up to two timeouts to fail over.
NODE_TIMEOUT_FACTOR = 3
# After this many polls without a change of its own roster, a node distrusts the others' silence.
_MAX_UNCHANGED_POLL_COUNT = 12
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
    """

    node_id: str
    published_at: float
    change_numbers: dict[str, int]
    format_version: int = 1
    refusals: dict[str, str] = {}
    relay_node_ids: frozenset[str] = frozenset()


@dataclass
class _RemoteNode:
    roster: _Roster
    silent_seconds: float = 0.0
    change_numbers: dict[str, int] = field(default_factory=dict)
    sellers: dict[str, Presence] = field(default_factory=dict)


class PresenceView:
    """This node's view of all connected sellers. Local changes take effect at once.

    Attributes:
        sellers: The presence of each connected seller, by seller ID.
        published_at: Monotonic time of the latest roster that the store acknowledged.
    """

    def __init__(
        self, store: Store, node_id: str, gateway_url: str, timeout_seconds: float
    ) -> None:
        self._store = store
        self.node_id = node_id
        self.gateway_url = gateway_url
        self._node_timeout_seconds = NODE_TIMEOUT_FACTOR * timeout_seconds
        # After a store outage, the other nodes need most of the timeout to write again.
        self._poll_timer = IntervalTimer(timeout_seconds / 4)
        self._local: dict[str, Presence] = {}
        self._published: dict[str, tuple[Presence, int]] = {}
        self.published_at = -math.inf
        self._remote_nodes: dict[str, _RemoteNode] = {}
        self.sellers: dict[str, Presence] = {}
        self._changed_ids: set[str] = set()
        self._connections: dict[str, list[Presence]] = {}
        self._refusals: TTLCache[str, str] = TTLCache(math.inf, _ANNOUNCEMENT_SECONDS)
        self._relay_node_ids: TTLCache[str, None] = TTLCache(math.inf, _ANNOUNCEMENT_SECONDS)
        # A restarted node must not overwrite the roster of the sellers that are still failing over.
        self._roster_key = f"{_ROSTER_PREFIX}{node_id}/{secrets.token_hex(4)}"
        self._own_revision = ""
        self._unchanged_poll_count = 0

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
            del self._local[seller_id]
        else:
            self._local[seller_id] = presence
        self._merge_seller(seller_id)

    async def publish_roster(self) -> None:
        """Write this node's changes, and its roster if there are any or it is due."""
        change_number = time.time_ns()
        current = {
            seller_id: previous
            if (previous := self._published.get(seller_id)) and previous[0] is presence
            else (presence, change_number)
            for seller_id, presence in self._local.items()
        }
        is_due = time.monotonic() - self.published_at >= _PUBLISH_INTERVAL_SECONDS
        if current == self._published and not is_due:
            return
        await self._store.put_many(
            [
                Put(
                    _build_seller_key(self.node_id, seller_id),
                    msgspec.msgpack.encode(msgspec.structs.replace(presence, change_number=number)),
                )
                for seller_id, (presence, number) in current.items()
                if number == change_number
            ]
        )
        numbers = {seller_id: number for seller_id, (_, number) in current.items()}
        roster = _Roster(
            self.node_id,
            time.time(),
            numbers,
            refusals=dict(self._refusals),
            relay_node_ids=frozenset(self._relay_node_ids),
        )
        await self._store.put_object(
            self._roster_key, roster, expires_at=roster.published_at + _ROSTER_RETENTION_SECONDS
        )
        self._published, self.published_at = current, time.monotonic()

    async def poll_rosters(self) -> None:
        """Read the other nodes' rosters. Call it every `POLL_INTERVAL_SECONDS`."""
        documents = await self._store.scan_documents(_ROSTER_PREFIX, allow_stale=True)
        interval_seconds = self._poll_timer.measure_interval()
        rosters = {document.key: document for document in documents}
        own_document = rosters.pop(self._roster_key, None)
        self._unchanged_poll_count += 1
        if own_document is not None and own_document.revision != self._own_revision:
            self._own_revision, self._unchanged_poll_count = own_document.revision, 0
        if self._unchanged_poll_count > _MAX_UNCHANGED_POLL_COUNT:
            interval_seconds = 0.0  # The store takes no writes, or the replica that answered lags.
        for key in rosters.keys() | self._remote_nodes.keys():
            roster = (
                rosters[key].decode(_Roster) if key in rosters else self._remote_nodes[key].roster
            )
            await self._read_roster(key, roster, interval_seconds)
            if key not in rosters and not self._remote_nodes[key].sellers:
                del self._remote_nodes[key]

    def _list_live_rosters(self) -> list[_Roster]:
        nodes = self._remote_nodes.values()
        return [node.roster for node in nodes if node.silent_seconds < self._node_timeout_seconds]

    async def _read_roster(self, key: str, roster: _Roster, interval_seconds: float) -> None:
        node = self._remote_nodes.get(key)
        if node is None:
            # If a skewed clock makes a live node seem silent, its next roster corrects that.
            age_seconds = max(time.time() - roster.published_at, 0.0)
            node = self._remote_nodes[key] = _RemoteNode(roster, age_seconds)
        node.silent_seconds += interval_seconds
        # An older roster comes from a lagging replica or, if that persists, from a corrected clock.
        is_clock_corrected = node.silent_seconds > self._node_timeout_seconds / 2
        if roster.published_at > node.roster.published_at or (
            is_clock_corrected and roster.published_at != node.roster.published_at
        ):
            node.roster, node.silent_seconds = roster, 0.0
        is_live = node.silent_seconds < self._node_timeout_seconds
        await self._update_node(node, node.roster.change_numbers if is_live else {})

    async def _update_node(self, node: _RemoteNode, numbers: dict[str, int]) -> None:
        if numbers == node.change_numbers:
            return
        keys = {
            seller_id: _build_seller_key(node.roster.node_id, seller_id)
            for seller_id, _ in numbers.items() - node.change_numbers.items()
        }
        documents = await self._store.get_many(keys.values(), allow_stale=True) if keys else {}
        for seller_id in node.sellers.keys() - numbers.keys():
            del node.sellers[seller_id], node.change_numbers[seller_id]
            self._merge_seller(seller_id)
        for seller_id, key in keys.items():
            presence = documents[key].decode(Presence) if key in documents else None
            # What a lagging replica lacks is read again at the next poll.
            if presence is not None and presence.change_number >= numbers[seller_id]:
                node.sellers[seller_id] = presence
                node.change_numbers[seller_id] = numbers[seller_id]
                self._merge_seller(seller_id)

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
