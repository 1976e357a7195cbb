"""What the fast estimate measures about its own reliability. `error_inputs` combines these."""

import math
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric, OperatingPoint
from lattice_exchange.valuation.estimation.classifiers import Stage
from lattice_exchange.valuation.estimation.covariates import Covariates
from lattice_exchange.valuation.estimation.gaussian_classifiers import Advantage
from lattice_exchange.valuation.estimation.ignored_features import estimate_ignored_signal
from lattice_exchange.valuation.estimation.label_purity import measure_purity
from lattice_exchange.valuation.estimation.nonlinear_gain import (
    compute_unseen_share,
    measure_validation_advantage,
)
from lattice_exchange.valuation.estimation.point_estimate import PointEstimate
from lattice_exchange.valuation.estimation.scores import ClassifierScores, compute_baseline_variance
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.distance import compute_distance
from lattice_exchange.valuation.statistics.moments import measure_moments
from lattice_exchange.valuation.statistics.sketch import clip_inputs, compute_clipping_scales
from lattice_exchange.valuation.tasks.task import PreparedTask

_MAX_VARIANCE_RATIO = 100.0
# Between these median clipping factors of the validation rows, a saturated table becomes ordinary.
_VALIDATION_CLIPPING_FACTORS = (0.7, 0.9)
_MIN_RANK_CHANGE = 2


class TaskMeasurements(NamedTuple):
    """What depends on no seller. The defaults are those of a task that adds no error.

    Attributes:
        baseline_score: In [0, 1].
        baseline_variance: See `compute_baseline_variance`.
        quadratic_advantage: See `measure_validation_advantage`. Zero for logistic regression.
        design_effect: With `scale_imbalance`, that field of `PreparedTask`.
        ignored_signal: See `estimate_ignored_signal`.
        unclipped_share: From 0 if the validation rows are as large as a saturated table's, to 1.
        threshold_range: The change of sensitivity between one standard deviation fewer and more
            false positives.
        threshold_leverage: One over 1 plus the number of false positives that are allowed.
    """

    baseline_score: float
    baseline_variance: float
    quadratic_advantage: Advantage
    design_effect: float = 1.0
    scale_imbalance: float = 1.0
    ignored_signal: float = 0.0
    unclipped_share: float = 0.0
    threshold_range: float = 0.0
    threshold_leverage: float = 0.0


class SellerMeasurements(NamedTuple):
    """Sums over the sellers, each weighted by its share of the loss.

    Attributes:
        loss_share: The sum of those weights.
        distance: The Wasserstein distance to the validation set, over the root of its dimension.
        log_variance_ratio: Of the within-class variance to that of the validation rows.
        variance_deficit: The magnitude of that log ratio if it is negative.
        unseen_share: See `compute_unseen_share`.
        confused_share: See `Teacher`. The remaining fields are those of `SellerProfile`.
    """

    loss_share: float
    distance: float
    log_variance_ratio: float
    variance_deficit: float
    unseen_share: float
    confused_share: float
    saturated_share: float
    erased_share: float
    appended_error_share: float
    linear_untrained_share: float
    mlp_untrained_share: float


class ErrorMeasurements(NamedTuple):
    """The scalars of one estimate. Means over classes are weighted by their shares of the metric.

    Attributes:
        score: With the next four, see `PointEstimate`.
        correction: The sum of its `Corrections`.
        purity: The mean of `measure_purity`.
        noisy_rarity: The mean of `ClassRarity.rarity` times the class's privacy noise.
        impure_rarity: That mean with the further factor of 1 minus the class's purity.
        absence: The mean of `ClassRarity.absence`.
        distinct_share: With `seller_row_count`, see `Mix`.
        pilot_row_count: The noise-free rows that the best pilot of the model's kind is worth.
    """

    stage: Stage
    metric: Metric
    task: TaskMeasurements
    sellers: SellerMeasurements
    score: float
    row_variance: float
    transport_gain: float
    scores: ClassifierScores
    covariates: Covariates
    correction: float
    purity: float
    noisy_rarity: float
    impure_rarity: float
    absence: float
    distinct_share: float
    seller_row_count: float
    pilot_row_count: float


def measure_estimate(
    task: PreparedTask, mix: Mix, point: PointEstimate, cache: ResultCache
) -> ErrorMeasurements:
    """Collect the measurements for `point`, which is the estimate of `mix` on `task`."""
    scorer, kind = task.scorer, task.model.kind
    task_measurements, variances = cache.get_or_compute(
        ("task_measurements",),
        lambda: (_measure_task(task, cache), _measure_clipped_variances(task)),
    )
    sellers = mix.loss_shares @ [*map(partial(_measure_seller, task, variances), mix.profiles)]
    class_weights = np.bincount(scorer.labels, scorer.row_weights, task.class_count)
    purity = measure_purity(task, mix, point.classifiers.free_weights)
    noisy_rarity = point.rarity.rarity * point.description.classes.privacy_noise
    rare_values = np.array([noisy_rarity, noisy_rarity * (1 - purity), point.rarity.absence])
    noisy, impure, absence = (
        rare_values[:, point.rarity.boundary_indices] @ class_weights
    ).tolist()
    pilots = filter(None, (profile.pilots.get_models().get(kind) for profile in mix.profiles))
    return ErrorMeasurements(
        stage=point.classifiers.stage,
        metric=scorer.metric,
        task=task_measurements,
        sellers=SellerMeasurements(*sellers.tolist()),
        score=point.score,
        row_variance=point.row_variance,
        transport_gain=point.transport_gain,
        scores=point.scores,
        covariates=point.description.covariates,
        correction=sum(point.corrections),
        purity=float(purity @ class_weights),
        noisy_rarity=noisy,
        impure_rarity=impure,
        absence=absence,
        distinct_share=mix.distinct_share,
        seller_row_count=mix.seller_row_count,
        pilot_row_count=max((pilot.effective_row_count for pilot in pilots), default=0.0),
    )


def _measure_task(task: PreparedTask, cache: ResultCache) -> TaskMeasurements:
    clipping_factor = np.median(compute_clipping_scales(task.validation_inputs[:, :-1]))
    return TaskMeasurements(
        task.baseline_score / 100,
        compute_baseline_variance(task.scorer, task.baseline_probabilities),
        measure_validation_advantage(task) if task.model.kind == "mlp" else Advantage(0.0, 0.0),
        task.design_effect,
        task.scale_imbalance,
        estimate_ignored_signal(task, cache, predicted_score=0.0),
        float(np.interp(clipping_factor, _VALIDATION_CLIPPING_FACTORS, (0, 1))),
        *_measure_threshold(task),
    )


def _measure_threshold(task: PreparedTask) -> tuple[float, float]:
    """Return `threshold_range`, as the mean for two of the buyer's models, and the leverage."""
    if (point := task.scorer.operating_point) is None:
        return 0.0, 0.0
    negative_count = int(np.count_nonzero(task.scorer.labels != point.positive_class))
    rate = 1 - point.specificity
    change = (_MIN_RANK_CHANGE + math.sqrt(rate * negative_count)) / negative_count
    models = task.free_logistic_model.compute_probabilities(), task.baseline_probabilities[0]
    lenient, strict = (
        replace(task.scorer, operating_point=OperatingPoint(point.positive_class, 1 - x))
        for x in (min(rate + change, 0.99), max(rate - change, 1e-12))
    )
    difference = np.mean([lenient.compute_score(x) - strict.compute_score(x) for x in models])
    return abs(float(difference)) / 100, 1 / (1 + rate * negative_count)


def _measure_clipped_variances(task: PreparedTask) -> FloatArray:
    """Return each class's covariance trace, with the validation rows clipped as a table's are."""
    inputs = clip_inputs(task.validation_inputs[:, :-1])
    moments = measure_moments(
        inputs, task.validation_classes, len(task.class_groups), shrinkage_row_count=inputs.shape[1]
    )
    return np.asarray(np.einsum("cii->c", moments.covariances))


def _measure_seller(
    task: PreparedTask, validation_variances: FloatArray, profile: SellerProfile
) -> SellerMeasurements:
    ratio = profile.variance_bound / max(float(profile.moments.shares @ validation_variances), 1e-9)
    log_ratio = math.log(min(max(ratio, 1 / _MAX_VARIANCE_RATIO), _MAX_VARIANCE_RATIO))
    distance = compute_distance(
        profile.embedding, task.validation_embedding, task.validation_moments.shares
    )
    return SellerMeasurements(
        loss_share=1.0,
        distance=distance / math.sqrt(task.validation_blocks.dimension),
        log_variance_ratio=log_ratio,
        variance_deficit=max(-log_ratio, 0),
        unseen_share=compute_unseen_share(profile),
        confused_share=profile.teachers[task.model.kind].confused_share,
        saturated_share=profile.saturated_share,
        erased_share=profile.erased_share,
        appended_error_share=profile.appended_error_share,
        linear_untrained_share=profile.linear_untrained_share,
        mlp_untrained_share=profile.mlp_untrained_share,
    )
