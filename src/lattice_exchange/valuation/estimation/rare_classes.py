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
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.specs import Metric
from lattice_exchange.valuation.estimation.class_counts import ClassCounts
from lattice_exchange.valuation.estimation.classifiers import BASELINE, FREE, SURROGATE, Classifiers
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
# The correction of class weights counts a class fully from this rarity.
_FULL_RARITY = 0.25
# The surrogate has only the buyer's rows of an unlisted class, and already memorizes those.
_UNLISTED_EXPONENT_SHARE = 0.25
# A class counts as listed from this share of its rows at sellers that list it.
_MIN_LISTED_SHARE = 0.5


class _WeightFactors(NamedTuple):
    """How memorization changes one metric of an MLP with class weights.

    Attributes:
        sign: The direction of the change.
        exponents: The power of the weights that it cancels, at a capacity of 0 and of 1.
        imbalance_range: The shift grows from none to full between these imbalances. The imbalance
            is the log ratio of the mean class's rows to the smallest one's, plus the next two.
        capacity_slope: The factor of the square root of `Covariates.capacity`.
        second_class_offset: For a second rare class. Long-tailed tasks show little of the change.
        shift_shares: The full shift, as a share of the gap, for an unlisted and a listed class.
    """

    sign: int
    exponents: tuple[float, float]
    imbalance_range: tuple[float, float]
    capacity_slope: float
    second_class_offset: float
    shift_shares: tuple[float, float]


_WEIGHT_FACTORS: dict[Metric, _WeightFactors] = {
    "accuracy": _WeightFactors(1, (-0.1, 0.5), (3.3, 4.3), 2.9, -1.0, (0.9, 1.0)),
    "balanced_accuracy": _WeightFactors(-1, (0.2, 0.9), (2.1, 5.1), 2.5, -2.5, (0.1, 0.45)),
}


class _RareClasses(NamedTuple):
    """Arrays with an entry for each class. The first two are weighted by its share of the metric.

    Attributes:
        absent: See `ClassRarity.absence`.
        hidden: Its rarity, times `ClassCovariates.privacy_noise`.
        purity: See `measure_purity`.
    """

    absent: FloatArray
    hidden: FloatArray
    purity: FloatArray


class ClassRarity(NamedTuple):
    """Arrays with an entry for each class.

    Attributes:
        sizes: Its expected rows in training.
        rarity: From 0 to 1.
        absence: Its rarity, times the probability that only the buyer has rows of it.
    """

    sizes: FloatArray
    rarity: FloatArray
    absence: FloatArray

    @property
    def boundary_indices(self) -> IntArray:
        """For each class, the one that determines its boundary: itself, or the rarer of two."""
        class_count = len(self.sizes)
        return np.full(2, self.sizes.argmin()) if class_count == 2 else np.arange(class_count)


def measure_rarity(counts: ClassCounts, untested: UntestedRows) -> ClassRarity:
    """Compare each class's expected rows with those of the mean class."""
    sizes = counts.pooled + untested.margin_counts + untested.unlisted_counts + 1
    rarity = np.interp(np.log(sizes / sizes.mean()), _LOG_RARE_SIZES, (1, 0))
    is_buyers_only = (counts.buyer > 0) & ~counts.sellers.any(axis=0)
    absence = rarity * is_buyers_only * (1 - untested.unlisted_probabilities)
    return ClassRarity(sizes, rarity, absence)


def estimate_rare_classes(
    task: PreparedTask,
    mix: Mix,
    classifiers: Classifiers,
    *,
    description: MixDescription,
    class_rarity: ClassRarity,
    voter_values: FloatArray,
    predicted_score: float,
) -> float:
    """Return the change of `predicted_score`. `voter_values` are from `score_classifiers`."""
    scorer, (sizes, rarity, absent) = task.scorer, class_rarity
    if not rarity.any():
        return 0.0
    if scorer.metric not in RANKING_METRICS:
        if task.model.kind != "mlp" or task.model.class_weight is None:
            return 0.0
        return _correct_class_weights(
            scorer,
            classifiers,
            sizes=sizes,
            rarity=rarity,
            capacity=description.covariates.capacity,
            predicted_score=predicted_score,
        )
    hidden = rarity * description.classes.privacy_noise
    weights, *totals = (
        np.bincount(scorer.labels, scorer.row_weights * values, task.class_count)
        for values in (1, *voter_values[[SURROGATE, FREE, BASELINE]])
    )
    indices = class_rarity.boundary_indices
    purity = measure_purity(task, mix, classifiers.free_weights)[indices]
    classes = _RareClasses(weights * absent[indices], weights * hidden[indices], purity)
    class_values = np.clip(totals / np.maximum(weights, 1e-12), 0, 1)
    return _correct_ranking(classes, class_values, ABSENT_CLASS_VALUES[scorer.metric])


def _correct_ranking(classes: _RareClasses, values: FloatArray, chance_value: float) -> float:
    """Move an absent class towards the baseline, and a pure listed one towards the free model."""
    (absent, hidden, purity), (surrogate, free, baseline) = classes, values
    gap, spread = np.maximum(free - surrogate, 0), surrogate * (1 - surrogate)
    impure = hidden * (1 - purity) ** 2
    return float(
        hidden * purity**2 @ (_HIDDEN_GAP_SHARE * gap + _HIDDEN_SPREAD_SHARE * spread)
        - _IMPURE_SPREAD_SHARE * impure @ (surrogate - chance_value).clip(0, spread)
        - _ABSENT_GAIN_SHARE * absent @ np.maximum(surrogate - baseline, 0)
    )


def _correct_class_weights(
    scorer: Scorer,
    classifiers: Classifiers,
    *,
    sizes: FloatArray,
    rarity: FloatArray,
    capacity: float,
    predicted_score: float,
) -> float:
    """Move a weighted MLP's `predicted_score` towards its surrogate's with weaker class weights.

    A memorized row has no gradient, whatever its weight. The surrogate's rows have soft labels,
    so it keeps the weighted threshold. Weaker weights raise accuracy and lower balanced accuracy,
    so a gap between the two scores in the other direction is the surrogate's error, and is ignored.
    """
    counts, factors = classifiers.counts, _WEIGHT_FACTORS[scorer.metric]
    listed_shares, root_capacity = counts.sellers.sum(axis=0) / sizes, math.sqrt(capacity)
    offsets = np.log(counts.loss_weights) * np.interp(root_capacity, (0, 1), factors.exponents)
    offsets *= np.interp(listed_shares, (0, 1), (_UNLISTED_EXPONENT_SHARE, 1))
    is_correct = scorer.find_correct_rows(classifiers.voters[SURROGATE] - offsets[:, None])
    gap = max(factors.sign * (float(is_correct @ scorer.row_weights) - predicted_score), 0)
    # A class without a known row has no weight.
    smallest, second = np.argsort(np.where(counts.pooled > 0, sizes, np.inf))[:2]
    rare_shares = np.minimum(rarity / _FULL_RARITY, 1)
    imbalance = (
        math.log(sizes.mean() / sizes[smallest])
        + factors.capacity_slope * root_capacity
        + factors.second_class_offset * rare_shares[second]
    )
    strength = np.interp(imbalance, factors.imbalance_range, (0, 1))
    share = np.interp(listed_shares[smallest], (0, _MIN_LISTED_SHARE), factors.shift_shares)
    return float(rare_shares[smallest] * factors.sign * strength * share * gap)
