"""How a node stores its connections for the others.

It writes its roster and a seller's `Presence` when they change, and then announces the roster's
number in a feed. It also pushes the change as an event, which spares the others those reads.
"""

import math
import secrets
import time
from itertools import islice

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.gateway.liveness import (
    HEARTBEAT_INTERVAL_SECONDS,
    RETENTION_SECONDS,
    build_heartbeat,
)
from lattice_exchange.exchange.gateway.outages import OutageTracker
from lattice_exchange.exchange.gateway.presence import Announcements, Presence, PresenceView
from lattice_exchange.exchange.gateway.store_load import StoreLoad
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.events import EventBus

FEED_NAME = "rosters"
ROSTER_PREFIX = "presence/roster/"
PUBLICATION_INTERVAL_SECONDS = 0.25

# An unchanged roster is written again, in case a delayed write has replaced it or its entry.
_RENEWAL_SECONDS = 60.0
# So are this many of the oldest sellers' rows, in case the store has discarded a damaged one.
_MAX_RENEWED_SELLER_COUNT = 100
# Sellers leave a gateway that is silent for this long.
_STALL_SECONDS = 6.0


class Roster(msgspec.Struct, frozen=True):
    """One node's connections.

    Attributes:
        change_numbers: The `Presence.change_number` of each connected seller.
        number: Increases with each change. It is the roster's value in the feed.
    """

    node_id: str
    change_numbers: dict[str, int]
    format_version: int = 1
    announcements: Announcements = Announcements()
    number: int = 0
    published_at: float = 0.0


class RosterChange(msgspec.Struct, frozen=True):
    """The event that turns a process's roster `previous_number` into the roster `number`."""

    process_id: str
    previous_number: int
    number: int
    changed: list[Presence]
    closed_ids: list[str]
    announcements: Announcements
    format_version: int = 1


class RosterPublisher:
    """Writes the local part of `view`, and this node's heartbeat.

    Attributes:
        process_id: Names this run of the node, which must not overwrite the roster of the sellers
            that are still failing over from the previous run.
    """

    def __init__(
        self, store: Store, events: EventBus, view: PresenceView, outages: OutageTracker
    ) -> None:
        self._store = store
        self._events = events
        self._view = view
        self.outages = outages
        self._store_load = StoreLoad()
        self.process_id = f"{view.node_id}/{secrets.token_hex(4)}"
        self._roster = Roster(view.node_id, {})
        self._changes: dict[str, Presence | None] = {}
        self._published: dict[str, Presence] = {}
        self._sellers_renewed_at = time.monotonic()
        self._write_number = 0
        self._roster_written_at = self._heartbeat_tick = -math.inf
        self._called_at = math.inf
        self._is_announced = False

    def count_sellers(self) -> int:
        """Return the number of connections in the published roster."""
        return len(self._roster.change_numbers)

    def is_store_congested(self) -> bool:
        """Return whether this node's writes are overdue, or slower than usual."""
        return self.outages.is_ongoing() or self._store_load.is_congested()

    def request_announcement(self) -> None:
        """Announce the roster again, because a peer has removed it from the feed."""
        self._is_announced = False

    async def publish_roster(self) -> None:
        """Write and announce this node's changes, and write its heartbeat if that is due."""
        previous_time, self._called_at = self._called_at, time.monotonic()
        if self._called_at - previous_time > _STALL_SECONDS:
            return  # The gateway has yet to notice the connections that closed during the stall.
        self._changes |= self._view.pop_local_changes()
        announcements, now = self._view.build_announcements(), time.monotonic()
        if now - self._sellers_renewed_at > _RENEWAL_SECONDS:
            oldest = islice(self._published.items(), _MAX_RENEWED_SELLER_COUNT)
            self._changes, self._sellers_renewed_at = {**dict(oldest), **self._changes}, now
        # A failed attempt may have been stored, so its number is never used again. The clock keeps
        # the numbers above those of the node's previous run.
        number = self._write_number = max(
            self._write_number + 1, int(self._store.read_time() * 1e9)
        )
        if (
            self._changes
            or announcements != self._roster.announcements
            or not self._is_announced
            or now - self._roster_written_at > _RENEWAL_SECONDS
        ):
            await self._write_roster(number, announcements)
            self._roster_written_at = now
        elif self._store.read_time() // HEARTBEAT_INTERVAL_SECONDS != self._heartbeat_tick:
            await self._write_with_heartbeat(number, [])

    async def _write_roster(self, number: int, announcements: Announcements) -> None:
        changed = [
            replace(presence, change_number=number, process_id=self.process_id)
            for presence in filter(None, self._changes.values())
        ]
        numbers = {
            seller_id: change_number
            for seller_id, change_number in self._roster.change_numbers.items()
            if seller_id not in self._changes
        } | {presence.seller_id: number for presence in changed}
        roster = replace(
            self._roster,
            change_numbers=numbers,
            announcements=announcements,
            number=number,
            published_at=self._store.read_time(),
        )
        puts = [
            Put(build_seller_key(roster.node_id, item.seller_id), msgspec.msgpack.encode(item))
            for item in changed
        ]
        key, expires_at = ROSTER_PREFIX + self.process_id, roster.published_at + RETENTION_SECONDS
        puts.append(Put(key, msgspec.msgpack.encode(roster), expires_at))
        self._is_announced = False
        await self._write_with_heartbeat(number, puts)
        await self._store.set_feed_entry(FEED_NAME, self.process_id, number)
        closed_ids = [seller_id for seller_id in self._changes if seller_id not in numbers]
        change = RosterChange(
            self.process_id, self._roster.number, number, changed, closed_ids, announcements
        )
        self._events.publish_event(FEED_NAME, msgspec.msgpack.encode(change))
        for seller_id in self._changes:
            self._published.pop(seller_id, None)
        self._published |= {presence.seller_id: presence for presence in changed}
        self._roster, self._changes, self._is_announced = roster, {}, True

    async def _write_with_heartbeat(self, number: int, puts: list[Put]) -> None:
        published_at, start_time = self._store.read_time(), time.monotonic()
        self._heartbeat_tick = published_at // HEARTBEAT_INTERVAL_SECONDS
        await self._store.put_many([build_heartbeat(self.process_id, number, published_at), *puts])
        self._store_load.record_latency(time.monotonic() - start_time)
        self.outages.record_write()


def build_seller_key(node_id: str, seller_id: str) -> str:
    """Return the key of the `Presence` that `node_id` reports for `seller_id`."""
    return f"presence/seller/{node_id}/{seller_id}"
