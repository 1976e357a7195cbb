"""What rankings and searches of a large market lose against screening every seller.

Gains are the exchange's own estimates, so this measures the selection and not the estimator. Every
seller is screened once, and the results stay in `--cache`. Smaller markets are disjoint parts.
"""

import argparse
import json
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.load import large_market, workload
from lattice_exchange.protocol.api_quotes import DEFAULT_EXACT_COUNT
from lattice_exchange.simulation.cluster.options import get_core_count
from lattice_exchange.simulation.market_directory import MarketDirectory, format_seller_id
from lattice_exchange.valuation.estimation.session import TaskSession
from lattice_exchange.valuation.market.market import Market, MarketSummary
from lattice_exchange.valuation.market.prior import fit_market_prior
from lattice_exchange.valuation.market.profile import SellerProfile, build_seller_profile
from lattice_exchange.valuation.market.profile_blocks import ProfileBlock
from lattice_exchange.valuation.pricing.candidates import Candidates
from lattice_exchange.valuation.pricing.offers import OfferBuilder
from lattice_exchange.valuation.pricing.screening import SoloGain, get_solo_gain, screen_market
from lattice_exchange.valuation.pricing.search import search_best_mix
from lattice_exchange.valuation.statistics.moments import ClassMoments
from lattice_exchange.valuation.tasks.task import prepare_task
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest
from lattice_exchange.valuation.valuator import Valuator
from testing.caching import load_or_compute

_BATCH_SIZE = 100
_PRIOR_SAMPLE_SIZE = 128
_MAX_SELLER_COUNT = 4
_LEADER_COUNT = 48
# A rule such as "largest first" tries this many sellers, and skips those that exceed the budget.
_MAX_ATTEMPT_COUNT = 6


class SellerFigures(NamedTuple):
    """One seller's exact figures for one task."""

    solo: SoloGain
    proxy_gain: float
    distance: float
    row_count: int


class BuiltProfiles(Mapping[str, SellerProfile]):
    """The profiles of `seller_ids`, built when they are first read."""

    def __init__(self, root: Path, seller_ids: Sequence[str]) -> None:
        self._root, self._seller_ids = root, dict.fromkeys(seller_ids)

    def __getitem__(self, seller_id: str) -> SellerProfile:
        return build_profile(self._root, seller_id)

    def __contains__(self, seller_id: object) -> bool:
        return seller_id in self._seller_ids

    def __iter__(self) -> Iterator[str]:
        return iter(self._seller_ids)

    def __len__(self) -> int:
        return len(self._seller_ids)


@cache
def fit_prior(root: Path) -> ClassMoments:
    """Return the prior of the first sellers."""
    sketches = [large_market.load_seller_evidence(root, x)[0] for x in range(_PRIOR_SAMPLE_SIZE)]
    return fit_market_prior(large_market.load_context(root), sketches)


@lru_cache(maxsize=400)
def build_profile(root: Path, seller_id: str) -> SellerProfile:
    """Return one seller's profile."""
    index = int(seller_id.removeprefix("s"))
    sketch, pilots = large_market.load_seller_evidence(root, index)
    names = {"seller_id": seller_id, "commitment_id": seller_id, "listing_sequence": index}
    context = large_market.load_context(root)
    return build_seller_profile(context, fit_prior(root), sketch=sketch, pilots=pilots, **names)


def load_valuator(arguments: argparse.Namespace, task_index: int) -> Valuator:
    """Return the valuator of one of the buyers' tasks."""
    buyer_id = arguments.buyers[task_index // len(workload.MODELS)]
    model, root = workload.MODELS[task_index % len(workload.MODELS)], arguments.market
    data = workload.read_task_data(MarketDirectory(root), buyer_id, model)
    prepare = partial(prepare_task, large_market.load_context(root), data)
    return Valuator(load_or_compute(arguments.cache / f"task-{task_index}", prepare))


def _get_fused_gain(session: TaskSession, profile: SellerProfile) -> float:
    return session.fusion.score_terms(session.fusion.get_terms(profile))


def screen_batch(
    arguments: argparse.Namespace, start: int
) -> tuple[ProfileBlock, list[dict[str, SellerFigures]]]:
    """Return the index of the sellers from `start`, and their figures for each task."""

    def screen_sellers() -> tuple[ProfileBlock, list[dict[str, SellerFigures]]]:
        seller_ids = map(format_seller_id, range(start, start + _BATCH_SIZE))
        profiles, figures = [build_profile.__wrapped__(arguments.market, x) for x in seller_ids], []
        for task_index in range(arguments.task_count):
            session = load_valuator(arguments, task_index).session
            measures = [partial(f, session) for f in (get_solo_gain, _get_fused_gain)]
            measures.append(session.get_distance)
            figures.append(
                {x.seller_id: (*(f(x) for f in measures), x.row_count) for x in profiles}
            )
        block = ProfileBlock.concatenate_blocks(list(map(ProfileBlock.from_profile, profiles)))
        return block, figures

    block, figures = load_or_compute(arguments.cache / f"sellers-{start}", screen_sellers)
    return block, [{key: SellerFigures(*x) for key, x in item.items()} for item in figures]


def measure_ranking(
    valuator: Valuator, market: Market, figures: Mapping[str, SellerFigures]
) -> dict[str, float]:
    """Compare a default ranking with every seller's screening estimate."""
    seller_ids = sorted(market.profiles)
    screening = screen_market(valuator.session, market, seller_ids)
    approximations = screening.approximate_gains()
    exact = np.array([figures[key].solo for key in seller_ids])
    is_screened = np.array([key in screening.gains for key in seller_ids])
    losses = np.subtract(
        *(np.sort(x[:, 0])[-DEFAULT_EXACT_COUNT:] for x in (exact, exact[is_screened]))
    )
    gain, lower, upper = approximations[~is_screened].T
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


def select_mixes(
    valuator: Valuator, market: Market, figures: Mapping[str, SellerFigures]
) -> dict[str, Valuation]:
    """Return each method's mix. The two rules may spend as much as the search does."""
    builder, seller_ids = OfferBuilder(valuator.session, market, Tariff()), sorted(market.profiles)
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

    def sort_sellers(get_key: Callable[[SellerFigures], float]) -> list[str]:
        return sorted(seller_ids, key=lambda seller_id: get_key(figures[seller_id]))

    candidates = Candidates(sort_sellers(lambda x: -x.proxy_gain)[:_LEADER_COUNT])
    return {
        "search": search,
        "search_of_all": value_mix(search_best_mix(builder, candidates, _MAX_SELLER_COUNT).shares),
        "largest_first": apply_rule(sort_sellers(lambda x: -x.row_count)),
        "nearest_first": apply_rule(sort_sellers(lambda x: x.distance)),
    }


def measure_regrets(mixes: dict[str, Valuation]) -> dict[str, float]:
    """Return the points by which each of `mixes` is behind the best of them."""
    return {
        f"{name}_{field}_regret": max(getattr(x, field) for x in mixes.values())
        - getattr(valuation, field)
        for field in ("offered_gain", "deliverable_gain")
        for name, valuation in mixes.items()
    }


def measure_task(arguments: argparse.Namespace, task_index: int) -> list[dict[str, float]]:
    """Return the figures of each market, for one task."""
    valuator, results = load_valuator(arguments, task_index), []
    for count in arguments.sellers:
        for start in range(0, max(arguments.sellers) - count + 1, count)[: arguments.parts]:
            blocks, figures = [], {}
            for offset in range(0, count, _BATCH_SIZE):
                block, task_figures = screen_batch(arguments, start + offset)
                blocks.append(block)
                figures |= task_figures[task_index]
            profiles = BuiltProfiles(arguments.market, list(figures))
            market = Market(profiles, MarketSummary({}, frozenset()), blocks)
            regrets = measure_regrets(select_mixes(valuator, market, figures))
            results.append(
                {"sellers": count} | measure_ranking(valuator, market, figures) | regrets
            )
    return results


def _fill_cache(function: Callable, arguments: argparse.Namespace, index: int) -> None:
    function(arguments, index)


def parse_arguments() -> argparse.Namespace:
    """Read the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--market", type=Path, required=True)
    add("--cache", type=Path, required=True, help="a directory for these buyers and this estimator")
    add("--buyers", nargs="+", default=[f"b{x:04d}" for x in range(6)], help="each has two tasks")
    add("--sellers", type=int, nargs="+", default=[400, 4_000], help="multiples of 100")
    add("--parts", type=int, default=3, help="the most markets of each size")
    arguments = parser.parse_args()
    arguments.task_count = len(arguments.buyers) * len(workload.MODELS)
    return arguments


def main() -> None:
    """For each size, print the mean of each figure over the tasks and markets."""
    arguments = parse_arguments()
    tasks, starts = range(arguments.task_count), range(0, max(arguments.sellers), _BATCH_SIZE)
    with ProcessPoolExecutor(get_core_count()) as executor:
        for function, indices in ((load_valuator, tasks), (screen_batch, starts)):
            list(executor.map(partial(_fill_cache, function, arguments), indices))
        results = [
            x for items in executor.map(partial(measure_task, arguments), tasks) for x in items
        ]
    for count in arguments.sellers:
        rows = [row for row in results if row["sellers"] == count]
        print(json.dumps({key: round(np.mean([x[key] for x in rows]), 2) for key in rows[0]}))


if __name__ == "__main__":
    main()
