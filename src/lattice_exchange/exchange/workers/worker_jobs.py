"""The valuation jobs that a node runs in its workers."""

from collections.abc import Sequence

import msgspec

from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.exchange.workers.cache_files import FilePath, save_object
from lattice_exchange.exchange.workers.worker_state import (
    MarketFiles,
    attach_shared_cache,
    load_market,
    load_shared_object,
    load_valuator,
)
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.valuation.pilot_start import initialize_plan
from lattice_exchange.valuation.pilots import PilotPlan
from lattice_exchange.valuation.task import prepare_task
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest


def initialize_worker(cache_descriptor: int) -> None:
    """Map the node's result cache. Unpickling this function imports every job's modules."""
    attach_shared_cache(cache_descriptor)


def write_task(
    context_file: FilePath,
    input_width: int,
    class_names: Sequence[str],
    encoded_request: bytes,
    output_file: FilePath,
) -> list[str]:
    """Validate a `TaskRequest`, train its baseline, and return its subgroup names."""
    request = msgspec.msgpack.decode(encoded_request, type=TaskRequest)
    data, group_names = decode_task(request, input_width, class_names)
    save_object(prepare_task(load_shared_object(context_file), data), output_file)
    return group_names


def initialize_pilot(context_file: FilePath, plan: PilotPlan, sketch: Sketch | None) -> PilotPlan:
    """Return `plan` with its input map and initial parameters."""
    context = load_shared_object(context_file)
    released = None if sketch is None else build_released_sketch(sketch, context.class_count)
    return initialize_plan(context, plan, released)


def value_request(
    files: MarketFiles, task_file: FilePath, request: ValuationRequest, tariff: Tariff
) -> Valuation:
    """Value one mix, or search for the best."""
    return load_valuator(task_file).value_request(load_market(files), request, tariff)


def rank_sellers(
    files: MarketFiles, task_file: FilePath, seller_ids: Sequence[str], tariff: Tariff
) -> list[tuple[Valuation, float]]:
    """Return the valuation and the distance of each seller alone, in the order of `seller_ids`."""
    valuator, market = load_valuator(task_file), load_market(files)
    valuations = valuator.rank_sellers(market, seller_ids, tariff)
    distances = valuator.compute_distances(market, seller_ids)
    return list(zip(valuations, map(float, distances), strict=True))
