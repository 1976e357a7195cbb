"""The classes and subgroups of a validation set on which a quote may state a gain.

They are large, so that each task reveals few of an unsold model's predictions. Only distinct rows
count: see `repeated_rows`.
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
    def from_rows(
        cls, scorer: Scorer, class_count: int, groups: IntArray | None, is_distinct: BoolArray
    ) -> Self:
        """Divide the rows of `scorer` by their labels, and by their `groups`."""
        items = list(_iterate_classes(scorer, class_count, is_distinct))
        if groups is not None:
            items += _iterate_groups(scorer, groups, is_distinct)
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
    scorer: Scorer, class_count: int, is_distinct: BoolArray
) -> Iterator[tuple[Subset, WithheldReason | None]]:
    for label in range(class_count):
        members = np.flatnonzero(scorer.labels == label)
        subset = Subset(False, label, members[is_distinct[members]])
        yield subset, _check_row_count(len(subset.rows), len(members), MIN_CLASS_ROW_COUNT)


def _iterate_groups(
    scorer: Scorer, groups: IntArray, is_distinct: BoolArray
) -> Iterator[tuple[Subset, WithheldReason | None]]:
    has_weight = scorer.row_weights > 0
    is_scored = has_weight | (scorer.metric != "sensitivity")
    counts = np.bincount(groups[has_weight & is_distinct], minlength=groups.max() + 1)
    for rank, group in enumerate(np.argsort(-counts, kind="stable").tolist()):
        members = np.flatnonzero(is_scored & (groups == group))
        subset = Subset(True, group, members[is_distinct[members]])
        reason = _check_row_count(
            int(counts[group]), int(has_weight[members].sum()), MIN_GROUP_ROW_COUNT
        )
        is_ranked = scorer.metric in RANKING_METRICS and scorer.metric != "sensitivity"
        if reason == "few_rows" and scorer.positive_class is not None:
            reason = "few_positive_rows"
        elif reason is None and rank >= MAX_REPORTED_GROUP_COUNT:
            reason = "too_many_groups"
        elif reason is None and is_ranked and not np.ptp(scorer.labels[subset.rows]):
            reason = "single_class"
        if reason is not None:  # The quote compares this row count with the minimum.
            subset = subset._replace(rows=subset.rows[has_weight[subset.rows]])
        yield subset, reason


def _check_row_count(
    distinct_count: int, member_count: int, min_count: int
) -> WithheldReason | None:
    if distinct_count >= min_count:
        return None
    return "few_rows" if member_count < min_count else "repeated_rows"
