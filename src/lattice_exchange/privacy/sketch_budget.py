"""The published rho of a sketch, by its segment's size."""

# A sketch uses one of these values. Those below 0.03 serve low ceilings and privacy units of
# several records.
SKETCH_RHO_VALUES = (0.25, 0.125, 0.06, 0.03, 0.015, 0.008, 0.004, 0.002)

# One sketch takes at most this part of the sketch budget. The rest pays for its verdict, its
# erased counts, repeated counts of a buffered class and abandoned manifests.
MAX_SKETCH_SHARE = 0.8

# What a manifest, and its answer with the erased counts, take from the reserved part of delta.
COUNT_DELTA = 2e-9
ANSWER_DELTA = 2.8e-8

# The noise and the cost of the row count of an ingestion batch: a standard deviation of 71 units.
ROW_COUNT_VARIANCE = 5_000
ROW_COUNT_RHO = 1 / (2 * ROW_COUNT_VARIANCE)
# The same for the histogram of its patients' record counts: a deviation of 25 patients.
UNIT_SIZE_VARIANCE = 625
UNIT_SIZE_RHO = 1 / (2 * UNIT_SIZE_VARIANCE)
# The same for `size_test`: its Laplace scale for each record of a unit.
SIZE_TEST_SCALE = 40
SIZE_TEST_RHO = (2 / SIZE_TEST_SCALE) ** 2 / 2

_RHO_BY_ROW_LIMIT = ((50_000, 0.25), (200_000, 0.125), (800_000, 0.06))
_LARGE_SELLER_RHO = 0.03


def get_published_rho(noisy_row_count: int) -> float:
    """Return the largest rho of a sketch. The exact row count would leak through the result."""
    rhos = (rho for row_limit, rho in _RHO_BY_ROW_LIMIT if noisy_row_count < row_limit)
    return next(rhos, _LARGE_SELLER_RHO)
