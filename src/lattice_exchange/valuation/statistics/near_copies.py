"""Counts of the rows that lie much closer to each other than independent ones do."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

# In units of the reference set's within-class variance, of which independent rows differ by 2.
_MAX_MEAN_SQUARED_DIFFERENCE = 0.2
# A point with too few copies in a sample of this size has under 1% of its class or subgroup.
SAMPLE_SIZE = 512
_BLOCK_ROW_COUNT = 4_096


def count_sampled_copies(rows: FloatArray, reference_variance: float) -> IntArray:
    """Return each row's near copies among up to `SAMPLE_SIZE` of `rows`, including itself."""
    rows = rows - rows.mean(axis=0)
    # The seed depends on the rows, so that copies cannot be placed at unsampled indices.
    rng = np.random.default_rng(np.frombuffer(rows[0].tobytes(), dtype=np.uint32))
    sample = rng.choice(rows, min(len(rows), SAMPLE_SIZE), replace=False)
    max_squared_distance = _MAX_MEAN_SQUARED_DIFFERENCE * reference_variance * rows.shape[1]
    margins = (np.vecdot(sample, sample) - max_squared_distance) / 2
    counts = [
        np.count_nonzero(block @ sample.T - margins > np.vecdot(block, block)[:, None] / 2, axis=1)
        for block in np.split(rows, range(_BLOCK_ROW_COUNT, len(rows), _BLOCK_ROW_COUNT))
    ]
    return np.concatenate(counts)


def measure_copy_share(rows: FloatArray, reference_variance: float) -> float:
    """Return the largest share of `rows` that are near copies of one further row of them."""
    if not len(sample := rows[:: len(rows) // SAMPLE_SIZE + 1]):
        return 0.0
    return max(int(count_sampled_copies(sample, reference_variance).max()) - 1, 0) / len(sample)
