"""The one durability rule of a market with an archive.

Invariants:
    1. No receipt, refund, model, provenance or transfer leaves a node before the archive has it.
    2. A movement of funds is refused for the archive's sake only before its commit. Afterwards
       the answer is `outcome_unknown`, and a repeat with the same key gives the result.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.idempotency import Outcome
from lattice_exchange.ledger.types import Payment
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import Store, StoreError


@dataclass(frozen=True)
class Confirmations:
    """Each method returns, or raises `unavailable` because the archive has stalled."""

    store: Store
    archive: ArchiveMonitor

    async def admit_payment(self, payment_id: str) -> None:
        """Refuse a new payment that could not be confirmed, before it holds any funds."""
        if not (
            await self.archive.is_current()
            or await self.store.get_document(keys.PAYMENT_PREFIX + payment_id)
        ):
            raise _build_stall_error("a payment")

    async def admit_transfer(self, account_id: str, idempotency_key: str) -> None:
        """Like `admit_payment`, for a deposit or a withdrawal."""
        if not (
            await self.archive.is_current()
            or await has_transfer(self.store, account_id, idempotency_key)
        ):
            raise _build_stall_error("a transfer")

    async def confirm_transfer(self, journal_sequence: int) -> None:
        """Wait until the archive has a deposit or a withdrawal."""
        await self._require_entry(journal_sequence, "the confirmation of the transfer")

    async def confirm_payment(self, payment: Payment) -> None:
        """Wait until the archive has a final payment, with its refund and its model."""
        sequence = max(payment.receipt.journal_sequence, payment.release_sequence)
        await self._require_entry(sequence, f"the receipt of payment {payment.payment_id}")

    async def _require_entry(self, sequence: int, subject: str) -> None:
        if self.archive.is_required and not await self.archive.wait_for_entry(sequence):
            raise _build_stall_error(subject)


async def has_transfer(store: Store, account_id: str, idempotency_key: str) -> bool:
    """Return whether the ledger in `store` has moved an account's funds under that key."""
    key = keys.build_transfer_outcome_key(account_id, idempotency_key)
    outcome = await store.get_object(key, Outcome)
    return outcome is not None and outcome.transfer is not None


@contextmanager
def report_unknown_outcome() -> Iterator[None]:
    """Turn a `StoreError` into `outcome_unknown`, once a request may have moved funds."""
    try:
        yield
    except StoreError as error:
        raise StoreError(ErrorCode.OUTCOME_UNKNOWN, error.message) from error


def _build_stall_error(subject: str) -> StoreError:
    message = f"{subject} needs the archive, which has stalled; repeat the request later"
    return StoreError(ErrorCode.UNAVAILABLE, message)
