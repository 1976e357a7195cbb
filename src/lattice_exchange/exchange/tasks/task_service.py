"""Buyers' tasks: stored once, and cached in prepared form on each node that values them."""

import asyncio
from collections.abc import MutableMapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from lattice_exchange.datasets.feature_order import validate_name_pattern
from lattice_exchange.datasets.label_groups import resolve_label_groups
from lattice_exchange.datasets.limits import require_at_most, require_validation_size
from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.market_caches import MarketCaches
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.parties.requesting_key import (
    bind_requesting_key,
    get_requesting_key_hash,
    read_key_condition,
    require_requesting_key,
)
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.placement.peer_files import PeerFiles
from lattice_exchange.exchange.placement.peers import PeerMethod
from lattice_exchange.exchange.tasks.chunk_cache import ChunkCache
from lattice_exchange.exchange.tasks.chunk_replication import ChunkReplicator
from lattice_exchange.exchange.tasks.file_cache import FileCache, shrink_caches
from lattice_exchange.exchange.tasks.network_store import NetworkStore
from lattice_exchange.exchange.tasks.storage_quota import StorageQuota
from lattice_exchange.exchange.tasks.task_inputs import SplitRequest, UploadLoader
from lattice_exchange.exchange.tasks.task_jobs import (
    TaskUpload,
    decode_task_request,
    hash_upload,
    validate_upload,
)
from lattice_exchange.exchange.tasks.task_preparation import TaskPreparer
from lattice_exchange.exchange.tasks.task_quota import TaskQuota
from lattice_exchange.exchange.tasks.task_store import (
    TaskStore,
    build_not_found_error,
    build_task_key,
    is_expired,
)
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_quotes import (
    Task,
    TaskRequest,
    TaskSpelling,
)
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors, suppress_error
from lattice_exchange.store.base import MarketClock, Store

_MAX_CACHED_BYTES = 4 * 2**30
# A chunk is stored this much longer than a task, so that the tasks of one day need not extend it.
_CHUNK_REUSE_SECONDS = 86_400.0
_DEFAULT_SPELLING = TaskSpelling()
# A request is forwarded in one message, and its large features as chunks.
_MAX_FORWARDED_REQUEST_BYTES = 2 * 2**20


class _ForwardedTask(NamedTuple):
    buyer_id: str
    encoded_request: bytes
    spelling: TaskSpelling
    key_hash: str | None


_CREATE_TASK = PeerMethod("create_task", _ForwardedTask, Task, is_bulk=True)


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
        store: Store,
        quota: TaskQuota,
        directory: Directory,
        schemas: SchemaRegistry,
        market_caches: MarketCaches,
        workers: WorkerPool,
        cache_directory: CacheDirectory,
        chunk_replicator: ChunkReplicator,
        owners: TaskOwners,
    ) -> None:
        self._config = config
        self._task_store = TaskStore(
            store,
            config.market.hold_seconds,
            chunk_replicator.retain_chunks,
            partial(read_key_condition, directory),
        )
        self._clock = clock
        self._quota = quota
        self._directory = directory
        self._schemas = schemas
        self._workers = workers
        self.cache_directory = cache_directory
        retention_seconds = config.task_lifetime_seconds + config.market.hold_seconds
        retention_seconds += min(config.task_lifetime_seconds, _CHUNK_REUSE_SECONDS)
        self._storage_quota = StorageQuota(store, directory, retention_seconds, clock)
        self.chunks = ChunkCache(
            chunk_replicator, self._storage_quota, cache_directory, retention_seconds, clock
        )
        self._loader = UploadLoader(schemas, market_caches, self.chunks, cache_directory)
        self._owners = owners
        self._preparer = TaskPreparer(
            workers, cache_directory, NetworkStore(owners.peers, cache_directory), owners.peers
        )
        self._peer_files = PeerFiles(owners.peers, cache_directory, "task", self._get_cached_file)
        # One large task at a time bounds the memory. Another buyer gets an additional slot.
        self.large_task_slots = FairSlots(1)
        self._cached_tasks: MutableMapping[str, CachedTask] = FileCache(
            _MAX_CACHED_BYTES, lambda cached: cached.file
        )
        self._preparations: KeyedTasks[CachedTask] = KeyedTasks("prepare_task")
        self._creations: KeyedTasks[Task] = KeyedTasks(
            "create_task", [ErrorCode.NOT_FOUND, ErrorCode.RATE_LIMITED, ErrorCode.UNAUTHENTICATED]
        )
        owners.peers.register_method(_CREATE_TASK, self._create_forwarded_task)

    async def create_task(
        self, buyer_id: str, request: TaskRequest, spelling: TaskSpelling = _DEFAULT_SPELLING
    ) -> Task:
        """Validate, prepare and store a task. Repeating a request returns the stored task.

        The work outlives a caller that times out, and a retry joins it.
        """
        validate_name_pattern(spelling.feature_name_pattern)
        self._check_feature_bytes(request)
        split = await asyncio.to_thread(SplitRequest.from_request, request)
        # A creation ends with its API key, so a request of another key must not join it.
        key = buyer_id, split.request_hash, get_requesting_key_hash()
        creation = self._creations.start_task(key, self._place_task, buyer_id, split, spelling)
        task = await asyncio.shield(creation)
        if task.get_spelling() == spelling:
            return task
        return await self._task_store.update_spelling(buyer_id, task.task_id, spelling)

    async def find_task(self, buyer_id: str, task_id: str) -> Task | None:
        """Return the buyer's task, or None."""
        return await self._task_store.find_task(buyer_id, task_id)

    async def get_task(self, buyer_id: str, task_id: str) -> Task:
        """Return the buyer's task, or raise `not_found`."""
        return await self._task_store.get_task(buyer_id, task_id)

    async def get_request(self, task: Task) -> bytes:
        """Return the encoded `TaskRequest` of `task`."""
        return await self._task_store.get_request(task)

    async def load_upload(self, task: Task) -> TaskUpload:
        """Return the files from which a worker decodes the original rows of `task`."""
        return await self._loader.load_upload(task.buyer_id, await self._load_request(task))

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

    def is_prepared(self, buyer_id: str, task_id: str) -> bool:
        """Return whether this node has the task's prepared form."""
        return self._get_cached_file(build_task_key(buyer_id, task_id)) is not None

    async def free_disk_space(self) -> None:
        """Shrink the node's caches of files if their disk is nearly full."""
        await shrink_caches(self.cache_directory)

    async def close(self) -> None:
        """Cancel the unfinished creations and preparations."""
        await asyncio.gather(self._creations.close(), self._preparations.close())
        await asyncio.gather(self._preparer.close(), self.chunks.close())

    async def _place_task(self, buyer_id: str, split: SplitRequest, spelling: TaskSpelling) -> Task:
        """Create the task on a much less loaded node if there is one, and otherwise here."""
        can_forward = (
            not split.is_large and len(split.encoded_request) <= _MAX_FORWARDED_REQUEST_BYTES
        )
        if can_forward and (
            url := await self._owners.find_better_node(buyer_id, split.training_hash)
        ):
            upload = await self._loader.load_upload(buyer_id, split)
            await self.chunks.store_files(buyer_id, upload.chunk_files)
            with suppress_error(ErrorCode.UNAVAILABLE):
                key_hash = get_requesting_key_hash()
                request = _ForwardedTask(buyer_id, split.encoded_request, spelling, key_hash)
                return await self._owners.peers.call_node(url, _CREATE_TASK, request)
        return await self._find_or_store_task(buyer_id, split, spelling)

    async def _create_forwarded_task(self, forwarded: _ForwardedTask) -> Task:
        buyer_id, encoded_request, spelling, key_hash = forwarded
        await self._directory.refresh_for_key(key_hash)
        request = decode_task_request(encoded_request)
        split = await asyncio.to_thread(SplitRequest.from_request, request)
        with bind_requesting_key(key_hash):
            return await self._find_or_store_task(buyer_id, split, spelling)

    async def _find_or_store_task(
        self, buyer_id: str, split: SplitRequest, spelling: TaskSpelling
    ) -> Task:
        """Train while the task is identified, checked and stored. A refusal ends the training."""
        async with self._acquire_slot(buyer_id, split, is_new=True):
            upload = await self._loader.load_upload(buyer_id, split)
            prepare_task = self._preparer.prepare_task
            async with start_subtask(prepare_task(buyer_id, split, upload)) as preparation:
                task_id = await self._workers.run_upload_job(
                    buyer_id, hash_upload, upload, is_large=split.is_large
                )
                existing = await self._task_store.find_task(buyer_id, task_id)
                if existing is not None and not is_expired(existing, self._clock()):
                    await self._restore_chunks(existing, split, upload)
                    return existing
                task = await self._validate_task(buyer_id, task_id, split, upload)
                if preparation.done():
                    preparation.result()
                task = await self._store_request(replace(task, **spelling._asdict()), split, upload)
                file = await preparation
        await require_requesting_key(self._directory)
        await self._quota.charge_quota(buyer_id, task_id)
        task = await self._task_store.commit_task(task, split.request.list_chunk_hashes())
        self._owners.claim_task((buyer_id, task_id))
        return self._cache_task(CachedTask(task, file)).task

    async def _restore_chunks(self, task: Task, split: SplitRequest, upload: TaskUpload) -> None:
        """Store the chunks again if their holders are lost, whichever `dtype` `split` has."""
        buyer_id, files = task.buyer_id, upload.chunk_files
        hashes = await self._task_store.get_chunk_hashes(task)
        missing_hashes = await self.chunks.find_missing_chunks(buyer_id, hashes)
        if not files.keys() >= set(missing_hashes):
            stored = (await self._load_request(task)).request
            files = await self._loader.convert_chunks(buyer_id, split.request, upload, stored)
        await self.chunks.store_files(buyer_id, {key: files[key] for key in missing_hashes})
        # An uploaded chunk has the default retention, but `task` may be sold.
        await self._task_store.extend_chunks(task, hashes)

    async def _store_request(self, task: Task, split: SplitRequest, upload: TaskUpload) -> Task:
        byte_count = len(split.encoded_request)
        async with self._storage_quota.reserve_bytes(task.buyer_id, task.task_id, byte_count):
            await self.chunks.store_files(task.buyer_id, upload.chunk_files)
            chunk_hashes = split.request.list_chunk_hashes()
            return await self._task_store.save_request(task, split.encoded_request, chunk_hashes)

    async def _validate_task(
        self, buyer_id: str, task_id: str, split: SplitRequest, upload: TaskUpload
    ) -> Task:
        """Return the new task. A stored one skips these checks, because it may await a delivery."""
        request = split.request
        self._check_validation_size(len(request.validation.labels))
        await self._quota.check_quota(buyer_id, task_id)
        group_names = await self._workers.run_upload_job(
            buyer_id, validate_upload, upload, request.model, is_large=split.is_large
        )
        created_at = self._clock()
        return Task(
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
            expires_at=created_at + self._config.task_lifetime_seconds,
            label_groups=await self._resolve_label_groups(request),
            positive_label=None if request.positive_label is None else str(request.positive_label),
            specificity=request.specificity,
            schema_version=request.schema_version,
        )

    def _acquire_slot(
        self, buyer_id: str, split: SplitRequest, *, is_new: bool
    ) -> AbstractAsyncContextManager[None]:
        if split.is_large:
            return self.large_task_slots.acquire_slot(buyer_id)
        queue = self._owners.preparations
        return queue.admit_task(buyer_id) if is_new else queue.acquire_restoration_slot(buyer_id)

    async def _load_request(self, task: Task) -> SplitRequest:
        await self._schemas.require_schema()
        request = decode_task_request(await self._task_store.get_request(task))
        return await asyncio.to_thread(SplitRequest.from_request, request)

    async def _resolve_label_groups(self, request: TaskRequest) -> dict[str, list[str]] | None:
        if request.label_groups is None:
            return None
        schema = await self._schemas.require_schema(request.get_schema_version())
        return resolve_label_groups(request.label_groups, schema.class_names)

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
        owner_url = await self._owners.find_other_owner((buyer_id, task_id))
        key = build_task_key(buyer_id, task_id)
        file = await self._peer_files.fetch_file(owner_url, key) if owner_url else None
        if file is None:
            split = await self._load_request(task)
            async with self._acquire_slot(buyer_id, split, is_new=False):
                upload = await self._loader.load_upload(buyer_id, split)
                file = await self._preparer.prepare_task(
                    buyer_id, split, upload, is_restoration=True
                )
        return self._cache_task(CachedTask(task, file))

    def _get_cached_file(self, key: str) -> CacheFile | None:
        cached = self._cached_tasks.get(key)
        return cached.file if cached is not None and cached.file.exists() else None

    def _cache_task(self, cached: CachedTask) -> CachedTask:
        self._cached_tasks[build_task_key(cached.task.buyer_id, cached.task.task_id)] = cached
        return cached

    def _check_feature_bytes(self, request: TaskRequest) -> None:
        train, validation = request.train, request.validation
        with prefix_errors("validation"):
            require_validation_size(len(validation.labels), validation.width)
        require_at_most(
            "the byte count of train and validation as float32",
            4 * (train.count_values() + validation.count_values()),
            self._config.max_task_bytes,
        )

    def _check_validation_size(self, row_count: int) -> None:
        """Refuse a set so small that its gain would reveal a model's individual predictions."""
        min_row_count = self._directory.settings.min_validation_row_count
        if 0 < row_count < min_row_count:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"validation has {row_count} rows, at least {min_row_count} are required",
            )
