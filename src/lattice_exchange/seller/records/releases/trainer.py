"""The rounds of one training session, on rows gathered from the record store."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture
from lattice_exchange.models.private_training import PrivateTrainer, list_chunks
from lattice_exchange.privacy.sampling import RandomBytes, sample_normal
from lattice_exchange.protocol.arrays import FloatArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.training_messages import (
    MAX_MAGNITUDE,
    MAX_ROUND_WORK,
    PARAMETER_DTYPE,
    OpenTraining,
    TrainingRound,
)
from lattice_exchange.seller.records.record_store import RecordStore
from lattice_exchange.seller.records.releases.subnormals import flush_subnormals
from lattice_exchange.seller.records.releases.table_sampler import TableSampler
from lattice_exchange.seller.state.documents import TrainingSession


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
        samples_per_unit = settings.steps_per_round * settings.sampling_rate
        max_row_count = MAX_ROUND_WORK / (samples_per_unit * self._architecture.parameter_count)
        self._sampler = TableSampler(
            session,
            store,
            self._input_map,
            max_row_count,
            session.later_batch_ids,
            session.stop_index,
        )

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
        """Yield the rows of one step."""
        sample = self._sampler.sample_units(self._settings.sampling_rate, self._random_bytes)
        unit_count, rows_per_unit = sample.row_indices.shape
        for units in list_chunks(unit_count, self._architecture, rows_per_unit):
            yield self._sampler.read_rows(sample, units)

    def _sample_label_batch(self) -> Iterator[TrainingRows]:
        """Omit unsketched classes: a pilot rarely predicts them, so they would seem mislabelled."""
        for rows in self.sample_batch():
            yield rows._replace(weights=rows.weights * self._is_sketched[rows.labels])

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
