"""Buyers' tasks: stored once, and cached in prepared form on each node that values them."""

import asyncio
from collections.abc import MutableMapping
from dataclasses import dataclass

from lattice_exchange.datasets.feature_order import validate_name_pattern
from lattice_exchange.datasets.label_groups import resolve_label_groups
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.parties.buyer_stores import StoreLookup
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.tasks.file_cache import create_file_cache
from lattice_exchange.exchange.tasks.network_store import NetworkStore
from lattice_exchange.exchange.tasks.task_jobs import decode_task_request
from lattice_exchange.exchange.tasks.task_preparation import TaskPreparer
from lattice_exchange.exchange.tasks.task_quota import TaskQuota
from lattice_exchange.exchange.tasks.task_store import (
    TaskStore,
    build_not_found_error,
    build_task_key,
    is_expired,
)
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_quotes import (
    Task,
    TaskRequest,
    TaskSpelling,
    derive_task_id,
    encode_task_request,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import MarketClock

_MAX_CACHED_BYTES = 4 * 2**30
_DEFAULT_SPELLING = TaskSpelling()


@dataclass(frozen=True)
class CachedTask:
    """A task, and the file of its `PreparedTask` on this node."""

    task: Task
    file: CacheFile


class TaskService:
    """Creates tasks, and restores their prepared form on any node."""

    def __init__(
        self,
        config: ExchangeConfig,
        clock: MarketClock,
        get_store: StoreLookup,
        quota: TaskQuota,
        directory: Directory,
        schemas: SchemaRegistry,
        market_cache: MarketCache,
        workers: WorkerPool,
        cache_directory: CacheDirectory,
        network_store: NetworkStore,
    ) -> None:
        self._lifetime_seconds = config.task_lifetime_seconds
        self._task_store = TaskStore(get_store, config.market.hold_seconds)
        self._clock = clock
        self._quota = quota
        self._directory = directory
        self._schemas = schemas
        self._preparer = TaskPreparer(
            schemas, market_cache, workers, cache_directory, network_store
        )
        self._cached_tasks: MutableMapping[str, CachedTask] = create_file_cache(
            _MAX_CACHED_BYTES, lambda cached: cached.file
        )
        self._preparations: KeyedTasks[CachedTask] = KeyedTasks("prepare_task")
        self._creations: KeyedTasks[Task] = KeyedTasks("create_task")

    async def create_task(
        self, buyer_id: str, request: TaskRequest, spelling: TaskSpelling = _DEFAULT_SPELLING
    ) -> Task:
        """Validate, prepare and store a task. Repeating a request returns the stored task.

        The work outlives a caller that times out, and a retry joins it.
        """
        validate_name_pattern(spelling.feature_name_pattern)
        encoded_request = encode_task_request(request)
        task_id = await asyncio.to_thread(derive_task_id, encoded_request)
        creation = self._creations.start_task(
            (buyer_id, task_id), self._store_task, buyer_id, task_id, request, encoded_request
        )
        task = await asyncio.shield(creation)
        if task.get_spelling() == spelling:
            return task
        return await self._task_store.update_spelling(buyer_id, task_id, spelling)

    async def find_task(self, buyer_id: str, task_id: str) -> Task | None:
        """Return the buyer's task, or None."""
        return await self._task_store.find_task(buyer_id, task_id)

    async def get_task(self, buyer_id: str, task_id: str) -> Task:
        """Return the buyer's task, or raise `not_found`."""
        return await self._task_store.get_task(buyer_id, task_id)

    async def get_request(self, task: Task) -> bytes:
        """Return the encoded `TaskRequest` of `task`."""
        return await self._task_store.get_request(task)

    async def list_tasks(self, buyer_id: str, cursor: str | None, limit: int) -> Page[Task]:
        """Return a page of the buyer's tasks, newest first."""
        return await self._task_store.list_tasks(buyer_id, cursor, limit)

    async def retain_task(self, buyer_id: str, task_id: str) -> None:
        """Keep the task permanently. Call it before a payment for one of its quotes settles."""
        await self._task_store.retain_task(buyer_id, task_id)

    async def load_task(self, buyer_id: str, task_id: str) -> CachedTask:
        """Return an unexpired task with its prepared form, or raise `not_found`."""
        cached = await self._load_prepared_task(buyer_id, task_id)
        if is_expired(cached.task, self._clock()):
            raise build_not_found_error(buyer_id, task_id)
        return cached

    async def get_task_file(self, buyer_id: str, task_id: str) -> CacheFile:
        """Return the file that `worker_state.load_task` reads, also after the task's expiry."""
        return (await self._load_prepared_task(buyer_id, task_id)).file

    async def close(self) -> None:
        """Cancel the unfinished creations and preparations."""
        await asyncio.gather(self._creations.close(), self._preparations.close())

    async def _store_task(
        self, buyer_id: str, task_id: str, request: TaskRequest, encoded_request: bytes
    ) -> Task:
        existing = await self._task_store.find_task(buyer_id, task_id)
        if existing is not None and not is_expired(existing, self._clock()):
            return existing
        self._check_validation_size(len(request.validation.labels))
        await self._quota.check_quota(buyer_id, task_id)
        label_groups = await self._resolve_label_groups(request)
        file, group_names = await self._preparer.prepare_task(
            buyer_id, request, encoded_request, is_new=True
        )
        await self._quota.charge_quota(buyer_id, task_id)
        created_at = self._clock()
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
            created_at=created_at,
            expires_at=created_at + self._lifetime_seconds,
            label_groups=label_groups,
            positive_label=None if request.positive_label is None else str(request.positive_label),
            specificity=request.specificity,
        )
        task = await self._task_store.save_task(task, encoded_request)
        return self._cache_task(CachedTask(task, file)).task

    async def _resolve_label_groups(self, request: TaskRequest) -> dict[str, list[str]] | None:
        if request.label_groups is None:
            return None
        await self._schemas.require_schema()
        return resolve_label_groups(request.label_groups, self._schemas.get_schema().class_names)

    async def _load_prepared_task(self, buyer_id: str, task_id: str) -> CachedTask:
        key = build_task_key(buyer_id, task_id)
        if (cached := self._cached_tasks.get(key)) is None or not cached.file.exists():
            preparation = self._preparations.start_task(key, self._restore_task, buyer_id, task_id)
            return await asyncio.shield(preparation)
        # Any node may have retained or recreated the task. A stale expiry would shorten a quote.
        lifetime_seconds = self._directory.settings.quote_lifetime_seconds
        if is_expired(cached.task, self._clock() + lifetime_seconds):
            return self._cache_task(CachedTask(await self.get_task(buyer_id, task_id), cached.file))
        return cached

    async def _restore_task(self, buyer_id: str, task_id: str) -> CachedTask:
        task = await self.get_task(buyer_id, task_id)
        await self._schemas.require_schema()
        encoded_request = await self._task_store.get_request(task)
        request = decode_task_request(encoded_request)
        file, _ = await self._preparer.prepare_task(buyer_id, request, encoded_request)
        return self._cache_task(CachedTask(task, file))

    def _cache_task(self, cached: CachedTask) -> CachedTask:
        self._cached_tasks[build_task_key(cached.task.buyer_id, cached.task.task_id)] = cached
        return cached

    def _check_validation_size(self, row_count: int) -> None:
        """Refuse a set so small that its gain would reveal a model's individual predictions."""
        min_row_count = self._directory.settings.min_validation_row_count
        if 0 < row_count < min_row_count:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"validation has {row_count} rows, at least {min_row_count} are required",
            )
