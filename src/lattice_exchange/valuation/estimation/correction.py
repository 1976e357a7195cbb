"""A change to the calibrated prediction, for a condition in which its interval misses."""

from typing import NamedTuple


class Correction(NamedTuple):
    """Both fields are in units of a score in [0, 1], and are zero for an ordinary mix.

    Attributes:
        shift: Added to the predicted score.
        half_width: Added in quadrature to that of the 90% interval.
    """

    shift: float = 0.0
    half_width: float = 0.0
