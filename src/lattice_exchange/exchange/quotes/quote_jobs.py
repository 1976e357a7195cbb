"""The worker jobs that value requests."""

from collections.abc import Mapping, Sequence
from functools import partial

from lattice_exchange.exchange.market.mapped_market import report_missing_profiles
from lattice_exchange.exchange.market.worker_state import (
    MarketFiles,
    load_market,
    load_valuator,
)
from lattice_exchange.exchange.workers.cache_files import FilePath
from lattice_exchange.valuation.estimation.seller_features import FeatureBuilder, SellerFeatures
from lattice_exchange.valuation.pricing.min_prices import apply_min_prices
from lattice_exchange.valuation.pricing.screening import SoloGain, get_ranked_gain, get_solo_gain
from lattice_exchange.valuation.types import Tariff, Valuation, ValuationRequest


@report_missing_profiles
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


@report_missing_profiles
def prepare_sellers(files: MarketFiles, task_file: FilePath, seller_ids: Sequence[str]) -> None:
    """Cache what a named mix needs of each of `seller_ids` alone."""
    load_valuator(task_file).prepare_sellers(load_market(files), seller_ids)


def compute_features(
    files: MarketFiles, task_file: FilePath, block_indices: Sequence[int]
) -> list[SellerFeatures]:
    """Return the features of the market's blocks at `block_indices`."""
    builder = FeatureBuilder(load_valuator(task_file).session)
    return builder.list_features(load_market(files), block_indices)


@report_missing_profiles
def screen_sellers(
    files: MarketFiles, task_file: FilePath, seller_ids: Sequence[str]
) -> list[SoloGain]:
    """Return the screening gain of each of `seller_ids`."""
    session, profiles = load_valuator(task_file).session, load_market(files).profiles
    return [get_solo_gain(session, profiles[seller_id]) for seller_id in seller_ids]


@report_missing_profiles
def screen_stored_tables(
    files: MarketFiles, task_file: FilePath, seller_ids: Sequence[str]
) -> list[SoloGain]:
    """Return the result of `get_ranked_gain` for each of `seller_ids`."""
    session, profiles = load_valuator(task_file).session, load_market(files).profiles
    return [get_ranked_gain(session, profiles[seller_id]) for seller_id in seller_ids]


@report_missing_profiles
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
