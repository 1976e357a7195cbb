"""Checksummed files in a node's `receipts/`, which hold what it confirmed without the archive."""

import hashlib
import hmac
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.formats import decode_record

T = TypeVar("T")

SETTLED_SUFFIX = ".purchase"
RELEASED_SUFFIX = ".delivery"
TRANSFER_SUFFIX = ".transfer"
KEY_SUFFIX = ".idempotency"

_PROOF_NAME = "origin-proof"
_DIGEST_BYTES = 32


def read_copy(path: Path, record_type: type[T]) -> T:
    """Return the record in `path`, or raise `invalid_file`."""
    try:
        stored = path.read_bytes()
    except OSError as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path}: {error.strerror}") from error
    if hashlib.sha256(content := stored[_DIGEST_BYTES:]).digest() != stored[:_DIGEST_BYTES]:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} does not match its hash")
    return decode_record(content, record_type)


def has_node_copies(directory: Path) -> bool:
    """Return whether `directory` has a file with one of the suffixes."""
    suffixes = (SETTLED_SUFFIX, RELEASED_SUFFIX, TRANSFER_SUFFIX, KEY_SUFFIX)
    return any(path.suffix in suffixes for path in directory.glob("*"))


def has_origin_proof(directory: Path, secret: DerivationSecret) -> bool:
    """Return whether a node with `secret` wrote `directory`. A buyer could forge its files."""
    with suppress(OSError):
        proof = (directory / _PROOF_NAME).read_bytes()
        return hmac.compare_digest(proof, secret.derive_secret(_PROOF_NAME))
    return False
