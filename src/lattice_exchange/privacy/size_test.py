"""A sparse vector test of whether the open batch has enough records for a segment.

Every `commit` repeats the test until it first passes, and the whole run is paid for once. One unit
raises each of its queries by between 0 and k records. With Laplace scale b on the threshold and on
each query, such a run has epsilon 2k / b, and a pure epsilon costs rho epsilon^2 / 2.
"""

from lattice_exchange.privacy.noise import sample_discrete_laplace
from lattice_exchange.privacy.sketch_budget import SIZE_TEST_SCALE

_MARGIN_SCALE_COUNT = 4


def draw_size_test_noise(records_per_unit: int) -> int:
    """Return the noise of a threshold or of one query."""
    return sample_discrete_laplace(SIZE_TEST_SCALE * records_per_unit)


def compute_size_margin(records_per_unit: int) -> int:
    """Return the number of records by which the test rarely errs."""
    return _MARGIN_SCALE_COUNT * SIZE_TEST_SCALE * records_per_unit
