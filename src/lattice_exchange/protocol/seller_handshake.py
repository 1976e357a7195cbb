"""The HTTP headers that open a gateway connection, and the causes for which one is refused.

A refusal is an HTTP response with a plain-text body, so a node of any version can log it.
"""

from enum import StrEnum

from lattice_exchange.protocol.seller_messages import PROTOCOL_VERSION

VERSION_HEADER = "Lattice-Protocol-Version"  # Version 1 does not send it.
INSTANCE_HEADER = "Lattice-Instance"
REFUSAL_HEADER = "Lattice-Refusal"
# The websocket close code of a seller that has already opened a connection to another gateway.
FAILOVER_CLOSE_CODE = 4000


class ConnectionRefusal(StrEnum):
    """The value of `REFUSAL_HEADER`."""

    UPGRADE_REQUIRED = "upgrade_required"
    EXCHANGE_TOO_OLD = "exchange_too_old"
    NOT_ADMITTED = "not_admitted"
    SUSPENDED = "suspended"
    REVOKED = "revoked"
    KEY_REPLACED = "key_replaced"
    STORE_UNAVAILABLE = "store_unavailable"


NEW_TOKEN_ADVICE = "ask the operator for a new token, and run `lattice seller join` again"
SECOND_NODE_MESSAGE = (
    "a second node is connected with the seller's key, so nothing is quoted or sold; stop the "
    f"copy or, to revoke its key, {NEW_TOKEN_ADVICE}"
)
REFUSAL_MESSAGES: dict[str, str] = {
    ConnectionRefusal.UPGRADE_REQUIRED: (
        "the clinic's node is older than the exchange; upgrade lattice-exchange and restart the "
        "node, which keeps its listing and its budget"
    ),
    ConnectionRefusal.EXCHANGE_TOO_OLD: (
        "the exchange is older than the clinic's node; the operator must upgrade it"
    ),
    ConnectionRefusal.NOT_ADMITTED: f"the market has no such seller; {NEW_TOKEN_ADVICE}",
    ConnectionRefusal.SUSPENDED: (
        "the operator has suspended the seller; the node reconnects once it is reactivated"
    ),
    ConnectionRefusal.REVOKED: "the operator has permanently revoked the seller; stop the node",
    ConnectionRefusal.KEY_REPLACED: (
        "the node's key was revoked when the operator issued a new token; run "
        "`lattice seller join` with that token"
    ),
    ConnectionRefusal.STORE_UNAVAILABLE: (
        "the gateway cannot reach its store; the node keeps trying every gateway"
    ),
}


def build_handshake_headers(instance_id: str) -> dict[str, str]:
    """Return the request headers of the process that `instance_id` identifies."""
    return {VERSION_HEADER: str(PROTOCOL_VERSION), INSTANCE_HEADER: instance_id}


def check_protocol_version(header_value: str) -> ConnectionRefusal | None:
    """Return the refusal of a client with `header_value` in `VERSION_HEADER`, or None."""
    if header_value == str(PROTOCOL_VERSION):
        return None
    if header_value in map(str, range(PROTOCOL_VERSION)):
        return ConnectionRefusal.UPGRADE_REQUIRED
    return ConnectionRefusal.EXCHANGE_TOO_OLD
