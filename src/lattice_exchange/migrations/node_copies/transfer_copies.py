"""Imports a node's copies of the deposits and withdrawals that it confirmed without the archive."""

from collections.abc import Iterable
from pathlib import Path

from lattice_exchange.exchange.settlement.confirmations import has_transfer
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import EntryKind, JournalEntry
from lattice_exchange.migrations.node_copies.copy_files import TRANSFER_SUFFIX, read_copy
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.base import Store, StoreError


def read_transfer_copies(directory: Path) -> tuple[list[JournalEntry], list[str]]:
    """Return the transfers in `directory`, and a problem for each unreadable file. It blocks."""
    entries, problems = [], []
    for path in sorted(directory.glob(f"*{TRANSFER_SUFFIX}")):
        try:
            entries.append(read_copy(path, JournalEntry))
        except LatticeError as error:
            problems.append(error.message)
    return entries, problems


async def count_lost_transfers(store: Store, entries: Iterable[JournalEntry]) -> int:
    """Count the transfers that `store` lacks. Several of `entries` can be copies of one."""
    return len(set(map(_build_outcome_key, await find_lost_transfers(store, entries))))


async def find_lost_transfers(store: Store, entries: Iterable[JournalEntry]) -> list[JournalEntry]:
    """Return those of `entries` that the ledger in `store` lacks, in their original order."""
    return [
        entry
        for entry in sorted(entries, key=lambda entry: entry.sequence)
        if not await has_transfer(store, entry.postings[0].account_id, entry.reference)
    ]


def _describe_transfer(entry: JournalEntry) -> str:
    """Return how a message names the deposit or withdrawal of `entry`."""
    account_id, key = entry.postings[0].account_id, entry.reference
    return f"{entry.kind} {key!r} of {entry.amount_cents} cents for {account_id}"


async def import_transfers(store: Store, entries: Iterable[JournalEntry]) -> list[str]:
    """Apply each lost one of `entries` once, and return a problem for each refusal.

    Import deposits before the receipts that spend them, and withdrawals after all receipts.
    """
    ledger, problems = Ledger(store), []
    for entry in await find_lost_transfers(store, entries):
        if cause := await _apply_transfer(ledger, entry):
            problems.append(f"{_describe_transfer(entry)} is not imported: {cause}")
    return problems


async def _apply_transfer(ledger: Ledger, entry: JournalEntry) -> str | None:
    """Return the cause of a refusal."""
    try:
        if entry.kind is not EntryKind.DEPOSIT:
            # The ledger would store its refusal under the key, and so refuse a later import too.
            account = await ledger.get_account(entry.postings[0].account_id)
            if (available_cents := account.available_cents) < entry.amount_cents:
                return f"the account has only {available_cents=}"
        await ledger.import_transfer(entry)
    except StoreError:
        raise
    except LatticeError as error:
        return error.message
    return None


def _build_outcome_key(entry: JournalEntry) -> str:
    return keys.build_transfer_outcome_key(entry.postings[0].account_id, entry.reference)
