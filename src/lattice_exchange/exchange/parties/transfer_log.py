"""Copies each deposit and withdrawal from the journal to the operator's action log.

The two writes are not atomic. The operator's request makes both, and `reconcile_transfer_log`
completes a request whose node failed between them.
"""

import msgspec

from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import EntryKind, JournalEntry
from lattice_exchange.protocol.api_operator import TransferRequest
from lattice_exchange.store.base import Store

_CURSOR_KEY = "directory/transfer-cursor"


class _TransferCursor(msgspec.Struct, frozen=True):
    """Every transfer up to the journal row `last_key` is logged."""

    last_key: str | None = None
    format_version: int = 1


async def log_transfer(
    directory: Directory, kind: EntryKind, request: TransferRequest, journal_sequence: int
) -> None:
    """Log the transfer of one journal entry, unless it is logged."""
    await directory.log_action(
        f"record_{kind}",
        request.party_id,
        once_key=f"journal-{journal_sequence}",
        amount_cents=request.amount_cents,
        idempotency_key=request.idempotency_key,
        journal_sequence=journal_sequence,
    )


async def reconcile_transfer_log(store: Store, directory: Directory) -> None:
    """Log the transfers among the journal entries that follow the stored cursor."""
    await directory.refresh_state()
    cursor = stored = await store.get_object(_CURSOR_KEY, _TransferCursor) or _TransferCursor()
    async for document in store.iterate_documents(keys.JOURNAL_PREFIX, after=stored.last_key):
        entry, cursor = document.decode(JournalEntry), _TransferCursor(document.key)
        if entry.kind in (EntryKind.DEPOSIT, EntryKind.WITHDRAWAL):
            posting = entry.postings[0]
            party_id = posting.account_id.partition(":")[2]
            request = TransferRequest(party_id, abs(posting.available_cents), entry.reference)
            await log_transfer(directory, entry.kind, request, entry.sequence)
    if cursor != stored:
        await store.put_object(_CURSOR_KEY, cursor)
