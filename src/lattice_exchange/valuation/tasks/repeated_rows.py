"""Detection of validation rows that are near copies of several others.

Copies give one point a large weight in a reported gain, which reveals an unsold model's prediction
for it. They also make a small validation set look large.
"""

import numpy as np

from lattice_exchange.protocol.api_quotes import MIN_DOMINANT_ROW_WEIGHT
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.valuation.statistics.near_copies import SAMPLE_SIZE, count_sampled_copies
from lattice_exchange.valuation.tasks.task import PreparedTask

# A few images of one lesion are ordinary.
_MAX_COPY_COUNT = 4
# A buyer's class can be this many times as dense as the reference set's.
_MAX_DENSITY_RATIO = 2.0


def find_repeated_rows(task: PreparedTask) -> BoolArray:
    """Return whether each validation row has many near copies in its class or its subgroup."""
    is_repeated = np.zeros(len(task.validation_inputs), dtype=bool)
    for keys in (task.scorer.labels, task.validation_groups):
        for key in () if keys is None else np.unique(keys):
            indices = np.flatnonzero(keys == key)
            is_repeated[indices] |= _count_copies(task, indices) > _MAX_COPY_COUNT
    return is_repeated


def has_dominant_row(task: PreparedTask, indices: IntArray) -> bool:
    """Return whether one of the validation rows at `indices` has `MIN_DOMINANT_ROW_WEIGHT`.

    The near copies that the reference set has for the row's class and region add no weight.
    """
    classes, sample_size = task.validation_classes[indices], min(len(indices), SAMPLE_SIZE)
    shares = task.reference_copy_shares[indices] * np.bincount(classes)[classes] / len(indices)
    count = float(np.max(_count_copies(task, indices) - _MAX_DENSITY_RATIO * sample_size * shares))
    return min(count, 100 * count / sample_size) >= MIN_DOMINANT_ROW_WEIGHT


def _count_copies(task: PreparedTask, indices: IntArray) -> IntArray:
    return count_sampled_copies(task.validation_inputs[indices, :-1], task.reference_variance)
