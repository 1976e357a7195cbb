"""What the fits share: their loss, and the rounding of their results."""

from collections.abc import Iterable

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray

# Below this error, in points, the loss is quadratic.
_QUADRATIC_ERROR = 0.5


def compute_absolute_loss(errors: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the smoothed magnitudes of the score `errors` in points, and their derivatives."""
    losses = np.hypot(100 * errors, _QUADRATIC_ERROR)
    return losses, 100**2 * errors / losses


def name_coefficients(names: Iterable[str], values: Iterable[float]) -> dict[str, float]:
    """Pair `names` with `values`, rounded to four significant digits."""
    return {name: float(f"{value:.4g}") for name, value in zip(names, values, strict=True)}
