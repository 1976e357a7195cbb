"""Cursor paging over the store and over lists in memory."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from lattice_exchange.protocol.api import Page
from lattice_exchange.store.base import Store

ItemT = TypeVar("ItemT")


async def scan_page(
    store: Store, prefix: str, item_type: type[ItemT], cursor: str | None, limit: int
) -> Page[ItemT]:
    """Return documents in descending key order. No `cursor` can reach outside `prefix`."""
    after = prefix + cursor if cursor else None
    documents = await store.scan_documents(prefix, after=after, limit=limit + 1, reverse=True)
    next_cursor = documents[limit - 1].key.removeprefix(prefix) if documents[limit:] else None
    return Page([document.decode(item_type) for document in documents[:limit]], next_cursor)


def slice_page(
    items: Sequence[ItemT], get_key: Callable[[ItemT], str], cursor: str | None, limit: int
) -> Page[ItemT]:
    """Return the `items`, which are in ascending key order, that follow `cursor`."""
    remaining = [item for item in items if cursor is None or get_key(item) > cursor]
    return Page(remaining[:limit], get_key(remaining[limit - 1]) if remaining[limit:] else None)
