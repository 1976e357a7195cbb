"""Enrollment: from a seller's manifest to an audited segment, which the seller may then list.

The manifest's hash and its seed are stored in one write before the seller sees the seed, and a
seller's sequence numbers only rise, so a manifest has one seed for ever. Every later step can be
repeated: the seller offers the manifest again, to any node, until it has the verdict. The seed is
a keyed hash of the manifest, so that also holds for a store that was restored from a backup.
`SeedCopy` has the seeds of former keys.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

import msgspec

from lattice_exchange.audit.errors import INVALID_PROOF_CODES
from lattice_exchange.audit.manifest import check_manifest_scope, decode_manifest
from lattice_exchange.exchange.audits import reports
from lattice_exchange.exchange.audits.audit_jobs import verify_answer
from lattice_exchange.exchange.audits.audit_log import write_with_report
from lattice_exchange.exchange.enrollment.receipts import create_receipt, find_sequence
from lattice_exchange.exchange.enrollment.seed_copy import SeedCopy
from lattice_exchange.exchange.gateway.session import (
    SellerSession,
    SellerUnresponsiveError,
    send_request,
)
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.exchange.training.slots import PacedSlots
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.keys import LISTING_PREFIX
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway import seller_messages as messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.store.base import MarketClock, Put, Store, StoreError

SEED_COPY_INTERVAL_SECONDS = 3_600.0

_KEY_PREFIX = "enrollment/"
_DAY_SECONDS = 86_400
_VERDICT_TIMEOUT_SECONDS = 30.0
_RETRY_DELAY_SECONDS = 1.0
_MAX_SEQUENCE_NUMBER = 2**31
_ABANDONED_REASON = "the seller abandoned the manifest"


class Enrollment(msgspec.Struct, frozen=True, kw_only=True):
    """A seller's latest manifest.

    Attributes:
        offer_times: Those of the seller's manifests in the last day.
        commitment_id: The segment ID, once the manifest has passed.
        manifest_count: All manifests that the seller has offered. Each is a new draw of the seed.
        earlier_seeds: By manifest hash, those of the seller's earlier manifests that did not fail.
    """

    format_version: int = 1
    seller_id: str
    sequence_number: int
    manifest_hash: str
    seed: bytes
    offer_times: tuple[float, ...]
    status: Literal["pending", "passed", "failed"] = "pending"
    commitment_id: str | None = None
    failure_reason: str | None = None
    manifest_count: int = 1
    earlier_seeds: dict[str, bytes] = {}

    def collect_seeds(self) -> dict[str, bytes]:
        """Return the seed of each manifest that has not failed, by its hash."""
        seeds = {} if self.status == "failed" else {self.manifest_hash: self.seed}
        return self.earlier_seeds | seeds


async def get_enrollments(store: Store, seller_ids: Sequence[str]) -> dict[str, Enrollment]:
    """Return the latest enrollment of each of `seller_ids` that has offered a manifest."""
    documents = await store.get_many(map(_build_key, seller_ids))
    enrollments = (document.decode(Enrollment) for document in documents.values())
    return {enrollment.seller_id: enrollment for enrollment in enrollments}


@dataclass(kw_only=True)
class EnrollmentService:
    """Audits the segments that sellers offer."""

    config: MarketConfig
    store: Store
    evidence: EvidenceStore
    workers: WorkerPool
    schemas: SchemaRegistry
    derivation_secret: DerivationSecret
    seed_copy: SeedCopy
    clock: MarketClock
    slots: PacedSlots

    async def accept_offer(self, session: SellerSession, offer: messages.ManifestOffer) -> None:
        """Record the manifest with its seed, and finish its enrollment in the background."""
        enrollment = await self._record_manifest(session.seller_id, offer.manifest)
        session.tasks.start_task(
            enrollment.manifest_hash, self._finish_enrollment, session, offer, enrollment
        )

    async def copy_former_seeds(self) -> None:
        """Save each stored seed that another derivation key has produced to `seed_copy`."""
        seeds_by_seller = {}
        async for document in self.store.iterate_exported_documents(_KEY_PREFIX):
            if not document.is_damaged:
                enrollment = document.decode(Enrollment)
                with suppress(StoreError):  # The next call repeats it.
                    await self._record_omitted_seeds(enrollment, document.revision)
                seeds_by_seller[enrollment.seller_id] = {
                    manifest_hash: seed
                    for manifest_hash, seed in enrollment.collect_seeds().items()
                    if seed != self._derive_seed(enrollment.seller_id, manifest_hash)
                }
        await self.seed_copy.save_seeds(seeds_by_seller)

    async def _record_omitted_seeds(self, enrollment: Enrollment, revision: str) -> None:
        """Add the listed segments' seeds to a row of release 0.4.0, while its key is in use."""
        seller_id = enrollment.seller_id
        if (
            enrollment.earlier_seeds
            or enrollment.manifest_count == 1
            or enrollment.seed != self._derive_seed(seller_id, enrollment.manifest_hash)
            or (listing := await self.store.get_object(LISTING_PREFIX + seller_id, Listing)) is None
        ):
            return
        await self.evidence.refresh_index()
        seeds = {}
        for segment_id in self.evidence.get_segment_ids(listing.commitment_id):
            if manifest := await self.evidence.find_manifest(segment_id):
                manifest_hash = messages.hash_manifest(manifest)
                seeds[manifest_hash] = self._derive_seed(seller_id, manifest_hash)
        if seeds:
            value = msgspec.msgpack.encode(msgspec.structs.replace(enrollment, earlier_seeds=seeds))
            await self.store.compare_and_swap(_build_key(seller_id), revision, value)

    def _derive_seed(self, seller_id: str, manifest_hash: str) -> bytes:
        return self.derivation_secret.derive_secret("enrollment-seed", seller_id, manifest_hash)

    async def _record_manifest(self, seller_id: str, manifest: bytes) -> Enrollment:
        store, key = self.store, _build_key(seller_id)
        manifest_hash = messages.hash_manifest(manifest)
        document = await store.get_document(key)
        previous = None if document is None else document.decode(Enrollment)
        if previous is not None and previous.manifest_hash == manifest_hash:
            return previous
        enrollment = Enrollment(
            seller_id=seller_id,
            sequence_number=-1 if previous is None else previous.sequence_number,
            manifest_hash=manifest_hash,
            seed=self.seed_copy.find_seed(seller_id, manifest_hash)
            or self._derive_seed(seller_id, manifest_hash),
            earlier_seeds={} if previous is None else previous.collect_seeds(),
            offer_times=await self._admit_offer(seller_id, previous),
            manifest_count=1 if previous is None else previous.manifest_count + 1,
        )
        enrollment = await self._check_manifest(enrollment, manifest)
        if not await self._store_enrollment(enrollment, document.revision if document else None):
            raise RefusedError(RefusalCode.UNAVAILABLE)
        return enrollment

    async def _store_enrollment(self, enrollment: Enrollment, revision: str | None) -> str | None:
        """Replace the stored `revision`, together with the report of any verdict."""
        key, report = _build_key(enrollment.seller_id), _build_report(enrollment, self.clock())
        puts = [Put(key, msgspec.msgpack.encode(enrollment))]
        puts += reports.build_report_puts(report) if report else []
        return await write_with_report(self.store, report, puts, expected_revisions={key: revision})

    async def _admit_offer(self, seller_id: str, previous: Enrollment | None) -> tuple[float, ...]:
        """Apply the limits on new manifests, and return the offer times including this one."""
        config, now = self.config, self.clock()
        if previous is None:
            return (now,)
        if (
            previous.manifest_count >= config.max_manifest_count
            or await reports.count_failures(self.store, seller_id) >= config.max_failure_count
        ):
            raise RefusedError(RefusalCode.NOT_APPROVED)
        recent_times = [moment for moment in previous.offer_times if moment > now - _DAY_SECONDS]
        if len(recent_times) >= config.max_enrollments_per_day:
            raise RefusedError(RefusalCode.RATE_LIMITED, recent_times[0] + _DAY_SECONDS - now)
        return (*recent_times, now)

    async def _check_manifest(self, draft: Enrollment, encoded: bytes) -> Enrollment:
        """Return `draft` with the manifest's sequence number, or failed if it is not valid."""
        try:
            manifest = decode_manifest(encoded)
        except LatticeError as error:
            return _mark_failed(draft, error.message)
        schema = await self.schemas.resolve_hash(manifest.header.schema_hash)
        try:
            check_manifest_scope(
                manifest,
                seller_id=draft.seller_id,
                schema_hash=self.schemas.get_hash(schema),
                dimension=schema.dimension,
                class_count=schema.class_count,
            )
        except LatticeError as error:
            return _mark_failed(draft, error.message)
        if not draft.sequence_number < manifest.header.sequence_number <= _MAX_SEQUENCE_NUMBER:
            raise RefusedError(RefusalCode.CONFLICT)
        return msgspec.structs.replace(draft, sequence_number=manifest.header.sequence_number)

    async def _finish_enrollment(
        self, session: SellerSession, offer: messages.ManifestOffer, enrollment: Enrollment
    ) -> None:
        """Audit and send the verdict, retrying for as long as the seller is connected."""
        key = _build_key(session.seller_id)
        while True:
            try:
                document = await self.store.get_document(key)
                if document is None:
                    return
                stored = document.decode(Enrollment)
                if stored.manifest_hash != enrollment.manifest_hash:
                    return
                if stored.status != "pending":
                    await self._announce_verdict(session, stored)
                    return
                audited = await self._audit_manifest(session, offer, stored)
                await self._store_enrollment(audited, document.revision)
            except (StoreError, SellerUnresponsiveError):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            except RefusedError:
                return  # The seller disagrees with the verdict, which stands.

    async def _audit_manifest(
        self, session: SellerSession, offer: messages.ManifestOffer, enrollment: Enrollment
    ) -> Enrollment:
        challenge = messages.EnrollmentChallenge(enrollment.manifest_hash, enrollment.seed)
        timeout_seconds = self.config.enrollment_timeout_seconds
        # An answer has megabytes, so none is requested while earlier ones wait for a slot.
        await self.slots.wait_for_queue()
        try:
            reply = await send_request(
                session.channel, challenge, messages.EnrollmentAnswer, timeout_seconds
            )
            async with self.slots.hold_slot():
                return await self._record_answer(offer, enrollment, reply.answer)
        except RefusedError as error:
            # `CONFLICT`: the seller has answered a random seed of release 0.2.0, which is lost.
            if error.code in (RefusalCode.UNKNOWN_COMMITMENT, RefusalCode.CONFLICT):
                return _mark_failed(enrollment, _ABANDONED_REASON)
            return _mark_failed(enrollment, f"the seller refused: {error.code}")
        except LatticeError as error:
            if error.code not in INVALID_PROOF_CODES:
                raise
            return _mark_failed(enrollment, error.message)

    async def _record_answer(
        self, offer: messages.ManifestOffer, enrollment: Enrollment, answer: bytes
    ) -> Enrollment:
        sketch = await self.workers.run_job(verify_answer, offer.manifest, enrollment.seed, answer)
        sequence = find_sequence(self.derivation_secret, enrollment.manifest_hash, offer.receipt)
        schema = await self.schemas.resolve_hash(sketch.header.schema_hash)
        await self.evidence.record_segment(offer.manifest, sketch, sequence, schema.version)
        return msgspec.structs.replace(
            enrollment, status="passed", commitment_id=sketch.commitment_id
        )

    async def _announce_verdict(self, session: SellerSession, enrollment: Enrollment) -> None:
        manifest_hash, segment_id, receipt = enrollment.manifest_hash, enrollment.commitment_id, b""
        if segment_id is not None:
            await self.evidence.refresh_index()
            sequence = self.evidence.compute_enrollment_sequence(segment_id)
            receipt = create_receipt(self.derivation_secret, manifest_hash, sequence)
        verdict = messages.EnrollmentVerdict(manifest_hash, segment_id, receipt)
        await send_request(
            session.channel, verdict, messages.Acknowledgement, _VERDICT_TIMEOUT_SECONDS
        )


def _mark_failed(enrollment: Enrollment, reason: str) -> Enrollment:
    return msgspec.structs.replace(enrollment, status="failed", failure_reason=reason)


def _build_report(enrollment: Enrollment, created_at: float) -> AuditReport | None:
    # A restart or an erasure abandons an enrollment. `max_manifest_count` bounds the redraws.
    if enrollment.status == "pending" or enrollment.failure_reason == _ABANDONED_REASON:
        return None
    return AuditReport(
        audit_id=reports.create_audit_id(created_at),
        seller_id=enrollment.seller_id,
        commitment_id=enrollment.commitment_id or "",
        kind="enrollment",
        outcome=enrollment.status,
        reason=enrollment.failure_reason or "",
        created_at=created_at,
    )


def _build_key(seller_id: str) -> str:
    return _KEY_PREFIX + seller_id
