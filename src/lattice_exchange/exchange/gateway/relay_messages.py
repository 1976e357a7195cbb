"""Requests from one exchange node to the node that holds a seller's connection or profile.

They travel in the frames of `seller_channel`, over the gateway port, and are accepted only
from a client certificate with the role `exchange`.
"""

from typing import Literal

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.gateway.message_types import Message
from lattice_exchange.protocol.gateway.seller_messages import AnyMessage
from lattice_exchange.protocol.gateway.training_messages import (
    CloseTraining,
    OpenTraining,
    TrainingRound,
)
from lattice_exchange.tracing.spans import Span

MAX_CONCURRENT_RELAYS = 10_000

TrainingRequest = OpenTraining | TrainingRound | CloseTraining
AuditOutcome = Literal["passed", "failed", "replaced", "unresponsive", "verifying"]


class RelayedRequest(Message, frozen=True):
    """Forward `request` to `seller_id`. Reply: the seller's reply."""

    seller_id: str
    request: TrainingRequest
    timeout_seconds: float


class AuditRequest(Message, frozen=True):
    """Audit a commitment with a seed drawn after the hold at `hold_sequence` of the journal.

    Reply: `AuditVerdict`, within a few seconds. Repeating the request joins the same audit.
    With the `request_id` of a traced request, the verdict has a `span`. No seller gets either.
    """

    seller_id: str
    commitment_id: str
    hold_sequence: int
    request_id: str | None = None


class AuditVerdict(Message, frozen=True):
    """`unresponsive` (waiting for the seller) and `verifying` (for this node) are not final."""

    outcome: AuditOutcome
    passed_audit_id: str = ""
    span: Span | None = None


class TransferRequest(Message, frozen=True):
    """Call the handler of `service` in `PeerTransfers`. Reply: `TransferReply`."""

    service: str
    query: bytes
    content: bytes


class TransferReply(Message, frozen=True):
    """`content` is the handler's result."""

    content: bytes | None


_DECODER = msgspec.msgpack.Decoder(
    AnyMessage | RelayedRequest | AuditRequest | AuditVerdict | TransferRequest | TransferReply
)


def decode_relay_message(body: bytes | msgspec.Raw) -> Message:
    """Decode a message from another node, or raise `LatticeError`."""
    try:
        message: Message = _DECODER.decode(body)
    except msgspec.DecodeError as error:
        raise LatticeError(ErrorCode.INVALID_REQUEST, f"invalid relay message: {error}") from None
    return message
