"""The refund for gain that was priced and not delivered."""

from lattice_exchange.protocol.api_quotes import Quote

# Quoted gains are rounded to a tenth of a point.
_TOLERANCE_POINTS = 0.1


def compute_refunds(quote: Quote, realized_gain: float) -> dict[str, int]:
    """Return the cents that each seller gives back: its amount times the undelivered share.

    A seller keeps its quoted reserve. Otherwise a buyer could get a model for nothing, by quoting
    it on a validation set so noisy that the delivered gain misses the quoted one by chance.
    """
    shortfall = quote.paid_gain - realized_gain
    if shortfall <= _TOLERANCE_POINTS:
        return {}
    share = shortfall / max(quote.priced_gain, shortfall)
    return {
        line.seller_id: min(
            round(share * line.amount_cents), line.amount_cents - line.reserve_cents
        )
        for line in quote.lines
    }
