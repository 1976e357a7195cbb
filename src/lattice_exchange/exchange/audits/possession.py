"""Possession audits: proof that a seller still holds the table it committed to.

An audit runs at the node that holds the seller's connection. Its seed is stored before it is sent
and deleted only with the verdict, so a seller that stalls is asked the same question by whichever
node it meets next. One audit covers every payment that was held before its seed was drawn.
"""

import asyncio
import os
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

import msgspec
from prometheus_client import Counter

from lattice_exchange.audit.errors import INVALID_PROOF_CODES
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.parameters import SEED_SIZE
from lattice_exchange.audit.possession import PossessionChallenge, verify_possession
from lattice_exchange.exchange.audits.reports import build_report_puts, create_audit_id
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.node_context import NodeContext
from lattice_exchange.exchange.sellers.relay_messages import (
    AuditOutcome,
    AuditRequest,
    AuditVerdict,
)
from lattice_exchange.exchange.sellers.router import SellerRouter
from lattice_exchange.exchange.sellers.session import SellerSession, SellerSilentError, send_request
from lattice_exchange.protocol import seller_messages
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.seller_channel import RefusedError
from lattice_exchange.store.base import Store

AUDIT_FAILED_REASON = "audit_failed"
SCHEDULE_INTERVAL_SECONDS = 1.0

_VERDICT_WAIT_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 0.25
_SUSPEND_TIMEOUT_SECONDS = 10.0

_random = random.SystemRandom()


class _PendingAudit(msgspec.Struct, frozen=True):
    challenge: PossessionChallenge
    kind: str
    format_version: int = 1


@dataclass
class _Progress:
    """The holds that wait for an audit of one commitment, and those that one has covered."""

    commitment_id: str
    requested_sequence: int = 0
    covered_sequence: int = 0
    is_waiting_for_seller: bool = False
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


async def _has_pending_audit(store: Store, seller_id: str, commitment_id: str) -> bool:
    """Return whether a seed has been drawn for `commitment_id` and not yet answered."""
    pending = await store.get_object(_build_pending_key(seller_id), _PendingAudit)
    return pending is not None and pending.challenge.commitment_id == commitment_id


async def refresh_overdue_flag(node: NodeContext, session: SellerSession) -> None:
    """Withhold the seller from quotes exactly if its listed commitment has an unanswered seed."""
    listing = (await node.ledger.get_catalogue()).listings.get(session.seller_id)
    session.set_audit_overdue(
        listing is not None
        and await _has_pending_audit(node.store, session.seller_id, listing.commitment_id)
    )


class PossessionAuditor:
    """Audits sellers before each payout, and at random times."""

    def __init__(self, node: NodeContext, router: SellerRouter) -> None:
        self._node = node
        self._router = router
        self._progress: dict[str, _Progress] = {}
        self._audits: KeyedTasks[AuditOutcome] = KeyedTasks("possession audit")
        self._verdict_counter = Counter(
            "lattice_possession_audits",
            "Possession audits that reached a verdict at this node.",
            ["kind", "outcome"],
            registry=node.metrics.registry,
        )

    async def audit_for_payment(self, request: AuditRequest) -> AuditOutcome:
        """Return `passed`, `failed`, `replaced`, or `silent` once the audit timeout has passed.

        The seller may be connected to any node, and may fail over meanwhile.
        """
        deadline = time.monotonic() + self._node.config.market.audit_timeout_seconds
        while True:
            # Only an attempt that starts after the deadline gives up, so a pause of this process
            # is not taken for the seller's silence.
            is_last_attempt = time.monotonic() >= deadline
            outcome = await self._request_verdict(request)
            if outcome == "verifying":
                deadline = time.monotonic() + self._node.config.market.audit_timeout_seconds
            elif outcome != "silent" or is_last_attempt:
                return outcome
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def audit_locally(self, request: AuditRequest) -> AuditVerdict:
        """Start or join the audit of a seller connected to this node, and briefly wait for it."""
        progress = self._get_progress(request.commitment_id)
        progress.requested_sequence = max(progress.requested_sequence, request.hold_sequence)
        while progress.covered_sequence < request.hold_sequence:
            audit = self._start_audit(request.seller_id, progress, "payment")
            await asyncio.wait([audit], timeout=_VERDICT_WAIT_SECONDS)
            if not audit.done():
                return AuditVerdict("silent" if progress.is_waiting_for_seller else "verifying")
            if audit.result() != "passed":
                return AuditVerdict(audit.result())
        return AuditVerdict("passed")

    async def schedule_audits(self) -> None:
        """Repeat overdue audits and start random ones. Call every `SCHEDULE_INTERVAL_SECONDS`."""
        interval_seconds = self._node.config.market.random_audit_interval_seconds
        for seller_id, session in self._router.sessions.items():
            presence = session.presence
            if presence is None or not presence.is_responsive:
                continue
            is_drawn = _random.random() < SCHEDULE_INTERVAL_SECONDS / interval_seconds
            commitment_id = presence.heartbeat.commitment_id
            if commitment_id is not None and (is_drawn or presence.is_audit_overdue):
                self._start_audit(seller_id, self._get_progress(commitment_id), "random")

    @asynccontextmanager
    async def suspend_audits(self, seller_id: str, commitment_id: str) -> AsyncIterator[None]:
        """Wait for the running audit of a local seller, and draw no seed while the context is open.

        Raises:
            SellerSilentError: A seed of `commitment_id` remains unanswered.
        """
        lock = self._get_progress(commitment_id).lock
        try:
            async with asyncio.timeout(_SUSPEND_TIMEOUT_SECONDS):
                await lock.acquire()
        except TimeoutError:
            raise SellerSilentError("an audit is running") from None
        try:
            if await _has_pending_audit(self._node.store, seller_id, commitment_id):
                raise SellerSilentError("an audit is overdue")
            yield
        finally:
            lock.release()

    async def close(self) -> None:
        """Cancel running audits. Their stored seeds remain to be answered."""
        await self._audits.close()

    async def _request_verdict(self, request: AuditRequest) -> AuditOutcome:
        peer_url = self._router.get_peer_url(request.seller_id)
        if peer_url is None:
            return (await self.audit_locally(request)).outcome
        try:
            timeout_seconds = 2.5 * _VERDICT_WAIT_SECONDS
            reply = await self._router.request_peer(
                peer_url, request, AuditVerdict, timeout_seconds
            )
        except SellerSilentError:
            return "silent"
        return reply.outcome

    def _get_progress(self, commitment_id: str) -> _Progress:
        progress = self._progress.get(commitment_id)
        if progress is None:
            progress = self._progress[commitment_id] = _Progress(commitment_id)
        return progress

    def _start_audit(
        self, seller_id: str, progress: _Progress, kind: str
    ) -> asyncio.Task[AuditOutcome]:
        async def run_when_unlocked() -> AuditOutcome:
            async with progress.lock:
                return await self._run_audit(seller_id, progress, kind)

        return self._audits.start_task(progress.commitment_id, run_when_unlocked)

    async def _run_audit(self, seller_id: str, progress: _Progress, kind: str) -> AuditOutcome:
        listing = await self._node.ledger.get_listing(seller_id)
        is_current = listing is not None and listing.commitment_id == progress.commitment_id
        session = self._router.sessions.get(seller_id)
        if listing is None or not is_current or not listing.is_listed:
            self._progress.pop(progress.commitment_id, None)
            if session is not None:
                await refresh_overdue_flag(self._node, session)
            has_failed = listing is not None and listing.delisting_reason == AUDIT_FAILED_REASON
            return "failed" if is_current and has_failed else "replaced"
        if session is None:
            return "silent"

        hold_sequence = progress.requested_sequence
        challenge = PossessionChallenge(
            progress.commitment_id, create_audit_id(), os.urandom(SEED_SIZE)
        )
        pending, revision = await self._store_seed(seller_id, _PendingAudit(challenge, kind))
        try:
            failure = await self._check_possession(session, pending.challenge, progress)
        except SellerSilentError:
            session.set_audit_overdue(True)
            return "silent"
        await self._record_verdict(seller_id, pending, revision, failure)
        session.set_audit_overdue(False)
        if failure is not None:
            return "failed"
        if pending.challenge == challenge:  # An older seed may predate the holds.
            progress.covered_sequence = hold_sequence
        return "passed"

    async def _store_seed(self, seller_id: str, fresh: _PendingAudit) -> tuple[_PendingAudit, str]:
        """Return the commitment's unanswered audit and its revision, storing `fresh` if none is."""
        store, key = self._node.store, _build_pending_key(seller_id)
        expected_revision = None
        while True:
            encoded = msgspec.msgpack.encode(fresh)
            if revision := await store.compare_and_swap(key, expected_revision, encoded):
                return fresh, revision
            document = await store.get(key)
            expected_revision = None if document is None else document.revision
            if document is not None:
                pending = document.decode(_PendingAudit)
                if pending.challenge.commitment_id == fresh.challenge.commitment_id:
                    return pending, document.revision

    async def _check_possession(
        self, session: SellerSession, challenge: PossessionChallenge, progress: _Progress
    ) -> str | None:
        """Return why the seller failed `challenge`, or None if it passed."""
        request = seller_messages.PossessionChallenge(
            challenge.commitment_id, challenge.audit_id, challenge.seed
        )
        timeout_seconds = self._node.config.market.audit_timeout_seconds
        progress.is_waiting_for_seller = True
        try:
            answer = await send_request(
                session.channel, request, seller_messages.PossessionAnswer, timeout_seconds
            )
        except RefusedError as error:
            return f"the seller refused: {error.code}"
        finally:
            progress.is_waiting_for_seller = False
        manifest = await self._node.evidence.get_manifest(challenge.commitment_id)
        return await self._node.workers.run_urgent(
            _find_proof_error, manifest, challenge, answer.proof
        )

    async def _record_verdict(
        self, seller_id: str, pending: _PendingAudit, revision: str, failure: str | None
    ) -> None:
        commitment_id = pending.challenge.commitment_id
        if failure is not None:
            # Delisting comes first: after a crash here, the stored seed is asked again.
            await self._node.ledger.delist_commitment(seller_id, commitment_id, AUDIT_FAILED_REASON)
        report = AuditReport(
            audit_id=pending.challenge.audit_id,
            seller_id=seller_id,
            commitment_id=commitment_id,
            kind=pending.kind,
            outcome="passed" if failure is None else "failed",
            reason=failure or "",
            created_at=time.time(),
        )
        key = _build_pending_key(seller_id)
        await self._node.store.write(
            build_report_puts(report), [key], expected_revisions={key: revision}
        )
        self._verdict_counter.labels(report.kind, report.outcome).inc()


def _find_proof_error(manifest: bytes, challenge: PossessionChallenge, proof: bytes) -> str | None:
    """Verify `proof` in a worker process. A failure of the worker is raised, not returned."""
    decoded_manifest = decode_manifest(manifest)
    try:
        verify_possession(decoded_manifest, challenge, proof)
    except LatticeError as error:
        if error.code not in INVALID_PROOF_CODES:
            raise
        return error.message
    return None


def _build_pending_key(seller_id: str) -> str:
    return f"audit/pending/{seller_id}"
