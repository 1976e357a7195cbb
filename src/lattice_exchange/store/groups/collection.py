"""Garbage collection: ends the groups that nothing refers to, and erases the dead ones.

Invariants:
    1. A group ends only through a write that is conditional on its record, which each new
       reference changes. It ends only once all documents that referred to it are gone.
    2. Each group that is not sold has an entry in the schedule, at or before its due time.
    3. Each step is safe at any time and in any number of processes. A lease only saves work.
"""

import asyncio
from collections.abc import Collection

import structlog
from msgspec.structs import replace

from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.store.base import DamagedStoreError, Put, Store
from lattice_exchange.store.groups.group_store import list_label_keys
from lattice_exchange.store.groups.records import (
    CACHE_PREFIX,
    SCHEDULE_PREFIX,
    Group,
    GroupStatus,
    Referrer,
    build_object_path,
    build_record_key,
    build_schedule_key,
)
from lattice_exchange.store.groups.updates import GroupUpdate

COLLECTION_INTERVAL_SECONDS = 10.0
# A restore to an instant within this time finds the objects of the tasks that have expired since.
EXPIRY_DELAY_SECONDS = 7 * 86_400.0
# Within this time, archives and backups learn of an erasure from the record itself.
TOMBSTONE_SECONDS = 7 * 86_400.0

_PAGE_SIZE = 16


async def collect_groups(store: Store, objects: ObjectStore, now: float) -> None:
    """Act on each group that is due at `now`, which is the store's `read_purge_time`."""
    after, end_key = None, build_schedule_key(now, "~")
    while page := await store.scan_documents(SCHEDULE_PREFIX, after=after, limit=_PAGE_SIZE):
        keys = [entry.key for entry in page if entry.key < end_key]
        await asyncio.gather(*(_process_entry(store, objects, key, now) for key in keys))
        if len(keys) < _PAGE_SIZE:
            return
        after = keys[-1]


async def erase_groups(store: Store, objects: ObjectStore, group_ids: Collection[str]) -> bool:
    """Delete the keys and the objects of those of `group_ids` that are dead, without a delay.

    Returns:
        Whether every disk has removed its copies. Otherwise a repair does, once the disk is back.
    """
    while True:
        update = GroupUpdate(store)
        await update.read_documents(group_ids=group_ids)
        groups = [x for x in update.groups.values() if x.is_dead]
        paths = [path for x in groups for path in (x.key_name, build_object_path(x.group_id))]
        is_complete = all(await asyncio.gather(*map(objects.delete_objects, paths)))
        groups = [group for group in groups if not group.is_erased]
        deletes = await list_label_keys(store, [name for x in groups for name in x.object_names])
        for group in groups:
            deletes.append(CACHE_PREFIX + group.group_id)
            update.groups[group.group_id] = replace(group, is_erased=True, object_names=())
        if await update.commit_changes(deletes=deletes):
            return is_complete


async def _process_entry(store: Store, objects: ObjectStore, entry_key: str, now: float) -> None:
    """A conflict leaves the entry for the next pass."""
    group_id, update = entry_key.rpartition("/")[2], GroupUpdate(store)
    try:
        await update.read_documents(group_ids=[group_id])
        if (group := update.groups.get(group_id)) is not None and not group.is_dead:
            group = await _follow_referrers(store, group, now)
    except DamagedStoreError as error:
        structlog.get_logger().error("group_not_collected", group_id=group_id, error=str(error))
        return
    puts, deletes = [], [entry_key]
    if group is not None:
        due_time = group.compute_due_time()
        if group.is_dead and due_time is not None:
            if group.is_erased:
                due_time += TOMBSTONE_SECONDS
            elif due_time <= now:
                await erase_groups(store, objects, [group_id])
                return
        if group.is_erased and due_time is not None and due_time <= now:
            deletes += [build_record_key(group_id), CACHE_PREFIX + group_id]
        else:
            if group != update.groups[group_id]:
                puts.append(group.build_puts()[0])
            if due_time is not None:  # A document can outlast its purge time.
                due_time = max(due_time, now + COLLECTION_INTERVAL_SECONDS)
                puts.append(Put(build_schedule_key(due_time, group_id), b""))
    await update.commit_changes(puts, deletes)


async def _follow_referrers(store: Store, group: Group, now: float) -> Group:
    """Return `group` with the references that stored documents still have."""
    if group.status is GroupStatus.SOLD or (not group.references and group.expires_at > now):
        return group
    documents = await store.get_many(group.references) if group.references else {}
    references = {
        key: document.expires_at
        for key, document in documents.items()
        if group.group_id in document.decode(Referrer).group_ids
    }
    if not references:
        return group.mark_dead(now + EXPIRY_DELAY_SECONDS)
    return group.replace_references(references, now)
