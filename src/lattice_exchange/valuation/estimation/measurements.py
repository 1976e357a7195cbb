"""The scalars that describe one mix on one task. `model_inputs` combines them."""

import math
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric, ModelKind, OperatingPoint
from lattice_exchange.valuation.estimation.classifiers import SURROGATE, Classifiers, Stage
from lattice_exchange.valuation.estimation.covariates import Covariates, describe_mix
from lattice_exchange.valuation.estimation.effects.class_shift import measure_transport_gain
from lattice_exchange.valuation.estimation.effects.gaussian_classifiers import Advantage
from lattice_exchange.valuation.estimation.effects.heavy_tails import correct_absent_recalls
from lattice_exchange.valuation.estimation.effects.ignored_features import estimate_ignored_signal
from lattice_exchange.valuation.estimation.effects.label_purity import measure_purity
from lattice_exchange.valuation.estimation.effects.nonlinear_gain import (
    compute_unseen_share,
    estimate_nonlinear_gain,
    measure_validation_advantage,
)
from lattice_exchange.valuation.estimation.effects.rare_classes import (
    average_rarity,
    measure_rarity,
)
from lattice_exchange.valuation.estimation.effects.recalibration import recalibrate_surrogate
from lattice_exchange.valuation.estimation.effects.site_adaptation import adapt_classifiers
from lattice_exchange.valuation.estimation.effects.unlisted_gain import measure_unlisted_gain
from lattice_exchange.valuation.estimation.effects.untested_rows import (
    UntestedRows,
    add_unlisted_classes,
    estimate_untested_rows,
)
from lattice_exchange.valuation.estimation.scores import (
    ClassifierScores,
    RowPredictions,
    compute_baseline_variance,
    score_classifiers,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.statistics.distance import compute_distance
from lattice_exchange.valuation.statistics.moments import measure_moments
from lattice_exchange.valuation.statistics.site_leverage import NO_LEVERAGE, Leverage
from lattice_exchange.valuation.statistics.sketch import clip_inputs, compute_clipping_scales
from lattice_exchange.valuation.tasks.task import PreparedTask

_MAX_VARIANCE_RATIO = 100.0
# Between these median clipping factors of the validation rows, a saturated table becomes ordinary.
_VALIDATION_CLIPPING_FACTORS = (0.7, 0.9)
_MIN_RANK_CHANGE = 2
# Even a perfect predicted score can be wrong.
_MIN_SPREAD = 0.01


class TaskMeasurements(NamedTuple):
    """What depends on no seller. The defaults are those of a task that adds no error.

    Attributes:
        baseline_score: In [0, 1].
        baseline_variance: See `compute_baseline_variance`.
        quadratic_advantage: See `measure_validation_advantage`. Zero for logistic regression.
        design_effect: With the next two, that field of `PreparedTask`.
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
    dropped_leverage: Leverage = NO_LEVERAGE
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


class Measurements(NamedTuple):
    """The scalars of one estimate. Means over classes are weighted by their shares of the metric.

    Attributes:
        transport_gain: See `measure_transport_gain`.
        nonlinear_gain: See `estimate_nonlinear_gain`. Only the final stage has it.
        outlier_loss: See `correct_absent_recalls`.
        unlisted_gain: See `measure_unlisted_gain`. No fitted model reads it.
        purity: The mean of `measure_purity`.
        rarity: The mean of `ClassRarity.rarity`.
        noisy_rarity: That mean with the factor of the class's privacy noise.
        impure_rarity: That mean with the further factor of 1 minus the class's purity.
        absence: The mean of `ClassRarity.absence`.
        distinct_share: With `seller_row_count`, see `Mix`.
        pilot_row_count: The noise-free rows that the best pilot of the model's kind is worth.
    """

    kind: ModelKind
    stage: Stage
    metric: Metric
    task: TaskMeasurements
    sellers: SellerMeasurements
    transport_gain: float
    scores: ClassifierScores
    covariates: Covariates
    nonlinear_gain: float
    outlier_loss: float
    unlisted_gain: float
    purity: float
    rarity: float
    noisy_rarity: float
    impure_rarity: float
    absence: float
    distinct_share: float
    seller_row_count: float
    pilot_row_count: float
    validation_row_count: int

    def compute_error_scales(self, score: float) -> tuple[float, float]:
        """Return the exposure and the spread. Both vanish with the sellers' share of the rows."""
        exposure = math.sqrt(1 - self.covariates.buyer_row_share)
        return exposure, exposure * (score * (1 - score) + _MIN_SPREAD)

    def remove_task_anomalies(self) -> "Measurements":
        """Return these without the properties that a buyer could add to lower a price."""
        task = self.task
        return self._replace(
            task=TaskMeasurements(
                task.baseline_score, task.baseline_variance, task.quadratic_advantage
            )
        )


def measure_mix(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    cache: ResultCache,
    untested: UntestedRows | None = None,
    *,
    has_interval: bool = True,
) -> tuple[Measurements, RowPredictions]:
    """Complete the `classifiers` of `mix`, and compare them on the validation rows of `task`.

    Args:
        untested: By default the result of `estimate_untested_rows`.
        has_interval: If not, the score `recalibrated` and `unlisted_gain` are not measured. Neither
            a screening gain nor a cap reads them.
    """
    scorer, kind = task.scorer, task.model.kind
    untested = untested or estimate_untested_rows(task, mix)
    transport_gain = measure_transport_gain(task, mix, classifiers)
    listed, unadapted = classifiers, add_unlisted_classes(classifiers, untested)
    classifiers = adapt_classifiers(task, mix, unadapted)
    description = describe_mix(task, mix, classifiers, untested)
    recalibrated = None
    if has_interval:
        recalibrated = recalibrate_surrogate(classifiers, untested, scorer.labels)
    scores, rows = score_classifiers(
        scorer, classifiers, unadapted.voters[SURROGATE], recalibrated, description
    )
    rarity, nonlinear_gain = measure_rarity(classifiers.counts, untested), 0.0
    accuracies, outlier_change = correct_absent_recalls(
        task, classifiers.stage, rarity.absence, rows.accuracies, cache
    )
    score, unlisted_gain = scores.scores["surrogate"], 0.0
    if classifiers.stage == "mlp":
        nonlinear_gain = estimate_nonlinear_gain(task, mix, cache, score)
    if has_interval:
        unlisted_gain = measure_unlisted_gain(
            task, mix, listed, untested, cache, surrogate_score=score
        )
    task_measurements, variances = cache.get_or_compute(
        ("task_measurements",),
        lambda: (_measure_task(task, cache), _measure_clipped_variances(task)),
        is_retained=True,
    )
    sellers = mix.loss_shares @ [
        cache.get_or_compute(
            ("seller_measurements", profile.evidence_id),
            partial(_measure_seller, task, cache, variances, profile),
        )
        for profile in mix.profiles
    ]
    class_weights = task.metric_class_weights
    purity = measure_purity(task, mix, classifiers.free_weights)
    means = average_rarity(rarity, description.classes.privacy_noise, purity, class_weights)
    pilots = filter(None, (profile.pilots.get_models().get(kind) for profile in mix.profiles))
    measurements = Measurements(
        kind=kind,
        stage=classifiers.stage,
        metric=scorer.metric,
        task=task_measurements,
        sellers=SellerMeasurements(*sellers.tolist()),
        transport_gain=transport_gain,
        scores=scores,
        covariates=description.covariates,
        nonlinear_gain=nonlinear_gain,
        outlier_loss=-outlier_change,
        unlisted_gain=unlisted_gain,
        purity=float(purity @ class_weights),
        **means._asdict(),
        distinct_share=mix.distinct_share,
        seller_row_count=mix.seller_row_count,
        pilot_row_count=max((pilot.effective_row_count for pilot in pilots), default=0.0),
        validation_row_count=len(scorer.labels),
    )
    return measurements, rows._replace(accuracies=accuracies)


def get_distance(task: PreparedTask, cache: ResultCache, profile: SellerProfile) -> float:
    """Return the Wasserstein distance from `profile` to the validation set."""
    return cache.get_or_compute(
        ("distance", profile.evidence_id),
        lambda: compute_distance(
            profile.embedding, task.validation_embedding, task.validation_moments.shares
        ),
    )


def _measure_task(task: PreparedTask, cache: ResultCache) -> TaskMeasurements:
    clipping_factor = np.median(compute_clipping_scales(task.validation_inputs[:, :-1]))
    return TaskMeasurements(
        task.baseline_score / 100,
        compute_baseline_variance(task.scorer, task.baseline_probabilities),
        measure_validation_advantage(task) if task.model.kind == "mlp" else Advantage(0.0, 0.0),
        task.design_effect,
        task.scale_imbalance,
        task.dropped_leverage,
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
    task: PreparedTask, cache: ResultCache, validation_variances: FloatArray, profile: SellerProfile
) -> tuple[float, ...]:
    """Return the fields of `SellerMeasurements` for `profile` alone."""
    ratio = profile.variance_bound / max(float(profile.moments.shares @ validation_variances), 1e-9)
    log_ratio = math.log(min(max(ratio, 1 / _MAX_VARIANCE_RATIO), _MAX_VARIANCE_RATIO))
    measurements = SellerMeasurements(
        loss_share=1.0,
        distance=get_distance(task, cache, profile) / math.sqrt(task.validation_blocks.dimension),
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
    return tuple(measurements)
