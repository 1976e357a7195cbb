"""The immutable versions of the market that valuations run on."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.market.mapped_market import MarketPaths, MissingProfiles
from lattice_exchange.exchange.market.market_index import CachedBlock, IndexedProfile, MarketIndex
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.exchange.market.worker_state import MarketFiles
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile, save_object
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.api_quotes import MAX_MIX_SIZE
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.valuation.market.market import Copy, MarketSummary, summarize_market

ResultT = TypeVar("ResultT")

# A job is refused if it reports this often that profiles are missing which were loaded for it.
_MAX_LOSS_COUNT = 3


@dataclass(frozen=True, eq=False)
class MarketSnapshot:
    """One version of the market. Its files exist for as long as it is referenced.

    Attributes:
        version: Exceeds that of the previous snapshot.
    """

    version: int
    index: MarketIndex
    summary: MarketSummary
    files: MarketFiles
    profile_cache: ProfileCache

    @property
    def profiles(self) -> Mapping[str, IndexedProfile]:
        """Those of `index`, by seller ID."""
        return self.index.profiles

    @property
    def listings(self) -> Mapping[str, Listing]:
        """The listing that each of `profiles` is the evidence of."""
        return self.index.catalogue.listings

    @property
    def blocks(self) -> Sequence[CachedBlock]:
        """Those of `index`, in the order of `Market.blocks`."""
        return self.index.blocks

    def has_all_files(self) -> bool:
        """Return False if a file was deleted, for example because it was damaged."""
        files = [self.files.context, self.files.market, *(block.file for block in self.blocks)]
        return all(map(os.path.exists, files))

    def find_profile(self, listing: Listing) -> IndexedProfile | None:
        """Return the profile of the commitment of `listing`, or None if it has another one."""
        cached = self.listings.get(listing.seller_id)
        is_same = cached is not None and cached.commitment_id == listing.commitment_id
        return self.profiles[listing.seller_id] if is_same else None

    async def load_profile_file(self, seller_id: str, *, is_urgent: bool = True) -> CacheFile:
        """Return the file of a valid profile. It is not evicted while it is referenced."""
        query = self.profiles[seller_id].query
        return await self.profile_cache.load_file(query, self.index.prior, is_urgent=is_urgent)

    async def run_with_profiles(
        self,
        seller_ids: Collection[str],
        run_job: Callable[[], Awaitable[ResultT | MissingProfiles]],
    ) -> ResultT:
        """Run a job on `files` until it misses no profile.

        Args:
            seller_ids: Those that the job values. If they fit in one mix, they are loaded first.
        """
        files: dict[str, CacheFile] = {}
        missing_ids, loss_count = seller_ids if len(seller_ids) <= MAX_MIX_SIZE else (), 0
        while loss_count < _MAX_LOSS_COUNT:
            for seller_id in missing_ids:
                if file := self.profile_cache.find_file(self.profiles[seller_id].profile_id):
                    files[seller_id] = file
                else:
                    files.pop(seller_id, None)
            if absent_ids := [seller_id for seller_id in missing_ids if seller_id not in files]:
                loaded = await gather_or_cancel(map(self.load_profile_file, absent_ids))
                files.update(zip(absent_ids, loaded, strict=True))
            if not isinstance(result := await run_job(), MissingProfiles):
                return result
            missing_ids = result.seller_ids
            loss_count += files.keys() >= set(missing_ids)
        raise LatticeError(ErrorCode.UNAVAILABLE, "the node's disk does not keep cached profiles")


async def build_snapshot(
    previous: MarketSnapshot | None,
    index: MarketIndex,
    copies: Iterable[Copy],
    context_file: CacheFile,
    profile_cache: ProfileCache,
    directory: CacheDirectory,
) -> MarketSnapshot:
    """Return the snapshot after `previous`. It shares its files if only listings have changed."""
    valid = {key: profile for key, profile in index.profiles.items() if profile.is_valid}
    summary = summarize_market(
        copies,
        {seller_id: profile.inputs.listing_sequence for seller_id, profile in valid.items()},
        frozenset(seller_id for seller_id, profile in valid.items() if profile.is_reference_copy),
    )
    if (
        previous is not None
        and previous.profiles is index.profiles
        and previous.summary == summary
        and previous.has_all_files()
    ):
        files = previous.files
    else:
        paths = MarketPaths(
            {key: profile_cache.get_path(profile.profile_id) for key, profile in valid.items()},
            tuple(os.fspath(block.file) for block in index.blocks),
        )
        files = MarketFiles(context_file, directory.allocate_file("market"))
        await asyncio.to_thread(save_object, (summary, paths), files.market)
    version = previous.version + 1 if previous else 0
    return MarketSnapshot(version, index, summary, files, profile_cache)
