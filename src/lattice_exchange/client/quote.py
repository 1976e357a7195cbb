"""Verified quotes and receipts."""

import msgspec

from lattice_exchange.client.errors import PaymentError
from lattice_exchange.client.quote_text import format_quote, render_quote_html
from lattice_exchange.protocol import api_quotes
from lattice_exchange.protocol.api_payments import Receipt
from lattice_exchange.protocol.errors import ErrorCode
from lattice_exchange.protocol.signatures import SignedDocument, decode_document, verify_document


class Quote(api_quotes.Quote, frozen=True, kw_only=True):
    """A quote whose signature was verified. `signed` holds the bytes that the exchange signed."""

    signed: SignedDocument

    def __str__(self) -> str:
        return format_quote(self)

    def _repr_html_(self) -> str:
        """Render the quote in a notebook."""
        return render_quote_html(self)


def verify_quote(signed: SignedDocument, public_key: bytes) -> Quote:
    """Verify and decode an untrusted quote, offline.

    Raises:
        LatticeError: `invalid_signature` if `public_key` did not sign it.
    """
    payload = verify_document(signed, api_quotes.Quote, public_key)
    return Quote(**msgspec.structs.asdict(payload), signed=signed)


def verify_receipt(signed: SignedDocument, public_key: bytes) -> Receipt:
    """Verify and decode an untrusted receipt, offline.

    Raises:
        LatticeError: `invalid_signature` if `public_key` did not sign it.
    """
    return verify_document(signed, Receipt, public_key)


def require_unmodified(quote: Quote) -> None:
    """Refuse a quote whose fields differ from `quote.signed`, which is what a payment pays for."""
    fields = msgspec.structs.asdict(quote)
    signed = fields.pop("signed")
    if api_quotes.Quote(**fields) != decode_document(signed, api_quotes.Quote):
        raise PaymentError(
            ErrorCode.INVALID_SIGNATURE, "the fields of quote differ from its signed payload"
        )
