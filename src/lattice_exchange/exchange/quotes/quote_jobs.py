"""The worker jobs that value requests."""

from collections.abc import Mapping, Sequence

from lattice_exchange.exchange.market.worker_state import (
    MarketFiles,
    load_market,
    load_valuator,
)
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest


def value_request(
    files: MarketFiles,
    task_file: FilePath,
    request: ValuationRequest,
    tariff: Tariff,
    credits: Mapping[str, int] | None = None,
) -> Valuation:
    """Value one mix, or search for the best."""
    return load_valuator(task_file).value_request(load_market(files), request, tariff, credits)


def rank_sellers(
    files: MarketFiles,
    task_file: FilePath,
    seller_ids: Sequence[str],
    tariff: Tariff,
    credits: Mapping[str, int],
) -> list[tuple[Valuation, float]]:
    """Return the valuation and the distance of each seller alone, in the order of `seller_ids`."""
    valuator, market = load_valuator(task_file), load_market(files)
    valuations = valuator.rank_sellers(market, seller_ids, tariff, credits)
    distances = valuator.compute_distances(market, seller_ids)
    return list(zip(valuations, map(float, distances), strict=True))
