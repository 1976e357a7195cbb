"""Buyers' tasks: stored once, and cached in prepared form on each node that values them."""

import asyncio
import time
from collections import OrderedDict
from dataclasses import dataclass

import msgspec

from lattice_exchange.exchange import worker_jobs
from lattice_exchange.exchange.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.directory import Directory
from lattice_exchange.exchange.errors import RateLimitError
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market_cache import MarketCache
from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.exchange.prepared_tasks import PreparedTaskStore
from lattice_exchange.exchange.schemas import SchemaRegistry
from lattice_exchange.exchange.worker_pool import WorkerPool
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_quotes import Task, TaskRequest, derive_task_id
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.blobs import get_blob, put_blob

_QUOTA_WINDOW_SECONDS = 86_400.0
_MAX_CACHED_TASK_COUNT = 1_024


@dataclass(frozen=True)
class CachedTask:
    """A task, and the file of its `PreparedTask` on this node."""

    task: Task
    file: CacheFile


class _QuotaUsage(msgspec.Struct, frozen=True):
    """When a buyer's recent tasks were created, by task ID."""

    created_at: dict[str, float] = {}
    format_version: int = 1


class TaskService:
    """Every key contains the buyer's ID, so one buyer cannot name another's task."""

    def __init__(
        self,
        store: Store,
        directory: Directory,
        schemas: SchemaRegistry,
        market_cache: MarketCache,
        workers: WorkerPool,
        cache_directory: CacheDirectory,
        prepared_tasks: PreparedTaskStore,
    ) -> None:
        self._store = store
        self._directory = directory
        self._schemas = schemas
        self._market_cache = market_cache
        self._workers = workers
        self._cache_directory = cache_directory
        self._prepared_tasks = prepared_tasks
        self._cached_tasks: OrderedDict[str, CachedTask] = OrderedDict()
        self._preparations: KeyedTasks[CachedTask] = KeyedTasks("prepare_task")
        self._creations: KeyedTasks[Task] = KeyedTasks("create_task")

    async def create_task(self, buyer_id: str, request: TaskRequest) -> Task:
        """Validate, prepare and store a task. Repeating a request returns the stored task.

        The work outlives a caller that times out, and a retry joins it.
        """
        encoded_request = msgspec.msgpack.encode(request)
        task_id = await asyncio.to_thread(derive_task_id, encoded_request)
        creation = self._creations.start_task(
            (buyer_id, task_id), self._store_task, buyer_id, task_id, request, encoded_request
        )
        return await asyncio.shield(creation)

    async def get_task(self, buyer_id: str, task_id: str) -> Task:
        """Return the buyer's task, or raise `not_found`."""
        task = await self._store.get_object(_build_task_key(buyer_id, task_id), Task)
        if task is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"buyer {buyer_id} has no task {task_id!r}")
        return task

    async def list_tasks(self, buyer_id: str, cursor: str | None, limit: int) -> Page[Task]:
        """Return a page of the buyer's tasks, newest first."""
        return await scan_page(self._store, f"task-history/{buyer_id}/", Task, cursor, limit)

    async def load_task(self, buyer_id: str, task_id: str) -> CachedTask:
        """Return the task with its prepared form, which is rebuilt if this node lacks it."""
        key = _build_task_key(buyer_id, task_id)
        if key in self._cached_tasks:
            self._cached_tasks.move_to_end(key)
            return self._cached_tasks[key]
        preparation = self._preparations.start_task(key, self._restore_task, buyer_id, task_id)
        return await asyncio.shield(preparation)

    async def get_task_file(self, buyer_id: str, task_id: str) -> CacheFile:
        """Return the file that `worker_state.load_task` reads."""
        return (await self.load_task(buyer_id, task_id)).file

    async def close(self) -> None:
        """Cancel the unfinished creations and preparations."""
        await asyncio.gather(self._creations.close(), self._preparations.close())

    async def _store_task(
        self, buyer_id: str, task_id: str, request: TaskRequest, encoded_request: bytes
    ) -> Task:
        key = _build_task_key(buyer_id, task_id)
        if existing := await self._store.get_object(key, Task):
            return existing
        self._check_validation_size(len(request.validation.labels))
        usage_key = f"task-quota/{buyer_id}"
        self._charge_quota(buyer_id, task_id, await self._store.get_object(usage_key, _QuotaUsage))
        file, group_names = await self._prepare_task(buyer_id, encoded_request)
        await self._store.update_object(
            usage_key, _QuotaUsage, lambda usage: self._charge_quota(buyer_id, task_id, usage)
        )
        task = Task(
            task_id=task_id,
            buyer_id=buyer_id,
            name=request.name,
            model=request.model,
            metric=request.metric,
            weighting=request.weighting,
            train_row_count=len(request.train.labels),
            validation_row_count=len(request.validation.labels),
            group_names=group_names,
            created_at=time.time(),
        )
        await asyncio.gather(
            put_blob(self._store, key, encoded_request),
            self._prepared_tasks.publish_file(key, file),
        )
        history_key = f"task-history/{buyer_id}/{task.created_at:017.6f}-{task_id}"
        puts = [Put(put_key, msgspec.msgpack.encode(task)) for put_key in (key, history_key)]
        if await self._store.write(puts, expected_revisions={key: None}) is None:
            task = await self.get_task(buyer_id, task_id)
        return self._cache_task(CachedTask(task, file)).task

    async def _restore_task(self, buyer_id: str, task_id: str) -> CachedTask:
        task = await self.get_task(buyer_id, task_id)
        await self._schemas.require_schema()
        key, file = _build_task_key(buyer_id, task_id), self._cache_directory.allocate_file("task")
        if not await self._prepared_tasks.fetch_file(key, file):
            if (encoded_request := await get_blob(self._store, key)) is None:
                raise LatticeError(ErrorCode.INTERNAL_ERROR, f"the store has lost task {task_id}")
            file, _ = await self._prepare_task(buyer_id, encoded_request)
            await self._prepared_tasks.publish_file(key, file)
        return self._cache_task(CachedTask(task, file))

    async def _prepare_task(
        self, buyer_id: str, encoded_request: bytes
    ) -> tuple[CacheFile, list[str]]:
        context_file = await self._market_cache.get_context_file()
        schema, file = self._schemas.get_schema(), self._cache_directory.allocate_file("task")
        group_names = await self._workers.run_for_buyer(
            buyer_id,
            None,
            worker_jobs.write_task,
            *(context_file, schema.input_width, schema.class_names, encoded_request, file),
        )
        return file, group_names

    def _cache_task(self, cached: CachedTask) -> CachedTask:
        self._cached_tasks[_build_task_key(cached.task.buyer_id, cached.task.task_id)] = cached
        if len(self._cached_tasks) > _MAX_CACHED_TASK_COUNT:
            self._cached_tasks.popitem(last=False)
        return cached

    def _check_validation_size(self, row_count: int) -> None:
        """Refuse a set so small that its gain would reveal a model's individual predictions."""
        min_row_count = self._directory.settings.min_validation_row_count
        if 0 < row_count < min_row_count:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"validation has {row_count} rows, at least {min_row_count} are required",
            )

    def _charge_quota(self, buyer_id: str, task_id: str, usage: _QuotaUsage | None) -> _QuotaUsage:
        """Return `usage` with the new task. Each task reveals a little of every sketch."""
        now, max_task_count = time.time(), self._directory.get_quota(buyer_id).tasks_per_day
        recent = {
            recent_id: created_at
            for recent_id, created_at in (usage or _QuotaUsage()).created_at.items()
            if created_at > now - _QUOTA_WINDOW_SECONDS and recent_id != task_id
        }
        if len(recent) >= max_task_count:
            raise RateLimitError(
                f"buyer {buyer_id} has reached its quota of tasks_per_day={max_task_count}",
                sorted(recent.values())[-max_task_count] + _QUOTA_WINDOW_SECONDS - now,
            )
        return _QuotaUsage({**recent, task_id: now})


def _build_task_key(buyer_id: str, task_id: str) -> str:
    return f"task/{buyer_id}/{task_id}"
