"""Turns an upload into a stored task, which is trained while it is checked and stored."""

import asyncio
from collections.abc import Collection
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from lattice_exchange.datasets.feature_order import validate_name_pattern
from lattice_exchange.datasets.label_groups import resolve_label_groups
from lattice_exchange.datasets.limits import require_at_most, require_validation_size
from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.placement.peers import PeerMethod
from lattice_exchange.exchange.tasks.prepared_tasks import PreparedTasks
from lattice_exchange.exchange.tasks.storage_quota import StorageQuota
from lattice_exchange.exchange.tasks.task_inputs import SplitRequest, UploadLoader
from lattice_exchange.exchange.tasks.task_jobs import TaskUpload, decode_task_request, hash_upload
from lattice_exchange.exchange.tasks.task_preparation import Preparation, TaskPreparer
from lattice_exchange.exchange.tasks.task_quota import TaskQuota
from lattice_exchange.exchange.tasks.task_store import (
    RequestObjects,
    StoredTask,
    TaskStore,
    is_expired,
    read_content,
    write_request,
)
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.protocol.api import UPLOAD_CHUNK_BYTES
from lattice_exchange.protocol.api_quotes import Task, TaskRequest, TaskSpelling
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, prefix_errors, suppress_error
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.groups.records import list_group_ids
from lattice_exchange.tracing.spans import start_span

# A request is forwarded in one message, and its large features as chunks.
_MAX_FORWARDED_REQUEST_BYTES = 2 * 2**20
# A concurrent deletion can end a group between its lookup and the commit.
_MAX_COMMIT_RETRY_COUNT = 3


class _ForwardedTask(NamedTuple):
    buyer_id: str
    encoded_request: bytes
    spelling: TaskSpelling


class _StoredObjects(NamedTuple):
    request: RequestObjects
    chunk_group_ids: Collection[str]


_CREATE_TASK = PeerMethod("create_task", _ForwardedTask, Task, is_bulk=True)


@dataclass(kw_only=True)
class TaskCreator:
    """Creates tasks on this node or on a less loaded one."""

    config: ExchangeConfig
    groups: GroupStore
    task_store: TaskStore
    task_quota: TaskQuota
    storage_quota: StorageQuota
    directory: Directory
    owners: TaskOwners
    loader: UploadLoader
    preparer: TaskPreparer
    prepared_tasks: PreparedTasks
    large_task_slots: FairSlots

    def __post_init__(self) -> None:
        self._writer = self.loader.chunks.writer
        self._creations: KeyedTasks[Task] = KeyedTasks(
            "create_task", [ErrorCode.NOT_FOUND, ErrorCode.RATE_LIMITED]
        )
        self.owners.peers.register_method(_CREATE_TASK, self._create_forwarded_task)

    async def create_task(
        self, buyer_id: str, request: TaskRequest, spelling: TaskSpelling
    ) -> Task:
        """Validate, prepare and store a task. Repeating a request returns the stored task.

        The work outlives a caller that times out, and a retry joins it.
        """
        validate_name_pattern(spelling.feature_name_pattern)
        train, validation = request.train, request.validation
        with prefix_errors("validation"):
            require_validation_size(len(validation.labels), validation.width)
        self._check_task_bytes(4 * (train.count_values() + validation.count_values()))
        split = await asyncio.to_thread(SplitRequest.from_request, request)
        key = self.groups.storage_key.derive_label(buyer_id, split.request_hash)
        creation = self._creations.start_task(key, self._place_task, buyer_id, split, spelling)
        task = await asyncio.shield(creation)
        if task.get_spelling() == spelling:
            return task
        return await self.task_store.update_spelling(buyer_id, task.task_id, spelling)

    def check_chunk_count(self, chunk_count: int) -> None:
        """Refuse a task of that many chunks before their upload, if no such task can be created."""
        # Only the last chunk of each of the two datasets is shorter.
        self._check_task_bytes((chunk_count - 2) * UPLOAD_CHUNK_BYTES, "a lower bound on ")

    async def close(self) -> None:
        """Cancel the unfinished creations."""
        await self._creations.close()

    async def _place_task(self, buyer_id: str, split: SplitRequest, spelling: TaskSpelling) -> Task:
        """Create the task on a much less loaded node if there is one, and otherwise here."""
        can_forward = (
            not split.is_large and len(split.encoded_request) <= _MAX_FORWARDED_REQUEST_BYTES
        )
        if can_forward and (
            url := await self.owners.find_better_node(buyer_id, split.training_hash)
        ):
            upload = await self.loader.load_upload(buyer_id, split)
            await self._writer.store_files(buyer_id, upload.chunk_files)
            with suppress_error(ErrorCode.UNAVAILABLE):
                request = _ForwardedTask(buyer_id, split.encoded_request, spelling)
                return await self.owners.peers.call_node(url, _CREATE_TASK, request)
        return await self._find_or_store_task(buyer_id, split, spelling)

    async def _create_forwarded_task(self, forwarded: _ForwardedTask) -> Task:
        buyer_id, encoded_request, spelling = forwarded
        await self.directory.refresh_state()  # The buyer may be newer than this node's view.
        request = decode_task_request(encoded_request)
        split = await asyncio.to_thread(SplitRequest.from_request, request)
        return await self._find_or_store_task(buyer_id, split, spelling)

    async def _find_or_store_task(
        self, buyer_id: str, split: SplitRequest, spelling: TaskSpelling
    ) -> Task:
        """Train while the task is identified, checked and stored. A refusal ends the training."""
        async with self._acquire_slot(buyer_id, split):
            upload = await self.loader.load_upload(buyer_id, split)
            preparation = Preparation(self.preparer, buyer_id, split, upload, is_new=True)
            async with (
                start_subtask(preparation.standardize_rows()) as standardization,
                start_subtask(preparation.train_task(standardization)) as training,
            ):
                task_id = await self.preparer.workers.run_upload_job(
                    buyer_id, hash_upload, upload, is_large=split.is_large
                )
                existing = await self.task_store.find_task(buyer_id, task_id)
                if existing is not None and not is_expired(existing, self.groups.store.read_time()):
                    training.cancel()
                    return await self._complete_task(existing, split, upload)
                self._check_validation_size(len(split.request.validation.labels))
                await self.task_quota.check_quota(buyer_id, task_id)
                task = await self._build_task(
                    buyer_id, task_id, split.request, await standardization
                )
                task = replace(task, **spelling._asdict())
                with start_span("task.store", "remote", chunk_count=len(upload.chunk_files)):
                    objects = await self._store_objects(task, split, upload)
                task_file, networks_file = await training
        await self.task_quota.charge_quota(buyer_id, task_id)
        stored = await self._commit_task(task, objects, split, upload)
        self.owners.claim_task((buyer_id, task_id))
        files = {"networks": networks_file}
        self.preparer.derived_files.publish_files(stored, split, files)
        return self.prepared_tasks.add_task(stored, task_file).task

    async def _complete_task(
        self, existing: StoredTask, split: SplitRequest, upload: TaskUpload
    ) -> Task:
        """Give a stored task the objects of this upload, unless they are its own and intact."""
        names = await self._writer.store_files(existing.buyer_id, upload.chunk_files)
        if not existing.is_incomplete:
            with suppress_error(ErrorCode.NOT_FOUND):
                content = await read_content(self.groups, existing)
                is_same_request = content.encoded_request == split.encoded_request
                if is_same_request and set(names.values()).issubset(content.chunk_names):
                    return existing.get_task()
        task = existing.get_task()
        objects = await self._store_objects(task, split, upload)
        return (await self._commit_task(task, objects, split, upload, existing)).get_task()

    async def _store_objects(
        self, task: Task, split: SplitRequest, upload: TaskUpload
    ) -> _StoredObjects:
        quota, content = self.storage_quota, split.encoded_request
        async with quota.reserve_bytes(task.buyer_id, task.task_id, len(content)):
            chunks = self._writer.store_files(task.buyer_id, upload.chunk_files)
            async with start_subtask(chunks) as names:
                request = await write_request(self.groups, task, content, quota.retention_seconds)
                return _StoredObjects(request, list_group_ids((await names).values()))

    async def _commit_task(
        self,
        task: Task,
        objects: _StoredObjects,
        split: SplitRequest,
        upload: TaskUpload,
        replaced: StoredTask | None = None,
    ) -> StoredTask:
        for _ in range(_MAX_COMMIT_RETRY_COUNT):
            with suppress_error(ErrorCode.NOT_FOUND):
                return await self.task_store.commit_task(task, *objects, replaced)
            objects = await self._store_objects(task, split, upload)
        return await self.task_store.commit_task(task, *objects, replaced)

    async def _build_task(
        self, buyer_id: str, task_id: str, request: TaskRequest, group_names: list[str]
    ) -> Task:
        label_groups = None
        if request.label_groups is not None:
            schema = await self.loader.schemas.require_schema(request.get_schema_version())
            label_groups = resolve_label_groups(request.label_groups, schema.class_names)
        created_at = self.groups.store.read_time()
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
            expires_at=created_at + self.config.task_lifetime_seconds,
            label_groups=label_groups,
            positive_label=None if request.positive_label is None else str(request.positive_label),
            specificity=request.specificity,
            schema_version=request.schema_version,
        )

    def _acquire_slot(
        self, buyer_id: str, split: SplitRequest
    ) -> AbstractAsyncContextManager[None]:
        if split.is_large:
            return self.large_task_slots.acquire_slot(buyer_id)
        return self.owners.preparations.admit_task(buyer_id)

    def _check_task_bytes(self, byte_count: int, qualifier: str = "") -> None:
        name = f"{qualifier}the byte count of train and validation as float32"
        require_at_most(name, byte_count, self.config.max_task_bytes)

    def _check_validation_size(self, row_count: int) -> None:
        """Refuse a set so small that its gain would reveal a model's individual predictions."""
        min_row_count = self.directory.settings.min_validation_row_count
        if 0 < row_count < min_row_count:
            raise LatticeError(
                ErrorCode.INVALID_REQUEST,
                f"validation has {row_count} rows, at least {min_row_count} are required",
            )
