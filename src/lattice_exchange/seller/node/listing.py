"""Keeps the exchange's listing equal to the node's segments, and answers for it."""

import logging
import zlib

from msgspec.structs import replace

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.gateway.seller_channel import Channel, RefusedError
from lattice_exchange.protocol.gateway.seller_messages import (
    TRANSIENT_REFUSALS,
    Acknowledgement,
    ListingState,
    PossessionAnswer,
    PossessionChallenge,
    PublishListing,
    RefusalCode,
    SegmentReference,
    Segments,
    SegmentUpdate,
    Welcome,
)
from lattice_exchange.seller.node.outbox import REQUEST_TIMEOUT_SECONDS
from lattice_exchange.seller.node.replicator import SpendingReplicator
from lattice_exchange.seller.node.retransmission import (
    UPDATE_TIMEOUT_SECONDS,
    SegmentRetransmitter,
)
from lattice_exchange.seller.node.worker import Worker
from lattice_exchange.seller.state import revisions, segments
from lattice_exchange.seller.state.database import SellerState
from lattice_exchange.seller.state.documents import Segment
from lattice_exchange.seller.state.segment_files import SegmentFiles
from lattice_exchange.seller.state.sketch_accountant import SketchAccountant

_REJECTED_UPDATE_PROBLEM = (
    "the exchange cannot verify an erasure's update, and the node keeps sending it; ask the "
    "operator"
)

_logger = logging.getLogger(__name__)


class ListingService:
    """Publishes appends, erasures, reissues and retirements."""

    def __init__(self, state: SellerState, replicator: SpendingReplicator, worker: Worker) -> None:
        self._state = state
        self._replicator = replicator
        self._worker = worker
        self.retransmitter = SegmentRetransmitter(state)
        # The latest retransmission's connection and segment list, and what it did not confirm.
        self._retransmission_key: tuple[Channel, Segments] | None = None
        self._unconfirmed_segments: list[Segment] = []

    def record_welcome(self, welcome: Welcome) -> None:
        """Store the listing of `welcome`. One that a restored exchange has lost is no delisting."""
        with self._state.open_transaction():
            listing = self._state.get_listing()
            is_exchange_behind = welcome.delisted_id in ("", *listing.replaced_ids)
            if is_exchange_behind and segments.list_offered_references(self._state):
                listing.is_confirmed = False
                self._state.put_document(listing)
            if welcome.delisted_id and listing.published.commitment_id is None:
                listing.replaced_ids.add(welcome.delisted_id)  # Release 0.2.0 stored none.
                self._state.put_document(listing)
            self.record_listing(
                ListingState(welcome.commitment_id, welcome.segments, welcome.stored_counts)
            )
            revisions.record_published_revision(self._state, welcome.revision_id)
            # Release 0.4.0 withdrew a batch without the pilots that had no segment of it.
            pilot_ids = revisions.list_withdrawn_pilot_ids(self._state)
            if pilot_ids := pilot_ids + revisions.list_untested_pilot_ids(self._state):
                revisions.start_revision(self._state, pilot_ids)

    def has_unpublished_segment(self) -> bool:
        """Return whether the exchange may lack a segment that the next manifest must follow."""
        published = self._state.get_listing().published.segments
        offered = segments.list_offered_references(self._state)
        return not {item.segment_id for item in offered} <= {item.segment_id for item in published}

    def record_listing(self, published: ListingState) -> None:
        """Store what the exchange lists. If it has delisted the node, only the clinic relists."""
        with self._state.open_transaction():
            listing = self._state.get_listing()
            if published.revision_id is not None:
                revisions.record_published_revision(self._state, published.revision_id)
                published = replace(published, revision_id=None)
            if published == listing.published:
                return
            _logger.info("listed commitment_id=%s", published.commitment_id)
            previous_id = listing.published.commitment_id
            if previous_id is not None and previous_id != published.commitment_id:
                listing.replaced_ids.add(previous_id)
            if published.commitment_id in listing.replaced_ids:
                listing.reissued_id = published.commitment_id
            listing.published = published
            self._state.put_document(listing)
            is_expected = listing.is_confirmed and segments.list_offered_references(self._state)
            if is_expected and published.commitment_id is None:
                segments.withdraw_listing(self._state, "the exchange delisted the commitment")

    async def publish_listing(self, channel: Channel) -> None:
        """Send the queued updates, and then the list of segments, until the exchange agrees."""
        while self._is_ready_to_publish():
            segment = self._find_unsent_segment()
            if segment is None and self._is_table_test_due():
                await self._worker.run_job("outdate_changed_sessions")
            elif segment is None and segments.find_due_count_inputs(self._state):
                await self._worker.run_job("update_stored_counts")
            elif segment is None:
                await self._send_segment_list(channel)
            elif segment.are_erasures_paid:
                await self._send_update(segment, channel)
            else:
                self._charge_erasures(segment)

    async def answer_challenge(self, request: PossessionChallenge) -> PossessionAnswer:
        """Prove possession of each segment, or end one whose table has changed."""
        proofs = []
        for segment in self._find_segments(request):
            try:
                proof = await self._worker.run_job("prove_possession", segment, request)
            finally:
                self._find_segments(request)  # An erasure is not a failed self-check.
            if proof is None:
                problem = f"the table of segment {segment.sequence_number} changed after its commit"
                _logger.error(problem)
                with self._state.open_transaction():
                    segments.end_segment(self._state, segment.sequence_number)
                    segments.withdraw_listing(self._state, problem)
                raise RefusedError(RefusalCode.SELF_CHECK_FAILED)
            proofs.append(proof)
        return PossessionAnswer(tuple(proofs))

    def _find_segments(self, request: PossessionChallenge) -> list[Segment]:
        found = segments.find_auditable_segments(self._state, request.segments)
        listing = self._state.get_listing()
        is_published = request.commitment_id == listing.published.commitment_id
        if found is None or (is_published and request.commitment_id in listing.replaced_ids):
            raise RefusedError(RefusalCode.SUPERSEDED)
        return found

    def _is_ready_to_publish(self) -> bool:
        state = self._state
        # A restored disk must not list the records of an erasure that it has lost.
        is_outdated = state.get_settings().pause_reason is not None
        is_outdated |= state.get_store_version().pending_step == "prove"
        is_blocked = is_outdated and state.get_listing().is_offered
        is_blocked |= segments.is_publication_deferred(state)
        return segments.is_publication_pending(state) and not is_blocked

    def _is_table_test_due(self) -> bool:
        return self._state.get_listing().is_offered and revisions.is_table_test_due(self._state)

    def _find_unsent_segment(self) -> Segment | None:
        offered = (
            self._state.list_segments("verified") if self._state.get_listing().is_offered else []
        )
        return next((s for s in offered if s.sent_version_number < s.version_number), None)

    def _charge_erasures(self, first_unpaid: Segment) -> None:
        try:
            with self._state.open_transaction():
                verified = self._state.list_segments("verified")
                unpaid = [segment for segment in verified if not segment.are_erasures_paid]
                SketchAccountant(self._state).charge_erasures(unpaid)
        except LatticeError as error:
            number = first_unpaid.sequence_number
            problem = f"segment {number} ended, without budget to count erasures: {error.message}"
            segments.end_segment(self._state, number, problem)

    async def _send_update(self, segment: Segment, channel: Channel) -> None:
        await self._replicator.confirm_checkpoint(channel)
        version_number = segment.sent_version_number + 1
        path = SegmentFiles(self._state, segment.sequence_number).get_update_path(version_number)
        checksum = zlib.crc32(update := path.read_bytes() if path.exists() else b"")
        if not update or segment.update_checksums.get(version_number, checksum) != checksum:
            problem = f"segment {segment.sequence_number} ended: its files are damaged"
            _logger.error(problem)
            segments.end_segment(self._state, segment.sequence_number, problem)
            return
        try:
            await channel.send_request(
                SegmentUpdate(update),
                Acknowledgement,
                timeout_seconds=UPDATE_TIMEOUT_SECONDS,
            )
        except RefusedError as error:
            if error.code is RefusalCode.INVALID_REQUEST:  # The node has verified it.
                with self._state.edit_settings() as settings:
                    settings.enrollment_problem = _REJECTED_UPDATE_PROBLEM
                raise
            if error.code is not RefusalCode.UNKNOWN_COMMITMENT:
                self._handle_refusal(error)
            else:
                await self._recover_lost_segments(channel, segment)
            return
        with self._state.edit_segment(segment.sequence_number) as stored:
            stored.sent_version_number = version_number
            with self._state.edit_settings() as settings:
                if settings.enrollment_problem == _REJECTED_UPDATE_PROBLEM:
                    settings.enrollment_problem = None

    async def _send_segment_list(self, channel: Channel) -> None:
        await self._replicator.confirm_checkpoint(channel)  # The stored counts are a release.
        with self._state.open_transaction():
            if self._find_unsent_segment() or not self._is_ready_to_publish():
                return
            # A revision that a test has started is a release too.
            if self._is_table_test_due() or not self._replicator.is_spending_confirmed():
                return
            counts = segments.get_offered_counts(self._state)
            revision = revisions.build_revision(self._state)
            is_revised = revision is not None and revisions.is_revision_unlisted(self._state)
            listing, references = (
                self._state.get_listing(),
                segments.list_offered_references(self._state),
            )
        previous_id = listing.published.commitment_id
        is_unchanged = listing.published == ListingState(previous_id, references, counts)
        if is_unchanged and not is_revised and listing.reissued_id != previous_id:
            previous_id = None  # This changes nothing, unless the exchange has delisted the node.
        try:
            published = await channel.send_request(
                PublishListing(previous_id, references, counts, revision),
                ListingState,
                timeout_seconds=REQUEST_TIMEOUT_SECONDS,
            )
        except RefusedError as error:
            if error.code is RefusalCode.UNKNOWN_COMMITMENT and references:
                await self._recover_lost_segments(channel)
                return
            self._handle_refusal(error)
            if not references:
                raise
            return
        with self._state.open_transaction():
            self.record_listing(published)
            if published.segments == segments.list_offered_references(self._state):
                with self._state.edit_listing() as current:
                    current.is_confirmed, current.deferred_ids = True, set()
        is_ignored = replace(published, revision_id=None) == listing.published
        if is_ignored and published.commitment_id == previous_id and references:
            raise RefusedError(RefusalCode.UNAVAILABLE)  # The exchange ignored a valid request.

    async def _recover_lost_segments(
        self, channel: Channel, refused_segment: Segment | None = None
    ) -> None:
        """Retransmit each version that is not listed, oldest segment first.

        If the refusal recurs after that, end `refused_segment` or the last unconfirmed one.
        """
        key = (channel, segments.list_offered_references(self._state))
        if key != self._retransmission_key:
            listed = self._state.get_listing().published.segments
            known_references, unconfirmed_segments = set(listed), []
            try:
                for segment in self._state.list_segments("verified"):
                    if segment.reference in listed:
                        continue
                    if not await self.retransmitter.retransmit_segment(segment, channel):
                        unconfirmed_segments.append(segment)
                    elif (
                        segment.reference and segment.sent_version_number == segment.version_number
                    ):
                        known_references.add(segment.reference)
            except RefusedError as error:
                if error.code is not RefusalCode.NOT_APPROVED:
                    if is_paused := error.code is RefusalCode.PAUSED:
                        self._defer_segments(segment.sequence_number)
                    await self._publish_known_segments(channel, known_references, is_paused)
                    raise
                self._handle_refusal(error)
            else:
                self._retransmission_key, self._unconfirmed_segments = key, unconfirmed_segments
            return
        if refused_segment is None and not self._unconfirmed_segments:
            self._retransmission_key = None
            self._handle_refusal(RefusedError(RefusalCode.UNKNOWN_COMMITMENT))
            return
        number = (refused_segment or self._unconfirmed_segments.pop()).sequence_number
        problem = f"segment {number} ended: the exchange has lost it, and cannot verify it again"
        _logger.error(problem)
        segments.end_segment(self._state, number, problem)

    def _defer_segments(self, first_sequence_number: int) -> None:
        with self._state.edit_listing() as listing:
            listing.deferred_ids = {
                segment.reference.segment_id
                for segment in self._state.list_segments("verified")
                if segment.reference and segment.sequence_number >= first_sequence_number
            }

    async def _publish_known_segments(
        self, channel: Channel, known_references: set[SegmentReference], is_paused: bool
    ) -> None:
        """Replace an outdated commitment while the segments that the exchange lacks must wait.

        A short refusal does so only for a withdrawn segment. An empty list delists the node.
        """
        with self._state.edit_listing() as listing:
            published, offered = listing.published, segments.list_offered_references(self._state)
            offered_ids = {reference.segment_id for reference in offered}
            is_withdrawn = any(item.segment_id not in offered_ids for item in published.segments)
            references = tuple(reference for reference in offered if reference in known_references)
            is_outdated = segments.is_commitment_superseded(listing)
            is_outdated |= not set(references) <= set(published.segments)
            if not (is_withdrawn or (is_paused and is_outdated)):
                return
            listing.is_confirmed = False  # So that the node does not take it for a delisting.
        await self._replicator.confirm_checkpoint(channel)
        revision = revisions.build_revision(self._state)
        self.record_listing(
            await channel.send_request(
                PublishListing(published.commitment_id, references, revision=revision),
                ListingState,
                timeout_seconds=REQUEST_TIMEOUT_SECONDS,
            )
        )

    def _handle_refusal(self, error: RefusedError) -> None:
        if error.code in TRANSIENT_REFUSALS:
            raise error
        problem = f"the exchange refused the listing: {error.code}"
        _logger.error(problem)
        with self._state.open_transaction():
            segments.withdraw_listing(self._state, problem)
            if error.code is RefusalCode.NOT_APPROVED:
                segments.record_lockout(self._state)
