"""Every computation on records. It runs in the worker subprocess.

Nothing here checks a budget or a policy: the node does that before it asks, and before it sends
a result.
"""

from pathlib import Path

import numpy as np

from lattice_exchange.audit import possession
from lattice_exchange.audit.commitment import commit_table
from lattice_exchange.audit.enrollment_prover import prove_enrollment
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.manifest import Manifest, decode_manifest
from lattice_exchange.audit.opening import Opening, decode_opening, encode_opening
from lattice_exchange.audit.parameters import COUNT_RHO_SHARE
from lattice_exchange.audit.table import Table, arrange_table
from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.privacy.sketch_budget import ROW_COUNT_VARIANCE, select_sketch_rho
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.seller_messages import (
    OpenTraining,
    PossessionChallenge,
    TrainingRound,
    hash_manifest,
)
from lattice_exchange.seller.jobs import CommitJob, CommitResult
from lattice_exchange.seller.records.ingestion import SourceFile, ingest_file
from lattice_exchange.seller.records.random_stream import RandomStream
from lattice_exchange.seller.records.record_store import (
    NO_LABEL,
    OrderedRows,
    RecordStore,
    load_schema,
)
from lattice_exchange.seller.records.trainer import Trainer
from lattice_exchange.seller.records.unit_sampler import UnitSampler
from lattice_exchange.seller.state import commitments
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import TrainingSession

_ROW_INDEX_DTYPE = "<i4"
_MAX_CACHED_TRAINER_COUNT = 4


class Engine:
    """The jobs of one node's worker."""

    def __init__(self, data_directory: Path) -> None:
        self.state = SellerState(data_directory)
        self.schema = load_schema(self.state)
        self.store = RecordStore(self.state, self.schema)
        self.random_bytes = RandomStream()
        self.sample_noise = sample_discrete_gaussian
        self._trainers: dict[OpenTraining, Trainer] = {}

    def ingest_records(self, path: Path) -> None:
        """Store the file at `path` as a batch."""
        ingest_file(self.state, SourceFile(path))

    def commit_records(self, job: CommitJob) -> CommitResult:
        """Arrange and commit to a table, and durably store its manifest, opening and row order."""
        self.random_bytes.bind_request(job)
        unit_counts = {batch_id: self._release_unit_count(batch_id) for batch_id in job.batch_ids}
        rho = select_sketch_rho(sum(unit_counts.values()), job.affordable_rho)
        count_rho = float(COUNT_RHO_SHARE) * rho
        try:
            table = self.arrange_records(job.batch_ids, rho)
        except LatticeError as error:
            if error.code is not ErrorCode.EMPTY_DATASET:
                raise
            return CommitResult(None, (), unit_counts, count_rho, 0.0)
        manifest, opening = commit_table(
            table,
            seller_id=job.seller_id,
            sequence_number=job.sequence_number,
            schema_hash=self.schema.hash,
            duplicate_allowance=job.duplicate_allowance,
            random_bytes=self.random_bytes,
            sample_noise=self.sample_noise,
        )
        directory = self.state.get_commitment_directory(job.sequence_number)
        row_indices = table.source_indices.astype(_ROW_INDEX_DTYPE)
        write_private_file(directory / commitments.ROW_INDEX_FILE, row_indices.tobytes())
        write_private_file(directory / commitments.OPENING_FILE, encode_opening(opening))
        write_private_file(directory / commitments.MANIFEST_FILE, manifest.encoded)
        return CommitResult(
            hash_manifest(manifest.encoded),
            tuple(table.class_ids),
            unit_counts,
            count_rho,
            rho - count_rho,
        )

    def arrange_records(self, batch_ids: tuple[int, ...], rho: float) -> Table:
        """Return the table of the records of `batch_ids`."""
        return arrange_table(
            self.store.map_rows(),
            self.store.select_labels(batch_ids),
            class_count=self.schema.class_count,
            rho=rho,
            random_bytes=self.random_bytes,
            sample_noise=self.sample_noise,
        )

    def load_commitment(self, sequence_number: int) -> tuple[Manifest, Opening, OrderedRows]:
        """Return a commitment's manifest, its secret opening and its table."""
        directory = self.state.get_commitment_directory(sequence_number)
        row_indices = np.memmap(directory / commitments.ROW_INDEX_FILE, _ROW_INDEX_DTYPE, "r")
        return (
            decode_manifest((directory / commitments.MANIFEST_FILE).read_bytes()),
            decode_opening((directory / commitments.OPENING_FILE).read_bytes()),
            OrderedRows(self.store.map_rows(), np.asarray(row_indices)),
        )

    def prove_enrollment(self, sequence_number: int, seed: bytes) -> str | None:
        """Store the answer to `seed` and return the commitment ID; None if a self-check fails."""
        self.random_bytes.bind_request(sequence_number, seed)
        batches = map(self.state.get_batch, self.state.get_commitment(sequence_number).unit_counts)
        try:
            answer = prove_enrollment(
                *self.load_commitment(sequence_number),
                seed,
                random_bytes=self.random_bytes,
                records_per_unit=max(batch.records_per_unit for batch in batches),
            )
        except SelfCheckError:
            return None
        directory = self.state.get_commitment_directory(sequence_number)
        write_private_file(directory / commitments.ANSWER_FILE, answer.encoded)
        return answer.commitment_id

    def prove_possession(self, sequence_number: int, request: PossessionChallenge) -> bytes | None:
        """Return the proof that `request` asks for, or None if its self-check fails."""
        self.random_bytes.bind_request(request)
        challenge = possession.PossessionChallenge(
            request.commitment_id, request.audit_id, request.seed
        )
        try:
            return possession.prove_possession(
                *self.load_commitment(sequence_number), challenge, random_bytes=self.random_bytes
            )
        except SelfCheckError:
            return None

    def train_round(self, session: TrainingSession, request: TrainingRound) -> bytes:
        """Return the encoded parameters after the round's private steps."""
        self.random_bytes.bind_request(session.request, request)
        trainer = self._trainers.pop(session.request, None)
        trainer = trainer or Trainer(session, self.schema, self.store, self.random_bytes)
        self._trainers[session.request] = trainer
        if len(self._trainers) > _MAX_CACHED_TRAINER_COUNT:
            del self._trainers[next(iter(self._trainers))]
        return trainer.run_round(request)

    def _release_unit_count(self, batch_id: int) -> int:
        row_indices = np.flatnonzero(self.store.select_labels([batch_id]) != NO_LABEL)
        unit_count = UnitSampler(row_indices, self.store.map_metadata()).unit_count
        noise = sample_discrete_gaussian(ROW_COUNT_VARIANCE, 1)
        return max(1, unit_count + int(noise[0]))
