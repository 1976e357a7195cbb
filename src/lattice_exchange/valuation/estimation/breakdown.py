"""Gains by class and by subgroup, in whole points.

A delivered gain's interval follows from the rounded gain and the buyer's own data, so it reveals
nothing more of the unsold model. journal/readable-quote.md compares the alternatives.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from scipy.special import expit, logit

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.models.operating_point import shift_logits, threshold_predictions
from lattice_exchange.protocol.api_quotes import DeliveredGain
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.protocol.specs import RANKING_METRICS
from lattice_exchange.valuation.estimation.class_intervals import (
    MAX_INFORMATIVE_WIDTH,
    compute_error_terms,
    compute_interval_ends,
)
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.estimation.fusion.task_fusion import Fusion
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.tasks.repeated_rows import find_repeated_rows
from lattice_exchange.valuation.tasks.subsets import SubsetScorer, split_by_kind
from lattice_exchange.valuation.tasks.task import PreparedTask

NEW_ROW_COUNT = 3_000
_NORMAL_QUANTILE = 1.645
# Between two models' errors on one class. It is about 0.4 for the baseline, and may be lower.
_ERROR_CORRELATION = 0.3
# The variance of a row's rank, over that of a proportion with the same mean (Hanley, McNeil, 1982).
_RANK_VARIANCE_RATIO = 0.3
# The same for a partial AUROC, which the lowest fifth of the positive rows decides.
_TAIL_VARIANCE_RATIO = 2.0
# An unchanged score must not be rounded down to a loss.
_FLOAT32_TOLERANCE_POINTS = 2e-4

DeliveredGains = tuple[dict[int, DeliveredGain], dict[int, DeliveredGain]]
"""By class index, and by subgroup index."""


class PooledGains(NamedTuple):
    """Those fields of a `Valuation`."""

    class_gains: dict[int, float]
    class_gain_intervals: dict[int, tuple[float, float]]
    group_gains: dict[int, float]


@dataclass(frozen=True)
class Breakdown:
    """What the gains of all models on one task share. An array has a value for each subset.

    Attributes:
        baseline_row_means: The baseline's values in the form that an `Estimate` predicts: a
            subgroup's rows are ranked among all validation rows.
        current_score: The metric of the task's `current_model`, if it has one.
        current_scores: Those of the same predictions, or else the baseline's.
        effective_row_counts: A proportion of this many rows varies as much as the difference
            between the subset's score on the validation rows and on new rows.
        variance_factor: That of `compute_variance_factor`.
    """

    scorer: SubsetScorer
    baseline_row_means: FloatArray
    current_score: float | None
    current_scores: FloatArray
    effective_row_counts: FloatArray
    variance_factor: float

    @classmethod
    def from_task(cls, task: PreparedTask, is_distinct: BoolArray) -> Self:
        """Score the baseline and the buyer's own model."""
        scorer = SubsetScorer.from_rows(task, is_distinct)
        row_means = np.mean([*map(scorer.compute_row_means, task.baseline_probabilities)], axis=0)
        variance_factor = compute_variance_factor(task)
        row_counts = _compute_effective_row_counts(scorer) / variance_factor
        if (current := task.current_model) is None:
            likelihoods = (_shift_likelihoods(task.scorer, x) for x in task.baseline_probabilities)
            baseline = np.mean([*map(scorer.compute_scores, likelihoods)], axis=0)
            return cls(scorer, row_means, None, baseline, row_counts, variance_factor)
        predictions = threshold_predictions(task.scorer, current.predictions, current.scores.T)
        one_hot = np.eye(task.class_count, dtype=np.float32)[:, predictions]
        values = current.scores.T if task.scorer.metric in RANKING_METRICS else one_hot
        score = task.scorer.compute_score(values, is_normalized=True)
        subset_scores = np.where(
            [subset.is_group for subset in scorer.subsets],
            scorer.compute_scores(values, is_normalized=True),
            scorer.compute_scores(one_hot),
        )
        return cls(scorer, row_means, score, subset_scores, row_counts, variance_factor)

    def measure_pooled_gains(self, estimate: Estimate) -> FloatArray:
        """Return the gains of pooled training over the baseline, in whole points."""
        scores = self.scorer.average_rows(estimate.row_accuracies, estimate.row_values)
        return np.asarray(np.rint(scores - self.baseline_row_means) + 0.0)

    def describe_pooled_gains(self, estimate: Estimate, unlisted_shares: FloatArray) -> PooledGains:
        """Return the released form of `measure_pooled_gains`. See `estimate_unlisted_shares`."""
        subsets, gains = self.scorer.subsets, self.measure_pooled_gains(estimate)
        class_gains, group_gains = split_by_kind(zip(subsets, gains.tolist(), strict=True))
        if self.scorer.scorer.operating_point is not None:
            return PooledGains({}, {}, group_gains)  # The estimate's recalls ignore the threshold.
        indices = [index for index, subset in enumerate(subsets) if not subset.is_group]
        keys = [subsets[index].key for index in indices]
        row_counts = np.array([len(subsets[index].rows) for index in indices], float)
        baselines, gains = self.baseline_row_means[indices], gains[indices]
        terms = compute_error_terms(baselines, gains, row_counts, unlisted_shares[keys])
        lower, upper = compute_interval_ends(baselines, gains, terms).round(3)
        ends = zip(*map(_list_whole_points, (np.floor(lower), np.ceil(upper))), strict=True)
        intervals = dict(zip(keys, ends, strict=True))
        known_keys = [key for key, (x, y) in intervals.items() if y - x <= MAX_INFORMATIVE_WIDTH]
        return PooledGains({key: class_gains[key] for key in known_keys}, intervals, group_gains)

    def measure_gains(self, logits: FloatArray, expected_loss: float = 0.0) -> FloatArray:
        """Return the gains over the current model, after `expected_loss` points from each score."""
        logits = shift_logits(self.scorer.scorer, logits)
        scores = self.scorer.compute_scores(
            self.scorer.scorer.compute_likelihoods(logits) if self.scorer.has_groups else logits
        )
        return np.asarray(np.maximum(scores - expected_loss, 0) - self.current_scores)

    def compute_intervals(self, gains: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the ends of the 90% intervals on new rows, from the rounded `gains`."""
        return self._compute_interval_ends(np.rint(gains))

    def _compute_interval_ends(self, gains: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Apply the method for paired rows of Newcombe (1998)."""
        current = self.current_scores
        (current_down, current_up), (down, up) = (
            self._compute_margins(np.clip(scores, 0, 100)) for scores in (current, current + gains)
        )
        lower = gains - _subtract_errors(down, current_up)
        upper = gains + _subtract_errors(up, current_down)
        return np.floor(lower.round(3)), np.ceil(upper.round(3))

    def build_gain_check(self, quoted: Fusion) -> Callable[[FloatArray], bool]:
        """Return a test of whether a model's validation logits keep every gain of `quoted`.

        A gain may fall halfway to its interval's lower end. The other half is left for new rows.
        """
        gains = self.measure_gains(quoted.logits, quoted.distillation_loss)
        min_gains = np.minimum(gains, (gains + self.compute_intervals(gains)[0]) / 2)
        return lambda logits: bool((self.measure_gains(logits) >= min_gains).all())

    def describe_gains(self, gains: FloatArray) -> DeliveredGains:
        """Return the released form of `measure_gains`, with the subsets that are withheld."""
        return self._describe_columns(gains, *self.compute_intervals(gains))

    def describe_quoted_gains(
        self, logits: FloatArray, expected_loss: float = 0.0
    ) -> DeliveredGains:
        """Like `describe_gains`, but state no gain above that of `logits`, as minimums require.

        `expected_loss` is only an estimate, so it lowers a gain by its nearest whole points.
        """
        gains = np.floor(self.measure_gains(logits) + _FLOAT32_TOLERANCE_POINTS)
        if expected_loss:
            gains = np.minimum(gains, np.rint(self.measure_gains(logits, expected_loss)))
        return self._describe_columns(gains, *self._compute_interval_ends(gains + 0.5))

    def _describe_columns(self, *gains_and_ends: FloatArray) -> DeliveredGains:
        columns = map(_list_whole_points, (self.current_scores, *gains_and_ends))
        items = [
            (subset, DeliveredGain(len(subset.rows), current, gain, (lower, upper)))
            for subset, current, gain, lower, upper in zip(
                self.scorer.subsets, *columns, strict=True
            )
        ]
        items += [
            (subset, DeliveredGain(len(subset.rows), withheld_reason=reason))
            for subset, reason in self.scorer.withheld
        ]
        return split_by_kind(items)

    def _compute_margins(self, scores: FloatArray) -> tuple[FloatArray, FloatArray]:
        is_group = [subset.is_group for subset in self.scorer.subsets]
        down, up = np.hypot(
            compute_wilson_margins(scores, self.effective_row_counts),
            compute_threshold_margins(self.scorer.scorer, scores, self.variance_factor) * is_group,
        )
        return down, up


def get_repeated_rows(session: TaskSession) -> BoolArray:
    """Return the cached result of `find_repeated_rows`."""
    return session.cache.get_or_compute(
        ("repeated_rows",), lambda: find_repeated_rows(session.task), is_retained=True
    )


def build_breakdown(session: TaskSession) -> Breakdown:
    """Return the `Breakdown` of the session's task."""
    return session.cache.get_or_compute(
        ("breakdown",),
        lambda: Breakdown.from_task(session.task, ~get_repeated_rows(session)),
        is_retained=True,
    )


def _shift_likelihoods(scorer: Scorer, likelihoods: FloatArray) -> FloatArray:
    if scorer.operating_point is None:
        return likelihoods
    logits = np.log(np.maximum(likelihoods, np.finfo(likelihoods.dtype).tiny))
    return scorer.compute_likelihoods(shift_logits(scorer, logits))


def _compute_effective_row_counts(subset_scorer: SubsetScorer) -> FloatArray:
    variances = []
    for scorer in subset_scorer.scorers:
        variance = float(scorer.row_weights @ scorer.row_weights)
        if scorer.metric == "auroc":  # A row also moves the ranks of the other classes' rows.
            variance *= _RANK_VARIANCE_RATIO / (1 - 1 / len(scorer.class_slices)) ** 2
        elif scorer.metric == "partial_auroc":
            variance *= _TAIL_VARIANCE_RATIO
        variances.append(variance)
    return np.asarray(1 / np.array(variances))


def compute_variance_factor(task: PreparedTask) -> float:
    """Return the variance of a score's change on new rows, over its own on independent rows."""
    return task.design_effect * (1 + len(task.scorer.labels) / NEW_ROW_COUNT)


def compute_threshold_margins(
    scorer: Scorer, scores: FloatArray | float, variance_factor: float
) -> FloatArray:
    """Return the points that `scores` fall and rise within the threshold's 90% interval.

    Only sensitivity has a threshold. Its log odds change by as much as those of the specificity.
    """
    shift = 0.0
    if (point := scorer.operating_point) is not None:
        count = int(np.count_nonzero(scorer.labels != point.positive_class))
        share = math.ceil(point.specificity * count) / (count + 1)
        shift = _NORMAL_QUANTILE * math.sqrt(variance_factor / (count * share * (1 - share)))
    log_odds = logit(np.clip(scores, 0, 100) / 100)
    return np.diff([100 * expit(log_odds + x) for x in (-shift, 0, shift)], axis=0)


def compute_wilson_margins(
    scores: FloatArray, row_counts: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the distances from `scores` to the lower and upper ends of their Wilson intervals."""
    weights = _NORMAL_QUANTILE**2 / row_counts
    shifts = weights * (50 - scores) / (1 + weights)
    half_widths = np.sqrt(weights * scores * (100 - scores) + (50 * weights) ** 2) / (1 + weights)
    return half_widths - shifts, half_widths + shifts


def _subtract_errors(first: FloatArray, second: FloatArray) -> FloatArray:
    """Return the error of a difference, given those of its correlated terms."""
    return np.asarray(np.sqrt(first**2 + second**2 - 2 * _ERROR_CORRELATION * first * second))


def _list_whole_points(values: FloatArray) -> list[float]:
    return list((np.rint(values) + 0.0).tolist())
