"""A `GroupStore` in a directory, and documents that refer to its groups."""

from contextlib import asynccontextmanager

import msgspec

from lattice_exchange.store.base import Put
from lattice_exchange.store.config import SqliteConfig, open_object_store, open_store
from lattice_exchange.store.groups.collection import (
    COLLECTION_INTERVAL_SECONDS,
    EXPIRY_DELAY_SECONDS,
    TOMBSTONE_SECONDS,
    collect_groups,
    erase_groups,
)
from lattice_exchange.store.groups.encryption import StorageKey
from lattice_exchange.store.groups.group_store import GroupStore
from lattice_exchange.store.groups.records import Referrer, parse_group_id
from lattice_exchange.store.groups.updates import GroupUpdate

STORAGE_KEY = StorageKey(bytes(32))


@asynccontextmanager
async def open_group_store(directory, storage_key=STORAGE_KEY):
    config = SqliteConfig(str(directory / "store.db"))
    store, objects = await open_store(config), await open_object_store(config)
    try:
        yield GroupStore(store, objects, storage_key)
    finally:
        await objects.close()
        await store.close()


async def publish_content(groups, content, label="label", lifetime_seconds=100.0):
    """Return the name of `content` in a new group."""
    key = await groups.create_group("buyer", lifetime_seconds)
    name = await groups.write_object(key, label, lambda: content)
    await groups.publish_objects(key.group_id, {name: len(content)})
    return name


async def put_referrer(store, key, name, purge_at):
    """Store a document that refers to the group of `name`. `purge_at=None` sells the group."""
    group_id = parse_group_id(name)
    while True:
        update = GroupUpdate(store)
        await update.read_documents(group_ids=[group_id])
        update.set_reference(group_id, key, purge_at)
        put = Put(key, msgspec.msgpack.encode(Referrer((group_id,))), purge_at)
        if await update.commit_changes([put]):
            return


async def delete_referrer(groups, key, name):
    """Undo `put_referrer`, and return whether that has erased the group of `name`."""
    group_id = parse_group_id(name)
    while True:
        update = GroupUpdate(groups.store)
        await update.read_documents(group_ids=[group_id])
        update.remove_reference(group_id, key)
        if await update.commit_changes(deletes=[key]):
            await erase_groups(groups.store, groups.objects, [group_id])
            return bool(update.list_ended_groups())


async def collect_all_groups(groups, now):
    """Purge the store at `now`, and collect until each group that has ended then has no record."""
    await groups.store.purge_expired(now)
    for delay_seconds in (0.0, EXPIRY_DELAY_SECONDS, 0.0, TOMBSTONE_SECONDS):
        now += delay_seconds + 2 * COLLECTION_INTERVAL_SECONDS
        await collect_groups(groups.store, groups.objects, now)
