"""A seller's latest policy, pause and spending, which outlast the connection that reported them."""

import msgspec

from lattice_exchange.ledger.policy_rules import PolicyVersion
from lattice_exchange.protocol.gateway.seller_messages import Heartbeat


class Consent(msgspec.Struct, frozen=True):
    """One heartbeat, and what orders it among the seller's others.

    Attributes:
        key_hash: See `PolicyVersion`.
        received_at: The Unix time of its arrival, and later than that of each known earlier one.
    """

    heartbeat: Heartbeat
    key_hash: str
    received_at: float
    format_version: int = 1

    @property
    def version(self) -> PolicyVersion:
        """The position of `heartbeat` among the seller's reports."""
        return PolicyVersion(self.key_hash, self.heartbeat.sequence_number, self.received_at)

    def is_newer_than(self, other: "Consent") -> bool:
        """Compare the two versions."""
        return self.version.is_newer_than(other.version)

    def is_repetition_of(self, other: "Consent") -> bool:
        """Return whether the two differ at most in `received_at`."""
        return (self.heartbeat, self.key_hash) == (other.heartbeat, other.key_hash)
