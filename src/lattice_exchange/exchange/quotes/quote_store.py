"""Durable storage of signed quotes. An unsold quote is purged some time after it expires."""

import secrets

import msgspec

from lattice_exchange.exchange.paging import scan_page
from lattice_exchange.protocol.api import Page
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import SignedDocument, decode_document
from lattice_exchange.store.base import Put, Store


class QuoteStore:
    """Every key contains the buyer's ID, so one buyer cannot name another's quote."""

    def __init__(self, store: Store, retention_seconds: float) -> None:
        self._store = store
        self._retention_seconds = retention_seconds

    async def save_quote(self, quote: Quote, signed: SignedDocument) -> None:
        """Return once a majority has the quote on disk, which needs no primary."""
        key = _build_prefix(quote.buyer_id) + quote.quote_id
        purge_at = quote.expires_at + self._retention_seconds
        try:
            await self._store.insert_immutable(Put(key, msgspec.msgpack.encode(signed), purge_at))
        except LatticeError as error:
            # A quote that was stored but not returned has no effect, so a retry is always safe.
            raise LatticeError(ErrorCode.UNAVAILABLE, error.message) from error

    async def retain_quote(self, signed: SignedDocument) -> None:
        """Keep a verified quote permanently, because it was sold."""
        quote = decode_document(signed, Quote)
        await self._store.put_object(_build_prefix(quote.buyer_id) + quote.quote_id, signed)

    async def get_quote(self, buyer_id: str, quote_id: str) -> SignedDocument:
        """Return the buyer's quote, or raise `not_found`."""
        document = await self._store.get_immutable(_build_prefix(buyer_id) + quote_id)
        if document is None:
            raise LatticeError(ErrorCode.NOT_FOUND, f"buyer {buyer_id} has no quote {quote_id!r}")
        return document.decode(SignedDocument)

    async def list_quotes(
        self, buyer_id: str, cursor: str | None, limit: int
    ) -> Page[SignedDocument]:
        """Return a page of the buyer's quotes, newest first."""
        await self._store.flush_insertions(_build_prefix(buyer_id))
        return await scan_page(self._store, _build_prefix(buyer_id), SignedDocument, cursor, limit)


def generate_quote_id(issued_at: float) -> str:
    """Return a unique ID that sorts by `issued_at`."""
    return f"quote_{int(issued_at * 1e6):014x}{secrets.token_hex(9)}"


def _build_prefix(buyer_id: str) -> str:
    return f"quote/{buyer_id}/"
