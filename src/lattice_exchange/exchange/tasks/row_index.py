"""Whether one training set contains the rows of another, up to rounding."""

import math

import numpy as np
from scipy.spatial import KDTree

from lattice_exchange.protocol.arrays import FloatArray

_SAMPLE_ROW_COUNT, _PROJECTION_WIDTH = 128, 4
# Of the median distance between nearest neighbors. Most independent rows have no match this close.
_MATCH_RADIUS_SHARE = 0.5
# In standard deviations of the number of sampled rows that a removal affects.
_MAX_MISSING_DEVIATION = 5


class RowIndex:
    """A nearest-neighbor index of a table's rows, projected on fixed directions.

    Attributes:
        encoded_sample: The first projected rows, as little-endian float32.
    """

    def __init__(self, rows: FloatArray) -> None:
        """Index the distinct `rows`, which must be in pseudorandom order."""
        width = rows.shape[1]
        # The division keeps the projections of finite rows finite in float32.
        directions = np.cos(np.arange(_PROJECTION_WIDTH * width) ** 2).reshape(-1, width) / width
        self._points = np.einsum("rc,dc->rd", rows, directions)
        self._tree = KDTree(self._points)
        sample = self._points[:_SAMPLE_ROW_COUNT]
        neighbor_distances, _ = self._tree.query(sample, k=[2])
        self._match_radius = _MATCH_RADIUS_SHARE * np.median(neighbor_distances)
        self._standard_error = math.sqrt(self._points.var(axis=0).sum() / len(rows))
        self.encoded_sample: bytes = sample.astype("<f4").tobytes()

    def contains_sample(
        self, encoded_sample: bytes, removed_row_count: int, max_mean_distance: float
    ) -> bool:
        """Return whether the index has the rows of another table's `encoded_sample`.

        Args:
            removed_row_count: How many rows of the other table may be missing.
            max_mean_distance: The limit, in standard errors, of the matched rows' mean offset.
                Rounding errors cancel in that mean, and a shift of the table does not.
        """
        sample = np.frombuffer(encoded_sample, "<f4").reshape(-1, _PROJECTION_WIDTH)
        distances, indices = self._tree.query(sample, distance_upper_bound=self._match_radius)
        is_matched = np.isfinite(distances)
        expected_count = len(sample) * removed_row_count / (len(self._points) + removed_row_count)
        max_missing_count = min(
            math.ceil(expected_count + _MAX_MISSING_DEVIATION * math.sqrt(expected_count)),
            removed_row_count,
        )
        if not is_matched.any() or np.count_nonzero(~is_matched) > max_missing_count:
            return False
        mean_offset = (self._points[indices[is_matched]] - sample[is_matched]).mean(axis=0)
        return bool(np.linalg.norm(mean_offset) <= max_mean_distance * self._standard_error)
