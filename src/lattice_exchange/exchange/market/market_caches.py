"""One `MarketCache` for each schema in use. Sellers of different schemas never share a mix."""

from collections.abc import Callable, Collection

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.peer_queries import PeerAnswers, PeerRequest
from lattice_exchange.exchange.workers.cache_files import CacheFile
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.store.base import DamagedStoreError


class MarketCaches:
    """Creates a later schema's cache when a task or a segment first names that schema."""

    def __init__(self, evidence: EvidenceStore, create_cache: Callable[[int], MarketCache]) -> None:
        self._evidence = evidence
        self._create_cache = create_cache
        self._caches = {FIRST_SCHEMA_VERSION: create_cache(FIRST_SCHEMA_VERSION)}
        self.peer_answers = PeerAnswers(self._answer_request)

    def list_caches(self) -> Collection[MarketCache]:
        """Return the caches that exist."""
        return self._caches.values()

    def get_cache(self, schema_version: int = FIRST_SCHEMA_VERSION) -> MarketCache:
        """Return the cache of a published schema."""
        if schema_version not in self._caches:
            self._caches[schema_version] = self._create_cache(schema_version)
        return self._caches[schema_version]

    def get_commitment_cache(self, commitment_id: str) -> MarketCache:
        """Return the cache of a commitment's schema, or the first one for an unknown commitment."""
        return self.get_cache(self._evidence.get_schema_version(commitment_id))

    async def get_context_file(self, commitment_id: str) -> CacheFile:
        """Return the context of the schema of a commitment that is or was listed."""
        if self._evidence.find_commitment(commitment_id) is None:
            await self._evidence.refresh_index()
        return await self.get_commitment_cache(commitment_id).get_context_file()

    async def refresh_snapshots(self) -> int:
        """Update every cache, start its prefetch, and return the number of indexed sellers.

        Raises:
            DamagedStoreError: A schema needs a damaged row. The others have been refreshed.
        """
        await self._evidence.refresh_index()
        profile_count, damage = 0, None
        for version in sorted(self._caches.keys() | self._evidence.later_schema_versions):
            try:
                profile_count += await self._refresh_cache(version)
            except DamagedStoreError as error:
                damage = error
        if damage is not None:
            raise damage
        return profile_count

    async def close(self) -> None:
        """Cancel the running answers and builds."""
        await self.peer_answers.close()
        for cache in list(self._caches.values()):
            await cache.close()

    async def _refresh_cache(self, schema_version: int) -> int:
        cache = self.get_cache(schema_version)
        snapshot = await cache.update_snapshot()
        cache.prefetcher.start_prefetch()
        return len(snapshot.profiles)

    async def _answer_request(self, request: PeerRequest) -> bytes | None:
        """Another schema's cache has another prior and index, so it would answer None."""
        return await self.get_commitment_cache(request.query.commitment_id).answer_request(request)
