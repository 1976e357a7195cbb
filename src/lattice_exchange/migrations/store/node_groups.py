"""The groups of a market whose node has not started its services."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.signing.key_files import load_storage_key
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import open_object_store
from lattice_exchange.store.groups.group_store import GroupStore


@asynccontextmanager
async def open_groups(store: Store, config: ExchangeConfig) -> AsyncIterator[GroupStore]:
    """Yield the groups of `store`, with the object store and the storage key of `config`."""
    objects = await open_object_store(config.store)
    try:
        yield GroupStore(store, objects, load_storage_key(config))
    finally:
        await objects.close()
