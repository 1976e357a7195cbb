"""The sellers' profiles, built from stored evidence and shared with the workers through files.

The cache may lag behind the ledger. It never decides which commitment is current: a quote compares
each cached commitment with a fresh read of the catalogue.
"""

import asyncio
import hashlib
import math
import time
from collections.abc import Mapping, Sequence, Set

import msgspec
from cachetools import LRUCache

from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_snapshots import (
    MAX_URGENT_CHANGE_COUNT,
    MarketSnapshot,
    SnapshotBuilder,
)
from lattice_exchange.exchange.market.pilot_offers import PilotOffers
from lattice_exchange.exchange.market.profile_cache import (
    CachedProfile,
    LazyPrior,
    Prior,
    ProfileCache,
)
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market.sold_evidence import SoldEvidence
from lattice_exchange.exchange.workers.cache_files import CacheFile
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Catalogue, Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store
from lattice_exchange.store.batching import CoalescedCall

_PRIOR_SAMPLE_KEY = "market/prior-sample"
_PRIOR_REFIT_GROWTH = 1.25
_MAX_PRIOR_SAMPLE_SIZE = 128
_MAX_PURCHASED_PROFILE_COUNT = 512


class _PriorSample(msgspec.Struct, frozen=True):
    """The commitments that the prior is fitted on. It is stored so that all nodes quote alike.

    Attributes:
        catalogue_version: That of the catalogue in which all their segments were listed.
    """

    commitment_ids: tuple[str, ...] = ()
    format_version: int = 1
    catalogue_version: int = 0


class MarketCache:
    """Loads only the profiles whose segments, pilots or prior changed. A reissue changes no file.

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
        builder: SnapshotBuilder,
        profile_cache: ProfileCache,
        pilot_offers: PilotOffers,
    ) -> None:
        self._store = store
        self._ledger = ledger
        self._evidence = evidence
        self._schemas = schemas
        self._builder = builder
        self._workers = builder.workers
        self._directory = builder.directory
        self._profile_cache = profile_cache
        self._pilot_offers = pilot_offers
        self._context_file: CacheFile | None = None
        self._context_lock = asyncio.Lock()
        self._prior: LazyPrior | None = None
        self._profiles: dict[str, CachedProfile] = {}
        self._purchased_profiles: LRUCache[tuple[object, ...], CachedProfile] = LRUCache(
            _MAX_PURCHASED_PROFILE_COUNT
        )
        self._listings: Mapping[str, Listing] = {}
        self._are_pilots_withheld: dict[str, bool] = {}  # In each of `_profiles`.
        self._piloted_segment_count = 0
        self._source_versions: tuple[int, int, set[str]] | None = None
        self._retry_at = math.inf
        self._shared_rebuild = CoalescedCall(self._rebuild_snapshot)
        self.snapshot: MarketSnapshot | None = None
        self.has_lost_files = False

    async def refresh_snapshot(self) -> MarketSnapshot:
        """Return a snapshot with all listings and evidence committed before this call."""
        return await self._shared_rebuild()

    async def get_context_file(self) -> CacheFile:
        """Return the file of the market's context, building it on first use."""
        async with self._context_lock:
            if self._context_file is None or not self._context_file.exists():
                reference = await self._schemas.get_reference_set()
                schema, file = self._schemas.get_schema(), self._directory.allocate_file("context")
                await self._workers.run_job(market_jobs.write_context, schema, reference, file)
                self._context_file = file
            return self._context_file

    def is_up_to_date(self, listing: Listing) -> bool:
        """Return whether the snapshot has all known evidence about the commitment of `listing`."""
        profile = self.snapshot.find_profile(listing) if self.snapshot else None
        is_withheld = self._pilot_offers.are_pilots_withheld(listing)
        pilot_ids = () if is_withheld else self._evidence.get_solo_pilot_ids(listing.commitment_id)
        return profile is not None and profile.inputs.solo_pilot_ids == pilot_ids

    def has_withheld_pilots(self, listing: Listing, profile: CachedProfile) -> bool:
        """Return whether `profile` was built with pilots that are no longer on sale."""
        has_pilots = bool(profile.inputs.solo_pilot_ids)
        return has_pilots and self._pilot_offers.are_pilots_withheld(listing)

    def has_restored_pilots(self) -> bool:
        """Return whether the snapshot was built without pilots that are on sale again."""
        if self.snapshot is None or self._source_versions is None:
            return False
        listings, (_, _, withheld_ids) = self.snapshot.listings, self._source_versions
        return not all(self._pilot_offers.are_pilots_withheld(listings[x]) for x in withheld_ids)

    def get_stalled_seller_ids(self) -> Set[str]:
        """Return a superset of the sellers for which `find_stall_reason` has a reason."""
        return self._evidence.stalled_seller_ids

    def find_stall_reason(self, listing: Listing, profile: CachedProfile) -> str | None:
        """Return a reason to omit `listing`, if a stalled audit keeps pilots from `profile`."""
        has_pilots = bool(profile.inputs.solo_pilot_ids)
        return None if has_pilots else self._pilot_offers.find_stall_reason(listing)

    async def load_profile_files(
        self, sellers: Sequence[SoldEvidence], snapshot: MarketSnapshot
    ) -> dict[str, CacheFile]:
        """Return the profile of exactly the evidence of each seller, listed or not, by seller ID.

        The profiles have the prior of `snapshot`. Evidence that cannot be valued has none.
        """
        profiles = await asyncio.gather(*(self._load_purchased(x, snapshot) for x in sellers))
        return {profile.inputs.seller_id: profile.file for profile in profiles if profile.file}

    async def answer_peer_query(self, query: bytes) -> bytes | None:
        """Return the profile that another node asks for, or None."""
        prior = self._prior
        return None if prior is None else await self._profile_cache.answer_query(query, prior)

    async def close(self) -> None:
        """Cancel the running builds."""
        await self._shared_rebuild.close()
        await self._profile_cache.close()

    async def _load_purchased(
        self, seller: SoldEvidence, snapshot: MarketSnapshot
    ) -> CachedProfile:
        seller_id, prior = seller.seller_id, snapshot.prior
        key = (seller.commitment_id, seller.segment_ids, seller.pilot_ids, prior.sample_id)
        if (cached := self._purchased_profiles.get(key)) and not cached.needs_rebuild():
            return cached
        listing = snapshot.listings.get(seller_id) or await self._ledger.get_listing(seller_id)
        if listing is None:
            raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"{seller_id=} was never listed")
        profile = await self._profile_cache.load_profile(
            msgspec.structs.replace(listing, commitment_id=seller.commitment_id),
            LazyPrior(prior.sample_id, lambda: asyncio.sleep(0, prior)),
            is_urgent=True,
            segment_ids=seller.segment_ids,
            pilot_ids=seller.pilot_ids,
        )
        if math.isfinite(profile.retry_at):
            raise WorkerCrashError(f"workers exited while building the profile of {seller_id=}")
        self._purchased_profiles[key] = profile
        return profile

    async def _rebuild_snapshot(self) -> MarketSnapshot:
        catalogue = await self._ledger.get_catalogue()
        evidence_version = await self._evidence.refresh_index()
        withheld = filter(self._pilot_offers.are_pilots_withheld, catalogue.listings.values())
        withheld_ids = {listing.seller_id for listing in withheld}
        versions = (catalogue.version, evidence_version, withheld_ids)
        is_outdated = versions != self._source_versions or self._retry_at <= time.monotonic()
        self.has_lost_files = self.snapshot is not None and not (
            self.snapshot.has_all_files() and self.snapshot.prior.has_all_files()
        )
        if self.snapshot is None or is_outdated or self.has_lost_files:
            prior = await self._update_prior(catalogue)
            await self._update_profiles(catalogue.listings, prior, withheld_ids)
            snapshot = await self._builder.build_snapshot(
                self.snapshot, await prior.get_prior(), dict(self._profiles)
            )
            self.snapshot = snapshot.replace_listings(catalogue.listings)
            self._source_versions, self.has_lost_files = versions, False
            self._retry_at = min((p.retry_at for p in self._profiles.values()), default=math.inf)
            self._profile_cache.delete_unused_files()
            self._profile_cache.peers.announce_cache()
        return self.snapshot

    async def _update_prior(self, catalogue: Catalogue) -> LazyPrior:
        commitment_ids = (await self._select_prior_sample(catalogue)).commitment_ids
        sample_id = hashlib.sha256(repr(commitment_ids).encode()).hexdigest()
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
                    prior = Prior(sample_id, context, file)
                return prior

        return LazyPrior(sample_id, get_prior)

    async def _update_profiles(
        self, listings: Mapping[str, Listing], prior: LazyPrior, withheld_ids: set[str]
    ) -> None:
        """Keep each profile as it is built, so that a store outage loses no finished work."""

        async def update_profile(listing: Listing, is_urgent: bool) -> None:
            pilot_ids = () if listing.seller_id in withheld_ids else None
            profile = await self._profile_cache.load_profile(
                listing, prior, is_urgent=is_urgent, pilot_ids=pilot_ids
            )
            self._are_pilots_withheld[listing.seller_id] = listing.seller_id in withheld_ids
            self._remove_profile(listing.seller_id)
            self._profiles[listing.seller_id] = profile
            if profile.file:
                profile.file.set_retained(True)

        for seller_id in self._profiles.keys() - listings.keys():
            self._remove_profile(seller_id)
        piloted_ids = self._evidence.piloted_segment_ids[self._piloted_segment_count :]
        outdated = self._list_outdated(listings, prior, set(piloted_ids), withheld_ids)
        is_urgent = len(outdated) <= MAX_URGENT_CHANGE_COUNT
        updates = [update_profile(listing, is_urgent) for listing in outdated]
        for outcome in await asyncio.gather(*updates, return_exceptions=True):
            if outcome is not None:
                raise outcome
        self._listings = listings
        self._piloted_segment_count += len(piloted_ids)

    def _list_outdated(
        self,
        listings: Mapping[str, Listing],
        prior: LazyPrior,
        piloted_ids: set[str],
        withheld_ids: set[str],
    ) -> list[Listing]:
        get_segment_ids = self._evidence.get_segment_ids
        return [
            listing
            for seller_id, listing in listings.items()
            if self._listings.get(seller_id) is not listing
            or (cached := self._profiles[seller_id]).needs_rebuild()
            or cached.inputs.prior_sample_id != prior.sample_id
            or self._are_pilots_withheld[seller_id] != (seller_id in withheld_ids)
            or (piloted_ids and not piloted_ids.isdisjoint(get_segment_ids(listing.commitment_id)))
        ]

    def _remove_profile(self, seller_id: str) -> None:
        if (profile := self._profiles.pop(seller_id, None)) and profile.file:
            profile.file.set_retained(False)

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
            stored_size = len(stored.commitment_ids) if stored else 0
            has_grown = len(proposal.commitment_ids) > _PRIOR_REFIT_GROWTH * stored_size
            if stored is not None and stored.catalogue_version > catalogue.version:
                return stored
            if has_grown or stored is None:
                return proposal
            # The rest is not refilled, so that one seller cannot cause refit after refit.
            kept_ids = tuple(
                key for key in stored.commitment_ids if listed_ids.issuperset(get_segment_ids(key))
            )
            if len(kept_ids) == stored_size:
                return stored
            return _PriorSample(kept_ids, catalogue_version=catalogue.version)

        stored = await self._store.get_object(_PRIOR_SAMPLE_KEY, _PriorSample)
        if stored is not None and choose_sample(stored) is stored:
            return stored
        return await self._store.update_object(_PRIOR_SAMPLE_KEY, _PriorSample, choose_sample)
