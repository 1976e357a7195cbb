"""Moves buyers' documents from the buyer stores of releases 0.2.0 to 0.5.0 to the market's store.

- The market's store has `build_merge_key(name)` only once it has all documents of that buyer store.
- Every copy is conditional on the absence of that key, so a paused process adds nothing later.
- Of two documents with one key, a permanent one wins, and otherwise the market's.
- A buyer store is only read.
"""

from collections.abc import Iterable

import msgspec

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.parties.directory import LOG_PREFIX
from lattice_exchange.exchange.tasks.task_store import repair_task_history
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.administration import connect_store
from lattice_exchange.store.base import Document, Put, Store

# A buyer store that was also the market's has a second copy of all other keys.
BUYER_PREFIXES = (
    "blob-chunk/",
    "blob/prepared/",
    "blob/task/",
    "chunk-location/",
    "lost/",
    "quote/",
    "task-history/",
    "task-quota/",
    "task-storage/",
    "task/",
)
MERGE_PREFIX = "migration/buyer-store/"

_INCOMPLETE_RESTORE_KEY = "restore/incomplete"
_BATCH_BYTES = 4 * 1024 * 1024
_BATCH_SIZE = 500


class _PartyRecord(msgspec.Struct, frozen=True):
    store_name: str | None = None


class _LogEntry(msgspec.Struct, frozen=True):
    record: _PartyRecord | None = None
    format_version: int = 1


async def merge_buyer_stores(store: Store, config: ExchangeConfig | None) -> None:
    """Copy each buyer store of `config`, or raise if it lacks one that has buyers."""
    store_configs = config.buyer_stores if config else {}
    if names := await _list_unmerged_names(store) - store_configs.keys():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the market has tasks and quotes in buyer_stores.{min(names)}, which the "
            "configuration lacks; add its table, or name an empty SQLite file if it is lost",
        )
    for name, store_config in store_configs.items():
        if await store.get_document(build_merge_key(name)) is None:
            async with connect_store(store_config) as buyer_store:
                await _merge_store(store, name, buyer_store)
    await repair_task_history(store)


async def require_merged_stores(store: Store) -> None:
    """Keep an archive or a verification from omitting a buyer store."""
    if names := await _list_unmerged_names(store):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"the store still lacks the documents of buyer_stores.{min(names)}; start a node of "
            "this release, which moves them, or use the earlier release",
        )


def build_merge_key(name: str) -> str:
    """Return the key that proves the merge of the buyer store `name`."""
    return MERGE_PREFIX + name


def list_assigned_names(log_entries: Iterable[Document]) -> set[str]:
    """Return the buyer stores that the readable entries of the directory's log name."""
    names = set()
    for document in log_entries:
        try:
            record = None if document.is_damaged else document.decode(_LogEntry).record
        except ValueError:  # A verification reports it.
            continue
        if record is not None and record.store_name:
            names.add(record.store_name)
    return names


async def _list_unmerged_names(store: Store) -> set[str]:
    names = list_assigned_names([x async for x in store.iterate_exported_documents(LOG_PREFIX)])
    return {name for name in names if await store.get_document(build_merge_key(name)) is None}


async def _merge_store(store: Store, name: str, buyer_store: Store) -> None:
    if await buyer_store.get_document(_INCOMPLETE_RESTORE_KEY) is not None:
        message = f"buyer_stores.{name} holds an incomplete restore; finish it with release 0.5.0"
        raise LatticeError(ErrorCode.INVALID_REQUEST, message)
    await buyer_store.check_integrity()
    await buyer_store.flush_insertions()
    batch: list[Document] = []
    byte_count = 0
    for prefix in BUYER_PREFIXES:
        async for document in buyer_store.iterate_exported_documents(prefix):
            batch.append(document)
            byte_count += len(document.value)
            if byte_count >= _BATCH_BYTES or len(batch) >= _BATCH_SIZE:
                await _copy_documents(store, name, batch)
                batch, byte_count = [], 0
    await _copy_documents(store, name, batch)
    await store.put_if_absent(build_merge_key(name), b"")


async def _copy_documents(store: Store, name: str, documents: list[Document]) -> None:
    if not documents:
        return
    expiries = await store.get_expiries([document.key for document in documents])
    required = [
        x for x in documents if x.key not in expiries or (expiries[x.key] and not x.expires_at)
    ]
    puts = [Put(x.key, x.value, x.expires_at) for x in required if not x.is_damaged]
    if await store.write_documents(puts, expected_revisions={build_merge_key(name): None}):
        # An ordinary write would give them a matching checksum, and so hide their damage.
        await store.import_documents({x.key: x for x in required if x.is_damaged})
