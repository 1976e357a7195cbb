"""The services that hold the schemas and the sellers' profiles."""

from functools import partial
from pathlib import Path

from lattice_exchange.exchange.background import run_on_change, run_periodically
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.market import evidence, market_priors
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.pilot_offers import PilotOffers
from lattice_exchange.exchange.market.profile_builder import ProfileBuilder
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.exchange.market.schema_copies import SchemaCopyTester
from lattice_exchange.exchange.market.schemas import SCHEMA_KEY, SchemaRegistry
from lattice_exchange.exchange.quotes.seller_selection import SellerSelector
from lattice_exchange.exchange.wiring.core import REFRESH_DELAY_SECONDS, CoreServices, Loop
from lattice_exchange.exchange.workers.cache_files import CacheDirectory
from lattice_exchange.ledger.keys import CATALOGUE_PREFIX
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.store.base import Store


class MarketServices(CoreServices):
    """Adds the market's caches and the selection of sellers."""

    def __init__(self, config: ExchangeConfig, store: Store, objects: ObjectStore) -> None:
        super().__init__(config, store, objects)
        self.schemas = SchemaRegistry(store, self.workers)
        self._has_market_changed = self.events.watch_prefixes(
            SCHEMA_KEY, CATALOGUE_PREFIX, evidence.LOG_PREFIX, market_priors.SAMPLE_KEY
        )
        self.market_caches = MarketCaches(
            self.evidence, partial(self._create_market_cache, self.cache_directory)
        )
        self.metrics.profile_cache_bytes.set_function(
            lambda: sum(cache.count_cached_bytes() for cache in self.market_caches.list_caches())
        )
        self.peer_cache.register_handler(self.market_caches.peer_answers.answer_query)
        self.selector = SellerSelector(
            self.ledger, self.directory, self.presence_feed, self.evidence, self.market_caches
        )

    def create_state_loops(self) -> list[Loop]:
        """Add the refresh of the market cache."""
        return [
            *super().create_state_loops(),
            run_on_change(
                self.refresh_market_cache, self._has_market_changed, REFRESH_DELAY_SECONDS
            ),
        ]

    def create_service_loops(self) -> list[Loop]:
        """Add the refresh that heartbeats cause."""
        return [
            *super().create_service_loops(),
            run_periodically(self.refresh_restored_pilots, REFRESH_DELAY_SECONDS),
        ]

    async def refresh_market_cache(self) -> None:
        """Follow the ledger and the evidence log, once a schema is published."""
        if await self.schemas.find_schema() is not None:
            self.metrics.cached_profiles.set(await self.market_caches.refresh_snapshots())

    async def refresh_restored_pilots(self) -> None:
        """Refresh the market cache if a heartbeat, which causes no event, has restored pilots."""
        if any(cache.has_restored_pilots() for cache in self.market_caches.list_caches()):
            await self.refresh_market_cache()

    def _create_market_cache(self, directory: CacheDirectory, schema_version: int) -> MarketCache:
        suffix = "" if schema_version == FIRST_SCHEMA_VERSION else f"-{schema_version}"
        profile_cache = ProfileCache(
            ProfileBuilder(self.evidence, self.workers),
            self.peer_cache,
            Path(self.config.data_directory) / f"profiles{suffix}",
            self.config.profile_cache_bytes,
            self.metrics,
        )
        schema_copy_tester = SchemaCopyTester(
            self.evidence,
            self.schemas,
            self.workers,
            lambda commitment_id: self.market_caches.get_context_file(commitment_id),
            schema_version,
        )
        return MarketCache(
            self.store,
            self.ledger,
            self.evidence,
            self.schemas,
            self.workers,
            directory,
            profile_cache,
            PilotOffers(self.evidence, self.presence),
            schema_copy_tester,
            schema_version,
            self._has_market_changed.set,
        )
