"""Linearizable reads of all current commitments that transfer only the changes."""

from lattice_exchange.ledger import keys
from lattice_exchange.ledger.reader import LedgerReader
from lattice_exchange.ledger.state import describe_lost_entry
from lattice_exchange.ledger.types import Catalogue, Listing
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.store.base import Store, StoreError
from lattice_exchange.store.batching import CoalescedCall

_PAGE_SIZE = 2000


class CatalogueReader:
    """A local copy of the catalogue, which every read first brings up to date.

    A change atomically deletes the seller's catalogue row and inserts one with a higher key than
    all others. A scan that reaches the end has therefore seen every seller's latest row as of that
    instant, even if rows moved while it ran. It takes no lock, and is skipped while the head row
    shows no change.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._reader = LedgerReader(store)
        self._catalogue = Catalogue(version=0, listings={})
        self._shared_refresh = CoalescedCall(self._refresh_catalogue)

    async def get_catalogue(self) -> Catalogue:
        """Return the commitments that were listed at some instant during this call."""
        return await self._shared_refresh()

    async def close(self) -> None:
        """Cancel the pending reads."""
        await self._shared_refresh.close()

    async def _refresh_catalogue(self) -> Catalogue:
        version = (await self._reader.get_head()).catalogue_version
        if version < self._catalogue.version:
            raise StoreError(ErrorCode.UNAVAILABLE, describe_lost_entry(self._catalogue.version))
        if version > self._catalogue.version and (changes := await self._read_changes()):
            latest = {**self._catalogue.listings, **{item.seller_id: item for item in changes}}
            listings = {seller_id: item for seller_id, item in latest.items() if item.is_listed}
            self._catalogue = Catalogue(changes[-1].change_sequence, listings)
        return self._catalogue

    async def _read_changes(self) -> list[Listing]:
        after = keys.build_sequence_key(keys.CATALOGUE_PREFIX, self._catalogue.version)
        documents = self._store.iterate_documents(
            keys.CATALOGUE_PREFIX, after=after, page_size=_PAGE_SIZE
        )
        return [document.decode(Listing) async for document in documents]
