"""A seller's enrollment, connection and pilot progress, as the seller and the operator see it."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

from lattice_exchange.exchange.audits.locks import is_locked
from lattice_exchange.exchange.audits.reports import list_failure_kinds_by_seller
from lattice_exchange.exchange.enrollment.enrollment import Enrollment, get_enrollments
from lattice_exchange.exchange.gateway.consent_feed import ConsentFeed
from lattice_exchange.exchange.gateway.presence import Presence, PresenceView
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.api_operator import SellerStatus
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import Store, StoreError

_State = Literal["admitted", "enrolling", "listed", "rejected", "delisted", "locked"]
_RENEWAL_PROBLEM = (
    "the clinic's node cannot renew its certificate, and needs a new join token once that expires; "
    "`lattice seller status` names the cause"
)


@dataclass(kw_only=True)
class SellerStatusReader:
    """Combines the ledger, the enrollments and the presence into one status a seller."""

    config: MarketConfig
    store: Store
    ledger: Ledger
    directory: Directory
    evidence: EvidenceStore
    presence: PresenceView
    consents: ConsentFeed
    is_quotable: Callable[[Listing], bool]

    async def list_seller_statuses(self, seller_ids: Sequence[str]) -> list[SellerStatus]:
        """Return the status of each of `seller_ids`, in order."""
        presences = dict(self.presence.sellers)
        listings = dict((await self.ledger.get_catalogue()).listings)
        await asyncio.gather(self.evidence.refresh_index(), self.directory.refresh_state())
        enrollments = await get_enrollments(self.store, seller_ids)
        failure_kinds = await list_failure_kinds_by_seller(self.store)
        for seller_id in enrollments.keys() - listings.keys():
            if enrollments[seller_id].status == "passed" and (
                listing := await self.ledger.get_listing(seller_id)
            ):
                listings[seller_id] = listing
        await self.evidence.load_audited_row_counts(
            listings[key].commitment_id for key in seller_ids if key in listings
        )
        if not self.presence.unstored_consent_ids.isdisjoint(seller_ids):
            await self._store_heartbeats()
        return [
            self._build_status(
                key,
                listings.get(key),
                enrollments.get(key),
                presences.get(key),
                failure_kinds[key],
            )
            for key in seller_ids
        ]

    async def get_own_status(self, seller_id: str) -> SellerStatus:
        """Return the status that the seller itself is shown."""
        (status,) = await self.list_seller_statuses([seller_id])
        presence = self.presence.sellers.get(seller_id)
        buyer_ids = presence.heartbeat.policy.approved_buyer_ids if presence else None
        return msgspec.structs.replace(status, approved_buyer_ids=buyer_ids)

    async def _store_heartbeats(self) -> None:
        """After a crash of this node, the next status would otherwise show less spending."""
        try:
            await self.consents.store_changes()
        except StoreError as error:  # The request changes nothing, so its outcome is known.
            raise StoreError(ErrorCode.UNAVAILABLE, error.message) from error

    def _describe_lockout(
        self, listing: Listing | None, enrollment: Enrollment | None, failure_kinds: list[str]
    ) -> str | None:
        if is_locked(self.config, failure_kinds, listing):
            failure_count = len(failure_kinds)
            return f"locked out by failed audits ({failure_count}) until the operator reinstates it"
        if enrollment is not None and enrollment.manifest_count >= self.config.max_manifest_count:
            return f"locked out by the limit max_manifest_count={self.config.max_manifest_count}"
        return None

    def _build_status(
        self,
        seller_id: str,
        listing: Listing | None,
        enrollment: Enrollment | None,
        presence: Presence | None,
        failure_kinds: list[str],
    ) -> SellerStatus:
        state, reason = _classify_state(listing, enrollment, presence)
        if lockout := self._describe_lockout(listing, enrollment, failure_kinds):
            state, reason = ("listed" if state == "listed" else "locked"), lockout
        party = self.directory.get_party(seller_id)
        is_paused = party is not None and party.paused
        status = SellerStatus(
            seller_id=seller_id,
            state=state,
            reason=reason,
            paused=is_paused,
            paused_by=("operator",) if is_paused else (),
            connection_problem=self.presence.describe_connection_problem(seller_id),
        )
        if listing and (commitment := self.evidence.find_commitment(listing.commitment_id)):
            status = msgspec.structs.replace(
                status,
                commitment_id=listing.commitment_id,
                quotable=self.is_quotable(listing),
                row_count=commitment.audited_row_count if listing.is_listed else 0,
                credited_row_count=commitment.row_count if listing.is_listed else 0,
                segment_count=len(commitment.segments),
                copied_segment_count=len(commitment.copied_segment_ids),
                completed_pilot_count=len(self.evidence.get_solo_pilot_ids(listing.commitment_id)),
            )
        if presence is None:
            return status
        budget = presence.heartbeat.budget
        is_heartbeat_behind = presence.heartbeat.commitment_id != status.commitment_id
        return msgspec.structs.replace(
            status,
            online=presence.is_responsive,
            paused=is_paused or presence.heartbeat.policy.paused,
            paused_by=status.paused_by + (("clinic",) if presence.heartbeat.policy.paused else ()),
            connection_problem=status.connection_problem
            or (_RENEWAL_PROBLEM if presence.heartbeat.has_renewal_problem else None),
            node_id=presence.node_id,
            pending_pilot_count=int(
                state == "listed" and (presence.has_pilots_due or is_heartbeat_behind)
            ),
            remaining_budget={
                "sketch_rho": budget.sketch_rho,
                "pilot_rho": budget.pilot_rho,
                "training_rho": budget.training_rho,
                "reserve_rho": budget.reserve_rho,
                "spent_epsilon": budget.spent_epsilon,
                "ceiling_epsilon": budget.ceiling_epsilon,
            },
        )


def _classify_state(
    listing: Listing | None, enrollment: Enrollment | None, presence: Presence | None
) -> tuple[_State, str | None]:
    if listing is not None and listing.is_listed:
        return "listed", None
    if enrollment is not None and enrollment.status == "failed":
        return "rejected", enrollment.failure_reason
    if presence is not None and presence.heartbeat.is_enrolling:
        return "enrolling", None
    if listing is not None:
        return "delisted", listing.delisting_reason
    if presence is not None and presence.heartbeat.has_enrollment_problem:
        return "rejected", "the seller could not commit; `lattice seller status` gives the cause"
    is_paused = presence is not None and presence.heartbeat.policy.paused
    return ("admitted" if enrollment is None or is_paused else "enrolling"), None
