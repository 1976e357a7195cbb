"""The worker's part of a delivery: build the candidate models, and keep the best."""

from typing import NamedTuple

import numpy as np

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.market.worker_state import MarketFiles
from lattice_exchange.exchange.settlement.refunds import GAIN_TOLERANCE_POINTS
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.models.export import Layer
from lattice_exchange.models.network import compute_log_softmax
from lattice_exchange.protocol.api_payments import ModelSource
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.protocol.arrays import IntArray
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.valuation.estimation import task_fusion
from lattice_exchange.valuation.estimation.delivery import build_delivered_model
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.models import PilotModel

# A job that lowers the summed validation loss by less than this may do so by chance.
_MIN_JOB_LOSS_REDUCTION = 8.0


class SelectedModel(NamedTuple):
    """A model on the encoder's original features, and its gain on the task in points."""

    source: ModelSource
    gain: float
    layers: tuple[Layer, ...]


def select_model(
    files: MarketFiles,
    task_file: FilePath,
    encoded_request: bytes,
    schema: Schema,
    seller_ids: list[str],
    job_results: list[PilotResult],
) -> SelectedModel:
    """Return the fusion of the sellers and their best job, unless a free model is as good."""
    fusion = worker_state.load_valuator(task_file).session.fusion
    task, profiles = fusion.task, worker_state.load_market(files).profiles
    sources = [task_fusion.ModelSource.from_profile(profiles[key]) for key in seller_ids]
    candidates: list[tuple[ModelSource, task_fusion.Fusion]]
    stored, labels = fusion.fuse_sources(sources), task.scorer.labels
    candidates = [("surrogate", stored)]
    for result in job_results:
        class_counts = np.sum([profiles[key].moments.counts for key in result.seller_ids], axis=0)
        job = task_fusion.ModelSource(
            result.pilot_id, class_counts, (PilotModel.from_result(result),)
        )
        with_job = fusion.fuse_sources([*sources, job])
        loss_reduction = _compute_loss(stored, labels) - _compute_loss(with_job, labels)
        if with_job.gain > stored.gain and loss_reduction > _MIN_JOB_LOSS_REDUCTION:
            candidates.append(("training_job", with_job))
    source, best = max(candidates, key=lambda item: item[1].gain - item[1].optimism)
    context = worker_state.load_shared_object(files.context)
    request = decode_record(encoded_request, TaskRequest)
    data = decode_task(request, schema.input_width, schema.class_names)[0]
    model = build_delivered_model(context, data, fusion, best)
    ensemble = fusion.fuse_sources([])
    # No quote sells a margin this small, and even a harmful seller can add it by chance.
    if round(model.gain - max(ensemble.gain, task.free_gain), 3) <= GAIN_TOLERANCE_POINTS:
        source, model = "free_alternative", build_delivered_model(context, data, fusion, ensemble)
    if model.gain <= task.free_gain:
        return SelectedModel("free_alternative", task.free_gain, task.free_model.layers)
    return SelectedModel(source, *model)


def _compute_loss(fusion: task_fusion.Fusion, labels: IntArray) -> float:
    return -float(compute_log_softmax(fusion.logits)[labels, np.arange(len(labels))].sum())
