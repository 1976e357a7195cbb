"""What each seller permits. The row is beside its listing, so a payout's transaction reads both."""

from collections.abc import Callable, Container, Mapping, Sequence

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.state import LedgerState
from lattice_exchange.ledger.types import Payment
from lattice_exchange.ledger.validation import validate_text
from lattice_exchange.protocol.gateway.seller_messages import Policy
from lattice_exchange.protocol.omission_reasons import POLICY_UNCONFIRMED


class PolicyVersion(msgspec.Struct, frozen=True):
    """Orders the reports of one seller.

    Attributes:
        key_hash: Identifies the key that sent it. A revoked key's numbers do not bind the next key.
        sequence_number: The seller's own, or 0 if it has none.
        received_at: The market time of its arrival.
    """

    key_hash: str
    sequence_number: int
    received_at: float

    def is_newer_than(self, other: "PolicyVersion") -> bool:
        """Compare the sequence numbers, or `received_at` where they do not decide."""
        number, other_number = self.sequence_number, other.sequence_number
        if self.key_hash == other.key_hash and number and other_number not in (0, number):
            return number > other_number
        return self.received_at > other.received_at


class SellerPolicy(msgspec.Struct, frozen=True):
    """A seller's policy. There are several while two processes with its key disagree.

    Attributes:
        version: That of the seller's newest report.
        observed_at: Orders the rows of one `version`, between which another process came or went.
    """

    version: PolicyVersion
    policies: tuple[Policy, ...]
    observed_at: float

    def is_newer_than(self, other: "SellerPolicy") -> bool:
        """Compare `version`, and then `observed_at`."""
        if self.version == other.version:
            return self.observed_at > other.observed_at
        return self.version.is_newer_than(other.version)


class RecordPolicy(msgspec.Struct, frozen=True):
    """Store a seller's policy, unless a newer version is stored."""

    seller_id: str
    policy: SellerPolicy

    def __post_init__(self) -> None:
        validate_text(seller_id=self.seller_id)

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return [keys.POLICY_PREFIX + self.seller_id]

    def apply_to_state(self, state: LedgerState) -> None:
        stored = state.get_row(keys.POLICY_PREFIX + self.seller_id, SellerPolicy)
        if stored is None or self.policy.is_newer_than(stored):
            state.put_row(keys.POLICY_PREFIX + self.seller_id, self.policy)


def find_payment_objection(
    payment: Payment, policies: Mapping[str, SellerPolicy | None], pilot_seller_ids: Container[str]
) -> tuple[str, str] | None:
    """Return the void reason and the seller ID of the first line that its seller does not permit.

    A seller without a recorded policy has not been audited yet, because each audit records it.

    Args:
        policies: By seller ID.
        pilot_seller_ids: The sellers whose pilots the payment sells.
    """
    for line in payment.lines:
        if (row := policies[line.seller_id]) is not None:
            has_pilots = line.seller_id in pilot_seller_ids
            if reason := find_sale_objection(row.policies, payment.buyer_id, has_pilots=has_pilots):
                return reason, line.seller_id
    return None


def find_sale_objection(
    policies: Sequence[Policy],
    buyer_id: str | None,
    *,
    has_pilots: bool = False,
    is_new_quote: bool = False,
) -> str | None:
    """Return the reason that all `policies` give against a sale, or None if all permit it.

    If only some object, or no policy is known, the result is `POLICY_UNCONFIRMED`. A pause stops
    only new quotes.
    """
    objections: dict[str, Callable[[Policy], bool]] = {
        "paused": lambda policy: is_new_quote and policy.paused,
        "buyer_not_approved": lambda policy: bool(buyer_id and policy.excludes_buyer(buyer_id)),
        "purpose_not_approved": lambda policy: (
            has_pilots and "pilot" not in policy.approved_purposes
        ),
    }
    result = None
    for reason, has_objection in objections.items():
        if (objection_count := sum(map(has_objection, policies))) == len(policies):
            return reason if policies else POLICY_UNCONFIRMED
        if objection_count:
            result = POLICY_UNCONFIRMED
    return result
