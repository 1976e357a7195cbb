"""Finds rows so much larger than ordinary ones that they would dominate pooled training.

A table clips them, so no sketch or pilot shows their effect. A row is extreme if it is large both
for the node's own records and for the reference set.

The exchange chooses the public transform, and must not be able to tune a threshold to one record.
So no row is projected. The transform contributes two norms, which are rounded to a fixed grid and
can only raise the node's own units.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from lattice_exchange.datasets.table import build_file_error
from lattice_exchange.datasets.transform import WITHIN_CLASS_RMS_NORM, PublicTransform
from lattice_exchange.protocol.arrays import BoolArray, FloatArray, IntArray
from lattice_exchange.seller.state.documents import Export

# In the units of `FeatureSummary.measure_distances`.
MAX_ORDINARY_DISTANCE = 6
_DISTANCE_QUANTILE = 0.25
# With fewer ordinary rows, the sketch is saturated, which widens the interval.
_MAGNITUDE_QUANTILE = 0.01
# A row's absolute values are capped at this quantile, since a sparse row has a few large ones.
_CAP_QUANTILE = 0.9
_GRID_STEPS_PER_OCTAVE = 2
# A row's loss grows linearly with its distance. At this mean excess it costs about a point.
_MAX_MEAN_EXCESS = 1 / 30
# A shorter file is only a part of any listed table.
_MIN_TABLE_ROW_COUNT = 1_000
_CLASS_SAMPLE_SIZE = 128
# Smaller classes have no reliable median, so their rows get no distance from it.
_MIN_CLASS_ROW_COUNT = 8


class RowSizes(NamedTuple):
    """Each row's relative distance, and its distance from zero in the features' units."""

    distances: FloatArray
    magnitudes: FloatArray


class FeatureSummary:
    """A uniform sample of each class, from one pass over a file."""

    def __init__(self) -> None:
        self._samples: dict[int, tuple[FloatArray, FloatArray]] = {}
        self._rng = np.random.default_rng(0)

    def add_block(self, features: FloatArray, labels: IntArray) -> None:
        """Include the next rows of the file. Each class keeps those with the lowest random keys."""
        block_keys = self._rng.random(len(labels))
        for label in np.unique(labels).tolist():
            keys, sample = self._samples.get(label, (block_keys[:0], features[:0]))
            max_key = keys[-1] if len(keys) == _CLASS_SAMPLE_SIZE else 1
            is_candidate = (labels == label) & (block_keys < max_key)
            keys = np.concatenate([keys, block_keys[is_candidate]])
            sample = np.concatenate([sample, features[is_candidate]])
            indices = np.argsort(keys)[:_CLASS_SAMPLE_SIZE]
            self._samples[label] = keys[indices], sample[indices]

    def measure_distances(
        self,
        blocks: Iterable[tuple[FloatArray, IntArray]],
        transform: PublicTransform,
        earlier_scalings: FloatArray,
    ) -> RowSizes:
        """Measure the larger of each row's relative distances from its class median and from zero.

        Each is divided by a low quantile of the node's rows, or by the reference set's value if
        that is larger. The distance from zero detects rows on another scale that are so many that
        they determine the median.

        Args:
            blocks: The features and labels that `add_block` received.
            transform: Supplies the mean and deviation of each feature of the reference set.
            earlier_scalings: The `token_scalings` of the node's earlier files. May be empty.
        """
        medians = np.full((max(self._samples) + 1, transform.input_width), np.nan)
        for label, (_, sample) in self._samples.items():
            if len(sample) >= _MIN_CLASS_ROW_COUNT:
                medians[label] = np.median(sample.astype(np.float64), axis=0)
        columns = []
        for features, labels in blocks:
            offsets = np.nan_to_num(features - medians[labels], copy=False)
            capped_norms = map(_compute_capped_norms, (offsets, features))
            columns.append((np.linalg.norm(offsets, axis=1), *capped_norms, labels))
        norms, distances, magnitudes, labels = map(np.concatenate, zip(*columns, strict=True))
        reference_distance, reference_magnitude = _compute_reference_norms(transform)
        unit = np.quantile(norms[norms > 0], _DISTANCE_QUANTILE) if norms.any() else 1
        units = _compute_magnitude_units(magnitudes, labels, earlier_scalings)
        relative_distances = np.maximum(
            distances / max(unit, reference_distance),
            magnitudes / np.maximum(units, reference_magnitude),
        )
        return RowSizes(relative_distances, magnitudes)


def record_export_scale(export: Export, sizes: RowSizes, members: BoolArray | IntArray) -> None:
    """Set `magnitude` and `mean_excess` of `export`, whose rows `members` selects."""
    magnitudes = sizes.magnitudes[members]
    has_enough_rows = len(magnitudes) >= _MIN_CLASS_ROW_COUNT
    export.magnitude = _round_to_grid(float(magnitudes.mean())) if has_enough_rows else 0.0
    excesses = np.maximum(sizes.distances[members] - MAX_ORDINARY_DISTANCE, 0)
    export.mean_excess = _round_to_grid(float(excesses.mean()))


def find_extreme_exports(
    exports: Sequence[Export], magnitude: float, transform: PublicTransform, table_row_count: int
) -> list[Export]:
    """Return the stored exports that are extreme for the reference set and a new file.

    Each was accepted because it was homogeneous. The new file has `magnitude`.
    """
    if not magnitude:
        return []
    unit = max(magnitude, _compute_reference_norms(transform)[1])
    extreme = [x for x in exports if x.record_count and x.magnitude > MAX_ORDINARY_DISTANCE * unit]
    excess = sum(x.record_count * (x.magnitude / unit - MAX_ORDINARY_DISTANCE) for x in extreme)
    return extreme if excess > _compute_max_excess(table_row_count) else []


def _round_to_grid(value: float) -> float:
    if not 0 < value < math.inf:
        return value
    return math.exp2(round(_GRID_STEPS_PER_OCTAVE * math.log2(value)) / _GRID_STEPS_PER_OCTAVE)


def _compute_max_excess(row_count: int) -> float:
    return _MAX_MEAN_EXCESS * max(row_count, _MIN_TABLE_ROW_COUNT)


def _compute_scaling_magnitude(scalings: FloatArray) -> float:
    """Return the smallest distance from zero of an ordinary row under the token `scalings`."""
    return float(_compute_capped_norms(np.hypot(scalings[:, 0], scalings[:, 1])).min())


def _compute_capped_norms(rows: FloatArray) -> FloatArray:
    values = np.abs(rows, dtype=np.float64)
    rank = int(_CAP_QUANTILE * (values.shape[1] - 1))
    caps = np.partition(values, rank, axis=1)[:, [rank]]
    return np.asarray(np.linalg.norm(np.minimum(values, caps, out=values), axis=1))


def _compute_reference_norms(transform: PublicTransform) -> tuple[float, float]:
    """Return the reference set's rounded RMS distances from its mean and from zero.

    If most features are constant, they are 0 and infinity, so that neither has an effect.
    """
    deviations = _estimate_reference_deviations(transform)
    norms = _compute_capped_norms(np.stack([deviations, np.hypot(deviations, transform.mean)]))
    if not norms.all():
        return 0.0, np.inf
    distance, magnitude = map(_round_to_grid, norms.tolist())
    return distance, magnitude


def _estimate_reference_deviations(transform: PublicTransform) -> FloatArray:
    """Return each feature's deviation, or 0 if it is constant."""
    if transform.column_scales is not None:
        scales = transform.column_scales.astype(np.float64)
        return np.asarray(1 / np.where(scales > 0, scales, np.inf))
    # Classes are isotropic in table units. Unit rows make the inverse independent of feature units.
    norms = np.linalg.norm(transform.projection.astype(np.float64), axis=1)
    norms[norms == 0] = np.inf
    inverse = np.linalg.pinv(transform.projection / norms[:, None]) / norms
    return np.asarray(np.linalg.norm(inverse, axis=0) * WITHIN_CLASS_RMS_NORM / len(inverse) ** 0.5)


def _compute_magnitude_units(
    magnitudes: FloatArray, labels: IntArray, earlier_scalings: FloatArray
) -> FloatArray:
    """Return a low quantile of each row's class, reduced to the scale of a smaller earlier file."""
    units = np.empty_like(magnitudes)
    for label in np.unique(labels):
        is_member = labels == label
        units[is_member] = np.quantile(magnitudes[is_member], _MAGNITUDE_QUANTILE, method="lower")
    if len(earlier_scalings) and (median := float(np.median(magnitudes))):
        units *= min(_compute_scaling_magnitude(earlier_scalings) / median, 1)
    return units


def require_ordinary_rows(
    distances: FloatArray, is_selected: BoolArray, earlier_exports: Sequence[Export]
) -> None:
    """Raise `invalid_file` if `describe_extreme_rows` finds any."""
    if description := describe_extreme_rows(distances, is_selected, earlier_exports):
        raise build_file_error(
            f"{description}, as from corrupt images or another preprocessing. Quotes cannot "
            "predict training on them: correct or remove them, or pass --clip-extreme-rows "
            "to list them scaled down"
        )


def describe_extreme_rows(
    distances: FloatArray, is_selected: BoolArray, earlier_exports: Sequence[Export] = ()
) -> str | None:
    """Name the extreme rows among the selected ones, or return None if they have little effect.

    Their effect adds to that of `earlier_exports`, so that short files share one allowance.
    """
    excesses = np.where(is_selected, np.maximum(distances - MAX_ORDINARY_DISTANCE, 0), 0)
    excess, row_count = excesses.sum(), int(is_selected.sum())
    earlier_excess = sum(export.record_count * export.mean_excess for export in earlier_exports)
    table_row_count = row_count + sum(export.record_count for export in earlier_exports)
    if not excess or (
        excess <= _compute_max_excess(row_count)
        and excess + earlier_excess <= _compute_max_excess(table_row_count)
    ):
        return None
    row_numbers = np.flatnonzero(excesses) + 1
    return (
        f"{len(row_numbers)} rows are over {MAX_ORDINARY_DISTANCE} times as far from their class, "
        "or from zero, as ordinary rows of this node and of the reference set "
        f"(first data row {row_numbers[0]}, farthest {excesses.argmax() + 1})"
    )
