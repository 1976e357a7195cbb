"""The rounds of one training session, on rows gathered from the record store."""

import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture
from lattice_exchange.models.private_training import PrivateTrainer, list_chunks
from lattice_exchange.privacy.sampling import RandomBytes, sample_normal, sample_poisson_indices
from lattice_exchange.privacy.sketch_budget import ROW_COUNT_VARIANCE
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.training_messages import (
    MAX_MAGNITUDE,
    MAX_ROUND_WORK,
    PARAMETER_DTYPE,
    OpenTraining,
    TrainingRound,
)
from lattice_exchange.seller.records.keys import find_first_indices
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.subnormals import flush_subnormals
from lattice_exchange.seller.records.unit_sampler import (
    MAX_ROWS_PER_UNIT,
    UnitSampler,
    select_rows_per_unit,
)
from lattice_exchange.seller.state.documents import TrainingSession

# The noisy number of units plus this many of its deviations is above the true number.
_PADDING_DEVIATION_COUNT = 6


def decode_network(settings: OpenTraining, schema: Schema) -> tuple[Architecture, InputMap]:
    """Return the network of a session, and the map from stored rows to its inputs."""
    residual_width = schema.transform.residual_width if settings.residual_scale else 0
    return (
        Architecture(schema.dimension, settings.hidden_units, schema.class_count, residual_width),
        InputMap.decode(settings.input_map, schema.dimension, settings.residual_scale),
    )


class Trainer:
    """Runs DP-SGD with the settings that the session paid for, whatever a round asks.

    The exchange can time any number of rounds at almost no privacy cost. So the units are padded to
    a public number, and a step's work has the same distribution for neighboring tables.
    """

    def __init__(
        self,
        session: TrainingSession,
        schema: Schema,
        store: RecordStore,
        random_bytes: RandomBytes,
    ) -> None:
        settings = self._settings = session.request
        self._architecture, self._input_map = decode_network(settings, schema)
        weighted_count = session.unit_count * session.mean_row_weight
        self._private_trainer = PrivateTrainer(
            architecture=self._architecture,
            clip_norm=settings.clip_norm,
            noise_multiplier=settings.noise_multiplier,
            expected_batch_size=max(1.0, settings.sampling_rate * weighted_count),
            label_step_count=settings.label_step_count,
            sample_batch=self.sample_batch,
            sample_noise=lambda count: sample_normal(count, random_bytes),
        )
        self._label_counter = replace(self._private_trainer, sample_batch=self._sample_label_batch)
        self._is_sketched = np.full(schema.class_count, not session.class_ids)
        self._is_sketched[list(session.class_ids)] = True
        self._random_bytes = random_bytes
        self._rows = store.map_rows()
        self._residuals = store.map_full_width_rows()[:, : self._architecture.residual_width]
        self._labels = store.select_labels(
            (*session.batch_ids, *session.later_batch_ids), session.batch_ids
        )
        self._row_weights = _build_row_weights(session, store)
        row_indices = np.flatnonzero(self._labels != NO_LABEL).astype(np.int32)
        margin = _PADDING_DEVIATION_COUNT * math.sqrt(ROW_COUNT_VARIANCE * len(session.batch_ids))
        padded_count = _bound_unit_count(session, store) + math.ceil(margin)
        rows_per_unit = min(
            _estimate_rows_per_unit(session, store),
            self._compute_affordable_row_count(padded_count),
        )
        patients, labels = store.map_metadata()["patient"][row_indices], self._labels[row_indices]
        self._sampler = UnitSampler(row_indices, patients, labels, rows_per_unit)
        self._padding_count = max(0, padded_count - self._sampler.unit_count)

    def run_round(self, request: TrainingRound) -> bytes:
        """Return the encoded parameters after one step per learning rate, or the label counts.

        Raises:
            LatticeError: `request.parameters` is invalid. This does not depend on any record.
        """
        parameters = self._decode_parameters(request.parameters)
        trainer = self._private_trainer if request.learning_rates else self._label_counter
        with flush_subnormals():
            release = trainer.run_round(parameters, request.learning_rates, request.weight_decay)
        return release.astype(PARAMETER_DTYPE).tobytes()

    def sample_batch(self) -> Iterator[TrainingRows]:
        """Yield the rows of one step. A padding row takes as long as any, and has no weight."""
        sampling_rate, rows_per_unit = self._settings.sampling_rate, self._sampler.rows_per_unit
        sample = self._sampler.sample_units(sampling_rate, self._random_bytes)
        padding = sample_poisson_indices(self._padding_count, sampling_rate, self._random_bytes)
        padding = padding[:, None] * rows_per_unit + np.arange(rows_per_unit)
        indices = np.concatenate([sample.row_indices, padding % len(self._rows)]).ravel()
        record_counts = np.pad(sample.record_counts, ((0, len(padding)), (0, 0)))
        labels = self._labels.take(indices).clip(min=0)
        weights = self._row_weights.take(indices) * (record_counts.ravel() > 0)
        for units in list_chunks(len(record_counts), self._architecture, rows_per_unit):
            chunk = slice(units.start * rows_per_unit, units.stop * rows_per_unit)
            inputs = self._input_map.map_rows(
                self._rows.take(indices[chunk], axis=0), self._residuals[indices[chunk]]
            )
            yield TrainingRows(inputs, labels[chunk], weights[chunk], record_counts[units])

    def _sample_label_batch(self) -> Iterator[TrainingRows]:
        """Omit unsketched classes: a pilot rarely predicts them, so they would seem mislabelled."""
        for rows in self.sample_batch():
            yield rows._replace(weights=rows.weights * self._is_sketched[rows.labels])

    def _compute_affordable_row_count(self, unit_count: int) -> int:
        """Return the rows of each unit that keep a round within `MAX_ROUND_WORK`."""
        sampled_count = self._settings.steps_per_round * self._settings.sampling_rate * unit_count
        return max(1, int(MAX_ROUND_WORK / (sampled_count * self._architecture.parameter_count)))

    def _decode_parameters(self, encoded: bytes) -> FloatArray:
        byte_count = self._architecture.parameter_count * np.dtype(PARAMETER_DTYPE).itemsize
        if len(encoded) != byte_count:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"parameters must have {byte_count} bytes, got {len(encoded)}",
            )
        parameters: FloatArray = np.frombuffer(encoded, PARAMETER_DTYPE)
        if not (np.abs(parameters) <= MAX_MAGNITUDE).all():
            raise LatticeError(
                ErrorCode.INVALID_REQUEST, f"parameters must be within +-{MAX_MAGNITUDE:g}"
            )
        return parameters


def _estimate_rows_per_unit(session: TrainingSession, store: RecordStore) -> int:
    """Return a unit's usual size from noisy releases. Only the counts include later records."""
    sizes = (store.state.get_batch(key).noisy_size for key in session.batch_ids)
    initial_size = select_rows_per_unit(size.unit_size_histogram for size in sizes if size)
    stored = store.state.get_listing().published.stored_counts
    mean_size = sum(stored.counts) // session.unit_count if stored else 0
    return max(initial_size, min(mean_size, MAX_ROWS_PER_UNIT))


def _bound_unit_count(session: TrainingSession, store: RecordStore) -> int:
    """Return a noisy upper bound on the session's units, from sizes that are already paid for.

    The unit counts can omit a few patients who returned from an erased batch, or all if an earlier
    release erased it. The later batches' record counts include them.
    """
    batches = list(map(store.state.get_batch, session.batch_ids))
    if not any(batch.is_erased for batch in batches):
        return session.unit_count
    sizes = (batch.noisy_size for batch in batches if not batch.is_erased)
    later_sizes = (store.state.get_batch(key).noisy_size for key in session.later_batch_ids)
    later_count = sum(max(size.unit_count, 0) for size in later_sizes if size)
    return max(session.unit_count, sum(size.record_count for size in sizes if size)) + later_count


def _build_row_weights(session: TrainingSession, store: RecordStore) -> FloatArray:
    """Return the weight for which each stored row has paid. See `CostDivision`."""
    weights = np.zeros(len(session.batch_ids) + 1, np.float32)  # The last is for other batches.
    weights[:-1] = np.sqrt(session.cost_shares or 1.0)
    budget_ids = store.map_metadata()["budget_batch_id"].astype(np.uint64)
    return weights[find_first_indices(budget_ids, np.array(session.batch_ids, np.uint64))]
