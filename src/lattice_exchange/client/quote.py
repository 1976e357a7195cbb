"""Verified quotes and receipts."""

import msgspec

from lattice_exchange.client.errors import PaymentError
from lattice_exchange.client.quote_text import format_quote, render_quote_html
from lattice_exchange.protocol import api_quotes
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.key_ring import KeyRing, verify_unrevoked
from lattice_exchange.protocol.signatures import SignedDocument, decode_document


class Quote(api_quotes.Quote, frozen=True, kw_only=True):
    """A quote whose signature was verified. `signed` holds the bytes that the exchange signed."""

    signed: SignedDocument

    def __str__(self) -> str:
        return format_quote(self)

    def _repr_html_(self) -> str:
        """Render the quote in a notebook."""
        return render_quote_html(self)


def verify_quote(signed: SignedDocument, public_key: bytes, key_ring: KeyRing | None) -> Quote:
    """Verify and decode an untrusted quote, offline.

    Args:
        key_ring: A current `get_key_ring()`. With None, a revoked key's forgery is accepted.

    Raises:
        LatticeError: `invalid_signature` if no key under the root `public_key` signed it, or if
            that key is revoked in `key_ring` and the document is not from before the revocation.
    """
    payload = verify_unrevoked(signed, api_quotes.Quote, public_key, key_ring)
    return Quote(**msgspec.structs.asdict(payload), signed=signed)


def verify_receipt(signed: SignedDocument, public_key: bytes, key_ring: KeyRing | None) -> Receipt:
    """Verify and decode an untrusted receipt, offline.

    Args:
        key_ring: A current `get_key_ring()`. With None, a revoked key's forgery is accepted.

    Raises:
        LatticeError: `invalid_signature` if no key under the root `public_key` signed it, or if
            that key is revoked in `key_ring` and the document is not from before the revocation.
    """
    return verify_unrevoked(signed, Receipt, public_key, key_ring)


def require_unmodified(quote: Quote) -> None:
    """Refuse a quote whose fields differ from `quote.signed`, which is what a payment pays for."""
    fields = msgspec.structs.asdict(quote)
    signed = fields.pop("signed")
    if api_quotes.Quote(**fields) != decode_document(signed, api_quotes.Quote):
        raise PaymentError(
            ErrorCode.INVALID_SIGNATURE, "the fields of quote differ from its signed payload"
        )
