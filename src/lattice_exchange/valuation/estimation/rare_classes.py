"""Corrects for a class that is a very small share of the pooled rows, such as 2% positives.

If no seller lists it, the free model stands for it, although training has none of the reference
set's rows. If one does, its pilot learns little from the class, even if the labels are right.
An MLP memorizes the class's rows, which cancels a part of its class weight.
The factors are fitted: see journal/bugs/rare-class-is-misestimated.md.
"""

import math
from typing import NamedTuple

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.classifiers import BASELINE, FREE, SURROGATE, Classifiers
from lattice_exchange.valuation.estimation.correction import Correction
from lattice_exchange.valuation.estimation.covariates import MixDescription
from lattice_exchange.valuation.estimation.label_purity import measure_purity
from lattice_exchange.valuation.estimation.scores import ABSENT_CLASS_VALUES, RANKING_METRICS
from lattice_exchange.valuation.estimation.untested_rows import UntestedRows
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask

# Rarity falls from 1 to 0 between these ratios of a class's rows to those of the mean class.
_LOG_RARE_SIZES = math.log(0.04), math.log(0.5)
# Shifts of a ranking metric.
_ABSENT_GAIN_SHARE, _HIDDEN_GAP_SHARE, _HIDDEN_SPREAD_SHARE = 0.8, 0.65, 0.1
_IMPURE_SPREAD_SHARE = 0.9
# Its half-widths.
_ABSENT_GAIN_WIDTH, _ABSENT_SPREAD_WIDTH = 0.6, 0.35
_HIDDEN_GAP_WIDTH, _HIDDEN_SPREAD_WIDTH, _IMPURE_WIDTH = 0.3, 0.4, 0.3
# The half-widths of the other metrics: for an absent class's spread, and a listed one's range.
_RECALL_WIDTHS: dict[Metric, tuple[float, float]] = {
    "accuracy": (0.2, 1.2),
    "balanced_accuracy": (0.7, 0.2),
}
# The exponent of the class weights that an MLP cancels beyond its surrogate is linear in the
# square root of `Covariates.capacity`. The interval spans the margin on both sides of it.
_CANCELLED_EXPONENTS, _CANCELLED_EXPONENT_MARGIN = (-0.1, 0.55), 0.25
_CANCELLED_RANGE_WIDTH = 0.35
# The surrogate has only the buyer's rows of an unlisted class, and already memorizes those.
_UNLISTED_EXPONENT_SHARE = 0.25
# From this share of the surrogate's errors in rare classes, that correction applies fully.
_MAX_RARE_ERROR_SHARE = 2 / 3


class _RareClasses(NamedTuple):
    """Arrays with an entry for each class. The first two are weighted by its share of the metric.

    Attributes:
        absent: Its rarity, times the probability that only the buyer has rows of it.
        hidden: Its rarity, times `ClassCovariates.privacy_noise`.
        purity: See `measure_purity`.
    """

    absent: FloatArray
    hidden: FloatArray
    purity: FloatArray


def estimate_rare_classes(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    *,
    description: MixDescription,
    untested: UntestedRows,
    voter_values: FloatArray,
    predicted_score: float,
) -> Correction:
    """Correct `predicted_score`. Take the row values of `score_classifiers` as `voter_values`."""
    counts, scorer = classifiers.counts, task.scorer
    sizes = counts.pooled + untested.margin_counts + untested.unlisted_counts + 1
    rarity = np.interp(np.log(sizes / sizes.mean()), _LOG_RARE_SIZES, (1, 0))
    if not rarity.any():
        return Correction()
    is_buyers_only = (counts.buyer > 0) & ~counts.sellers.any(axis=0)
    absent = rarity * is_buyers_only * (1 - untested.unlisted_probabilities)
    hidden = rarity * description.classes.privacy_noise
    weights, *totals = (
        np.bincount(scorer.labels, scorer.row_weights * values, task.class_count)
        for values in (1, *voter_values[[SURROGATE, FREE, BASELINE]])
    )
    # Two classes have one boundary, which the evidence about the rare one determines.
    indices = np.full(2, sizes.argmin()) if task.class_count == 2 else slice(None)
    purity = measure_purity(task, mix, classifiers.free_weights)[indices]
    classes = _RareClasses(weights * absent[indices], weights * hidden[indices], purity)
    class_values = np.clip(totals / np.maximum(weights, 1e-12), 0, 1)
    if scorer.metric in RANKING_METRICS:
        return _correct_ranking(classes, class_values, ABSENT_CLASS_VALUES[scorer.metric])
    widening = _widen_recalls(classes, class_values, scorer.metric)
    if task.model.kind != "mlp" or task.model.class_weight is None:
        return widening
    listed_shares = counts.sellers.sum(axis=0) / sizes
    exponents = np.interp(math.sqrt(description.covariates.capacity), (0, 1), _CANCELLED_EXPONENTS)
    exponents = exponents * np.interp(listed_shares, (0, 1), (_UNLISTED_EXPONENT_SHARE, 1))
    shift, half_width = _correct_class_weights(
        scorer, classifiers, rarity, np.asarray(exponents), predicted_score
    )
    return Correction(shift, math.hypot(half_width, widening.half_width))


def _correct_ranking(classes: _RareClasses, values: FloatArray, chance_value: float) -> Correction:
    """Move an absent class towards the baseline, and a pure listed one towards the free model."""
    (absent, hidden, purity), (surrogate, free, baseline) = classes, values
    gap, spread = np.maximum(free - surrogate, 0), surrogate * (1 - surrogate)
    impure = hidden * (1 - purity) ** 2
    shift = (
        hidden * purity**2 @ (_HIDDEN_GAP_SHARE * gap + _HIDDEN_SPREAD_SHARE * spread)
        - _IMPURE_SPREAD_SHARE * impure @ (surrogate - chance_value).clip(0, spread)
        - _ABSENT_GAIN_SHARE * absent @ np.maximum(surrogate - baseline, 0)
    )
    half_width = math.hypot(
        _ABSENT_GAIN_WIDTH * absent @ np.maximum(free - baseline, 0),
        _ABSENT_SPREAD_WIDTH * absent @ (baseline * (1 - baseline)),
        _HIDDEN_GAP_WIDTH * hidden @ gap,
        _HIDDEN_SPREAD_WIDTH * hidden @ spread,
        _IMPURE_WIDTH * impure.sum(),
    )
    return Correction(float(shift), half_width)


def _widen_recalls(classes: _RareClasses, recalls: FloatArray, metric: Metric) -> Correction:
    """A rare class's threshold is uncertain, most where some classifier has half of its rows."""
    lowest, highest = recalls.min(axis=0), recalls.max(axis=0)
    central = np.clip(0.5, lowest, highest)
    spread, (absent_width, range_width) = central * (1 - central), _RECALL_WIDTHS[metric]
    half_width = math.hypot(
        absent_width * classes.absent @ spread,
        range_width * classes.hidden @ (highest - lowest),
        _HIDDEN_SPREAD_WIDTH * classes.hidden @ spread,
    )
    return Correction(0.0, half_width)


def _correct_class_weights(
    scorer: Scorer,
    classifiers: Classifiers,
    rarity: FloatArray,
    exponents: FloatArray,
    predicted_score: float,
) -> Correction:
    """Move a weighted MLP's `predicted_score` towards its surrogate's with weaker class weights.

    A memorized row has no gradient, whatever its weight. The surrogate's rows have soft labels,
    so it keeps the weighted threshold. Each class's weight is divided by its power of `exponents`.
    """
    logits, labels = classifiers.voters[SURROGATE], scorer.labels
    choices = logits.argmax(axis=0)
    errors = scorer.row_weights * (choices != labels)
    rare_error_share = (
        errors @ np.maximum(rarity[labels], rarity[choices]) / max(errors.sum(), 1e-9)
    )
    strength = min(float(rare_error_share) / _MAX_RARE_ERROR_SHARE, 1)
    log_weights, scores = np.log(classifiers.counts.loss_weights), []
    for margin in (0, -_CANCELLED_EXPONENT_MARGIN, _CANCELLED_EXPONENT_MARGIN):
        offsets = (exponents + margin) * log_weights
        scores.append(
            float(scorer.find_correct_rows(logits - offsets[:, None]) @ scorer.row_weights)
        )
    return Correction(
        strength * (scores[0] - predicted_score),
        math.sqrt(strength) * _CANCELLED_RANGE_WIDTH * (max(scores) - min(scores)),
    )
