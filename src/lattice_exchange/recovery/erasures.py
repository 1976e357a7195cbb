"""Repeats an erasure in a store whose restored state precedes it."""

import msgspec

from lattice_exchange.exchange.tasks.storage_quota import build_refunds
from lattice_exchange.exchange.tasks.task_deletion import (
    RECEIPT_RETENTION_SECONDS,
    Deletion,
    build_deletion_key,
)
from lattice_exchange.exchange.tasks.task_store import TASK_PREFIX, StoredTask, build_history_key
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.store.base import Put, Store
from lattice_exchange.store.groups.collection import EXPIRY_DELAY_SECONDS, erase_groups
from lattice_exchange.store.groups.records import Group
from lattice_exchange.store.groups.updates import GroupUpdate


async def repeat_erasure(store: Store, objects: ObjectStore, group: Group) -> None:
    """Delete the tasks that need `group`, and erase it. A repeated call resumes."""
    for key in group.references:
        while key.startswith(TASK_PREFIX) and not await _remove_task(store, key, group.group_id):
            pass
    while True:
        update = GroupUpdate(store)
        await update.read_documents(group_ids=[group.group_id])
        if (stored := update.groups.get(group.group_id)) is not None:
            update.groups[group.group_id] = stored.mark_dead(store.read_time())
        if await update.commit_changes():
            await erase_groups(store, objects, [group.group_id])
            return


async def _remove_task(store: Store, key: str, erased_id: str) -> bool:
    """Return False after a conflict."""
    update, now = GroupUpdate(store), store.read_time()
    document = (await update.read_documents([key])).get(key)
    if document is None or erased_id not in (task := document.decode(StoredTask)).group_ids:
        return True
    await update.read_documents(group_ids=task.group_ids)
    for group_id in task.group_ids:
        update.remove_reference(group_id, key)
    for group in update.list_ended_groups():
        if (
            group.group_id != erased_id
        ):  # A later state of the archive may share it with another task.
            erase_at = now + EXPIRY_DELAY_SECONDS
            update.groups[group.group_id] = msgspec.structs.replace(group, erase_at=erase_at)
    deletion = Put(
        build_deletion_key(task.buyer_id, task.task_id),
        msgspec.msgpack.encode(Deletion(now, (erased_id,))),
        document.expires_at and now + RECEIPT_RETENTION_SECONDS,
    )
    puts = [deletion, *await build_refunds(update, task.buyer_id)]
    return await update.commit_changes(puts, [key, build_history_key(task)])
