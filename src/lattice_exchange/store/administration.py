"""Opens the stores for an operator's command."""

import os
from collections.abc import AsyncIterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import SqliteConfig, StoreConfig, open_store
from lattice_exchange.store.mongodb_store.store import MongoStore
from lattice_exchange.store.settings import MongoConfig


@asynccontextmanager
async def open_stores(
    configs: Mapping[str, StoreConfig], *, may_create: bool = False
) -> AsyncIterator[dict[str, Store]]:
    """Yield the stores by name. Unlike a node's clients, they do not vote on the primary."""
    if not may_create:
        _require_files(configs)
    async with AsyncExitStack() as stack:
        stores: dict[str, Store] = {}
        for name, config in configs.items():
            if isinstance(config, MongoConfig):
                stores[name] = MongoStore(config, reports_health=False)
            else:
                stores[name] = await open_store(config)
            stack.push_async_callback(stores[name].close)
        yield stores


def _require_files(configs: Mapping[str, StoreConfig]) -> None:
    for config in configs.values():
        if isinstance(config, SqliteConfig) and not os.path.exists(config.path):
            raise LatticeError(ErrorCode.NOT_FOUND, f"the store {config.path} does not exist")
