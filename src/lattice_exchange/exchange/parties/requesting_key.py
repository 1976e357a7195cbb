"""Checks a buyer's API key again when a task, a quote or a job is stored.

Their computation can take minutes, and can move to another node. The key's hash follows it.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from lattice_exchange.exchange.parties.directory import Directory

_key_hash: ContextVar[str | None] = ContextVar("requesting_key_hash", default=None)


def get_requesting_key_hash() -> str | None:
    """Return the hash of the key for which the current task works, or None in the background."""
    return _key_hash.get()


@contextmanager
def bind_requesting_key(key_hash: str | None) -> Iterator[None]:
    """Attribute the context, and the asyncio tasks that it starts, to `key_hash`."""
    token = _key_hash.set(key_hash)
    try:
        yield
    finally:
        _key_hash.reset(token)


async def require_requesting_key(directory: Directory) -> None:
    """Raise `unauthenticated` or `forbidden` if the bound key has lost its access."""
    if (key_hash := _key_hash.get()) is not None:
        await directory.authenticate_key_hash(key_hash)


async def read_key_condition(directory: Directory, buyer_id: str) -> dict[str, str | None]:
    """Like `require_requesting_key`, and return the `expected_revisions` of a write.

    They fail the write of a node that pauses until the key is revoked. Then call this again.
    """
    if _key_hash.get() is None:
        return {}
    condition = await directory.read_party_condition(buyer_id)
    await require_requesting_key(directory)
    return condition
