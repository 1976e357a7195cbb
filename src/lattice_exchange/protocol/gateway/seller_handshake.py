"""The HTTP headers that open a gateway connection, and the causes for which one is refused.

A client names its oldest and newest protocol version, and the response names the newest common one.
A refusal is an HTTP response with a plain-text body, so a node of any version can log it.
"""

from enum import StrEnum

from websockets.http11 import Response

from lattice_exchange.protocol.gateway.seller_messages import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION

VERSION_HEADER = "Lattice-Protocol-Version"  # Version 1 does not send it.
MIN_VERSION_HEADER = "Lattice-Min-Protocol-Version"  # Absent if it equals `VERSION_HEADER`.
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
    headers = {VERSION_HEADER: str(PROTOCOL_VERSION), INSTANCE_HEADER: instance_id}
    if MIN_PROTOCOL_VERSION < PROTOCOL_VERSION:
        headers[MIN_VERSION_HEADER] = str(MIN_PROTOCOL_VERSION)
    return headers


def negotiate_version(max_value: str, min_value: str) -> int | ConnectionRefusal:
    """Return the version for a client with these header values, which are empty if absent."""
    max_value = max_value or "1"
    min_value = min_value or max_value
    if not (max_value.isdecimal() and min_value.isdecimal()) or int(min_value) > PROTOCOL_VERSION:
        return ConnectionRefusal.EXCHANGE_TOO_OLD
    if int(max_value) < MIN_PROTOCOL_VERSION:
        return ConnectionRefusal.UPGRADE_REQUIRED
    return min(int(max_value), PROTOCOL_VERSION)


def read_negotiated_version(response: Response | None) -> int:
    """Return the version that the gateway has chosen. One that names none has only the client's."""
    values = [] if response is None else response.headers.get_all(VERSION_HEADER)
    versions = range(MIN_PROTOCOL_VERSION, PROTOCOL_VERSION)
    return next((version for version in versions if [str(version)] == values), PROTOCOL_VERSION)
