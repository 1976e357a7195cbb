"""Detection of validation rows that are near copies of several others.

Copies give one point a large weight in a reported gain, which reveals an unsold model's prediction
for it. They also make a small validation set look large.
"""

import numpy as np

from lattice_exchange.protocol.api_quotes import MIN_DOMINANT_ROW_WEIGHT
from lattice_exchange.protocol.arrays import BoolArray, IntArray
from lattice_exchange.valuation.tasks.task import PreparedTask

# In units of the reference set's within-class variance, of which independent rows differ by 2.
_MAX_MEAN_SQUARED_DIFFERENCE = 0.2
# A few images of one lesion are ordinary.
_MAX_COPY_COUNT = 4
# A point with too few copies in a sample of this size has under 1% of its class or subgroup.
_SAMPLE_SIZE = 512
_BLOCK_ROW_COUNT = 4_096


def find_repeated_rows(task: PreparedTask) -> BoolArray:
    """Return whether each validation row has many near copies in its class or its subgroup."""
    is_repeated = np.zeros(len(task.validation_inputs), dtype=bool)
    for keys in (task.scorer.labels, task.validation_groups):
        for key in () if keys is None else np.unique(keys):
            indices = np.flatnonzero(keys == key)
            is_repeated[indices] |= _count_sampled_copies(task, indices) > _MAX_COPY_COUNT
    return is_repeated


def has_dominant_row(task: PreparedTask, indices: IntArray) -> bool:
    """Return whether one of the validation rows at `indices` has `MIN_DOMINANT_ROW_WEIGHT`."""
    count = int(_count_sampled_copies(task, indices).max())
    return min(count, 100 * count / min(len(indices), _SAMPLE_SIZE)) >= MIN_DOMINANT_ROW_WEIGHT


def _count_sampled_copies(task: PreparedTask, indices: IntArray) -> IntArray:
    """Return each row's near copies in a sample of the rows at `indices`, including itself."""
    rows = task.validation_inputs[indices, :-1]
    max_mean_squared_difference = _MAX_MEAN_SQUARED_DIFFERENCE * task.reference_variance
    rows = rows - rows.mean(axis=0)
    # The seed depends on the rows, so that copies cannot be placed at unsampled indices.
    rng = np.random.default_rng(np.frombuffer(rows[0].tobytes(), dtype=np.uint32))
    sample = rng.choice(rows, min(len(rows), _SAMPLE_SIZE), replace=False)
    margins = (np.vecdot(sample, sample) - max_mean_squared_difference * rows.shape[1]) / 2
    counts = [
        np.count_nonzero(block @ sample.T - margins > np.vecdot(block, block)[:, None] / 2, axis=1)
        for block in np.split(rows, range(_BLOCK_ROW_COUNT, len(rows), _BLOCK_ROW_COUNT))
    ]
    return np.concatenate(counts)
