"""Backup and restore of a whole store: the ledger and every other document.

A backup is a header line, length-prefixed MessagePack documents in key order, a zero length, and
the SHA-256 hash of everything before it. It does not depend on the engine. The documents of each
buyer store follow those of the ledger's store, with the store's name in their keys.
"""

import asyncio
import hashlib
import os
import re
import struct
import tempfile
from collections.abc import AsyncGenerator, AsyncIterable, Awaitable, Callable, Mapping
from contextlib import aclosing
from pathlib import Path
from types import MappingProxyType

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.backup_succession import describe_lost_document, describe_store
from lattice_exchange.ledger.state import decode_head
from lattice_exchange.ledger.types import LedgerHead
from lattice_exchange.ledger.verification import (
    VerificationReport,
    add_damaged_documents,
    verify_documents,
    verify_store,
)
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import sync_path
from lattice_exchange.protocol.formats import require_format_version
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.base import (
    MAX_VALUE_BYTES,
    STORE_FORMAT_VERSION,
    TRANSACTION_PREFIX,
    Document,
    Put,
    RowChanges,
    Store,
)
from lattice_exchange.store.blobs import MANIFEST_PREFIX, delete_damaged_blobs, list_chunk_keys
from lattice_exchange.store.leases import LEASE_PREFIXES
from lattice_exchange.store.runtime_rows import RUNTIME_PREFIXES, build_replacement

BACKUP_FORMAT_VERSION = 1
# It is present in a buyer store while `restore_buyer_store` loads it.
RESTORE_MARKER_KEY = "restore/incomplete"

# The documents have the meaning that the second version gives them.
_HEADER = b"lattice-exchange backup %d store %d\n" % (BACKUP_FORMAT_VERSION, STORE_FORMAT_VERSION)
_HEADER_PATTERN = re.compile(rb"lattice-exchange backup (\d+)(?: store (\d+))?")
_MAX_HEADER_BYTES = 256
_LENGTH = struct.Struct(">I")
_MAX_FRAME_BYTES = 2 * MAX_VALUE_BYTES
_BATCH_BYTES = 4 * 1024 * 1024
_BATCH_DOCUMENT_COUNT = 1000
# It is followed by a store's name, which has no space, a space, and the document's own key.
_BUYER_STORE_PREFIX = "~buyer-store "
# What buyers keep in their store. It tells their documents from the others in a shared store.
_BUYER_KEY_PREFIXES = (
    "blob-chunk/",
    "blob/prepared/",
    "blob/task/",
    "lost/",
    "quote/",
    "task",
)
_TASK_BLOB_PREFIX = "task/"
_NO_STORES: Mapping[str, Store] = MappingProxyType({})


async def write_backup(
    store: Store, path: Path, buyer_stores: Mapping[str, Store] = _NO_STORES
) -> VerificationReport:
    """Save one snapshot of each store, which may be in use, and verify the saved ledger.

    The file is private to its owner, and appears only once it is complete.

    Raises:
        LatticeError: `path` exists, and the new backup is inconsistent or is not its successor.
    """
    path, digest = await asyncio.to_thread(path.resolve), hashlib.sha256(_HEADER)
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as directory:
        partial_path = Path(directory) / path.name
        with os.fdopen(os.open(partial_path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(_HEADER)
            async for document in _iterate_snapshots(store, buyer_stores):
                if not document.key.startswith(LEASE_PREFIXES):
                    encoded = msgspec.msgpack.encode(document)
                    frame = _LENGTH.pack(len(encoded)) + encoded
                    digest.update(frame)
                    file.write(frame)
            file.write(_LENGTH.pack(0) + digest.digest())
        sync_path(partial_path)
        report = await verify_backup_file(partial_path)
        if _has_content(path):
            await _require_successor(partial_path, report, path, store.read_time())
        os.replace(partial_path, path)
    sync_path(path.parent)
    return report


async def read_backup(path: Path) -> AsyncGenerator[Document, None]:
    """Yield the documents of a backup. The checksum is checked after the last one."""
    digest = hashlib.sha256(_HEADER)
    with path.open("rb") as file:
        _check_header(path, file.readline(_MAX_HEADER_BYTES))
        try:
            while 0 < (length := _LENGTH.unpack(file.read(_LENGTH.size))[0]) <= _MAX_FRAME_BYTES:
                encoded = file.read(length)
                digest.update(_LENGTH.pack(length) + encoded)
                yield msgspec.msgpack.decode(encoded, type=Document)
        except (struct.error, ValueError) as error:
            raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is truncated or damaged") from error
        if file.read(digest.digest_size + 1) != digest.digest():
            raise LatticeError(ErrorCode.INVALID_FILE, f"{path} does not match its checksum")


async def read_saved_store(path: Path, name: str) -> AsyncGenerator[Document, None]:
    """Yield a backup's documents of the buyer store `name`, or of the ledger's if it is empty."""
    async for store_name, document in _read_saved_documents(path):
        if store_name == name:
            yield document


async def verify_backup_file(path: Path) -> VerificationReport:
    """Verify the ledger of a backup, and the checksum that each document had in its store."""
    report = await verify_documents(read_backup(path))
    return await add_damaged_documents(report, _read_saved_documents(path))


async def restore_backup(
    store: Store, path: Path, buyer_stores: Mapping[str, Store] = _NO_STORES
) -> VerificationReport:
    """Verify a backup and load it into empty stores, or resume its interrupted restore.

    Until the end, the head row has `is_restoring`, so the ledger refuses every call. A damaged
    document is loaded and reported, because the backup may be the only copy of all others.
    """
    report = await _verify_for_restore(path)
    if missing_names := await read_store_names(path) - buyer_stores.keys():
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{path} needs a configuration with buyer_stores {sorted(missing_names)}",
        )
    # Two backups with the same journal can differ in every other document.
    checksum = await asyncio.to_thread(_read_checksum, path)
    placeholder = msgspec.msgpack.encode(LedgerHead(is_restoring=True, journal_hash=checksum))
    await _require_empty_stores(store, buyer_stores, placeholder)
    await store.run_transaction(_PutRows({keys.HEAD_KEY: placeholder}))
    head_row = _PutRows({keys.HEAD_KEY: msgspec.msgpack.encode(LedgerHead())})
    async for name, batch in _iterate_batches(_read_restorable_documents(path)):
        rows = {item.key: item.value for item in batch if item.key.startswith(TRANSACTION_PREFIX)}
        puts = [put for item in batch if item.key not in rows and (put := _build_put(item, store))]
        keys_without_checksum = frozenset(item.key for item in batch if not item.checksum)
        if keys.HEAD_KEY in rows:
            head_row = _PutRows({keys.HEAD_KEY: rows.pop(keys.HEAD_KEY)}, keys_without_checksum)
        if rows:
            await store.run_transaction(_PutRows(rows, keys_without_checksum))
        await (buyer_stores[name] if name else store).put_many(puts)
    await store.run_transaction(head_row)
    return await add_damaged_documents(report, _read_saved_documents(path))


async def restore_buyer_store(
    store: Store,
    path: Path,
    name: str,
    buyer_store: Store,
    repair_store: Callable[[], Awaitable[None]] | None = None,
) -> VerificationReport:
    """Add what `buyer_store` lacks of its copy in a backup. The ledger's `store` does not change.

    A damaged document counts as lost. It is deleted, and reported if nothing replaces it.
    Until the last step, `repair_store`, has ended, `buyer_store` has `RESTORE_MARKER_KEY`.
    """
    report = await _verify_for_restore(path)
    entry_key = keys.build_sequence_key(keys.JOURNAL_PREFIX, report.entry_count)
    entry = await store.get_document(entry_key)
    if (entry and entry.value) != await _find_value(path, entry_key):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            f"{path} is of another ledger: the store lacks its journal entry {report.entry_count}",
        )
    damaged = [
        document
        async for document in buyer_store.iterate_snapshot("")
        if document.key.startswith(_BUYER_KEY_PREFIXES)
        and (document.is_damaged or _is_undecodable(document))
    ]
    await buyer_store.write_documents([Put(RESTORE_MARKER_KEY, b"")], [x.key for x in damaged])
    # The blobs of release 0.2.0 have only their hash to show damage, here or in the backup.
    await delete_damaged_blobs(buyer_store, _TASK_BLOB_PREFIX)
    documents = (item async for item in _read_restorable_documents(path) if item[0] == name)
    async for _, batch in _iterate_batches(documents):
        stored = await buyer_store.get_many(document.key for document in batch)
        needed = (item for item in batch if _is_restore_needed(item, stored.get(item.key)))
        await buyer_store.put_many(
            [put for item in needed if (put := _build_put(item, buyer_store))]
        )
    await delete_damaged_blobs(buyer_store, _TASK_BLOB_PREFIX)
    if repair_store is not None:
        await repair_store()
    await buyer_store.delete_document(RESTORE_MARKER_KEY)
    replaced = await buyer_store.get_many(document.key for document in damaged)

    async def iterate_reportable_documents() -> AsyncGenerator[tuple[str, Document], None]:
        for document in damaged:
            if document.key not in replaced:
                yield name, document
        async for item in _read_restorable_documents(path):
            if item[0] == name:
                yield item

    report = await verify_store(store, {name: buyer_store})
    report.problems.extend(
        f"{describe_store(name)} had {document.key}, which cannot be decoded"
        for document in damaged
        if not document.checksum and document.key not in replaced
    )
    return await add_damaged_documents(report, iterate_reportable_documents())


async def require_complete_restore(name: str, buyer_store: Store) -> None:
    """Raise `unavailable` if `restore_buyer_store` has not finished on `buyer_store`."""
    if await buyer_store.get_document(RESTORE_MARKER_KEY) is not None:
        raise LatticeError(
            ErrorCode.UNAVAILABLE,
            f"{describe_store(name)} holds an incomplete restore; "
            "run the same `lattice ledger restore` again",
        )


async def _verify_for_restore(path: Path) -> VerificationReport:
    report = await verify_documents(read_backup(path))
    if report.problems:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is inconsistent: {report.problems[0]}")
    return report


def _is_undecodable(document: Document) -> bool:
    """Detect damage in a buyer's row of release 0.2.0 or earlier, which has no checksum."""
    if document.checksum:
        return False
    try:
        if document.key.startswith(("task/", "task-history/")):
            document.decode(Task)
        elif document.key.startswith("quote/"):
            document.decode(SignedDocument)
        elif document.key.startswith(MANIFEST_PREFIX):
            list_chunk_keys(document)
    except (LatticeError, msgspec.DecodeError, ValueError):
        return True
    return False


def _is_restore_needed(saved: Document, stored: Document | None) -> bool:
    """A sold task that was uploaded again after its loss must become permanent again."""
    if saved.is_damaged or _is_undecodable(saved):
        return False
    return stored is None or (saved.expires_at is None and stored.expires_at is not None)


async def _iterate_snapshots(
    store: Store, buyer_stores: Mapping[str, Store]
) -> AsyncGenerator[Document, None]:
    """Read the ledger first, so that the task and quote of each saved payment are saved too."""
    await store.flush_insertions()
    async for document in store.iterate_snapshot(""):
        yield document
    for name in sorted(buyer_stores):
        prefix = f"{_BUYER_STORE_PREFIX}{name} "
        await require_complete_restore(name, buyer_stores[name])
        await buyer_stores[name].flush_insertions()
        async for document in buyer_stores[name].iterate_snapshot(""):
            yield msgspec.structs.replace(document, key=prefix + document.key)


async def _read_saved_documents(path: Path) -> AsyncGenerator[tuple[str, Document], None]:
    async for document in read_backup(path):
        name, key = _split_key(document.key)
        yield name, msgspec.structs.replace(document, key=key)


async def _read_restorable_documents(path: Path) -> AsyncGenerator[tuple[str, Document], None]:
    """Omit the second copy of the market that a buyer store has if it is also the ledger's."""
    shared_names = {
        name
        async for name, document in _read_saved_documents(path)
        if name and document.key == keys.HEAD_KEY
    }
    async for name, document in _read_saved_documents(path):
        if name not in shared_names or document.key.startswith(_BUYER_KEY_PREFIXES):
            yield name, document


async def _iterate_batches(
    documents: AsyncIterable[tuple[str, Document]],
) -> AsyncGenerator[tuple[str, list[Document]], None]:
    """Yield the documents in batches of one store each."""
    batch: list[Document] = []
    batch_name, batch_bytes = "", 0
    async for name, document in documents:
        is_full = batch_bytes >= _BATCH_BYTES or len(batch) >= _BATCH_DOCUMENT_COUNT
        if batch and (is_full or name != batch_name):
            yield batch_name, batch
            batch, batch_bytes = [], 0
        batch.append(document)
        batch_name, batch_bytes = name, batch_bytes + len(document.value)
    if batch:
        yield batch_name, batch


def _split_key(saved_key: str) -> tuple[str, str]:
    """Return the name of the document's buyer store or an empty string, and its own key."""
    if not saved_key.startswith(_BUYER_STORE_PREFIX):
        return "", saved_key
    name, _, key = saved_key.removeprefix(_BUYER_STORE_PREFIX).partition(" ")
    return name, key


async def read_store_names(path: Path) -> set[str]:
    """Return the names of the buyer stores that have documents in a backup."""
    return {_split_key(document.key)[0] async for document in read_backup(path)} - {""}


def _read_checksum(path: Path) -> str:
    with path.open("rb") as file:
        file.seek(-hashlib.sha256().digest_size, os.SEEK_END)
        return file.read().hex()


def _has_content(path: Path) -> bool:
    return path.exists() and path.stat().st_size > 0


async def _require_successor(
    new_path: Path, new_report: VerificationReport, path: Path, now: float
) -> None:
    """Keep the backup of an emptied, rolled back or damaged store from replacing a good one."""
    head = decode_head(await _find_value(path, keys.HEAD_KEY))
    entry_key = keys.build_sequence_key(keys.JOURNAL_PREFIX, head.journal_sequence)
    if new_report.problems:
        cause = f"the store is inconsistent ({new_report.problems[0]})"
    elif await _find_value(new_path, entry_key) != await _find_value(path, entry_key):
        cause = f"the store lacks its journal entry {head.journal_sequence}"
    elif lost_names := await read_store_names(path) - await read_store_names(new_path):
        cause = f"buyer_stores {sorted(lost_names)} are absent or empty"
    elif loss := await describe_lost_document(
        _read_saved_documents(path), _read_saved_documents(new_path), now
    ):
        cause = loss
    else:
        return
    raise LatticeError(
        ErrorCode.INVALID_REQUEST, f"{path} was not replaced, because {cause}; use a new path"
    )


async def _find_value(path: Path, key: str) -> bytes | None:
    async with aclosing(read_backup(path)) as documents:
        async for document in documents:
            if document.key == key:
                return document.value
    return None


def _check_header(path: Path, header: bytes) -> None:
    if match := _HEADER_PATTERN.match(header):
        require_format_version(str(path), int(match[1]), BACKUP_FORMAT_VERSION)
        require_format_version(f"the store in {path}", int(match[2] or 0), STORE_FORMAT_VERSION)
    if header != _HEADER:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is not a backup of a store")


async def _require_empty_stores(
    store: Store, buyer_stores: Mapping[str, Store], placeholder: bytes
) -> None:
    head = await store.get_document(keys.HEAD_KEY)
    if head is not None and head.value == placeholder:
        return
    if head is not None and head.decode(LedgerHead).is_restoring:
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "the store holds an incomplete restore of another backup; repeat it with that file, "
            "or restore into new stores",
        )
    for name, target in {"": store, **buyer_stores}.items():
        if await target.scan_documents("", limit=1):
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"{describe_store(name)} is not empty; restore into a new one before any exchange "
                "node starts, or restore one lost buyer store with --buyer-store",
            )


def _build_put(document: Document, store: Store) -> Put | None:
    if document.is_damaged and document.key.startswith(RUNTIME_PREFIXES):
        return build_replacement(document.key, store.read_time())
    return Put(document.key, document.value, document.expires_at)


class _PutRows(msgspec.Struct):
    values: dict[str, bytes]
    keys_without_checksum: frozenset[str] = frozenset()

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return list(self.values)

    def compute_changes(self, rows: Mapping[str, bytes | None]) -> RowChanges:
        changes = RowChanges(keys_without_checksum=self.keys_without_checksum)
        for key, value in self.values.items():
            (changes.inserts if rows[key] is None else changes.updates)[key] = value
        return changes
