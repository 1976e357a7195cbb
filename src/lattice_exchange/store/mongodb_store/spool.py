"""Hinted handoff: an immutable document is on two disks even while there is no primary.

Each replica has an unreplicated spool, which accepts writes in any role. A document leaves the
spools only after a majority has it in the replicated collection, so a reader that looks at two
voters' spools first, and at the collection afterwards, cannot miss it.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any

from pymongo.errors import OperationFailure

from lattice_exchange.store.base import Document, StoreError
from lattice_exchange.store.batching import Batcher, OverlappingBatcher
from lattice_exchange.store.hedging import Hedger
from lattice_exchange.store.mongodb_store.client import (
    UNAUTHORIZED,
    BsonDocument,
    delete_local_rows,
    insert_absent_rows,
)
from lattice_exchange.store.mongodb_store.replica_group import ReplicaGroup
from lattice_exchange.store.mongodb_store.replica_link import ReplicaLink
from lattice_exchange.store.mongodb_store.rows import build_prefix_filter, decode_document

Rows = list[BsonDocument]

_MAX_BATCH_SIZE = 1000
# A replicated write costs the replicas much the same whatever its size.
_WRITE_INTERVAL_SECONDS = 0.03
_MIN_HEDGE_DELAY_SECONDS = 0.2
_DELETION_INTERVAL_SECONDS = 0.2


class Spool:
    """Writes rows with `replicate_rows`, and also to two spools if that is late."""

    def __init__(
        self, replicas: ReplicaGroup, replicate_rows: Callable[[Rows], Awaitable[None]]
    ) -> None:
        self._replicas = replicas
        self._replicate_rows = replicate_rows
        self._writes = OverlappingBatcher(
            self._write_rows, min_interval_seconds=_WRITE_INTERVAL_SECONDS
        )
        self._hedger = Hedger(_MIN_HEDGE_DELAY_SECONDS)
        self._page_hedger = Hedger(_MIN_HEDGE_DELAY_SECONDS)
        self._insertions = Batcher(self._insert_groups, max_batch_size=_MAX_BATCH_SIZE)
        self._deletions = Batcher(
            self._delete_groups,
            max_batch_size=_MAX_BATCH_SIZE,
            min_interval_seconds=_DELETION_INTERVAL_SECONDS,
        )
        self._tasks: set[asyncio.Task[Any]] = set()

    async def insert_row(self, row: BsonDocument) -> None:
        """Return once `row` is journaled on two replicas. Its replication outlives this call."""
        await self._writes.submit_request(row)

    async def find_document(self, key: str) -> Document | None:
        """Return the spooled document at `key`, or None if it is replicated or does not exist."""
        rows = await self._replicas.call_voters(lambda link: link.spool.find_one({"_id": key}))
        return next((decode_document(row) for row in rows if row), None)

    async def flush_rows(self, prefix: str) -> None:
        """Replicate the rows under `prefix` that any client spooled before this call."""
        after = None
        while rows := await self._read_page(prefix, after):
            await self._replicate_rows(rows)
            await self._delete_groups([rows])
            if len(rows) < _MAX_BATCH_SIZE:
                return
            after = rows[-1]["_id"]

    async def close(self) -> None:
        """Stop replicating. `flush_rows` of another client finishes the work."""
        await self._writes.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._insertions.close()
        await self._deletions.close()

    def delete_rows(self, row_filter: BsonDocument) -> None:
        """Start to delete the rows from every spool. A replica that does not answer keeps them."""

        async def delete_from_replica(address: str) -> None:
            link = links[address]
            await link.run_call(delete_local_rows(link.spool, row_filter))

        for address in (links := self._replicas.rank_links()):
            self._start_task(_capture_error(delete_from_replica, address))

    async def _read_page(self, prefix: str, after: str | None) -> Rows:
        key_filter = build_prefix_filter(prefix, after)

        async def read_rows(link: ReplicaLink) -> Rows:
            try:
                cursor = link.spool.find(key_filter, limit=_MAX_BATCH_SIZE)
                return await cursor.sort("_id").to_list()
            except OperationFailure as error:
                if error.code != UNAUTHORIZED or link.process is not None:
                    raise
                return []  # Under release 0.1.0, no client can write a spool either.

        # The supervisors of earlier releases do not report that a server has caught up.
        pages = await self._page_hedger.get_first_result(
            partial(self._replicas.call_voters, read_rows),
            partial(self._replicas.call_all, read_rows),
        )
        rows = {row["_id"]: row for page in pages for row in page}
        return [rows[key] for key in sorted(rows)[:_MAX_BATCH_SIZE]]

    async def _write_rows(self, rows: Rows) -> list[None]:
        replication = self._start_task(_capture_error(self._replicate_rows, rows))

        async def write_to_spools() -> None:
            spooling = self._start_task(_capture_error(self._insertions.submit_request, rows))
            self._start_task(self._delete_after_replication(rows, replication, spooling))
            await _wait_for_write(spooling)

        await self._hedger.get_first_result(partial(_wait_for_write, replication), write_to_spools)
        return [None] * len(rows)

    async def _insert_groups(self, groups: list[Rows]) -> list[None]:
        async def insert_durably(link: ReplicaLink) -> None:
            await insert_absent_rows(link.spool, [row for rows in groups for row in rows])
            await link.wait_for_journal()

        await self._replicas.call_voters(insert_durably, is_hedged=False)
        return [None] * len(groups)

    async def _delete_groups(self, groups: list[Rows]) -> list[None]:
        self.delete_rows({"_id": {"$in": [row["_id"] for rows in groups for row in rows]}})
        return [None] * len(groups)

    async def _delete_after_replication(
        self, rows: Rows, *writes: asyncio.Task[StoreError | None]
    ) -> None:
        if not any(await asyncio.gather(*writes)):
            with contextlib.suppress(StoreError):
                await self._deletions.submit_request(rows)

    def _start_task(
        self, coroutine: Coroutine[Any, Any, StoreError | None]
    ) -> asyncio.Task[StoreError | None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


async def _wait_for_write(write: asyncio.Task[StoreError | None]) -> None:
    if (error := await asyncio.shield(write)) is not None:
        raise error


async def _capture_error(
    function: Callable[[Any], Awaitable[None]], argument: object
) -> StoreError | None:
    try:
        await function(argument)
    except StoreError as error:
        return error
    return None
