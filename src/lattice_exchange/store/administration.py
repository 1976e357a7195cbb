"""Opens the store for an operator's command."""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import StoreConfig, open_object_store, open_store
from lattice_exchange.store.mongodb_store.store import MongoStore
from lattice_exchange.store.settings import MongoConfig


@asynccontextmanager
async def connect_store(config: StoreConfig, *, may_create: bool = False) -> AsyncIterator[Store]:
    """Yield a client of the store. Unlike a node's, it does not vote on the primary."""
    store: Store
    if isinstance(config, MongoConfig):
        store = MongoStore(config, reports_health=False)
    elif may_create or await asyncio.to_thread(os.path.exists, config.path):
        store = await open_store(config)
    else:
        raise LatticeError(ErrorCode.NOT_FOUND, f"the store {config.path} does not exist")
    try:
        yield store
    finally:
        await store.close()


@asynccontextmanager
async def connect_market(
    config: StoreConfig, *, may_create: bool = False
) -> AsyncIterator[tuple[Store, ObjectStore]]:
    """Like `connect_store`, but also yield the object store."""
    async with connect_store(config, may_create=may_create) as store:
        objects = await open_object_store(config)
        try:
            yield store, objects
        finally:
            await objects.close()
