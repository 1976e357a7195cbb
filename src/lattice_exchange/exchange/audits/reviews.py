"""What the operator's review of a failed audit changes beyond its report."""

import math

import msgspec

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.protocol.api_operator import AuditReport, AuditReview

USELESS_UPDATES_REASON = "the pilot's updates did not lead towards the solo pilot"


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


async def withhold_upheld_pilots(evidence: EvidenceStore, report: AuditReport) -> None:
    """Undo `release_withheld_pilots` if `report` is an upheld useless audit that is still due."""
    if (report.reason, report.review_decision) != (USELESS_UPDATES_REASON, "uphold"):
        return
    await evidence.refresh_index()
    for audit in evidence.list_due_audits(report.seller_id):
        if audit.table_id == evidence.get_table_id(report.commitment_id):
            withheld = msgspec.structs.replace(audit, declined_rho=math.inf)
            await evidence.record_outcome_audit(withheld)
