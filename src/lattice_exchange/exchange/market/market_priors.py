"""The stored sample of commitments that the market prior is fitted on.

Invariants:
    All nodes read one record, and only its current sample is quoted with.
    A new sample is first stored as the next one. A node makes it current once it has an index entry
    of every seller for it, so no quote waits for a refit.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.profile_builder import LazyPrior, Prior
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Catalogue
from lattice_exchange.protocol.schema_versions import FIRST_SCHEMA_VERSION
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.market.prior import select_fitted_sellers

SAMPLE_KEY = "market/prior-sample"
_REFIT_GROWTH = 1.25
_MAX_SAMPLE_SIZE = 128
# A refit rebuilds every profile, so all segments that end within this time share one.
_WITHDRAWAL_DELAY_SECONDS = 600.0


class _PriorSample(msgspec.Struct, frozen=True):
    """The current sample.

    Attributes:
        catalogue_version: That of the latest catalogue that has changed this record.
        refit_count: The samples that were current before.
        refit_at: The market time at which the ended segments leave the latest sample.
    """

    commitment_ids: tuple[str, ...] = ()
    format_version: int = 1
    catalogue_version: int = 0
    refit_count: int = 0
    next_commitment_ids: tuple[str, ...] | None = None
    refit_at: float | None = None


class MarketPriors:
    """Follows one schema's record.

    Attributes:
        priors: The current prior and, during a refit, the next one. Empty at first.
    """

    def __init__(
        self,
        store: Store,
        evidence: EvidenceStore,
        workers: WorkerPool,
        directory: CacheDirectory,
        get_context_file: Callable[[], Awaitable[CacheFile]],
        schema_version: int,
    ) -> None:
        self._store = store
        self._evidence = evidence
        self._workers = workers
        self._directory = directory
        self._get_context_file = get_context_file
        suffix = "" if schema_version == FIRST_SCHEMA_VERSION else f"/{schema_version}"
        self._key = SAMPLE_KEY + suffix
        self._lock = asyncio.Lock()
        self._sample = _PriorSample()
        self._catalogue_version: int | None = None
        self.priors: list[LazyPrior] = []

    def find_prior(self, sample_id: str) -> LazyPrior | None:
        """Return the one of `priors` that has `sample_id`."""
        return next((prior for prior in self.priors if prior.sample_id == sample_id), None)

    async def update_priors(self, catalogue: Catalogue) -> None:
        """Read the record if it may have changed, and store a next sample if one is due."""
        async with self._lock:
            now, refit_at = self._store.read_time(), self._sample.refit_at
            is_refitting = len(self.priors) > 1 or (refit_at is not None and refit_at <= now)
            if catalogue.version == self._catalogue_version and not is_refitting:
                return
            stored = await self._store.get_object(self._key, _PriorSample)
            if stored is None or self._revise_sample(stored, catalogue, now) != stored:
                stored = await self._store.update_object(
                    self._key, _PriorSample, lambda x: self._revise_sample(x, catalogue, now)
                )
            await self._apply_sample(stored)
            self._catalogue_version = catalogue.version

    async def promote_prior(self, prior: LazyPrior) -> None:
        """Make `prior` the current one, if it is still the next one."""

        def promote_sample(stored: _PriorSample | None) -> _PriorSample:
            sample = stored or self._sample
            if (ids := sample.next_commitment_ids) is None or self._hash_ids(
                ids
            ) != prior.sample_id:
                return sample
            refit_count = sample.refit_count + 1
            return replace(
                sample, commitment_ids=ids, next_commitment_ids=None, refit_count=refit_count
            )

        async with self._lock:
            if prior.sample_id != self.priors[0].sample_id:
                stored = await self._store.update_object(self._key, _PriorSample, promote_sample)
                await self._apply_sample(stored)

    def _revise_sample(
        self, stored: _PriorSample | None, catalogue: Catalogue, now: float
    ) -> _PriorSample:
        """Revising the result again changes nothing, so the next node keeps this choice."""
        listings = sorted(catalogue.listings.values(), key=lambda item: item.listing_sequence)
        proposed_ids = tuple(item.commitment_id for item in listings[:_MAX_SAMPLE_SIZE])
        if stored is None:
            return _PriorSample(proposed_ids, catalogue_version=catalogue.version)
        if stored.catalogue_version > catalogue.version:
            return stored
        get_segment_ids, next_ids = self._evidence.get_segment_ids, stored.next_commitment_ids
        listed_ids = {key for item in listings for key in get_segment_ids(item.commitment_id)}
        latest_ids = stored.commitment_ids if next_ids is None else next_ids
        kept_ids = tuple(key for key in latest_ids if listed_ids.issuperset(get_segment_ids(key)))
        is_due = stored.refit_at is not None and stored.refit_at <= now
        revised = replace(stored, catalogue_version=catalogue.version, refit_at=None)
        if len(proposed_ids) > _REFIT_GROWTH * len(kept_ids if is_due else latest_ids):
            next_ids = proposed_ids
        elif is_due:
            next_ids = kept_ids  # It is not refilled, so one seller cannot cause refit after refit.
        elif kept_ids != latest_ids and stored.refit_at is None:
            return replace(revised, refit_at=now + _WITHDRAWAL_DELAY_SECONDS)
        else:
            return stored
        if self._hash_ids(next_ids) == self._hash_ids(stored.commitment_ids):
            return replace(revised, commitment_ids=next_ids, next_commitment_ids=None)
        return replace(revised, next_commitment_ids=next_ids)

    def _hash_ids(self, commitment_ids: tuple[str, ...]) -> str:
        fitted_ids = select_fitted_sellers(commitment_ids)
        return hashlib.sha256(repr((fitted_ids, self._key)).encode()).hexdigest()

    async def _apply_sample(self, sample: _PriorSample) -> None:
        samples = [x for x in (sample.commitment_ids, sample.next_commitment_ids) if x is not None]
        if not all(self._evidence.find_commitment(key) for ids in samples for key in ids):
            await self._evidence.refresh_index()
        self._sample, self.priors = (
            sample,
            [
                self.find_prior(self._hash_ids(ids)) or self._create_prior(ids, refit_count)
                for refit_count, ids in enumerate(samples, sample.refit_count)
            ],
        )

    def _create_prior(self, commitment_ids: tuple[str, ...], refit_count: int) -> LazyPrior:
        lock, prior = asyncio.Lock(), None
        fitted_ids = select_fitted_sellers(commitment_ids)

        async def get_prior() -> Prior:
            nonlocal prior
            async with lock:
                if prior is None or not prior.has_all_files():
                    sketches = await asyncio.gather(*map(self._evidence.get_sketch, fitted_ids))
                    context = await self._get_context_file()
                    file = self._directory.allocate_file("prior")
                    await self._workers.run_job(market_jobs.write_prior, context, sketches, file)
                    prior = Prior(context, file)
                return prior

        sampled_ids = commitment_ids if fitted_ids else ()
        segment_ids = frozenset(self._evidence.get_segment_ids(key)[0] for key in sampled_ids)
        return LazyPrior(self._hash_ids(commitment_ids), get_prior, refit_count, segment_ids)
