"""Stored tasks without a node, in the current layout and in that of releases up to 0.5.0."""

import time

import msgspec

from lattice_exchange.exchange.tasks.task_store import (
    TaskStore,
    build_history_key,
    build_task_key,
    read_content,
    write_request,
)
from lattice_exchange.protocol.api_quotes import Task
from lattice_exchange.protocol.specs import ModelSpec
from lattice_exchange.recovery.plaintext_layout import PlaintextTask
from lattice_exchange.store.blobs import put_blob

PURGE_DELAY_SECONDS = 600.0


def build_task(lifetime_seconds, task_id="task", buyer_id="buyer"):
    """Return a task that expires after `lifetime_seconds`, or a sold one for None."""
    fields, now = (
        (task_id, buyer_id, "", ModelSpec(), "accuracy", "pooled", 10, 10, []),
        time.time(),
    )
    return Task(*fields, now, None if lifetime_seconds is None else now + lifetime_seconds)


async def save_task(groups, task, encoded_request, chunk_group_ids=()):
    """Return the version of `task` that is stored afterwards."""
    request = await write_request(groups, task, encoded_request, lifetime_seconds=100.0)
    tasks = TaskStore(groups.store, PURGE_DELAY_SECONDS)
    return (await tasks.commit_task(task, request, chunk_group_ids)).get_task()


async def read_request(groups, task):
    stored = await TaskStore(groups.store, 0.0).get_task(task.buyer_id, task.task_id)
    return (await read_content(groups, stored)).encoded_request


async def save_plaintext_task(store, task, encoded_request, chunk_hashes=()):
    """Store `task` as release 0.5.0 did, without its chunks."""
    purge_at = task.expires_at and task.expires_at + PURGE_DELAY_SECONDS
    request_key = PlaintextTask(task.buyer_id, task.task_id, task.expires_at).request_key
    fields = {**msgspec.to_builtins(task), "chunk_hashes": list(chunk_hashes)}
    await put_blob(store, request_key, encoded_request, expires_at=purge_at)
    await store.put_object(build_task_key(task.buyer_id, task.task_id), fields, expires_at=purge_at)
    await store.put_object(build_history_key(task), task, expires_at=purge_at)
