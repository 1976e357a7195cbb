"""Dimensionless measurements of one mix on one task. None identifies a market."""

import math
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.kernels import compute_probabilities
from lattice_exchange.models.logistic import get_effective_penalty
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, Classifiers
from lattice_exchange.valuation.estimation.scaling_law import Overfitting, predict_overfitting
from lattice_exchange.valuation.estimation.training_set import ClassCounts
from lattice_exchange.valuation.estimation.untested_rows import UntestedRows
from lattice_exchange.valuation.market.label_errors import CONFIDENT_ROW_SHARE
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


class Covariates(NamedTuple):
    """Measurements of a whole mix. Means over sellers are weighted by their shares of the loss.

    Attributes:
        log_effective_width: See `Spectrum.participation_ratio`.
        log_seller_count: The number of equal sellers that would be as concentrated.
        merged_class_share: The share of the schema's classes that the task's groups remove.
        class_weighting: The root mean square of the rows' log weights.
        log_pilot_efficiency: The noise-free rows that the linear pilots are worth, for each row.
        unseen_column_share: `dropped_column_share` for the sellers without full-width pilots.
        dropped_signal: The square root of `DroppedColumns.signal`.
        log_temperature: The temperature that calibrates the surrogate on the validation rows.
        class_imbalance: The divergence of the validation set's class shares from equal ones.
        log_prior_shift: The deviation of the log ratios of the pooled class shares to those.
        unlisted_share: With `log_untested_factor`, a mean of that field of `ClassCovariates`.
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


class ClassCovariates(NamedTuple):
    """Arrays with an entry for each of the task's classes.

    Attributes:
        privacy_noise: From 0 to 1, the part of the evidence about the class that noise hides.
        unlisted_share: See `UntestedRows.compute_unlisted_shares`.
        log_untested_factor: Its expected rows over the known ones.
        buyer_share: The buyer's share of its rows.
        choice_deficit: The log ratio of its validation rows to the surrogate's predictions of it.
        fitted_loss_weight: `log_loss_weight` times the class's `Overfitting.interpolation`.
    """

    privacy_noise: FloatArray
    unlisted_share: FloatArray
    log_untested_factor: FloatArray
    buyer_share: FloatArray
    log_prior: FloatArray
    log_loss_weight: FloatArray
    fitted_loss_weight: FloatArray
    choice_deficit: FloatArray
    shrinkage: FloatArray
    logit_noise: FloatArray


class MixDescription(NamedTuple):
    """The measurements of one mix.

    Attributes:
        presence: For each class, the probability that real training has a row of it.
    """

    covariates: Covariates
    classes: ClassCovariates
    presence: FloatArray


def describe_mix(
    task: PreparedTask, mix: Mix, classifiers: Classifiers, untested: UntestedRows
) -> MixDescription:
    """Measure the training that is predicted, and the evidence for it."""
    labels, counts, models = task.scorer.labels, classifiers.counts, classifiers.log_probabilities
    is_correct = {name: task.scorer.find_correct_rows(model) for name, model in models.items()}
    errors = _estimate_label_errors(task, mix, classifiers, is_correct)
    temperature, probabilities = _calibrate_probabilities(models["surrogate"], labels)
    overfitting = _predict_overfitting(task, counts, probabilities, errors.random)
    shares = (counts.pooled + 1) / (counts.pooled + 1).sum()
    capacity = shares @ overfitting.interpolation
    if task.model.kind == "mlp":
        weight_count = task.model.hidden_units * min(task.feature_count, _MAX_MEMORIZING_WIDTH)
        capacity = weight_count / (weight_count + counts.pooled.sum())
        capacity /= 1 + task.model.l2_penalty / _HALF_CAPACITY_PENALTY
    true_counts = np.bincount(labels, minlength=task.class_count)
    chosen_counts = np.count_nonzero(probabilities == probabilities.max(axis=0), axis=1)
    classes = ClassCovariates(
        **_describe_class_evidence(task, counts, untested),
        log_prior=np.log(shares),
        log_loss_weight=np.log(counts.loss_weights),
        fitted_loss_weight=np.log(counts.loss_weights) * overfitting.interpolation,
        choice_deficit=np.log((true_counts + 3) / (chosen_counts + 3)).clip(-2, 2),
        shrinkage=overfitting.shrinkage,
        logit_noise=np.log1p(overfitting.noise_variances),
    )
    covariates = {
        **_describe_training(task, mix),
        **_describe_evidence(task, mix),
        **_compare_classifiers(is_correct),
        **_summarize_classes(classes, true_counts),
        "log_temperature": math.log(temperature),
        "dropped_signal": math.sqrt(classifiers.dropped_signal),
        "buyer_influence": classifiers.buyer_influence.mean(),
        "sketch_error_rate": errors.sketch,
        "seller_error_rate": errors.overall,
        "root_random_error_rate": math.sqrt(errors.random),
        "capacity": capacity,
        "fitted_sketch_errors": capacity * errors.sketch,
        "fitted_label_errors": capacity * errors.random,
    }
    softness, teachers_softness = (
        _compute_log_odds(np.exp(models[name][labels, np.arange(len(labels))]).mean())
        - covariates["surrogate_log_odds"]
        for name in ("surrogate", "teachers")
    )
    covariates.update(surrogate_softness=softness, memorization_effect=capacity * teachers_softness)
    return MixDescription(
        Covariates(**{name: float(value) for name, value in covariates.items()}),
        ClassCovariates(*np.array(classes, np.float32)),
        np.where(counts.pooled > 0, 1, untested.unlisted_probabilities).astype(np.float32),
    )


def _summarize_classes(classes: ClassCovariates, true_counts: IntArray) -> dict[str, float]:
    """Average `classes` by their pooled rows, or by their `true_counts` of validation rows."""
    shares, true_shares = np.exp(classes.log_prior), (true_counts + 1) / (true_counts + 1).sum()
    log_ratios = classes.log_prior - np.log(true_shares)
    prior_shift = math.sqrt(true_shares @ (log_ratios - true_shares @ log_ratios) ** 2)
    return {
        "class_weighting": math.sqrt(shares @ classes.log_loss_weight**2),
        "class_imbalance": true_shares @ np.log(true_shares * len(shares)),
        "log_prior_shift": math.log(prior_shift + 0.1),
        "unlisted_share": classes.unlisted_share[true_counts > 0].mean(),
        "log_untested_factor": true_shares @ classes.log_untested_factor,
        "logit_noise": shares @ classes.logit_noise,
        "shrinkage": shares @ classes.shrinkage,
    }


def _describe_training(task: PreparedTask, mix: Mix) -> dict[str, float]:
    model, shares = task.model, mix.seller_masses / mix.seller_masses.sum()
    row_count = float(mix.row_counts.sum()) + mix.buyer_row_count
    return {
        "log_row_count": math.log(row_count),
        "log_l2_penalty": math.log(model.l2_penalty + 0.1),
        "log_hidden_units": math.log(model.hidden_units) if model.kind == "mlp" else 0.0,
        "log_class_count": math.log(task.class_count),
        "log_feature_count": math.log(task.feature_count),
        "log_effective_width": math.log(task.spectrum.participation_ratio),
        "log_seller_count": -math.log(shares @ shares),
        "log_buyer_row_count": math.log(mix.buyer_row_count),
        "log_buyer_row_weight": math.log(mix.buyer_row_weight),
        "buyer_row_share": mix.buyer_row_count / row_count,
        "log_buyer_loss_share": math.log(mix.buyer_mass / row_count),
        "merged_class_share": 1 - task.class_count / len(task.class_groups),
    }


def _describe_evidence(task: PreparedTask, mix: Mix) -> dict[str, float]:
    profiles, shares = mix.profiles, mix.seller_masses / mix.seller_masses.sum()
    pilots = [profile.pilots.linear for profile in profiles]
    sizes = _SKETCH_EFFICIENCY * mix.row_counts + [
        x.effective_row_count if x else 0 for x in pilots
    ]
    lacks_residual = [not (pilot and len(pilot.residual_weights)) for pilot in pilots]
    dropped_share = 1 - task.validation_rows.projected.shape[1] / task.feature_count
    return {
        "log_pilot_efficiency": -math.log(mix.row_counts.sum() * np.sum(shares**2 / sizes)),
        "log_sketch_noise": math.log(shares @ [p.sketch_noise for p in profiles] + 0.01),
        "unpiloted_share": shares
        @ [task.model.kind not in p.pilots.get_models() for p in profiles],
        "dropped_column_share": dropped_share,
        "unseen_column_share": dropped_share * (shares @ lacks_residual),
    }


def _describe_class_evidence(
    task: PreparedTask, counts: ClassCounts, untested: UntestedRows
) -> dict[str, FloatArray]:
    seller_counts, is_listed = counts.sellers.sum(axis=0), counts.sellers > 0
    seller_shares = seller_counts / (counts.pooled + 1)
    # The noise of several sellers adds in quadrature.
    effective_counts = seller_counts / np.sqrt(np.maximum(is_listed.sum(axis=0), 1))
    half_noise_count = _HALF_NOISE_ROWS_PER_COLUMN * task.validation_rows.projected.shape[1]
    untested_counts = untested.unlisted_counts + untested.margin_counts
    return {
        "privacy_noise": seller_shares / (1 + effective_counts / half_noise_count),
        "unlisted_share": untested.compute_unlisted_shares(counts.pooled),
        "log_untested_factor": np.log1p(untested_counts / (counts.pooled + _PRIOR_ROW_COUNT)),
        "buyer_share": 1 - seller_shares,
    }


def _compute_log_odds(accuracy: float) -> float:
    return math.log((accuracy + 0.01) / (1.01 - accuracy))


def _compare_classifiers(is_correct: dict[str, BoolArray]) -> dict[str, float]:
    accuracies = {name: float(rows.mean()) for name, rows in is_correct.items()}
    log_odds = {name: _compute_log_odds(x) for name, x in accuracies.items()}
    error_rate = 1 - accuracies["surrogate"]
    covariates = {"surrogate_error_rate": error_rate, "surrogate_log_odds": log_odds["surrogate"]}
    for name in ("linear", "teachers", "free", "baseline"):
        advantage = log_odds.get(name, log_odds["surrogate"]) - log_odds["surrogate"]
        covariates[f"{name}_advantage"] = math.tanh(advantage)
    for name in ("teachers", "free"):
        share = np.mean(is_correct[name] != is_correct["surrogate"])
        covariates[f"{name}_disagreement"] = math.log(share / (error_rate + 0.02) + 0.03)
    return covariates


class _LabelErrors(NamedTuple):
    sketch: float
    overall: float
    random: float


def _estimate_label_errors(
    task: PreparedTask, mix: Mix, classifiers: Classifiers, is_correct: dict[str, BoolArray]
) -> _LabelErrors:
    """Count as random the confident errors that exceed those on the validation rows."""

    def list_rates(profile: SellerProfile) -> tuple[float, ...]:
        rate = profile.sketch_error_rate
        if profile.error_rates is None or classifiers.stage not in FINAL_STAGES.values():
            return rate, rate, rate**2
        return rate, *profile.error_rates

    rates = [list_rates(profile) for profile in mix.profiles]
    sketch, overall, confident = np.average(rates, axis=0, weights=mix.seller_masses)
    rank, validation_rates = int((1 - CONFIDENT_ROW_SHARE) * len(task.scorer.labels)), []
    for name in ("surrogate", "free"):
        rows = classifiers.log_probabilities[name].max(axis=0).argpartition(rank)[rank:]
        validation_rates.append(1 - is_correct[name][rows].mean())
    excess = max(confident - min(validation_rates), 0) * mix.loss_shares.sum()
    # An error between two classes of one group is none for the task.
    counts = np.sum([profile.class_row_counts for profile in mix.profiles], axis=0) + 1
    shares = counts / counts.sum()
    visible_share = max(1 - np.sum(task.merge_classes(shares) ** 2), 0) / (1 - np.sum(shares**2))
    return _LabelErrors(*(visible_share * rate for rate in (sketch, overall, excess)))


def _calibrate_probabilities(logits: FloatArray, labels: IntArray) -> tuple[float, FloatArray]:
    """Return the temperature with the least log loss by Newton's method, and its softmax."""
    logits, scale = logits.clip(-14, 0), 0.5
    label_sum = logits[labels, np.arange(len(labels))].sum()
    for _ in range(3):
        weighted = compute_probabilities(scale * logits)[0] * logits
        means = weighted.sum(axis=0)
        curvature = np.vdot(weighted, logits) - means @ means
        step = (label_sum - means.sum() + 5 * (1 - scale)) / (max(curvature, 0) + 5)
        scale = float(np.clip(scale + step, 0.2, 3))
    return 1 / scale, compute_probabilities(scale * logits)[0]


def _predict_overfitting(
    task: PreparedTask, counts: ClassCounts, probabilities: FloatArray, label_error_rate: float
) -> Overfitting:
    """Let the validation rows, reweighted to the pooled classes, stand for the training rows."""
    row_weights = ((counts.pooled + 1) / (probabilities.mean(axis=1) + 1e-3)) @ probabilities
    row_weights *= counts.pooled.sum() / row_weights.sum()
    informations = (probabilities * (1 - probabilities)) @ row_weights + 0.02 * counts.pooled + 0.5
    penalty = get_effective_penalty(task.model.l2_penalty, task.class_count)
    if task.model.kind == "mlp":
        penalty += _MLP_PENALTY_PER_FEATURE * task.feature_count
    error_counts = label_error_rate * counts.pooled
    return predict_overfitting(task.spectrum, penalty, informations, error_counts)
