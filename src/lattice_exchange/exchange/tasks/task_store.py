"""Durable storage of tasks. A task expires and is purged, unless one of its quotes is sold."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial

import msgspec

from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.exchange.tasks.chunk_store import ChunkStore
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_quotes import Task, TaskSpelling
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error
from lattice_exchange.store.base import DamagedStoreError, Document, Put, Store
from lattice_exchange.store.blobs import get_blob, put_blob

# It is followed by the key of a sold document that no backup had. A restore has reported that loss.
LOST_PREFIX = "lost/"

_HISTORY_PREFIX = "task-history/"


class StoredTask(Task, frozen=True):
    """The document of a task, which also lists the chunks that its request names."""

    chunk_hashes: tuple[str, ...] = ()


class TaskStore:
    """Every key contains the buyer's ID, so one buyer cannot name another's task.

    An expired task stays readable for `purge_delay_seconds`. No quote outlives its task, so a delay
    as long as a hold lets every held payment retain its task. `retain_chunks` then copies the
    chunks to the store. Without it, as in an offline command, their holders do so later.
    `read_condition` returns further `expected_revisions` for a buyer's task, or refuses its write.
    """

    def __init__(
        self,
        store: Store,
        purge_delay_seconds: float,
        retain_chunks: Callable[[str, Sequence[str]], Awaitable[None]] | None = None,
        read_condition: Callable[[str], Awaitable[Mapping[str, str | None]]] | None = None,
    ) -> None:
        self._retain_chunks = retain_chunks
        self._read_condition = read_condition
        self._store = store
        self._chunks = ChunkStore(store)
        self._purge_delay_seconds = purge_delay_seconds
        self._request_reads: KeyedTasks[bytes | None] = KeyedTasks("task request read")

    async def find_task(self, buyer_id: str, task_id: str) -> Task | None:
        """Return the task, which may have expired, or None."""
        return await self._store.get_object(build_task_key(buyer_id, task_id), Task)

    async def get_task(self, buyer_id: str, task_id: str) -> Task:
        """Return the task, which may have expired, or raise `not_found`."""
        if (task := await self.find_task(buyer_id, task_id)) is None:
            raise build_not_found_error(buyer_id, task_id)
        return task

    async def get_chunk_hashes(self, task: Task) -> Sequence[str]:
        """Return the chunks that the stored request of `task` names."""
        stored = await self._store.get_object(
            build_task_key(task.buyer_id, task.task_id), StoredTask
        )
        return () if stored is None else stored.chunk_hashes

    async def list_tasks(self, buyer_id: str, cursor: str | None, limit: int) -> Page[Task]:
        """Return a page of the buyer's tasks, newest first."""
        return await scan_page(self._store, _build_history_prefix(buyer_id), Task, cursor, limit)

    async def get_request(self, task: Task) -> bytes:
        """Return the encoded `TaskRequest` of `task`, or raise `not_found` if it was purged."""
        # The request is large and immutable, so concurrent callers share one read of any replica.
        key = build_request_key(task)
        read = self._request_reads.start_task(
            key, partial(get_blob, allow_stale=True), self._store, key
        )
        if (encoded_request := await asyncio.shield(read)) is None:
            raise build_not_found_error(task.buyer_id, task.task_id)
        return encoded_request

    async def save_task(
        self, task: Task, encoded_request: bytes, chunk_hashes: Sequence[str] = ()
    ) -> Task:
        """Call `save_request`, and then `commit_task`."""
        task = await self.save_request(task, encoded_request, chunk_hashes)
        return await self.commit_task(task, chunk_hashes)

    async def save_request(
        self, task: Task, encoded_request: bytes, chunk_hashes: Sequence[str]
    ) -> Task:
        """Keep the request and its stored chunks as long as the returned version of `task`."""
        key = build_task_key(task.buyer_id, task.task_id)
        if task.expires_at is not None and await self._store.get_document(LOST_PREFIX + key):
            task = msgspec.structs.replace(task, expires_at=None)
        await self.extend_chunks(task, chunk_hashes)
        purge_at = self._compute_purge_time(task)
        await put_blob(self._store, build_request_key(task), encoded_request, expires_at=purge_at)
        return task

    async def extend_chunks(self, task: Task, chunk_hashes: Sequence[str]) -> None:
        """Keep the stored chunks as long as `task`, or raise `not_found`."""
        purge_at = self._compute_purge_time(task)
        if purge_at is None and self._retain_chunks is not None:
            await self._retain_chunks(task.buyer_id, chunk_hashes)
        await self._chunks.extend_chunks(task.buyer_id, chunk_hashes, purge_at)

    async def commit_task(self, task: Task, chunk_hashes: Sequence[str]) -> Task:
        """Store `task` if it is new, is retained, or replaces an expired one. Return the winner."""
        key, purge_at = build_task_key(task.buyer_id, task.task_id), self._compute_purge_time(task)
        document: Document | None = None
        stored: Task | None = None
        while not await self._store.write_documents(
            _build_puts(task, chunk_hashes, purge_at),
            list({_build_history_key(stored or task)} - {_build_history_key(task)}),
            expected_revisions=await self._build_condition(task, document),
        ):
            document = await self._store.get_document(key)
            stored = None if document is None else document.decode(Task)
            if stored and (
                stored.expires_at is None or (purge_at and not is_expired(stored, task.created_at))
            ):
                return stored
            if stored:  # Only `update_spelling` changes it.
                task = msgspec.structs.replace(task, **stored.get_spelling()._asdict())
        return task

    async def update_spelling(self, buyer_id: str, task_id: str, spelling: TaskSpelling) -> Task:
        """Set the `spelling` of a stored task, and return the task."""
        key = build_task_key(buyer_id, task_id)
        while (document := await self._store.get_document(key)) is not None:
            task = msgspec.structs.replace(document.decode(Task), **spelling._asdict())
            puts = _build_puts(task, document.decode(StoredTask).chunk_hashes, document.expires_at)
            condition = await self._build_condition(task, document)
            if await self._store.write_documents(puts, [], expected_revisions=condition):
                break
        return await self.get_task(buyer_id, task_id)

    async def retain_task(self, buyer_id: str, task_id: str) -> None:
        """Keep the task permanently, because the delivery of a purchase needs it."""
        if (document := await self._store.get_document(build_task_key(buyer_id, task_id))) is None:
            raise build_not_found_error(buyer_id, task_id)
        chunk_hashes = document.decode(StoredTask).chunk_hashes
        if (task := document.decode(Task)).expires_at is not None:
            retained = msgspec.structs.replace(task, expires_at=None)
            await self.save_task(retained, await self.get_request(task), chunk_hashes)
        else:  # Another task's upload may have replaced a chunk that a restore had lost.
            with suppress_error(ErrorCode.NOT_FOUND):
                await self.extend_chunks(task, chunk_hashes)

    async def _build_condition(
        self, task: Task, document: Document | None
    ) -> dict[str, str | None]:
        condition = await self._read_condition(task.buyer_id) if self._read_condition else {}
        key = build_task_key(task.buyer_id, task.task_id)
        return {key: document.revision if document else None, **condition}

    def _compute_purge_time(self, task: Task) -> float | None:
        return task.expires_at and task.expires_at + self._purge_delay_seconds


async def repair_task_history(store: Store) -> None:
    """List each task once, after a restore has merged two versions of `store`."""
    async for row in store.iterate_exported_documents(_HISTORY_PREFIX):
        with suppress(DamagedStoreError):  # The verification reports it.
            if not row.is_damaged:
                entry = row.decode(Task)
                task = await store.get_object(build_task_key(entry.buyer_id, entry.task_id), Task)
                if task is None or _build_history_key(task) != row.key:
                    await store.write_documents(
                        deletes=[row.key], expected_revisions={row.key: row.revision}
                    )


def _build_puts(task: Task, chunk_hashes: Sequence[str], purge_at: float | None) -> list[Put]:
    stored = StoredTask(**msgspec.structs.asdict(task), chunk_hashes=tuple(chunk_hashes))
    return [
        Put(build_task_key(task.buyer_id, task.task_id), msgspec.msgpack.encode(stored), purge_at),
        Put(_build_history_key(task), msgspec.msgpack.encode(task), purge_at),
    ]


def is_expired(task: Task, market_time: float) -> bool:
    """Return whether `task` can no longer be quoted at `market_time`."""
    return task.expires_at is not None and task.expires_at <= market_time


def build_task_key(buyer_id: str, task_id: str) -> str:
    """Return the store key of a task."""
    return f"task/{buyer_id}/{task_id}"


def build_not_found_error(buyer_id: str, task_id: str) -> LatticeError:
    """Return the error for a task that never existed or has expired."""
    message = f"buyer {buyer_id} has no task {task_id!r}; if it has expired, create it again"
    return LatticeError(ErrorCode.NOT_FOUND, message)


def build_request_key(task: Task) -> str:
    """Return the blob key of the task's request."""
    # Each version has its own copy, so a concurrent writer cannot shorten another's retention.
    return f"{build_task_key(task.buyer_id, task.task_id)}/{task.expires_at or 'retained'}"


def _build_history_prefix(buyer_id: str) -> str:
    return f"{_HISTORY_PREFIX}{buyer_id}/"


def _build_history_key(task: Task) -> str:
    return f"{_build_history_prefix(task.buyer_id)}{task.created_at:017.6f}-{task.task_id}"
