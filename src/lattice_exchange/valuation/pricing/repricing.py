"""The price of an outdated quote: one that was issued before an earlier purchase's delivery."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from lattice_exchange.protocol.api_quotes import Quote
from lattice_exchange.valuation.market.profile import SellerProfile
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.prices import (
    GAIN_TOLERANCE_POINTS,
    LineAmount,
    compute_line_amounts,
    round_figure,
)
from lattice_exchange.valuation.pricing.reserve import compute_reserve_gain


class RevisedPrice(NamedTuple):
    """The terms of an outdated quote at its delivery.

    Attributes:
        amounts: By seller ID. A line without one is not sold.
        has_quoted_model: Whether the model of `quoted_profiles` is paid for, and may be delivered.
    """

    priced_gain: float
    amounts: Mapping[str, LineAmount]
    has_quoted_model: bool


def reprice_quote(
    builder: OfferBuilder, quote: Quote, quoted_profiles: Sequence[SellerProfile]
) -> RevisedPrice:
    """Price the lines of `quote` as a new quote for them would, at no higher price or reserve.

    A new quote may omit a line without which the buyer would miss the quoted model's gain. Such
    lines are sold too, for that missing gain.

    Args:
        builder: Its market has the evidence of the lines, and its entitlement is that at delivery.
        quoted_profiles: The evidence of the quoted model, all of it in a line or purchased.
    """
    tariff, entitlement, profiles = builder.tariff, builder.entitlement, builder.market.profiles
    new_lines = [line for line in quote.lines if builder.has_new_evidence(line.seller_id)]
    reasons = builder.find_ineligible_sellers([line.seller_id for line in new_lines])
    shares = builder.compute_shares(
        [profiles[line.seller_id] for line in new_lines if line.seller_id not in reasons]
    )
    max_reserve_gain = sum(line.reserve_cents for line in quote.lines) / tariff.cents_per_point
    gain, priced_gain, reserve_gain = entitlement.unpriced_gain, 0.0, 0.0
    amounts: dict[str, LineAmount] = {}

    def add_amounts(points: float, reserve_points: float, weights: Mapping[str, float]) -> None:
        values = compute_line_amounts(points, reserve_points, list(weights.values()), tariff)
        amounts.update(zip(weights, values, strict=True))

    if offer := builder.build_offer(shares):
        gain = max(gain, offer.deliverable.gain)
        # A signed reserve above the signed gain has paid for that many points.
        priced_gain = min(offer.priced_gain, max(quote.priced_gain, max_reserve_gain))
        reserve_cents = sum(line.reserve_cents for line in offer.lines)
        reserve_gain = min(reserve_cents / tariff.cents_per_point, max_reserve_gain)
        add_amounts(priced_gain, reserve_gain, shares)
    unsold_cents = {x.seller_id: x.amount_cents for x in new_lines if x.seller_id not in amounts}
    quoted = builder.session.fusion.fuse_sellers(quoted_profiles)
    missing_gain = round_figure(round_figure(quoted.gain) - round_figure(gain))
    if not unsold_cents or missing_gain <= GAIN_TOLERANCE_POINTS:
        return RevisedPrice(priced_gain, amounts, has_quoted_model=not unsold_cents)
    new_profiles = [profiles[line.seller_id] for line in new_lines]
    quoted_reserve_gain = compute_reserve_gain(
        builder.session, new_profiles, quoted, entitlement, tariff.reserve_share
    )
    paid_gain = max(priced_gain, reserve_gain)
    unpaid_reserve_gain = round_figure(min(quoted_reserve_gain, max_reserve_gain) - paid_gain)
    add_amounts(priced_gain + missing_gain - paid_gain, unpaid_reserve_gain, unsold_cents)
    return RevisedPrice(round_figure(priced_gain + missing_gain), amounts, has_quoted_model=True)
