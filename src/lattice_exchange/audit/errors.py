"""Audit failures. No message contains a record value or a value derived from one."""

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

# The codes with which a verifier rejects the prover's message.
INVALID_PROOF_CODES = (ErrorCode.AUDIT_FAILED, ErrorCode.UNSUPPORTED_VERSION)


class SelfCheckError(LatticeError):
    """The prover's own statement is false, so no proof may leave the seller.

    A proof of a false statement is not zero knowledge. The caller sends a fixed refusal and
    retires the commitment.
    """


def build_audit_error(message: str) -> LatticeError:
    """Return the error for an invalid manifest or proof."""
    return LatticeError(ErrorCode.AUDIT_FAILED, message)


def check_length(name: str, actual_length: int, expected_length: int) -> None:
    """Reject the field `name` unless it has `expected_length`."""
    if actual_length != expected_length:
        raise build_audit_error(f"{name} must have length {expected_length}, got {actual_length}")
