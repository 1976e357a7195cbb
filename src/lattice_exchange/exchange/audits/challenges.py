"""One possession challenge, from its stored seed to its recorded verdict.

The seed is stored before it is sent and deleted only with the verdict, so a seller that stalls is
sent the same seed by whichever node it connects to next, and for whichever commitment it lists.
"""

import asyncio
import os
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

import msgspec
from prometheus_client import Counter

from lattice_exchange.audit.parameters import SEED_SIZE
from lattice_exchange.audit.possession import PossessionChallenge
from lattice_exchange.exchange.audits.audit_jobs import find_proof_error
from lattice_exchange.exchange.audits.audit_log import write_with_report
from lattice_exchange.exchange.audits.locks import (
    AUDIT_FAILED_REASON,
    delist_if_locked,
    delist_seller,
)
from lattice_exchange.exchange.audits.reports import build_report_puts, create_audit_id
from lattice_exchange.exchange.gateway.outages import OutageTracker
from lattice_exchange.exchange.gateway.session import (
    SellerSession,
    SellerUnresponsiveError,
    send_request,
)
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.protocol.errors import ErrorCode, suppress_error
from lattice_exchange.protocol.gateway import seller_messages
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.store.base import MarketClock, Put, Store

_PENDING_PREFIX = "audit/pending/"
# A payment waits for the verdict, and another job can hold a worker for as long as a hold lasts.
_WORKER_TIMEOUT_SECONDS = 15.0


class _Failure(msgspec.Struct, frozen=True):
    """A failed answer for `commitment_id`, and the payments to it that were held then."""

    commitment_id: str
    reason: str
    payment_ids: frozenset[str]


class PendingAudit(msgspec.Struct, frozen=True):
    """A challenge that has no verdict yet. It also applies to the successors of its commitment.

    Attributes:
        due_at: Until this Unix time, a seller that changes its gateway is not late.
        drawn_at: The Unix time at which the seed was drawn.
        failure: Stored before the delisting, so that any node can finish a verdict after a crash.
    """

    challenge: PossessionChallenge
    kind: str
    format_version: int = 1
    due_at: float = 0.0
    drawn_at: float = 0.0
    failure: _Failure | None = None


class StoredAudit(msgspec.Struct, frozen=True):
    """A `PendingAudit` in the store. `is_fresh` is false if an earlier attempt drew its seed."""

    seller_id: str
    commitment_id: str
    pending: PendingAudit
    revision: str
    is_fresh: bool


@dataclass(kw_only=True)
class Challenger:
    """The steps of one audit, in order."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    metrics: NodeMetrics
    evidence: EvidenceStore
    workers: WorkerPool
    outages: OutageTracker
    clock: MarketClock

    def __post_init__(self) -> None:
        self._verdict_counter = Counter(
            "lattice_possession_audits",
            "Possession audits that reached a verdict at this node.",
            ["kind", "outcome"],
            registry=self.metrics.registry,
        )

    async def refresh_overdue_flag(self, session: SellerSession) -> None:
        """Withhold a seller whose unanswered seed is late, or predates its listed commitment."""
        listing = (await self.ledger.get_catalogue()).listings.get(session.seller_id)
        if listing is None or (pending := await self._find_pending(session.seller_id)) is None:
            session.set_audit_overdue(False)
            return
        is_superseded = pending.challenge.commitment_id != listing.commitment_id
        is_late = self.clock() > pending.due_at and not self._is_deadline_extended(pending)
        session.set_audit_overdue(is_superseded or is_late)
        session.has_pending_audit = True

    async def list_challenged_sellers(self) -> list[str]:
        """Return the IDs of the sellers that have a stored seed. The result may be stale."""
        keys: list[str] = []
        while page := await self.store.scan_documents(
            _PENDING_PREFIX, after=keys[-1] if keys else None, allow_stale=True
        ):
            keys += [document.key for document in page]
        return [key.removeprefix(_PENDING_PREFIX) for key in keys]

    async def refresh_pending_flag(self, session: SellerSession) -> None:
        """Have any stored seed sent. The seller may never have received it, so it is not late."""
        async with session.listing_lock:
            await self.finish_failure(session.seller_id)
            if await self._find_pending(session.seller_id) is not None:
                session.has_pending_audit = True

    def record_silence(
        self, session: SellerSession, audit: StoredAudit, error: SellerUnresponsiveError
    ) -> None:
        """Have the seed sent again, and withhold the seller if its time has run out."""
        if error.cause == ConnectionError.__name__:
            return  # Its next greeting decides.
        is_late = error.cause == TimeoutError.__name__ or self.clock() > audit.pending.due_at
        if error.cause == seller_messages.RefusalCode.SUPERSEDED or (
            is_late and not self._is_deadline_extended(audit.pending)
        ):
            session.set_audit_overdue(True)
        session.has_pending_audit = True

    async def store_seed(self, seller_id: str, commitment_id: str, kind: str) -> StoredAudit:
        """Return the seller's unanswered audit, storing a new one if it has none."""
        fresh = _draw_audit(commitment_id, kind, self.clock(), self.config.audit_timeout_seconds)
        store, key = self.store, _build_pending_key(seller_id)
        while True:
            if revision := await store.compare_and_swap(key, None, msgspec.msgpack.encode(fresh)):
                return StoredAudit(seller_id, commitment_id, fresh, revision, is_fresh=True)
            if (document := await store.get_document(key)) is not None:
                pending = document.decode(PendingAudit)
                is_fresh = pending == fresh
                return StoredAudit(seller_id, commitment_id, pending, document.revision, is_fresh)

    async def request_proof(
        self, session: SellerSession, audit: StoredAudit
    ) -> Sequence[bytes] | RefusedError:
        """Return the seller's proof or its final refusal, or raise `SellerUnresponsiveError`."""
        challenge = audit.pending.challenge
        segments = (await self.evidence.get_commitment(audit.commitment_id)).segments
        request = seller_messages.PossessionChallenge(
            audit.commitment_id, challenge.audit_id, challenge.seed, segments
        )
        timeout_seconds = self.config.audit_timeout_seconds
        try:
            answer = await send_request(
                session.channel, request, seller_messages.PossessionAnswer, timeout_seconds
            )
        except RefusedError as error:
            return error
        return answer.proofs

    async def find_failure(
        self, audit: StoredAudit, answer: Sequence[bytes] | RefusedError
    ) -> str | None:
        """Return why `answer` fails the audit, or None if it passes."""
        if isinstance(answer, RefusedError):
            return f"the seller refused: {answer.code}"
        versions = await self.evidence.get_versions(audit.commitment_id)
        arguments = versions, audit.pending.challenge, answer
        with suppress(TimeoutError), suppress_error(ErrorCode.UNAVAILABLE):
            async with asyncio.timeout(_WORKER_TIMEOUT_SECONDS):
                return await self.workers.run_urgent(find_proof_error, *arguments)
        # Only this node has the seller's connection, so no other one can take the audit over.
        return await asyncio.to_thread(find_proof_error, *arguments)

    async def record_verdict(self, audit: StoredAudit, failure: str | None) -> None:
        """Store the report. A failure delists the seller, and draws a seed for a successor."""
        seller_id, challenge = audit.seller_id, audit.pending.challenge
        payment_ids: set[str] = set()
        if failure is not None:
            stored = audit.pending.failure
            payment_ids |= stored.payment_ids if stored else set()
            payment_ids |= await self._find_held_payment_ids(audit.commitment_id)
            if stored is None:
                stored = _Failure(audit.commitment_id, failure, frozenset(payment_ids))
                audit = await self._store_failure(audit, stored)
            await delist_seller(self.ledger, seller_id, AUDIT_FAILED_REASON)
            payment_ids |= await self._find_held_payment_ids(audit.commitment_id)
        report = AuditReport(
            audit_id=challenge.audit_id,
            seller_id=seller_id,
            commitment_id=audit.commitment_id,
            kind=audit.pending.kind,
            outcome="passed" if failure is None else "failed",
            reason=failure or "",
            created_at=self.clock(),
            voided_payment_ids=sorted(payment_ids),
        )
        key = _build_pending_key(seller_id)
        puts, deletes = build_report_puts(report), [key]
        if failure is not None:
            successor_audit = PendingAudit(
                _draw_challenge(audit.commitment_id, self.clock()),
                "random",
                due_at=0.0,
                drawn_at=0.0,
            )
            puts, deletes = [*puts, Put(key, msgspec.msgpack.encode(successor_audit))], []
        await write_with_report(
            self.store, report, puts, deletes, expected_revisions={key: audit.revision}
        )
        self._verdict_counter.labels(report.kind, report.outcome).inc()
        if failure is not None:
            await delist_if_locked(self.config, self.store, self.ledger, seller_id)

    async def finish_failure(self, seller_id: str) -> None:
        """Record the verdict of a stored failure, if a crash has interrupted it."""
        if (document := await self.store.get_document(_build_pending_key(seller_id))) is None:
            return
        if failure := (pending := document.decode(PendingAudit)).failure:
            audit = StoredAudit(seller_id, failure.commitment_id, pending, document.revision, False)
            await self.record_verdict(audit, failure.reason)

    async def _store_failure(self, audit: StoredAudit, failure: _Failure) -> StoredAudit:
        """Return `audit` with its new revision, or unchanged if another node has replaced it."""
        encoded = msgspec.msgpack.encode(msgspec.structs.replace(audit.pending, failure=failure))
        key = _build_pending_key(audit.seller_id)
        revision = await self.store.compare_and_swap(key, audit.revision, encoded)
        return msgspec.structs.replace(audit, revision=revision or audit.revision)

    async def _find_pending(self, seller_id: str) -> PendingAudit | None:
        """Only a seller that has a pending audit needs the primary for its greeting."""
        key = _build_pending_key(seller_id)
        is_stored = await self.store.get_replica_copies([key])
        return await self.store.get_object(key, PendingAudit) if is_stored else None

    def _is_deadline_extended(self, pending: PendingAudit) -> bool:
        """An outage of this node before `pending.due_at` restarts the seller's timeout."""
        recovery_seconds = self.outages.measure_recovery(pending.drawn_at, pending.due_at)
        return recovery_seconds < pending.due_at - pending.drawn_at

    async def _find_held_payment_ids(self, commitment_id: str) -> set[str]:
        return {
            payment.payment_id
            for payment in await self.ledger.list_held_payments()
            if any(line.commitment_id == commitment_id for line in payment.lines)
        }


def _draw_challenge(commitment_id: str, drawn_at: float) -> PossessionChallenge:
    return PossessionChallenge(commitment_id, create_audit_id(drawn_at), os.urandom(SEED_SIZE))


def _draw_audit(
    commitment_id: str, kind: str, drawn_at: float, timeout_seconds: float
) -> PendingAudit:
    challenge = _draw_challenge(commitment_id, drawn_at)
    return PendingAudit(challenge, kind, due_at=drawn_at + timeout_seconds, drawn_at=drawn_at)


def _build_pending_key(seller_id: str) -> str:
    return _PENDING_PREFIX + seller_id
