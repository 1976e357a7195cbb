"""Finds the store of a buyer whose admission the ledger's store has lost."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from lattice_exchange.store.base import Store, StoreError

# One dead store must not stop admissions.
_ADMISSION_TIMEOUT_SECONDS = 2.0


async def find_surviving_store(buyer_id: str, stores: Mapping[str, Store]) -> str | None:
    """Return the name of the first of `stores` that has a task or a quote of `buyer_id`."""
    for name, store in stores.items():
        for prefix in (f"quote/{buyer_id}/", f"task/{buyer_id}/"):
            if await store.scan_documents(prefix, limit=1):
                return name
    return None


async def find_responsive_surviving_store(buyer_id: str, stores: Mapping[str, Store]) -> str | None:
    """Like `find_surviving_store`, but omit each store that fails or does not answer promptly."""

    async def search_store(name: str) -> str | None:
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(_ADMISSION_TIMEOUT_SECONDS):
                return await find_surviving_store(buyer_id, {name: stores[name]})
        return None

    return next(filter(None, await asyncio.gather(*map(search_store, stores))), None)
