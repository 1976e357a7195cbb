"""Differentially private counts of the erased rows of each class of a segment.

Each update compares a class's uncounted erased rows with a threshold, by the sparse vector
technique. Past it, their noisy number is added to the class's public count. A row takes part in one
sequence of comparisons and in one count, so any number of updates costs `ERASURE_RHO_SHARE` of the
sketch's rho. docs/internals/audit-protocol.md has the derivation.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.parameters import compute_count_variance
from lattice_exchange.audit.segment import SegmentVersion
from lattice_exchange.audit.table import draw_count_noise
from lattice_exchange.audit.types import NoiseSampler

_THRESHOLD_PERCENTAGE = 5
# In count margins. An update that erases nothing passes the least threshold with probability 1e-4.
_MIN_THRESHOLD_MARGIN_COUNT = 3
_MAX_THRESHOLD_NOISE_MARGIN_COUNT = 3
# The threshold's noise has the scale of a count's deviation. With this factor for a comparison's
# noise, all comparisons together cost as much as one count.
_COMPARISON_SCALE_FACTOR = 2


def compute_erasure_limits(header: ManifestHeader, erased_counts: Sequence[int]) -> list[int]:
    """Return the most masked rows of each class in a version with public `erased_counts`."""
    max_noise = _MAX_THRESHOLD_NOISE_MARGIN_COUNT * header.count_margin
    return [
        min(size, count + _compute_threshold(header, index) + max_noise)
        for index, (size, count) in enumerate(zip(header.class_sizes, erased_counts, strict=True))
    ]


@dataclass(frozen=True)
class ErasureCounter:
    """Draws the noise for the segment with `header`.

    Attributes:
        sample_geometric: Maps a scale to an x >= 0 with probability proportional to exp(-x/scale).
    """

    header: ManifestHeader
    sample_noise: NoiseSampler
    sample_geometric: Callable[[float], int]

    def draw_threshold_noise(self) -> int:
        """Return the secret noise of a class's threshold, which lasts until its next count."""
        max_noise = _MAX_THRESHOLD_NOISE_MARGIN_COUNT * self.header.count_margin
        return self.sample_geometric(self._count_deviation) % (max_noise + 1)

    def count_rows(self, class_index: int, row_count: int, threshold_noise: int) -> int | None:
        """Return a noisy count of the uncounted `row_count`, or None below the threshold.

        It is an upper bound, except for a class that is too small to reach the usual threshold.
        Such a class's limit is its whole size, so it has a lower threshold and needs no margin.
        """
        margin, usual_threshold = (
            self.header.count_margin,
            _compute_threshold(self.header, class_index),
        )
        # Half a margin is three deviations. A whole class has about a margin more than is tested.
        threshold = min(usual_threshold, self.header.tested_counts[class_index] + margin // 2)
        noise = self.sample_geometric(_COMPARISON_SCALE_FACTOR * self._count_deviation)
        if row_count + noise < threshold + threshold_noise:
            return None
        noisy_count = row_count + draw_count_noise(self.sample_noise, self.header.rho)
        if threshold == usual_threshold:
            return noisy_count + margin
        # Noise alone passes the lower threshold often, which must cost the class no weight.
        return noisy_count if noisy_count > margin // 2 else 0

    @property
    def _count_deviation(self) -> float:
        return math.sqrt(compute_count_variance(self.header.rho))


def bound_remaining_rows(version: SegmentVersion) -> int:
    """Return the credited rows of `version`, less those that its updates may not have counted.

    The count margin of each class covers its threshold's noise.
    """
    if not version.mask_commitments:
        return version.credited_row_count
    counts = [
        count + _compute_threshold(version.header, index)
        for index, count in enumerate(version.erased_counts)
    ]
    return replace(version, erased_counts=tuple(counts)).credited_row_count


def _compute_threshold(header: ManifestHeader, class_index: int) -> int:
    return max(
        _MIN_THRESHOLD_MARGIN_COUNT * header.count_margin,
        header.tested_counts[class_index] * _THRESHOLD_PERCENTAGE // 100,
    )
