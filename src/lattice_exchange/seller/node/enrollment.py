"""Takes a node's buffered records to a segment that the exchange has verified."""

import asyncio
import logging
import time
from contextlib import suppress
from pathlib import Path

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_messages import (
    Acknowledgement,
    EnrollmentAnswer,
    EnrollmentChallenge,
    EnrollmentVerdict,
    ManifestOffer,
    RefusalCode,
)
from lattice_exchange.seller.config import SellerConfig
from lattice_exchange.seller.failures import WorkerError
from lattice_exchange.seller.jobs import CommitResult
from lattice_exchange.seller.node.record_lock import lock_records
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.node.worker import Worker
from lattice_exchange.seller.state import segments
from lattice_exchange.seller.state.accountant import Accountant
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import PENDING_STATES, Batch, Export, Segment
from lattice_exchange.seller.state.locks import EnrollmentSlot
from lattice_exchange.seller.state.segment_files import SegmentFiles
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant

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
        if self._get_initial_file() is not None and not self._state.get_listing().is_retired:
            segments.request_listing(self._state, starts_enrollment=True)
        # This disk may be a backup from before the manifest was answered, and a second answer
        # with the same noise would reveal exact moments. So only its creator may answer it.
        if self._state.list_segments("offered"):
            segments.abandon_enrollment(self._state)

    async def advance_enrollment(self, channel: Channel) -> None:
        """Take the next step of the enrollment, if there is one."""
        if self._is_suspended():
            self._last_offer = None
        elif pending := self._state.list_segments(*PENDING_STATES):
            await self._offer_manifest(pending[0], channel)
        elif self._state.get_settings().is_enrollment_requested:
            async with self._slot.hold_slot():
                self._challenge_received.clear()
                segment = await self._create_segment()
                if segment is not None and await self._offer_manifest(segment, channel):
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
        await asyncio.shield(self._prove_enrollment(sequence_number, request.seed))
        self._charge_answer(request)
        await self._replicator.confirm_checkpoint(channel)
        with self._state.edit_segment(sequence_number) as segment:
            self._accept_seed(request)  # The clinic may have paused or erased records meanwhile.
            segment.answer_state = "sent"
        return EnrollmentAnswer(SegmentFiles(self._state, sequence_number).answer.read_bytes())

    def apply_verdict(self, verdict: EnrollmentVerdict) -> Acknowledgement:
        """Record the outcome of the pending enrollment."""
        with self._state.open_transaction():
            segment = self._find_by_manifest(verdict.manifest_hash)
            if segment.state not in PENDING_STATES:
                return Acknowledgement()
            if verdict.segment_id is None:
                self._reject_segment(segment, "the exchange rejected the enrollment")
            elif verdict.segment_id == segment.segment_id:
                segment.state, segment.receipt = "verified", verdict.receipt
                self._state.put_document(segment, segment.sequence_number)
                with self._state.edit_listing() as listing:
                    listing.is_confirmed = not listing.is_offered
            else:
                raise RefusedError(RefusalCode.CONFLICT)
        return Acknowledgement()

    def _is_suspended(self) -> bool:
        settings, listing = self._state.get_settings(), self._state.get_listing()
        return settings.policy.paused or settings.is_locked_out or not listing.is_offered

    def _get_initial_file(self) -> Path | None:
        """Return `initial_data_file` if the node has never held a record."""
        path = self._config.initial_data_file
        return None if segments.has_held_records(self._state) or path is None else Path(path)

    async def _create_segment(self) -> Segment | None:
        config, state = self._config, self._state
        try:
            if initial_file := self._get_initial_file():
                await self._worker.run_job(
                    "ingest_records", initial_file, config.uses_feature_hashes
                )
            async with lock_records(state, self._worker):
                batches, exports = state.get_all(Batch), state.get_all(Export)
                if config.initial_data_file and len(exports) == 1 and not batches[0].is_committed:
                    if exports[0].source != Path(config.initial_data_file).name:
                        problem = "no batch is committed; run `lattice seller commit`"
                        self._cancel_request([], problem)
                        return None
                    await self._worker.run_job("commit_batches")
                if any(batch.is_committed and batch.is_size_outdated for batch in batches):
                    await self._worker.run_job("measure_outdated_sizes")
                inputs = self._read_plan_inputs()
                sequence_number = self._accountant.get_checkpoint().manifest_sequence + 1
                result = await self._worker.run_job(
                    "commit_records", config.seller_id, sequence_number, config.duplicate_allowance
                )
                with state.open_transaction():
                    if self._is_suspended() or self._read_plan_inputs() != inputs:
                        return None  # Nothing was released, so an outdated manifest is free.
                    return self._store_segment(sequence_number, result)
        except WorkerError as error:
            if error.code is None:
                raise
            self._cancel_request([], f"{error.code}; `lattice seller check FILE` gives the details")
            return None

    def _read_plan_inputs(self) -> tuple[object, ...]:
        """Return what a manifest depends on, apart from what the writer lock protects."""
        settings, checkpoint = self._state.get_settings(), self._accountant.get_checkpoint()
        return settings.ceiling_epsilon, checkpoint.manifest_sequence, self._state.get_all(Batch)

    def _store_segment(self, sequence_number: int, result: CommitResult | None) -> Segment | None:
        if result is None:
            is_listed = bool(self._state.list_segments("verified"))
            self._cancel_request([], None if is_listed else "no batch has sketch budget left")
            return None
        SketchAccountant(self._state).charge_counts(result.scope)
        if result.manifest_hash is None:
            problem = "no class has enough records, or all together are too few for a segment"
            self._cancel_request(list(result.unit_counts), problem)
            return None
        segment = Segment(
            sequence_number,
            result.manifest_hash,
            result.class_ids,
            result.unit_counts,
            result.scope,
            covered_batch_ids=result.covered_batch_ids,
        )
        self._state.put_document(segment, sequence_number)
        self._accountant.record_manifest_sequence(sequence_number)
        with self._state.edit_settings() as settings:
            settings.is_enrollment_requested, settings.enrollment_problem = False, None
        return segment

    async def _offer_manifest(self, segment: Segment, channel: Channel) -> bool:
        """Offer the manifest unless `channel` recently accepted it; return whether it stands."""
        if self._last_offer is not None:
            last_channel, sequence_number, offer_time = self._last_offer
            is_recent = time.monotonic() - offer_time < OFFER_INTERVAL_SECONDS
            is_same = (last_channel, sequence_number) == (channel, segment.sequence_number)
            if is_same and (is_recent or self._proof_lock.locked()):
                return True
        await self._replicator.confirm_checkpoint(channel)
        if self._state.get_segment(segment.sequence_number).state not in PENDING_STATES:
            return False  # The clinic has retired or erased meanwhile.
        manifest = SegmentFiles(self._state, segment.sequence_number).manifest.read_bytes()
        try:
            await channel.send_request(
                ManifestOffer(manifest), Acknowledgement, timeout_seconds=_OFFER_TIMEOUT_SECONDS
            )
        except RefusedError as error:
            if error.code is RefusalCode.NOT_APPROVED:
                segments.record_lockout(self._state)
            elif error.retry_after_seconds > OFFER_INTERVAL_SECONDS:
                segments.record_lockout(
                    self._state,
                    "the exchange's daily limit on manifests is reached; run `lattice seller "
                    f"commit` again in {error.retry_after_seconds / 60:.0f} minutes",
                )
            elif error.code in (RefusalCode.INVALID_REQUEST, RefusalCode.CONFLICT):
                self._reject_segment(segment, f"the exchange refused the manifest: {error.code}")
            else:
                raise
            return False
        self._last_offer = (channel, segment.sequence_number, time.monotonic())
        return True

    def _find_by_manifest(self, manifest_hash: str) -> Segment:
        for segment in self._state.get_all(Segment):
            if segment.manifest_hash == manifest_hash:
                return segment
        raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)

    def _accept_seed(self, request: EnrollmentChallenge) -> int:
        """Durably bind the manifest to `request.seed` and pay for the verdict, once."""
        with self._state.open_transaction():
            segment = self._find_by_manifest(request.manifest_hash)
            if segment.state == "ended":
                self._challenge_received.set()
                raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)
            if segment.seed not in (None, request.seed):
                raise RefusedError(RefusalCode.CONFLICT)
            if self._is_suspended():
                raise RefusedError(RefusalCode.PAUSED)
            if segment.seed is not None:
                return segment.sequence_number
            try:
                SketchAccountant(self._state).charge_verdict(segment.scope)
            except LatticeError as error:
                self._reject_segment(segment, error.message)
            else:
                segment.state, segment.seed = "challenged", request.seed
                self._state.put_document(segment, segment.sequence_number)
                return segment.sequence_number
        raise RefusedError(RefusalCode.BUDGET_EXCEEDED)

    async def _prove_enrollment(self, sequence_number: int, seed: bytes) -> None:
        async with self._proof_lock:
            if not self._needs_answer(sequence_number):
                return
            async with self._slot.hold_slot(), lock_records(self._state, self._worker):
                self._challenge_received.set()
                if not self._needs_answer(sequence_number):
                    return
                segment_id = await self._worker.run_job("answer_challenge", sequence_number, seed)
                if refusal_code := self._store_answer(sequence_number, segment_id):
                    raise RefusedError(refusal_code)

    def _needs_answer(self, sequence_number: int) -> bool:
        segment = self._state.get_segment(sequence_number)
        return segment.state == "challenged" and segment.segment_id is None

    def _store_answer(self, sequence_number: int, segment_id: str | None) -> RefusalCode | None:
        with self._state.open_transaction():
            segment = self._state.get_segment(sequence_number)
            if not self._needs_answer(sequence_number):
                return None
            if segment_id is None:
                self._reject_segment(segment, "the table has changed, or has too many near copies")
                return RefusalCode.SELF_CHECK_FAILED
            segment.segment_id, segment.answer_state = segment_id, "stored"
            self._state.put_document(segment, sequence_number)
        return None

    def _charge_answer(self, request: EnrollmentChallenge) -> None:
        """Pay for the moments only now, so that an erasure can replace a stored answer for free."""
        with self._state.open_transaction():
            segment = self._state.get_segment(self._accept_seed(request))
            if segment.answer_state != "stored" or segment.segment_id is None:
                return
            try:
                SketchAccountant(self._state).charge_answer(segment.scope)
            except LatticeError as error:
                self._reject_segment(segment, error.message)
            else:
                segment.answer_state, segment.are_erasures_paid = "paid", True
                self._accountant.record_paid_answer(segment.segment_id)
                self._state.put_document(segment, segment.sequence_number)
                return
        raise RefusedError(RefusalCode.BUDGET_EXCEEDED)

    def _reject_segment(self, segment: Segment, problem: str) -> None:
        _logger.warning("sequence_number=%d was not listed: %s", segment.sequence_number, problem)
        segments.end_segment(self._state, segment.sequence_number, problem)

    def _cancel_request(self, batch_ids: list[int], problem: str | None) -> None:
        if problem is not None:
            _logger.warning("cannot commit: %s", problem)
        with self._state.open_transaction():
            segments.cancel_commit(self._state, batch_ids, problem)
            with self._state.edit_settings() as settings:
                settings.is_enrollment_requested = False
