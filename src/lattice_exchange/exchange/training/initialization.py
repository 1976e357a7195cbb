"""The worker job that gives a pilot its initial model."""

from collections.abc import Sequence

import numpy as np

from lattice_exchange.audit.release import ListingSketch, build_released_sketch
from lattice_exchange.exchange.market.worker_state import (
    load_shared_object,
)
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.valuation.pilots.challenge_planning import add_challenge
from lattice_exchange.valuation.pilots.coordinator import PilotPlan, PilotResult
from lattice_exchange.valuation.pilots.models import select_best_result
from lattice_exchange.valuation.pilots.start import continue_plan, initialize_plan


def initialize_pilot(
    context_file: FilePath,
    plan: PilotPlan,
    sketch: ListingSketch | None,
    earlier_results: Sequence[PilotResult],
    challenge_seed: int | None = None,
    unit_count: int = 0,
) -> PilotPlan:
    """Return `plan` with its input map and initial parameters.

    It continues the best of `earlier_results` that has its kind of model. An outcome pilot with a
    secret `challenge_seed` gets a challenge instead, for its seller's reported `unit_count`.
    """
    context = load_shared_object(context_file)
    released = None if sketch is None else build_released_sketch(sketch, context.class_count)
    plan = initialize_plan(context, plan, released)
    if challenge_seed is not None and released is not None:
        rng = np.random.default_rng(challenge_seed)
        return add_challenge(context, plan, released, rng, unit_count)
    previous = select_best_result(earlier_results, is_mlp=bool(plan.architecture.hidden_units))
    return plan if previous is None else continue_plan(plan, previous)
