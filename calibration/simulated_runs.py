"""The simulated trainings of the calibration's requests. They are costly, so they are cached."""

import functools
import zlib

import numpy as np
import pandas as pd

from calibration.corpus.tasks import list_tasks
from calibration.histories import History, get_history
from calibration.requests import EvidenceState, Request
from calibration.simulate import MarketSimulation
from lattice_exchange.mixtures.payload import MixturePayload
from lattice_exchange.privacy.cost_division import divide_generation_budget
from lattice_exchange.simulation.evidence import PILOT_RHO, simulate_mixture
from lattice_exchange.simulation.tables import build_table
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.simulation.evidence import SellerReleases
from lattice_exchange.valuation.simulation.generator import TableGenerator
from lattice_exchange.valuation.simulation.runs import TaskRows, TrainingRuns, run_trainings
from lattice_exchange.valuation.statistics.segments import add_sketches

# One in this many requests has no mixtures, like the listings of release 0.3.0.
_NO_MIXTURE_PERIOD = 5


def get_training_runs(simulation: MarketSimulation, request: Request) -> TrainingRuns:
    """Return the trainings of `request`. Its key is their seed."""
    key = request.key
    seed = zlib.crc32(
        repr((key.market_name, key.task_index, key.seller_ids, key.split, key.state)).encode()
    )

    def load_releases(profile: SellerProfile) -> SellerReleases:
        state = key.state if profile.commitment_id.endswith(key.state) else "full"
        has_mixture = state != "projected" and seed % _NO_MIXTURE_PERIOD > 0
        return get_releases(simulation, profile.seller_id, state, has_mixture=has_mixture)

    def train_models() -> TrainingRuns:
        baseline = list_tasks(simulation.market)[key.task_index].baseline
        data = simulation.build_task_data(baseline, key.split)
        task_rows = TaskRows.from_task(simulation.context, data)
        generator = TableGenerator(task_rows.public, load_releases)
        return run_trainings(task_rows, data.model, request.mix, generator, seed=seed)

    return simulation.get_or_compute(f"runs/{seed:08x}", train_models)


def get_releases(
    simulation: MarketSimulation,
    seller_id: str,
    state: EvidenceState = "full",
    *,
    has_mixture: bool = True,
) -> SellerReleases:
    """Return the releases of `seller_id`. Only a seller with pilots has a mixture."""
    history, mixture = _load_history(simulation, seller_id, state), None
    if has_mixture and history.pilots:
        release = functools.partial(_release_mixture, simulation, seller_id, history)
        mixture = simulation.get_or_compute(f"mixtures/{seller_id}-{state}", release)
    return SellerReleases(add_sketches(history.segments), (mixture,) if mixture else ())


def _load_history(simulation: MarketSimulation, seller_id: str, state: EvidenceState) -> History:
    match state:
        case "full" | "projected" | "sketch":
            sketch, pilots = simulation.get_evidence(seller_id, state)
            return History([sketch], pilots)
        case _:
            return get_history(simulation, seller_id, state)


def _release_mixture(
    simulation: MarketSimulation, seller_id: str, history: History
) -> MixturePayload | None:
    """Use the rows that the pilots trained on: after an append, the first ones of each label."""
    table = history.build_final_table(simulation.market.sellers[seller_id])
    features, labels = table.load_rows()
    if len(history.segments) > 1:
        ranks = pd.Series(labels).groupby(labels).cumcount().to_numpy()
        is_first = ranks < history.segments[0].sample_counts[labels]
        features, labels = features[is_first], labels[is_first]
    rho = PILOT_RHO * divide_generation_budget(len(labels), 1.0).mixture
    rng = np.random.default_rng(zlib.crc32(f"{simulation.name} {seller_id} mixture".encode()))
    context = simulation.context
    return simulate_mixture(context, build_table(context.transform, features, labels), rho, rng)
