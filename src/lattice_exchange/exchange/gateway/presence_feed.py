"""Keeps a node's `PresenceView` current with the rosters of the other nodes.

Changes arrive as events. The feed is read after a gap in them, and to confirm that none is missing.

An answer must not rest on what the node has missed or cannot know yet. So it first calls
`catch_up`, and `require_known` for the sellers that it omits.
"""

import asyncio
import math
import random
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from lattice_exchange.exchange.gateway.consent_feed import ConsentFeed
from lattice_exchange.exchange.gateway.liveness import LivenessMonitor
from lattice_exchange.exchange.gateway.presence import Presence, PresenceView
from lattice_exchange.exchange.gateway.rosters import (
    FEED_NAME,
    ROSTER_PREFIX,
    Roster,
    RosterChange,
    RosterPublisher,
    build_seller_key,
)
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.base import Store
from lattice_exchange.store.batching import CoalescedCall
from lattice_exchange.store.events import EventBus

MAX_LAG_SECONDS = 2.0

# A seller's longest delay between attempts to connect, and the time to greet and publish it.
_REDIAL_SECONDS = 5.0
# In a market that is still enrolling, the count of connected sellers never stops rising.
_MAX_INITIALIZATION_SECONDS = 60.0


@dataclass
class _Peer:
    """What one other process has reported. It is in the view only while `is_live`."""

    roster: Roster = field(default_factory=lambda: Roster("", {}))
    sellers: dict[str, Presence] = field(default_factory=dict)
    applied_number: int = 0
    announced_number: int = 0
    is_live: bool = False


class PresenceFeed:
    """Follows the announced rosters, and removes stopped nodes from the feed.

    Attributes:
        consents: It is read together with the rosters.
        has_gap: Set when `poll_rosters` is due, because an event is missing.
    """

    def __init__(
        self,
        store: Store,
        ledger: Ledger,
        events: EventBus,
        view: PresenceView,
        publisher: RosterPublisher,
        timeout_seconds: float,
    ) -> None:
        self._store = store
        self.view = view
        self.consents = ConsentFeed(store, ledger, view)
        self._publisher = publisher
        self._liveness = LivenessMonitor(store, publisher.process_id, timeout_seconds)
        self._peers: dict[str, _Peer] = {}
        self._feed_version = 0
        self._confirmed_at = -math.inf
        self._shared_read = CoalescedCall(self._read_with_events_deferred)
        self._accepting_since = self._last_arrival_at = math.inf
        self._max_seller_count = -1
        self._events = events
        self._deferred_changes: list[RosterChange] | None = None
        self._is_in_use = False
        self.has_gap = asyncio.Event()
        events.subscribe_to_topic(FEED_NAME, self._handle_event)

    async def catch_up(self) -> None:
        """Apply what a majority of the store had `MAX_LAG_SECONDS` ago. It needs no primary."""
        self._is_in_use = True
        if time.monotonic() - self._confirmed_at >= MAX_LAG_SECONDS:
            await self._shared_read()

    async def poll_rosters(self) -> None:
        """Apply every change that was announced before this call."""
        await self._shared_read()

    def require_known(self, seller_ids: Iterable[str]) -> None:
        """Raise `unavailable` if one of `seller_ids` may only not have connected yet."""
        view = self.view
        has_resumed = self._publisher.outages.measure_resumption_age() < _REDIAL_SECONDS
        is_waiting = has_resumed or not view.is_initialized
        if is_waiting and any(x not in view.sellers for x in seller_ids):
            raise LatticeError(ErrorCode.UNAVAILABLE, "the node is waiting for sellers to connect")

    async def monitor_peers(self) -> None:
        """Act on the peers' heartbeats. Call it every `HEARTBEAT_INTERVAL_SECONDS`."""
        if self._is_in_use or not self.view.is_initialized:
            self._is_in_use = False
            await self.poll_rosters()  # Requests then need not wait in `catch_up`.
        peers = self.view.peer_announcements.values()
        stopped_ids = await self._liveness.find_stopped_peers(
            {process_id for peer in peers for process_id in peer.suspected_process_ids}
        )
        self.view.suspected_process_ids = self._liveness.list_suspected_peers()
        self._update_liveness()
        if not self.view.is_initialized:
            self.view.is_initialized = self._has_initialized_peer() or self._have_arrivals_ended()
        for process_id in random.sample(stopped_ids, len(stopped_ids)):
            if process_id in self._peers:  # Its other watchers may have removed it meanwhile.
                await self._store.set_feed_entry(FEED_NAME, process_id, None)
                self._events.publish_event(FEED_NAME)
                await self.poll_rosters()

    async def close(self) -> None:
        """Cancel the pending reads."""
        await self._shared_read.close()

    def _handle_event(self, payload: bytes) -> None:
        if not payload:
            self.has_gap.set()
        elif self._deferred_changes is not None:
            self._deferred_changes.append(decode_record(payload, RosterChange))
        else:
            self._apply_event(decode_record(payload, RosterChange))

    def _apply_event(self, change: RosterChange) -> None:
        peer = self._peers.get(change.process_id)
        if peer and peer.applied_number == peer.roster.number == change.previous_number:
            changes: dict[str, Presence | None] = dict.fromkeys(change.closed_ids)
            for seller_id in change.closed_ids:
                peer.roster.change_numbers.pop(seller_id, None)
            for presence in change.changed:
                peer.roster.change_numbers[presence.seller_id] = presence.change_number
                changes[presence.seller_id] = presence
            peer.roster = replace(
                peer.roster, number=change.number, announcements=change.announcements
            )
            peer.applied_number = change.number
            self._apply_changes(change.process_id, changes)
        elif change.process_id != self._publisher.process_id and (
            peer is None or peer.applied_number < change.number
        ):
            self.has_gap.set()

    async def _read_with_events_deferred(self) -> None:
        self._deferred_changes = []
        try:
            await self._read_changes()
        finally:
            changes, self._deferred_changes = self._deferred_changes, None
            for change in changes:
                self._apply_event(change)

    async def _read_changes(self) -> None:
        started_at = time.monotonic()
        await self.consents.read_changes()
        await self._read_feed()
        outdated = {
            process_id: peer
            for process_id, peer in self._peers.items()
            if peer.applied_number < peer.announced_number
        }
        if outdated:
            await self._read_rosters(outdated)
            await self._read_sellers(outdated)
        self._update_liveness()
        self._confirmed_at = started_at

    async def _read_feed(self) -> None:
        changes = await self._store.read_feed(FEED_NAME, self._feed_version)
        if changes.version <= self._feed_version:
            return
        numbers = dict(changes.values)
        if numbers.pop(self._publisher.process_id, None) is None and changes.is_complete:
            self._publisher.request_announcement()
        for process_id in self._peers.keys() - numbers.keys() if changes.is_complete else ():
            self._set_live(process_id, False)
            del self._peers[process_id]
        for process_id, number in numbers.items():
            self._peers.setdefault(process_id, _Peer()).announced_number = number
        self._liveness.set_peers(self._peers, are_new_peers_live=self._feed_version > 0)
        self._feed_version = changes.version

    async def _read_rosters(self, peers: dict[str, _Peer]) -> None:
        for document in await self._store.get_replica_copies([ROSTER_PREFIX + x for x in peers]):
            peer = peers[document.key.removeprefix(ROSTER_PREFIX)]
            peer.roster = max(peer.roster, document.decode(Roster), key=lambda item: item.number)

    async def _read_sellers(self, peers: dict[str, _Peer]) -> None:
        """Apply all rosters together, so that a seller that has moved is never absent."""
        keys = {
            build_seller_key(peer.roster.node_id, seller_id)
            for peer in peers.values()
            for seller_id in _list_outdated_ids(peer)
        }
        copies = [(x.key, x.decode(Presence)) for x in await self._store.get_replica_copies(keys)]
        presences = dict(sorted(copies, key=lambda copy: copy[1].change_number))
        for process_id, peer in peers.items():
            changes: dict[str, Presence | None] = {
                seller_id: presences.get(build_seller_key(peer.roster.node_id, seller_id))
                for seller_id in _list_outdated_ids(peer)
            }
            # The node's next run writes to the same keys, and reports those connections itself.
            changes |= {
                seller_id: None
                for seller_id, presence in changes.items()
                if presence and presence.process_id not in (None, process_id)
            }
            changes |= dict.fromkeys(peer.sellers.keys() - peer.roster.change_numbers.keys())
            self._apply_changes(process_id, changes)
            # A roster that is not announced yet may have been stored before its sellers.
            peer.applied_number = min(peer.roster.number, peer.announced_number)

    def _apply_changes(self, process_id: str, changes: dict[str, Presence | None]) -> None:
        peer = self._peers[process_id]
        for seller_id, presence in changes.items():
            if presence is None:
                peer.sellers.pop(seller_id, None)
            else:
                peer.sellers[seller_id] = presence
            if peer.is_live:
                self.view.set_report(process_id, seller_id, presence)
        if peer.is_live:
            self.view.set_announcements(process_id, peer.roster.announcements)

    def _update_liveness(self) -> None:
        self.view.set_overdue_processes(set(filter(self._liveness.is_overdue, self._peers)))
        for process_id, peer in self._peers.items():
            if self._liveness.is_live(process_id) != peer.is_live:
                self._set_live(process_id, not peer.is_live)

    def _set_live(self, process_id: str, is_live: bool) -> None:
        peer = self._peers[process_id]
        peer.is_live = is_live
        if is_live:
            self._apply_changes(process_id, dict(peer.sellers))
            return
        self.view.peer_announcements.pop(process_id, None)
        for seller_id in peer.sellers:
            self.view.discard_report(process_id, seller_id)

    def _has_initialized_peer(self) -> bool:
        """Return whether this node has joined a running exchange, and has all of its rosters."""
        return all(peer.is_live for peer in self._peers.values()) and any(
            announcements.is_initialized and self._liveness.has_advanced(process_id)
            for process_id, announcements in self.view.peer_announcements.items()
        )

    def _have_arrivals_ended(self) -> bool:
        """Return whether no further seller has connected for `_REDIAL_SECONDS` of service."""
        now = time.monotonic()
        if self._publisher.outages.is_ongoing():
            self._last_arrival_at = now
            return False
        seller_count = self._publisher.count_sellers() + sum(
            len(peer.sellers) for x, peer in self._peers.items() if self._liveness.has_advanced(x)
        )
        if seller_count > self._max_seller_count:
            self._max_seller_count, self._last_arrival_at = seller_count, now
        self._accepting_since = min(self._accepting_since, now)
        return (
            now - self._last_arrival_at >= _REDIAL_SECONDS
            or now - self._accepting_since >= _MAX_INITIALIZATION_SECONDS
        )


def _list_outdated_ids(peer: _Peer) -> list[str]:
    return [
        seller_id
        for seller_id, number in peer.roster.change_numbers.items()
        if (presence := peer.sellers.get(seller_id)) is None or presence.change_number != number
    ]
