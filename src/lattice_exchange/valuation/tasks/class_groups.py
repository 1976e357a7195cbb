"""Tasks whose labels group the schema's classes. Sketches and pilots keep the schema's classes."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.types import TaskData


def get_class_groups(context: MarketContext, task: TaskData) -> IntArray:
    """Return the task's class for each of the schema's."""
    return np.arange(context.class_count) if task.class_groups is None else task.class_groups


def merge_classes(class_groups: IntArray, values: FloatArray) -> FloatArray:
    """Sum the leading axis of `values` over the classes of each group."""
    group_count = int(class_groups.max()) + 1
    if group_count == len(class_groups):
        return values[np.argsort(class_groups)]
    return np.stack([values[class_groups == group].sum(axis=0) for group in range(group_count)])


def infer_schema_classes(
    context: MarketContext, class_groups: IntArray | None, inputs: FloatArray, labels: IntArray
) -> IntArray:
    """Return for each row the class of its group that has the nearest mean in the reference set."""
    if class_groups is None:
        return labels
    members = np.eye(context.class_count, dtype=np.float32)[context.reference_labels].T
    counts = members.sum(axis=1, keepdims=True)
    # One pseudo-row at the origin gives a mean to a class that the reference set lacks.
    means = members @ context.project_features(context.reference_features) / (counts + 1)
    distances = np.vecdot(means, means) - 2 * inputs @ means.T
    return np.asarray(np.where(labels[:, None] == class_groups, distances, np.inf).argmin(axis=1))
