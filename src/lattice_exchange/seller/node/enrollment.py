"""Takes a node's records from a file to a listed commitment."""

import asyncio
import logging
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from lattice_exchange.audit.parameters import COUNT_RHO_SHARE
from lattice_exchange.audit.verdict import compute_verdict_curve
from lattice_exchange.privacy.accounting import Curve, add_curves, compute_gaussian_curve
from lattice_exchange.privacy.sketch_budget import (
    MAX_ENROLLMENTS_PER_BATCH,
    MIN_SKETCH_RHO,
    ROW_COUNT_RHO,
)
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.seller_messages import (
    Acknowledgement,
    EnrollmentAnswer,
    EnrollmentChallenge,
    EnrollmentVerdict,
    ManifestOffer,
    RefusalCode,
)
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.failures import WorkerError
from lattice_exchange.seller.jobs import CommitJob, CommitResult
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.node.worker import Worker
from lattice_exchange.seller.state import commitments
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import PENDING_STATES, Batch, Commitment, Settings
from lattice_exchange.seller.state.locks import EnrollmentSlot

OFFER_INTERVAL_SECONDS = 60.0
_OFFER_TIMEOUT_SECONDS = 120.0
# The slot and the worker's lookup tables are kept for this long while waiting for the seed.
_CHALLENGE_WAIT_SECONDS = 10.0

_logger = logging.getLogger(__name__)


class Enroller:
    """Commits when the clinic asks, offers the manifest, and answers its one challenge."""

    def __init__(
        self,
        config: SellerConfig,
        state: SellerState,
        replicator: SpendingReplicator,
        worker: Worker,
    ) -> None:
        self._config = config
        self._state = state
        self._accountant = Accountant(state)
        self._replicator = replicator
        self._worker = worker
        lock_directory = Path(config.enrollment_lock_directory or config.data_directory)
        self._slot = EnrollmentSlot(lock_directory, config.max_concurrent_enrollments, worker.stop)
        self._challenge_received = asyncio.Event()
        self._proof_lock = asyncio.Lock()
        self._last_offer: tuple[Channel, int, float] | None = None

    def recover_enrollment(self) -> None:
        """Prepare the stored state for a new process."""
        with self._state.edit_settings() as settings:
            if self._get_initial_file() is not None:
                settings.is_enrollment_requested = True
        # This disk may be a backup from before the manifest was answered, and a second answer
        # with the same noise would reveal exact moments. So only its creator may answer it.
        if self._state.find_commitment("offered") is not None:
            commitments.abandon_enrollment(self._state)

    def is_enrolling(self) -> bool:
        """Return whether a commitment is requested or awaits its verdict."""
        is_requested = self._state.get_settings().is_enrollment_requested
        return is_requested or self._state.find_commitment(*PENDING_STATES) is not None

    async def advance_enrollment(self, channel: Channel) -> None:
        """Take the next step of the enrollment, if there is one."""
        settings = self._state.get_settings()
        if settings.policy.paused:
            self._last_offer = None
        elif commitment := self._state.find_commitment(*PENDING_STATES):
            await self._offer_manifest(commitment, channel)
        elif settings.is_enrollment_requested:
            async with self._slot.hold_slot():
                self._challenge_received.clear()
                commitment = await self._create_commitment()
                if commitment is not None and await self._offer_manifest(commitment, channel):
                    with suppress(TimeoutError):
                        async with asyncio.timeout(_CHALLENGE_WAIT_SECONDS):
                            await self._challenge_received.wait()

    async def answer_challenge(
        self, request: EnrollmentChallenge, channel: Channel
    ) -> EnrollmentAnswer:
        """Return the stored answer, proving it first if this is the manifest's first seed."""
        sequence_number = self._accept_seed(request)
        await self._replicator.confirm_checkpoint(channel)  # A refusal releases the verdict too.
        # A lost connection must not discard minutes of proving.
        await asyncio.shield(self._store_answer(sequence_number, request.seed))
        self._accept_seed(request)  # The clinic may have paused or erased records meanwhile.
        directory = self._state.get_commitment_directory(sequence_number)
        return EnrollmentAnswer((directory / commitments.ANSWER_FILE).read_bytes())

    def apply_verdict(self, verdict: EnrollmentVerdict) -> Acknowledgement:
        """Record the outcome of the pending enrollment."""
        with self._state.open_transaction():
            commitment = self._find_by_manifest(verdict.manifest_hash)
            if commitment.state not in PENDING_STATES:
                if commitment.state == "retired":  # The exchange may have listed it since.
                    commitments.retire_commitment(self._state, commitment.sequence_number)
            elif verdict.commitment_id is None:
                self._reject_commitment(commitment, "the exchange rejected the enrollment")
            elif verdict.commitment_id == commitment.commitment_id:
                commitments.mark_listed(self._state, commitment.sequence_number)
                _logger.info("listed commitment_id=%s", verdict.commitment_id)
            else:
                raise RefusedError(RefusalCode.CONFLICT)
        return Acknowledgement()

    def _get_initial_file(self) -> Path | None:
        """Return `initial_data_file` if the node has never held a record."""
        has_history = self._state.get_all(Batch) or self._state.get_settings().erasure_count
        path = self._config.initial_data_file
        return None if has_history or path is None else Path(path)

    async def _create_commitment(self) -> Commitment | None:
        try:
            if initial_file := self._get_initial_file():
                await self._worker.run_job("ingest_records", initial_file)
            settings, job = self._state.get_settings(), self._plan_commitment()
            if job is None:
                self._cancel_request("no batch has sketch budget left")
                return None
            result = await self._worker.run_job("commit_records", job)
        except WorkerError as error:
            if error.code is None:
                raise
            self._cancel_request(f"{error.code}; `lattice seller check FILE` gives the details")
            return None
        return self._store_commitment(job, result, settings)

    def _plan_commitment(self) -> CommitJob | None:
        budget = self._accountant.get_budget()
        affordable_rhos = {}
        for batch in self._state.get_all(Batch):
            group_factor = batch.records_per_unit**2
            min_cost = add_curves(
                compute_gaussian_curve(MIN_SKETCH_RHO * group_factor + ROW_COUNT_RHO),
                compute_verdict_curve(MIN_SKETCH_RHO * group_factor),
            )
            enrollment_count = budget.get_spending(batch.batch_id, "sketch").release_count
            if (
                not batch.is_withdrawn
                and budget.can_afford(batch.batch_id, "sketch", min_cost)
                and enrollment_count < MAX_ENROLLMENTS_PER_BATCH
            ):
                remaining_rho = budget.compute_remaining_rho(batch.batch_id, "sketch")
                affordable_rhos[batch.batch_id] = (remaining_rho - ROW_COUNT_RHO) / group_factor
        if not affordable_rhos:
            return None
        return CommitJob(
            self._config.seller_id,
            self._accountant.get_checkpoint().manifest_sequence + 1,
            tuple(affordable_rhos),
            min(affordable_rhos.values()),
            self._config.duplicate_allowance,
        )

    def _store_commitment(
        self, job: CommitJob, result: CommitResult, settings_before: Settings
    ) -> Commitment | None:
        with self._state.open_transaction():
            settings = self._state.get_settings()
            if (
                not settings.is_enrollment_requested
                or settings.policy.paused
                or settings.erasure_count != settings_before.erasure_count
                or self._plan_commitment() != job
            ):
                return None  # Nothing was released, so a commitment that is out of date is free.
            costs = {
                batch_id: compute_gaussian_curve(unit_rho + ROW_COUNT_RHO)
                for batch_id, unit_rho in self._scale_rho(job.batch_ids, result.count_rho).items()
            }
            self._accountant.charge_batches(costs, "sketch")
            if result.manifest_hash is None:
                self._cancel_request("no class has enough records")
                return None
            commitment = Commitment(
                job.sequence_number,
                result.manifest_hash,
                result.class_ids,
                result.unit_counts,
                result.moment_rho,
            )
            self._state.put_document(commitment, job.sequence_number)
            self._accountant.record_manifest_sequence(job.sequence_number)
            settings.is_enrollment_requested, settings.enrollment_problem = False, None
            self._state.put_document(settings)
        return commitment

    async def _offer_manifest(self, commitment: Commitment, channel: Channel) -> bool:
        """Offer the manifest unless `channel` recently accepted it; return whether it stands."""
        if self._last_offer is not None:
            last_channel, sequence_number, offer_time = self._last_offer
            is_recent = time.monotonic() - offer_time < OFFER_INTERVAL_SECONDS
            is_same = (last_channel, sequence_number) == (channel, commitment.sequence_number)
            if is_same and (is_recent or self._proof_lock.locked()):
                return True
        await self._replicator.confirm_checkpoint(channel)
        if self._state.get_commitment(commitment.sequence_number).state not in PENDING_STATES:
            return False  # The clinic has retired it meanwhile.
        directory = self._state.get_commitment_directory(commitment.sequence_number)
        offer = ManifestOffer((directory / commitments.MANIFEST_FILE).read_bytes())
        try:
            await channel.send_request(
                offer, Acknowledgement, timeout_seconds=_OFFER_TIMEOUT_SECONDS
            )
        except RefusedError as error:
            if error.code not in (RefusalCode.INVALID_REQUEST, RefusalCode.CONFLICT):
                raise
            self._reject_commitment(commitment, f"the exchange refused the manifest: {error.code}")
            return False
        self._last_offer = (channel, commitment.sequence_number, time.monotonic())
        return True

    def _find_by_manifest(self, manifest_hash: str) -> Commitment:
        for commitment in self._state.get_all(Commitment):
            if commitment.manifest_hash == manifest_hash:
                return commitment
        raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)

    def _accept_seed(self, request: EnrollmentChallenge) -> int:
        """Durably bind the manifest to `request.seed` and pay for the answer, once."""
        with self._state.open_transaction():
            commitment = self._find_by_manifest(request.manifest_hash)
            if commitment.state not in (*PENDING_STATES, "listed"):
                raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)
            if commitment.seed not in (None, request.seed):
                raise RefusedError(RefusalCode.CONFLICT)
            if self._state.get_settings().policy.paused:
                raise RefusedError(RefusalCode.PAUSED)
            if commitment.seed is not None:
                return commitment.sequence_number
            unit_rhos = self._scale_rho(commitment.unit_counts, commitment.moment_rho)
            costs = {key: _compute_answer_cost(unit_rho) for key, unit_rho in unit_rhos.items()}
            try:
                self._accountant.charge_batches(costs, "sketch", release_count=0)
            except LatticeError as error:
                self._reject_commitment(commitment, error.message)
            else:
                commitment.state, commitment.seed = "challenged", request.seed
                self._state.put_document(commitment, commitment.sequence_number)
                return commitment.sequence_number
        raise RefusedError(RefusalCode.BUDGET_EXCEEDED)

    async def _store_answer(self, sequence_number: int, seed: bytes) -> None:
        async with self._proof_lock:
            commitment = self._state.get_commitment(sequence_number)
            if commitment.state != "challenged" or commitment.commitment_id is not None:
                return
            async with self._slot.hold_slot():
                self._challenge_received.set()
                commitment_id = await self._worker.run_job(
                    "prove_enrollment", sequence_number, seed
                )
            if commitment_id is None:
                self._reject_commitment(
                    commitment, "the table has changed, or has too many near copies"
                )
                raise RefusedError(RefusalCode.SELF_CHECK_FAILED)
            with self._state.edit_commitment(sequence_number) as commitment:
                commitment.commitment_ids = (commitment_id,)

    def _scale_rho(self, batch_ids: Iterable[int], record_rho: float) -> dict[int, float]:
        """Return each batch's rho: a unit of k records bears k^2 times `record_rho`."""
        batches = map(self._state.get_batch, batch_ids)
        return {batch.batch_id: record_rho * batch.records_per_unit**2 for batch in batches}

    def _reject_commitment(self, commitment: Commitment, problem: str) -> None:
        _logger.warning(
            "sequence_number=%d was not listed: %s", commitment.sequence_number, problem
        )
        with self._state.edit_settings() as settings:
            settings.enrollment_problem = problem
            with self._state.edit_commitment(commitment.sequence_number) as stored:
                if stored.state in PENDING_STATES:
                    stored.state = "rejected"

    def _cancel_request(self, problem: str) -> None:
        _logger.warning("cannot commit: %s", problem)
        with self._state.edit_settings() as settings:
            settings.is_enrollment_requested, settings.enrollment_problem = False, problem


def _compute_answer_cost(moment_rho: float) -> Curve:
    """Return the cost of a sketch's moments and of its duplicate verdict."""
    sketch_rho = moment_rho / float(1 - COUNT_RHO_SHARE)
    return add_curves(compute_gaussian_curve(moment_rho), compute_verdict_curve(sketch_rho))
