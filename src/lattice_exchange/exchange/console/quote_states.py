"""Whether each quote can still be bought. Its signed `status` only says how it was valued."""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from lattice_exchange.exchange.http.services import ApiServices
from lattice_exchange.ledger.credit_rules import find_credit_conflict
from lattice_exchange.ledger.types import Listing, Payment, PaymentStatus, derive_payment_id
from lattice_exchange.protocol.api_quotes import QUOTE_FORMAT_VERSION, Quote
from lattice_exchange.protocol.errors import ErrorCode, LatticeError, suppress_error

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
    has_task: bool

    @property
    def name(self) -> str:
        """`open` if the quote can be paid, and otherwise the reason why it cannot."""
        if self.payment is not None:
            return _PAYMENT_STATES[self.payment.status]
        if not self.quote.lines:
            return "nothing_to_buy"
        if self.is_expired:
            return "expired"
        if not self.has_task:
            return "task_deleted"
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
    task_ids = await _find_stored_task_ids(services, quotes)
    now = services.clock()
    return [
        QuoteState(
            quote,
            payment,
            _list_replaced_ids(quote, listings),
            quote.expires_at < now,
            conflict,
            has_task=quote.task_id in task_ids,
        )
        for quote, payment, conflict in zip(quotes, payments, conflicts, strict=True)
    ]


async def _find_stored_task_ids(services: ApiServices, quotes: Sequence[Quote]) -> set[str]:
    async def find_task_id(buyer_id: str, task_id: str) -> str | None:
        with suppress_error(ErrorCode.NOT_FOUND):
            return (await services.tasks.get_task(buyer_id, task_id)).task_id
        return None

    keys = {(quote.buyer_id, quote.task_id) for quote in quotes}
    return set(filter(None, await asyncio.gather(*(find_task_id(*key) for key in keys))))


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
