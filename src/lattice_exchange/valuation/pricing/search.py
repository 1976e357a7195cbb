"""The best mix within a seller limit. The fusion selects it, and the estimate can only veto it."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from lattice_exchange.valuation.pricing.candidates import Candidates
from lattice_exchange.valuation.pricing.members import (
    remove_mislabelled_sellers,
    select_members,
    select_useful_sellers,
)
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.proposals import (
    MixProposer,
    Proposal,
    SellerSet,
    sort_proposals,
)
from lattice_exchange.valuation.pricing.selection_bias import estimate_selection_bias, score_halves

# After a veto, the selection is repeated among these shares of the sellers with the best teachers.
_POOLED_LEADER_SHARES = (0.5, 0.25)
_MAX_RETRY_COUNT = 6
# The best proposals and the best single sellers, among which the selection's bias is estimated.
_RIVAL_COUNT = 4


@dataclass(frozen=True)
class SearchResult:
    """The outcome of a search.

    Attributes:
        shares: Of the chosen sellers. Empty if no affordable mix gains anything.
        selection_bias: The points of their gain that the choice owes to chance.
        reasons: For the sellers that are omitted for another reason than `not_selected`.
        cheapest_price_cents: Without `shares`, the least budget that buys a mix.
    """

    shares: dict[str, float]
    selection_bias: float
    reasons: dict[str, str]
    cheapest_price_cents: int | None = None


def search_best_mix(
    builder: OfferBuilder, candidates: Candidates, max_seller_count: int
) -> SearchResult:
    """Return the first proposal that is sold. Usually that takes one estimate."""
    leaders = builder.get_profiles(candidates.leader_ids)
    proposer = MixProposer(builder.session, remove_mislabelled_sellers(builder.session, leaders))
    steps = sort_proposals(propose_best_mixes(builder, proposer, max_seller_count))
    singles, reasons = proposer.rank_sellers(), dict[str, str]()

    def iterate_mixes() -> Iterator[SellerSet]:
        yield from (x.seller_ids for x in steps[:1])
        retries = sort_proposals(steps + propose_pooled_leaders(proposer, max_seller_count))
        yield from (x.seller_ids for x in retries[:_MAX_RETRY_COUNT])
        yield from (x.seller_ids for x in singles)
        yield from (frozenset([key]) for key in candidates.leader_ids)
        builder.market.require_profiles(candidates.runner_up_ids)
        yield from (frozenset([key]) for key in candidates.runner_up_ids)

    for seller_ids in iterate_mixes():
        shares = builder.select_sellers(builder.get_profiles(seller_ids))
        if shares and builder.passes_estimate(builder.get_profiles(shares)):
            rivals = sort_proposals(steps[:_RIVAL_COUNT] + singles[:_RIVAL_COUNT])
            return SearchResult(shares, _estimate_bias(builder, rivals), reasons)
        if len(seller_ids) == 1:
            reasons |= dict.fromkeys(seller_ids, "no_gain")
    # Sellers with complementary classes may pass the estimate only if all of them are sold.
    shares = builder.compute_shares(leaders)
    if 0 < len(shares) <= max_seller_count:
        return SearchResult(shares, _estimate_bias(builder, steps), {})
    return SearchResult({}, 0.0, reasons)


def propose_best_mixes(
    builder: OfferBuilder, proposer: MixProposer, max_seller_count: int
) -> list[Proposal]:
    """Select among all sellers or, if that mix would lose some, among those that help alone."""
    steps = proposer.select_forward(proposer.profiles, max_seller_count)
    profiles = builder.get_profiles(steps[-1].seller_ids if steps else [])
    if len(select_members(builder.session, profiles)) == len(profiles):
        return steps
    useful = select_useful_sellers(builder.session, list(proposer.profiles.values()))
    return proposer.select_forward((x.seller_id for x in useful), max_seller_count) or steps


def propose_pooled_leaders(proposer: MixProposer, max_seller_count: int) -> list[Proposal]:
    """Return mixes of the sellers that are the most likely to gain in pooled training."""
    seller_ids = proposer.rank_teachers()
    pools = (seller_ids[: round(share * len(seller_ids))] for share in _POOLED_LEADER_SHARES)
    return [step for pool in pools for step in proposer.select_forward(pool, max_seller_count)]


def _estimate_bias(builder: OfferBuilder, rivals: Sequence[Proposal]) -> float:
    fusion, scores = builder.session.fusion, []
    for _, seller_ids in rivals:
        terms = sum(map(fusion.get_terms, builder.get_profiles(seller_ids)), fusion.free_terms)
        scores.append(score_halves(fusion.task.scorer, fusion.combine_terms(terms)))
    return estimate_selection_bias(scores) if scores else 0.0
