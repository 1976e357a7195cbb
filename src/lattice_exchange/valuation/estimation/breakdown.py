"""Gains by class and by subgroup, coarse so that each task reveals few of a model's predictions.

Only the rows in `is_distinct` count: see `repeated_rows`.
"""

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.valuation.estimation.estimator import Estimate
from lattice_exchange.valuation.tasks.task import PreparedTask

MIN_CLASS_ROW_COUNT = 20
MIN_GROUP_ROW_COUNT = 100
MAX_GROUP_COUNT = 8


def compute_class_gains(
    task: PreparedTask, estimate: Estimate, is_distinct: BoolArray
) -> dict[int, float]:
    """Return the recall gain of each large enough class, in whole points."""
    baseline = np.mean([task.scorer.find_correct_rows(p) for p in task.baseline_probabilities], 0)
    changes = estimate.row_accuracies - baseline
    return {
        label: float(round(100 * float(changes[rows][is_distinct[rows]].mean())))
        for label, rows in task.scorer.class_slices.items()
        if np.count_nonzero(is_distinct[rows]) >= MIN_CLASS_ROW_COUNT
    }


def compute_group_gains(
    task: PreparedTask, estimate: Estimate, is_distinct: BoolArray
) -> dict[int, float]:
    """Return the metric's gain in each of the largest groups, in whole points.

    For AUROC, a group's rows are ranked against the other classes' rows of the whole set. For
    sensitivity, only positive rows count, at the whole set's threshold.
    """
    if (row_groups := task.validation_groups) is None:
        return {}
    baseline = np.mean([task.scorer.score_rows(p) for p in task.baseline_probabilities], axis=0)
    changes = estimate.row_values - baseline
    is_distinct = is_distinct & (task.scorer.row_weights > 0)
    groups, counts = np.unique(row_groups[is_distinct], return_counts=True)
    largest = np.argsort(-counts, kind="stable")[:MAX_GROUP_COUNT]
    return {
        int(group): float(
            round(100 * _average_rows(task, changes, is_distinct & (row_groups == group)))
        )
        for group in np.sort(groups[largest[counts[largest] >= MIN_GROUP_ROW_COUNT]])
    }


def _average_rows(task: PreparedTask, values: FloatArray, is_member: BoolArray) -> float:
    if task.scorer.metric == "accuracy":
        return float(values[is_member].mean())
    labels = task.scorer.labels[is_member]
    return float(np.average(values[is_member], weights=1 / np.bincount(labels)[labels]))
