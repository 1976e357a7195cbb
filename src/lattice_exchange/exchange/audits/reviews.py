"""What the operator's review of a failed audit changes beyond its report."""

import math

import msgspec

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview


async def list_discarded_pilot_ids(
    evidence: EvidenceStore, report: AuditReport, review: AuditReview
) -> tuple[str, ...]:
    """Return the stored pilots that would fail a reinstated seller again."""
    if (report.kind, review.decision) != ("outcome", "reinstate"):
        return ()
    await evidence.refresh_index()
    return evidence.list_outcome_pilot_ids(report.commitment_id)


async def release_withheld_pilots(evidence: EvidenceStore, seller_id: str) -> None:
    """Offer the pilots that a useless audit has withheld. Their audit stays due."""
    for audit in evidence.list_due_audits(seller_id):
        if audit.declined_rho == math.inf:
            await evidence.record_outcome_audit(msgspec.structs.replace(audit, declined_rho=None))
