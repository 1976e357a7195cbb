"""Loads profiles in the background, so that a quote's cache miss is a fetch and not a build."""

import asyncio
from collections.abc import Callable

import structlog

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.market_index import IndexedProfile
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.valuation.market.profile_blocks import split_into_blocks

_MAX_CONCURRENT_LOAD_COUNT = 4
# By the highest rank that is pinned. Rank 1 answers once an owner is lost. The rest of the cache is
# for the profiles that this node's own quotes use most.
_MAX_PINNED_SHARES = {1: 0.6, 0: 0.9}

_logger = structlog.get_logger()


class ProfilePrefetcher:
    """Pins all profiles if they fit, or else those that other nodes ask this one for."""

    def __init__(
        self, cache: ProfileCache, get_snapshot: Callable[[], MarketSnapshot | None]
    ) -> None:
        self._cache = cache
        self._get_snapshot = get_snapshot
        self._tasks: KeyedTasks[None] = KeyedTasks("prefetch_profiles")
        self._has_warned = False

    def start_prefetch(self) -> asyncio.Task[None]:
        """Follow the latest snapshot and nodes. Call it periodically, and after each change."""
        return self._tasks.start_task(None, self._load_profiles)

    async def close(self) -> None:
        """Cancel the running prefetch."""
        await self._tasks.close()

    async def _load_profiles(self) -> None:
        prefetched, retained = None, self._cache.retained
        while (snapshot := self._get_snapshot()) and snapshot is not prefetched:
            prefetched, profiles = snapshot, await self._select_profiles(snapshot)
            retained.pinned_keys = {profile.profile_id for profile in profiles}
            missing = [
                x.inputs.seller_id for x in profiles if x.profile_id not in retained.list_keys()
            ]
            await map_concurrently(self._load_profile, missing, _MAX_CONCURRENT_LOAD_COUNT)
            await snapshot.index.prior.get_prior()  # Every build needs it.

    async def _select_profiles(self, snapshot: MarketSnapshot) -> list[IndexedProfile]:
        profiles = [profile for profile in snapshot.profiles.values() if profile.is_valid]
        capacity_bytes, ranks = self._cache.retained.capacity_bytes, []
        if _sum_sizes(profiles) <= capacity_bytes:
            return profiles
        for part in split_into_blocks(profiles):
            ranks += self._cache.peers.get_ranks(profile.inputs.seller_id for profile in part)
            await asyncio.sleep(0)
        for max_rank, max_share in _MAX_PINNED_SHARES.items():
            pinned = [x for x, rank in zip(profiles, ranks, strict=True) if rank <= max_rank]
            if (required_bytes := round(_sum_sizes(pinned) / max_share)) <= capacity_bytes:
                self._has_warned = False
                return pinned
        if not self._has_warned:
            _logger.warning("profile_cache_too_small", required_bytes=required_bytes)
            self._has_warned = True
        return []

    async def _load_profile(self, seller_id: str) -> None:
        """Load the seller's latest profile, because a long prefetch outlasts its snapshot."""
        snapshot = self._get_snapshot()
        if snapshot and (profile := snapshot.profiles.get(seller_id)) and profile.is_valid:
            await snapshot.load_profile_file(seller_id, is_urgent=False)


def _sum_sizes(profiles: list[IndexedProfile]) -> int:
    return sum(profile.size_bytes for profile in profiles)
