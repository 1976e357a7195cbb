"""Finds copies under other schemas, and keeps a change of schema from reordering two sellers.

A change of schema enrolls a seller's records again, so its table gets a later rank. That rank
alone never makes it a copy. Its former rank alone never makes it an original either, because
nothing proves that both tables have the same records.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import replace
from itertools import product
from typing import NamedTuple

import structlog

from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.exchange.background import map_concurrently
from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.failure_backoff import FailureBackoff
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.evidence import MIN_COPIED_SHARE, EvidenceStore
from lattice_exchange.exchange.market.market_index import MAX_URGENT_CHANGE_COUNT
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.workers.cache_files import CacheFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError
from lattice_exchange.valuation.market.copy_evidence import CopyEvidence, screen_means
from lattice_exchange.valuation.market.market import Copy, find_copy
from lattice_exchange.valuation.statistics.shared_coordinates import (
    CoordinateMap,
    build_coordinate_maps,
)

_MAX_CONCURRENT_LOAD_COUNT = 4
_RETRY_DELAY_RANGE_SECONDS = (2.0, 60.0)
_BACKOFF_KEY = "tables"

_logger = structlog.get_logger()


class _Table(NamedTuple):
    """A commitment that is or was listed. `sequence` is its enrollment rank."""

    sequence: int
    seller_id: str
    commitment_id: str
    schema_version: int


class SchemaCopyTester:
    """Serves one schema's cache. Each node computes the same results from the stored sketches.

    Attributes:
        retry_at: The monotonic time from which `revise_copies` loads the failed tables again.
    """

    def __init__(
        self,
        evidence: EvidenceStore,
        schemas: SchemaRegistry,
        workers: WorkerPool,
        get_context_file: Callable[[str], Awaitable[CacheFile]],
        schema_version: int,
    ) -> None:
        self._evidence = evidence
        self._schemas = schemas
        self._workers = workers
        self._get_context_file = get_context_file
        self._schema_version = schema_version
        self._seller_ids: dict[str, str] = {}
        self._maps: dict[tuple[int, int], list[CoordinateMap]] = {}
        # By table, and by the schema of the tables that it is compared with.
        self._loaded: dict[tuple[_Table, int], CopyEvidence | None] = {}
        self._screened: set[_Table] = set()
        self._similar_pairs: set[tuple[_Table, _Table]] = set()
        self._results: dict[tuple[_Table, _Table, int | None], Copy | None] = {}
        self._failed_tables: set[_Table] = set()
        self._backoff = FailureBackoff()
        self.retry_at = math.inf

    async def revise_copies(self, copies: set[Copy], listings: Mapping[str, Listing]) -> set[Copy]:
        """Return the copies among this schema's sellers. Calls must not overlap.

        Args:
            copies: Those within this schema, by the ranks of the listed tables.
            listings: Those of all schemas.
        """
        tables = {key: self._describe_table(key, x.commitment_id) for key, x in listings.items()}
        former = await self._list_former_tables(tables)
        known = {*tables.values(), *(x for items in former.values() for x in items)}
        self._forget_others(known - self._take_due_tables())
        await self._screen_tables(list(tables.values()))
        results = [await self._compare_tables(*pair) for pair in self._similar_pairs]
        # `summarize_market` cannot order these by this schema's ranks.
        copies = copies | {x._replace(is_appended=True) for x in results if x}
        revised = [await self._revise_copy(copy, tables, former) for copy in copies]
        version = self._schema_version
        return {x for x in revised if x and tables[x.copy_id].schema_version == version}

    async def _revise_copy(
        self, copy: Copy, tables: Mapping[str, _Table], former: Mapping[str, Sequence[_Table]]
    ) -> Copy | None:
        """Return `copy`, its reverse, or None if the former tables do not show the original."""
        histories = {key: [*former.get(key, ()), tables[key]] for key in copy.seller_ids}

        def has_earlier_table(table: _Table, source: _Table) -> bool:
            oldest = histories[table.seller_id][0]
            return oldest is not table and oldest.sequence < source.sequence

        moved, other = (tables[key] for key in copy.seller_ids)
        if not has_earlier_table(moved, other):
            return copy
        for pair in product(histories[moved.seller_id], histories[other.seller_id]):
            if pair == (moved, other) or not (result := await self._compare_tables(*pair)):
                continue
            if result.copy_id == copy.copy_id and not has_earlier_table(*pair):
                return copy._replace(is_appended=True)
            if result.copy_id != copy.copy_id and not has_earlier_table(*pair[::-1]):
                # Either seller can have erased the shared rows since.
                result = await self._compare_tables(moved, other, other.sequence - 1)
                if result is None or result.copy_id != other.seller_id:
                    return None
                return result._replace(is_appended=True)
        return None

    def _describe_table(self, seller_id: str, commitment_id: str) -> _Table:
        sequence = self._evidence.compute_enrollment_sequence(commitment_id)
        schema_version = self._evidence.get_schema_version(commitment_id)
        return _Table(sequence, seller_id, commitment_id, schema_version)

    async def _list_former_tables(self, tables: Mapping[str, _Table]) -> dict[str, list[_Table]]:
        """Return the earlier tables of each seller that has changed its schema, oldest first.

        A table is left out if it is too small for the listed one to be its copy.
        """
        evidence, ended = self._evidence, defaultdict[str, list[_Table]](list)
        listed_ids = {
            key for x in tables.values() for key in evidence.get_segment_ids(x.commitment_id)
        }
        for segment_id, commitment_id in list(evidence.latest_commitment_ids.items()):
            if segment_id in listed_ids:
                continue
            if segment_id not in self._seller_ids:
                self._seller_ids[segment_id] = await self._read_seller_id(segment_id)
            if listed := tables.get(self._seller_ids[segment_id]):
                table = self._describe_table(listed.seller_id, commitment_id)
                min_row_count = MIN_COPIED_SHARE * evidence.get_row_count(listed.commitment_id)
                if table < listed and evidence.get_row_count(commitment_id) >= min_row_count:
                    ended[listed.seller_id].append(table)
        return {
            key: sorted(items)
            for key, items in ended.items()
            if any(x.schema_version != tables[key].schema_version for x in items)
        }

    async def _read_seller_id(self, segment_id: str) -> str:
        """Raise if the manifest is lost too: omitting a former table can exclude an original."""
        try:
            return (await self._evidence.get_segment_sketch(segment_id)).header.seller_id
        except LatticeError as error:
            manifest = await self._evidence.find_manifest(segment_id) if _is_damage(error) else None
            if manifest is None:
                raise
        return decode_manifest(manifest).header.seller_id

    def _take_due_tables(self) -> set[_Table]:
        """Return and forget the failed tables, if `retry_at` has passed."""
        if not self._failed_tables:
            self._backoff.clear_failures(_BACKOFF_KEY)
        if self.retry_at > time.monotonic():
            return set()
        tables, self._failed_tables, self.retry_at = self._failed_tables, set(), math.inf
        return tables

    def _schedule_retry(self, table: _Table) -> None:
        if not self._failed_tables:
            self.retry_at = self._backoff.record_failure(_BACKOFF_KEY, *_RETRY_DELAY_RANGE_SECONDS)
        self._failed_tables.add(table)

    def _forget_others(self, tables: set[_Table]) -> None:
        self._screened &= tables
        self._loaded = {key: x for key, x in self._loaded.items() if key[0] in tables}
        self._results = {key: x for key, x in self._results.items() if tables.issuperset(key[:2])}

    async def _screen_tables(self, tables: Sequence[_Table]) -> None:
        """Update `_similar_pairs` for each listed table of this schema and each of another."""
        groups = defaultdict[int, list[_Table]](list)
        for table in tables:
            groups[table.schema_version].append(table)
        own, listed = groups.pop(self._schema_version, []), set(tables)
        pairs = set(filter(listed.issuperset, self._similar_pairs))
        new, old = self._split_screened(own)
        for others in groups.values():
            pairs |= await self._screen_pairs(new, others)
            pairs |= await self._screen_pairs(self._split_screened(others)[0], old)
        self._similar_pairs, self._screened = pairs, listed

    def _split_screened(self, tables: Sequence[_Table]) -> tuple[list[_Table], list[_Table]]:
        screened = self._screened
        return [x for x in tables if x not in screened], [x for x in tables if x in screened]

    async def _screen_pairs(
        self, first: Sequence[_Table], second: Sequence[_Table]
    ) -> set[tuple[_Table, _Table]]:
        """Each of the two arguments has tables of one schema."""
        if not (first and second):
            return set()
        left = await self._load_tables(first, second[0].schema_version)
        right = await self._load_tables(second, first[0].schema_version)
        if not (left and right):
            return set()
        pairs = await asyncio.to_thread(screen_means, [*left.values()], [*right.values()])
        left_tables, right_tables = list(left), list(right)
        return {(left_tables[x], right_tables[y]) for x, y in pairs}

    async def _compare_tables(
        self, first: _Table, second: _Table, first_sequence: int | None = None
    ) -> Copy | None:
        """Return the result of `find_copy`. `first_sequence` replaces the rank of `first`."""
        if (key := (first, second, first_sequence)) not in self._results:
            left = await self._load_table(first, second.schema_version)
            right = await self._load_table(second, first.schema_version)
            if left and first_sequence is not None:
                left = replace(left, listing_sequence=first_sequence)
            copy = await asyncio.to_thread(find_copy, left, right) if left and right else None
            self._results[key] = copy
        return self._results[key]

    async def _load_tables(
        self, tables: Sequence[_Table], other_version: int
    ) -> dict[_Table, CopyEvidence]:
        loaded, is_urgent = {}, len(tables) <= MAX_URGENT_CHANGE_COUNT

        async def load_table(table: _Table) -> None:
            if evidence := await self._load_table(table, other_version, is_urgent=is_urgent):
                loaded[table] = evidence

        await map_concurrently(load_table, tables, _MAX_CONCURRENT_LOAD_COUNT)
        return loaded

    async def _load_table(
        self, table: _Table, other_version: int, *, is_urgent: bool = True
    ) -> CopyEvidence | None:
        """Return None if `table` cannot be compared with one of the schema `other_version`."""
        if (key := (table, other_version)) in self._loaded:
            return self._loaded[key]
        coordinate_map, version = None, table.schema_version
        if version != other_version:
            if not (maps := await self._load_maps(*sorted((version, other_version)))):
                return None
            coordinate_map = maps[version > other_version]
        context_file = await self._get_context_file(table.commitment_id)
        run_job = self._workers.run_urgent if is_urgent else self._workers.run_job
        try:
            sketch = await self._evidence.get_sketch(table.commitment_id)
            arguments = (context_file, table.seller_id, table.sequence, sketch, coordinate_map)
            evidence = await run_job(market_jobs.build_copy_evidence, *arguments)
        except LatticeError as error:
            if error.code is ErrorCode.UNAVAILABLE:
                raise
            # One seller's evidence must not block the market's other quotes.
            _logger.error("copy_evidence_failed", seller_id=table.seller_id, error=str(error))
            if isinstance(error, WorkerCrashError) or _is_damage(error):
                self._schedule_retry(table)
            evidence = None
        self._loaded[key] = evidence
        return evidence

    async def _load_maps(self, first_version: int, second_version: int) -> list[CoordinateMap]:
        if (key := (first_version, second_version)) not in self._maps:
            first, second = [await self._schemas.require_schema(version) for version in key]
            self._maps[key] = await self._workers.run_urgent(build_coordinate_maps, first, second)
        return self._maps[key]


def _is_damage(error: LatticeError) -> bool:
    """Return whether a sketch's row is damaged or missing. No sketch is ever deleted."""
    return isinstance(error, DamagedStoreError) or error.code is ErrorCode.NOT_FOUND
