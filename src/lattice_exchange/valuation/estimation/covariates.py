"""Dimensionless measurements of one mix on one task. None identifies a market."""

import math
import operator
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.datasets.transform import PROJECTED_DIMENSION
from lattice_exchange.models.kernels import compute_sum
from lattice_exchange.models.logistic import get_effective_penalty
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.class_counts import ClassCounts
from lattice_exchange.valuation.estimation.classifiers import (
    BASELINE,
    FINAL_STAGES,
    FREE,
    LINEAR,
    SURROGATE,
    TEACHERS,
    VOTER_NAMES,
    Classifiers,
)
from lattice_exchange.valuation.estimation.effects.untested_rows import UntestedRows
from lattice_exchange.valuation.estimation.row_statistics import RowStatistics, measure_rows
from lattice_exchange.valuation.estimation.scaling_law import Overfitting, predict_overfitting
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.tasks.task import PreparedTask

# Early stopping regularizes an MLP about as much as this penalty for each feature.
_MLP_PENALTY_PER_FEATURE = 1 / 18
# Further features add little to the rows that an MLP can memorize.
_MAX_MEMORIZING_WIDTH = 300
_HALF_CAPACITY_PENALTY = 10
# The noise-free rows that a sketch alone is worth, for each of its rows.
_SKETCH_EFFICIENCY = 0.01
# A class with this many rows for each table column has as much privacy noise as signal.
_HALF_NOISE_ROWS_PER_COLUMN = 4
# Keeps the ratio of two class sizes finite.
_PRIOR_ROW_COUNT = 5
# No class is certain: these are added to its information, for each row and once.
_MIN_ROW_INFORMATION, _MIN_CLASS_INFORMATION = 0.02, 0.5


class Covariates(NamedTuple):
    """Measurements of a whole mix. Means over sellers are weighted by their shares of the loss.

    Attributes:
        log_effective_width: See `Spectrum.participation_ratio`.
        log_seller_count: The number of equal sellers that would be as concentrated.
        buyer_row_share: Of the rows that real training is expected to have. See `UntestedRows`.
        merged_class_share: The share of the schema's classes that the task's groups remove.
        class_weighting: The root mean square of the rows' log weights.
        log_pilot_efficiency: The noise-free rows that the linear pilots are worth, for each row.
        unseen_column_share: `dropped_column_share` for the sellers without full-width pilots.
        table_narrowing: `dropped_column_share` times the share of the default table columns that
            the schema lacks.
        dropped_signal: The square root of `DroppedColumns.signal`.
        log_temperature: The temperature that calibrates the surrogate on the validation rows.
        class_imbalance: The divergence of the validation set's class shares from equal ones.
        log_prior_shift: The deviation of the log ratios of the pooled class shares to those.
        unlisted_share: The mean of that field of `ClassCovariates`.
        log_untested_factor: The mean log ratio of a class's expected rows to the known ones.
        surrogate_softness: The surrogate's mean probability of the label, minus its accuracy, in
            log odds.
        memorization_effect: `capacity` times the same for the teachers' probability.
        teachers_advantage: That classifier's accuracy minus the surrogate's, in bounded log odds.
        teachers_disagreement: The log of how often it contradicts the surrogate, for each error.
        seller_error_rate: How often a seller's label is not its own model's prediction.
        capacity: From 0 to 1, how far the buyer's model can fit individual rows.
        fitted_label_errors: `capacity` times the rate of random label errors.
        logit_noise: With `shrinkage`, the mean of `Overfitting` over the rows.
    """

    log_row_count: float
    log_l2_penalty: float
    log_hidden_units: float
    log_class_count: float
    log_feature_count: float
    log_effective_width: float
    log_seller_count: float
    log_buyer_row_count: float
    log_buyer_row_weight: float
    buyer_row_share: float
    log_buyer_loss_share: float
    merged_class_share: float
    class_weighting: float
    log_pilot_efficiency: float
    log_sketch_noise: float
    unpiloted_share: float
    dropped_column_share: float
    unseen_column_share: float
    dropped_signal: float
    class_imbalance: float
    log_prior_shift: float
    unlisted_share: float
    log_untested_factor: float
    buyer_influence: float
    surrogate_error_rate: float
    surrogate_log_odds: float
    surrogate_softness: float
    log_temperature: float
    teachers_disagreement: float
    free_disagreement: float
    linear_advantage: float
    teachers_advantage: float
    free_advantage: float
    baseline_advantage: float
    sketch_error_rate: float
    seller_error_rate: float
    root_random_error_rate: float
    capacity: float
    memorization_effect: float
    fitted_sketch_errors: float
    fitted_label_errors: float
    logit_noise: float
    shrinkage: float
    table_narrowing: float


class ClassCovariates(NamedTuple):
    """Arrays with an entry for each of the task's classes.

    Attributes:
        presence: The probability that real training has a row of the class.
        privacy_noise: From 0 to 1, the part of the evidence about it that noise hides.
        unlisted_share: See `UntestedRows.compute_unlisted_shares`.
    """

    presence: FloatArray
    privacy_noise: FloatArray
    unlisted_share: FloatArray


class MixDescription(NamedTuple):
    """The measurements of one mix."""

    covariates: Covariates
    classes: ClassCovariates
    rows: RowStatistics


def describe_mix(
    task: PreparedTask, mix: Mix, classifiers: Classifiers, untested: UntestedRows
) -> MixDescription:
    """Measure the training that is predicted, and the evidence for it."""
    counts, rows = classifiers.counts, measure_rows(classifiers, task.scorer.labels)
    pooled_counts, true_counts = counts.pooled.tolist(), rows.label_counts.tolist()
    shares = _normalize_counts(pooled_counts, prior_count=1)
    seller_shares = _normalize_counts(mix.seller_masses.tolist())
    errors = _estimate_label_errors(task, mix, classifiers, rows.confident_error_rate)
    # Declared duplicates have weight in the loss, but add no information.
    distinct_share = mix.distinct_share
    overfitting = _predict_overfitting(
        task, distinct_share * counts.pooled, distinct_share * rows.informations, errors.random
    )
    capacity = _sum_products(shares, overfitting.interpolation.tolist())
    if task.model.kind == "mlp":
        weight_count = task.model.hidden_units * min(task.feature_count, _MAX_MEMORIZING_WIDTH)
        capacity = weight_count / (weight_count + distinct_share * sum(pooled_counts))
        capacity /= 1 + task.model.l2_penalty / _HALF_CAPACITY_PENALTY
    log_weights = [*map(math.log, counts.loss_weights.tolist())]
    classes: dict[str, Sequence[float]] = {
        **_describe_class_evidence(task, counts, untested),
        "log_prior": [*map(math.log, shares)],
        "log_loss_weight": log_weights,
        "shrinkage": overfitting.shrinkage.tolist(),
        "logit_noise": [*map(math.log1p, overfitting.noise_variances.tolist())],
    }
    comparisons = _compare_classifiers(rows)
    log_odds = comparisons["surrogate_log_odds"]
    untested_count = sum(untested.margin_counts.tolist()) + sum(untested.unlisted_counts.tolist())
    covariates = Covariates(
        **_describe_training(task, mix, seller_shares),
        **_describe_evidence(task, mix, seller_shares),
        **_summarize_classes(classes, shares, true_counts),
        **comparisons,
        buyer_row_share=mix.buyer_row_count / (sum(pooled_counts) + untested_count),
        log_temperature=math.log(rows.temperature),
        dropped_signal=math.sqrt(classifiers.dropped_signal),
        buyer_influence=compute_sum(classifiers.buyer_influence) / len(task.scorer.labels),
        surrogate_softness=compute_log_odds(rows.surrogate_probability) - log_odds,
        sketch_error_rate=errors.sketch,
        seller_error_rate=errors.overall,
        root_random_error_rate=math.sqrt(errors.random),
        capacity=capacity,
        memorization_effect=capacity * (compute_log_odds(rows.teachers_probability) - log_odds),
        fitted_sketch_errors=capacity * errors.sketch,
        fitted_label_errors=capacity * errors.random,
    )
    presence = [
        1.0 if count else x
        for count, x in zip(pooled_counts, classes["unlisted_share"], strict=True)
    ]
    matrix = np.array([presence, classes["privacy_noise"], classes["unlisted_share"]], np.float32)
    return MixDescription(covariates, ClassCovariates(*matrix), rows)


# The helpers below take lists, because a NumPy call costs more than a loop over the classes.
def _sum_products(left: Iterable[float], right: Iterable[float]) -> float:
    return float(sum(map(operator.mul, left, right)))


def _normalize_counts(counts: Sequence[float], prior_count: float = 0) -> list[float]:
    total_count = sum(counts) + prior_count * len(counts)
    return [(count + prior_count) / total_count for count in counts]


def _summarize_classes(
    classes: dict[str, Sequence[float]], shares: list[float], true_counts: list[int]
) -> dict[str, float]:
    """Average `classes` by their pooled `shares`, or by their `true_counts` of validation rows."""
    true_shares = _normalize_counts(true_counts, prior_count=1)
    log_shares, log_weights = [*map(math.log, true_shares)], classes["log_loss_weight"]
    log_ratios = [*map(operator.sub, classes["log_prior"], log_shares)]
    mean_ratio = _sum_products(true_shares, log_ratios)
    prior_shift = math.sqrt(_sum_products(true_shares, [(x - mean_ratio) ** 2 for x in log_ratios]))
    equal_shares = _normalize_counts([*map(bool, true_counts)])
    return {
        "class_weighting": math.sqrt(_sum_products(shares, [x * x for x in log_weights])),
        "class_imbalance": _sum_products(true_shares, log_shares) + math.log(len(shares)),
        "log_prior_shift": math.log(prior_shift + 0.1),
        "unlisted_share": _sum_products(equal_shares, classes["unlisted_share"]),
        "log_untested_factor": _sum_products(true_shares, classes["log_untested_factor"]),
        "logit_noise": _sum_products(shares, classes["logit_noise"]),
        "shrinkage": _sum_products(shares, classes["shrinkage"]),
    }


def _describe_training(task: PreparedTask, mix: Mix, shares: list[float]) -> dict[str, float]:
    model, row_count = task.model, mix.seller_row_count + mix.buyer_row_count
    return {
        "log_row_count": math.log(row_count),
        "log_l2_penalty": math.log(model.l2_penalty + 0.1),
        "log_hidden_units": math.log(model.hidden_units) if model.kind == "mlp" else 0.0,
        "log_class_count": math.log(task.class_count),
        "log_feature_count": math.log(task.feature_count),
        "log_effective_width": math.log(task.spectrum.participation_ratio),
        "log_seller_count": -math.log(_sum_products(shares, shares)),
        "log_buyer_row_count": math.log(mix.buyer_row_count),
        "log_buyer_row_weight": math.log(mix.buyer_row_weight),
        "log_buyer_loss_share": math.log(mix.buyer_mass / row_count),
        "merged_class_share": 1 - task.class_count / len(task.class_groups),
    }


def _describe_evidence(task: PreparedTask, mix: Mix, shares: list[float]) -> dict[str, float]:
    variance = sketch_noise = unpiloted_share = projected_share = 0.0
    for profile, share in zip(mix.profiles, shares, strict=True):
        pilot, sketch_size = profile.pilots.linear, _SKETCH_EFFICIENCY * profile.moments.row_count
        variance += share**2 / (sketch_size + (pilot.effective_row_count if pilot else 0))
        sketch_noise += share * profile.sketch_noise
        unpiloted_share += share * (task.model.kind not in profile.pilots.get_models())
        projected_share += share * (not (pilot and len(pilot.residual_weights)))
    table_width = task.validation_blocks.dimension
    dropped_share = 1 - table_width / task.feature_count
    return {
        "log_pilot_efficiency": -math.log(mix.seller_row_count * variance),
        "log_sketch_noise": math.log(sketch_noise + 0.01),
        "unpiloted_share": unpiloted_share,
        "dropped_column_share": dropped_share,
        "table_narrowing": dropped_share * max(1 - table_width / PROJECTED_DIMENSION, 0),
        "unseen_column_share": dropped_share * projected_share,
    }


def _describe_class_evidence(
    task: PreparedTask, counts: ClassCounts, untested: UntestedRows
) -> dict[str, Sequence[float]]:
    half_noise_count = _HALF_NOISE_ROWS_PER_COLUMN * task.validation_blocks.dimension
    untested_counts = (untested.unlisted_counts + untested.margin_counts).tolist()
    noise, factors = [], []
    for seller_counts, pooled_count, untested_count in zip(
        counts.sellers.T.tolist(), counts.pooled.tolist(), untested_counts, strict=True
    ):
        row_count, listing_count = sum(seller_counts), len(seller_counts) - seller_counts.count(0)
        seller_share = row_count / (pooled_count + 1)
        # The noise of several sellers adds in quadrature.
        effective_count = row_count / math.sqrt(listing_count or 1)
        noise.append(seller_share / (1 + effective_count / half_noise_count))
        factors.append(math.log1p(untested_count / (pooled_count + _PRIOR_ROW_COUNT)))
    return {
        "privacy_noise": noise,
        "unlisted_share": untested.compute_unlisted_shares(counts.pooled).tolist(),
        "log_untested_factor": factors,
    }


def compute_log_odds(accuracy: float) -> float:
    """Return the log odds of `accuracy`, with a margin that keeps them finite."""
    return math.log((accuracy + 0.01) / (1.01 - accuracy))


def _compare_classifiers(rows: RowStatistics) -> dict[str, float]:
    accuracies, disagreements = rows.accuracies.tolist(), rows.disagreements.tolist()
    log_odds, error_rate = [*map(compute_log_odds, accuracies)], 1 - accuracies[SURROGATE]
    covariates = {"surrogate_error_rate": error_rate, "surrogate_log_odds": log_odds[SURROGATE]}
    for voter in (TEACHERS, FREE, BASELINE, LINEAR):
        advantage = math.tanh(log_odds[voter] - log_odds[SURROGATE])
        covariates[f"{VOTER_NAMES[voter]}_advantage"] = advantage
    for voter in (TEACHERS, FREE):
        ratio = disagreements[voter] / (error_rate + 0.02)
        covariates[f"{VOTER_NAMES[voter]}_disagreement"] = math.log(ratio + 0.03)
    return covariates


class _LabelErrors(NamedTuple):
    sketch: float
    overall: float
    random: float


def _estimate_label_errors(
    task: PreparedTask, mix: Mix, classifiers: Classifiers, validation_error_rate: float
) -> _LabelErrors:
    """Count as random the confident errors that exceed those on the validation rows."""
    is_final, masses = classifiers.stage in FINAL_STAGES.values(), mix.seller_masses.tolist()

    def list_rates(profile: SellerProfile) -> tuple[float, ...]:
        rate = profile.sketch_error_rate
        if profile.error_rates is None or not is_final:
            return rate, rate, rate**2
        return rate, *profile.error_rates

    columns, seller_mass = zip(*map(list_rates, mix.profiles), strict=True), sum(masses)
    sketch, overall, confident = (_sum_products(masses, rates) / seller_mass for rates in columns)
    excess = (
        max(confident - validation_error_rate, 0) * seller_mass / (seller_mass + mix.buyer_mass)
    )
    visible_share = _compute_visible_share(task, mix)
    return _LabelErrors(visible_share * sketch, visible_share * overall, visible_share * excess)


def _compute_visible_share(task: PreparedTask, mix: Mix) -> float:
    """Return the share of label errors that cross the task's groups of classes."""
    if task.class_count == len(task.class_groups):
        return 1.0
    counts = np.sum([profile.class_row_counts for profile in mix.profiles], axis=0) + 1
    shares = counts / counts.sum()
    return float(max(1 - np.sum(task.merge_classes(shares) ** 2), 0) / (1 - np.sum(shares**2)))


def _predict_overfitting(
    task: PreparedTask, pooled_counts: FloatArray, informations: FloatArray, label_error_rate: float
) -> Overfitting:
    informations = informations + _MIN_ROW_INFORMATION * pooled_counts + _MIN_CLASS_INFORMATION
    penalty = get_effective_penalty(task.model.l2_penalty, task.class_count)
    if task.model.kind == "mlp":
        penalty += _MLP_PENALTY_PER_FEATURE * task.feature_count
    return predict_overfitting(
        task.spectrum, penalty, informations, label_error_rate * pooled_counts
    )
