"""Keeps a node's copy of a log current. Concurrent callers share each read."""

from collections.abc import Callable, Sequence

from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import Document, Store, StoreError
from lattice_exchange.store.batching import CoalescedCall


class LogFollower:
    """Passes each committed document under `prefix` to `apply_documents` once, in key order."""

    def __init__(
        self, store: Store, prefix: str, apply_documents: Callable[[list[Document]], None]
    ) -> None:
        self._store = store
        self._prefix = prefix
        self._apply_documents = apply_documents
        self._last_key = ""
        self._shared_tail_read = CoalescedCall(self._read_tail)
        self._shared_scan = CoalescedCall(self._scan_log)

    async def apply_committed(self) -> Sequence[Document]:
        """Apply what is known to be committed, which needs no primary.

        Returns:
            The undecided documents. Each write before this call is applied or among them.
        """
        known_key = self._last_key
        last_key = await self._store.find_last_key(self._prefix)
        if last_key < known_key:
            raise StoreError(
                ErrorCode.UNAVAILABLE,
                f"the store lacks {known_key!r}, which it confirmed earlier; "
                "after a restore or a forced recovery, restart this node",
            )
        return await self._shared_tail_read() if last_key > self._last_key else ()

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

    async def _read_tail(self) -> Sequence[Document]:
        tail = await self._store.read_log_tail(self._prefix, self._last_key)
        self._apply_new(tail.committed)
        return [document for document in tail.undecided if document.key > self._last_key]

    async def _scan_log(self) -> None:
        documents = self._store.iterate_documents(self._prefix, after=self._last_key)
        self._apply_new([document async for document in documents])

    def _apply_new(self, documents: Sequence[Document]) -> None:
        if new_documents := [document for document in documents if document.key > self._last_key]:
            self._apply_documents(new_documents)
            self._last_key = new_documents[-1].key
