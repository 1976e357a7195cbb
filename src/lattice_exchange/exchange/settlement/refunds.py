"""The refund for gain that was priced and not delivered."""

from lattice_exchange.protocol.api_quotes import Quote

# Quoted gains are rounded to a tenth of a point.
GAIN_TOLERANCE_POINTS = 0.1


def compute_refunds(quote: Quote, marginal_gain: float, prepaid_cents: int = 0) -> dict[str, int]:
    """Return the cents that each seller gives back: its amount times the undelivered share.

    A seller keeps its quoted reserve. Otherwise a buyer could get a model for nothing, by quoting
    it on a validation set so noisy that the delivered gain misses the quoted one by chance.

    Args:
        marginal_gain: The delivered gain beyond the free alternative's.
        prepaid_cents: What the buyer paid for purchases of the same lineage that `quote` does not
            account for. It counts towards the reserve.
    """
    shortfall = quote.priced_gain - marginal_gain
    if shortfall <= GAIN_TOLERANCE_POINTS:
        return {}
    share = shortfall / max(quote.priced_gain, shortfall)
    reserve_cents = sum(line.reserve_cents for line in quote.lines)
    unpaid_share = max(1 - prepaid_cents / max(reserve_cents, 1), 0)
    return {
        line.seller_id: min(
            round(share * line.amount_cents),
            line.amount_cents - round(unpaid_share * line.reserve_cents),
        )
        for line in quote.lines
    }


def compute_full_refunds(quote: Quote) -> dict[str, int]:
    """Return every line's amount, for a buyer that received nothing from the sellers."""
    return {line.seller_id: line.amount_cents for line in quote.lines}
