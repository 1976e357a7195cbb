"""Backup and restore of a whole store: the ledger and every other document.

A backup is a header line, length-prefixed MessagePack documents in key order, a zero length, and
the SHA-256 hash of everything before it. It does not depend on the engine.
"""

import hashlib
import os
import struct
import tempfile
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import msgspec

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import LEDGER_FORMAT_VERSION, LedgerHead
from lattice_exchange.ledger.verification import VerificationReport, verify_documents
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.files import sync_path
from lattice_exchange.store.base import (
    MAX_VALUE_BYTES,
    TRANSACTION_PREFIX,
    Document,
    Put,
    RowChanges,
    Store,
)
from lattice_exchange.store.leases import LEASE_PREFIXES

_HEADER = b"lattice-exchange backup 1\n"
_LENGTH = struct.Struct(">I")
_MAX_FRAME_BYTES = 2 * MAX_VALUE_BYTES
_BATCH_BYTES = 4 * 1024 * 1024
_BATCH_DOCUMENT_COUNT = 1000


async def write_backup(store: Store, path: Path) -> VerificationReport:
    """Save one snapshot of `store`, which may be in use, and verify the saved ledger.

    The file is private to its owner, and replaces `path` only once it is complete.
    """
    digest = hashlib.sha256(_HEADER)
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as directory:
        partial_path = Path(directory) / path.name
        with os.fdopen(os.open(partial_path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(_HEADER)
            async for document in store.iterate_snapshot(""):
                if not document.key.startswith(LEASE_PREFIXES):
                    encoded = msgspec.msgpack.encode(document)
                    frame = _LENGTH.pack(len(encoded)) + encoded
                    digest.update(frame)
                    file.write(frame)
            file.write(_LENGTH.pack(0) + digest.digest())
        sync_path(partial_path)
        report = await verify_documents(read_backup(partial_path))
        os.replace(partial_path, path)
    sync_path(path.parent)
    return report


async def read_backup(path: Path) -> AsyncIterator[Document]:
    """Yield the documents of a backup. The checksum is checked after the last one."""
    digest = hashlib.sha256(_HEADER)
    with path.open("rb") as file:
        if file.read(len(_HEADER)) != _HEADER:
            raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is not a backup of version 1")
        try:
            while 0 < (length := _LENGTH.unpack(file.read(_LENGTH.size))[0]) <= _MAX_FRAME_BYTES:
                encoded = file.read(length)
                digest.update(_LENGTH.pack(length) + encoded)
                yield msgspec.msgpack.decode(encoded, type=Document)
        except (struct.error, ValueError) as error:
            raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is truncated or damaged") from error
        if file.read(digest.digest_size + 1) != digest.digest():
            raise LatticeError(ErrorCode.INVALID_FILE, f"{path} does not match its checksum")


async def restore_backup(store: Store, path: Path) -> VerificationReport:
    """Verify a backup and load it into an empty store, or resume its interrupted restore.

    Until the end, the head row has an unsupported version, so the ledger refuses every command.
    """
    report = await verify_documents(read_backup(path))
    if report.problems:
        raise LatticeError(ErrorCode.INVALID_FILE, f"{path} is inconsistent: {report.problems[0]}")
    placeholder = msgspec.msgpack.encode(LedgerHead(version=0, journal_hash=report.journal_hash))
    await _require_empty_store(store, placeholder)
    await store.run_transaction(_PutRows({keys.HEAD_KEY: placeholder}))
    head = msgspec.msgpack.encode(LedgerHead(LEDGER_FORMAT_VERSION))
    batch: list[Document] = []
    batch_bytes = 0
    async for document in read_backup(path):
        if document.key == keys.HEAD_KEY:
            head = document.value
            continue
        batch.append(document)
        batch_bytes += len(document.value)
        if batch_bytes >= _BATCH_BYTES or len(batch) >= _BATCH_DOCUMENT_COUNT:
            await _restore_documents(store, batch)
            batch, batch_bytes = [], 0
    await _restore_documents(store, batch)
    await store.run_transaction(_PutRows({keys.HEAD_KEY: head}))
    return report


async def _require_empty_store(store: Store, placeholder: bytes) -> None:
    head = await store.get(keys.HEAD_KEY)
    is_resumption = head is not None and head.value == placeholder
    if not is_resumption and await store.scan("", limit=1):
        raise LatticeError(
            ErrorCode.INVALID_REQUEST,
            "the store is not empty; restore into a new one before any exchange node starts",
        )


async def _restore_documents(store: Store, documents: list[Document]) -> None:
    rows = {item.key: item.value for item in documents if item.key.startswith(TRANSACTION_PREFIX)}
    if rows:
        await store.run_transaction(_PutRows(rows))
    await store.put_many(
        [Put(item.key, item.value, item.expires_at) for item in documents if item.key not in rows]
    )


class _PutRows(msgspec.Struct):
    values: dict[str, bytes]

    def list_required_keys(self, rows: Mapping[str, bytes | None]) -> list[str]:
        return list(self.values)

    def compute_changes(self, rows: Mapping[str, bytes | None]) -> RowChanges:
        changes = RowChanges()
        for key, value in self.values.items():
            (changes.inserts if rows[key] is None else changes.updates)[key] = value
        return changes
