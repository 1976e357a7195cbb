"""One possession challenge, from its stored seed to its recorded verdict.

The seed is stored before it is sent and deleted only with the verdict, so a seller that stalls is
sent the same seed by whichever node it connects to next.
"""

import os
import time
from dataclasses import dataclass

import msgspec
from prometheus_client import Counter

from lattice_exchange.audit.errors import INVALID_PROOF_CODES
from lattice_exchange.audit.manifest import decode_manifest
from lattice_exchange.audit.parameters import SEED_SIZE
from lattice_exchange.audit.possession import PossessionChallenge, verify_possession
from lattice_exchange.exchange.audits.reports import build_report_puts, create_audit_id
from lattice_exchange.exchange.background import Clock
from lattice_exchange.exchange.gateway.session import SellerSession, send_request
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol import seller_messages
from lattice_exchange.protocol.api_operator import AuditReport
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.seller_channel import RefusedError
from lattice_exchange.store.base import Store

AUDIT_FAILED_REASON = "audit_failed"


class PendingAudit(msgspec.Struct, frozen=True):
    """A challenge that has no verdict yet."""

    challenge: PossessionChallenge
    kind: str
    format_version: int = 1


class StoredAudit(msgspec.Struct, frozen=True):
    """A `PendingAudit` in the store. `is_fresh` is false if an earlier attempt drew its seed."""

    seller_id: str
    pending: PendingAudit
    revision: str
    is_fresh: bool


async def has_pending_audit(store: Store, seller_id: str, commitment_id: str) -> bool:
    """Return whether a seed has been drawn for `commitment_id` and not yet answered."""
    pending = await store.get_object(_build_pending_key(seller_id), PendingAudit)
    return pending is not None and pending.challenge.commitment_id == commitment_id


@dataclass(kw_only=True)
class Challenger:
    """The steps of one audit, in order."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    metrics: NodeMetrics
    evidence: EvidenceStore
    workers: WorkerPool
    clock: Clock = time.time

    def __post_init__(self) -> None:
        self._verdict_counter = Counter(
            "lattice_possession_audits",
            "Possession audits that reached a verdict at this node.",
            ["kind", "outcome"],
            registry=self.metrics.registry,
        )

    async def refresh_overdue_flag(self, session: SellerSession) -> None:
        """Withhold the seller from quotes exactly if its listing has an unanswered seed."""
        listing = (await self.ledger.get_catalogue()).listings.get(session.seller_id)
        session.set_audit_overdue(
            listing is not None
            and await has_pending_audit(self.store, session.seller_id, listing.commitment_id)
        )

    async def store_seed(self, seller_id: str, commitment_id: str, kind: str) -> StoredAudit:
        """Return the commitment's unanswered audit, storing a new one if it has none."""
        challenge = PossessionChallenge(commitment_id, create_audit_id(), os.urandom(SEED_SIZE))
        fresh = PendingAudit(challenge, kind)
        store, key = self.store, _build_pending_key(seller_id)
        expected_revision = None
        while True:
            encoded = msgspec.msgpack.encode(fresh)
            if revision := await store.compare_and_swap(key, expected_revision, encoded):
                return StoredAudit(seller_id, fresh, revision, is_fresh=True)
            document = await store.get_document(key)
            expected_revision = None if document is None else document.revision
            if document is not None:
                pending = document.decode(PendingAudit)
                if pending.challenge.commitment_id == commitment_id:
                    return StoredAudit(seller_id, pending, document.revision, pending == fresh)

    async def request_proof(
        self, session: SellerSession, audit: StoredAudit
    ) -> bytes | RefusedError:
        """Return the seller's proof or its final refusal, or raise `SellerUnresponsiveError`."""
        request = seller_messages.PossessionChallenge(
            **msgspec.structs.asdict(audit.pending.challenge)
        )
        timeout_seconds = self.config.audit_timeout_seconds
        try:
            answer = await send_request(
                session.channel, request, seller_messages.PossessionAnswer, timeout_seconds
            )
        except RefusedError as error:
            return error
        return answer.proof

    async def find_failure(self, audit: StoredAudit, answer: bytes | RefusedError) -> str | None:
        """Return why `answer` fails the audit, or None if it passes."""
        if isinstance(answer, RefusedError):
            return f"the seller refused: {answer.code}"
        challenge = audit.pending.challenge
        manifest = await self.evidence.get_manifest(challenge.commitment_id)
        return await self.workers.run_urgent(_find_proof_error, manifest, challenge, answer)

    async def record_verdict(self, audit: StoredAudit, failure: str | None) -> None:
        """Delist the commitment if it has failed, store the report and delete the seed."""
        seller_id, challenge = audit.seller_id, audit.pending.challenge
        if failure is not None:
            # Delisting comes first: after a crash here, the stored seed is sent again.
            await self.ledger.delist_commitment(
                seller_id, challenge.commitment_id, AUDIT_FAILED_REASON
            )
        report = AuditReport(
            audit_id=challenge.audit_id,
            seller_id=seller_id,
            commitment_id=challenge.commitment_id,
            kind=audit.pending.kind,
            outcome="passed" if failure is None else "failed",
            reason=failure or "",
            created_at=self.clock(),
        )
        key = _build_pending_key(seller_id)
        await self.store.write_documents(
            build_report_puts(report), [key], expected_revisions={key: audit.revision}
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
