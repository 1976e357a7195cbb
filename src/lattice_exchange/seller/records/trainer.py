"""The rounds of one training session, on rows gathered from the record store."""

import math

import numpy as np

from lattice_exchange.datasets.schema import Schema
from lattice_exchange.models.input_map import InputMap
from lattice_exchange.models.network import Architecture
from lattice_exchange.models.private_training import run_private_steps
from lattice_exchange.privacy.sampling import RandomBytes, sample_normal, sample_poisson_indices
from lattice_exchange.privacy.sketch_budget import ROW_COUNT_VARIANCE
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.seller_messages import MAX_MAGNITUDE, PARAMETER_DTYPE, TrainingRound
from lattice_exchange.seller.records.record_store import NO_LABEL, RecordStore
from lattice_exchange.seller.records.subnormals import flush_subnormals
from lattice_exchange.seller.records.unit_sampler import UnitSampler
from lattice_exchange.seller.state.documents import TrainingSession

# The noisy number of units plus this many of its deviations is above the true number.
_PADDING_DEVIATION_COUNT = 6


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
        margin = _PADDING_DEVIATION_COUNT * math.sqrt(ROW_COUNT_VARIANCE * len(session.batch_ids))
        padded_count = session.unit_count + math.ceil(margin)
        self._padding_count = max(0, padded_count - self._sampler.unit_count)

    def run_round(self, request: TrainingRound) -> bytes:
        """Return the encoded parameters after one step per learning rate.

        Raises:
            LatticeError: `request.parameters` is invalid. This does not depend on any record.
        """
        settings = self._settings
        with flush_subnormals():
            parameters = run_private_steps(
                self._decode_parameters(request.parameters),
                self._architecture,
                input_map=self._input_map,
                learning_rates=request.learning_rates,
                weight_decay=request.weight_decay,
                clip_norm=settings.clip_norm,
                noise_multiplier=settings.noise_multiplier,
                expected_batch_size=self._expected_batch_size,
                sample_batch=self.sample_batch,
                sample_noise=lambda count: sample_normal(count, self._random_bytes),
            )
        return parameters.astype(PARAMETER_DTYPE).tobytes()

    def sample_batch(self) -> tuple[IntArray, IntArray]:
        """Return the rows and labels of one step. Padding rows have `NO_LABEL`."""
        sampling_rate = self._settings.sampling_rate
        indices = self._sampler.sample_rows(sampling_rate, self._random_bytes)
        padding = sample_poisson_indices(self._padding_count, sampling_rate, self._random_bytes)
        rows = self._rows.take(np.concatenate([indices, padding % len(self._rows)]), axis=0)
        padding_labels = np.full(len(padding), NO_LABEL, self._labels.dtype)
        return rows, np.concatenate([self._labels.take(indices), padding_labels])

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
