"""The published rho of a sketch, by the seller's size."""

# A sketch uses one of these values. Those below 0.03 serve repeated enrollments, low ceilings and
# privacy units of several records.
SKETCH_RHO_VALUES = (0.25, 0.125, 0.06, 0.03, 0.015, 0.008, 0.004, 0.002)

# The cost of the noisy row count of an ingestion batch: a standard deviation of 71 units.
ROW_COUNT_RHO = 1e-4

_RHO_BY_ROW_LIMIT = ((50_000, 0.25), (200_000, 0.125), (800_000, 0.06))
_LARGE_SELLER_RHO = 0.03

# An enrollment leaves about half of the sketch budget, so that records can still be erased.
_MAX_SHARE_OF_REMAINING = 0.55


def get_published_rho(noisy_row_count: int) -> float:
    """Return the rho of a first sketch. The exact row count would leak through the result."""
    rhos = (rho for row_limit, rho in _RHO_BY_ROW_LIMIT if noisy_row_count < row_limit)
    return next(rhos, _LARGE_SELLER_RHO)


def select_sketch_rho(
    noisy_row_count: int, remaining_rho: float, records_per_unit: int = 1
) -> float | None:
    """Return the per-record rho of the next sketch, or None if `remaining_rho` is too small.

    A privacy unit with `records_per_unit` records bears `records_per_unit ** 2` times the result.
    """
    affordable_rho = remaining_rho / records_per_unit**2
    if affordable_rho < SKETCH_RHO_VALUES[-1]:
        return None
    limit = min(get_published_rho(noisy_row_count), _MAX_SHARE_OF_REMAINING * affordable_rho)
    return next((rho for rho in SKETCH_RHO_VALUES if rho <= limit), SKETCH_RHO_VALUES[-1])
