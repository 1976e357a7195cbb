"""Decides when a seller must prove that it still holds every segment that it lists.

An audit runs at the node that holds the seller's connection. One audit covers every payment that
was held before its seed was drawn.
"""

import asyncio
import random
import time
from dataclasses import dataclass

from msgspec.structs import replace

from lattice_exchange.exchange.audits.challenges import Challenger
from lattice_exchange.exchange.audits.locks import AUDIT_FAILED_REASON
from lattice_exchange.exchange.gateway.consent_feed import ConsentFeed
from lattice_exchange.exchange.gateway.relay_messages import (
    AuditOutcome,
    AuditRequest,
    AuditVerdict,
)
from lattice_exchange.exchange.gateway.router import SellerRouter
from lattice_exchange.exchange.gateway.session import (
    SellerSession,
    SellerUnresponsiveError,
)
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.tracing.spans import (
    Span,
    SpanScope,
    attach_remote_span,
    attach_span,
    create_shared_span,
    get_request_id,
    start_span,
)

SCHEDULE_INTERVAL_SECONDS = 1.0
SEED_POLL_INTERVAL_SECONDS = 2.0

_VERDICT_WAIT_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 0.25
# Sellers stay connected through a shorter outage of their gateway.
_MIN_RECONNECTION_OUTAGE_SECONDS = 5.0

_random = random.SystemRandom()


@dataclass
class _Progress:
    """The holds that wait for an audit of one commitment, and those that one has covered."""

    commitment_id: str
    requested_sequence: int = 0
    covered_sequence: int = 0
    covering_audit_id: str = ""
    is_waiting_for_seller: bool = False
    span: Span | None = None


@dataclass(kw_only=True)
class PossessionAuditor:
    """Audits sellers before each payout, and at random times."""

    config: MarketConfig
    ledger: Ledger
    router: SellerRouter
    challenger: Challenger
    consents: ConsentFeed

    def __post_init__(self) -> None:
        self._progress: dict[tuple[str, str], _Progress] = {}
        self._audits: KeyedTasks[AuditOutcome] = KeyedTasks("possession audit")

    async def audit_for_payment(self, request: AuditRequest) -> AuditVerdict:
        """Return `passed`, `failed`, `replaced`, or `unresponsive` after the audit timeout.

        The seller may be connected to any node, and may fail over meanwhile. An outage of this node
        restarts the timeout, because the seller may have to connect again after it.
        """
        deadline = time.monotonic() + self.config.audit_timeout_seconds
        while True:
            # Only an attempt that starts after the deadline gives up, so a pause of this process
            # is not taken for the seller's silence.
            recovered_at = self.challenger.outages.get_outage_end(_MIN_RECONNECTION_OUTAGE_SECONDS)
            deadline = max(deadline, recovered_at + self.config.audit_timeout_seconds)
            is_last_attempt = time.monotonic() >= deadline
            verdict = await self._request_verdict(request)
            if verdict.outcome == "verifying":
                deadline = time.monotonic() + self.config.audit_timeout_seconds
            elif verdict.outcome != "unresponsive" or is_last_attempt:
                return verdict
            with start_span("audit.retry_delay", "queue", seller_id=request.seller_id):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def audit_locally(self, request: AuditRequest) -> AuditVerdict:
        """Start or join the audit of a seller connected to this node, and briefly wait for it."""
        progress = self._get_progress(request.seller_id, request.commitment_id)
        progress.requested_sequence = max(progress.requested_sequence, request.hold_sequence)
        while progress.covered_sequence < request.hold_sequence:
            audit = self._start_audit(request.seller_id, progress, "payment")
            with start_span("audit.wait", seller_id=request.seller_id):
                attach_span(progress.span)
                await asyncio.wait([audit], timeout=_VERDICT_WAIT_SECONDS)
            if not audit.done():
                return AuditVerdict(
                    "unresponsive" if progress.is_waiting_for_seller else "verifying"
                )
            if audit.result() != "passed":
                return AuditVerdict(audit.result())
        return AuditVerdict("passed", progress.covering_audit_id)

    async def schedule_audits(self) -> None:
        """Repeat overdue audits and start random ones. Call every `SCHEDULE_INTERVAL_SECONDS`."""
        interval_seconds = self.config.random_audit_interval_seconds
        for seller_id, session in self.router.sessions.items():
            presence = session.presence
            if presence is None or not presence.is_responsive:
                continue
            is_drawn = _random.random() < SCHEDULE_INTERVAL_SECONDS / interval_seconds
            commitment_id = presence.heartbeat.commitment_id
            if commitment_id is not None and (is_drawn or session.has_pending_audit):
                self._start_audit(seller_id, self._get_progress(seller_id, commitment_id), "random")

    async def poll_stored_seeds(self) -> None:
        """Find the seeds that other nodes have stored. Call every `SEED_POLL_INTERVAL_SECONDS`.

        A former gateway's write can commit after the seller's greeting, as after a partition.
        """
        if not self.router.sessions:
            return
        for seller_id in await self.challenger.list_challenged_sellers():
            session = self.router.sessions.get(seller_id)
            if session is not None and not session.has_pending_audit:
                session.tasks.start_task("seed", self.challenger.refresh_pending_flag, session)

    async def close(self) -> None:
        """Cancel running audits. Their stored seeds remain to be answered."""
        await self._audits.close()

    async def _request_verdict(self, request: AuditRequest) -> AuditVerdict:
        remote = self.router.find_remote_presence(request.seller_id)
        if remote is None:
            return await self.audit_locally(request)
        try:
            timeout_seconds = 2.5 * _VERDICT_WAIT_SECONDS
            request = replace(request, request_id=get_request_id())
            with start_span("node.call", "remote", method="audit", url=remote.gateway_url):
                verdict = await self.router.request_peer(
                    remote, request, AuditVerdict, timeout_seconds
                )
                attach_remote_span(verdict.span)
            return verdict
        except SellerUnresponsiveError:
            return AuditVerdict("unresponsive")

    def _get_progress(self, seller_id: str, commitment_id: str) -> _Progress:
        """A heartbeat can name any `commitment_id`, so the key includes the seller that sent it."""
        return self._progress.setdefault((seller_id, commitment_id), _Progress(commitment_id))

    def _start_audit(
        self, seller_id: str, progress: _Progress, kind: str
    ) -> asyncio.Task[AuditOutcome]:
        async def run_in_span() -> AuditOutcome:
            with SpanScope(progress.span):
                return await self._run_audit(seller_id, progress, kind)

        key = seller_id, progress.commitment_id
        if (task := self._audits.get_task(key)) is None or task.done():
            progress.span = create_shared_span("audit.run")  # Several payments may wait for it.
        return self._audits.start_task(key, run_in_span)

    async def _run_audit(self, seller_id: str, progress: _Progress, kind: str) -> AuditOutcome:
        listing = await self.ledger.get_listing(seller_id)
        is_current = listing is not None and listing.commitment_id == progress.commitment_id
        session = self.router.sessions.get(seller_id)
        if listing is None or not is_current or not listing.is_listed:
            self._progress.pop((seller_id, progress.commitment_id), None)
            if session is not None:
                await self.challenger.refresh_overdue_flag(session)
            has_failed = listing is not None and listing.delisting_reason == AUDIT_FAILED_REASON
            if has_failed:
                await self.challenger.finish_failure(seller_id)
            return "failed" if is_current and has_failed else "replaced"
        if session is None:
            return "unresponsive"
        return await self._challenge_seller(session, progress, kind)

    async def _challenge_seller(
        self, session: SellerSession, progress: _Progress, kind: str
    ) -> AuditOutcome:
        hold_sequence = progress.requested_sequence
        audit = await self.challenger.store_seed(session.seller_id, progress.commitment_id, kind)
        if audit.pending.failure is not None:
            async with session.listing_lock:
                await self.challenger.finish_failure(session.seller_id)
            return "failed"
        progress.is_waiting_for_seller = True
        try:
            with start_span("clinic.proof", "remote", seller_id=session.seller_id):
                answer = await self.challenger.request_proof(session, audit)
        except SellerUnresponsiveError as error:
            self.challenger.record_silence(session, audit, error)
            return "replaced" if error.cause == RefusalCode.SUPERSEDED else "unresponsive"
        finally:
            progress.is_waiting_for_seller = False
        async with session.listing_lock:
            failure = await self.challenger.find_failure(audit, answer)
            await self.challenger.record_verdict(audit, failure)
            session.set_audit_overdue(False)
        if failure is not None:
            return "failed"
        if audit.is_fresh:  # An older seed may predate the holds.
            # The policy that preceded the answer must reach the ledger before their payouts.
            await self.consents.store_consent(session.seller_id)
            progress.covered_sequence = hold_sequence
            progress.covering_audit_id = audit.pending.challenge.audit_id
        return "passed"
