"""Linearizable reads that need two replicas and no primary.

A committed write is on two of the three replicas, so one of any two has applied it. What two
replicas have applied is therefore an upper bound on the committed state, and what any replica knows
to be committed is a lower bound. Where the bounds meet, the answer is exact.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from pymongo.asynchronous.collection import AsyncCollection

from lattice_exchange.store.base import Document, LogTail
from lattice_exchange.store.mongodb_client import COLLECTION_NAME, BsonDocument
from lattice_exchange.store.mongodb_rows import build_prefix_filter, decode_document
from lattice_exchange.store.replica_group import ReplicaGroup
from lattice_exchange.store.replica_link import ReplicaLink


class Confirmation(NamedTuple):
    """What two replicas hold at one key. Unless `is_confirmed`, only the primary can tell."""

    is_confirmed: bool
    document: Document | None


async def find_last_keys(replicas: ReplicaGroup, prefixes: Sequence[str]) -> list[str]:
    """Return an upper bound on the last committed key of each log, or "" if it is empty."""
    distinct_prefixes = sorted(set(prefixes))
    pipeline, *other_pipelines = map(_build_last_key_pipeline, distinct_prefixes)
    pipeline += [{"$unionWith": {"coll": COLLECTION_NAME, "pipeline": p}} for p in other_pipelines]

    async def read_keys(link: ReplicaLink) -> list[str]:
        await link.wait_for_application()
        return [row["_id"] async for row in await link.applied.aggregate(pipeline)]

    keys = [key for reply in await replicas.call_quorum(read_keys) for key in reply]
    last_keys = {
        prefix: max((key for key in keys if key.startswith(prefix)), default="")
        for prefix in distinct_prefixes
    }
    return [last_keys[prefix] for prefix in prefixes]


async def read_log_tail(replicas: ReplicaGroup, prefix: str, after: str) -> LogTail:
    """Return the documents of the log `prefix` that follow the key `after`."""
    key_filter = build_prefix_filter(prefix, after)

    async def read_rows(link: ReplicaLink) -> tuple[list[BsonDocument], list[BsonDocument]]:
        await link.wait_for_application()
        committed_rows = await link.committed.find(key_filter).sort("_id").to_list()
        remainder = build_prefix_filter(prefix, _get_last_key(committed_rows) or after)
        return committed_rows, await link.applied.find(remainder).sort("_id").to_list()

    replies = await replicas.call_quorum(read_rows)
    committed_rows = max((rows for rows, _ in replies), key=_get_last_key)
    last_key = _get_last_key(committed_rows)
    undecided_rows = [row for _, rows in replies for row in rows if row["_id"] > last_key]
    return LogTail([*map(decode_document, committed_rows)], [*map(decode_document, undecided_rows)])


async def confirm_documents(replicas: ReplicaGroup, keys: Sequence[str]) -> list[Confirmation]:
    """For each key, return whether two replicas have applied the same committed document.

    That document is current only if the key cannot have changed and then returned to it.
    """

    async def read_documents(link: ReplicaLink) -> tuple[dict[str, Document], dict[str, Document]]:
        await link.wait_for_application()
        applied = await find_documents(link.applied, set(keys))
        return applied, await find_documents(link.committed, applied) if applied else {}

    replies = await replicas.call_quorum(read_documents)

    def confirm_key(key: str) -> Confirmation:
        document, other_document = (applied.get(key) for applied, _ in replies)
        is_committed = any(committed.get(key) == document for _, committed in replies)
        return Confirmation(is_committed and document == other_document, document)

    return [confirm_key(key) for key in keys]


async def find_documents(
    collection: AsyncCollection[BsonDocument], keys: Collection[str]
) -> dict[str, Document]:
    """Return the documents among `keys` that one replica's `collection` has."""
    cursor = collection.find({"_id": {"$in": list(keys)}}, batch_size=len(keys) + 1)
    return {row["_id"]: decode_document(row) async for row in cursor}


def _build_last_key_pipeline(prefix: str) -> list[BsonDocument]:
    return [
        {"$match": build_prefix_filter(prefix)},
        {"$sort": {"_id": -1}},
        {"$limit": 1},
        {"$project": {"_id": 1}},
    ]


def _get_last_key(rows: list[BsonDocument]) -> str:
    return str(rows[-1]["_id"]) if rows else ""
