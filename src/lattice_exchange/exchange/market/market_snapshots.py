"""Immutable versions of the market's cache files, each derived from the one before."""

import asyncio
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.mapped_market import MarketPaths
from lattice_exchange.exchange.market.profile_cache import CachedProfile, Prior
from lattice_exchange.exchange.market.worker_state import MarketFiles
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Listing
from lattice_exchange.valuation.market.market import CopyPairs
from lattice_exchange.valuation.market.profile_blocks import BLOCK_SIZE, split_into_blocks

# A change of so few profiles takes tens of milliseconds, and a quote may be waiting for it.
MAX_URGENT_CHANGE_COUNT = 4

_BLOCKS_PER_COPY_TEST = 2


@dataclass(frozen=True)
class _CachedBlock:
    seller_ids: Sequence[str]
    file: CacheFile


@dataclass(frozen=True, eq=False)
class MarketSnapshot:
    """One version of the market. Its files exist for as long as it is referenced.

    Attributes:
        version: Exceeds that of the previous snapshot if any of `profiles` has changed.
        listings: The listing that each of `profiles` is the evidence of.
    """

    version: int
    files: MarketFiles
    profiles: Mapping[str, CachedProfile]
    prior: Prior
    blocks: Sequence[_CachedBlock]
    copy_pairs: CopyPairs
    listings: Mapping[str, Listing] = field(default_factory=dict)

    def replace_listings(self, listings: Mapping[str, Listing]) -> "MarketSnapshot":
        """Return the next version, with the same files."""
        return replace(self, version=self.version + 1, listings=listings)

    def has_all_files(self) -> bool:
        """Return False if a file of the sellers was deleted, for example because it was damaged."""
        files = [self.files.market, *(block.file for block in self.blocks)]
        files += [profile.file for profile in self.profiles.values() if profile.file]
        return all(map(os.path.exists, files))

    def find_profile(self, listing: Listing) -> CachedProfile | None:
        """Return the profile of the commitment of `listing`, or None if it has another one."""
        cached = self.listings.get(listing.seller_id)
        is_same = cached is not None and cached.commitment_id == listing.commitment_id
        return self.profiles[listing.seller_id] if is_same else None


@dataclass(frozen=True)
class SnapshotBuilder:
    """Rebuilds only the blocks of changed profiles, and tests only those profiles for copies."""

    workers: WorkerPool
    directory: CacheDirectory

    async def build_snapshot(
        self,
        previous: MarketSnapshot | None,
        prior: Prior,
        profiles: Mapping[str, CachedProfile],
    ) -> MarketSnapshot:
        """Return the snapshot of `profiles`. `previous` saves work and does not affect results."""
        old_profiles = previous.profiles if previous else {}
        changed_ids = {key for key, item in profiles.items() if old_profiles.get(key) is not item}
        changed_ids |= old_profiles.keys() - profiles.keys()
        if previous and not changed_ids and previous.prior == prior and previous.has_all_files():
            return previous
        files = {seller_id: item.file for seller_id, item in profiles.items() if item.file}
        is_urgent = len(changed_ids) <= MAX_URGENT_CHANGE_COUNT
        run_job = self.workers.run_urgent if is_urgent else self.workers.run_job
        old_blocks = previous.blocks if previous else ()
        kept_blocks, new_blocks = self._plan_blocks(old_blocks, files, changed_ids)
        await asyncio.gather(
            *(
                run_job(
                    market_jobs.write_block, [files[key] for key in block.seller_ids], block.file
                )
                for block in new_blocks
            )
        )
        blocks = [*kept_blocks, *new_blocks]
        market_file = self.directory.allocate_file("market")
        paths = MarketPaths(
            {seller_id: os.fspath(file) for seller_id, file in files.items()},
            tuple(os.fspath(block.file) for block in blocks),
        )
        if previous is None:
            known_pairs, changed_ids = await self._find_all_copies(paths, blocks), set()
        else:
            known_pairs = previous.copy_pairs
        copy_pairs = await run_job(
            market_jobs.write_market, paths, known_pairs, changed_ids, market_file
        )
        market_files = MarketFiles(prior.context_file, market_file)
        version = previous.version + 1 if previous else 0
        return MarketSnapshot(version, market_files, profiles, prior, blocks, copy_pairs)

    async def _find_all_copies(
        self, paths: MarketPaths, blocks: Sequence[_CachedBlock]
    ) -> CopyPairs:
        """Test groups of blocks in parallel, each against itself and the blocks before it."""

        async def test_group(start: int) -> CopyPairs:
            end = start + _BLOCKS_PER_COPY_TEST
            return await self.workers.run_job(
                market_jobs.find_market_copies,
                replace(paths, blocks=paths.blocks[:end]),
                {seller_id for block in blocks[start:end] for seller_id in block.seller_ids},
            )

        starts = range(0, len(blocks), _BLOCKS_PER_COPY_TEST)
        return frozenset().union(*await asyncio.gather(*map(test_group, starts)))

    def _plan_blocks(
        self, blocks: Sequence[_CachedBlock], files: Mapping[str, CacheFile], changed_ids: set[str]
    ) -> tuple[Sequence[_CachedBlock], Sequence[_CachedBlock]]:
        """Keep the full blocks without a changed seller, and put the other sellers in new ones."""
        kept_blocks = [
            block
            for block in blocks
            if len(block.seller_ids) == BLOCK_SIZE
            and changed_ids.isdisjoint(block.seller_ids)
            and block.file.exists()
        ]
        other_ids = sorted(set(files).difference(*(block.seller_ids for block in kept_blocks)))
        return kept_blocks, [
            _CachedBlock(seller_ids, self.directory.allocate_file("block"))
            for seller_ids in split_into_blocks(other_ids)
        ]
