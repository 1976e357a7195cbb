"""A task with fewer validation rows and the same true gain, on which a large task is estimated.

Most metrics of one positive class do not depend on its share of the rows. Their sample keeps the
positive rows, so further negative ones cost nothing. Other samples keep the classes' shares.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Self

import numpy as np

from lattice_exchange.models.column_blocks import BlockedRows, FixedPointRows
from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.api_quotes import MIN_CLASS_ROW_COUNT, MIN_GROUP_ROW_COUNT
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import OperatingPoint
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.tasks.task import PreparedTask

# The rows of a sample with the classes' shares, and the most positive and negative rows of another.
_SAMPLE_SIZE, _STRATUM_SIZE = 16_384, 8_192
# A sample that would keep a larger share of the rows saves too little.
_MAX_SAMPLED_SHARE = 0.7
# This many rows remain of each class or subgroup, and of the negatives above a threshold.
_MIN_SUBSET_SIZE, _MIN_FALSE_POSITIVE_COUNT = 400, 100


@dataclass(frozen=True)
class TaskSample:
    """The validation rows of `whole` at the increasing `indices`, or all of them for None."""

    whole: PreparedTask
    indices: IntArray | None

    @classmethod
    def from_task(cls, task: PreparedTask) -> Self:
        """Sample systematically within each class and subgroup. No rounding can change the rows."""
        scorer, row_count = task.scorer, len(task.scorer.labels)
        if _MAX_SAMPLED_SHARE * row_count <= _STRATUM_SIZE:
            return cls(task, None)
        rates = np.empty(row_count)
        if (is_positive := _find_positive_rows(scorer)) is None:
            rates[:] = _compute_rate(task, np.ones(row_count, bool), _SAMPLE_SIZE)
        else:
            rates[is_positive] = _compute_rate(task, is_positive, _STRATUM_SIZE)
            size = float(_STRATUM_SIZE)
            if point := scorer.operating_point:
                size = max(size, _MIN_FALSE_POSITIVE_COUNT / (1 - point.specificity))
            rates[~is_positive] = _compute_rate(task, ~is_positive, size)
        order = np.argsort(_number_cells(task), kind="stable")
        is_kept = np.diff(np.floor(np.cumsum(rates[order]) + 0.5), prepend=0) > 0
        indices = np.sort(order[is_kept])
        return cls(task, indices if len(indices) <= _MAX_SAMPLED_SHARE * row_count else None)

    @cached_property
    def scorer(self) -> Scorer:
        """The metric on the sample."""
        scorer, point = self.whole.scorer, self.whole.scorer.operating_point
        if self.indices is None:
            return scorer
        if point is None and scorer.positive_class is not None:
            point = OperatingPoint(scorer.positive_class)
        return Scorer.from_sorted_labels(scorer.labels[self.indices], scorer.metric, point)

    @cached_property
    def task(self) -> PreparedTask:
        """Its scores are those on the sample. Its class means and covariances are of all rows."""
        if (indices := self.indices) is None:
            return self.whole
        task, moments = self.whole, self.whole.validation_moments
        inputs, classes = task.validation_inputs[indices], task.validation_classes[indices]
        baseline = task.baseline_probabilities.take(indices, axis=2)
        counts = np.bincount(classes, minlength=len(moments.counts)).astype(moments.counts.dtype)
        free_logits = [model.logits.take(indices, axis=1) for model in task.free_models]
        return replace(
            task,
            validation_inputs=inputs,
            validation_blocks=BlockedRows.from_rows(inputs[:, :-1]),
            validation_residuals=FixedPointRows.from_rows(
                task.validation_residuals.restore_rows(indices)
            ),
            validation_ignored_features=task.validation_ignored_features[indices],
            validation_classes=classes,
            validation_groups=None,
            validation_moments=ClassMoments(counts, moments.means, moments.covariances),
            scorer=self.scorer,
            baseline_probabilities=baseline,
            baseline_score=float(np.mean([*map(self.scorer.compute_score, baseline)])),
            free_models=tuple(
                replace(model, logits=logits, score=self.scorer.score_logits(logits))
                for model, logits in zip(task.free_models, free_logits, strict=True)
            ),
            reference_copy_shares=task.reference_copy_shares[indices],
            current_model=None,
        )

    def select_terms(self, terms: FloatArray) -> FloatArray:
        """Return a result of `TaskFusion.get_terms` on the sample."""
        return terms if self.indices is None else terms.take(np.append(self.indices, -1), axis=1)

    def expand_changes(self, changes: FloatArray) -> FloatArray:
        """Give each row the mean of the sampled rows' `changes` in its class and subgroup."""
        cells = _number_cells(self.whole)
        sampled, size = cells[self.indices], int(cells.max()) + 1
        means = np.bincount(sampled, changes, size) / np.bincount(sampled, None, size).clip(min=1)
        return np.asarray(means[cells], np.float32)


def _find_positive_rows(scorer: Scorer) -> BoolArray | None:
    """Return None if the metric depends on the share of every class."""
    if scorer.metric in ("partial_auroc", "sensitivity"):
        return np.asarray(scorer.labels == scorer.positive_class)
    if scorer.metric == "auroc" and len(slices := scorer.class_slices) == 2:
        rarest = min(slices, key=lambda label: slices[label].stop - slices[label].start)
        return np.asarray(scorer.labels == rarest)
    return None


def _compute_rate(task: PreparedTask, is_member: BoolArray, size: float) -> float:
    """Return the rate for `size` members, or more if a score or a released gain needs them."""
    scorer, counts = task.scorer, np.bincount(task.scorer.labels[is_member])
    sizes = counts[counts >= (MIN_CLASS_ROW_COUNT if scorer.metric == "accuracy" else 1)].tolist()
    if task.validation_groups is not None:
        counts = np.bincount(task.validation_groups[is_member & (scorer.row_weights > 0)])
        sizes += counts[counts >= MIN_GROUP_ROW_COUNT].tolist()
    return min(max([size / int(is_member.sum()), *(_MIN_SUBSET_SIZE / x for x in sizes)]), 1.0)


def _number_cells(task: PreparedTask) -> IntArray:
    if (groups := task.validation_groups) is None:
        return task.scorer.labels
    return np.unique(task.scorer.labels * (int(groups.max()) + 1) + groups, return_inverse=True)[1]
