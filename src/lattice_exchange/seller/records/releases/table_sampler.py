"""Secret samples of the units that have paid for a release, padded to a public number of rows."""

import math
from collections.abc import Sequence

import numpy as np

from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.privacy.sampling import RandomBytes, sample_poisson_indices
from lattice_exchange.privacy.sketch_budget import ROW_COUNT_VARIANCE
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.seller.records.keys import find_first_indices
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.unit_sampler import (
    MAX_ROWS_PER_UNIT,
    UnitSample,
    UnitSampler,
    select_rows_per_unit,
)
from lattice_exchange.seller.state.documents import CountRelease, MixtureRelease, TrainingSession

# The noisy number of units plus this many of its deviations is above the true number.
_PADDING_DEVIATION_COUNT = 6

_Release = TrainingSession | MixtureRelease


class TableSampler:
    """Gives every unit equally many rows, and adds padding units of weight 0.

    Args:
        max_row_count: Limits the rows of all units together, but each unit has at least one.
        later_batch_ids: See `TrainingSession`, also for `stop_index`.
    """

    def __init__(
        self,
        release: _Release,
        store: RecordStore,
        input_map: InputMap,
        max_row_count: float,
        later_batch_ids: Sequence[int] = (),
        stop_index: int | None = None,
    ) -> None:
        residual_width = store.schema.transform.residual_width if input_map.residual_scale else 0
        self._input_map = input_map
        self._rows = store.map_rows()
        self._residuals = store.map_full_width_rows()[:, :residual_width]
        self._labels = store.select_labels(
            (*release.batch_ids, *later_batch_ids), release.batch_ids, stop_index
        )
        self._row_weights = _build_row_weights(release, store)
        row_indices = np.flatnonzero(self._labels != NO_LABEL).astype(np.int32)
        sizes = (store.state.get_batch(key).noisy_size for key in release.batch_ids)
        draw_count = sum(size.draw_count if size else 1 for size in sizes)
        margin = _PADDING_DEVIATION_COUNT * math.sqrt(ROW_COUNT_VARIANCE * draw_count)
        self.padded_unit_count = math.ceil(margin) + _bound_unit_count(
            release, store, later_batch_ids
        )
        self.rows_per_unit = min(
            _estimate_rows_per_unit(release, store),
            max(1, int(max_row_count / self.padded_unit_count)),
        )
        patients, labels = store.map_metadata()["patient"][row_indices], self._labels[row_indices]
        self._sampler = UnitSampler(row_indices, patients, labels, self.rows_per_unit)

    def sample_units(self, sampling_rate: float, random_bytes: RandomBytes) -> UnitSample:
        """Include each unit, and each padding unit, with `sampling_rate`."""
        sample = self._sampler.sample_units(sampling_rate, random_bytes)
        padding_count = max(0, self.padded_unit_count - self._sampler.unit_count)
        padding = sample_poisson_indices(padding_count, sampling_rate, random_bytes)
        padding = padding[:, None] * self.rows_per_unit + np.arange(self.rows_per_unit)
        return UnitSample(
            np.concatenate([sample.row_indices, padding % len(self._rows)]),
            np.pad(sample.record_counts, ((0, len(padding)), (0, 0))),
        )

    def read_rows(self, sample: UnitSample, units: slice) -> TrainingRows:
        """Return the rows of these `units` of `sample`. A padding row takes as long as any."""
        indices, record_counts = sample.row_indices[units].ravel(), sample.record_counts[units]
        return TrainingRows(
            self._input_map.map_rows(self._rows.take(indices, axis=0), self._residuals[indices]),
            self._labels.take(indices).clip(min=0),
            self._row_weights.take(indices) * (record_counts.ravel() > 0),
            record_counts,
        )


def _estimate_rows_per_unit(release: _Release, store: RecordStore) -> int:
    """Return a unit's usual size from noisy releases. Only the counts include later records."""
    sizes = (store.state.get_batch(key).noisy_size for key in release.batch_ids)
    initial_size = select_rows_per_unit(size.unit_size_histogram for size in sizes if size)
    # The listing's counts come from the exchange, which could inflate them to time one record.
    stored = (store.state.get_document(CountRelease) or CountRelease()).counts
    mean_size = sum(stored.counts) // release.unit_count if stored else 0
    return max(initial_size, min(mean_size, MAX_ROWS_PER_UNIT))


def _bound_unit_count(release: _Release, store: RecordStore, later_batch_ids: Sequence[int]) -> int:
    """Return a noisy upper bound on the release's units, from sizes that are already paid for.

    The unit counts can omit a few patients who returned from an erased batch, or all if an earlier
    release erased it. The later batches' record counts include them.
    """
    batches = list(map(store.state.get_batch, release.batch_ids))
    if not any(batch.is_erased for batch in batches):
        return release.unit_count
    sizes = (batch.noisy_size for batch in batches if not batch.is_erased)
    later_batches = map(store.state.get_batch, later_batch_ids)
    later_sizes = (batch.noisy_size for batch in later_batches if batch.is_committed)
    later_count = sum(max(size.unit_count, 0) for size in later_sizes if size)
    return max(release.unit_count, sum(size.record_count for size in sizes if size)) + later_count


def _build_row_weights(release: _Release, store: RecordStore) -> FloatArray:
    """Return the weight for which each stored row has paid. See `CostDivision`."""
    weights = np.zeros(len(release.batch_ids) + 1, np.float32)  # The last is for other batches.
    weights[:-1] = np.sqrt(release.cost_shares or 1.0)
    budget_ids = store.map_metadata()["budget_batch_id"].astype(np.uint64)
    return weights[find_first_indices(budget_ids, np.array(release.batch_ids, np.uint64))]
