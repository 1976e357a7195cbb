"""Copies each deposit and withdrawal from the journal to the operator's action log.

The two writes are not atomic. The operator's request makes both, and `reconcile_transfer_log`
completes a request whose node failed between them.
"""

import msgspec
from msgspec.structs import replace

from lattice_exchange.exchange.parties.directory import Directory, build_action
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import EntryKind, JournalEntry
from lattice_exchange.store.base import Store

_CURSOR_KEY = "directory/transfer-cursor"


class _TransferCursor(msgspec.Struct, frozen=True):
    """Every transfer up to the journal row `last_key` is logged."""

    last_key: str | None = None
    format_version: int = 1


async def log_transfer(directory: Directory, entry: JournalEntry) -> None:
    """Log the transfer of one journal entry, unless it is logged."""
    posting = entry.postings[0]
    action = build_action(
        directory.read_time(),
        f"record_{entry.kind}",
        posting.account_id.partition(":")[2],
        entry.details.get("key_name"),
        amount_cents=abs(posting.available_cents),
        idempotency_key=entry.reference,
        journal_sequence=entry.sequence,
    )
    action = replace(action, approved_by=entry.details.get("approved_by"))
    await directory.log_action(action, once_key=f"journal-{entry.sequence}")


async def reconcile_transfer_log(store: Store, directory: Directory) -> None:
    """Log the transfers among the journal entries that follow the stored cursor."""
    await directory.refresh_state()
    cursor = stored = await store.get_object(_CURSOR_KEY, _TransferCursor) or _TransferCursor()
    async for document in store.iterate_documents(keys.JOURNAL_PREFIX, after=stored.last_key):
        entry, cursor = document.decode(JournalEntry), _TransferCursor(document.key)
        if entry.kind in (EntryKind.DEPOSIT, EntryKind.WITHDRAWAL):
            await log_transfer(directory, entry)
    if cursor != stored:
        await store.put_object(_CURSOR_KEY, cursor)
