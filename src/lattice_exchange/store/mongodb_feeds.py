"""A feed as one MongoDB document, which the server updates and filters. It does no I/O.

Writers therefore never conflict with each other, and a reader receives only what has changed.
"""

from lattice_exchange.store.base import FeedChanges
from lattice_exchange.store.mongodb_client import BsonDocument

FEED_COLLECTION_NAME = "feeds"


def build_feed_update(key: str, value: int | None) -> list[BsonDocument]:
    """Return the update pipeline that sets the entry `key`, or removes it if `value` is None."""
    path = f"entries.{key.encode().hex()}"  # A field's name cannot contain a period.
    increment = {"$set": {"version": {"$add": [{"$ifNull": ["$version", 0]}, 1]}}}
    if value is None:
        return [increment, {"$set": {"removal_version": "$version"}}, {"$unset": path}]
    return [increment, {"$set": {path: ["$version", value]}}]


def build_feed_query(name: str, after_version: int) -> list[BsonDocument]:
    """Return the pipeline whose one row, if any, has the changes that follow `after_version`."""
    is_complete = {"$gt": ["$removal_version", after_version]}
    entries = {
        "input": {"$objectToArray": {"$ifNull": ["$entries", {}]}},
        "cond": {"$or": [is_complete, {"$gt": [{"$first": "$$this.v"}, after_version]}]},
    }
    return [
        {"$match": {"_id": name, "version": {"$gt": after_version}}},
        {"$project": {"version": 1, "is_complete": is_complete, "entries": {"$filter": entries}}},
    ]


def decode_feed_changes(rows: list[BsonDocument], after_version: int) -> FeedChanges:
    """Convert the result of `build_feed_query`."""
    if not rows:
        return FeedChanges(after_version)
    values = {bytes.fromhex(item["k"]).decode(): item["v"][1] for item in rows[0]["entries"]}
    return FeedChanges(rows[0]["version"], values, rows[0]["is_complete"])
