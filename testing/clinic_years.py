"""Replays years of a clinic's exports and erasures on the node's own services, in one process.

A stub exchange accepts every message, and plans a generation of pilots after each append as the
exchange does. Each pilot runs one step, which pays for all of it. The privacy noise is not seeded.
"""

import asyncio
import os
import time
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from lattice_exchange.datasets.schema import build_schema
from lattice_exchange.exchange.training.pilot_credit import plan_mixture_rho
from lattice_exchange.privacy.accounting import get_rho
from lattice_exchange.privacy.budget import PURPOSES
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    MixtureRequest,
    OpenTraining,
    TrainingRound,
)
from lattice_exchange.protocol.network.certificates import get_tls_files
from lattice_exchange.seller.clinic import Clinic
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.node.enrollment import Enroller
from lattice_exchange.seller.node.listing import ListingService
from lattice_exchange.seller.node.mixtures import MixtureService
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.node.training import TrainingService
from lattice_exchange.seller.records.changes.erasure import ErasureRequest, erase_records
from lattice_exchange.seller.records.changes.ingestion import IngestionOptions, ingest_file
from lattice_exchange.seller.records.engine import Engine
from lattice_exchange.seller.records.source_file import SourceFile
from lattice_exchange.seller.state import revisions, segments
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.checkpoint_file import CheckpointFile
from lattice_exchange.seller.state.documents import PENDING_STATES, Batch
from lattice_exchange.valuation.pilots import planning

WIDTH, CLASS_SHARES = 16, (0.6, 0.25, 0.1, 0.05)


@dataclass(frozen=True)
class Workload:
    """Each export is committed at once. An erasure names one of the first patients."""

    day_count: int
    export_interval_days: int
    initial_row_count: int = 20_000
    daily_row_count: int = 35
    returning_share: float = 0.3
    erasure_interval_days: int = 7
    seed: int = 0


@dataclass
class Outcome:
    """The spending is the first batch's. The lists have one entry for each export."""

    spent_rhos: list[float] = field(default_factory=list)
    spent_epsilon: float = 0.0
    batch_count: int = 0
    segment_count: int = 0
    checkpoint_byte_count: int = 0
    add_cpu_seconds: list[float] = field(default_factory=list)
    listed_shares: list[float] = field(default_factory=list)


class InlineWorker:
    def __init__(self, directory: Path) -> None:
        self.engine = Engine(directory)

    async def run_job(self, name: str, *arguments: object) -> object:
        return getattr(self.engine, name)(*arguments)

    async def stop(self) -> None:
        """There is no process to end."""


class SimulatedNode:
    """A node's services, and the channel to the stub exchange."""

    def __init__(self, clinic: Clinic) -> None:
        self.state, self.accountant = clinic.state, Accountant(clinic.state)
        self.worker = InlineWorker(clinic.state.directory)
        checkpoint_file = CheckpointFile(clinic.config, self.state)
        services = self.state, SpendingReplicator(self.accountant, checkpoint_file), self.worker
        self._enroller, self._listing = (
            Enroller(clinic.config, *services),
            ListingService(*services),
        )
        self._training, self._mixtures = TrainingService(*services), MixtureService(*services)
        self._published, self._enrollment = messages.ListingState(), None
        self._piloted_key, self._generation_count = None, 0
        revisions.record_published_revision(self.state, None)

    async def send_request(self, request: object, reply_type: type, **_: object) -> object:
        if isinstance(request, messages.ManifestOffer):
            self._enrollment = asyncio.create_task(self._verify_manifest(request.manifest))
        if isinstance(request, messages.PublishListing):
            if request.previous_id == self._published.commitment_id:
                revision_id = request.revision and request.revision.revision_id
                self._published = messages.ListingState(
                    os.urandom(32).hex(), request.segments, request.stored_counts, revision_id
                )
            return self._published
        return request if isinstance(request, messages.Checkpoint) else reply_type()

    async def run_due_work(self) -> None:
        await self._enroller.advance_enrollment(self)
        if self._enrollment:
            await self._enrollment
        await self._listing.publish_listing(self)
        segment_ids = [reference.segment_id for reference in self._published.segments]
        key = messages.derive_table_id(segment_ids), self._published.revision_id
        if key != self._piloted_key:
            self._piloted_key = key
            await self._run_generation(key[0])

    async def _verify_manifest(self, manifest: bytes) -> None:
        challenge = messages.EnrollmentChallenge(messages.hash_manifest(manifest), os.urandom(32))
        await self._enroller.answer_challenge(challenge, self)
        (segment,) = self.state.list_segments(*PENDING_STATES)
        self._enroller.apply_verdict(
            messages.EnrollmentVerdict(challenge.manifest_hash, segment.segment_id, b"receipt")
        )

    async def _run_generation(self, table_id: str) -> None:
        budget = self.accountant.summarize_budget(segments.select_reported_batches(self.state))
        candidate = planning.PilotCandidate(
            "s0",
            table_id,
            budget.unit_count,
            budget.fresh_pilot_rho,
            budget.order,
            budget.pilot_row_weight,
        )
        linear = planning.build_architecture(self.worker.engine.schema.transform, len(CLASS_SHARES))
        self._generation_count += 1
        for plan in planning.plan_solo_pilots(candidate, linear):
            pilot_id, (participant,) = (
                f"{plan.pilot_id}.{self._generation_count}",
                plan.participants,
            )
            request = OpenTraining(
                pilot_id,
                table_id,
                "pilot",
                plan.architecture.hidden_units,
                plan.round_count,
                plan.steps_per_round,
                participant.sampling_rate,
                participant.noise_multiplier,
                plan.clip_norm,
                label_step_count=plan.label_step_count,
            )
            self._training.open_session(request)
            parameters = bytes(4 * plan.architecture.parameter_count)
            await self._training.answer_round(
                TrainingRound(pilot_id, 0, parameters, (0.1,), 0), self
            )
            self._training.close_session(CloseTraining(pilot_id))
        request = MixtureRequest(pilot_id, table_id, plan_mixture_rho(candidate))
        await self._mixtures.answer_request(request, self)


def sample_records(row_count: int, random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    labels = random.choice(len(CLASS_SHARES), row_count, p=CLASS_SHARES)
    features = random.standard_normal((row_count, WIDTH), np.float32)
    features[np.arange(row_count), labels] += 2
    return features, labels


def draw_table(workload: Workload) -> dict[str, np.ndarray]:
    """Return all rows of the workload, in the order of their days."""
    random = np.random.default_rng(workload.seed)
    row_count = workload.initial_row_count + workload.day_count * workload.daily_row_count
    features, labels = sample_records(row_count, random)
    patients = np.arange(row_count)
    for index in range(workload.initial_row_count, row_count):
        if random.random() < workload.returning_share:
            patients[index] = patients[random.integers(index)]
    record_ids = np.arange(row_count)
    return {"features": features, "labels": labels, "patients": patients, "record_id": record_ids}


def replay_workload(workload: Workload, directory: Path) -> Outcome:
    """Run `workload` on a new node in `directory`."""
    config = SellerConfig(
        "s0", ("wss://127.0.0.1",), str(directory / "data"), get_tls_files(directory)
    )
    with closing(Clinic(config)) as clinic:
        schema = build_schema(*sample_records(5_000, np.random.default_rng(0)))
        with clinic.state.edit_settings() as settings:
            clinic.state.schema_file.write_bytes(msgspec.msgpack.encode(schema))
            settings.schema_hash = schema.hash
        node = SimulatedNode(clinic)
        with closing(node.worker.engine.state):
            outcome = asyncio.run(_replay_days(workload, clinic, node, directory / "export.npz"))
        budget, batches = node.accountant.get_budget(), clinic.state.get_all(Batch)
        outcome.spent_epsilon = budget.compute_spent_epsilon(batches[0].batch_id)
        outcome.batch_count, outcome.segment_count = len(batches), clinic.get_status().segment_count
        outcome.checkpoint_byte_count = len(
            msgspec.msgpack.encode(node.accountant.get_checkpoint())
        )
    return outcome


async def _replay_days(
    workload: Workload, clinic: Clinic, node: SimulatedNode, path: Path
) -> Outcome:
    table, outcome, start_index = draw_table(workload), Outcome(), 0
    for day in range(workload.day_count + 1):
        if is_export_day := day % workload.export_interval_days == 0:
            stop_index = workload.initial_row_count + day * workload.daily_row_count
            np.savez(path, **{name: x[start_index:stop_index] for name, x in table.items()})
            start_index, start_time = stop_index, time.process_time()
            ingest_file(clinic.state, SourceFile(path), IngestionOptions())
            outcome.add_cpu_seconds.append(time.process_time() - start_time)
            clinic.request_commit()
            await node.run_due_work()
        if day and day % workload.erasure_interval_days == 0:
            patient_id = str(day // workload.erasure_interval_days)
            erase_records(clinic.state, ErasureRequest(patient_ids=[patient_id]))
            await node.run_due_work()
        if is_export_day:
            listed_ids = segments.combine_segments(
                clinic.state.list_segments("verified")
            ).unit_counts
            batches = clinic.state.get_all(Batch)
            listed_count = sum(x.record_count for x in batches if x.batch_id in listed_ids)
            budget = node.accountant.get_budget()
            curves = (budget.get_spending(batches[0].batch_id, x).divergences for x in PURPOSES)
            outcome.spent_rhos.append(sum(get_rho(curve, budget.order) for curve in curves))
            outcome.listed_shares.append(listed_count / sum(x.record_count for x in batches))
    return outcome
