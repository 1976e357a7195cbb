"""What rankings and searches of a large market lose against screening every seller.

Gains are the exchange's own estimates, so this measures the selection and not the estimator.
"""

import argparse
import json
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.load import replay, workload
from lattice_exchange.protocol.api_quotes import DEFAULT_EXACT_COUNT
from lattice_exchange.simulation.evidence import build_simulated_market
from lattice_exchange.simulation.market_directory import MarketDirectory
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.pricing.candidates import PAGE_SIZE, Candidates
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.screening import get_solo_gain, screen_market
from lattice_exchange.valuation.pricing.search import search_mixes
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator

_MAX_SELLER_COUNT = 4
# A rule such as "largest first" tries this many sellers, and skips those that exceed the budget.
_MAX_ATTEMPT_COUNT = 6


def measure_ranking(valuator: Valuator, market: Market) -> dict[str, float]:
    """Compare a default ranking with every seller's screening estimate."""
    session, seller_ids = valuator.session, sorted(market.profiles)
    screening = screen_market(session, market, seller_ids)
    approximations = screening.approximate_gains()
    exact = np.array([get_solo_gain(session, market.profiles[key]) for key in seller_ids])
    is_screened = np.array([key in screening.gains for key in seller_ids])
    losses = np.subtract(
        *(np.sort(x[:, 0])[-DEFAULT_EXACT_COUNT:] for x in (exact, exact[is_screened]))
    )
    gain, lower, upper = np.array([approximations[key] for key in seller_ids])[~is_screened].T
    exact_gain, exact_lower, exact_upper = exact[~is_screened].T
    return {
        "screened_count": len(screening.gains),
        "best_seller_loss": losses[-1],
        "leader_loss": losses.mean(),
        "approximation_error": np.abs(gain - exact_gain).mean(),
        "exact_gain_coverage": np.mean((lower <= exact_gain) & (exact_gain <= upper)),
        "exact_interval_coverage": np.mean((lower <= exact_lower) & (exact_upper <= upper)),
        "width_ratio": np.mean(upper - lower) / np.mean(exact_upper - exact_lower),
    }


def select_mixes(valuator: Valuator, market: Market) -> dict[str, Valuation]:
    """Return each method's mix. The two rules may spend as much as the search does."""
    session, profiles = valuator.session, market.profiles
    builder = OfferBuilder(session, market, Tariff())
    seller_ids = sorted(profiles.keys() - builder.find_ineligible_sellers(profiles).keys())
    request = ValuationRequest(tuple(seller_ids), _MAX_SELLER_COUNT, is_whole_market=True)
    search = valuator.value_request(market, request, Tariff())

    def value_mix(named_ids: Sequence[str]) -> Valuation:
        named = ValuationRequest(tuple(sorted(named_ids)), None if named_ids else 1)
        return valuator.value_request(market, named, Tariff())

    def apply_rule(ordered_ids: Sequence[str]) -> Valuation:
        selected_ids = []
        for seller_id in ordered_ids[:_MAX_ATTEMPT_COUNT]:
            if len(selected_ids) < _MAX_SELLER_COUNT and (
                builder.get_list_price([*selected_ids, seller_id]) <= search.price_cents
            ):
                selected_ids.append(seller_id)
        return value_mix(selected_ids)

    nearest_ids = sorted(seller_ids, key=lambda key: session.get_distance(profiles[key]))
    best_ids = sorted(seller_ids, key=lambda key: -get_solo_gain(session, profiles[key]).gain)
    candidates = {
        "search_of_nearest": Candidates(nearest_ids[:PAGE_SIZE], PAGE_SIZE),
        "search_of_all": Candidates(seller_ids, len(seller_ids), best_ids),
    }
    return {
        "search": search,
        **{
            key: value_mix(search_mixes(builder, x, request).shares)
            for key, x in candidates.items()
        },
        "largest_first": apply_rule(sorted(seller_ids, key=lambda key: -profiles[key].row_count)),
        "nearest_first": apply_rule(nearest_ids),
    }


def measure_regrets(mixes: dict[str, Valuation]) -> dict[str, float]:
    """Return the points by which each of `mixes` is behind the best of them."""
    return {
        f"{name}_{field}_regret": max(getattr(x, field) for x in mixes.values())
        - getattr(valuation, field)
        for field in ("offered_gain", "deliverable_gain")
        for name, valuation in mixes.items()
    }


def main() -> None:
    """Print the mean of each figure over the buyers' tasks."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--market", type=Path, required=True)
    parser.add_argument("--buyers", nargs="+", help="each has two tasks; default: six")
    arguments = parser.parse_args()
    directory, results = MarketDirectory(arguments.market), []
    context = replay.load_context(directory)
    market = build_simulated_market(context, replay.load_evidence(directory, context))
    buyer_ids = arguments.buyers or directory.list_buyer_ids()[:6]
    for slot in workload.create_slots(directory, buyer_ids, np.random.default_rng(0)):
        valuator = Valuator(prepare_task(context, replay.build_task_data(slot)))
        mixes = select_mixes(valuator, market)
        results.append(measure_ranking(valuator, market) | measure_regrets(mixes))
    print(json.dumps({key: round(np.mean([x[key] for x in results]), 2) for key in results[0]}))


if __name__ == "__main__":
    main()
