"""The documents of tasks, and the groups that they refer to.

Invariants:
    1. A task's document and the references of its groups change in one write.
    2. Its first group holds its request, and belongs to no other task. The others hold chunks.
    3. The ID of every group that has held a task's request starts with `derive_group_prefix`, so a
       deletion also finds those of expired versions and of interrupted creations.
    4. A task expires and is purged, unless one of its quotes is sold. A sale rewrites no object.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_quotes import Task, TaskSpelling
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import DamagedStoreError, Put, Store
from lattice_exchange.store.groups.collection import EXPIRY_DELAY_SECONDS
from lattice_exchange.store.groups.encryption import StorageKey
from lattice_exchange.store.groups.group_store import LOSS_ERRORS, GroupStore
from lattice_exchange.store.groups.updates import GroupUpdate

TASK_PREFIX = "task/"
# It is followed by the key of a sold document that no backup had. A restore has reported that loss.
LOST_PREFIX = "lost/"

_HISTORY_PREFIX = "task-history/"


class StoredTask(Task, frozen=True):
    """The document of a task.

    Attributes:
        group_ids: The group of its request, and then those of its chunks.
        is_incomplete: Some of its chunks have yet to reach the object store.
    """

    group_ids: tuple[str, ...] = ()
    is_incomplete: bool = False

    def get_task(self) -> Task:
        """Return the fields that the task's buyer sees."""
        return Task(**{name: getattr(self, name) for name in Task.__struct_fields__})

    def require_complete(self) -> None:
        """Raise `unavailable` if the task `is_incomplete`."""
        if self.is_incomplete:
            raise LatticeError(
                ErrorCode.UNAVAILABLE,
                f"some rows of task {self.task_id} are only on the disks of nodes that have not "
                "started; wait for one of them, or create the task again",
            )


class RequestObjects(NamedTuple):
    """A request in the object store, which its group's record does not list yet."""

    group_id: str
    byte_counts: Mapping[str, int]


class TaskContent(NamedTuple):
    """A task's encoded `TaskRequest`, and the objects that its chunks are among."""

    encoded_request: bytes
    chunk_names: Sequence[str]


class TaskStore:
    """Every key contains the buyer's ID, so one buyer cannot name another's task.

    An expired task stays readable for `purge_delay_seconds`. No quote outlives its task, so a delay
    as long as a hold lets every held payment retain its task.
    """

    def __init__(self, store: Store, purge_delay_seconds: float) -> None:
        self._store = store
        self._purge_delay_seconds = purge_delay_seconds

    async def find_task(self, buyer_id: str, task_id: str) -> StoredTask | None:
        """Return the task, which may have expired, or None."""
        return await self._store.get_object(build_task_key(buyer_id, task_id), StoredTask)

    async def get_task(self, buyer_id: str, task_id: str) -> StoredTask:
        """Return the task, which may have expired, or raise `not_found`."""
        if (task := await self.find_task(buyer_id, task_id)) is None:
            raise build_not_found_error(buyer_id, task_id)
        return task

    async def list_tasks(self, buyer_id: str, cursor: str | None, limit: int) -> Page[Task]:
        """Return a page of the buyer's tasks, newest first."""
        return await scan_page(self._store, _build_history_prefix(buyer_id), Task, cursor, limit)

    async def commit_task(
        self,
        task: Task,
        request: RequestObjects,
        chunk_group_ids: Collection[str],
        replaced: StoredTask | None = None,
        *,
        is_incomplete: bool = False,
    ) -> StoredTask:
        """Store `task` with these groups, unless an unexpired version exists. Return the winner.

        With `replaced`, the stored version gets these groups if it still has those of `replaced`.

        Raises:
            LatticeError: `not_found` if one of the groups was deleted.
        """
        key = build_task_key(task.buyer_id, task.task_id)
        group_ids = (request.group_id, *chunk_group_ids)
        while True:
            update = GroupUpdate(self._store)
            documents = await update.read_documents([key, LOST_PREFIX + key], group_ids=group_ids)
            stored = documents[key].decode(StoredTask) if key in documents else None
            if replaced is not None:
                if stored is None:
                    message = f"task {task.task_id} was deleted meanwhile; repeat the request"
                    raise LatticeError(ErrorCode.UNAVAILABLE, message)
                if stored.group_ids != replaced.group_ids:
                    return stored
                version = stored.get_task()
            elif stored is not None and not is_expired(stored, task.created_at):
                return stored
            else:  # Only `update_spelling` changes that of a stored task.
                version = replace(task, **(stored or task).get_spelling()._asdict())
            if LOST_PREFIX + key in documents:
                version = replace(version, expires_at=None)
            update.add_objects(request.group_id, request.byte_counts)
            committed = StoredTask(
                **asdict(version), group_ids=group_ids, is_incomplete=is_incomplete
            )
            # A restore may have postponed the purge.
            is_same = stored is not None and stored.expires_at == committed.expires_at
            purge_at = documents[key].expires_at if is_same else self._compute_purge_time(committed)
            if await _write_task(update, committed, stored, purge_at):
                return committed

    async def update_spelling(self, buyer_id: str, task_id: str, spelling: TaskSpelling) -> Task:
        """Set the `spelling` of a stored task, and return the task."""
        task = await self.change_task(buyer_id, task_id, lambda x: replace(x, **spelling._asdict()))
        return task.get_task()

    async def retain_task(self, buyer_id: str, task_id: str) -> None:
        """Keep the task until its buyer deletes it, or raise `not_found`.

        It always writes the document, and so conflicts with a concurrent deletion.
        """

        def make_permanent(task: StoredTask) -> StoredTask:
            task.require_complete()
            return replace(task, expires_at=None)

        await self.change_task(buyer_id, task_id, make_permanent)

    async def change_task(
        self, buyer_id: str, task_id: str, change: Callable[[StoredTask], StoredTask]
    ) -> StoredTask:
        """Replace the task by `change(task)`. Raises `not_found` if it or a group is gone."""
        key = build_task_key(buyer_id, task_id)
        while True:
            update = GroupUpdate(self._store)
            if (document := (await update.read_documents([key])).get(key)) is None:
                raise build_not_found_error(buyer_id, task_id)
            task = change(stored := document.decode(StoredTask))
            await update.read_documents(group_ids=task.group_ids)
            if not all(map(update.is_alive, task.group_ids)):
                if await self.find_task(buyer_id, task_id) == stored:
                    raise build_not_found_error(buyer_id, task_id)
            elif await _write_task(update, task, stored, task.expires_at and document.expires_at):
                return task

    def _compute_purge_time(self, task: Task) -> float | None:
        return task.expires_at and task.expires_at + self._purge_delay_seconds


async def write_request(
    groups: GroupStore, task: Task, encoded_request: bytes, lifetime_seconds: float
) -> RequestObjects:
    """Store the request of `task` in a new group, which waits `lifetime_seconds` for the task."""
    prefix = derive_group_prefix(groups.storage_key, task.buyer_id, task.task_id)
    key = await groups.create_group(task.buyer_id, lifetime_seconds, prefix)
    return RequestObjects(key.group_id, await groups.write_content(key, "request", encoded_request))


async def read_content(groups: GroupStore, task: StoredTask) -> TaskContent:
    """Return the request of `task`, or raise `not_found` if it or a group of chunks is gone."""
    records = await groups.get_groups(task.group_ids)
    if task.group_ids and len(records) == len(task.group_ids):
        request, *chunks = (records[group_id] for group_id in task.group_ids)
        with suppress(*LOSS_ERRORS):
            encoded_request = await groups.read_content(request.object_names)
            return TaskContent(encoded_request, [x for group in chunks for x in group.object_names])
    raise build_not_found_error(task.buyer_id, task.task_id)


async def repair_task_history(store: Store) -> None:
    """List each task once, after a restore has merged two versions of `store`."""
    async for row in store.iterate_exported_documents(_HISTORY_PREFIX):
        with suppress(DamagedStoreError):  # The verification reports it.
            if not row.is_damaged:
                entry = row.decode(Task)
                task = await store.get_object(build_task_key(entry.buyer_id, entry.task_id), Task)
                if task is None or build_history_key(task) != row.key:
                    await store.write_documents(
                        deletes=[row.key], expected_revisions={row.key: row.revision}
                    )


async def _write_task(
    update: GroupUpdate, task: StoredTask, previous: StoredTask | None, purge_at: float | None
) -> bool:
    """Write `task` in place of `previous`, and move the references. Return False on a conflict."""
    key, history_key = build_task_key(task.buyer_id, task.task_id), build_history_key(task)
    for group_id in task.group_ids:
        update.set_reference(group_id, key, purge_at)
    puts = [
        Put(key, msgspec.msgpack.encode(task), purge_at),
        Put(history_key, msgspec.msgpack.encode(task.get_task()), purge_at),
    ]
    if previous is None:
        return await update.commit_changes(puts)
    await update.read_documents(group_ids=previous.group_ids)
    for group_id in set(previous.group_ids).difference(task.group_ids):
        update.remove_reference(group_id, key, EXPIRY_DELAY_SECONDS)  # A restore may need it.
    return await update.commit_changes(puts, list({build_history_key(previous)} - {history_key}))


def derive_group_prefix(storage_key: StorageKey, buyer_id: str, task_id: str) -> str:
    """Return the start of the ID of each group that holds the task's request."""
    return storage_key.derive_label(buyer_id, task_id)[:16]


def is_expired(task: Task, market_time: float) -> bool:
    """Return whether `task` can no longer be quoted at `market_time`."""
    return task.expires_at is not None and task.expires_at <= market_time


def build_task_key(buyer_id: str, task_id: str) -> str:
    """Return the store key of a task."""
    return f"{TASK_PREFIX}{buyer_id}/{task_id}"


def build_history_key(task: Task) -> str:
    """Return the key of the task's entry in its buyer's list."""
    return f"{_build_history_prefix(task.buyer_id)}{task.created_at:017.6f}-{task.task_id}"


def build_not_found_error(buyer_id: str, task_id: str) -> LatticeError:
    """Return the error for a task that never existed, has expired or was deleted."""
    message = f"buyer {buyer_id} has no task {task_id!r}; if it has expired, create it again"
    return LatticeError(ErrorCode.NOT_FOUND, message)


def _build_history_prefix(buyer_id: str) -> str:
    return f"{_HISTORY_PREFIX}{buyer_id}/"
