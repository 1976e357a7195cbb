"""The rows of each class in the pooled training set."""

from dataclasses import dataclass

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.market.mix import Mix
from lattice_exchange.valuation.tasks.task import PreparedTask


@dataclass(frozen=True)
class ClassCounts:
    """The rows of each of the task's classes.

    Attributes:
        sellers: Shape (seller_count, class_count).
        loss_weights: The weight of one row under the task's `class_weight`.
    """

    sellers: FloatArray
    buyer: FloatArray
    pooled: FloatArray
    loss_weights: FloatArray


def count_classes(task: PreparedTask, mix: Mix) -> ClassCounts:
    """Count the rows of `mix` and of the buyer."""
    sellers = task.merge_classes(mix.class_row_counts.T).T
    buyer = task.train_class_counts
    pooled, weights = sellers.sum(axis=0) + buyer, np.ones(task.class_count, np.float32)
    if task.model.class_weight == "balanced":
        weights[pooled > 0] = pooled[pooled > 0].mean() / pooled[pooled > 0]
    return ClassCounts(sellers, buyer, pooled, weights)
