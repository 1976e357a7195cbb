"""A market of any size: a few simulated sellers, and copies with displaced class means."""

import asyncio
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np

from lattice_exchange.datasets.transform import quantize_rows
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot, SnapshotBuilder
from lattice_exchange.exchange.market.profile_cache import CachedProfile, Prior, ProfileInputs
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, save_object
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.simulation.evidence import simulate_sketch
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.statistics.distance import Embedding
from lattice_exchange.valuation.tasks.task import PreparedTask, prepare_task
from lattice_exchange.valuation.types import TaskData
from testing.cheating.populations import Population

_DISPLACEMENT_DEVIATION = 0.1


class InlineWorkers:
    """Runs a `WorkerPool`'s jobs in this process, and counts them by function name."""

    def __init__(self) -> None:
        self.job_counts: Counter[str] = Counter()

    async def run_job(self, function: Callable, *arguments: object) -> object:
        """Return `function(*arguments)`."""
        self.job_counts[function.__name__] += 1
        return function(*arguments)

    run_urgent = run_job


class SyntheticCache:
    """The cache files of a market of any size, built by the node's `SnapshotBuilder`."""

    def __init__(self, directory: Path, population: Population, site_count: int) -> None:
        self._population, self._directory = population, CacheDirectory(directory)
        self._templates = self._simulate_profiles(site_count)
        self._prior = Prior("", *map(self._directory.allocate_file, ("context", "prior")))
        self.workers = InlineWorkers()

    def draw_profile(self, index: int) -> SellerProfile:
        """Return a new table of the seller with `index`."""
        profile, random = self._templates[index % len(self._templates)], self._population.random
        means, points = profile.fingerprint.means, profile.embedding.points.copy()
        offsets = _DISPLACEMENT_DEVIATION * random.standard_normal(means.values.shape, np.float32)
        points[:, : offsets.shape[2]] += offsets[:, 0]
        return replace(
            profile,
            seller_id=f"s{index:05d}",
            listing_sequence=index,
            evidence_id=random.bytes(8).hex(),
            fingerprint=replace(
                profile.fingerprint, means=replace(means, values=means.values + offsets)
            ),
            embedding=Embedding(points, np.sum(points**2, axis=1, dtype=np.float64)),
        )

    def save_profile(self, profile: SellerProfile) -> CachedProfile:
        """Write `profile` to a cache file."""
        file = self._directory.allocate_file("profile")
        save_object(profile, file)
        return CachedProfile(
            ProfileInputs(profile.seller_id, profile.evidence_id, (), 0, ""), file, ()
        )

    def build_snapshot(
        self, previous: MarketSnapshot | None, profiles: dict[str, CachedProfile]
    ) -> MarketSnapshot:
        """Return the snapshot of `profiles`."""
        builder = SnapshotBuilder(self.workers, self._directory)
        return asyncio.run(builder.build_snapshot(previous, self._prior, profiles))

    def prepare_task(self) -> PreparedTask:
        """Return a logistic task of a new site."""
        sample_site = self._population.draw_site()
        data = TaskData(*sample_site(500), *sample_site(3_000), ModelSpec("logistic_regression"))
        return prepare_task(self._population.context, data)

    def _simulate_profiles(self, count: int) -> list[SellerProfile]:
        context, sketches = self._population.context, []
        for _ in range(count):
            features, labels = self._population.draw_site()(20_000)
            table = quantize_rows(context.transform.project_rows(features)), labels
            sketches.append(simulate_sketch(table, context.class_count, self._population.random))
        prior = fit_market_prior(context, sketches)
        fields = {"seller_id": "", "commitment_id": "", "listing_sequence": 0, "pilots": []}
        return [build_seller_profile(context, prior, sketch=item, **fields) for item in sketches]
