"""How documents and writes map to MongoDB's rows and bulk operations. It does no I/O."""

from collections.abc import Sequence

from pymongo import DeleteMany, ReplaceOne, UpdateOne

from lattice_exchange.store.base import (
    Document,
    Put,
    RowChanges,
    WriteBatch,
    compute_checksum,
    compute_key_range,
)
from lattice_exchange.store.mongodb_store.client import EXPIRY_FIELD, BsonDocument

Operation = ReplaceOne[BsonDocument] | UpdateOne | DeleteMany

# An update that always modifies its row, and leaves the value and the revision unchanged.
TOUCH = {"$inc": {"lock_count": 1}}


def build_prefix_filter(
    prefix: str, after: str | None = None, reverse: bool = False
) -> BsonDocument:
    """Return the filter of the rows under `prefix` that follow the key `after`."""
    start, end = compute_key_range(prefix, after, reverse)
    return {"_id": {"$gte": start, "$lt": end}}


def is_single_put(batch: WriteBatch) -> bool:
    """Return whether `batch` involves one document, so that it needs no transaction."""
    if len(batch.puts) != 1 or batch.deletes:
        return False
    return batch.expected_revisions.keys() <= {batch.puts[0].key}


def has_expected_revisions(batch: WriteBatch, rows: Sequence[BsonDocument]) -> bool:
    """Return whether `rows`, the documents at the checked keys, meet the conditions of `batch`."""
    revisions = {row["_id"]: row.get("revision", "") for row in rows}
    return all(revisions.get(key) == item for key, item in batch.expected_revisions.items())


def build_batch_operations(batch: WriteBatch) -> list[Operation]:
    """Return the writes of `batch`, for a transaction that has checked its conditions."""
    # Snapshot isolation detects only write conflicts, so every checked or deleted key is written.
    put_keys = {put.key for put in batch.puts}
    touched_keys = {*batch.expected_revisions, *batch.deletes} - put_keys
    absent_keys = {key for key in touched_keys if batch.expected_revisions.get(key) is None}
    operations: list[Operation] = [UpdateOne({"_id": key}, TOUCH, True) for key in touched_keys]
    operations += [build_put_operation(put, batch.revision) for put in batch.puts]
    if deleted_keys := absent_keys.union(batch.deletes):
        operations.append(DeleteMany({"_id": {"$in": list(deleted_keys)}}))
    return operations


def build_row_operations(changes: RowChanges) -> list[Operation]:
    """Return the writes of an exclusive transaction.

    Each kind of operation takes a round trip, so an insert is an upsert that matches no existing
    row. It too fails if its key exists.
    """
    operations: list[Operation] = [
        ReplaceOne(
            {"_id": key, "value": {"$exists": False}}, _encode_value(key, value), upsert=True
        )
        for key, value in changes.inserts.items()
    ]
    operations += [
        ReplaceOne({"_id": key}, _encode_value(key, value))
        for key, value in changes.updates.items()
    ]
    if changes.deletes:
        operations.append(DeleteMany({"_id": {"$in": changes.deletes}}))
    return operations


def build_put_operation(put: Put, revision: str) -> ReplaceOne[BsonDocument]:
    """Return the write that creates or replaces the document of `put`."""
    return ReplaceOne({"_id": put.key}, encode_put(put, revision), upsert=True)


def encode_put(put: Put, revision: str) -> BsonDocument:
    """Return the stored form of `put`."""
    fields = _encode_value(put.key, bytes(put.value), put.expires_at)
    return {"_id": put.key, **fields, "revision": revision}


def encode_document(document: Document) -> BsonDocument:
    """Return the row that `decode_document` converts to `document`."""
    fields = {
        "revision": document.revision,
        "checksum": document.checksum,
        EXPIRY_FIELD: document.expires_at,
    }
    present_fields = {name: value for name, value in fields.items() if value not in ("", None)}
    return {"_id": document.key, "value": document.value, **present_fields}


def decode_document(row: BsonDocument) -> Document:
    """Convert a stored row. The rows of exclusive transactions have no revision."""
    revision, checksum = row.get("revision", ""), row.get("checksum", "")
    return Document(row["_id"], row["value"], revision, row.get(EXPIRY_FIELD), checksum)


def _encode_value(key: str, value: bytes, expires_at: float | None = None) -> BsonDocument:
    fields: BsonDocument = {"value": value, "checksum": compute_checksum(key, value, expires_at)}
    if expires_at is not None:
        fields[EXPIRY_FIELD] = expires_at
    return fields
