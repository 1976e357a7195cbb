"""The rounds of one training session, on rows gathered from the record store."""

import numpy as np

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture
from lattice_exchange.models.private_training import run_private_steps
from lattice_exchange.privacy.sampling import RandomBytes, sample_normal, snap_to_grid
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_messages import MAX_MAGNITUDE, PARAMETER_DTYPE, TrainingRound
from lattice_exchange.seller.documents import TrainingSession
from lattice_exchange.seller.record_store import RecordStore
from lattice_exchange.seller.unit_sampler import UnitSampler

# Far above float32's underflow threshold, below which noise would round to zero before the signal.
_MIN_GRID_DEVIATION = 1e-20


class Trainer:
    """Runs DP-SGD with the settings that the session paid for, whatever a round asks."""

    def __init__(
        self,
        session: TrainingSession,
        schema: Schema,
        store: RecordStore,
        random_bytes: RandomBytes,
    ) -> None:
        self._settings = session.request
        self._expected_batch_size = max(1.0, session.request.sampling_rate * session.unit_count)
        self._architecture = Architecture(
            schema.dimension, session.request.hidden_units, schema.class_count
        )
        self._input_map = InputMap.decode(session.request.input_map, schema.dimension)
        self._random_bytes = random_bytes
        self._rows = store.map_rows()
        self._labels = store.select_labels(session.batch_ids)
        row_indices = np.flatnonzero(np.isin(self._labels, session.class_ids)).astype(np.int32)
        self._sampler = UnitSampler(row_indices, store.map_metadata())

    def run_round(self, request: TrainingRound) -> bytes:
        """Return the encoded parameters after one step per learning rate.

        Raises:
            LatticeError: `request.parameters` is invalid. This does not depend on any record.
        """
        settings = self._settings
        parameters = run_private_steps(
            self._decode_parameters(request.parameters),
            self._architecture,
            input_map=self._input_map,
            learning_rates=request.learning_rates,
            weight_decay=request.weight_decay,
            clip_norm=settings.clip_norm,
            noise_multiplier=settings.noise_multiplier,
            expected_batch_size=self._expected_batch_size,
            sample_batch=self._sample_batch,
            sample_noise=lambda count: sample_normal(count, self._random_bytes),
        )
        step_deviation = settings.noise_multiplier * settings.clip_norm / self._expected_batch_size
        deviation = max(step_deviation * max(request.learning_rates), _MIN_GRID_DEVIATION)
        return snap_to_grid(parameters, deviation).astype(PARAMETER_DTYPE).tobytes()

    def _sample_batch(self) -> tuple[IntArray, IntArray]:
        indices = self._sampler.sample_rows(self._settings.sampling_rate, self._random_bytes)
        return self._rows.take(indices, axis=0), self._labels.take(indices)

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
