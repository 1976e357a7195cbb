"""Whether each quote can still be bought. Its signed `status` only says how it was valued."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from lattice_exchange.ledger.service import Ledger
from lattice_exchange.ledger.types import Listing, Payment, PaymentStatus, derive_payment_id
from lattice_exchange.protocol.api_quotes import Quote

_PAYMENT_STATES = {
    PaymentStatus.HELD: "in_escrow",
    PaymentStatus.SETTLED: "paid",
    PaymentStatus.VOIDED: "voided",
}


@dataclass(frozen=True)
class QuoteState:
    """A quote, its payment, and the sellers that no longer list the quoted commitment."""

    quote: Quote
    payment: Payment | None
    replaced_seller_ids: list[str]
    is_expired: bool

    @property
    def name(self) -> str:
        """`open` if the quote can be paid, and otherwise the reason why it cannot."""
        if self.payment is not None:
            return _PAYMENT_STATES[self.payment.status]
        if not self.quote.lines:
            return "nothing_to_buy"
        if self.is_expired:
            return "expired"
        return "replaced" if self.replaced_seller_ids else "open"


async def read_quote_states(ledger: Ledger, quotes: Sequence[Quote]) -> list[QuoteState]:
    """Return the state of each of `quotes`, which the caller must be allowed to see."""
    listings = (await ledger.get_catalogue()).listings
    payments = await asyncio.gather(
        *(ledger.get_payment(derive_payment_id(quote.quote_id)) for quote in quotes)
    )
    now = time.time()
    return [
        QuoteState(quote, payment, _list_replaced_ids(quote, listings), quote.expires_at < now)
        for quote, payment in zip(quotes, payments, strict=True)
    ]


def _list_replaced_ids(quote: Quote, listings: Mapping[str, Listing]) -> list[str]:
    return [
        line.seller_id
        for line in quote.list_included_sellers()
        if (listing := listings.get(line.seller_id)) is None
        or listing.commitment_id != line.commitment_id
    ]
