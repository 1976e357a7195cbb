"""Buyers' tasks: stored once, and cached in prepared form on each node that values them."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass

from lattice_exchange.exchange.background import start_subtask
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.placement.peer_files import PeerFiles
from lattice_exchange.exchange.tasks.prepared_tasks import CachedTask, PreparedTasks
from lattice_exchange.exchange.tasks.task_creation import TaskCreator
from lattice_exchange.exchange.tasks.task_deletion import TaskDeleter, find_deletion
from lattice_exchange.exchange.tasks.task_inputs import SplitRequest, UploadLoader
from lattice_exchange.exchange.tasks.task_jobs import TaskUpload, decode_task_request
from lattice_exchange.exchange.tasks.task_preparation import Preparation, TaskPreparer
from lattice_exchange.exchange.tasks.task_store import (
    StoredTask,
    TaskStore,
    build_not_found_error,
    is_expired,
    read_content,
)
from lattice_exchange.exchange.workers.cache_files import CacheFile
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_quotes import Task, TaskRequest, TaskSpelling
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.signatures import SignedDocument
from lattice_exchange.store.groups.group_store import LOSS_ERRORS, GroupStore

__all__ = ["CachedTask", "TaskService"]

_DEFAULT_SPELLING = TaskSpelling()


@dataclass(kw_only=True)
class TaskService:
    """Creates and deletes tasks, and restores their prepared form on any node.

    Attributes:
        large_task_slots: One large task at a time bounds the memory. Another buyer gets a slot too.
    """

    groups: GroupStore
    task_store: TaskStore
    directory: Directory
    owners: TaskOwners
    loader: UploadLoader
    preparer: TaskPreparer
    prepared_tasks: PreparedTasks
    large_task_slots: FairSlots
    creator: TaskCreator
    deleter: TaskDeleter

    def __post_init__(self) -> None:
        self.chunks, self.cache_directory = self.loader.chunks, self.loader.cache_directory
        self._peer_files = PeerFiles(
            self.owners.peers,
            self.cache_directory,
            "task",
            lambda key: self.prepared_tasks.find_file(*key.split("/")),
        )
        self._restorations: KeyedTasks[CachedTask] = KeyedTasks(
            "prepare_task", [ErrorCode.NOT_FOUND]
        )

    async def create_task(
        self, buyer_id: str, request: TaskRequest, spelling: TaskSpelling = _DEFAULT_SPELLING
    ) -> Task:
        """See `TaskCreator.create_task`."""
        return await self.creator.create_task(buyer_id, request, spelling)

    async def find_missing_chunks(self, buyer_id: str, chunk_hashes: Sequence[str]) -> list[str]:
        """Return those of a task's chunks that the buyer must upload."""
        self.creator.check_chunk_count(len(set(chunk_hashes)))
        return await self.chunks.writer.find_missing_chunks(buyer_id, chunk_hashes)

    async def delete_task(self, buyer_id: str, task_id: str) -> SignedDocument:
        """See `TaskDeleter.delete_task`."""
        return await self.deleter.delete_task(buyer_id, task_id)

    async def find_task(self, buyer_id: str, task_id: str) -> Task | None:
        """Return the buyer's task, or None."""
        stored = await self.task_store.find_task(buyer_id, task_id)
        return None if stored is None else stored.get_task()

    async def get_task(self, buyer_id: str, task_id: str) -> Task:
        """Return the buyer's task, or raise `not_found`."""
        return (await self.task_store.get_task(buyer_id, task_id)).get_task()

    async def confirm_task(self, buyer_id: str, task_id: str) -> None:
        """Raise `not_found` if the task was deleted, which a cached one does not show."""
        if (deletion := await find_deletion(self.groups.store, buyer_id, task_id)) is not None:
            cached = self.prepared_tasks.find_task(buyer_id, task_id)
            if cached is None or cached.task.created_at <= deletion.deleted_at:
                await self.get_task(buyer_id, task_id)  # It may have been created again.

    async def is_task_lost(self, buyer_id: str, task_id: str) -> bool:
        """Return whether the task, or one of its groups, is gone.

        A restore writes the key of a group last, so a group without one lacks objects.
        """
        if (stored := await self.task_store.find_task(buyer_id, task_id)) is None:
            return True
        groups = await self.groups.get_groups(stored.group_ids)
        try:
            await asyncio.gather(*map(self.groups.get_key, groups))
        except LOSS_ERRORS:
            return True
        return not groups or len(groups) < len(stored.group_ids)

    async def get_request(self, task: Task) -> bytes:
        """Return the encoded `TaskRequest` of `task`."""
        stored = await self.task_store.get_task(task.buyer_id, task.task_id)
        return (await read_content(self.groups, stored)).encoded_request

    async def load_upload(self, task: Task) -> TaskUpload:
        """Return the files from which a worker decodes the original rows of `task`."""
        stored = await self.task_store.get_task(task.buyer_id, task.task_id)
        return await self.loader.load_upload(task.buyer_id, *await self._load_request(stored))

    async def list_tasks(self, buyer_id: str, cursor: str | None, limit: int) -> Page[Task]:
        """Return a page of the buyer's tasks, newest first."""
        return await self.task_store.list_tasks(buyer_id, cursor, limit)

    async def retain_task(self, buyer_id: str, task_id: str) -> None:
        """Keep the task permanently. Call it before a payment for one of its quotes settles."""
        if await self.is_task_lost(buyer_id, task_id):
            raise build_not_found_error(buyer_id, task_id)
        await self.task_store.retain_task(buyer_id, task_id)

    async def load_task(self, buyer_id: str, task_id: str) -> CachedTask:
        """Return an unexpired task with its prepared form, or raise `not_found`."""
        cached = await self._load_prepared_task(buyer_id, task_id)
        if is_expired(cached.task, self.groups.store.read_time()):
            raise build_not_found_error(buyer_id, task_id)
        return cached

    async def get_task_file(self, buyer_id: str, task_id: str) -> CacheFile:
        """Return the file that `worker_state.load_task` reads, also after the task's expiry."""
        return (await self._load_prepared_task(buyer_id, task_id)).file

    def is_prepared(self, buyer_id: str, task_id: str) -> bool:
        """Return whether this node has the task's prepared form."""
        return self.prepared_tasks.find_file(buyer_id, task_id) is not None

    async def close(self) -> None:
        """Cancel the unfinished creations and preparations, and keep the prepared tasks."""
        await asyncio.gather(self.creator.close(), self._restorations.close())
        await asyncio.gather(self.preparer.derived_files.close(), self.chunks.writer.close())
        self.prepared_tasks.close()

    async def _load_request(self, task: StoredTask) -> tuple[SplitRequest, Sequence[str]]:
        """Return the request, and the objects of its chunks."""
        task.require_complete()
        await self.loader.schemas.require_schema()
        content = await read_content(self.groups, task)
        request = await asyncio.to_thread(decode_task_request, content.encoded_request)
        return await asyncio.to_thread(SplitRequest.from_request, request), content.chunk_names

    async def _load_prepared_task(self, buyer_id: str, task_id: str) -> CachedTask:
        cached = self.prepared_tasks.find_task(buyer_id, task_id)
        # Any node may have retained or recreated the task. A stale expiry would shorten a quote.
        valid_until = self.groups.store.read_time() + self.directory.settings.quote_lifetime_seconds
        if cached is not None and not is_expired(cached.task, valid_until):
            return cached
        key = buyer_id, task_id
        if (restoration := self._restorations.get_task(key)) is None:
            stored = await self.task_store.get_task(buyer_id, task_id)
            if renewed := await self.prepared_tasks.renew_task(stored):
                return renewed
            restoration = self._restorations.start_task(key, self._restore_task, stored)
        return await asyncio.shield(restoration)

    async def _restore_task(self, task: StoredTask) -> CachedTask:
        """Copy the prepared form from the task's owner or the object store, or else compute it."""
        buyer_id, derived_files = task.buyer_id, self.preparer.derived_files
        if not task.group_ids:
            raise build_not_found_error(buyer_id, task.task_id)
        url = await self.owners.find_other_owner((buyer_id, task.task_id))
        file = await self._peer_files.fetch_file(url, f"{buyer_id}/{task.task_id}") if url else None
        if file := file or await derived_files.find_file(task.group_ids[0], "task"):
            return self.prepared_tasks.add_task(task, file)
        split, chunk_names = await self._load_request(task)
        if split.is_large:
            slot = self.large_task_slots.acquire_slot(buyer_id)
        else:
            slot = self.owners.preparations.acquire_restoration_slot(buyer_id)
        async with slot:
            upload = await self.loader.load_upload(buyer_id, split, chunk_names)
            preparation = Preparation(self.preparer, buyer_id, split, upload, is_new=False)
            async with start_subtask(preparation.standardize_rows()) as standardization:
                task_file, networks_file = await preparation.train_task(standardization)
        cached = self.prepared_tasks.add_task(task, task_file)
        files = {"networks": networks_file, "task": cached.file}
        derived_files.publish_files(task, split, files)
        return cached
