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
# The rest of the cache is for the profiles that this node's own quotes use most.
_MAX_PINNED_SHARE = 0.9

_logger = structlog.get_logger()


class ProfilePrefetcher:
    """Pins the profiles of the sellers that this node owns, or all if the cache can hold them."""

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
        capacity_bytes, owned = self._cache.retained.capacity_bytes, []
        if sum(profile.size_bytes for profile in profiles) <= capacity_bytes:
            return profiles
        for part in split_into_blocks(profiles):
            owned_ids = self._cache.peers.select_owned_keys([x.inputs.seller_id for x in part])
            owned += [profile for profile in part if profile.inputs.seller_id in owned_ids]
            await asyncio.sleep(0)
        required_bytes = round(sum(profile.size_bytes for profile in owned) / _MAX_PINNED_SHARE)
        if required_bytes > capacity_bytes and not self._has_warned:
            _logger.warning("profile_cache_too_small", required_bytes=required_bytes)
        self._has_warned = required_bytes > capacity_bytes
        return owned if required_bytes <= capacity_bytes else []

    async def _load_profile(self, seller_id: str) -> None:
        """Load the seller's latest profile, because a long prefetch outlasts its snapshot."""
        snapshot = self._get_snapshot()
        if snapshot and (profile := snapshot.profiles.get(seller_id)) and profile.is_valid:
            await snapshot.load_profile_file(seller_id, is_urgent=False)
