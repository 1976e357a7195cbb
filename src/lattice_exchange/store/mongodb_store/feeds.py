"""A feed as one MongoDB document, which the server updates and filters.

Writers therefore never conflict with each other, and a reader receives only what has changed.
"""

from pymongo.asynchronous.database import AsyncDatabase

from lattice_exchange.store.base import FeedChanges
from lattice_exchange.store.mongodb_store.client import BsonDocument

FEED_COLLECTION_NAME = "feeds"


def build_feed_update(key: str, value: int | None) -> list[BsonDocument]:
    """Return the update pipeline that sets the entry `key`, or removes it if `value` is None."""
    path = f"entries.{key.encode().hex()}"  # A field's name cannot contain a period.
    increment = {"$set": {"version": {"$add": [{"$ifNull": ["$version", 0]}, 1]}}}
    if value is None:
        return [increment, {"$set": {"removal_version": "$version"}}, {"$unset": path}]
    return [increment, {"$set": {path: ["$version", value]}}]


async def find_feed_changes(
    database: AsyncDatabase[BsonDocument], name: str, after_version: int
) -> FeedChanges:
    """Return the changes that follow `after_version`."""
    is_complete = {"$gt": ["$removal_version", after_version]}
    entries = {
        "input": {"$objectToArray": {"$ifNull": ["$entries", {}]}},
        "cond": {"$or": [is_complete, {"$gt": [{"$first": "$$this.v"}, after_version]}]},
    }
    pipeline: list[BsonDocument] = [
        {"$match": {"_id": name, "version": {"$gt": after_version}}},
        {"$project": {"version": 1, "is_complete": is_complete, "entries": {"$filter": entries}}},
    ]
    if not (rows := await (await database[FEED_COLLECTION_NAME].aggregate(pipeline)).to_list()):
        return FeedChanges(after_version)
    values = {bytes.fromhex(item["k"]).decode(): item["v"][1] for item in rows[0]["entries"]}
    return FeedChanges(rows[0]["version"], values, rows[0]["is_complete"])
