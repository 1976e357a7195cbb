"""Copies a store that is in use, without a snapshot.

A scan sees each key at another instant. But a key that changes during the scan is also in the
change log, so the scan, overlaid with the changes from before its start until after its end, is the
state at that end.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Protocol, TypeVar

from lattice_exchange.recovery.archive.concurrency import map_ahead
from lattice_exchange.recovery.archive.objects import ArchiveBackend
from lattice_exchange.recovery.archive.runs import (
    Row,
    Run,
    RunCompactor,
    RunWriter,
    create_row,
    has_large_value,
    load_document,
    load_documents,
    merge_rows,
    select_rows,
    write_run,
)
from lattice_exchange.store.base import ChangeBatch, ChangeLogGapError, Document, Store, StoreError
from lattice_exchange.store.retries import retry_store_call
from lattice_exchange.store.runtime_rows import omit_runtime_document

MAX_BUFFER_BYTES = 16 * 1024 * 1024

# A scan reads the change log this often, so that the log need not hold the whole scan's changes.
_CHANGE_READ_INTERVAL_SECONDS = 2.0
_MAX_READ_TIMEOUT_COUNT = 3
_MERGE_STEP_SECONDS = 0.5


class _Keyed(Protocol):
    @property
    def key(self) -> str: ...


KeyedT = TypeVar("KeyedT", bound=_Keyed)


class StoreCapture:
    """What must be added to an archived state to reach that of `store` at `position`.

    Attributes:
        runs: Stored changes, oldest first.
        rows: The newest changes by key, which are only in memory.
        is_base: Whether it has every document, and so replaces the archived state.
    """

    def __init__(
        self,
        store: Store,
        backend: ArchiveBackend,
        position: str,
        convert_document: Callable[[Document], Document | None] = omit_runtime_document,
        *,
        is_base: bool = False,
    ) -> None:
        self.is_base = is_base
        self.position = position
        self.runs: list[Run] = []
        self.rows: dict[str, Row] = {}
        self._store = store
        self._backend = backend
        self._convert_document = convert_document
        self._compactor = RunCompactor(backend, self.runs, keeps_deletions=True)

    async def read_changes(self) -> None:
        """Add every change that was acknowledged before this call.

        Raises:
            ChangeLogGapError: The log lacks `position`, or the store answers and cannot read on
                from there within its timeout, because it must skip too many runtime changes.
        """
        for _ in range(_MAX_READ_TIMEOUT_COUNT):
            try:
                return await self._read_batches(self._store.read_changes)
            except StoreError as error:
                if type(error) is not StoreError:  # Each subclass is an answer.
                    raise
            await self._store.get_change_position()  # It raises during an outage.
        raise ChangeLogGapError

    async def scan_store(self, archived_rows: Iterator[Row]) -> None:
        """Compare all documents with `archived_rows`. `position` must precede this call."""
        writer, read_time = RunWriter(self._backend), time.monotonic()
        async for pairs in iterate_document_pairs(self._store, archived_rows):
            await asyncio.to_thread(self._add_differences, writer, pairs)
            if time.monotonic() - read_time > _CHANGE_READ_INTERVAL_SECONDS:
                await self._read_batches(self._retry_read_changes)
                read_time = time.monotonic()
        await self._read_batches(self._retry_read_changes)
        self.runs = await asyncio.to_thread(writer.finish_run) + self.runs

    def iterate_documents(self, prefix: str) -> Iterator[Document]:
        """Yield the changed documents under `prefix` in key order. It blocks."""
        rows = merge_rows(self._backend, self.runs, self.rows.values(), prefix)
        return load_documents(self._backend, select_rows(rows, prefix))

    def iterate_deleted_keys(self, prefix: str) -> Iterator[str]:
        """Yield the keys under `prefix` that were deleted. It blocks."""
        for row in merge_rows(self._backend, self.runs, self.rows.values(), prefix):
            if not row.key.startswith(prefix):
                return
            if row.value is None:
                yield row.key

    async def _retry_read_changes(self, position: str) -> ChangeBatch:
        return await retry_store_call(self._store.read_changes, position)

    async def _read_batches(self, read_batch: Callable[[str], Awaitable[ChangeBatch]]) -> None:
        is_complete = False
        while not is_complete:
            batch = await read_batch(self.position)
            if batch.documents:
                await asyncio.to_thread(self._add_changes, batch.documents)
            self.position, is_complete = batch.position, batch.is_complete

    def _add_changes(self, documents: dict[str, Document | None]) -> None:
        rows = map_ahead(self._create_row, documents.items(), _has_large_value)
        self.rows.update((row.key, row) for row in rows)
        if sum(row.byte_count for row in self.rows.values()) >= MAX_BUFFER_BYTES:
            self.runs += write_run(self._backend, self.rows.values())
            self.rows = {}
            self._compactor.merge_runs(_MERGE_STEP_SECONDS)

    def _add_differences(
        self, writer: RunWriter, pairs: Iterator[tuple[str, Document | None, Row | None]]
    ) -> None:
        results = map_ahead(lambda x: (self._create_row(x[:2]), *x[1:]), pairs, _has_large_value)
        for row, document, archived in results:
            # With an equal checksum, the archive has the intact copy of the damaged document.
            if (
                archived is not None
                and archived != row
                and archived.checksum == row.checksum
                and document is not None
                and document.is_damaged
                and not load_document(self._backend, archived).is_damaged
            ):
                row = archived
            is_required = row.value is not None if self.is_base else row != archived
            if is_required:
                writer.add_row(row)

    def _create_row(self, item: tuple[str, Document | None]) -> Row:
        key, document = item
        return create_row(self._backend, key, document and self._convert_document(document))


def _has_large_value(item: tuple[str, Document | None, *tuple[object, ...]]) -> bool:
    return item[1] is not None and has_large_value(item[1])


async def iterate_document_pairs(
    store: Store, items: Iterator[KeyedT]
) -> AsyncIterator[Iterator[tuple[str, Document | None, KeyedT | None]]]:
    """Join the documents of `store` with `items`, which are in key order, on their keys.

    Yields:
        Blocking iterators of a key, its document and its item. Exhaust each before the next.
    """
    item = await asyncio.to_thread(next, items, None)

    def join_page(
        documents: list[Document],
    ) -> Iterator[tuple[str, Document | None, KeyedT | None]]:
        nonlocal item
        for document in documents:
            while item is not None and item.key < document.key:
                yield item.key, None, item
                item = next(items, None)
            if item is not None and item.key == document.key:
                yield document.key, document, item
                item = next(items, None)
            else:
                yield document.key, document, None
        while item is not None and not documents:
            yield item.key, None, item
            item = next(items, None)

    documents = await retry_store_call(store.export_documents, None)
    while documents:
        next_read = asyncio.create_task(retry_store_call(store.export_documents, documents[-1].key))
        try:
            yield join_page(documents)
            documents = await next_read
        finally:
            next_read.cancel()
    yield join_page([])
