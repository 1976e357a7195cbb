"""A market of any size: a few simulated sellers, and others with displaced moments.

Its nodes run the real index, profile cache and copy tests, on profiles that need no evidence.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np

from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.copy_tests import CopyTester
from lattice_exchange.exchange.market.index_follower import IndexFollower
from lattice_exchange.exchange.market.market_index import IndexBuilder, LoadedEntry, MarketIndex
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot, build_snapshot
from lattice_exchange.exchange.market.peer_queries import (
    EntryRequest,
    ProfileRequest,
    decode_request,
)
from lattice_exchange.exchange.market.profile_builder import (
    LazyPrior,
    ProfileBuildError,
    ProfileInputs,
    ProfileQuery,
)
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile, save_object
from lattice_exchange.ledger.types import Catalogue, Listing
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.store.base import Store
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.statistics.distance import Embedding, QuantizedEmbedding
from lattice_exchange.valuation.statistics.fingerprints import MomentEstimates
from lattice_exchange.valuation.tasks.task import PreparedTask, prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.cheating.populations import Population

PRIOR = LazyPrior("", AsyncMock())
# In deviations of an entry's error, so that two sellers of one template are no copies.
_DISPLACEMENT = 2.0


class InlineWorkers:
    """Runs a `WorkerPool`'s jobs in this process, and counts them by function name."""

    def __init__(self) -> None:
        self.job_counts: Counter[str] = Counter()

    async def run_job(self, function: Callable, *arguments: object) -> object:
        """Return `function(*arguments)`."""
        self.job_counts[function.__name__] += 1
        return function(*arguments)

    run_urgent = run_job


class SyntheticListings:
    """The ledger's catalogue, and the profile of each commitment that it has listed."""

    def __init__(self) -> None:
        self.catalogue = Catalogue(0, {})
        self.profiles: dict[str, SellerProfile] = {}

    def list_profiles(self, *profiles: SellerProfile) -> None:
        """List each of `profiles` under a new commitment. An equal profile is a reissue."""
        version, listings = self.catalogue.version, dict(self.catalogue.listings)
        for profile in profiles:
            version += 1
            listings[profile.seller_id] = Listing(profile.seller_id, str(version), *[version] * 4)
            self.profiles[str(version)] = profile
        self.catalogue = Catalogue(version, listings)

    def delist_seller(self, seller_id: str) -> None:
        """Remove the seller's listing, if it has one."""
        listings = {key: x for key, x in self.catalogue.listings.items() if key != seller_id}
        self.catalogue = Catalogue(self.catalogue.version + 1, listings)

    def get_listed_profiles(self) -> list[SellerProfile]:
        """Return the profiles of `catalogue`."""
        return [self.profiles[x.commitment_id] for x in self.catalogue.listings.values()]

    def create_query(self, listing: Listing) -> ProfileQuery:
        """Describe the profile of `listing`."""
        profile = self.profiles[listing.commitment_id]
        inputs = ProfileInputs(
            profile.seller_id, profile.evidence_id, (), profile.listing_sequence, ""
        )
        return ProfileQuery(inputs, listing.commitment_id)


class SyntheticNode:
    """The market cache of one node. It is also its own `ProfileBuilder` and `Peers`.

    Attributes:
        owner: The node that it asks about every seller, if any.
        ranks: Its rank for the sellers whose first or second node it is.
        crashing_ids: The sellers whose profile it cannot build.
        stalled_ids: The sellers whose changed entry does not arrive.
    """

    def __init__(
        self,
        listings: SyntheticListings,
        store: Store,
        directory: Path,
        capacity_bytes: int = 2**30,
    ) -> None:
        self._listings, self._directory = listings, CacheDirectory(directory / "cache")
        self.workers = InlineWorkers()
        self.profile_cache = ProfileCache(
            self, self, directory / "profiles", capacity_bytes, NodeMetrics()
        )
        self.index_builder = IndexBuilder(store, self.profile_cache, self.workers, self._directory)
        self.copy_tester = CopyTester(store, self, self, self.workers, self._directory)
        self._context_file = self._directory.allocate_file("context")
        save_object(None, self._context_file)
        self.follower = IndexFollower(
            Mock(wraps=self.index_builder, load_entry=self.load_entry), PRIOR, Mock()
        )
        self._has_refreshed = asyncio.Condition()
        self.stalled_ids: set[str] = set()
        self.index: MarketIndex | None = None
        self.snapshot: MarketSnapshot | None = None
        self.owner: SyntheticNode | None = None
        self.crashing_ids: set[str] = set()
        self.ranks: dict[str, int] = {}

    async def refresh_index(self, catalogue: Catalogue | None = None) -> MarketIndex:
        """Index `catalogue`, or the current one, until only `stalled_ids` delay any entry."""
        catalogue = catalogue or self._listings.catalogue
        queries = {key: self._listings.create_query(x) for key, x in catalogue.listings.items()}
        async with self._has_refreshed:
            self._has_refreshed.notify_all()
        await self.follower.update_index(catalogue, queries)
        loads = self.follower._loads
        await asyncio.gather(*(loads[key].task for key in loads.keys() - self.stalled_ids))
        self.index = await self.follower.update_index(catalogue, queries)
        return self.index

    async def load_entry(self, request: EntryRequest, prior: LazyPrior) -> LoadedEntry:
        """Call that of `index_builder`, once the seller is not in `stalled_ids`."""
        async with self._has_refreshed:
            seller_id = request.query.inputs.seller_id
            await self._has_refreshed.wait_for(lambda: seller_id not in self.stalled_ids)
        return await self.index_builder.load_entry(request, prior)

    async def refresh_snapshot(self, catalogue: Catalogue | None = None) -> MarketSnapshot:
        """Return the snapshot of `catalogue`, once this node's results are in the store."""
        index = await self.refresh_index(catalogue)
        copies = await self.copy_tester.list_copies(index)
        self.snapshot = await build_snapshot(
            self.snapshot, index, copies, self._context_file, self.profile_cache, self._directory
        )
        for node in filter(None, (self, self.owner)):
            await node.index_builder.published.wait_for_writes()
            await node.copy_tester.published.wait_for_writes()
        return self.snapshot

    async def run_build(
        self, job: Callable, query: ProfileQuery, _prior: LazyPrior, file: CacheFile, **_: bool
    ) -> object:
        """Implement `ProfileBuilder`."""
        self.workers.job_counts[job.__name__] += 1
        if query.inputs.seller_id in self.crashing_ids:
            raise ProfileBuildError(WorkerCrashError("2 workers exited"))
        save_profile = market_jobs.save_profile if job is market_jobs.write_profile else save_object
        return save_profile(self._listings.profiles[query.commitment_id], file)

    def get_ranks(self, keys: Iterable[str]) -> list[int]:
        """Implement `Peers`."""
        return [self.ranks.get(key, 2) for key in keys]

    async def fetch_content(
        self, _key: str, query: bytes, _timeout_seconds: float, *, skip_self: bool = False
    ) -> bytes | None:
        """Implement `Peers`."""
        if (owner := self.owner) is None or skip_self:
            return None
        match request := decode_request(query):
            case ProfileRequest():
                return await owner.profile_cache.answer_request(request, PRIOR)
            case EntryRequest():
                return await owner.index_builder.produce_entry(request, PRIOR)
        return await owner.copy_tester.answer_request(request, owner.index, owner.refresh_index)


class ProfileGenerator:
    """Draws any number of profiles from a few `templates`."""

    def __init__(self, templates: Sequence[SellerProfile], random: np.random.Generator) -> None:
        self._templates, self._random = templates, random

    def draw_profile(self, index: int) -> SellerProfile:
        """Return a new table of the seller with `index`."""
        profile = self._templates[index % len(self._templates)]
        fingerprint, points = profile.fingerprint, profile.embedding.points
        means, weighted = self._displace(fingerprint.means), fingerprint.weighted_covariances
        points[:, : means.values.shape[2]] += (means.values - fingerprint.means.values)[:, 0]
        return replace(
            profile,
            seller_id=f"s{index:05d}",
            listing_sequence=index,
            evidence_id=self._random.bytes(8).hex(),
            fingerprint=replace(
                fingerprint,
                means=means,
                covariances=self._displace(fingerprint.covariances),
                weighted_covariances=weighted
                and replace(weighted, estimates=self._displace(weighted.estimates)),
            ),
            quantized_embedding=QuantizedEmbedding.from_embedding(
                Embedding(points, np.sum(points**2, axis=1, dtype=np.float64))
            ),
        )

    def draw_copy(self, source: SellerProfile, index: int) -> SellerProfile:
        """Return a table of the seller with `index` that has the records of `source`."""
        counts = {"class_row_counts": source.class_row_counts, "erased_share": source.erased_share}
        return replace(self.draw_profile(index), fingerprint=source.fingerprint, **counts)

    def _displace(self, estimates: MomentEstimates) -> MomentEstimates:
        deviations = _DISPLACEMENT * np.sqrt(estimates.variances, dtype=np.float32)[..., None]
        offsets = deviations * self._random.standard_normal(estimates.values.shape, np.float32)
        return replace(estimates, values=estimates.values + offsets)


def simulate_templates(population: Population, count: int) -> list[SellerProfile]:
    """Return the profiles of `count` sites, without pilots."""
    context, sketches = population.context, []
    for _ in range(count):
        features, labels = population.draw_site()(20_000)
        table = quantize_rows(context.transform.project_rows(features)), labels
        sketches.append(simulate_sketch(table, context.class_count, population.random))
    prior = fit_market_prior(context, sketches)
    fields = {"seller_id": "", "commitment_id": "", "listing_sequence": 0, "pilots": []}
    return [build_seller_profile(context, prior, sketch=item, **fields) for item in sketches]


def prepare_site_task(population: Population) -> PreparedTask:
    """Return a logistic task of a new site."""
    sample_site = population.draw_site()
    data = TaskData(*sample_site(500), *sample_site(3_000), ModelSpec("logistic_regression"))
    return prepare_task(population.context, data)
