"""The histogram that compares a table's labels with a model's predictions.

A row falls in one cell. Its bin is the margin between the model's two largest logits, and its
outcome is whether its label is the model's first choice, its second choice, or another class.
"""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

MARGIN_EDGES = (0.25, 0.5, 1.0, 1.5, 2.0, 3.0, 4.5, 6.5, 9.0, 13.0)
OUTCOME_COUNT = 3
LABEL_COUNT_SHAPE = (len(MARGIN_EDGES) + 1, OUTCOME_COUNT)


def count_label_outcomes(
    logits: FloatArray, labels: IntArray, row_weights: FloatArray | None = None
) -> FloatArray:
    """Return the histogram of `logits`, which have shape (row_count, class_count).

    Each row adds its weight to exactly one cell, even if its logits are not finite.
    """
    label_logits = logits[np.arange(len(labels)), labels]
    outcomes = np.minimum((logits > label_logits[:, None]).sum(axis=1), OUTCOME_COUNT - 1)
    # Unlike a sort or a search, these take the same time for any logits.
    largest, second = np.full((2, len(logits)), -np.inf, logits.dtype)
    for class_logits in logits.T:
        second = np.maximum(second, np.minimum(largest, class_logits))
        largest = np.maximum(largest, class_logits)
    bins = ((largest - second)[:, None] >= MARGIN_EDGES).sum(axis=1)
    counts = np.bincount(bins * OUTCOME_COUNT + outcomes, row_weights, np.prod(LABEL_COUNT_SHAPE))
    return counts.reshape(LABEL_COUNT_SHAPE).astype(np.float64)
