"""Sellers that hold a class which the buyer and a shortlist nearly lack.

Such a seller can have a poor score alone, for example if it has no other class, and still add more
to a mix than any leader.
"""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.valuation.tasks.task import PreparedTask

# A holder has this many times the rows of the class that the buyer and the shortlist have together.
_MIN_ROW_RATIO = 10.0


def compute_row_ratios(task: PreparedTask, class_row_counts: FloatArray) -> FloatArray:
    """Divide each seller's rows of each class by the buyer's. It is 0 without validation rows.

    Args:
        class_row_counts: Shape (seller_count, the schema's class count).
    """
    is_scored = np.bincount(task.scorer.labels, minlength=task.class_count) > 0
    counts = task.merge_classes(class_row_counts.T).T
    return np.asarray(counts * is_scored / (task.train_class_counts + 1), np.float32)


def select_class_holders(row_ratios: FloatArray, shortlist_ratios: FloatArray) -> list[int]:
    """Return, for each class that is scarce in the shortlist, the first seller that holds it.

    Args:
        row_ratios: The `compute_row_ratios` of the candidates, best first.
        shortlist_ratios: The same for the shortlist.
    """
    totals, indices = 1 + shortlist_ratios.sum(axis=0), []
    for label, ratios in enumerate(row_ratios.T):
        if len(holders := np.flatnonzero(ratios > _MIN_ROW_RATIO * totals[label])):
            indices.append(int(holders[0]))
            totals += row_ratios[holders[0]]
    return indices
