"""The worker jobs of quotes with requirements, and of price curves."""

from collections.abc import Mapping

from lattice_exchange.exchange.market.mapped_market import report_missing_profiles
from lattice_exchange.exchange.market.worker_state import MarketFiles, load_market, load_valuator
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.protocol.api_quotes import PricePoint
from lattice_exchange.valuation.pricing.requirements import Requirements
from lattice_exchange.valuation.target_search import TargetSearch
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest


@report_missing_profiles
def search_targets(
    files: MarketFiles,
    task_file: FilePath,
    request: ValuationRequest,
    tariff: Tariff,
    credits: Mapping[str, int],
    min_prices: Mapping[str, int],
    requirements: Requirements | None,
) -> tuple[Valuation, list[PricePoint]]:
    """Return the valuation of `requirements`, or without them the task's scores and price curve."""
    valuator, market = load_valuator(task_file), load_market(files)
    search = TargetSearch(valuator, market, request, tariff, credits, min_prices)
    if requirements is None:
        return search.describe_task(), search.list_price_points()
    return search.value_requirements(requirements), []
