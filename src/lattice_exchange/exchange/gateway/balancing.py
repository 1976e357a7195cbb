"""Spreads the sellers evenly over the gateways, as after a node has returned.

A gateway with more than the mean suggests another one to its surplus. A seller leaves only once it
has connected there, so a wrong suggestion loses nothing.
"""

import math
import random
import time
from collections import Counter
from collections.abc import Collection, Mapping

from lattice_exchange.exchange.gateway.liveness import list_running_processes
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.store.base import Store

# Longer than a move and its report take, so that no surplus is moved twice.
BALANCE_INTERVAL_SECONDS = 4.0

# The deviation from the mean that is left alone: the larger of these two.
_TOLERATED_SHARE = 0.1
_TOLERATED_SELLER_COUNT = 8
# The sellers that one gateway is sent in an interval. Even a busy node greets them in time.
_MAX_ARRIVAL_COUNT = 64
# A node that restarts in a loop must not attract sellers each time.
_MIN_UPTIME_SECONDS = 7.0
# A seller may be unable to reach the suggested gateway, or be too old to know the field.
_SUGGESTION_INTERVAL_SECONDS = 600.0


def is_balanced(seller_counts: Collection[int]) -> bool:
    """Return whether every gateway's count is near the mean."""
    mean_count = sum(seller_counts) / len(seller_counts)
    tolerance = max(_TOLERATED_SHARE * mean_count, _TOLERATED_SELLER_COUNT)
    return all(abs(count - mean_count) <= tolerance for count in seller_counts)


def plan_moves(own_url: str, seller_counts: Mapping[str, int]) -> list[str]:
    """Return the destination of each seller that should leave the gateway `own_url` now.

    If all gateways follow their plans, each deficit is filled once in expectation.
    """
    mean_count = sum(seller_counts.values()) / len(seller_counts)
    if (surplus := seller_counts[own_url] - mean_count) <= 0 or is_balanced(seller_counts.values()):
        return []
    deficits = {url: mean_count - x for url, x in seller_counts.items() if x < mean_count}
    weights = [min(deficit, _MAX_ARRIVAL_COUNT) for deficit in deficits.values()]
    move_count = math.floor(surplus * sum(weights) / sum(deficits.values()) + random.random())
    return random.choices(list(deficits), weights, k=move_count)


class GatewayBalancer:
    """Chooses the sessions that get a `suggested_url`."""

    def __init__(self, store: Store, view: PresenceView, router: SellerRouter) -> None:
        self._store = store
        self._view = view
        self._router = router
        self._ready_since: dict[str, float] = {}

    async def balance_sessions(self) -> None:
        """Suggest moves to idle sellers. Call it every `BALANCE_INTERVAL_SECONDS`."""
        own_url, peer_urls = self._view.gateway_url, self._list_ready_peers()
        counts = Counter(presence.gateway_url for presence in self._view.sellers.values())
        if self._view.has_recent_outage or is_balanced(
            [counts[url] for url in {own_url, *peer_urls.values()}]
        ):
            return
        # A node that has just stopped looks empty, because its sellers have left.
        running_ids = await list_running_processes(self._store, peer_urls)
        urls = {own_url, *(peer_urls[process_id] for process_id in running_ids)}
        now = time.monotonic()
        idle_sessions = [
            session
            for session in self._router.sessions.values()
            if session.is_idle() and now - session.suggested_at > _SUGGESTION_INTERVAL_SECONDS
        ]
        destinations = plan_moves(own_url, {url: counts[url] for url in urls})
        for session, url in zip(idle_sessions, destinations, strict=False):
            session.suggested_url, session.suggested_at = url, now

    def _list_ready_peers(self) -> dict[str, str]:
        """Return the gateway URL of each peer that has been serving for a while, by process ID."""
        now = time.monotonic()
        urls = {
            process_id: peer.gateway_url
            for process_id, peer in self._view.peer_announcements.items()
            if peer.can_serve_sellers()
        }
        self._ready_since = {x: self._ready_since.get(x, now) for x in urls}
        return {
            x: url for x, url in urls.items() if now - self._ready_since[x] > _MIN_UPTIME_SECONDS
        }
