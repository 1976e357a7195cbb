"""Finds the buyer stores that a new buyer should not be assigned to, for lack of disk space."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from lattice_exchange.store.base import Store, StoreError

# Room for the largest task.
_MIN_SPARE_BYTES = 2**31
_READ_TIMEOUT_SECONDS = 2.0


async def find_full_stores(stores: Mapping[str, Store]) -> set[str]:
    """Return the names of the `stores` that do not promptly report `_MIN_SPARE_BYTES`."""
    names = set(stores)

    async def check_store(name: str) -> None:
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                if await stores[name].read_spare_bytes() >= _MIN_SPARE_BYTES:
                    names.remove(name)

    await asyncio.gather(*map(check_store, stores))
    return names
