"""Decides whether a listing is sold with its solo pilots, or with its sketch alone."""

from dataclasses import dataclass
from typing import Protocol

from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.gateway.seller_messages import Heartbeat


class Heartbeats(Protocol):
    """What this node knows about the sellers' decisions."""

    def find_heartbeat(self, seller_id: str) -> Heartbeat | None: ...


@dataclass(frozen=True)
class PilotOffers:
    """Answers as of the latest refresh of `evidence` and `heartbeats`."""

    evidence: EvidenceStore
    heartbeats: Heartbeats

    def are_pilots_withheld(self, listing: Listing) -> bool:
        """Return whether the clinic does not approve pilots, or has not repeated them for an audit.

        A declined audit counts until the seller reports more budget, or appends to its table. An
        unanswered one counts until its pilot has ended.
        """
        if (heartbeat := self.heartbeats.find_heartbeat(listing.seller_id)) is None:
            return False  # The seller is not offered at all.
        if self.evidence.list_stalled_pilot_ids(listing.seller_id):
            return True
        return "pilot" not in heartbeat.policy.approved_purposes or any(
            audit.declined_rho is not None
            and heartbeat.budget.fresh_pilot_rho <= audit.declined_rho
            and audit.table_id == self.evidence.get_table_id(listing.commitment_id)
            for audit in self.evidence.list_due_audits(listing.seller_id)
        )

    def find_stall_reason(self, listing: Listing) -> str | None:
        """Return why a profile of `listing` lacks its pilots, if a stalled audit is the cause."""
        heartbeat = self.heartbeats.find_heartbeat(listing.seller_id)
        if not (
            any(x.stalled_pilot_id for x in self.evidence.list_due_audits(listing.seller_id))
            and self.evidence.get_solo_pilot_ids(listing.commitment_id)
            and heartbeat is not None
            and "pilot" in heartbeat.policy.approved_purposes
        ):
            return None
        if self.evidence.list_stalled_pilot_ids(listing.seller_id):
            return "audit_overdue"
        return None if self.are_pilots_withheld(listing) else "evidence_pending"
