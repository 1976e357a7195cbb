"""Strict MessagePack decoding of untrusted audit messages."""

from typing import TypeVar

import msgspec

from lattice_exchange.audit.errors import build_audit_error
from lattice_exchange.audit.parameters import PROTOCOL_VERSION
from lattice_exchange.protocol.errors import ErrorCode, LatticeError


class VersionedMessage(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base class of every encoded audit message."""

    version: int = PROTOCOL_VERSION


class _MessageVersion(msgspec.Struct):
    """Decodes from a message of any version, whatever its other fields."""

    version: int = PROTOCOL_VERSION


MessageType = TypeVar("MessageType", bound=VersionedMessage)


def encode_message(message: VersionedMessage) -> bytes:
    """Return the canonical encoding of `message`."""
    return msgspec.msgpack.encode(message)


def decode_message(encoded: bytes, message_type: type[MessageType], max_size: int) -> MessageType:
    """Decode the untrusted `encoded`, accepting only the canonical encoding of a message.

    Raises:
        LatticeError: The message is too large, malformed or of another protocol version.
    """
    name = message_type.__name__
    if len(encoded) > max_size:
        raise build_audit_error(f"{name} must be at most {max_size} bytes, got {len(encoded)}")
    try:
        version = msgspec.msgpack.decode(encoded, type=_MessageVersion).version
        if version != PROTOCOL_VERSION:
            raise LatticeError(
                ErrorCode.UNSUPPORTED_VERSION,
                f"{name} version must be {PROTOCOL_VERSION}, got {version}",
            )
        message = msgspec.msgpack.decode(encoded, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise build_audit_error(f"{name} is not a well-formed message") from None
    if encode_message(message) != encoded:
        raise build_audit_error(f"{name} is not canonically encoded")
    return message
