"""Failed audits count against a seller, whichever commitment it lists by the time of the verdict.

An auditor stores a failure and then calls `delist_if_locked`. A relisting is stored and then calls
it too. Whichever comes second sees the other, so no order of the two leaves a locked seller listed.
"""

from collections.abc import Sequence

from lattice_exchange.exchange.audits.reports import list_failure_kinds
from lattice_exchange.exchange.market_config import MarketConfig
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Listing
from lattice_exchange.store.base import Store

AUDIT_FAILED_REASON = "audit_failed"
OUTCOME_AUDIT_FAILED_REASON = "outcome_audit_failed"


def is_locked(config: MarketConfig, failure_kinds: Sequence[str], listing: Listing | None) -> bool:
    """Return whether a seller with these counted failures needs the operator's review.

    A relisted segment keeps its pilots, so one outcome audit that contradicts them is enough.
    Release 0.2.0 recorded that only in the `delisting_reason`.
    """
    delisting_reason = listing.delisting_reason if listing else None
    is_contradicted = "outcome" in failure_kinds or delisting_reason == OUTCOME_AUDIT_FAILED_REASON
    return len(failure_kinds) >= (1 if is_contradicted else config.max_failure_count)


async def delist_seller(ledger: Ledger, seller_id: str, reason: str) -> None:
    """Delist the seller's current commitment, and any that replaces it meanwhile."""
    while (listing := await ledger.get_listing(seller_id)) is not None and listing.is_listed:
        await ledger.delist_commitment(seller_id, listing.commitment_id, reason)


async def delist_if_locked(
    config: MarketConfig, store: Store, ledger: Ledger, seller_id: str
) -> None:
    """Delist `seller_id` if its stored failures lock it."""
    kinds = await list_failure_kinds(store, seller_id)
    if is_locked(config, kinds, None):
        reason = OUTCOME_AUDIT_FAILED_REASON if "outcome" in kinds else AUDIT_FAILED_REASON
        await delist_seller(ledger, seller_id, reason)
