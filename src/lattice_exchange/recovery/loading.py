"""Writes saved documents into a store, in bounded memory."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator

import msgspec

from lattice_exchange.recovery.archive.capture import iterate_document_pairs
from lattice_exchange.recovery.archive.runs import LOST_VALUE_CHECKSUM
from lattice_exchange.store.base import Document, Store, compute_checksum
from lattice_exchange.store.retries import retry_store_call
from lattice_exchange.store.runtime_rows import RUNTIME_PREFIXES

_BATCH_BYTES = 4 * 1024 * 1024
_BATCH_SIZE = 4000
_MAX_PENDING_BATCH_COUNT = 3

Resolver = Callable[[str, Document | None, Document | None], Document | None]
"""Takes a key, its stored document and its saved one. Returns what the store must hold."""


async def load_documents(store: Store, saved: Iterator[Document], resolve: Resolver) -> None:
    """Apply `resolve` to each key of `store` and of `saved`, which is in key order.

    Only differences are written, so a repeated call resumes an interrupted one.
    """
    writes: deque[asyncio.Task[None]] = deque()
    try:
        async for pairs in iterate_document_pairs(store, saved):
            while batch := await asyncio.to_thread(_collect_batch, pairs, resolve):
                writes.append(asyncio.create_task(retry_store_call(store.import_documents, batch)))
                if len(writes) >= _MAX_PENDING_BATCH_COUNT:
                    await writes.popleft()
        while writes:
            await writes.popleft()
    finally:
        await asyncio.gather(*writes, return_exceptions=True)


def prefer_saved(stored: Document | None, saved: Document | None) -> Document | None:
    """Return `saved`. If it is damaged and the only copy, it gets a new checksum to be readable."""
    if saved is None or not saved.is_damaged:
        return saved
    if stored is not None or saved.checksum == LOST_VALUE_CHECKSUM:
        return stored
    checksum = compute_checksum(saved.key, saved.value, saved.expires_at)
    return msgspec.structs.replace(saved, checksum=checksum)


def _collect_batch(
    pairs: Iterator[tuple[str, Document | None, Document | None]], resolve: Resolver
) -> dict[str, Document | None]:
    batch: dict[str, Document | None] = {}
    byte_count = 0
    for key, stored, saved in pairs:
        if key.startswith(RUNTIME_PREFIXES):
            continue
        if (document := resolve(key, stored, saved)) != stored:
            batch[key] = document
            byte_count += 0 if document is None else len(document.value)
            if byte_count >= _BATCH_BYTES or len(batch) >= _BATCH_SIZE:
                break
    return batch
