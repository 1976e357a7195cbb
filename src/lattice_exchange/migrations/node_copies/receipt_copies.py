"""Reads a node's copies of the receipts that it issued before any archive had their payments."""

from contextlib import suppress
from pathlib import Path

import msgspec

from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.signatures import SignedDocument


def get_receipt_directory(data_directory: str) -> Path:
    """Return the directory of a node's copies."""
    return Path(data_directory) / "receipts"


def read_receipt_copies(
    directory: Path, verifier: DocumentVerifier
) -> tuple[list[Receipt], list[Path]]:
    """Return a node's receipts, and the files that are damaged or signed by no known key."""
    copies = {path: _read_receipt(path, verifier) for path in sorted(directory.glob("*.json"))}
    return [*filter(None, copies.values())], [path for path in copies if copies[path] is None]


def _read_receipt(path: Path, verifier: DocumentVerifier) -> Receipt | None:
    with suppress(OSError, ValueError, LatticeError):  # A node's own disk may be damaged.
        signed = decode_record(path.read_bytes(), SignedDocument, msgspec.json.decode)
        return verifier.verify_stored(signed, Receipt)
    return None
