"""The highest delivered score within a budget, which applies to the price after credit."""

from lattice_exchange.valuation.estimation.breakdown import Breakdown
from lattice_exchange.valuation.pricing.candidate_mixes import CandidateMixes, estimate_mix_bias
from lattice_exchange.valuation.pricing.candidates import Candidates
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.search import SearchResult


def search_within_budget(
    builder: OfferBuilder,
    breakdown: Breakdown,
    candidates: Candidates,
    max_seller_count: int,
    budget_cents: int,
) -> SearchResult:
    """Select among the price curve's mixes or, if none is affordable, among further sellers."""
    curve = CandidateMixes(builder, breakdown, candidates, max_seller_count)
    mixes = curve.list_mixes(curve.seller_ids, max_seller_count)
    seller_ids = sorted(curve.seller_ids.union(candidates.further_ids))
    if (best := curve.select_best(mixes, budget_cents)) is None:
        builder.market.require_profiles(seller_ids)
        singles = (frozenset([seller_id]) for seller_id in seller_ids)
        mixes = curve.fuse_mixes([*(frozenset(mix.shares) for mix in mixes), *singles])
        best = curve.select_best(mixes, budget_cents)
    if best is not None:
        return SearchResult(best.mix.shares, estimate_mix_bias(best.mix, mixes), {})
    reasons = dict.fromkeys(seller_ids, "no_gain")
    if (cheapest := next(curve.iterate_cheapest(mixes), None)) is None:
        return SearchResult({}, 0.0, reasons)
    reasons |= {key: "over_budget" for x in mixes if not curve.is_vetoed(x) for key in x.shares}
    return SearchResult({}, 0.0, reasons, cheapest.price_cents)
