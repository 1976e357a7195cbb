"""Keeps an index up to date without making one seller wait for another's profile.

Invariants:
    A listing enters the index with its entry. Until then, the index keeps the seller's previous
    listing, which no quote sells, or its previous pilots.
    New tables enter in the order of the catalogue, so a copy is never indexed before its original.
"""

import asyncio
import math
import time
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.market_index import (
    MAX_CONCURRENT_LOAD_COUNT,
    MAX_URGENT_CHANGE_COUNT,
    IndexBuilder,
    LoadedEntry,
    MarketIndex,
)
from lattice_exchange.exchange.market.peer_queries import EntryRequest
from lattice_exchange.exchange.market.profile_builder import LazyPrior, ProfileQuery
from lattice_exchange.ledger.types import Catalogue


class _Load(NamedTuple):
    """`table_sequence` is that of the table's first listing, or None if the index has the table."""

    query: ProfileQuery
    table_sequence: int | None
    task: asyncio.Task[LoadedEntry]

    @property
    def has_failed(self) -> bool:
        return self.task.done() and (self.task.cancelled() or self.task.exception() is not None)

    @property
    def has_succeeded(self) -> bool:
        return self.task.done() and not self.has_failed


class IndexFollower:
    """Loads the changed entries of one prior in the background, and calls `on_load` after each.

    Attributes:
        index: None until the first `update_index`, which waits for all entries, has returned.
        standby_load_count: While no quote reads `index`, the limit on the concurrent loads.
    """

    def __init__(
        self,
        builder: IndexBuilder,
        prior: LazyPrior,
        on_load: Callable[[], None],
        standby_load_count: int | None = None,
    ) -> None:
        self.prior = prior
        self.standby_load_count = standby_load_count
        self.index: MarketIndex | None = None
        self._builder = builder
        self._on_load = on_load
        self._queries: Mapping[str, ProfileQuery] = {}
        self._loads: dict[str, _Load] = {}
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_LOAD_COUNT)
        self._tasks: KeyedTasks[LoadedEntry] = KeyedTasks("load_index_entry")

    async def update_index(
        self, catalogue: Catalogue, queries: Mapping[str, ProfileQuery]
    ) -> MarketIndex:
        """Start the loads of `queries`, and add the finished ones. Calls must not overlap.

        Args:
            queries: One for each listing. An unchanged one is the same object as in the last call.
        """
        if (old := self.index) is None:
            bound = {key: x.select_prior(self.prior) for key, x in queries.items()}
            index = await self._builder.load_index(
                catalogue, self.prior, bound, self.standby_load_count
            )
        else:
            self._start_loads(old, catalogue, queries)
            max_sequence = min(
                (x.table_sequence or math.inf for x in self._loads.values() if not x.has_succeeded),
                default=math.inf,
            )
            loaded = {
                key: load.task.result()
                for key, load in self._loads.items()
                if load.has_succeeded and (load.table_sequence or 0) < max_sequence
            }
            pending_ids = self._loads.keys() - loaded.keys()
            index = await self._builder.update_index(
                old, *_hold_listings(old.catalogue, catalogue, pending_ids), loaded
            )
            self._loads = {key: self._loads[key] for key in pending_ids}
        self.index, self._queries = index, queries
        return index

    def list_unready_ids(self) -> set[str]:
        """Return the sellers whose entry is being loaded, or whose build has crashed."""
        profiles = self.index.profiles if self.index else {}
        return self._loads.keys() | {key for key, x in profiles.items() if x.has_crashed}

    def list_tasks(self, seller_ids: Collection[str] | None) -> list[asyncio.Task[LoadedEntry]]:
        """Return the loads that the listings of `seller_ids`, or of all sellers, wait for."""
        keys = self._loads.keys() if seller_ids is None else self._loads.keys() & seller_ids
        sequence = max((self._loads[key].table_sequence or 0 for key in keys), default=0)
        return [
            load.task
            for key, load in self._loads.items()
            if key in keys or (load.table_sequence or math.inf) < sequence
        ]

    async def close(self) -> None:
        """Cancel the loads."""
        await self._tasks.close()

    def _start_loads(
        self, index: MarketIndex, catalogue: Catalogue, queries: Mapping[str, ProfileQuery]
    ) -> None:
        now, outdated = time.monotonic(), {}
        for key, query in queries.items():
            profile = index.profiles.get(key)
            is_due = profile is None or profile.retry_at <= now
            if is_due or key in self._loads or self._queries.get(key) is not query:
                bound = query.select_prior(self.prior)
                if is_due or (profile and profile.inputs != bound.inputs):
                    outdated[key] = bound
        for key in self._loads.keys() - outdated.keys():
            self._loads.pop(key).task.cancel()
        is_urgent = self.standby_load_count is None and len(outdated) <= MAX_URGENT_CHANGE_COUNT
        for key in sorted(outdated, key=lambda key: catalogue.listings[key].listing_sequence):
            query, load = outdated[key], self._loads.get(key)
            if load and load.query.inputs == query.inputs and not load.has_failed:
                continue
            table_id, profile = query.inputs.compute_table_id(), index.profiles.get(key)
            sequence: int | None = catalogue.listings[key].listing_sequence
            if profile and profile.table_id == table_id:
                sequence = None
            elif load and load.query.inputs.compute_table_id() == table_id:
                sequence = load.table_sequence
            if load:
                load.task.cancel()
            request = EntryRequest(query, is_urgent)
            task = self._tasks.start_task((key, now), self._load_entry, request)
            self._loads[key] = _Load(query, sequence, task)

    async def _load_entry(self, request: EntryRequest) -> LoadedEntry:
        async with self._slots:
            loaded = await self._builder.load_entry(request, self.prior)
        self._on_load()
        return loaded


def _hold_listings(
    old: Catalogue, new: Catalogue, pending_ids: set[str]
) -> tuple[Catalogue, frozenset[str]]:
    """Return `new` with the `old` listings of `pending_ids`, and its `MarketIndex.held_ids`."""
    held_ids = {key for key in pending_ids if old.listings.get(key) != new.listings[key]}
    if not held_ids:
        return new, frozenset()
    listings = {key: x for key, x in new.listings.items() if key not in held_ids}
    listings |= {key: old.listings[key] for key in held_ids & old.listings.keys()}
    # The least version keeps `held_ids` small while many new tables are loaded.
    version = max([old.version, *(x.listing_sequence for x in listings.values())])
    held_ids = {key for key in held_ids if new.listings[key].listing_sequence <= version}
    return Catalogue(version, listings), frozenset(held_ids)
