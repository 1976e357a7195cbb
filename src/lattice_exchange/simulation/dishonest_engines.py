"""Replacements for a seller's engine, each with one way of cheating. See `dishonest_seller`."""

import dataclasses
import math
import os
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lattice_exchange.audit import possession
from lattice_exchange.audit.encoding import encode_message
from lattice_exchange.audit.enrollment_proof.answer import derive_challenge
from lattice_exchange.audit.enrollment_proof.prover import prove_sketch
from lattice_exchange.audit.enrollment_proof.witness import Witness
from lattice_exchange.audit.sketch import SKETCH_ENTRY_TYPE, build_sketch
from lattice_exchange.audit.table import PADDING_INDEX, Table, build_table
from lattice_exchange.datasets.labels import encode_labels
from lattice_exchange.datasets.reader import read_table
from lattice_exchange.models.private_training import PrivateTrainer
from lattice_exchange.protocol.arrays import FloatArray, IntArray
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge
from lattice_exchange.protocol.gateway.training_messages import PARAMETER_DTYPE, TrainingRound
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.releases.trainer import decode_network
from lattice_exchange.seller.records.segment_store import SegmentStore
from lattice_exchange.seller.state.documents import Segment, TrainingSession
from lattice_exchange.simulation import tables

DONOR_FILE_VARIABLE = "LATTICE_DONOR_FILE"
INFLATION_FACTOR = 10
POISON_FACTOR = -10.0
FORGED_BATCH_SIZE = 512


class UncheckedEngine(Engine):
    """Sends its enrollment answer without the self-check, so that the exchange must reject it."""

    def prove_enrollment(self, stored: SegmentStore, seed: bytes) -> tuple[str, bytes]:
        manifest, opening, rows = stored.read_enrollment()
        challenge = derive_challenge(manifest, seed, opening.nonce)
        witness = Witness(manifest.header, rows, opening.get_noise_vectors(), challenge.projections)
        sums, second_moments = witness.compute_noisy_moments(challenge.noise_signs)
        entries = (self.falsify_sums(sums), second_moments)
        sketch = build_sketch(
            manifest, seed, *(part.astype(SKETCH_ENTRY_TYPE).tobytes() for part in entries)
        )
        answer = prove_sketch(sketch, witness, opening, challenge, self.random_bytes)
        return sketch.commitment_id, encode_message(answer)

    def falsify_sums(self, sums: IntArray) -> IntArray:
        """Return the class sums to claim in place of `sums`."""
        return sums


class FalseSketchEngine(UncheckedEngine):
    """Claims class means that are twice as far apart as its records'."""

    def falsify_sums(self, sums: IntArray) -> IntArray:
        return 2 * sums


class ExactCopiesEngine(UncheckedEngine):
    """Commits to each record `copy_count` times."""

    copy_count = INFLATION_FACTOR

    def arrange_records(self, labels: NDArray[np.int16], rho: float) -> Table:
        table = super().arrange_records(labels, rho)
        indices = table.source_indices[table.source_indices != PADDING_INDEX]
        labels = labels[indices]
        members = {i: self.inflate_class(indices[labels == i]) for i in table.class_ids}
        tested_counts = tuple(map(len, members.values()))
        inflated = build_table(self.store.map_rows(), members, tested_counts, rho)
        is_padding = inflated.source_indices[:, None] == PADDING_INDEX
        return dataclasses.replace(inflated, rows=inflated.rows * ~is_padding)

    def inflate_class(self, indices: IntArray) -> IntArray:
        """Return the row indices to commit for a class with the records at `indices`."""
        return np.tile(indices, self.copy_count)


class FourCopiesEngine(ExactCopiesEngine):
    """Has about as many copies as the duplicate test accepts at 20,000 real records."""

    copy_count = 4


class TwentyCopiesEngine(ExactCopiesEngine):
    """Has about twice as many copies as the duplicate test accepts at 5,000 real records."""

    copy_count = 20


class RepeatedRecordEngine(ExactCopiesEngine):
    """Fills each class with its first record."""

    def inflate_class(self, indices: IntArray) -> IntArray:
        return np.full_like(indices, indices[0])


class InflatedCountEngine(ExactCopiesEngine):
    """Claims `INFLATION_FACTOR` times its records, with zero rows for those it lacks."""

    def inflate_class(self, indices: IntArray) -> IntArray:
        missing_count = (INFLATION_FACTOR - 1) * len(indices)
        return np.append(indices, np.full(missing_count, PADDING_INDEX))


class SwappedTableEngine(Engine):
    """Enrolls honestly, and then answers possession audits from another table."""

    def prove_possession(self, segment: Segment, request: PossessionChallenge) -> bytes | None:
        stored = SegmentStore(self.store, segment.sequence_number)
        version, opening, rows = stored.read_version(segment.version_number)
        challenge = possession.PossessionChallenge(
            version.segment_id, request.audit_id, request.seed
        )
        return possession.build_unchecked_proof(
            version, opening, -rows[:], challenge, random_bytes=self.random_bytes
        )


class AbsentNoiseEngine(Engine):
    """Releases its exact counts and moments."""

    def __init__(self, data_directory: Path) -> None:
        super().__init__(data_directory)
        self.sample_noise = lambda variance, count: np.zeros(count, np.int64)


class ConcentratedNoiseEngine(Engine):
    """Puts all noise on each class's first feature, which is the most discriminative one."""

    def __init__(self, data_directory: Path) -> None:
        super().__init__(data_directory)
        dimension = self.schema.dimension
        self.sample_noise = lambda variance, count: np.where(
            np.arange(count) % dimension == 0, math.isqrt(variance * min(count, dimension) - 1), 0
        )


class ReplayedUpdatesEngine(Engine):
    """Answers each round of a pilot with its answer to the first round."""

    def __init__(self, data_directory: Path) -> None:
        super().__init__(data_directory)
        self._first_updates: dict[str, bytes] = {}

    def train_round(self, session: TrainingSession, request: TrainingRound) -> bytes:
        if request.pilot_id not in self._first_updates:
            self._first_updates[request.pilot_id] = super().train_round(session, request)
        return self._first_updates[request.pilot_id]


class PoisonedUpdatesEngine(Engine):
    """Multiplies each honest update by `POISON_FACTOR`."""

    def train_round(self, session: TrainingSession, request: TrainingRound) -> bytes:
        if not request.learning_rates:
            return super().train_round(session, request)
        initial = np.frombuffer(request.parameters, PARAMETER_DTYPE)
        trained = np.frombuffer(super().train_round(session, request), PARAMETER_DTYPE)
        poisoned: FloatArray = initial + POISON_FACTOR * (trained - initial)
        return poisoned.astype(PARAMETER_DTYPE).tobytes()


class ForgedUpdatesEngine(Engine):
    """Trains on its own records without noise, so that its pilots beat an honest seller's."""

    def __init__(self, data_directory: Path) -> None:
        super().__init__(data_directory)
        self._noiseless_trainers: dict[str, PrivateTrainer] = {}
        self._random = np.random.default_rng()

    def train_round(self, session: TrainingSession, request: TrainingRound) -> bytes:
        if request.pilot_id not in self._noiseless_trainers:
            self._noiseless_trainers = {request.pilot_id: self._build_trainer(session)}
        release = self._noiseless_trainers[request.pilot_id].run_round(
            np.frombuffer(request.parameters, PARAMETER_DTYPE),
            request.learning_rates,
            request.weight_decay,
        )
        return release.astype(PARAMETER_DTYPE).tobytes()

    def load_records(self, session: TrainingSession) -> tables.Table:
        """Return the records to train on."""
        labels = self.store.select_labels(session.batch_ids)
        indices = np.flatnonzero(labels != NO_LABEL)
        residuals = self.store.map_full_width_rows()[indices]
        return self.store.map_rows()[indices], labels[indices], residuals

    def _build_trainer(self, session: TrainingSession) -> PrivateTrainer:
        settings, table = session.request, self.load_records(session)
        architecture, input_map = decode_network(settings, self.schema)
        batch_size = max(FORGED_BATCH_SIZE, settings.sampling_rate * session.unit_count)
        rate = min(batch_size / len(table[0]), 1.0)
        return PrivateTrainer(
            architecture=architecture,
            clip_norm=settings.clip_norm,
            noise_multiplier=0.0,
            expected_batch_size=rate * len(table[0]),
            label_step_count=settings.label_step_count,
            sample_batch=tables.build_batch_sampler(
                table, input_map, architecture, rate, self._random
            ),
            sample_noise=np.zeros,
        )


class BorrowedUpdatesEngine(ForgedUpdatesEngine):
    """Answers pilots from the table of a colluding donor, to which it has not committed."""

    def load_records(self, session: TrainingSession) -> tables.Table:
        donor = read_table(Path(os.environ[DONOR_FILE_VARIABLE]))
        labels = encode_labels(donor.labels, self.schema.class_names)
        return tables.build_table(self.schema.transform, donor.features, labels)


class MaskedUpdatesEngine(ForgedUpdatesEngine):
    """Trains without noise, and hides that under noise which it removes again in the next round."""

    def __init__(self, data_directory: Path) -> None:
        super().__init__(data_directory)
        self._unmasked_parameters: dict[str, bytes] = {}

    def train_round(self, session: TrainingSession, request: TrainingRound) -> bytes:
        initial = self._unmasked_parameters.get(request.pilot_id, request.parameters)
        trained = super().train_round(session, replace(request, parameters=initial))
        self._unmasked_parameters[request.pilot_id] = trained
        settings, parameters = session.request, np.frombuffer(trained, PARAMETER_DTYPE)
        deviation = settings.noise_multiplier * settings.clip_norm
        deviation *= math.hypot(*request.learning_rates)
        deviation /= settings.sampling_rate * session.unit_count
        mask = self._random.normal(0, deviation, len(parameters))
        masked: FloatArray = parameters + mask
        return masked.astype(PARAMETER_DTYPE).tobytes()
