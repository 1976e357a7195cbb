"""The worker's part of a delivery: build the candidate models, and keep the best."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.exchange.market import worker_state
from lattice_exchange.exchange.tasks.task_jobs import TaskUpload
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.models.export import Layer
from lattice_exchange.models.network import apply_layers, compute_log_softmax
from lattice_exchange.models.operating_point import compute_logit_shifts
from lattice_exchange.protocol.api_payments import ModelSource
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.estimation.breakdown import DeliveredGains
from lattice_exchange.valuation.estimation.constants import has_case_control_fusion
from lattice_exchange.valuation.estimation.fusion import task_fusion
from lattice_exchange.valuation.estimation.fusion.delivery import (
    build_delivered_model,
    sort_validation_rows,
)
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.models import PilotModel
from lattice_exchange.valuation.pricing.prices import (
    GAIN_TOLERANCE_POINTS,
    rebase_gain,
    round_baseline_score,
    round_figure,
)
from lattice_exchange.valuation.pricing.requirements import (
    NO_REQUIREMENTS,
    Requirements,
    compute_released_figures,
)
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import TaskData
from lattice_exchange.valuation.valuator import ESTIMATOR_VERSION, Valuator

# A job that lowers the summed validation loss by less than this may do so by chance.
_MIN_JOB_LOSS_REDUCTION = 8.0


class SelectedModel(NamedTuple):
    """A model on the encoder's original features, and its gain on the task in points."""

    source: ModelSource
    gain: float
    layers: tuple[Layer, ...]


def select_model(
    task_file: FilePath,
    upload: TaskUpload,
    profiles: Mapping[str, SellerProfile],
    requirements: Requirements,
    quoted_baseline_score: float,
    estimator_version: str,
    job_results: list[PilotResult],
) -> tuple[ModelSource, float, tuple[Layer, ...], DeliveredGains]:
    """Return the result of `select_task_model`, with its gains by class and by subgroup.

    Its gain is over the rounded `quoted_baseline_score`, like those of the quote. The node that
    issued the quote may have scored the baseline differently, for example in another release.
    """
    valuator = worker_state.load_valuator(task_file)
    context = worker_state.load_shared_object(upload.context_file)
    data = upload.decode_request()[0]
    model = select_task_model(
        context, data, valuator, profiles, job_results, requirements, estimator_version
    )
    breakdown, logits = valuator.breakdown, apply_layers(model.layers, sort_validation_rows(data))
    subset_gains = breakdown.describe_gains(breakdown.measure_gains(logits))
    baseline_score = valuator.session.task.baseline_score
    offset = round_figure(round_baseline_score(baseline_score)) - round_figure(
        quoted_baseline_score
    )
    gain = rebase_gain(baseline_score, model.gain) + offset
    *hidden_layers, (weights, biases) = model.layers
    shifts = compute_logit_shifts(valuator.session.task.scorer, logits)
    layers = (*hidden_layers, (weights, biases + shifts.astype(biases.dtype)))
    return model.source, gain, layers, subset_gains


def select_task_model(
    context: MarketContext,
    data: TaskData,
    valuator: Valuator,
    profiles: Mapping[str, SellerProfile],
    job_results: Sequence[PilotResult],
    requirements: Requirements = NO_REQUIREMENTS,
    estimator_version: str = ESTIMATOR_VERSION,
) -> SelectedModel:
    """Return the best fusion of `profiles` and a job, unless a free model is as good.

    A job is not used if it would cost a class or a subgroup its quoted gain. If no model meets
    `requirements`, the result is the free one: a refund beside the sellers' model would reward
    requirements that are set to fail.
    """
    task, is_case_control = valuator.session.task, has_case_control_fusion(estimator_version)
    fusion = task_fusion.TaskFusion(task, valuator.session.cache, is_case_control=is_case_control)
    (_, quoted), *improved = _iterate_fusions(fusion, dict(profiles), job_results)
    keeps_gains = valuator.breakdown.build_gain_check(quoted)

    def meets_requirements(gain: float, logits: FloatArray) -> bool:
        figures = compute_released_figures(task, valuator.breakdown, gain, logits)
        return requirements.are_met_by(figures)

    best = max(
        [quoted, *(fused for _, fused in improved if keeps_gains(fused.logits))],
        key=lambda fused: fused.gain - fused.optimism,
    )
    for fused in [quoted] if best is quoted else [best, quoted]:
        model = build_delivered_model(
            context,
            data,
            fusion,
            fused,
            quoted.gain,
            keeps_gains=keeps_gains,
            meets_requirements=meets_requirements,
        )
        logits = apply_layers(model.layers, sort_validation_rows(data))
        if is_acceptable := meets_requirements(model.gain, logits):
            break
    source: ModelSource = "surrogate" if fused is quoted else "training_job"
    ensemble = fusion.fuse_sources([])
    margin = round(model.gain - max(ensemble.gain, task.free_gain), 3)
    # No quote sells a margin this small, and even a harmful seller can add it by chance.
    if margin <= GAIN_TOLERANCE_POINTS or not is_acceptable:
        source = "free_alternative"
        model = build_delivered_model(context, data, fusion, ensemble)
    if model.gain <= task.free_gain:
        return SelectedModel("free_alternative", task.free_gain, task.free_model.layers)
    return SelectedModel(source, *model)


def _iterate_fusions(
    fusion: task_fusion.TaskFusion,
    profiles: Mapping[str, SellerProfile],
    job_results: Sequence[PilotResult],
) -> Iterator[tuple[str | None, task_fusion.Fusion]]:
    """Yield the fusion of `profiles`, and with its job's ID each one that a job improves."""
    sources = [task_fusion.ModelSource.from_profile(profile) for profile in profiles.values()]
    stored, labels = fusion.fuse_sources(sources), fusion.task.scorer.labels
    yield None, stored
    for result in job_results:
        if not profiles.keys() >= set(result.seller_ids):
            continue
        class_counts = np.sum([profiles[key].moments.counts for key in result.seller_ids], axis=0)
        job = task_fusion.ModelSource(
            result.pilot_id, class_counts, (PilotModel.from_result(result),)
        )
        with_job = fusion.fuse_sources([*sources, job])
        loss_reduction = _compute_loss(stored, labels) - _compute_loss(with_job, labels)
        if with_job.gain > stored.gain and loss_reduction > _MIN_JOB_LOSS_REDUCTION:
            yield result.pilot_id, with_job


def _compute_loss(fusion: task_fusion.Fusion, labels: IntArray) -> float:
    return -float(compute_log_softmax(fusion.logits)[labels, np.arange(len(labels))].sum())
