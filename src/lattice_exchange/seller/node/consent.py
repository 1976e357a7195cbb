"""The clinic's consent to a release that the exchange requests."""

from lattice_exchange.protocol.gateway.message_types import TrainingPurpose
from lattice_exchange.protocol.gateway.seller_channel import RefusedError
from lattice_exchange.protocol.gateway.seller_messages import RefusalCode
from lattice_exchange.seller.state.database import SellerState


def require_consent(
    state: SellerState,
    purpose: TrainingPurpose,
    buyer_id: str | None = None,
    *,
    is_audit: bool = False,
) -> None:
    """Raise `RefusedError` if the node is paused, or `purpose` or `buyer_id` is not approved."""
    settings = state.get_settings()
    policy = settings.policy
    # Held payments settle during the clinic's own pause, so it answers their audits.
    if settings.pause_reason is not None or (policy.paused and not is_audit):
        raise RefusedError(RefusalCode.PAUSED)
    is_buyer_approved = (
        policy.approved_buyer_ids is None
        or buyer_id in policy.approved_buyer_ids
        or (buyer_id is None and purpose == "pilot")
    )
    if purpose not in policy.approved_purposes or not is_buyer_approved:
        raise RefusedError(RefusalCode.NOT_APPROVED)
