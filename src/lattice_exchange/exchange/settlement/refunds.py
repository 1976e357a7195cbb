"""The refund for gain that was priced and not delivered."""

from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.pricing.prices import GAIN_TOLERANCE_POINTS


def compute_refunds(quote: Quote, marginal_gain: float) -> dict[str, int]:
    """Return the cents that each seller gives back: its amount times the undelivered share.

    A seller keeps its quoted reserve. Otherwise a buyer could get a model for nothing, by quoting
    it on a validation set so noisy that the delivered gain misses the quoted one by chance.

    Args:
        marginal_gain: The delivered gain beyond the free alternative's.
    """
    shortfall = quote.priced_gain - marginal_gain
    if shortfall <= GAIN_TOLERANCE_POINTS:
        return {}
    share = shortfall / max(quote.priced_gain, shortfall)
    return {
        x.seller_id: min(round(share * x.amount_cents), x.amount_cents - x.reserve_cents)
        for x in quote.lines
    }


def compute_revised_refunds(quote: Quote, revised: Quote, marginal_gain: float) -> dict[str, int]:
    """Return the refunds of the paid `quote` that leave each seller what `revised` would earn it.

    A seller never earns more than its line of `quote`.
    """
    refunds = compute_refunds(revised, marginal_gain)
    earnings = {x.seller_id: x.amount_cents - refunds.get(x.seller_id, 0) for x in revised.lines}
    excesses = {x.seller_id: x.amount_cents - earnings.get(x.seller_id, 0) for x in quote.lines}
    return {seller_id: cents for seller_id, cents in excesses.items() if cents > 0}


def compute_full_refunds(quote: Quote) -> dict[str, int]:
    """Return every line's amount, for a buyer that received nothing from the sellers."""
    return {line.seller_id: line.amount_cents for line in quote.lines}
