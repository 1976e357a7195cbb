"""HTTP wire types for events."""

from typing import Literal

import msgspec

# The cursor that skips all earlier events.
LATEST_CURSOR = "latest"

EventKind = Literal[
    "funds.deposited",
    "funds.withdrawn",
    "payment.held",
    "payment.settled",
    "payment.voided",
    "payment.refunded",
    "delivery.finished",
    "listing.created",
    "listing.replaced",
    "listing.removed",
    "audit.passed",
    "audit.failed",
    "audit.reviewed",
]


class Event(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Something that has happened. It has only the fields that apply to its `kind`.

    Attributes:
        cursor: Continues after this event, at any node.
        kind: An `EventKind`. A later release may add others.
        party_id: Whose funds were deposited or withdrawn.
        amount_cents: The amount that moved. A seller sees only its own share.
        reference: The idempotency key of a deposit or withdrawal.
        key_name: The caller's own API key that caused it.
        reason: Why a payment was voided or an audit failed, or the decision of a review.
    """

    cursor: str
    kind: str
    created_at: float
    payment_id: str | None = None
    party_id: str | None = None
    seller_id: str | None = None
    commitment_id: str | None = None
    audit_id: str | None = None
    amount_cents: int | None = None
    reference: str | None = None
    key_name: str | None = None
    reason: str | None = None


class EventPage(msgspec.Struct, frozen=True):
    """Events, oldest first. `next_cursor` continues after them, now if `has_more` or else later."""

    items: list[Event]
    next_cursor: str
    has_more: bool
