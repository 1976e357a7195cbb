"""Whether each quote can still be bought. Its signed `status` only says how it was valued."""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.ledger.credit_rules import find_credit_conflict
from lattice_exchange.ledger.types import Listing, Payment, PaymentStatus, derive_payment_id
from lattice_exchange.protocol.api_quotes import QUOTE_FORMAT_VERSION, Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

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
    conflict: LatticeError | None

    @property
    def name(self) -> str:
        """`open` if the quote can be paid, and otherwise the reason why it cannot."""
        if self.payment is not None:
            return _PAYMENT_STATES[self.payment.status]
        if not self.quote.lines:
            return "nothing_to_buy"
        if self.is_expired:
            return "expired"
        if self.replaced_seller_ids:
            return "replaced"
        if self.conflict is None:
            return "open"
        return "blocked" if self.conflict.payment_id else "outdated"


async def read_quote_states(services: ApiServices, quotes: Sequence[Quote]) -> list[QuoteState]:
    """Return the state of each of `quotes`, which the caller must be allowed to see."""
    ledger = services.ledger
    # Read before the payments, so that a quote's own new payment is not shown as a conflict.
    conflicts = await asyncio.gather(*(_find_conflict(services, quote) for quote in quotes))
    listings = (await ledger.get_catalogue()).listings
    payments = await asyncio.gather(
        *(ledger.get_payment(derive_payment_id(quote.quote_id)) for quote in quotes)
    )
    now = services.clock()
    return [
        QuoteState(
            quote, payment, _list_replaced_ids(quote, listings), quote.expires_at < now, conflict
        )
        for quote, payment, conflict in zip(quotes, payments, conflicts, strict=True)
    ]


async def _find_conflict(services: ApiServices, quote: Quote) -> LatticeError | None:
    if not quote.lines:
        return None
    if quote.format_version != QUOTE_FORMAT_VERSION:
        return LatticeError(ErrorCode.QUOTE_OUTDATED, "the quote predates an upgrade")
    credit, activity = await asyncio.gather(
        services.ledger.get_credit(quote.buyer_id), services.ledger.get_activity(quote.buyer_id)
    )
    return find_credit_conflict(quote.credits, credit, activity)


def _list_replaced_ids(quote: Quote, listings: Mapping[str, Listing]) -> list[str]:
    return [
        line.seller_id
        for line in quote.lines
        if (listing := listings.get(line.seller_id)) is None
        or listing.commitment_id != line.commitment_id
    ]
