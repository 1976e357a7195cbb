"""The API key for which a valuation runs, which its node may so far know only from its cache.

A valuation starts without waiting for the store. Before its node stores or returns anything, even
a refusal, `confirm_requesting_key` must have checked the key against a majority. That read starts
after the request's arrival, so a revocation stops every request that starts after it has returned.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass

from lattice_exchange.exchange.parties.directory import Directory


@dataclass
class _RequestingKey:
    key_hash: str
    is_confirmed: bool = False


_key: ContextVar[_RequestingKey | None] = ContextVar("requesting_key", default=None)


def get_requesting_key_hash() -> str | None:
    """Return the hash of the key for which the current task works, or None in the background."""
    return key.key_hash if (key := _key.get()) else None


@contextmanager
def bind_requesting_key(key_hash: str | None) -> Iterator[None]:
    """Attribute the context, and the asyncio tasks that it starts, to `key_hash`."""
    token = _key.set(None if key_hash is None else _RequestingKey(key_hash))
    try:
        yield
    finally:
        _key.reset(token)


async def confirm_requesting_key(directory: Directory) -> None:
    """Make the settings and the sellers' records current, and check the bound key, if any.

    It reads the store only until one call for that binding has succeeded.
    """
    if (key := _key.get()) is None:
        await directory.refresh_for_key(None)
    elif not key.is_confirmed:
        await directory.authenticate_key_hash(key.key_hash)
        key.is_confirmed = True
