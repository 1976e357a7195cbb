"""Each seller's profile as a file, named by a hash of the evidence that determines it.

A node takes the file from its previous run or from the peer that owns the seller. It builds the
file only if it is that owner, or if neither has an intact copy.
"""

import asyncio
import hashlib
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Protocol
from weakref import WeakValueDictionary

import msgspec
import structlog
from cachetools import TTLCache

from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.workers.cache_files import (
    CacheFile,
    PersistentCacheDirectory,
    is_content_intact,
    read_verified_content,
)
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_CRASH_RETRY_DELAY_SECONDS = 60.0
_MAX_CONCURRENT_COPY_COUNT = 32
# A quote may be waiting for an urgent profile.
_URGENT_FETCH_TIMEOUT_SECONDS = 1.0
_FETCH_TIMEOUT_SECONDS = 10.0
# How long a profile that was built for a peer is kept for the others, and for this node's snapshot.
_SHARING_SECONDS = 30.0

_logger = structlog.get_logger()


class Peers(Protocol):
    """The other nodes' caches."""

    def announce_cache(self) -> None: ...

    async def fetch_content(
        self, key: str, query: bytes, timeout_seconds: float
    ) -> bytes | None: ...


class Prior(NamedTuple):
    """The files that a profile is built with. `sample_id` identifies the prior's commitments."""

    sample_id: str
    context_file: CacheFile
    file: CacheFile

    def has_all_files(self) -> bool:
        """Return False if a file was deleted."""
        return self.context_file.exists() and self.file.exists()


class LazyPrior(NamedTuple):
    """A prior that is fitted only if a profile has to be built."""

    sample_id: str
    get_prior: Callable[[], Awaitable[Prior]]


class ProfileInputs(NamedTuple):
    """Everything that determines a seller's profile.

    Attributes:
        content_id: A hash of the segment versions that a commitment lists. A reissue keeps it.
        pilot_results_id: A hash of the results of `solo_pilot_ids`.
    """

    seller_id: str
    content_id: str
    solo_pilot_ids: tuple[str, ...]
    listing_sequence: int
    prior_sample_id: str
    pilot_results_id: str = ""


class _ProfileQuery(NamedTuple):
    """`commitment_id` is any commitment whose `segment_ids` have the `content_id` of `inputs`."""

    inputs: ProfileInputs
    commitment_id: str
    is_urgent: bool
    segment_ids: tuple[str, ...] | None = None


class _ProfileCopy(NamedTuple):
    class_indices: tuple[int, ...]
    content: memoryview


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

    def needs_rebuild(self) -> bool:
        """Return whether the file is lost, or a failed build is due again."""
        return not self.file.exists() if self.file else self.retry_at <= time.monotonic()


class ProfileCache:
    """Loads profiles for this node's snapshots, and serves them to its `peers`."""

    def __init__(
        self, evidence: EvidenceStore, workers: WorkerPool, peers: Peers, directory: Path
    ) -> None:
        self._evidence = evidence
        self._workers = workers
        self.peers = peers
        self._directory = PersistentCacheDirectory(directory)
        self._build_slots = asyncio.Semaphore(2 * workers.worker_count)
        self._copy_slots = asyncio.Semaphore(_MAX_CONCURRENT_COPY_COUNT)
        self._builds: KeyedTasks[CachedProfile] = KeyedTasks("profile build")
        self._loaded: WeakValueDictionary[ProfileInputs, CachedProfile] = WeakValueDictionary()
        self._shared: TTLCache[ProfileInputs, CachedProfile] = TTLCache(math.inf, _SHARING_SECONDS)

    async def load_profile(
        self,
        listing: Listing,
        prior: LazyPrior,
        *,
        is_urgent: bool,
        segment_ids: tuple[str, ...] | None = None,
        pilot_ids: tuple[str, ...] | None = None,
    ) -> CachedProfile:
        """Return the profile of `listing`. It is the same object while its inputs are the same.

        `segment_ids` and `pilot_ids` select a part of the evidence. None selects all.
        """
        commitment = await self._evidence.select_segments(listing.commitment_id, segment_ids)
        if pilot_ids is None:
            pilot_ids = self._evidence.get_solo_pilot_ids(listing.commitment_id)
        inputs = ProfileInputs(
            listing.seller_id,
            _hash_value(msgspec.structs.replace(commitment, commitment_id="")),
            pilot_ids,
            self._evidence.compute_enrollment_sequence(listing.commitment_id),
            prior.sample_id,
            _hash_value(list(map(self._evidence.get_pilot_entry, pilot_ids))),
        )
        query = _ProfileQuery(inputs, listing.commitment_id, is_urgent, segment_ids)
        return (
            self._find_loaded(inputs)
            or await self._find_copy(query)
            or await self._build_once(query, prior)
        )

    async def answer_query(self, encoded_query: bytes, prior: LazyPrior) -> bytes | None:
        """Return the file that a peer's `load_profile` asks for, or None if this node cannot."""
        query = msgspec.msgpack.decode(encoded_query, type=_ProfileQuery)
        if query.inputs.prior_sample_id != prior.sample_id:
            return None
        profile = self._shared[query.inputs] = await self._build_once(query, prior)
        if profile.file is not None:
            with suppress(OSError):
                content = await asyncio.to_thread(read_verified_content, profile.file)
                return msgspec.msgpack.encode(
                    _ProfileCopy(profile.class_indices, memoryview(content))
                )
        return None

    def delete_unused_files(self) -> None:
        """Delete the files of earlier runs, and those built for peers, that no snapshot uses."""
        self._directory.delete_unclaimed_files()
        self._shared.expire()

    async def close(self) -> None:
        """Cancel the running builds."""
        await self._builds.close()

    def _find_loaded(self, inputs: ProfileInputs) -> CachedProfile | None:
        profile = self._loaded.get(inputs)
        return profile if profile and not profile.needs_rebuild() else None

    async def _find_copy(self, query: _ProfileQuery) -> CachedProfile | None:
        name = _hash_value(query.inputs)
        async with self._copy_slots:
            file = self._directory.claim_file(name)
            if file and (profile := await self._verify_copy(query, file)):
                return profile
            reply = await self.peers.fetch_content(
                query.inputs.seller_id,
                msgspec.msgpack.encode(query),
                _URGENT_FETCH_TIMEOUT_SECONDS if query.is_urgent else _FETCH_TIMEOUT_SECONDS,
            )
            if reply is None:
                return None
            copy = msgspec.msgpack.decode(reply, type=_ProfileCopy)
            file = self._directory.allocate_file(name)
            is_intact = await asyncio.to_thread(_write_if_intact, copy.content, file)
            return self._add_profile(query, file, copy.class_indices) if is_intact else None

    async def _verify_copy(self, query: _ProfileQuery, file: CacheFile) -> CachedProfile | None:
        run_job = self._workers.run_urgent if query.is_urgent else self._workers.run_job
        if (class_indices := await run_job(market_jobs.verify_profile, file)) is None:
            return None
        return self._add_profile(query, file, class_indices)

    def _add_profile(
        self, query: _ProfileQuery, file: CacheFile, class_indices: tuple[int, ...]
    ) -> CachedProfile:
        profile = self._loaded[query.inputs] = CachedProfile(query.inputs, file, class_indices)
        return profile

    async def _build_once(self, query: _ProfileQuery, prior: LazyPrior) -> CachedProfile:
        async def build_in_slot() -> CachedProfile:
            async with self._build_slots:
                profile = self._loaded[query.inputs] = await self._build_profile(query, prior)
            return profile

        return self._find_loaded(query.inputs) or await asyncio.shield(
            self._builds.start_task(query.inputs, build_in_slot)
        )

    async def _build_profile(self, query: _ProfileQuery, lazy_prior: LazyPrior) -> CachedProfile:
        inputs, prior = query.inputs, await lazy_prior.get_prior()
        sketch = await self._evidence.get_sketch(query.commitment_id, query.segment_ids)
        pilots = await self._evidence.get_pilot_results(inputs.solo_pilot_ids)
        file = self._directory.allocate_file(_hash_value(inputs))
        run_job = self._workers.run_urgent if query.is_urgent else self._workers.run_job
        try:
            class_indices = await run_job(
                market_jobs.write_profile,
                prior.context_file,
                prior.file,
                inputs.seller_id,
                inputs.content_id,
                inputs.listing_sequence,
                sketch,
                pilots,
                file,
            )
        except LatticeError as error:
            has_crashed = isinstance(error, WorkerCrashError)
            if error.code is ErrorCode.UNAVAILABLE:
                raise
            # One seller's evidence must not block the market's other quotes.
            _logger.error("profile_failed", seller_id=inputs.seller_id, error=str(error))
            retry_delay_seconds = _CRASH_RETRY_DELAY_SECONDS if has_crashed else math.inf
            return CachedProfile(inputs, None, (), time.monotonic() + retry_delay_seconds)
        return CachedProfile(inputs, file, class_indices)


def _write_if_intact(content: memoryview, file: CacheFile) -> bool:
    return is_content_intact(content) and Path(file).write_bytes(content) > 0


def _hash_value(value: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:32]
