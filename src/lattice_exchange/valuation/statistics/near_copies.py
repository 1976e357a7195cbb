"""Counts of the rows that lie much closer to each other than independent ones do."""

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray, IntArray

# In units of the reference set's within-class variance, of which independent rows differ by 2.
_MAX_MEAN_SQUARED_DIFFERENCE = 0.2
# A point with too few copies in a sample of this size has under 1% of its class or subgroup.
SAMPLE_SIZE = 512
_BLOCK_ROW_COUNT = 4_096
# A dense region of another site lies within this multiple of a near copy's squared distance.
_NEIGHBOR_DISTANCE_FACTOR = 3.0


def count_sampled_copies(rows: FloatArray, reference_variance: float) -> IntArray:
    """Return each row's near copies among up to `SAMPLE_SIZE` of `rows`, including itself."""
    rows = rows - rows.mean(axis=0)
    # The seed depends on the rows, so that copies cannot be placed at unsampled indices.
    rng = np.random.default_rng(np.frombuffer(rows[0].tobytes(), dtype=np.uint32))
    sample = rng.choice(rows, min(len(rows), SAMPLE_SIZE), replace=False)
    return _count_neighbors(rows, sample, reference_variance)


def _count_neighbors(rows: FloatArray, sample: FloatArray, variance: float) -> IntArray:
    max_squared_distance = _MAX_MEAN_SQUARED_DIFFERENCE * variance * rows.shape[1]
    margins = (np.vecdot(sample, sample) - max_squared_distance) / 2
    counts = [
        np.count_nonzero(block @ sample.T - margins > np.vecdot(block, block)[:, None] / 2, axis=1)
        for block in np.split(rows, range(_BLOCK_ROW_COUNT, len(rows), _BLOCK_ROW_COUNT))
    ]
    return np.concatenate(counts)


def measure_copy_shares(
    rows: FloatArray, sample: FloatArray, reference_variance: float
) -> FloatArray:
    """Return the share of near copies that a `sample` of reference rows explains, for each row.

    It is at most that of the densest reference row, and the share of reference rows near the row.
    """
    max_count = count_sampled_copies(sample, reference_variance).max() - 1 if len(sample) else 0
    if max_count <= 0:
        return np.zeros(len(rows))
    center, variance = sample.mean(axis=0), _NEIGHBOR_DISTANCE_FACTOR * reference_variance
    counts = _count_neighbors(rows - center, sample - center, variance)
    return np.asarray(np.minimum(counts, max_count) / len(sample))
