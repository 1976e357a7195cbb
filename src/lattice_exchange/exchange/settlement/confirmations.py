"""Holds back each confirmation until a restore could not undo it.

The archive has it, or else this node has a copy that `restore` imports. A withdrawal cannot be
taken back and a provenance cannot be signed again, so those need the archive.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import structlog

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.settlement.copy_files import write_origin_proof
from lattice_exchange.exchange.settlement.purchase_copies import PurchaseCopies
from lattice_exchange.exchange.settlement.receipt_copies import ReceiptCopies
from lattice_exchange.exchange.settlement.transfer_copies import TransferCopies, has_transfer
from lattice_exchange.exchange.signing.derivation import DerivationSecret
from lattice_exchange.ledger.types import EntryKind, JournalEntry, Payment
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.base import Store, StoreError

_logger = structlog.get_logger()


@dataclass(kw_only=True)
class Confirmations:
    """Each `confirm_*` method returns once its subject may leave the node."""

    store: Store
    archive: ArchiveMonitor
    receipt_copies: ReceiptCopies
    derivation_secret: DerivationSecret
    root_public_key: bytes

    def __post_init__(self) -> None:
        directory = self.receipt_copies.directory
        self._purchase_copies = PurchaseCopies(self.store, directory, self.root_public_key)
        self._transfer_copies = TransferCopies(directory)

    async def require_archiver(self, account_id: str, idempotency_key: str) -> None:
        """Refuse a new withdrawal that could not be confirmed, before it moves any funds."""
        if self.archive.is_stalled() and not await has_transfer(
            self.store, account_id, idempotency_key
        ):
            raise _build_stall_error("a withdrawal")

    async def confirm_transfer(self, entry: JournalEntry) -> None:
        """Confirm a deposit or withdrawal, or raise `unavailable`."""
        if await self.archive.wait_for_entry(entry.sequence):
            return
        if entry.kind is EntryKind.WITHDRAWAL and self.archive.is_required:
            raise _build_stall_error(f"the confirmation of withdrawal {entry.reference!r}")
        await self.copy_transfer(entry)

    async def copy_transfer(self, entry: JournalEntry) -> None:
        """Keep a deposit or withdrawal on this node's disk, or raise `unavailable`."""
        with self._convert_disk_error():
            await self._write_origin_proof()
            await self._transfer_copies.save_transfer(entry)

    async def confirm_payment(self, payment: Payment, receipt: SignedDocument) -> None:
        """Confirm a final payment, with its refund and its model, or raise `unavailable`."""
        if not await self._wait_for_payment(payment):
            with self._convert_disk_error():
                await self._write_origin_proof()
                await self._purchase_copies.save_purchase(payment)
                await self._purchase_copies.save_idempotency_key(payment)
            with self._convert_disk_error():
                await self.receipt_copies.save_receipt(
                    payment.payment_id, receipt, payment.updated_at
                )

    async def confirm_provenance(self, payment: Payment) -> None:
        """Confirm the provenance of a delivered payment, or raise `unavailable`."""
        is_signable = payment.is_released and not payment.is_purchase_lost
        if is_signable and self.archive.is_required and not await self._wait_for_payment(payment):
            raise _build_stall_error(f"the provenance of {payment.payment_id}")

    async def _write_origin_proof(self) -> None:
        directory = self.receipt_copies.directory
        await asyncio.to_thread(write_origin_proof, directory, self.derivation_secret)

    async def _wait_for_payment(self, payment: Payment) -> bool:
        sequence = max(payment.receipt.journal_sequence, payment.release_sequence)
        return await self.archive.wait_for_entry(sequence)

    @contextmanager
    def _convert_disk_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            _logger.error("confirmation_not_copied", error=str(error))
            if self.archive.is_required:
                raise _build_stall_error("without a copy on this node's disk, the write") from error


@contextmanager
def report_unknown_outcome() -> Iterator[None]:
    """Turn a `StoreError` into `outcome_unknown`, once a request may have moved funds."""
    try:
        yield
    except StoreError as error:
        raise StoreError(ErrorCode.OUTCOME_UNKNOWN, error.message) from error


def _build_stall_error(subject: str) -> LatticeError:
    message = (
        f"{subject} needs the archive, which has stalled; "
        "repeat the request once `lattice ledger archive` has caught up"
    )
    return LatticeError(ErrorCode.UNAVAILABLE, message)
