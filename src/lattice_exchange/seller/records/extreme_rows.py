"""Finds rows so far from the rest of their file that they would dominate pooled training.

A table clips them, so no sketch or pilot shows their effect. The test compares a file only with
itself: the exchange chooses the public transform, and must not control whether `add` fails.
"""

from collections.abc import Iterable

import numpy as np

from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray

# In units of the lower quartile of the rows' distances from their class medians.
MAX_ORDINARY_DISTANCE = 6
_UNIT_QUANTILE = 0.25
# A row's standard scores are capped at this quantile, since a sparse row has a few large ones.
_CAP_QUANTILE = 0.9
# A row's loss grows linearly with its distance. At this mean excess it costs about a point.
_MAX_MEAN_EXCESS = 1 / 30
# A shorter file is only a part of any listed table.
_MIN_TABLE_ROW_COUNT = 1_000
_CLASS_SAMPLE_SIZE = 128
# Smaller classes have no reliable median, so their rows get no distance.
_MIN_CLASS_ROW_COUNT = 8


class FeatureSummary:
    """The first rows of each class, and each feature's deviation, from one pass over a file."""

    def __init__(self, width: int) -> None:
        self._samples: dict[int, FloatArray] = {}
        self._row_count = 0
        self._mean, self._squared_deviations = np.zeros((2, width))

    def add_block(self, features: FloatArray, labels: IntArray) -> None:
        """Include the next rows of the file."""
        for label in np.unique(labels).tolist():
            sample = self._samples.get(label, features[:0])
            indices = np.flatnonzero(labels == label)[: _CLASS_SAMPLE_SIZE - len(sample)]
            self._samples[label] = np.concatenate([sample, features[indices]])
        shift = features.mean(axis=0, dtype=np.float64) - self._mean
        share = len(features) / (self._row_count + len(features))
        self._squared_deviations += len(features) * features.var(axis=0, dtype=np.float64)
        self._squared_deviations += self._row_count * share * shift**2
        self._mean += share * shift
        self._row_count += len(features)

    def measure_distances(self, blocks: Iterable[tuple[FloatArray, IntArray]]) -> FloatArray:
        """Return each row's standardized distance from its class median, over their lower quartile.

        Args:
            blocks: The features and labels that `add_block` received.
        """
        medians = np.full((max(self._samples) + 1, len(self._mean)), np.nan)
        for label, sample in self._samples.items():
            if len(sample) >= _MIN_CLASS_ROW_COUNT:
                medians[label] = np.median(sample.astype(np.float64), axis=0)
        scales = np.where(self._squared_deviations > 0, self._squared_deviations, np.inf) ** -0.5
        rank = int(_CAP_QUANTILE * (len(scales) - 1))
        norms, capped_norms = [], []
        for features, labels in blocks:
            scores = np.nan_to_num(np.abs(features - medians[labels]) * scales, copy=False)
            norms.append(np.linalg.norm(scores, axis=1))
            caps = np.partition(scores, rank, axis=1)[:, [rank]]
            capped_norms.append(np.linalg.norm(np.minimum(scores, caps, out=scores), axis=1))
        distances = np.concatenate(norms)
        unit = np.quantile(distances[distances > 0], _UNIT_QUANTILE) if distances.any() else 1
        return np.asarray(np.concatenate(capped_norms) / unit)


def describe_extreme_rows(distances: FloatArray, is_selected: BoolArray) -> str | None:
    """Name the extreme rows among the selected ones, or return None if they have little effect."""
    excesses = np.where(is_selected, np.maximum(distances - MAX_ORDINARY_DISTANCE, 0), 0)
    if excesses.sum() <= _MAX_MEAN_EXCESS * max(int(is_selected.sum()), _MIN_TABLE_ROW_COUNT):
        return None
    row_numbers = np.flatnonzero(excesses) + 1
    return (
        f"{len(row_numbers)} rows are over {MAX_ORDINARY_DISTANCE} times as far from their class "
        f"as an ordinary row (first data row {row_numbers[0]}, farthest {excesses.argmax() + 1})"
    )
