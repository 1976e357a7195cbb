"""Keeps a node's copy of a log current. Concurrent callers share each read."""

import math
import time
from collections.abc import Awaitable, Callable, Sequence

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import Document, Store, StoreError
from lattice_exchange.store.batching import CoalescedCall

# A restore or a forced recovery interrupts the reads of a log for longer than this.
_MAX_READ_GAP_SECONDS = 2.0


class LogFollower:
    """Passes each committed document under `prefix` to `apply_documents` once, in key order.

    It raises `StoreError` for as long as the store's history lacks the last of those documents.
    """

    def __init__(
        self,
        store: Store,
        prefix: str,
        apply_documents: Callable[[list[Document]], None],
        is_in_history: Callable[[Document], Awaitable[bool]] | None = None,
    ) -> None:
        """A log that deletes documents needs `is_in_history` to tell a deletion from a loss."""
        self._store = store
        self._prefix = prefix
        self._apply_documents = apply_documents
        self._is_in_history = is_in_history or self._is_stored
        self._last_document = Document("", b"", "")
        self._read_time = -math.inf
        self._shared_check = CoalescedCall(self._require_last_document)
        self._shared_tail_read = CoalescedCall(self._read_tail)
        self._shared_scan = CoalescedCall(self._scan_log)

    async def apply_committed(self) -> Sequence[Document]:
        """Apply what is known to be committed, which needs no primary.

        Returns:
            The undecided documents. Each write before this call is applied or among them.
        """
        known_key, start_time = self._last_key, time.monotonic()
        last_key = await self._store.find_last_key(self._prefix)
        if last_key < known_key:
            self._read_time = -math.inf
            raise _build_lost_document_error(known_key)
        await self._check_history_after_gap()
        self._read_time = max(self._read_time, start_time)
        return await self._shared_tail_read() if last_key > self._last_key else ()

    def has_recent_read(self, max_age_seconds: float) -> bool:
        """Return whether a successful `apply_committed` has started within `max_age_seconds`."""
        return time.monotonic() - self._read_time < max_age_seconds

    async def resolve_undecided(self) -> None:
        """Apply every write before this call, as the primary reports them."""
        await self._shared_scan()

    async def apply_all(self) -> None:
        """Apply every write before this call. Only an undecided one needs the primary."""
        if await self.apply_committed():
            await self.resolve_undecided()

    async def close(self) -> None:
        """Cancel the pending reads."""
        await self._shared_tail_read.close()
        await self._shared_scan.close()
        await self._shared_check.close()

    @property
    def _last_key(self) -> str:
        return self._last_document.key

    async def _check_history_after_gap(self) -> None:
        # A log that has lost its end can have grown to the same key again, with other documents.
        if self._last_key and time.monotonic() - self._read_time > _MAX_READ_GAP_SECONDS:
            await self._shared_check()

    async def _require_last_document(self) -> None:
        if not await self._is_in_history(document := self._last_document):
            raise _build_lost_document_error(document.key)

    async def _is_stored(self, document: Document) -> bool:
        """A write that repeats a lost one has an equal value, but another revision."""
        return document in await self._store.get_replica_copies([document.key])

    async def _read_tail(self) -> Sequence[Document]:
        start_time = time.monotonic()
        tail = await self._store.read_log_tail(self._prefix, self._last_key)
        await self._apply_new(tail.committed, start_time)
        return [document for document in tail.undecided if document.key > self._last_key]

    async def _scan_log(self) -> None:
        start_time = time.monotonic()
        documents = self._store.iterate_documents(self._prefix, after=self._last_key)
        await self._apply_new([document async for document in documents], start_time)

    async def _apply_new(self, documents: Sequence[Document], start_time: float) -> None:
        # The read of `documents` can itself have outlasted a recovery.
        await self._check_history_after_gap()
        if new_documents := [document for document in documents if document.key > self._last_key]:
            self._apply_documents(new_documents)
            self._last_document = new_documents[-1]
            self._read_time = min(self._read_time, start_time)


def _build_lost_document_error(key: str) -> StoreError:
    return StoreError(
        ErrorCode.UNAVAILABLE,
        f"the store lacks {key!r}, which it confirmed earlier; "
        "after a restore or a forced recovery, restart this node",
    )
