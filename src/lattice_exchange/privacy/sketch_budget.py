"""The published rho of a sketch, by the seller's size."""

# A sketch uses one of these values. Those below 0.03 serve repeated enrollments, low ceilings and
# privacy units of several records.
SKETCH_RHO_VALUES = (0.25, 0.125, 0.06, 0.03, 0.015, 0.008, 0.004, 0.002)
MIN_SKETCH_RHO = SKETCH_RHO_VALUES[-1]

# Each enrollment takes up to 3e-8 of the reserved part of delta.
MAX_ENROLLMENTS_PER_BATCH = 16

# The noise and the cost of the row count of an ingestion batch: a standard deviation of 71 units.
ROW_COUNT_VARIANCE = 5_000
ROW_COUNT_RHO = 1 / (2 * ROW_COUNT_VARIANCE)

_RHO_BY_ROW_LIMIT = ((50_000, 0.25), (200_000, 0.125), (800_000, 0.06))
_LARGE_SELLER_RHO = 0.03

# An enrollment leaves about half of the sketch budget, so that records can still be erased.
_MAX_SHARE_OF_REMAINING = 0.55


def get_published_rho(noisy_row_count: int) -> float:
    """Return the rho of a first sketch. The exact row count would leak through the result."""
    rhos = (rho for row_limit, rho in _RHO_BY_ROW_LIMIT if noisy_row_count < row_limit)
    return next(rhos, _LARGE_SELLER_RHO)


def select_sketch_rho(noisy_row_count: int, affordable_rho: float) -> float:
    """Return the rho of the next sketch, given the per-record rho that is left for sketches."""
    if affordable_rho < MIN_SKETCH_RHO:
        raise ValueError(f"affordable_rho must be at least {MIN_SKETCH_RHO}, got {affordable_rho}")
    limit = min(get_published_rho(noisy_row_count), _MAX_SHARE_OF_REMAINING * affordable_rho)
    return next((rho for rho in SKETCH_RHO_VALUES if rho <= limit), MIN_SKETCH_RHO)
