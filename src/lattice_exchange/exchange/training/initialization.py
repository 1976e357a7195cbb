"""The worker job that gives a pilot its initial model."""

from lattice_exchange.audit.release import ListingSketch, build_released_sketch
from lattice_exchange.exchange.market.worker_state import (
    load_shared_object,
)
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.valuation.pilots.coordinator import PilotPlan
from lattice_exchange.valuation.pilots.start import initialize_plan


def initialize_pilot(
    context_file: FilePath, plan: PilotPlan, sketch: ListingSketch | None
) -> PilotPlan:
    """Return `plan` with its input map and initial parameters."""
    context = load_shared_object(context_file)
    released = None if sketch is None else build_released_sketch(sketch, context.class_count)
    return initialize_plan(context, plan, released)
