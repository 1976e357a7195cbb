"""The worker jobs that value requests."""

from collections.abc import Mapping, Sequence
from functools import partial

from lattice_exchange.exchange.market.worker_state import (
    MarketFiles,
    load_market,
    load_valuator,
)
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.valuation.pricing.min_prices import apply_min_prices
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest


def value_request(
    files: MarketFiles,
    task_file: FilePath,
    request: ValuationRequest,
    tariff: Tariff,
    credits: Mapping[str, int] | None = None,
    min_prices: Mapping[str, int] | None = None,
) -> Valuation:
    """Value one mix, or search for the best."""
    valuator, market = load_valuator(task_file), load_market(files)
    value_mix = partial(valuator.value_request, market, tariff=tariff, credits=credits)
    return apply_min_prices(value_mix(request), request, min_prices or {}, value_mix)


def rank_sellers(
    files: MarketFiles,
    task_file: FilePath,
    seller_ids: Sequence[str],
    tariff: Tariff,
    credits: Mapping[str, int],
    min_prices: Mapping[str, int],
) -> list[tuple[Valuation, float]]:
    """Return the valuation and the distance of each seller alone, in the order of `seller_ids`."""
    valuator, market = load_valuator(task_file), load_market(files)
    value_mix = partial(valuator.value_request, market, tariff=tariff, credits=credits)
    ranked = zip(
        seller_ids, valuator.rank_sellers(market, seller_ids, tariff, credits), strict=True
    )
    valuations = [
        apply_min_prices(x, ValuationRequest((key,)), min_prices, value_mix) for key, x in ranked
    ]
    distances = valuator.compute_distances(market, seller_ids)
    return list(zip(valuations, map(float, distances), strict=True))
