"""Linearizable reads of all current commitments that transfer only the changes."""

import asyncio

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.state import hash_journal_entry
from lattice_exchange.ledger.types import Catalogue, CatalogueRow, JournalEntry, Listing
from lattice_exchange.store.base import Document, Store, StoreError
from lattice_exchange.store.logs import LogFollower

_RESOLUTION_TIMEOUT_SECONDS = 0.4


class CatalogueReader:
    """A local copy of the catalogue, which every read first brings up to date.

    A change atomically deletes the seller's catalogue row and inserts one with a higher key than
    all others. A scan that reaches the end has therefore seen every seller's latest row as of that
    instant, even if rows moved while it ran. It takes no lock.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._reader = LedgerReader(store)
        self._catalogue = Catalogue(version=0, listings={})
        self._log = LogFollower(
            store, keys.CATALOGUE_PREFIX, self._apply_changes, self._is_journaled
        )

    @property
    def cached_catalogue(self) -> Catalogue:
        """The result of the latest read, which may be outdated."""
        return self._catalogue

    async def get_catalogue(self) -> Catalogue:
        """Return the commitments that were listed at some instant during this call."""
        await self._reader.require_usable_ledger()
        await self._log.apply_all()
        return self._catalogue

    async def get_partial_catalogue(self) -> tuple[Catalogue, frozenset[str]]:
        """Return `get_catalogue`, and the sellers for which it may be outdated.

        Those have a change in flight that no primary has decided in time.
        """
        await self._reader.require_usable_ledger()
        if undecided := await self._log.apply_committed():
            try:
                async with asyncio.timeout(_RESOLUTION_TIMEOUT_SECONDS):
                    await self._log.resolve_undecided()
            except (TimeoutError, StoreError):
                seller_ids = frozenset(item.decode(Listing).seller_id for item in undecided)
                return self._catalogue, seller_ids
        return self._catalogue, frozenset()

    async def close(self) -> None:
        """Cancel the pending reads."""
        await self._log.close()

    async def _is_journaled(self, document: Document) -> bool:
        """A later change deletes a row, but never the journal entry that wrote it."""
        row = document.decode(CatalogueRow)
        entry_key = keys.build_sequence_key(keys.JOURNAL_PREFIX, row.change_sequence)
        copies = await self._store.get_replica_copies([entry_key])
        if row.journal_hash is not None:
            return any(hash_journal_entry(copy.value) == row.journal_hash for copy in copies)
        return any(
            (entry.reference, entry.details.get("commitment_id"), entry.details.get("reason"))
            == (row.seller_id, row.commitment_id, row.delisting_reason)
            for entry in (copy.decode(JournalEntry) for copy in copies)
        )

    def _apply_changes(self, documents: list[Document]) -> None:
        changes = [document.decode(Listing) for document in documents]
        latest = {**self._catalogue.listings, **{item.seller_id: item for item in changes}}
        listings = {seller_id: item for seller_id, item in latest.items() if item.is_listed}
        self._catalogue = Catalogue(changes[-1].change_sequence, listings)
