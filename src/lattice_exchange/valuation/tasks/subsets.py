"""The classes and subgroups of a validation set on which a quote may state a gain.

They are large, so that each task reveals few of an unsold model's predictions. A gain is that of
all rows of its subset, or is withheld: see `repeated_rows`.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple, Self, TypeVar

import numpy as np

from lattice_exchange.models.metrics import Scorer
from lattice_exchange.protocol.api_quotes import (
    MAX_REPORTED_GROUP_COUNT,
    MIN_CLASS_ROW_COUNT,
    MIN_GROUP_ROW_COUNT,
    WithheldReason,
)
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.protocol.specs import RANKING_METRICS, OperatingPoint
from lattice_exchange.valuation.tasks.repeated_rows import has_dominant_row
from lattice_exchange.valuation.tasks.task import PreparedTask

ValueT = TypeVar("ValueT")


class Subset(NamedTuple):
    """One class, which is scored by its recall, or one subgroup, which is scored by the metric.

    Attributes:
        key: The index of the class or of the subgroup.
        rows: The indices of the validation rows that count.
    """

    is_group: bool
    key: int
    rows: IntArray


@dataclass(frozen=True)
class SubsetScorer:
    """Scores many models on the subsets of one validation set.

    Attributes:
        subsets: Those whose gains are released.
        scorers: One for the rows of each of `subsets`.
        withheld: The others.
    """

    scorer: Scorer
    subsets: list[Subset]
    scorers: list[Scorer]
    withheld: list[tuple[Subset, WithheldReason]]

    @classmethod
    def from_rows(cls, task: PreparedTask, is_distinct: BoolArray) -> Self:
        """Divide the validation rows of `task` by their labels, and by their subgroups."""
        scorer, items = task.scorer, list(_iterate_classes(task, is_distinct))
        if task.validation_groups is not None:
            items += _iterate_groups(task, task.validation_groups, is_distinct)
        subsets = [subset for subset, reason in items if reason is None]
        metric = "accuracy" if scorer.metric == "sensitivity" else scorer.metric
        point = None if scorer.positive_class is None else OperatingPoint(scorer.positive_class)
        scorers = [
            Scorer.from_sorted_labels(
                scorer.labels[x.rows], metric if x.is_group else "accuracy", point
            )
            for x in subsets
        ]
        return cls(scorer, subsets, scorers, [(x, reason) for x, reason in items if reason])

    @property
    def has_groups(self) -> bool:
        """Whether any subgroup's gain is released."""
        return any(subset.is_group for subset in self.subsets)

    def compute_scores(self, likelihoods: FloatArray, *, is_normalized: bool = False) -> FloatArray:
        """Return a model's score on each subset, in points. See `Scorer` for `likelihoods`.

        A subgroup's sensitivity is at the threshold of the whole set. Other ranking metrics
        compare only its own rows.
        """
        values = is_correct = self.scorer.find_correct_rows(likelihoods).astype(np.float32)
        if self.scorer.metric == "sensitivity" and self.has_groups:
            values = self.scorer.score_rows(likelihoods, is_normalized=is_normalized)
        scores = self.average_rows(is_correct, values)
        for index, scorer in enumerate(self.scorers):
            if scorer.metric in RANKING_METRICS:
                columns = likelihoods[:, self.subsets[index].rows]
                scores[index] = scorer.compute_score(columns, is_normalized=is_normalized)
        return scores

    def compute_row_means(self, likelihoods: FloatArray) -> FloatArray:
        """Return `average_rows` of a model's values, for which all validation rows are ranked."""
        is_correct = self.scorer.find_correct_rows(likelihoods).astype(np.float32)
        return self.average_rows(is_correct, self.scorer.score_rows(likelihoods))

    def average_rows(self, class_values: FloatArray, group_values: FloatArray) -> FloatArray:
        """Return each subset's weighted mean, in points, of values for all validation rows."""
        means = [
            (group_values if subset.is_group else class_values)[subset.rows] @ scorer.row_weights
            for subset, scorer in zip(self.subsets, self.scorers, strict=True)
        ]
        return np.asarray(100 * np.array(means, float))


def split_by_kind(
    items: Iterable[tuple[Subset, ValueT]],
) -> tuple[dict[int, ValueT], dict[int, ValueT]]:
    """Return the values by class index, and those by subgroup index, in ascending order."""
    results: tuple[dict[int, ValueT], dict[int, ValueT]] = {}, {}
    for subset, value in sorted(items, key=lambda item: item[0].key):
        results[subset.is_group][subset.key] = value
    return results


def _iterate_classes(
    task: PreparedTask, is_distinct: BoolArray
) -> Iterator[tuple[Subset, WithheldReason | None]]:
    for label in range(task.class_count):
        members = np.flatnonzero(task.scorer.labels == label)
        reason = _check_rows(task, members, is_distinct, MIN_CLASS_ROW_COUNT)
        if reason == "repeated_rows":
            members = members[is_distinct[members]]
        yield Subset(False, label, members), reason


def _iterate_groups(
    task: PreparedTask, groups: IntArray, is_distinct: BoolArray
) -> Iterator[tuple[Subset, WithheldReason | None]]:
    scorer = task.scorer
    has_weight = scorer.row_weights > 0
    is_scored = has_weight | (scorer.metric != "sensitivity")
    counts = np.bincount(groups[has_weight], minlength=groups.max() + 1)
    for rank, group in enumerate(np.argsort(-counts, kind="stable").tolist()):
        members = np.flatnonzero(is_scored & (groups == group))
        weighted, unweighted = members[has_weight[members]], members[~has_weight[members]]
        reason = _check_rows(task, weighted, is_distinct, MIN_GROUP_ROW_COUNT)
        is_ranked = scorer.metric in RANKING_METRICS and scorer.metric != "sensitivity"
        if reason == "few_rows" and scorer.positive_class is not None:
            reason = "few_positive_rows"
        elif reason is None and rank >= MAX_REPORTED_GROUP_COUNT:
            reason = "too_many_groups"
        elif reason is None and is_ranked and not np.ptp(scorer.labels[members]):
            reason = "single_class"
        reason = reason or _check_rows(task, unweighted, is_distinct, 0)
        if reason is not None:  # The quote compares this row count with the minimum.
            members = weighted[is_distinct[weighted]] if reason == "repeated_rows" else weighted
        yield Subset(True, group, members), reason


def _check_rows(
    task: PreparedTask, members: IntArray, is_distinct: BoolArray, min_count: int
) -> WithheldReason | None:
    if len(members) < min_count:
        return "few_rows"
    distinct_count = np.count_nonzero(is_distinct[members])
    if distinct_count == len(members):
        return None
    is_withheld = distinct_count < min_count or has_dominant_row(task, members)
    return "repeated_rows" if is_withheld else None
