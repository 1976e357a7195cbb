"""Every computation on records. It runs in the worker subprocess.

The node checks the policy before it asks, and pays for a result before it sends it. It holds the
writer lock during the jobs that write a segment's files.
"""

from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from lattice_exchange.audit import possession
from lattice_exchange.audit.commitment import commit_table
from lattice_exchange.audit.enrollment_proof.prover import prove_enrollment
from lattice_exchange.audit.errors import SelfCheckError
from lattice_exchange.audit.segment_list import compute_min_appended_count
from lattice_exchange.audit.table import Table, arrange_table
from lattice_exchange.privacy.noise import sample_discrete_gaussian
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.gateway.seller_messages import PossessionChallenge, hash_manifest
from lattice_exchange.protocol.gateway.training_messages import OpenTraining, TrainingRound
from lattice_exchange.seller.jobs import CommitResult
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.enrollment_plan import measure_outdated_sizes, plan_enrollment
from lattice_exchange.seller.records.random_stream import RandomStream
from lattice_exchange.seller.records.record_index import NO_LABEL
from lattice_exchange.seller.records.record_store import RecordStore, load_schema
from lattice_exchange.seller.records.recovery import recover_store
from lattice_exchange.seller.records.releases.baselines import outdate_changed_sessions
from lattice_exchange.seller.records.releases.mixture import compute_mixture
from lattice_exchange.seller.records.releases.stored_counts import update_stored_counts
from lattice_exchange.seller.records.releases.trainer import Trainer
from lattice_exchange.seller.records.segment_store import SegmentStore, find_segment_rows
from lattice_exchange.seller.records.sketch_selection import find_sketch_rows
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import (
    LIVE_STATES,
    MixtureRelease,
    Segment,
    TrainingSession,
)
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant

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
        self._trainer_generation = 0

    def ingest_records(self, path: Path, uses_feature_hashes: bool) -> None:
        """Store the file at `path` as an export."""
        ingest_file(
            self.state, SourceFile(path), IngestionOptions(uses_feature_hashes=uses_feature_hashes)
        )

    def recover_store(self) -> None:
        """Complete an interrupted change of the records."""
        recover_store(self.state)

    def commit_batches(self) -> None:
        """Commit every batch, as the clinic's `commit` would."""
        with self.state.open_transaction():
            plan = plan_enrollment(self.store, includes_uncommitted=True)
            SketchAccountant(self.state).commit_batches(plan.measured_ids, plan.buffered_id)

    def measure_outdated_sizes(self) -> None:
        """Replace the unpublished sizes that predate an erasure or a correction."""
        measure_outdated_sizes(self.store)

    def update_stored_counts(self) -> None:
        """Count the stored records by class, if that is due."""
        update_stored_counts(self.store)

    def outdate_changed_sessions(self) -> None:
        """Test whether the records still resemble those of each pilot and job, if that is due."""
        outdate_changed_sessions(self.store)

    def commit_records(
        self, seller_id: str, sequence_number: int, duplicate_allowance: float
    ) -> CommitResult | None:
        """Commit to a table of the buffered records, or return None if they stay buffered."""
        plan = plan_enrollment(self.store, includes_uncommitted=False)
        if (scope := plan.scope) is None or not plan.is_due:
            return None
        self.random_bytes.bind_request(sequence_number, scope)
        unit_counts = plan.unit_counts
        labels = self.store.select_labels(scope.source_batch_ids, scope.budget_batch_ids)
        labels[find_segment_rows(self.store, *LIVE_STATES) | ~find_sketch_rows(self.store)] = (
            NO_LABEL
        )
        try:
            table = self.arrange_records(labels, scope.rho)
        except LatticeError as error:
            if error.code is not ErrorCode.EMPTY_DATASET:
                raise
            return CommitResult(scope, unit_counts)
        if sum(table.tested_counts) < compute_min_appended_count(plan.headers):
            return CommitResult(scope, unit_counts)
        manifest, opening = commit_table(
            table,
            seller_id=seller_id,
            sequence_number=sequence_number,
            schema_hash=self.schema.hash,
            duplicate_allowance=duplicate_allowance,
            random_bytes=self.random_bytes,
            sample_noise=self.sample_noise,
        )
        stored = SegmentStore(self.store, sequence_number)
        stored.write_enrollment(manifest, opening, table.source_indices)
        earlier_segments = self.state.list_segments(*LIVE_STATES)
        covered_ids = stored.list_covered_batches(scope, table.class_ids, earlier_segments)
        return CommitResult(
            scope, unit_counts, hash_manifest(manifest.encoded), table.class_ids, covered_ids
        )

    def arrange_records(self, labels: NDArray[np.int16], rho: float) -> Table:
        """Return the table of the stored rows that have an entry in `labels`."""
        return arrange_table(
            self.store.map_rows(),
            labels,
            class_count=self.schema.class_count,
            rho=rho,
            random_bytes=self.random_bytes,
            sample_noise=self.sample_noise,
        )

    def answer_challenge(self, sequence_number: int, seed: bytes) -> str | None:
        """Store the answer to `seed` and return the segment ID; None if a self-check fails."""
        self.random_bytes.bind_request(sequence_number, seed)
        stored = SegmentStore(self.store, sequence_number)
        try:
            segment_id, answer = self.prove_enrollment(stored, seed)
        except SelfCheckError:
            return None
        write_private_file(stored.files.answer, answer)
        stored.write_enrolled_version(segment_id)
        return segment_id

    def prove_enrollment(self, stored: SegmentStore, seed: bytes) -> tuple[str, bytes]:
        """Return the segment ID and the encoded answer to `seed`."""
        answer = prove_enrollment(
            *stored.read_enrollment(),
            seed,
            random_bytes=self.random_bytes,
            records_per_unit=self._find_unit_limit(stored.sequence_number),
        )
        return answer.commitment_id, answer.encoded

    def prove_possession(self, segment: Segment, request: PossessionChallenge) -> bytes | None:
        """Return the proof for `segment`, or None if its self-check fails."""
        # A seed is asked again of the next version, where a repeated mask would reveal the change.
        self.random_bytes.bind_request(segment.reference, request)
        stored = SegmentStore(self.store, segment.sequence_number)
        version, opening, rows = stored.read_version(segment.version_number)
        challenge = possession.PossessionChallenge(
            version.segment_id, request.audit_id, request.seed
        )
        try:
            return possession.prove_possession(
                version, opening, rows, challenge, random_bytes=self.random_bytes
            )
        except SelfCheckError:
            return None

    def train_round(self, session: TrainingSession, request: TrainingRound) -> bytes:
        """Return the encoded parameters after the round's private steps."""
        self.random_bytes.bind_request(session.request, request)
        if (generation := self.state.get_store_version().generation) != self._trainer_generation:
            self._trainers, self._trainer_generation = {}, generation  # They may hold erased rows.
        trainer = self._trainers.pop(session.request, None)
        trainer = trainer or Trainer(session, self.schema, self.store, self.random_bytes)
        self._trainers[session.request] = trainer
        if len(self._trainers) > _MAX_CACHED_TRAINER_COUNT:
            del self._trainers[next(iter(self._trainers))]
        return trainer.run_round(request)

    def compute_mixture(self, release: MixtureRelease, noise_key: bytes) -> bytes:
        """Return the encoded mixture that `release` has paid for."""
        self.random_bytes.bind_request(
            msgspec.structs.replace(release, attempt_count=0), key=noise_key
        )
        return compute_mixture(release, self.store, self.random_bytes)

    def _find_unit_limit(self, sequence_number: int) -> int:
        unit_limits = SketchAccountant(self.state).unit_limits
        return unit_limits[max(self.state.get_segment(sequence_number).scope.source_batch_ids)]
