"""A node's own copies of the receipts that it issued before any archive had their payments.

If the store then loses such a payment, the node does not deny it, even after a restart, and the
operator can pass the directory to `lattice ledger import-receipts`.
"""

import asyncio
import os
import re
from contextlib import suppress
from pathlib import Path

import msgspec

from lattice_exchange.exchange.signing.verifier import DocumentVerifier
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.protocol.signatures import SignedDocument

_MAX_COPY_COUNT = 100_000
_TRIM_INTERVAL = 1000


class ReceiptCopies:
    """The newest `_MAX_COPY_COUNT` copies, as one JSON file each in `directory`."""

    def __init__(self, data_directory: str, verifier: DocumentVerifier) -> None:
        self.directory = get_receipt_directory(data_directory)
        self._verifier = verifier
        self._saved_count = 0

    async def save_receipt(
        self, payment_id: str, receipt: SignedDocument, updated_at: float
    ) -> None:
        """Keep `receipt`, or raise `OSError`."""
        content = msgspec.json.encode(receipt)
        await asyncio.to_thread(self._write_copy, payment_id, content, updated_at)

    async def find_receipt(self, payment_id: str) -> Receipt | None:
        """Return the copied receipt of `payment_id`, or None."""
        is_valid_id = re.fullmatch(r"\w{1,64}", payment_id, re.ASCII)  # A client chooses it.
        return await asyncio.to_thread(self._read_copy, payment_id) if is_valid_id else None

    def _read_copy(self, payment_id: str) -> Receipt | None:
        return _read_receipt(self.directory / f"{payment_id}.json", self._verifier)

    def _write_copy(self, payment_id: str, content: bytes, updated_at: float) -> None:
        path, copy = self.directory / f"{payment_id}.json", self._read_copy(payment_id)
        # After a restore, a voided payment can become settled. A settled one never changes.
        if copy is not None and (copy.status == "settled" or path.read_bytes() == content):
            return
        write_private_file(path, content)
        os.utime(path, (updated_at, updated_at))  # Listing old payments must not evict new ones.
        self._saved_count += 1
        if self._saved_count % _TRIM_INTERVAL == 1:
            paths = sorted(self.directory.glob("*.json"), key=os.path.getmtime)
            for path in paths[:-_MAX_COPY_COUNT]:
                path.unlink()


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


def is_receipt_lost(receipt: Receipt, payment: Payment | None) -> bool:
    """Return whether the stored `payment` lacks the state that `receipt` confirms."""
    return payment is None or payment.status not in (receipt.status, "settled")


def require_receipted_state(receipt: Receipt, payment: Payment | None) -> None:
    """Raise `unavailable` if `is_receipt_lost`."""
    if is_receipt_lost(receipt, payment):
        raise LatticeError(
            ErrorCode.UNAVAILABLE,
            f"the store has lost payment {receipt.payment_id}, which this node confirmed; "
            "its operator must run `lattice ledger import-receipts`",
        )
