"""A seller's latest policy, pause and spending, which outlast the connection that reported them."""

import msgspec

from lattice_exchange.protocol.seller_messages import Heartbeat


class Consent(msgspec.Struct, frozen=True):
    """One heartbeat, and what orders it among the seller's others.

    Attributes:
        key_hash: Identifies the key that sent it. A revoked key's numbers do not bind the next key.
        received_at: The Unix time of its arrival, and later than that of each known earlier one.
    """

    heartbeat: Heartbeat
    key_hash: str
    received_at: float
    format_version: int = 1

    def is_newer_than(self, other: "Consent") -> bool:
        """Compare the seller's own sequence numbers, or `received_at` where they do not decide."""
        number, other_number = self.heartbeat.sequence_number, other.heartbeat.sequence_number
        if self.key_hash == other.key_hash and number and other_number not in (0, number):
            return number > other_number
        return self.received_at > other.received_at

    def is_repetition_of(self, other: "Consent") -> bool:
        """Return whether the two differ at most in `received_at`."""
        return (self.heartbeat, self.key_hash) == (other.heartbeat, other.key_hash)
