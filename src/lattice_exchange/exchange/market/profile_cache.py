"""Each seller's profile as a file, which is built once and reused after a restart."""

import asyncio
import hashlib
import math
import time
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import structlog

from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.workers.cache_files import CacheFile, PersistentCacheDirectory
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_CRASH_RETRY_DELAY_SECONDS = 60.0

_logger = structlog.get_logger()


class Prior(NamedTuple):
    """The files that a profile is built with. `sample_id` identifies the prior's commitments."""

    sample_id: str
    context_file: CacheFile
    file: CacheFile


class ProfileInputs(NamedTuple):
    """Everything that determines a seller's profile."""

    commitment_id: str
    solo_pilot_ids: tuple[str, ...]
    listing_sequence: int
    prior_sample_id: str


@dataclass(frozen=True, eq=False)
class CachedProfile:
    """One seller's profile.

    Attributes:
        file: None if the seller's evidence cannot be valued.
        retry_at: Monotonic time after which a failed build is tried again.
    """

    inputs: ProfileInputs
    file: CacheFile | None
    class_indices: tuple[int, ...]
    retry_at: float = math.inf


class ProfileCache:
    """Builds profiles from stored evidence, a few for each worker at a time."""

    def __init__(self, evidence: EvidenceStore, workers: WorkerPool, directory: Path) -> None:
        self._evidence = evidence
        self._workers = workers
        self._directory = PersistentCacheDirectory(directory)
        self._build_slots = asyncio.Semaphore(2 * workers.worker_count)

    def get_inputs(self, listing: Listing, prior: Prior) -> ProfileInputs:
        """Return the inputs that a profile of `listing` would have now."""
        pilot_ids = self._evidence.get_solo_pilot_ids(listing.commitment_id)
        return ProfileInputs(
            listing.commitment_id, pilot_ids, listing.first_listing_sequence, prior.sample_id
        )

    async def load_profile(
        self, listing: Listing, prior: Prior, *, is_urgent: bool
    ) -> CachedProfile:
        """Return the profile that an earlier run of this node left, or else build it."""
        async with self._build_slots:
            inputs = self.get_inputs(listing, prior)
            key = hashlib.sha256(repr((listing.seller_id, inputs)).encode()).hexdigest()[:32]
            if file := self._directory.claim_file(key):
                class_indices = await self._workers.run_job(market_jobs.verify_profile, file)
                if class_indices is not None:
                    return CachedProfile(inputs, file, class_indices)
            return await self._build_profile(
                listing, prior, inputs, self._directory.allocate_file(key), is_urgent
            )

    def delete_unclaimed_files(self) -> None:
        """Delete the profiles of earlier runs that `load_profile` has not asked for."""
        self._directory.delete_unclaimed_files()

    async def _build_profile(
        self,
        listing: Listing,
        prior: Prior,
        inputs: ProfileInputs,
        file: CacheFile,
        is_urgent: bool,
    ) -> CachedProfile:
        sketch = await self._evidence.get_sketch(listing.commitment_id)
        pilots = await self._evidence.get_pilot_results(inputs.solo_pilot_ids)
        run_job = self._workers.run_urgent if is_urgent else self._workers.run_job
        try:
            class_indices = await run_job(
                market_jobs.write_profile,
                prior.context_file,
                prior.file,
                listing,
                sketch,
                pilots,
                file,
            )
        except LatticeError as error:
            has_crashed = isinstance(error, WorkerCrashError)
            if error.code is ErrorCode.UNAVAILABLE and not has_crashed:
                raise
            # One seller's evidence must not block the market's other quotes.
            _logger.error("profile_failed", seller_id=listing.seller_id, error=str(error))
            retry_delay_seconds = _CRASH_RETRY_DELAY_SECONDS if has_crashed else math.inf
            return CachedProfile(inputs, None, (), time.monotonic() + retry_delay_seconds)
        return CachedProfile(inputs, file, class_indices)
