"""Restores one lost or damaged buyer store, while the ledger keeps its later payments."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.journal_replay import VerificationReport
from lattice_exchange.ledger.recovery.history import (
    is_head_stored,
    read_saved_head,
    record_loaded_state,
)
from lattice_exchange.ledger.recovery.loading import load_documents
from lattice_exchange.ledger.recovery.restore_marker import RESTORE_MARKER_KEY
from lattice_exchange.ledger.verification import add_problems, describe_damage, verify_store
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.archive.markers import MARKER_PREFIX
from lattice_exchange.store.archive.snapshot import (
    SavedStores,
    describe_store,
    find_saved_document,
)
from lattice_exchange.store.base import Document, Store
from lattice_exchange.store.blobs import MANIFEST_PREFIX, delete_damaged_blobs, list_chunk_keys
from lattice_exchange.store.key_families import KeyFamily, list_prefixes
from lattice_exchange.store.retries import retry_store_call

# It tells a buyer store's documents from the others in a shared store.
_BUYER_KEY_PREFIXES = (MARKER_PREFIX, *list_prefixes(KeyFamily.BUYER, KeyFamily.SOLD))
_TASK_BLOB_PREFIX = "task/"


async def restore_buyer_store(
    store: Store,
    saved: SavedStores,
    name: str,
    buyer_store: Store,
    repair_store: Callable[[], Awaitable[None]] | None = None,
    earlier_copies: Sequence[SavedStores] = (),
) -> VerificationReport:
    """Add what `buyer_store` lacks of its copy in `saved`. The ledger's `store` does not change.

    `earlier_copies` then add what it still lacks, because `saved` may have accepted a loss.
    A damaged document counts as lost. It is deleted, and reported if nothing replaces it.
    Until the last step, `repair_store`, has ended, `buyer_store` has `RESTORE_MARKER_KEY`.
    """
    for source in (saved, *earlier_copies):
        head = await asyncio.to_thread(read_saved_head, source)
        if not await is_head_stored(store, head):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{source.location} is of another ledger: "
                f"the store lacks its journal entry {head.journal_sequence}",
            )
    deletion_problems: dict[str, str] = {}
    saved_problems: list[str] = []

    def resolve(key: str, stored: Document | None, document: Document | None) -> Document | None:
        if (
            stored
            and key.startswith(_BUYER_KEY_PREFIXES)
            and (defect := _find_defect(name, stored))
        ):
            deletion_problems[key], stored = defect, None
        if document and document.is_damaged:
            saved_problems.append(describe_damage(name, key))
        if document is None or _find_defect(name, document):
            return stored
        return document if _is_restore_needed(document, stored) else stored

    await buyer_store.check_integrity()
    await buyer_store.put_document(RESTORE_MARKER_KEY, b"")
    # The first pass only deletes. Blobs without checksums have only their hash to show damage.
    passes = [iter(()), iterate_buyer_documents(saved, name)]
    passes += [_iterate_earlier_documents(x, name, saved.archived_at) for x in earlier_copies]
    for documents in passes:
        await load_documents(buyer_store, documents, resolve)
        await retry_store_call(delete_damaged_blobs, buyer_store, _TASK_BLOB_PREFIX)
    for source in (saved, *earlier_copies):
        await record_loaded_state(buyer_store, source, name)
    if repair_store is not None:
        await retry_store_call(repair_store)
    await retry_store_call(buyer_store.delete_document, RESTORE_MARKER_KEY)
    problems = [
        problem
        for key, problem in deletion_problems.items()
        if await buyer_store.get_document(key) is None
    ]
    return add_problems(await verify_store(store, {name: buyer_store}), problems + saved_problems)


def iterate_buyer_documents(saved: SavedStores, name: str) -> Iterator[Document]:
    """Omit the second copy of the market that a buyer store has if it is also the ledger's."""
    is_shared = find_saved_document(saved, name, keys.HEAD_KEY) is not None
    for document in saved.iterate_documents(name):
        if not is_shared or document.key.startswith(_BUYER_KEY_PREFIXES):
            yield document


def _iterate_earlier_documents(saved: SavedStores, name: str, now: float) -> Iterator[Document]:
    """Omit the outdated markers, and the documents that had expired by `now`."""
    for document in iterate_buyer_documents(saved, name):
        if not document.key.startswith(MARKER_PREFIX) and (document.expires_at or now) >= now:
            yield document


def _find_defect(name: str, document: Document) -> str | None:
    """A document without a checksum shows damage only when it is decoded."""
    if document.checksum:
        return describe_damage(name, document.key) if document.is_damaged else None
    try:
        if document.key.startswith(("task/", "task-history/")):
            document.decode(Task)
        elif document.key.startswith("quote/"):
            document.decode(SignedDocument)
        elif document.key.startswith(MANIFEST_PREFIX):
            list_chunk_keys(document)
    except (LatticeError, msgspec.DecodeError, ValueError):
        return f"{describe_store(name)} had {document.key}, which cannot be decoded"
    return None


def _is_restore_needed(saved: Document, stored: Document | None) -> bool:
    """A sold task that was uploaded again after its loss must become permanent again."""
    if stored is None or saved.key.startswith(MARKER_PREFIX):
        return True
    return saved.expires_at is None and stored.expires_at is not None
