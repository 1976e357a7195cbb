"""Checksummed files in a node's `receipts/`, which hold what it confirmed without the archive."""

import hashlib
import hmac
import os
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record

T = TypeVar("T")

SETTLED_SUFFIX = ".purchase"
RELEASED_SUFFIX = ".delivery"
TRANSFER_SUFFIX = ".transfer"
KEY_SUFFIX = ".idempotency"

_PROOF_NAME = "origin-proof"
_DIGEST_BYTES = 32
_MAX_FILE_COUNT = 100_000
_MAX_TOTAL_BYTES = 4 * 1024**3
_TRIM_INTERVAL_FILE_COUNT = 1000
_TRIM_INTERVAL_BYTES = 256 * 1024**2
_TIME_TOLERANCE_SECONDS = 1e-5


class CopyFiles:
    """The newest files with `suffix` in `directory`. Its methods block."""

    def __init__(self, directory: Path, suffix: str) -> None:
        self._directory = directory
        self._suffix = suffix
        self._file_count, self._byte_count = _TRIM_INTERVAL_FILE_COUNT, 0

    def has_copy(self, name: str, updated_at: float) -> bool:
        """Return whether `write_copy` has written `name` with this `updated_at`."""
        with suppress(FileNotFoundError):
            modified_at = (self._directory / f"{name}{self._suffix}").stat().st_mtime
            return abs(modified_at - updated_at) < _TIME_TOLERANCE_SECONDS
        return False

    def write_copy(self, name: str, record: msgspec.Struct, updated_at: float) -> None:
        """Store `record` durably. The files with the earliest `updated_at` are deleted first."""
        path, content = self._directory / f"{name}{self._suffix}", msgspec.msgpack.encode(record)
        write_private_file(path, hashlib.sha256(content).digest() + content)
        os.utime(path, (updated_at, updated_at))
        self._file_count += 1
        self._byte_count += len(content)
        if self._file_count > _TRIM_INTERVAL_FILE_COUNT or self._byte_count > _TRIM_INTERVAL_BYTES:
            self._file_count = self._byte_count = 0
            with suppress(FileNotFoundError):  # Another thread is deleting the same files.
                self._delete_oldest_files()

    def _delete_oldest_files(self) -> None:
        files = [(path.stat(), path) for path in self._directory.glob(f"*{self._suffix}")]
        total_bytes = 0
        for index, (status, path) in enumerate(sorted(files, key=lambda x: -x[0].st_mtime)):
            total_bytes += status.st_size
            if index >= _MAX_FILE_COUNT or total_bytes > _MAX_TOTAL_BYTES:
                path.unlink()


def read_copy(path: Path, record_type: type[T]) -> T:
    """Return the record that `CopyFiles` wrote to `path`, or raise `invalid_file`."""
    try:
        stored = path.read_bytes()
    except OSError as error:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path}: {error.strerror}") from error
    if hashlib.sha256(content := stored[_DIGEST_BYTES:]).digest() != stored[:_DIGEST_BYTES]:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} does not match its hash")
    return decode_record(content, record_type)


def has_node_copies(directory: Path) -> bool:
    """Return whether `directory` has a file that `CopyFiles` writes."""
    suffixes = (SETTLED_SUFFIX, RELEASED_SUFFIX, TRANSFER_SUFFIX, KEY_SUFFIX)
    return any(path.suffix in suffixes for path in directory.glob("*"))


def write_origin_proof(directory: Path, secret: DerivationSecret) -> None:
    """Mark `directory` as a node's. Its copies are not signed, so a buyer could forge them."""
    if not has_origin_proof(directory, secret):
        write_private_file(directory / _PROOF_NAME, secret.derive_secret(_PROOF_NAME))


def has_origin_proof(directory: Path, secret: DerivationSecret) -> bool:
    """Return whether a node with `secret` has called `write_origin_proof` on `directory`."""
    with suppress(OSError):
        proof = (directory / _PROOF_NAME).read_bytes()
        return hmac.compare_digest(proof, secret.derive_secret(_PROOF_NAME))
    return False
