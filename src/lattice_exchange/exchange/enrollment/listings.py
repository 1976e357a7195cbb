"""Changes to a listing: new versions of its segments, and the list of segments itself."""

import asyncio
import secrets
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from lattice_exchange.audit.erasure_proof.counts import bound_remaining_rows
from lattice_exchange.audit.erasure_proof.statement import decode_update
from lattice_exchange.audit.errors import INVALID_PROOF_CODES
from lattice_exchange.audit.segment import SegmentVersion
from lattice_exchange.audit.segment_list import check_segment_list
from lattice_exchange.exchange.audits import reports
from lattice_exchange.exchange.audits.audit_jobs import verify_update
from lattice_exchange.exchange.audits.locks import delist_if_locked, is_locked
from lattice_exchange.exchange.market import market_jobs
from lattice_exchange.exchange.market.evidence import CommitmentEntry, EvidenceStore, SegmentClasses
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_messages import (
    ListingState,
    PublishListing,
    RefusalCode,
    SegmentReference,
    Segments,
    TrainingRevision,
    derive_table_id,
)
from lattice_exchange.store.base import MarketClock, Store

_DAY_SECONDS = 86_400


class _UpdateUsage(msgspec.Struct, frozen=True):
    """The size of a seller's updates in the day that ends at `reset_at`."""

    reset_at: float
    byte_count: int
    format_version: int = 1


@dataclass(kw_only=True)
class ListingService:
    """Verifies erasure proofs, and replaces a seller's commitment by compare-and-swap."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    evidence: EvidenceStore
    workers: WorkerPool
    schemas: SchemaRegistry
    market_caches: MarketCaches
    clock: MarketClock

    async def get_listing_state(self, seller_id: str) -> ListingState:
        """Return what the ledger lists for `seller_id`."""
        listing = (await self.ledger.get_catalogue()).listings.get(seller_id)
        if listing is None:
            return ListingState()
        commitment = await self.evidence.get_commitment(listing.commitment_id)
        revision_id = commitment.revision.revision_id if commitment.revision else None
        return ListingState(
            listing.commitment_id, commitment.segments, commitment.stored_counts, revision_id
        )

    async def accept_update(self, seller_id: str, encoded_update: bytes) -> None:
        """Verify and store a segment's new version. It is not listed until it is published."""
        try:
            update = decode_update(encoded_update)
            await self._charge_update(seller_id, len(encoded_update))
            reference = SegmentReference(update.segment_id, update.previous_version_id)
            previous = await self._get_own_version(seller_id, reference)
            version = await self.workers.run_job(verify_update, previous, encoded_update)
        except LatticeError as error:
            if error.code not in INVALID_PROOF_CODES:
                raise
            raise RefusedError(RefusalCode.INVALID_REQUEST) from None
        await self.evidence.record_version(version)

    async def publish_listing(self, seller_id: str, request: PublishListing) -> ListingState:
        """Apply `request` unless its `previous_id` is stale, and return the resulting state."""
        previous = await self.ledger.get_listing(seller_id)
        listed_id = previous.commitment_id if previous and previous.is_listed else None
        if request.previous_id == listed_id:
            if request.segments:
                await self._replace_commitment(seller_id, previous, request)
            elif listed_id is not None:
                await self.ledger.delist_commitment(seller_id, listed_id, "retired")
        state = await self.get_listing_state(seller_id)
        return state if request.revision else msgspec.structs.replace(state, revision_id=None)

    async def _replace_commitment(
        self, seller_id: str, previous: Listing | None, request: PublishListing
    ) -> None:
        if previous is not None and not previous.is_listed:
            await self._check_relisting(previous)
        version = previous.version if previous else 0
        commitment = await self._build_commitment(seller_id, request.segments)
        commitment = msgspec.structs.replace(
            commitment,
            stored_counts=request.stored_counts,
            revision=request.revision or msgspec.UNSET,
        )
        if previous is not None:
            await self.evidence.refresh_index()
            commitment = self._inherit_history(commitment, previous.commitment_id)
        await self.evidence.record_commitment(commitment)
        try:
            await self.ledger.publish_commitment(seller_id, commitment.commitment_id, version + 1)
        except LatticeError as error:
            # A concurrent request has changed the listing, and the reply reports its result.
            if error.code is not ErrorCode.COMMITMENT_REPLACED:
                raise
        await delist_if_locked(self.config, self.store, self.ledger, seller_id)

    def _inherit_history(self, commitment: CommitmentEntry, previous_id: str) -> CommitmentEntry:
        """Keep outdated pilots outdated, even if the seller's disk was restored."""
        evidence, revision = self.evidence, commitment.revision
        if earlier := evidence.find_revision(previous_id):
            revision = revision or earlier
            retained_ids = tuple(
                key for key in revision.retained_pilot_ids if not self._is_revised(key, previous_id)
            )
            revision = TrainingRevision(revision.revision_id, retained_ids)
        piloted_ids = evidence.list_piloted_segment_ids(previous_id)
        ended_ids = tuple(key for key in piloted_ids if key not in commitment.segment_ids)
        return msgspec.structs.replace(
            commitment, revision=revision, ended_segment_ids=ended_ids or msgspec.UNSET
        )

    def _is_revised(self, pilot_id: str, commitment_id: str) -> bool:
        if (entry := self.evidence.get_pilot_entry(pilot_id)) is None:
            return False
        planned_ids = entry.job_commitment_ids or (entry.listed_commitment_id or "",)
        return all(self.evidence.is_revised(pilot_id, key, commitment_id) for key in planned_ids)

    async def _check_relisting(self, delisted: Listing) -> None:
        failure_kinds = await reports.list_failure_kinds(self.store, delisted.seller_id)
        if is_locked(self.config, failure_kinds, delisted):
            raise RefusedError(RefusalCode.NOT_APPROVED)

    async def _build_commitment(self, seller_id: str, segments: Segments) -> CommitmentEntry:
        versions = [await self._get_own_version(seller_id, reference) for reference in segments]
        try:
            check_segment_list([version.header for version in versions])
        except LatticeError:
            raise RefusedError(RefusalCode.INVALID_REQUEST) from None
        await self._check_schema(versions)
        copied_ids = await self._find_copied_ids([version.segment_id for version in versions])
        credited = [version for version in versions if version.segment_id not in copied_ids]
        if not (row_count := sum(version.credited_row_count for version in credited)):
            raise RefusedError(RefusalCode.INVALID_REQUEST)
        erased_counts = tuple(
            (item.segment_id, item.erased_counts) for item in credited if any(item.erased_counts)
        )
        min_row_count = sum(map(bound_remaining_rows, credited))
        return CommitmentEntry(
            commitment_id=secrets.token_hex(32),  # A restored store must not repeat a lost ID.
            segments=segments,
            row_count=row_count,
            min_row_count=min_row_count if min_row_count < row_count else msgspec.UNSET,
            copied_segment_ids=copied_ids,
            erased_counts=erased_counts,
            segment_classes=tuple(
                SegmentClasses(item.segment_id, item.header.class_ids, item.header.tested_counts)
                for item in credited
                if erased_counts
            ),
        )

    async def _check_schema(self, versions: Sequence[SegmentVersion]) -> None:
        """Refuse segments of several schemas, and one whose schema is not in the evidence log."""
        if len({version.header.schema_hash for version in versions}) > 1:
            raise RefusedError(RefusalCode.INVALID_REQUEST)
        schema = await self.schemas.resolve_hash(versions[0].header.schema_hash)

        def is_logged() -> bool:
            get_version = self.evidence.get_schema_version
            return all(get_version(version.segment_id) == schema.version for version in versions)

        if not is_logged():
            await self.evidence.refresh_index()
        if not is_logged():
            raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)

    async def _find_copied_ids(self, segment_ids: Sequence[str]) -> tuple[str, ...]:
        if (table := self.evidence.find_commitment(derive_table_id(segment_ids))) is not None:
            return table.copied_segment_ids
        sketches = await asyncio.gather(*map(self.evidence.get_segment_sketch, segment_ids))
        context_file = await self.market_caches.get_context_file(segment_ids[0])
        indices = await self.workers.run_job(market_jobs.find_copies, context_file, sketches)
        return tuple(segment_ids[index] for index in indices)

    async def _get_own_version(self, seller_id: str, reference: SegmentReference) -> SegmentVersion:
        version = await self.evidence.find_version(reference)
        if version is None or version.header.seller_id != seller_id:
            raise RefusedError(RefusalCode.UNKNOWN_COMMITMENT)
        return version

    async def _charge_update(self, seller_id: str, byte_count: int) -> None:
        """Bound the verification time and the storage that one seller can use in a day."""
        now = self.clock()

        def add_bytes(usage: _UpdateUsage | None) -> _UpdateUsage:
            if usage is None or usage.reset_at <= now:
                return _UpdateUsage(now + _DAY_SECONDS, byte_count)
            if usage.byte_count + byte_count > self.config.max_update_bytes_per_day:
                raise RefusedError(RefusalCode.RATE_LIMITED, usage.reset_at - now)
            return _UpdateUsage(usage.reset_at, usage.byte_count + byte_count)

        await self.store.update_object(f"update-usage/{seller_id}", _UpdateUsage, add_bytes)
