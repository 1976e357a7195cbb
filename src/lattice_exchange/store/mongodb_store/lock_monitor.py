"""Frees the store's lock from a holder that has died, is paused or is cut off.

The lock is a write in an open transaction. Aborting that is always safe: a holder that still runs
gets a transient error, and repeats its program. The server would wait for 3 to 4.5 s.
"""

import asyncio
from contextlib import suppress

from pymongo.errors import PyMongoError

from lattice_exchange.store.mongodb_store.client import (
    COLLECTION_NAME,
    DATABASE_NAME,
    BsonDocument,
    MongoClient,
    run_driver_call,
)

# Not a string, so no key or scan reaches it.
LOCK_ID = 0
# The `appName` of the clients whose transactions take the lock.
LOCK_CLIENT_NAME = "lattice-lock"

# The longest pause between two commands of a holder. It exceeds a round trip around the world.
_MAX_IDLE_SECONDS = 1.0
_POLL_INTERVAL_SECONDS = 0.2
_CALL_TIMEOUT_SECONDS = 2.0
# Polls without a commit, after which the server's sessions are listed. That costs it more.
_MIN_UNCHANGED_POLL_COUNT = 2
_IDLE_HOLDER_FILTER = {
    "type": "idleSession",
    "appName": LOCK_CLIENT_NAME,
    "transaction.timeInactiveMicros": {"$gte": _MAX_IDLE_SECONDS * 1e6},
}


class LockMonitor:
    """Watches the lock's holder for as long as this client waits for the lock."""

    def __init__(self, client: MongoClient) -> None:
        self._client = client
        self._task: asyncio.Task[None] | None = None

    def start(self) -> None:
        """Start to watch, unless this client already does."""
        self._task = self._task or asyncio.create_task(self._watch_holder())

    def stop(self) -> None:
        """Stop watching."""
        if self._task is not None:
            self._task.cancel()
            self._task = None

    async def _watch_holder(self) -> None:
        previous_row, unchanged_count = None, 0
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            with suppress(PyMongoError):
                read = self._client[DATABASE_NAME][COLLECTION_NAME].find_one({"_id": LOCK_ID})
                row = await run_driver_call(read, _CALL_TIMEOUT_SECONDS)
                unchanged_count = unchanged_count + 1 if row == previous_row else 0
                previous_row = row
                if unchanged_count >= _MIN_UNCHANGED_POLL_COUNT:
                    await run_driver_call(self._kill_idle_holder(), _CALL_TIMEOUT_SECONDS)

    async def _kill_idle_holder(self) -> None:
        """A user may list and kill its own sessions, and all nodes are one user."""
        pipeline: list[BsonDocument] = [
            {"$currentOp": {"idleSessions": True}},
            {"$match": _IDLE_HOLDER_FILTER},
        ]
        if rows := await (await self._client.admin.aggregate(pipeline)).to_list():
            session_ids = [{"id": row["lsid"]["id"]} for row in rows]
            await self._client.admin.command("killSessions", session_ids)
