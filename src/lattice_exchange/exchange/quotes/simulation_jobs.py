"""The worker job that simulates training for a quote."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.exchange.market.mapped_market import report_missing_profiles
from lattice_exchange.exchange.market.worker_state import (
    MarketFiles,
    load_market,
    load_shared_object,
    load_valuator,
)
from lattice_exchange.exchange.tasks.task_jobs import TaskUpload
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object
from lattice_exchange.exchange.workers.progress_file import write_progress
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulated_valuation import SimulatedValuator
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.types import Valuation


class ReleaseFiles(NamedTuple):
    """The files of a commitment's `ListingSketch`, and of each `MixturePayload`, oldest first."""

    sketch: FilePath
    mixtures: Sequence[FilePath]


@report_missing_profiles
def simulate_valuation(
    files: MarketFiles,
    task_file: FilePath,
    upload: TaskUpload,
    model: ModelSpec,
    release_files: Mapping[str, ReleaseFiles],
    valuation: Valuation,
    progress_file: FilePath,
) -> Valuation:
    """Return `valuation` with the simulated gains of `model` for `release_files`' sellers."""
    context, market = load_shared_object(files.context), load_market(files)

    @cache
    def load_seller_releases(seller_id: str) -> SellerReleases:
        sketch_file, mixture_files = release_files[seller_id]
        return SellerReleases(
            build_released_sketch(load_object(sketch_file), context.class_count),
            tuple(map(load_object, mixture_files)),
        )

    def load_releases(profile: SellerProfile) -> SellerReleases:
        return load_seller_releases(profile.seller_id)

    data = replace(upload.decode_request()[0], model=model)
    valuator = SimulatedValuator(load_valuator(task_file), context, data, load_releases)
    profiles = [market.profiles[seller_id] for seller_id in release_files]
    return valuator.simulate_valuation(valuation, profiles, partial(write_progress, progress_file))
