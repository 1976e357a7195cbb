"""How far a feature that barely varies in the buyer's rows degrades pooled training.

Standardized by the buyer's deviation, it dominates the sellers' rows. No surrogate imitates the
optimizer's failure on such rows, so it is a source of error.
"""

import math

import numpy as np

from lattice_exchange.protocol.arrays import FloatArray

_MAX_ROW_COUNT, _ROW_QUANTILE = 1_000, 0.75


def measure_scale_imbalance(reference_rows: FloatArray) -> float:
    """Return the rows' upper quartile norm, relative to a row of the median feature's magnitude.

    It is about 1 or less for a common factor of all features, and for rare large values.

    Args:
        reference_rows: The reference set's features, standardized by the buyer's rows.
    """
    rows = reference_rows[:: -(-len(reference_rows) // _MAX_ROW_COUNT)].astype(np.float64)
    magnitudes = np.sqrt(np.mean(rows**2, axis=0))
    if not magnitudes.any():
        return 1.0
    norm = np.quantile(np.linalg.norm(rows, axis=1), _ROW_QUANTILE)
    return float(norm / (np.median(magnitudes[magnitudes > 0]) * math.sqrt(len(magnitudes))))
