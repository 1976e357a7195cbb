"""Follows one schema's listings and their evidence, and turns them into snapshots for workers.

The cache may lag behind the ledger. It never decides which commitment is current: a quote compares
each cached commitment with a fresh read of the catalogue.
"""

import asyncio
import hashlib
import math
import time
from collections.abc import Sequence

import msgspec

from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.copy_tests import CopyTester
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_index import IndexBuilder, IndexedProfile, MarketIndex
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot, build_snapshot
from lattice_exchange.exchange.market.peer_queries import (
    EntryRequest,
    PeerRequest,
    ProfileRequest,
)
from lattice_exchange.exchange.market.pilot_offers import PilotOffers
from lattice_exchange.exchange.market.profile_builder import LazyPrior, Prior, ProfileBuildError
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

_PRIOR_SAMPLE_KEY = "market/prior-sample"
_PRIOR_REFIT_GROWTH = 1.25
_MAX_PRIOR_SAMPLE_SIZE = 128


class _PriorSample(msgspec.Struct, frozen=True):
    """The commitments that the prior is fitted on. It is stored so that all nodes quote alike.

    Attributes:
        catalogue_version: That of the catalogue in which all their segments were listed.
    """

    commitment_ids: tuple[str, ...] = ()
    format_version: int = 1
    catalogue_version: int = 0


class MarketCache:
    """Indexes only the sellers whose segments, pilots or prior changed. A reissue changes no file.

    Attributes:
        snapshot: The latest version, or None until the first `refresh_snapshot` has finished.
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
    ) -> None:
        self.schema_version = schema_version
        self._key_suffix = "" if schema_version == FIRST_SCHEMA_VERSION else f"/{schema_version}"
        self._store = store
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
        self._prior: LazyPrior | None = None
        self._index: MarketIndex | None = None
        # What `_index` was built from.
        self._withheld_ids: set[str] = set()
        self._evidence_version = self._piloted_segment_count = 0
        self._retry_at = math.inf
        # When `snapshot` is due for the comparisons across schemas that it lacks.
        self._comparison_retry_at = math.inf
        # An owner answers with its next index, which must not wait for other owners' copy tests.
        self._refresh_index = CoalescedCall(self._rebuild_index)
        self._shared_rebuild = CoalescedCall(self._rebuild_snapshot)
        self.prefetcher = ProfilePrefetcher(profile_cache, lambda: self.snapshot)
        self.snapshot: MarketSnapshot | None = None
        self.has_lost_files = False

    async def refresh_snapshot(self) -> MarketSnapshot:
        """Return a snapshot with all listings and evidence committed before this call."""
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
        return profile is not None and profile.inputs.solo_pilot_ids == pilot_ids

    def has_withheld_pilots(self, listing: Listing, profile: IndexedProfile) -> bool:
        """Return whether `profile` was built with pilots that are no longer on sale."""
        has_pilots = bool(profile.inputs.solo_pilot_ids)
        return has_pilots and self._pilot_offers.are_pilots_withheld(listing)

    def has_restored_pilots(self) -> bool:
        """Return whether the snapshot was built without pilots that are on sale again."""
        listings = self._index.catalogue.listings if self._index else {}
        return not all(
            self._pilot_offers.are_pilots_withheld(listings[key]) for key in self._withheld_ids
        )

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
        await self._refresh_index.close()
        await self.copy_tester.close()
        await self.index_builder.close()
        await self._profile_cache.close()

    async def answer_request(self, request: PeerRequest) -> bytes | None:
        """Return what another node's cache asks for, or None if that node must compute it."""
        if (prior := self._prior) is None:
            return None
        match request:
            case ProfileRequest():
                return await self._profile_cache.answer_request(request, prior)
            case EntryRequest():
                if request.query.inputs.prior_sample_id != prior.sample_id:
                    prior = await self._update_prior(await self._read_catalogue())
                return await self.index_builder.answer_request(request, prior)
        return await self.copy_tester.answer_request(request, self._index, self._refresh_index)

    async def _load_purchased(
        self, seller: SoldEvidence, snapshot: MarketSnapshot
    ) -> CacheFile | None:
        seller_id, prior = seller.seller_id, snapshot.index.prior
        listing = snapshot.listings.get(seller_id) or await self._ledger.get_listing(seller_id)
        if listing is None:
            raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"{seller_id=} was never listed")
        query = await self._profile_cache.builder.create_query(
            msgspec.structs.replace(listing, commitment_id=seller.commitment_id),
            prior.sample_id,
            segment_ids=seller.segment_ids,
            pilot_ids=seller.pilot_ids,
        )
        try:
            return await self._profile_cache.load_file(query, prior, is_urgent=True)
        except ProfileBuildError as error:
            if error.crash:
                raise error.crash from None
            return None

    async def _rebuild_snapshot(self) -> MarketSnapshot:
        previous, cache = self.snapshot, self._profile_cache
        self.has_lost_files = previous is not None and not previous.has_all_files()
        index = await self._refresh_index()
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

    async def _rebuild_index(self) -> MarketIndex:
        catalogue = await self._read_catalogue()
        evidence_version = self._evidence.version
        piloted_ids = self._evidence.piloted_segment_ids[self._piloted_segment_count :]
        withheld = filter(self._pilot_offers.are_pilots_withheld, catalogue.listings.values())
        withheld_ids, previous = {listing.seller_id for listing in withheld}, self._index
        if (
            previous is not None
            and previous.catalogue.version == catalogue.version
            and (evidence_version, withheld_ids) == (self._evidence_version, self._withheld_ids)
            and self._retry_at > time.monotonic()
            and not previous.list_lost_ids()
        ):
            return previous
        prior = await self._update_prior(catalogue)
        queries = {
            listing.seller_id: await self._profile_cache.builder.create_query(
                listing,
                prior.sample_id,
                pilot_ids=() if listing.seller_id in withheld_ids else None,
            )
            for listing in self._list_outdated(catalogue, prior, set(piloted_ids), withheld_ids)
        }
        index = await self.index_builder.update_index(previous, catalogue, prior, queries)
        self._index, self._withheld_ids = index, withheld_ids
        self._evidence_version = evidence_version
        self._piloted_segment_count += len(piloted_ids)
        self._retry_at = min((x.retry_at for x in index.profiles.values()), default=math.inf)
        return index

    async def _update_prior(self, catalogue: Catalogue) -> LazyPrior:
        commitment_ids = (await self._select_prior_sample(catalogue)).commitment_ids
        sample_id = hashlib.sha256(f"{commitment_ids!r}{self._key_suffix}".encode()).hexdigest()
        if self._prior is None or self._prior.sample_id != sample_id:
            self._prior = self._create_prior(sample_id, commitment_ids)
        return self._prior

    def _create_prior(self, sample_id: str, commitment_ids: tuple[str, ...]) -> LazyPrior:
        lock, prior = asyncio.Lock(), None

        async def get_prior() -> Prior:
            nonlocal prior
            async with lock:
                if prior is None or not prior.has_all_files():
                    sketches = await asyncio.gather(*map(self._evidence.get_sketch, commitment_ids))
                    context, file = (
                        await self.get_context_file(),
                        self._directory.allocate_file("prior"),
                    )
                    await self._workers.run_job(market_jobs.write_prior, context, sketches, file)
                    prior = Prior(context, file)
                return prior

        return LazyPrior(sample_id, get_prior)

    def _list_outdated(
        self, catalogue: Catalogue, prior: LazyPrior, piloted_ids: set[str], withheld_ids: set[str]
    ) -> list[Listing]:
        if (index := self._index) is None or index.prior.sample_id != prior.sample_id:
            return list(catalogue.listings.values())
        get_segment_ids, now = self._evidence.get_segment_ids, time.monotonic()
        toggled_ids = withheld_ids ^ self._withheld_ids
        return [
            listing
            for seller_id, listing in catalogue.listings.items()
            if index.catalogue.listings.get(seller_id) is not listing
            or index.profiles[seller_id].retry_at <= now
            or seller_id in toggled_ids
            or (piloted_ids and not piloted_ids.isdisjoint(get_segment_ids(listing.commitment_id)))
        ]

    async def _select_prior_sample(self, catalogue: Catalogue) -> _PriorSample:
        """Return the stored sample, without ended segments, or a larger one after growth."""
        listings = sorted(catalogue.listings.values(), key=lambda item: item.listing_sequence)
        proposal = _PriorSample(
            tuple(item.commitment_id for item in listings[:_MAX_PRIOR_SAMPLE_SIZE]),
            catalogue_version=catalogue.version,
        )
        get_segment_ids = self._evidence.get_segment_ids
        listed_ids = {key for item in listings for key in get_segment_ids(item.commitment_id)}

        def choose_sample(stored: _PriorSample | None) -> _PriorSample:
            if stored is None:
                return proposal
            if stored.catalogue_version > catalogue.version:
                return stored
            kept_ids = tuple(
                key for key in stored.commitment_ids if listed_ids.issuperset(get_segment_ids(key))
            )
            # Growth is measured from `kept_ids`, so that the next node keeps this choice.
            if len(proposal.commitment_ids) > _PRIOR_REFIT_GROWTH * len(kept_ids):
                return proposal
            # The rest is not refilled, so that one seller cannot cause refit after refit.
            if len(kept_ids) == len(stored.commitment_ids):
                return stored
            return _PriorSample(kept_ids, catalogue_version=catalogue.version)

        key = _PRIOR_SAMPLE_KEY + self._key_suffix
        stored = await self._store.get_object(key, _PriorSample)
        if stored is not None and choose_sample(stored) is stored:
            return stored
        return await self._store.update_object(key, _PriorSample, choose_sample)
