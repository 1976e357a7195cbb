"""The compact index of all listed sellers that every node holds, as blocks in cache files.

A seller's owner builds its entry once, and publishes it in the store. A running node asks the
owner, and a starting node reads the store. Either builds an entry that it does not get.
"""

import asyncio
import math
import random
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import structlog
from cachetools import TTLCache

from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.failure_backoff import FailureBackoff
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.index_entries import IndexEntry
from lattice_exchange.exchange.market.peer_queries import EntryRequest, ask_owner, decode_answer
from lattice_exchange.exchange.market.profile_builder import (
    LazyPrior,
    ProfileBuildError,
    ProfileInputs,
    ProfileQuery,
)
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.exchange.market.published_results import PublishedResults
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Catalogue
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.market.profile_blocks import BLOCK_SIZE, split_into_blocks

# A change of so few profiles takes tens of milliseconds, and a quote may be waiting for it.
MAX_URGENT_CHANGE_COUNT = 4

_MIN_CRASH_RETRY_DELAY_SECONDS = 2.0
_CRASH_RETRY_DELAY_SECONDS = 60.0
_MAX_CONCURRENT_BLOCK_COUNT = 4
_MAX_CONCURRENT_ENTRY_COUNT = 8
# An owner keeps its latest entries for the other nodes.
_MAX_RECENT_ENTRY_COUNT, _RECENT_SECONDS = 512, 30.0

_logger = structlog.get_logger()


@dataclass(frozen=True, eq=False)
class IndexedProfile:
    """What the node's event loop knows of one seller's profile. See `IndexEntry`.

    Attributes:
        size_bytes: 0 if the seller's evidence cannot be valued.
        retry_at: Monotonic time after which a failed build is tried again.
    """

    query: ProfileQuery
    profile_id: str
    table_id: str
    class_indices: tuple[int, ...] = ()
    is_reference_copy: bool = False
    size_bytes: int = 0
    retry_at: float = math.inf

    @property
    def inputs(self) -> ProfileInputs:
        """Those of `query`."""
        return self.query.inputs

    @property
    def is_valid(self) -> bool:
        """Whether the seller has a profile, and an entry in a block."""
        return self.size_bytes > 0

    @property
    def has_crashed(self) -> bool:
        """Whether its build has lost a worker, which says nothing about the seller's evidence."""
        return math.isfinite(self.retry_at)


@dataclass(frozen=True)
class CachedBlock:
    """The file of a `ProfileBlock`."""

    seller_ids: frozenset[str]
    file: CacheFile


@dataclass(frozen=True, eq=False)
class MarketIndex:
    """The entries of the listings of one catalogue. Its files exist while it is referenced."""

    catalogue: Catalogue
    prior: LazyPrior
    profiles: Mapping[str, IndexedProfile] = field(default_factory=dict)
    blocks: Sequence[CachedBlock] = ()

    def list_lost_ids(self) -> set[str]:
        """Return the sellers whose block was deleted, for example because it was damaged."""
        return {key for block in self.blocks if not block.file.exists() for key in block.seller_ids}


class IndexBuilder:
    """Loads only the changed entries, and rewrites only their blocks."""

    def __init__(
        self,
        store: Store,
        profile_cache: ProfileCache,
        workers: WorkerPool,
        directory: CacheDirectory,
    ) -> None:
        self.published = PublishedResults(store, "index/entry/")
        self._profile_cache = profile_cache
        self._workers = workers
        self._directory = directory
        self._recent: TTLCache[str, bytes] = TTLCache(_MAX_RECENT_ENTRY_COUNT, _RECENT_SECONDS)
        self._crash_backoff = FailureBackoff()
        self._productions: KeyedTasks[bytes] = KeyedTasks("produce_index_entry")

    async def update_index(
        self,
        previous: MarketIndex | None,
        catalogue: Catalogue,
        prior: LazyPrior,
        queries: Mapping[str, ProfileQuery],
    ) -> MarketIndex:
        """Return the index of `catalogue`.

        Args:
            queries: By seller ID, for each listing whose entry in `previous` may be outdated,
                missing, lost or due for a retry.
        """
        old, now = previous or MarketIndex(catalogue, prior), time.monotonic()
        lost_ids = old.list_lost_ids()
        profiles = {key: x for key, x in old.profiles.items() if key in catalogue.listings}
        changed = {key: profiles[key].query for key in lost_ids & profiles.keys()} | {
            key: query
            for key, query in queries.items()
            if (x := profiles.get(key)) is None or x.inputs != query.inputs or x.retry_at <= now
        }
        stale_ids = changed.keys() | (old.profiles.keys() - profiles.keys())
        if not stale_ids:
            return replace(old, catalogue=catalogue, prior=prior)
        blocks = [
            block
            for block in old.blocks
            if len(block.seller_ids) == BLOCK_SIZE and stale_ids.isdisjoint(block.seller_ids)
        ]
        opened = [block for block in old.blocks if block not in blocks]
        moved_ids = {key for block in opened for key in block.seller_ids} - stale_ids
        is_urgent = len(changed) <= MAX_URGENT_CHANGE_COUNT

        async def write_block(seller_ids: Sequence[str]) -> None:
            requests = [EntryRequest(changed[x], is_urgent) for x in seller_ids if x in changed]
            loaded = await self._load_entries(requests, prior, is_starting=previous is None)
            profiles.update((profile.inputs.seller_id, profile) for profile, _ in loaded)
            kept_ids = moved_ids.intersection(seller_ids)
            entries = [entry for _, entry in loaded if entry]
            if block_ids := frozenset(kept_ids).union(entry.seller_id for entry in entries):
                block = CachedBlock(block_ids, self._directory.allocate_file("block"))
                files = [x.file for x in opened if not kept_ids.isdisjoint(x.seller_ids)]
                run_job = self._workers.run_urgent if is_urgent else self._workers.run_job
                await run_job(market_jobs.write_block, files, kept_ids, entries, block.file)
                blocks.append(block)

        # Changed sellers go last, into the partial block, because they tend to change again.
        parts = list(split_into_blocks([*sorted(moved_ids), *sorted(changed)]))
        random.shuffle(parts)  # Nodes that start together then find each other's entries stored.
        await map_concurrently(write_block, parts, _MAX_CONCURRENT_BLOCK_COUNT)
        return MarketIndex(catalogue, prior, profiles, blocks)

    async def answer_request(self, request: EntryRequest, prior: LazyPrior) -> bytes | None:
        """Return the entry that a peer asks for, or None if this node has another prior."""
        is_same_prior = request.query.inputs.prior_sample_id == prior.sample_id
        return await self._produce_entry(request, prior) if is_same_prior else None

    async def close(self) -> None:
        """Cancel the pending builds and writes."""
        await self._productions.close()
        await self.published.close()

    async def _load_entries(
        self, requests: Sequence[EntryRequest], prior: LazyPrior, *, is_starting: bool
    ) -> list[tuple[IndexedProfile, IndexEntry | None]]:
        inputs = [request.query.inputs for request in requests]
        profile_ids = {item.seller_id: item.compute_profile_id() for item in inputs}
        stored = await self.published.read_results(profile_ids) if is_starting else {}
        results: list[tuple[IndexedProfile, IndexEntry | None]] = []

        async def load_entry(request: EntryRequest) -> None:
            query, seller_id = request.query, request.query.inputs.seller_id
            profile = IndexedProfile(query, profile_ids[seller_id], query.inputs.compute_table_id())
            try:
                entry = (
                    decode_answer(stored.get(seller_id), IndexEntry)
                    or decode_answer(
                        await ask_owner(self._profile_cache.peers, request), IndexEntry
                    )
                    or decode_answer(await self._produce_entry(request, prior), IndexEntry)
                )
            except ProfileBuildError as error:
                # One seller's evidence must not block the market's other quotes.
                _logger.error("profile_failed", seller_id=seller_id, error=str(error))
                if error.crash:
                    retry_at = self._crash_backoff.record_failure(
                        profile.profile_id,
                        _MIN_CRASH_RETRY_DELAY_SECONDS,
                        _CRASH_RETRY_DELAY_SECONDS,
                    )
                    profile = replace(profile, retry_at=retry_at)
                entry = None
            if entry is not None:
                self._crash_backoff.clear_failures(profile.profile_id)
                profile = replace(
                    profile,
                    class_indices=entry.class_indices,
                    is_reference_copy=entry.is_reference_copy,
                    size_bytes=entry.profile_bytes,
                )
            results.append((profile, entry))

        await map_concurrently(load_entry, requests, _MAX_CONCURRENT_ENTRY_COUNT)
        return sorted(results, key=lambda result: result[0].inputs.seller_id)

    async def _produce_entry(self, request: EntryRequest, prior: LazyPrior) -> bytes:
        """Return the encoded entry without a peer's help. Concurrent calls share the work."""
        inputs = request.query.inputs
        seller_id, profile_id = inputs.seller_id, inputs.compute_profile_id()

        async def read_or_build() -> bytes:
            stored = await self.published.read_results({seller_id: profile_id})
            if (content := stored.get(seller_id)) is None:
                _, entry = await self._profile_cache.build_profile(
                    request.query, prior, is_urgent=request.is_urgent
                )
                content = msgspec.msgpack.encode(entry)
                self.published.publish_result(seller_id, profile_id, content)
            self._recent[profile_id] = content
            return content

        return self._recent.get(profile_id) or await asyncio.shield(
            self._productions.start_task(profile_id, read_or_build)
        )
