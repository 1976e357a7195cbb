"""The worker jobs that simulate training for a quote."""

from collections.abc import Mapping, Sequence
from functools import partial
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
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object, save_object
from lattice_exchange.exchange.workers.progress_file import write_progress
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulated_valuation import SimulatedValuator
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.runs import TaskRows
from lattice_exchange.valuation.types import Valuation


class ReleaseFiles(NamedTuple):
    """The files of a commitment's `ListingSketch`, and of each `MixturePayload`, oldest first."""

    sketch: FilePath
    mixtures: Sequence[FilePath]


def write_task_rows(upload: TaskUpload, rows_file: FilePath) -> None:
    """Write the `TaskRows` that all simulations of the task map."""
    context = load_shared_object(upload.context_file)
    save_object(TaskRows.from_task(context, upload.decode_request()[0]), rows_file)


@report_missing_profiles
def simulate_valuation(
    files: MarketFiles,
    task_file: FilePath,
    rows_file: FilePath,
    model: ModelSpec,
    release_files: Mapping[str, ReleaseFiles],
    valuation: Valuation,
    progress_file: FilePath,
) -> Valuation:
    """Return `valuation` with the simulated gains of `model` for `release_files`' sellers."""
    task_rows, market = load_object(rows_file), load_market(files)

    def load_releases(profile: SellerProfile) -> SellerReleases:
        sketch_file, mixture_files = release_files[profile.seller_id]
        return SellerReleases(
            build_released_sketch(load_object(sketch_file), task_rows.public.class_count),
            tuple(map(load_object, mixture_files)),
        )

    valuator = SimulatedValuator(load_valuator(task_file), task_rows, model, load_releases)
    profiles = [market.profiles[seller_id] for seller_id in release_files]
    return valuator.simulate_valuation(valuation, profiles, partial(write_progress, progress_file))
