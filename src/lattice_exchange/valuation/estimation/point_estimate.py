"""The score that training with a mix's full tables is predicted to reach."""

from typing import NamedTuple

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.estimation.appended_labels import (
    estimate_confusion_loss,
    estimate_random_label_loss,
)
from lattice_exchange.valuation.estimation.class_shift import (
    estimate_class_shift,
    measure_transport_gain,
)
from lattice_exchange.valuation.estimation.classifiers import FINAL_STAGES, Classifiers
from lattice_exchange.valuation.estimation.constants import StageConstants
from lattice_exchange.valuation.estimation.covariates import MixDescription, describe_mix
from lattice_exchange.valuation.estimation.heavy_tails import correct_absent_recalls
from lattice_exchange.valuation.estimation.ignored_features import estimate_ignored_signal
from lattice_exchange.valuation.estimation.narrow_network import estimate_capacity_loss
from lattice_exchange.valuation.estimation.nonlinear_gain import estimate_nonlinear_gain
from lattice_exchange.valuation.estimation.prediction import predict_score, select_row_means
from lattice_exchange.valuation.estimation.rare_classes import (
    ClassRarity,
    estimate_rare_classes,
    measure_rarity,
)
from lattice_exchange.valuation.estimation.row_model import (
    measure_baseline_accuracies,
    predict_rows,
)
from lattice_exchange.valuation.estimation.scores import ClassifierScores, score_classifiers
from lattice_exchange.valuation.estimation.untested_rows import (
    add_unlisted_classes,
    estimate_untested_rows,
)
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.result_cache import ResultCache
from lattice_exchange.valuation.tasks.task import PreparedTask


class Corrections(NamedTuple):
    """Changes of the row model's score, for conditions that it lacks. Most mixes have none."""

    class_shift: float
    rare_classes: float
    absent_recalls: float
    confused_labels: float
    random_labels: float
    ignored_features: float
    narrow_network: float
    nonlinear_gain: float


class PointEstimate(NamedTuple):
    """A predicted `score` in [0, 1], with the measurements behind it.

    Attributes:
        row_accuracies: The probability that each validation row is classified correctly.
        row_variance: See `RowMeans.variance`.
        voter_values: With `scores`, the result of `score_classifiers`.
        transport_gain: See `measure_transport_gain`.
    """

    score: float
    corrections: Corrections
    row_accuracies: FloatArray
    row_variance: float
    classifiers: Classifiers
    description: MixDescription
    scores: ClassifierScores
    voter_values: FloatArray
    rarity: ClassRarity
    transport_gain: float


def estimate_point(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    constants: StageConstants,
    cache: ResultCache,
) -> PointEstimate:
    """Apply the row model to `classifiers`, and then the corrections."""
    untested, scorer = estimate_untested_rows(task, mix), task.scorer
    transport_gain = measure_transport_gain(task, mix, classifiers)
    classifiers = add_unlisted_classes(classifiers, untested)
    description = describe_mix(task, mix, classifiers, untested)
    covariates, rarity = description.covariates, measure_rarity(classifiers.counts, untested)
    scores, voter_values = score_classifiers(scorer, classifiers, description)
    row_accuracies, row_means = predict_rows(
        scorer.labels,
        classifiers,
        description,
        cache.get_or_compute(("baseline_accuracies",), lambda: measure_baseline_accuracies(task)),
        constants.settings.compute_settings(constants.standardize_covariates(covariates)),
    )
    score = predict_score(constants, scorer.metric, row_means, scores=scores, covariates=covariates)
    row_accuracies, absent_recalls = correct_absent_recalls(task, rarity.absence, row_accuracies)
    is_final, has_network = classifiers.stage in FINAL_STAGES.values(), classifiers.stage == "mlp"
    ignored_signal = estimate_ignored_signal(task, cache, score) if is_final else 0.0
    corrections = Corrections(
        class_shift=estimate_class_shift(task, mix, transport_gain),
        rare_classes=estimate_rare_classes(
            task,
            mix,
            classifiers,
            description=description,
            class_rarity=rarity,
            voter_values=voter_values,
            predicted_score=score,
        ),
        absent_recalls=absent_recalls,
        confused_labels=estimate_confusion_loss(task, mix, score),
        random_labels=estimate_random_label_loss(task, mix, score) if is_final else 0.0,
        ignored_features=float(mix.loss_shares.sum()) * ignored_signal,
        narrow_network=estimate_capacity_loss(task, scores) if has_network else 0.0,
        nonlinear_gain=estimate_nonlinear_gain(task, mix, cache, score) if has_network else 0.0,
    )
    return PointEstimate(
        score=min(max(score + sum(corrections), 0.0), 1.0),
        corrections=corrections,
        row_accuracies=row_accuracies,
        row_variance=select_row_means(scorer.metric, row_means).variance,
        classifiers=classifiers,
        description=description,
        scores=scores,
        voter_values=voter_values,
        rarity=rarity,
        transport_gain=transport_gain,
    )
