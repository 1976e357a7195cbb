"""The refund for gain that was priced and not delivered."""

from lattice_exchange.exchange.settlement.purchases import Purchase
from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.pricing.prices import GAIN_TOLERANCE_POINTS


def compute_refunds(quote: Quote, marginal_gain: float) -> dict[str, int]:
    """Return the cents that each seller gives back.

    The refund is the undelivered share of the list price, because credit has paid for the first
    points of the gain, and the price for the last.

    A seller keeps its quoted reserve. Otherwise a buyer could get a model for nothing, by quoting
    it on a validation set so noisy that the delivered gain misses the quoted one by chance.

    Args:
        marginal_gain: The delivered gain beyond the free alternative's.
    """
    shortfall = quote.priced_gain - marginal_gain
    if shortfall <= GAIN_TOLERANCE_POINTS or quote.price_cents == 0:
        return {}
    share = shortfall / max(quote.priced_gain, shortfall)
    share *= quote.list_price_cents / quote.price_cents
    return {
        x.seller_id: min(round(share * x.amount_cents), x.amount_cents - x.reserve_cents)
        for x in quote.lines
    }


def compute_full_refunds(quote: Quote) -> dict[str, int]:
    """Return every line's amount, for a buyer that received nothing from the sellers."""
    return {line.seller_id: line.amount_cents for line in quote.lines}


def compute_final_refunds(purchase: Purchase) -> dict[str, int]:
    """Return the refunds of a `purchase` that was delivered or has failed."""
    if purchase.result is None:
        return compute_full_refunds(purchase.decode_quote())
    return purchase.result.refunds
