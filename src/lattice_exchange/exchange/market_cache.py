"""The sellers' profiles, built from stored evidence and shared with the workers through files.

The cache may lag behind the ledger. It never decides which commitment is current: a quote compares
each cached commitment with a fresh read of the catalogue.
"""

import asyncio
import os
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import structlog

from lattice_exchange.exchange import worker_jobs
from lattice_exchange.exchange.background import CoalescedCall
from lattice_exchange.exchange.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.evidence import EvidenceStore
from lattice_exchange.exchange.schemas import SchemaRegistry
from lattice_exchange.exchange.worker_pool import WorkerPool
from lattice_exchange.exchange.worker_state import MarketFiles
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Catalogue, Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.pilots import PilotResult

_PRIOR_SAMPLE_KEY = "market/prior-sample"
_PRIOR_REFIT_GROWTH = 1.25
_MAX_PRIOR_SAMPLE_SIZE = 128
_MAX_PURCHASE_PILOT_COUNT = 32

_logger = structlog.get_logger()


class _PriorSample(msgspec.Struct, frozen=True):
    """The commitments that the prior is fitted on. It is stored so that all nodes quote alike."""

    commitment_ids: tuple[str, ...] = ()
    format_version: int = 1


class _Prior(NamedTuple):
    sample_size: int
    file: CacheFile


class _ProfileInputs(NamedTuple):
    commitment_id: str
    solo_pilot_ids: tuple[str, ...]
    prior_sample_size: int


@dataclass(frozen=True)
class CachedProfile:
    """One seller's profile. `file` is None if its evidence cannot be valued."""

    inputs: _ProfileInputs
    file: CacheFile | None
    class_indices: tuple[int, ...]


@dataclass(frozen=True)
class MarketSnapshot:
    """One immutable version of the cache. Its files exist for as long as it is referenced."""

    files: MarketFiles
    profiles: Mapping[str, CachedProfile]
    prior: _Prior


class MarketCache:
    """Rebuilds only the profiles whose commitment, pilots or prior changed.

    Attributes:
        snapshot: The latest version, or None until the first `refresh` has finished.
    """

    def __init__(
        self,
        store: Store,
        ledger: Ledger,
        evidence: EvidenceStore,
        schemas: SchemaRegistry,
        workers: WorkerPool,
        directory: CacheDirectory,
    ) -> None:
        self._store = store
        self._ledger = ledger
        self._evidence = evidence
        self._schemas = schemas
        self._workers = workers
        self._directory = directory
        self._context_file: CacheFile | None = None
        self._context_lock = asyncio.Lock()
        self._prior: _Prior | None = None
        self._profiles: dict[str, CachedProfile] = {}
        self._joint_pilots: dict[tuple[str, ...], PilotResult] = {}
        self._source_versions: tuple[int, int] | None = None
        self._build_slots = asyncio.Semaphore(2 * workers.worker_count)
        self._shared_rebuild = CoalescedCall(self._rebuild)
        self.snapshot: MarketSnapshot | None = None

    async def refresh(self) -> MarketSnapshot:
        """Return a snapshot with all listings and evidence committed before this call."""
        return await self._shared_rebuild()

    async def get_context_file(self) -> CacheFile:
        """Return the file of the market's context, building it on first use."""
        async with self._context_lock:
            if self._context_file is None:
                reference = await self._schemas.get_reference_set()
                schema, file = self._schemas.get_schema(), self._directory.allocate_file("context")
                await self._workers.run(worker_jobs.write_context, schema, reference, file)
                self._context_file = file
            return self._context_file

    def is_up_to_date(self, listing: Listing) -> bool:
        """Return whether the snapshot has all known evidence about the commitment of `listing`."""
        profile = self.snapshot.profiles.get(listing.seller_id) if self.snapshot else None
        pilot_ids = self._evidence.get_solo_pilot_ids(listing.commitment_id)
        return profile is not None and profile.inputs[:2] == (listing.commitment_id, pilot_ids)

    async def get_purchase_snapshot(self, commitment_ids: Mapping[str, str]) -> MarketSnapshot:
        """Return a market with the given commitments by seller ID, even if they are not listed."""
        snapshot = await self.refresh()
        profiles = dict(snapshot.profiles)
        for seller_id, commitment_id in commitment_ids.items():
            cached = profiles.get(seller_id)
            if cached is None or cached.inputs.commitment_id != commitment_id:
                listing = await self._ledger.get_listing(seller_id)
                if listing is None:
                    raise LatticeError(ErrorCode.UNKNOWN_SELLER, f"{seller_id=} was never listed")
                purchased = msgspec.structs.replace(listing, commitment_id=commitment_id)
                profiles[seller_id] = await self._build_profile(purchased, snapshot.prior)
        if profiles == snapshot.profiles:
            return snapshot
        return await self._build_snapshot(snapshot.prior, profiles)

    async def _rebuild(self) -> MarketSnapshot:
        catalogue = await self._ledger.get_catalogue()
        versions = (catalogue.version, await self._evidence.refresh())
        if self.snapshot is None or versions != self._source_versions:
            prior = await self._update_prior(catalogue)
            await self._update_profiles(catalogue, prior)
            await self._update_joint_pilots()
            self.snapshot = await self._build_snapshot(prior, dict(self._profiles))
            self._source_versions = versions
        return self.snapshot

    async def _build_snapshot(
        self, prior: _Prior, profiles: Mapping[str, CachedProfile]
    ) -> MarketSnapshot:
        files = MarketFiles(await self.get_context_file(), self._directory.allocate_file("market"))
        paths = {key: os.fspath(item.file) for key, item in sorted(profiles.items()) if item.file}
        joint_pilots = list(self._joint_pilots.values())
        await self._workers.run(worker_jobs.write_market, files, paths, joint_pilots)
        return MarketSnapshot(files, profiles, prior)

    async def _update_prior(self, catalogue: Catalogue) -> _Prior:
        commitment_ids = (await self._select_prior_sample(catalogue)).commitment_ids
        if self._prior is None or self._prior.sample_size != len(commitment_ids):
            sketches = [await self._evidence.get_sketch(item) for item in commitment_ids]
            prior = _Prior(len(sketches), self._directory.allocate_file("prior"))
            context_file = await self.get_context_file()
            await self._workers.run(worker_jobs.write_prior, context_file, sketches, prior.file)
            self._prior = prior
        return self._prior

    async def _update_profiles(self, catalogue: Catalogue, prior: _Prior) -> None:
        """Keep each profile as it is built, so that a store outage loses no finished work."""

        async def update_profile(listing: Listing) -> None:
            self._profiles[listing.seller_id] = await self._build_profile(listing, prior)

        for seller_id in self._profiles.keys() - catalogue.listings.keys():
            del self._profiles[seller_id]
        updates = [
            update_profile(listing)
            for seller_id, listing in catalogue.listings.items()
            if (cached := self._profiles.get(seller_id)) is None
            or cached.inputs != self._get_profile_inputs(listing, prior)
        ]
        for outcome in await asyncio.gather(*updates, return_exceptions=True):
            if outcome is not None:
                raise outcome

    def _get_profile_inputs(self, listing: Listing, prior: _Prior) -> _ProfileInputs:
        pilot_ids = self._evidence.get_solo_pilot_ids(listing.commitment_id)
        return _ProfileInputs(listing.commitment_id, pilot_ids, prior.sample_size)

    async def _select_prior_sample(self, catalogue: Catalogue) -> _PriorSample:
        """Return the stored sample, replacing it by a larger one if the market has grown."""
        listings = sorted(catalogue.listings.values(), key=lambda item: item.listing_sequence)
        proposal = _PriorSample(
            tuple(item.commitment_id for item in listings[:_MAX_PRIOR_SAMPLE_SIZE])
        )

        def choose_sample(stored: _PriorSample | None) -> _PriorSample:
            stored_size = len(stored.commitment_ids) if stored else 0
            has_grown = len(proposal.commitment_ids) > _PRIOR_REFIT_GROWTH * stored_size
            return proposal if has_grown or stored is None else stored

        stored = await self._store.get_object(_PRIOR_SAMPLE_KEY, _PriorSample)
        if stored is not None and choose_sample(stored) is stored:
            return stored
        return await self._store.update_object(_PRIOR_SAMPLE_KEY, _PriorSample, choose_sample)

    async def _build_profile(self, listing: Listing, prior: _Prior) -> CachedProfile:
        async with self._build_slots:
            inputs = self._get_profile_inputs(listing, prior)
            sketch = await self._evidence.get_sketch(listing.commitment_id)
            file = self._directory.allocate_file("profile")
            try:
                await self._workers.run(
                    worker_jobs.write_profile,
                    await self.get_context_file(),
                    prior.file,
                    listing,
                    sketch,
                    await self._evidence.get_pilot_results(inputs.solo_pilot_ids),
                    file,
                )
            except LatticeError as error:
                if error.code is ErrorCode.UNAVAILABLE:
                    raise
                # One seller's evidence must not block the market's other quotes.
                _logger.error("profile_failed", seller_id=listing.seller_id, error=str(error))
                return CachedProfile(inputs, None, ())
            return CachedProfile(inputs, file, tuple(sketch.header.class_ids))

    async def _update_joint_pilots(self) -> None:
        """Load all joint pilots, and the newest outcome audits and training jobs."""
        entries = list(
            filter(None, map(self._evidence.get_pilot_entry, self._evidence.get_joint_pilot_ids()))
        )
        purchases = [entry for entry in entries if entry.kind != "joint"]
        selected = [entry for entry in entries if entry.kind == "joint"]
        results = {}
        for entry in selected + purchases[-_MAX_PURCHASE_PILOT_COUNT:]:
            key = (entry.pilot_id, *map(self._evidence.get_latest_id, entry.commitment_ids))
            if key not in self._joint_pilots:
                (self._joint_pilots[key],) = await self._evidence.get_pilot_results([key[0]])
            results[key] = self._joint_pilots[key]
        self._joint_pilots = results
