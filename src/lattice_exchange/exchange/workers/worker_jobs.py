"""The valuation jobs that a node runs in its workers."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from lattice_exchange.audit.release import build_released_sketch
from lattice_exchange.audit.sketch import Sketch
from lattice_exchange.exchange.market.worker_state import (
    MarketFiles,
    attach_shared_cache,
    load_market,
    load_shared_object,
    load_valuator,
)
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.exchange.workers.cache_files import FilePath, save_object
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.pilots.coordinator import PilotPlan
from lattice_exchange.valuation.pilots.start import initialize_plan
from lattice_exchange.valuation.tasks.baseline import BaselineFit, train_baseline
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, TaskData, Valuation, ValuationRequest


def initialize_worker(cache_descriptor: int) -> None:
    """Map the node's result cache. Unpickling this function imports every job's modules."""
    attach_shared_cache(cache_descriptor)


@dataclass(frozen=True)
class TaskUpload:
    """The file of an encoded, untrusted `TaskRequest`, and the schema that it must fit."""

    request_file: FilePath
    context_file: FilePath
    input_width: int
    class_names: Sequence[str]

    def decode_request(self) -> tuple[TaskData, list[str]]:
        """Return the task's data and its subgroup names."""
        request = msgspec.msgpack.decode(Path(self.request_file).read_bytes(), type=TaskRequest)
        return decode_task(request, self.input_width, self.class_names)


def fit_baseline(upload: TaskUpload, fit: BaselineFit) -> FloatArray:
    """Validate the task, and return the predictions of one of its baseline's fits."""
    data, _ = upload.decode_request()
    return train_baseline(load_shared_object(upload.context_file), data, fit)


def write_task(
    upload: TaskUpload, predictions: Sequence[FloatArray], output_file: FilePath
) -> list[str]:
    """Prepare the task from the results of `fit_baseline`, and return its subgroup names."""
    data, group_names = upload.decode_request()
    context = load_shared_object(upload.context_file)
    save_object(prepare_task(context, data, predictions), output_file)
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
