"""Which sellers can be reached now, and through which node.

Each node writes a roster of its connections about once a second, and a seller's `Presence` only
when it changes. Presence decides who is offered in a quote and where a request is routed. No
payment's correctness depends on it, so it is allowed to lag.
"""

import math
import time
from dataclasses import dataclass, field

import msgspec

from lattice_exchange.exchange.gateway.interval_timer import IntervalTimer
from lattice_exchange.protocol.seller_messages import Heartbeat
from lattice_exchange.store.base import Document, Put, Store

POLL_INTERVAL_SECONDS = 0.25

_PUBLISH_INTERVAL_SECONDS = 1.0
_ROSTER_PREFIX = "presence/roster/"


class Presence(msgspec.Struct, frozen=True, kw_only=True):
    """A connected seller's latest heartbeat, and what its node has observed.

    Attributes:
        gateway_url: The gateway that holds the connection.
        connected_at: Unix time, used only to prefer the newer of two connections.
        is_responsive: Whether heartbeats arrive within the presence timeout.
        is_audit_overdue: Whether the seller owes the answer to an earlier audit's seed.
        piloted_commitment_id: The commitment whose solo pilots have all ended.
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

    @property
    def has_pilots_due(self) -> bool:
        """Whether the seller permits pilots on a commitment whose solo pilots have not ended."""
        if self.heartbeat.commitment_id in (None, self.piloted_commitment_id):
            return False
        policy = self.heartbeat.policy
        return not policy.paused and "pilot" in policy.approved_purposes


class _Roster(msgspec.Struct, frozen=True):
    """One node's connections. A seller's number changes whenever its `Presence` does."""

    node_id: str
    published_at: float
    change_numbers: dict[str, int]
    format_version: int = 1


@dataclass
class _RemoteNode:
    revision: str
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
        self._timeout_seconds = timeout_seconds
        # After a store outage, the other nodes need most of the timeout to write again.
        self._poll_timer = IntervalTimer(timeout_seconds / 4)
        self._local: dict[str, Presence] = {}
        self._published: dict[str, tuple[Presence, int]] = {}
        self.published_at = -math.inf
        self._remote_nodes: dict[str, _RemoteNode] = {}
        self.sellers: dict[str, Presence] = {}
        self._changed_ids: set[str] = set()

    def get_unavailable_reason(
        self, seller_id: str, commitment_id: str, buyer_id: str | None = None
    ) -> str | None:
        """Return why the listed `commitment_id` cannot be offered to `buyer_id` now, or None."""
        presence = self.sellers.get(seller_id)
        if presence is None:
            return "offline"
        if not presence.is_responsive:
            return "unresponsive"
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
                Put(_build_seller_key(self.node_id, seller_id), msgspec.msgpack.encode(presence))
                for seller_id, (presence, number) in current.items()
                if number == change_number
            ]
        )
        numbers = {seller_id: number for seller_id, (_, number) in current.items()}
        roster = _Roster(self.node_id, time.time(), numbers)
        await self._store.put_object(_ROSTER_PREFIX + self.node_id, roster)
        self._published, self.published_at = current, time.monotonic()

    async def poll_rosters(self) -> None:
        """Read the other nodes' rosters. Call it every `POLL_INTERVAL_SECONDS`."""
        documents = await self._store.scan_documents(_ROSTER_PREFIX, allow_stale=True)
        interval_seconds = self._poll_timer.measure_interval()
        for document in documents:
            node_id = document.key.removeprefix(_ROSTER_PREFIX)
            if node_id != self.node_id:
                await self._read_roster(node_id, document, interval_seconds)

    async def _read_roster(self, node_id: str, document: Document, interval_seconds: float) -> None:
        node = self._remote_nodes.get(node_id)
        if node is not None and node.revision == document.revision:
            node.silent_seconds += interval_seconds
            if node.silent_seconds >= self._timeout_seconds:
                await self._update_node(node_id, node, {})
            return
        roster = document.decode(_Roster)
        if node is None:
            node = self._remote_nodes[node_id] = _RemoteNode("")
            if time.time() - roster.published_at > self._timeout_seconds:
                # A dead node, or a skewed clock. In the second case the roster soon changes.
                node.revision = document.revision
                return
        await self._update_node(node_id, node, roster.change_numbers)
        node.revision, node.silent_seconds = document.revision, 0.0

    async def _update_node(self, node_id: str, node: _RemoteNode, numbers: dict[str, int]) -> None:
        if numbers == node.change_numbers:
            return
        changed_ids = {seller_id for seller_id, _ in numbers.items() ^ node.change_numbers.items()}
        keys = [_build_seller_key(node_id, seller_id) for seller_id in changed_ids & numbers.keys()]
        documents = await self._store.get_many(keys) if keys else {}
        node.change_numbers = numbers
        for seller_id in changed_ids:
            if document := documents.get(_build_seller_key(node_id, seller_id)):
                node.sellers[seller_id] = document.decode(Presence)
            else:
                node.sellers.pop(seller_id, None)
            self._merge_seller(seller_id)

    def _merge_seller(self, seller_id: str) -> None:
        """Choose among connections: after a failover, the old node briefly reports one too."""
        self._changed_ids.add(seller_id)
        tables = [self._local, *(node.sellers for node in self._remote_nodes.values())]
        candidates = [table[seller_id] for table in tables if seller_id in table]
        if candidates:
            self.sellers[seller_id] = max(
                candidates, key=lambda presence: (presence.is_responsive, presence.connected_at)
            )
        else:
            self.sellers.pop(seller_id, None)


def _build_seller_key(node_id: str, seller_id: str) -> str:
    return f"presence/seller/{node_id}/{seller_id}"
