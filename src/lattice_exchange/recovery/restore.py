"""Restores an empty store from a saved copy, or completes a store that is behind its archive."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.journal_replay import VerificationReport
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.admission import require_same_market
from lattice_exchange.recovery.archive.snapshot import (
    SavedStore,
    Snapshot,
    find_saved_document,
)
from lattice_exchange.recovery.history import (
    decode_journal_end,
    describe_lost_history,
    is_head_saved,
    record_loaded_state,
)
from lattice_exchange.recovery.ledger_verification import require_consistent_ledger
from lattice_exchange.recovery.loading import load_documents, prefer_saved
from lattice_exchange.recovery.restore_marker import (
    UNFINISHED_RESTORE_KEY,
    is_restoring,
)
from lattice_exchange.store.archive_markers import MARKER_PREFIX
from lattice_exchange.store.base import TRANSACTION_PREFIX, Document, RowChanges, Store
from lattice_exchange.store.retries import retry_store_call
from lattice_exchange.store.runtime_rows import RUNTIME_PREFIXES

# A node writes the second at its first start, so a ledger without entries is recognized too.
_LEDGER_STORE_PREFIXES = (TRANSACTION_PREFIX, "migration/progress")


class _LoadedState(msgspec.Struct, frozen=True):
    digest: str
    archived_at: float
    format_version: int = 1


async def restore_store(
    store: Store,
    saved: SavedStore,
    finish_restore: Callable[[VerificationReport], Awaitable[VerificationReport]] | None = None,
) -> VerificationReport:
    """Verify the ledger of `saved` and load it into the empty `store`, or resume doing so.

    During the load, the head row has `is_restoring`, so the ledger refuses every call.
    `finish_restore` then runs on the working ledger, and again if it was interrupted.
    No node starts until it has returned.
    """
    if await _is_loaded(store, saved):
        report = await require_consistent_ledger(saved)
    else:
        report = await _load_store(store, saved)
    if finish_restore is not None:
        report = await retry_store_call(finish_restore, report)
    await retry_store_call(store.delete_document, UNFINISHED_RESTORE_KEY)
    return report


async def _is_loaded(store: Store, saved: SavedStore) -> bool:
    """`saved` can be later than the loaded state, because an archiver may have resumed."""
    loaded = await store.get_object(UNFINISHED_RESTORE_KEY, _LoadedState)
    if loaded is None or await is_restoring(store):
        return False
    return saved.digest == loaded.digest or (
        isinstance(saved, Snapshot)
        and saved.archived_at > loaded.archived_at
        and await describe_lost_history(saved, store) is None
    )


async def _load_store(store: Store, saved: SavedStore) -> VerificationReport:
    head_value = await _read_head_value(store)
    if head_value != (placeholder := _encode_placeholder(saved)):
        await _require_empty_store(store)
    report = await require_consistent_ledger(saved)
    await _replace_head(store, head_value, placeholder)
    await _load_rows(store, saved)
    loaded = _LoadedState(saved.digest, saved.archived_at)
    await retry_store_call(store.put_object, UNFINISHED_RESTORE_KEY, loaded)
    await _load_head(store, saved)
    return report


async def complete_store(store: Store, snapshot: Snapshot) -> bool:
    """Bring `store` up to `snapshot` if it is behind, and return whether it was.

    Raises:
        LatticeError: `store` has no ledger, or each journal has entries that the other lacks.
    """
    await require_same_market(snapshot, store)
    if not any([await store.export_documents(None, x) for x in _LEDGER_STORE_PREFIXES]):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "the remaining disk has no ledger; erase it, and run `lattice ledger restore`",
        )
    if not (await is_restoring(store) or await describe_lost_history(snapshot, store)):
        return False
    head = decode_journal_end(head_value := await _read_head_value(store))
    if not await asyncio.to_thread(is_head_saved, snapshot, head):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the store has diverged from {snapshot.location}, which lacks its journal entry "
            f"{head.journal_sequence}; restore the archive into an empty store, and import the "
            "receipts of this store's later payments",
        )
    # A node that still runs must not append to the journal during the verification.
    await _replace_head(store, head_value, _encode_placeholder(snapshot))
    try:
        await require_consistent_ledger(snapshot)
    except LatticeError:
        await _replace_head(store, _encode_placeholder(snapshot), head_value)
        raise
    await _load_rows(store, snapshot)
    await _load_head(store, snapshot)
    return True


async def _load_rows(store: Store, saved: SavedStore) -> None:
    """Make `store` equal to its saved copy, but for the head row."""

    def resolve(key: str, stored: Document | None, document: Document | None) -> Document | None:
        is_kept = key == keys.HEAD_KEY or (document is None and key.startswith(MARKER_PREFIX))
        return stored if is_kept else prefer_saved(stored, document)

    await load_documents(store, saved.iterate_documents(), resolve)
    await record_loaded_state(store, saved)


async def _load_head(store: Store, saved: SavedStore) -> None:
    head = await asyncio.to_thread(find_saved_document, saved, keys.HEAD_KEY)
    # An unconditional write that has timed out could commit after the imports of later payments.
    await _replace_head(store, _encode_placeholder(saved), None if head is None else head.value)


async def _replace_head(store: Store, expected_value: bytes | None, value: bytes | None) -> None:
    await retry_store_call(store.run_transaction, _ReplaceHead(expected_value, value))


async def _read_head_value(store: Store) -> bytes | None:
    document = await store.get_document(keys.HEAD_KEY)
    return None if document is None else document.value


def _encode_placeholder(saved: SavedStore) -> bytes:
    """It names `saved`, because two copies with the same journal can differ in other documents."""
    return msgspec.msgpack.encode(LedgerHead(is_restoring=True, journal_hash=saved.digest))


async def _require_empty_store(store: Store) -> None:
    if await is_restoring(store):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "the store holds an incomplete restore of another backup; repeat it with the same "
            "arguments, or restore into a new store",
        )
    async for document in store.iterate_documents("", page_size=16):
        if not document.key.startswith((MARKER_PREFIX, *RUNTIME_PREFIXES)):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                "the store is not empty; restore into a new one before any exchange node starts",
            )


class _ReplaceHead(msgspec.Struct):
    expected_value: bytes | None
    value: bytes | None

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return [keys.HEAD_KEY]

    def compute_changes(self, rows: Mapping[str, bytes | None]) -> RowChanges:
        if rows[keys.HEAD_KEY] == self.value:  # An attempt with an unknown outcome has committed.
            return RowChanges()
        if rows[keys.HEAD_KEY] != self.expected_value:
            message = "the ledger is changing; stop every exchange node, and repeat the command"
            raise LatticeError(ErrorCode.INVALID_REQUEST, message)
        if self.value is None:
            return RowChanges(deletes=[keys.HEAD_KEY])
        if self.expected_value is None:
            return RowChanges(inserts={keys.HEAD_KEY: self.value})
        return RowChanges(updates={keys.HEAD_KEY: self.value})
