"""Whether each quote can still be bought. Its signed `status` only says how it was valued."""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.ledger.lineage_rules import find_repeated_payment_id, list_refunded_ids
from lattice_exchange.ledger.types import Listing, Payment, PaymentStatus, derive_payment_id
from lattice_exchange.protocol.api_quotes import Quote

_PAYMENT_STATES = {
    PaymentStatus.HELD: "in_escrow",
    PaymentStatus.SETTLED: "paid",
    PaymentStatus.VOIDED: "voided",
}


@dataclass(frozen=True)
class PurchaseConflict:
    """The state of a quote that another payment of its lineage prevents from being paid."""

    state_name: str
    payment_id: str | None = None


@dataclass(frozen=True)
class QuoteState:
    """A quote, its payment, and the sellers that no longer list the quoted commitment."""

    quote: Quote
    payment: Payment | None
    replaced_seller_ids: list[str]
    is_expired: bool
    conflict: PurchaseConflict | None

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
        return self.conflict.state_name if self.conflict else "open"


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


async def _find_conflict(services: ApiServices, quote: Quote) -> PurchaseConflict | None:
    if not quote.lines or quote.expires_at < services.clock():
        return None
    scope = await services.payments.lineage_migration.resolve_scope(quote)
    entries = [
        entry
        for lineage_id in (*scope.joined_lineage_ids, scope.lineage_id)
        for entry in (await services.ledger.get_lineage(quote.buyer_id, lineage_id)).entries
    ]
    settled_entries = [entry for entry in entries if entry.is_settled]
    seller_ids = [line.seller_id for line in quote.lines]
    if payment_id := find_repeated_payment_id(settled_entries, scope, seller_ids):
        return PurchaseConflict("already_purchased", payment_id)
    if list_refunded_ids(entries, scope):
        return PurchaseConflict("purchase_refunded")
    if payment_id := find_repeated_payment_id(entries, scope, seller_ids):
        return PurchaseConflict("blocked", payment_id)
    return None


def _list_replaced_ids(quote: Quote, listings: Mapping[str, Listing]) -> list[str]:
    return [
        line.seller_id
        for line in quote.list_included_sellers()
        if (listing := listings.get(line.seller_id)) is None
        or listing.commitment_id != line.commitment_id
    ]
