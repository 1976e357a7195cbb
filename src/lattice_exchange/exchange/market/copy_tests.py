"""Tests each listing for copies once in the cluster, in the order of the ledger's catalogue.

A seller's owner compares its table with every table of a catalogue that lists it. Of two current
commitments, the test of the later one has therefore seen the earlier one, whichever nodes ran the
tests and whenever. A snapshot needs a test of each listing, and a node runs any that it does not
get. So neither a race nor a lost node leaves a pair untested.
"""

from collections.abc import Awaitable, Callable, Iterable, Mapping, Set
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import msgspec
from cachetools import LRUCache

from lattice_exchange.exchange.background import gather_or_cancel, map_concurrently
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.market_index import MAX_URGENT_CHANGE_COUNT, MarketIndex
from lattice_exchange.exchange.market.peer_queries import (
    CopyTestRequest,
    Peers,
    ask_owner,
    decode_answer,
)
from lattice_exchange.exchange.market.profile_builder import ProfileBuilder
from lattice_exchange.exchange.market.published_results import PublishedResults
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Listing
from lattice_exchange.store.base import Store
from lattice_exchange.store.batching import Batcher
from lattice_exchange.valuation.market.market import Copy, SellerPair
from lattice_exchange.valuation.market.profile_blocks import BLOCK_SIZE, split_into_blocks

_MAX_CONCURRENT_TEST_COUNT = 4 * BLOCK_SIZE
_BLOCKS_PER_JOB = 8
_MAX_CACHED_TABLE_COUNT = 128


class CopyTest(NamedTuple):
    """The result of comparing one table with all that were listed at `catalogue_version`.

    Attributes:
        skipped_sequences: For each listed seller that had no valid entry, the listing sequence
            from which on its tables were not compared.
    """

    table_id: str
    catalogue_version: int
    copies: tuple[Copy, ...]
    skipped_sequences: dict[str, int]

    def has_seen(self, listing: Listing) -> bool:
        """Return whether it has compared `listing`, or a later listing of that seller."""
        unseen_sequence = self.skipped_sequences.get(listing.seller_id, self.catalogue_version + 1)
        return listing.listing_sequence < unseen_sequence


class CopyTester:
    """Keeps the latest test of each seller."""

    def __init__(
        self,
        store: Store,
        builder: ProfileBuilder,
        peers: Peers,
        workers: WorkerPool,
        directory: CacheDirectory,
    ) -> None:
        self.published = PublishedResults(store, "index/copies/")
        self._builder = builder
        self._peers = peers
        self._workers = workers
        self._directory = directory
        self._tests: dict[str, CopyTest] = {}
        self._has_read_store = False
        self._batches = Batcher(self._run_batch, max_batch_size=BLOCK_SIZE)
        self._table_files: LRUCache[str, CacheFile] = LRUCache(_MAX_CACHED_TABLE_COUNT)

    async def list_copies(self, index: MarketIndex) -> set[Copy]:
        """Return all copies among the valid profiles of `index`."""
        seller_ids = [key for key, profile in index.profiles.items() if profile.is_valid]
        if not self._has_read_store:
            await self._read_tests(index, seller_ids)
        tests = {key: test for key in seller_ids if (test := self._find_test(index, key))}
        untested_ids = [seller_id for seller_id in seller_ids if seller_id not in tests]
        is_urgent, listings = len(untested_ids) <= MAX_URGENT_CHANGE_COUNT, index.catalogue.listings

        async def load_test(seller_id: str) -> None:
            query, sequence = index.profiles[seller_id].query, listings[seller_id].listing_sequence
            content = await ask_owner(self._peers, CopyTestRequest(query, is_urgent, sequence))
            test = decode_answer(content, CopyTest)
            if test is None or not _is_sufficient(test, index, seller_id):
                test = await self._batches.submit_request((index, seller_id, is_urgent))
            tests[seller_id] = test
            self._record_test(seller_id, test)

        await map_concurrently(
            load_test, untested_ids, min(len(untested_ids), _MAX_CONCURRENT_TEST_COUNT)
        )
        # A copy of a commitment that has been replaced since is decided by the later one's test.
        return {
            copy
            for test in tests.values()
            for copy in test.copies
            if all(key in tests and test.has_seen(listings[key]) for key in copy.seller_ids)
        }

    async def answer_request(
        self,
        request: CopyTestRequest,
        index: MarketIndex | None,
        refresh_index: Callable[[], Awaitable[MarketIndex]],
    ) -> bytes | None:
        """Return the test that a peer asks for, or None if this node lists another table."""
        inputs = request.query.inputs
        seller_id, table_id = inputs.seller_id, inputs.compute_table_id()
        listing = index.catalogue.listings.get(seller_id) if index else None
        if not (index and listing) or listing.listing_sequence < request.min_catalogue_version:
            index = await refresh_index()
        profile = index.profiles.get(seller_id)
        if profile is None or profile.table_id != table_id or not profile.is_valid:
            return None
        test = self._find_test(index, seller_id) or await self._batches.submit_request(
            (index, seller_id, request.is_urgent)
        )
        return msgspec.msgpack.encode(test)

    async def close(self) -> None:
        """Cancel the pending tests and writes."""
        await self._batches.close()
        await self.published.close()

    def _find_test(self, index: MarketIndex, seller_id: str) -> CopyTest | None:
        test = self._tests.get(seller_id)
        return test if test and _is_sufficient(test, index, seller_id) else None

    def _record_test(self, seller_id: str, test: CopyTest) -> None:
        known = self._tests.get(seller_id)
        if known is None or known.catalogue_version <= test.catalogue_version:
            self._tests[seller_id] = test

    async def _read_tests(self, index: MarketIndex, seller_ids: list[str]) -> None:
        for part in split_into_blocks(seller_ids):
            table_ids = {seller_id: index.profiles[seller_id].table_id for seller_id in part}
            for seller_id, content in (await self.published.read_results(table_ids)).items():
                if test := decode_answer(content, CopyTest):
                    self._record_test(seller_id, test)
        self._has_read_store = True

    async def _run_batch(self, requests: list[tuple[MarketIndex, str, bool]]) -> list[CopyTest]:
        """Batches run one at a time, so a request that many peers repeat is computed once."""
        results = []
        for index, group in groupby(requests, itemgetter(0)):
            _, seller_ids, urgencies = zip(*group, strict=True)
            tests = {key: test for key in seller_ids if (test := self._find_test(index, key))}
            if untested_ids := set(seller_ids) - tests.keys():
                tests |= await self._run_tests(index, untested_ids, is_urgent=any(urgencies))
            results += [tests[seller_id] for seller_id in seller_ids]
        return results

    async def _run_tests(
        self, index: MarketIndex, seller_ids: Set[str], *, is_urgent: bool
    ) -> dict[str, CopyTest]:
        """A reissued table is compared only with the listings that its last test did not see."""
        listings, version = index.catalogue.listings, index.catalogue.version
        earlier = {
            key: test
            for key in seller_ids
            if (test := self._tests.get(key))
            and test.table_id == index.profiles[key].table_id
            and test.catalogue_version <= version
        }
        seen_version = min(earlier[x].catalogue_version if x in earlier else -1 for x in seller_ids)
        unseen_ids = {key for key, x in listings.items() if x.listing_sequence > seen_version}
        unseen_ids.update(*(test.skipped_sequences for test in earlier.values()))
        seen_ids = listings.keys() - unseen_ids
        skipped = {
            x: listings[x].listing_sequence + 1 if x in listings else 0 for x in index.held_ids
        }
        skipped |= {key: 0 for key, profile in index.profiles.items() if not profile.is_valid}
        pairs = await self._screen_pairs(index, seller_ids, unseen_ids, is_urgent=is_urgent)
        found = await self._find_copies(index, pairs, is_urgent=is_urgent)
        tests = {}
        for seller_id in seller_ids:
            copies = {copy for copy in found if seller_id in copy.seller_ids} | {
                copy
                for copy in (earlier[seller_id].copies if seller_id in earlier else ())
                if all(x == seller_id or x in seen_ids for x in copy.seller_ids)
            }
            table_id = index.profiles[seller_id].table_id
            test = tests[seller_id] = CopyTest(table_id, version, tuple(copies), skipped)
            self._record_test(seller_id, test)
            self.published.publish_result(seller_id, table_id, msgspec.msgpack.encode(test))
        return tests

    async def _screen_pairs(
        self, index: MarketIndex, seller_ids: Set[str], other_ids: Set[str], *, is_urgent: bool
    ) -> set[SellerPair]:
        def list_files(ids: Set[str]) -> list[CacheFile]:
            return [block.file for block in index.blocks if not block.seller_ids.isdisjoint(ids)]

        run_job = self._workers.run_urgent if is_urgent else self._workers.run_job
        tested_files = list_files(seller_ids)
        other_files = list_files(other_ids - seller_ids if len(seller_ids) == 1 else other_ids)
        results = await gather_or_cancel(
            run_job(
                market_jobs.screen_copies,
                tested_files,
                seller_ids,
                other_files[start : start + _BLOCKS_PER_JOB],
            )
            for start in range(0, len(other_files), _BLOCKS_PER_JOB)
        )
        return set[SellerPair]().union(*results)

    async def _find_copies(
        self, index: MarketIndex, pairs: Iterable[SellerPair], *, is_urgent: bool
    ) -> list[Copy]:
        run_job = self._workers.run_urgent if is_urgent else self._workers.run_job
        copies = []
        for part in split_into_blocks(sorted(pairs)):
            seller_ids = sorted({seller_id for pair in part for seller_id in pair})
            loads = (self._load_table(index, key, is_urgent=is_urgent) for key in seller_ids)
            files: Mapping[str, CacheFile] = dict(
                zip(seller_ids, await gather_or_cancel(loads), strict=True)
            )
            copies += await run_job(market_jobs.confirm_copies, part, files)
        return copies

    async def _load_table(
        self, index: MarketIndex, seller_id: str, *, is_urgent: bool
    ) -> CacheFile:
        """Return the seller's copy evidence, which cached profiles lack."""
        profile = index.profiles[seller_id]
        if (file := self._table_files.get(profile.table_id)) is None or not file.exists():
            file = self._directory.allocate_file("table")
            await self._builder.run_build(
                market_jobs.write_copy_evidence,
                profile.query,
                index.prior,
                file,
                is_urgent=is_urgent,
            )
            self._table_files[profile.table_id] = file
        return file


def _is_sufficient(test: CopyTest, index: MarketIndex, seller_id: str) -> bool:
    """Return whether `test` saw each valid table of `index` that was listed before the seller's."""
    listings = index.catalogue.listings
    return (
        test.table_id == index.profiles[seller_id].table_id
        and test.has_seen(listings[seller_id])
        and all(
            test.has_seen(listings[key])
            for key in test.skipped_sequences.keys() & listings.keys()
            if listings[key].listing_sequence < listings[seller_id].listing_sequence
            and index.profiles[key].is_valid
        )
    )
