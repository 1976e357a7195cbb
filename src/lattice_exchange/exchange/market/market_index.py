"""The compact index of all listed sellers that every node holds, as blocks in cache files.

A seller's owner builds its entry once, and publishes it in the store. A running node asks the
owner, and a starting node reads the store. Either builds an entry that it does not get.
"""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import structlog
from cachetools import TTLCache

from lattice_exchange.exchange.background import gather_or_cancel, map_concurrently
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
MAX_CONCURRENT_LOAD_COUNT = 32

_MIN_CRASH_RETRY_DELAY_SECONDS = 2.0
_CRASH_RETRY_DELAY_SECONDS = 60.0
_MAX_CONCURRENT_BLOCK_COUNT = 4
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


LoadedEntry = tuple[IndexedProfile, IndexEntry | None]
"""The entry is None if the profile is not valid."""


@dataclass(frozen=True)
class CachedBlock:
    """The file of a `ProfileBlock`."""

    seller_ids: frozenset[str]
    file: CacheFile


@dataclass(frozen=True, eq=False)
class MarketIndex:
    """The entries of the listings of one catalogue. Its files exist while it is referenced.

    Attributes:
        held_ids: The sellers whose listing at the version of `catalogue` has no entry yet.
            `catalogue` has an earlier listing of them, or none.
    """

    catalogue: Catalogue
    prior: LazyPrior
    profiles: Mapping[str, IndexedProfile] = field(default_factory=dict)
    blocks: Sequence[CachedBlock] = ()
    held_ids: frozenset[str] = frozenset()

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

    async def load_index(
        self,
        catalogue: Catalogue,
        prior: LazyPrior,
        queries: Mapping[str, ProfileQuery],
        background_load_count: int | None = None,
    ) -> MarketIndex:
        """Return the index with the entries of `queries`, one for each listing of `catalogue`.

        Args:
            background_load_count: The limit on concurrent loads, if no quote waits for the result.
        """
        is_urgent = not background_load_count and len(queries) <= MAX_URGENT_CHANGE_COUNT
        slots = asyncio.Semaphore(background_load_count or MAX_CONCURRENT_LOAD_COUNT)

        async def load_entries(seller_ids: Sequence[str]) -> list[LoadedEntry]:
            requests = [EntryRequest(queries[key], is_urgent) for key in seller_ids]
            return await self._load_entries(requests, prior, slots)

        empty = MarketIndex(catalogue, prior)
        return await self._write_blocks(empty, catalogue, set(queries), load_entries, is_urgent)

    async def update_index(
        self,
        old: MarketIndex,
        catalogue: Catalogue,
        held_ids: frozenset[str],
        loaded: Mapping[str, LoadedEntry],
    ) -> MarketIndex:
        """Return the index of `catalogue`, with the entries `loaded` and those of `old`."""
        changed_ids = loaded.keys() | (old.list_lost_ids() & catalogue.listings.keys())
        if not changed_ids and (catalogue, held_ids) == (old.catalogue, old.held_ids):
            return old
        is_urgent = len(changed_ids) <= MAX_URGENT_CHANGE_COUNT
        slots = asyncio.Semaphore(MAX_CONCURRENT_LOAD_COUNT)

        async def load_entries(seller_ids: Sequence[str]) -> list[LoadedEntry]:
            lost = [old.profiles[key].query for key in seller_ids if key not in loaded]
            requests = [EntryRequest(query, is_urgent) for query in lost]
            restored = await self._load_entries(requests, old.prior, slots)
            return restored + [loaded[key] for key in seller_ids if key in loaded]

        index = await self._write_blocks(old, catalogue, changed_ids, load_entries, is_urgent)
        return replace(index, held_ids=held_ids)

    async def load_entry(
        self, request: EntryRequest, prior: LazyPrior, stored: bytes | None = None
    ) -> LoadedEntry:
        """Decode `stored`, or else ask the owner, or else build the entry."""
        inputs = request.query.inputs
        profile = IndexedProfile(
            request.query, inputs.compute_profile_id(), inputs.compute_table_id()
        )
        try:
            entry = (
                decode_answer(stored, IndexEntry)
                or decode_answer(await ask_owner(self._profile_cache.peers, request), IndexEntry)
                or decode_answer(await self.produce_entry(request, prior), IndexEntry)
            )
        except ProfileBuildError as error:
            # One seller's evidence must not block the market's other quotes.
            _logger.error("profile_failed", seller_id=inputs.seller_id, error=str(error))
            if error.crash:
                retry_at = self._crash_backoff.record_failure(
                    profile.profile_id, _MIN_CRASH_RETRY_DELAY_SECONDS, _CRASH_RETRY_DELAY_SECONDS
                )
                profile = replace(profile, retry_at=retry_at)
            return profile, None
        if entry is not None:
            self._crash_backoff.clear_failures(profile.profile_id)
            profile = replace(
                profile,
                class_indices=entry.class_indices,
                is_reference_copy=entry.is_reference_copy,
                size_bytes=entry.profile_bytes,
            )
        return profile, entry

    async def produce_entry(self, request: EntryRequest, prior: LazyPrior) -> bytes:
        """Return the encoded entry without a peer's help. Concurrent calls share the work."""
        key, profile_id = _build_key(request, prior), request.query.inputs.compute_profile_id()

        async def read_or_build() -> bytes:
            if (content := (await self.published.read_results({key: profile_id})).get(key)) is None:
                _, entry = await self._profile_cache.build_profile(
                    request.query, prior, is_urgent=request.is_urgent
                )
                content = msgspec.msgpack.encode(entry)
                self.published.publish_result(key, profile_id, content)
            self._recent[profile_id] = content
            return content

        return self._recent.get(profile_id) or await asyncio.shield(
            self._productions.start_task(profile_id, read_or_build)
        )

    async def close(self) -> None:
        """Cancel the pending builds and writes."""
        await self._productions.close()
        await self.published.close()

    async def _write_blocks(
        self,
        old: MarketIndex,
        catalogue: Catalogue,
        changed_ids: set[str],
        load_entries: Callable[[Sequence[str]], Awaitable[list[LoadedEntry]]],
        is_urgent: bool,
    ) -> MarketIndex:
        profiles = {key: x for key, x in old.profiles.items() if key in catalogue.listings}
        if not (stale_ids := changed_ids | (old.profiles.keys() - profiles.keys())):
            return replace(old, catalogue=catalogue)
        blocks = [
            block
            for block in old.blocks
            if len(block.seller_ids) == BLOCK_SIZE and stale_ids.isdisjoint(block.seller_ids)
        ]
        opened = [block for block in old.blocks if block not in blocks]
        moved_ids = {key for block in opened for key in block.seller_ids} - stale_ids

        async def write_block(seller_ids: Sequence[str]) -> None:
            loaded = await load_entries([key for key in seller_ids if key in changed_ids])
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
        parts = list(split_into_blocks([*sorted(moved_ids), *sorted(changed_ids)]))
        random.shuffle(parts)  # Nodes that start together then find each other's entries stored.
        await map_concurrently(write_block, parts, _MAX_CONCURRENT_BLOCK_COUNT)
        return MarketIndex(catalogue, old.prior, profiles, blocks)

    async def _load_entries(
        self, requests: Sequence[EntryRequest], prior: LazyPrior, slots: asyncio.Semaphore
    ) -> list[LoadedEntry]:
        """Read the store first. Each node asks the owners in another order, so that all build."""
        profile_ids = {_build_key(x, prior): x.query.inputs.compute_profile_id() for x in requests}
        stored = await self.published.read_results(profile_ids)

        async def load_entry(request: EntryRequest) -> LoadedEntry:
            async with slots:
                content = stored.pop(_build_key(request, prior), None)
                return await self.load_entry(request, prior, content)

        results = await gather_or_cancel(map(load_entry, random.sample(requests, len(requests))))
        return sorted(results, key=lambda result: result[0].inputs.seller_id)


def _build_key(request: EntryRequest, prior: LazyPrior) -> str:
    """A seller has two keys, so that a refit overwrites no entry that a starting node needs."""
    return request.query.inputs.seller_id + "/1" * (prior.refit_count % 2)
