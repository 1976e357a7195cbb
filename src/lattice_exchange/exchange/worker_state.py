"""What a worker process keeps between jobs: mapped cache files and recent valuators."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Any, cast

from lattice_exchange.exchange.cache_files import FilePath, load_object
from lattice_exchange.exchange.scheduler import AFFINITY_CACHE_SIZE
from lattice_exchange.valuation.context import MarketContext
from lattice_exchange.valuation.market import Market
from lattice_exchange.valuation.profile import SellerProfile
from lattice_exchange.valuation.task import PreparedTask
from lattice_exchange.valuation.valuator import Valuator

_mapped_profiles: dict[str, SellerProfile] = {}


@dataclass(frozen=True)
class MarketFiles:
    """The cache files of one version of the market.

    Attributes:
        context: Holds the `MarketContext`.
        market: Holds the `MarketSummary` and the path of each seller's profile.
    """

    context: FilePath
    market: FilePath


@lru_cache(maxsize=4)
def load_shared_object(file: FilePath) -> Any:
    """Return the context or prior in `file`, mapping it once."""
    return load_object(file)


def load_context(files: MarketFiles) -> MarketContext:
    """Return the market's context."""
    return cast(MarketContext, load_shared_object(files.context))


def load_profiles(paths_by_seller_id: dict[str, str]) -> dict[str, SellerProfile]:
    """Return the profiles in the given files, mapping only those that the last call did not."""
    profiles_by_path = {
        path: _mapped_profiles.get(path) or load_object(path)
        for path in paths_by_seller_id.values()
    }
    _mapped_profiles.clear()
    _mapped_profiles.update(profiles_by_path)
    return {seller_id: profiles_by_path[path] for seller_id, path in paths_by_seller_id.items()}


@lru_cache(maxsize=2)
def load_market(files: MarketFiles) -> Market:
    """Return the market, whose arrays all workers share."""
    summary, profile_paths = load_object(files.market)
    return Market(profiles=load_profiles(profile_paths), summary=summary)


def load_task(task_file: FilePath) -> PreparedTask:
    """Return the prepared task in `task_file`."""
    return cast(PreparedTask, load_object(task_file))


@lru_cache(maxsize=AFFINITY_CACHE_SIZE)
def load_valuator(context_file: FilePath, task_file: FilePath) -> Valuator:
    """Return the task's valuator. The scheduler mirrors this cache to route jobs to it."""
    return Valuator(load_shared_object(context_file), load_task(task_file))
