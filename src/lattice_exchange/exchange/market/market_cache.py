"""Follows one schema's listings and their evidence, and turns them into snapshots for workers.

The cache may lag behind the ledger. It never decides which commitment is current: a quote compares
each cached commitment with a fresh read of the catalogue.
"""

import asyncio
import math
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from typing import Any

import msgspec

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.copy_tests import CopyTester
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.index_follower import IndexFollower
from lattice_exchange.exchange.market.listing_queries import ListingQueries
from lattice_exchange.exchange.market.market_index import IndexBuilder, IndexedProfile, MarketIndex
from lattice_exchange.exchange.market.market_priors import MarketPriors
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot, build_snapshot
from lattice_exchange.exchange.market.peer_queries import (
    CopyTestRequest,
    PeerRequest,
    ProfileRequest,
)
from lattice_exchange.exchange.market.pilot_offers import PilotOffers
from lattice_exchange.exchange.market.profile_builder import ProfileBuildError, ProfileQuery
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.exchange.market.profile_prefetch import ProfilePrefetcher
from lattice_exchange.exchange.market.schema_copies import SchemaCopyTester
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market.sold_evidence import SoldEvidence
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Catalogue, Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.store.base import Store
from lattice_exchange.store.batching import CoalescedCall

# The share of a node's workers that a refit of the prior keeps busy.
_REFIT_WORKER_SHARE = 0.25


class MarketCache:
    """Indexes only the sellers whose released statistics or pilots changed.

    A refit of the prior fills a standby index, which replaces the current one when it is complete.
    `request_update` is called when `update_snapshot` has finished work to publish.

    Attributes:
        snapshot: The latest version, or None until the first `update_snapshot` has finished.
        has_lost_files: Whether `snapshot` is known to lack files, which are not rebuilt yet.
    """

    def __init__(
        self,
        store: Store,
        ledger: Ledger,
        evidence: EvidenceStore,
        schemas: SchemaRegistry,
        workers: WorkerPool,
        directory: CacheDirectory,
        profile_cache: ProfileCache,
        pilot_offers: PilotOffers,
        schema_copy_tester: SchemaCopyTester,
        schema_version: int,
        request_update: Callable[[], None],
    ) -> None:
        self.schema_version = schema_version
        self._request_update = request_update
        self._ledger = ledger
        self._evidence = evidence
        self._schemas = schemas
        self._workers = workers
        self._directory = directory
        self._profile_cache = profile_cache
        self._pilot_offers = pilot_offers
        self._schema_copy_tester = schema_copy_tester
        self.index_builder = IndexBuilder(store, profile_cache, workers, directory)
        self.copy_tester = CopyTester(
            store, profile_cache.builder, profile_cache.peers, workers, directory
        )
        self._context_file: CacheFile | None = None
        self._context_lock = asyncio.Lock()
        self._priors = MarketPriors(
            store, evidence, workers, directory, self.get_context_file, schema_version
        )
        self._queries = ListingQueries(evidence, profile_cache.builder, pilot_offers)
        self._follower: IndexFollower | None = None
        self._standby: IndexFollower | None = None
        # The first load of `_standby`, until an update has seen its result.
        self._refit: asyncio.Task[None] | None = None
        self._refits: KeyedTasks[None] = KeyedTasks("refit_prior")
        # When `snapshot` is due for the comparisons across schemas that it lacks.
        self._comparison_retry_at = math.inf
        # An owner answers with its next index, which must not wait for other owners' copy tests.
        self._update_index = CoalescedCall(self._rebuild_index)
        self._shared_rebuild = CoalescedCall(self._rebuild_snapshot)
        self.prefetcher = ProfilePrefetcher(profile_cache, lambda: self.snapshot)
        self.snapshot: MarketSnapshot | None = None
        self.has_lost_files = False

    async def update_snapshot(self) -> MarketSnapshot:
        """Start the work on all changes so far, and return a snapshot with those that are ready."""
        return await self._shared_rebuild()

    async def refresh_snapshot(self, seller_ids: Collection[str] | None = None) -> MarketSnapshot:
        """Return a snapshot with the listings and evidence of `seller_ids` as of this call.

        None waits for all sellers, and for a refit of the prior.
        """
        await self._refresh_index(seller_ids)
        return await self._shared_rebuild()

    async def get_context_file(self) -> CacheFile:
        """Return the file of the market's context, building it on first use."""
        async with self._context_lock:
            if self._context_file is None or not self._context_file.exists():
                reference = await self._schemas.get_reference_set(self.schema_version)
                schema = self._schemas.get_schema(self.schema_version)
                file = self._directory.allocate_file("context")
                await self._workers.run_job(market_jobs.write_context, schema, reference, file)
                self._context_file = file
            return self._context_file

    def count_cached_bytes(self) -> int:
        """Return the size of the retained profiles."""
        return self._profile_cache.retained.size_bytes

    def is_up_to_date(self, listing: Listing) -> bool:
        """Return whether the snapshot has all known evidence about the commitment of `listing`."""
        profile = self.snapshot.find_profile(listing) if self.snapshot else None
        is_withheld = self._pilot_offers.are_pilots_withheld(listing)
        pilot_ids = () if is_withheld else self._evidence.get_solo_pilot_ids(listing.commitment_id)
        if not (self.snapshot and profile and profile.inputs.solo_pilot_ids == pilot_ids):
            return False
        # The refit that a new seller has caused is a part of its evidence.
        segment_id = self._evidence.get_segment_ids(listing.commitment_id)[0]
        is_sampled = segment_id in self._priors.priors[-1].segment_ids
        return not is_sampled or segment_id in self.snapshot.index.prior.segment_ids

    def has_withheld_pilots(self, listing: Listing, profile: IndexedProfile) -> bool:
        """Return whether `profile` was built with pilots that are no longer on sale."""
        has_pilots = bool(profile.inputs.solo_pilot_ids)
        return has_pilots and self._pilot_offers.are_pilots_withheld(listing)

    def has_restored_pilots(self) -> bool:
        """Return whether the snapshot was built without pilots that are on sale again."""
        return self._queries.has_restored_pilots()

    def find_stall_reason(self, listing: Listing, profile: IndexedProfile) -> str | None:
        """Return a reason to omit `listing`, if a stalled audit keeps pilots from `profile`."""
        has_pilots = bool(profile.inputs.solo_pilot_ids)
        return None if has_pilots else self._pilot_offers.find_stall_reason(listing)

    async def load_profile_files(
        self, sellers: Sequence[SoldEvidence], snapshot: MarketSnapshot
    ) -> dict[str, CacheFile]:
        """Return the profile of exactly the evidence of each seller, listed or not, by seller ID.

        The profiles have the prior of `snapshot`. Evidence that cannot be valued has none.
        """
        files = await asyncio.gather(*(self._load_purchased(x, snapshot) for x in sellers))
        return {x.seller_id: file for x, file in zip(sellers, files, strict=True) if file}

    async def close(self) -> None:
        """Cancel the running builds."""
        await self.prefetcher.close()
        await self._shared_rebuild.close()
        await self._update_index.close()
        await self._close_standby()
        if self._follower:
            await self._follower.close()
        await self.copy_tester.close()
        await self.index_builder.close()
        await self._profile_cache.close()

    async def answer_request(self, request: PeerRequest) -> bytes | None:
        """Return what another node's cache asks for, or None if that node must compute it."""
        if not self._priors.priors:
            return None
        if isinstance(request, CopyTestRequest):
            index = self._follower.index if self._follower else None
            refresh_index = partial(self._refresh_index, [request.query.inputs.seller_id])
            return await self.copy_tester.answer_request(request, index, refresh_index)
        prior = self._priors.find_prior(sample_id := request.query.inputs.prior_sample_id)
        if isinstance(request, ProfileRequest):
            return await self._profile_cache.answer_request(
                request, prior or self._priors.priors[0]
            )
        if prior is None:
            await self._priors.update_priors(await self._read_catalogue())
            prior = self._priors.find_prior(sample_id)
        return await self.index_builder.produce_entry(request, prior) if prior else None

    async def _load_purchased(
        self, seller: SoldEvidence, snapshot: MarketSnapshot
    ) -> CacheFile | None:
        seller_id, prior = seller.seller_id, snapshot.index.prior
        listing = snapshot.listings.get(seller_id) or await self._ledger.get_listing(seller_id)
        if listing is None:
            raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"{seller_id=} was never listed")
        query = await self._profile_cache.builder.create_query(
            msgspec.structs.replace(listing, commitment_id=seller.commitment_id),
            segment_ids=seller.segment_ids,
            pilot_ids=seller.pilot_ids,
        )
        try:
            return await self._profile_cache.load_file(
                query.select_prior(prior), prior, is_urgent=True
            )
        except ProfileBuildError as error:
            if error.crash:
                raise error.crash from None
            return None

    async def _rebuild_snapshot(self) -> MarketSnapshot:
        previous, cache = self.snapshot, self._profile_cache
        self.has_lost_files = previous is not None and not previous.has_all_files()
        index = await self._update_index()
        is_complete = not self.has_lost_files and self._comparison_retry_at > time.monotonic()
        if previous is not None and previous.index is index and is_complete:
            return previous
        copies = await self.copy_tester.list_copies(index)
        if self._evidence.later_schema_versions:
            catalogue = await self._ledger.get_catalogue()
            await self._evidence.refresh_index()
            listings = {**catalogue.listings, **index.catalogue.listings}
            copies = await self._schema_copy_tester.revise_copies(copies, listings)
        snapshot = self.snapshot = await build_snapshot(
            previous, index, copies, await self.get_context_file(), cache, self._directory
        )
        self.has_lost_files, self._comparison_retry_at = False, self._schema_copy_tester.retry_at
        if previous is None or previous.profiles is not index.profiles:
            old_ids = (
                {x.profile_id for x in previous.profiles.values()}
                if previous
                else set(cache.retained.list_keys())
            )
            for profile_id in old_ids - {x.profile_id for x in index.profiles.values()}:
                cache.retained.remove_file(profile_id)
        cache.peers.announce_cache()
        return snapshot

    async def _read_catalogue(self) -> Catalogue:
        """Return this schema's part of the catalogue, once the evidence index covers it."""
        catalogue = await self._ledger.get_catalogue()
        await self._evidence.refresh_index()
        if self.schema_version == FIRST_SCHEMA_VERSION and not self._evidence.later_schema_versions:
            return catalogue
        listings = {
            seller_id: listing
            for seller_id, listing in catalogue.listings.items()
            if self._evidence.get_schema_version(listing.commitment_id) == self.schema_version
        }
        return Catalogue(catalogue.version, listings)

    async def _refresh_index(self, seller_ids: Collection[str] | None) -> MarketIndex:
        """See `refresh_snapshot`. A load that fails raises its error."""
        while True:
            index, tasks = await self._update_index(), self._list_tasks(seller_ids)
            if self._follower and self._follower.index is not index:
                continue  # A later update has taken finished tasks.
            if not tasks:
                return index
            await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
            for task in tasks:
                if task.done() and not task.cancelled():
                    task.result()

    def _list_tasks(self, seller_ids: Collection[str] | None) -> list[asyncio.Task[Any]]:
        tasks: list[asyncio.Task[Any]] = []
        if self._follower:
            tasks += self._follower.list_tasks(seller_ids)
        if self._standby and seller_ids is None:
            tasks += filter(None, [self._refit, *self._standby.list_tasks(None)])
        return tasks

    async def _rebuild_index(self) -> MarketIndex:
        catalogue = await self._read_catalogue()
        await self._priors.update_priors(catalogue)
        queries = await self._queries.update_queries(catalogue)
        if self._follower is None:
            prior = self._priors.priors[0]
            self._follower = IndexFollower(self.index_builder, prior, self._request_update)
        index = await self._follower.update_index(catalogue, queries)
        return await self._update_standby(self._follower, catalogue, queries) or index

    async def _update_standby(
        self, follower: IndexFollower, catalogue: Catalogue, queries: Mapping[str, ProfileQuery]
    ) -> MarketIndex | None:
        """Advance a refit. Return the standby's index if it has replaced that of `follower`."""
        priors = (x for x in self._priors.priors if x.sample_id != follower.prior.sample_id)
        if (prior := next(priors, None)) is not (self._standby and self._standby.prior):
            await self._close_standby()
        if prior is None:
            return None
        load_count = math.ceil(_REFIT_WORKER_SHARE * self._workers.worker_count)
        standby = self._standby = self._standby or IndexFollower(
            self.index_builder, prior, self._request_update, load_count
        )

        async def load_index() -> None:
            await standby.update_index(catalogue, queries)
            self._request_update()

        if standby.index is None:
            self._refit = self._refits.start_task(None, load_index)
            return None
        index, self._refit = await standby.update_index(catalogue, queries), None
        if not standby.list_unready_ids() <= follower.list_unready_ids():
            return None
        await self._priors.promote_prior(prior)
        if self._priors.priors[0] is not prior:
            self._request_update()
            return None
        self._follower, self._standby, standby.standby_load_count = standby, None, None
        await follower.close()
        self._request_update()  # Another sample may be next.
        return index

    async def _close_standby(self) -> None:
        standby, self._standby = self._standby, None
        await self._refits.close()
        if standby:
            await standby.close()
