"""What a worker process keeps between jobs: mapped cache files and recent valuators."""

import os
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, cast

from lattice_exchange.exchange.market.mapped_market import MappedMarket, release_deleted_profiles
from lattice_exchange.exchange.workers.cache_files import FilePath, load_object
from lattice_exchange.exchange.workers.scheduler import AFFINITY_CACHE_SIZE
from lattice_exchange.exchange.workers.shared_cache import (
    LOCAL_CACHE_BYTES,
    SharedCache,
    SharedTables,
    TaskResultCache,
)
from lattice_exchange.valuation.market.market import Market
from lattice_exchange.valuation.market.table_cache import TABLE_CACHE
from lattice_exchange.valuation.tasks.task import PreparedTask
from lattice_exchange.valuation.valuator import Valuator

_shared_cache: SharedCache | None = None


@dataclass(frozen=True)
class MarketFiles:
    """The cache files of one version of the market.

    Attributes:
        context: Holds the `MarketContext`.
        market: Holds the `MarketSummary` and the `MarketPaths`.
    """

    context: FilePath
    market: FilePath


def attach_shared_caches(result_descriptor: int, table_descriptor: int | None) -> None:
    """Make this process share its results and its synthetic tables through these files."""
    global _shared_cache
    _shared_cache = SharedCache(result_descriptor, LOCAL_CACHE_BYTES)
    if table_descriptor is not None:
        TABLE_CACHE.shared_lookup = SharedTables(table_descriptor).get_or_compute


@lru_cache(maxsize=4)
def load_shared_object(file: FilePath) -> Any:
    """Return the context or prior in `file`, mapping it once."""
    return load_object(file)


def load_market(files: MarketFiles) -> Market:
    """Return the market. A job that reads its profiles needs `report_missing_profiles`."""
    release_deleted_profiles()
    return _map_market(files)


@lru_cache(maxsize=2)
def _map_market(files: MarketFiles) -> Market:
    return MappedMarket(*load_object(files.market))


def load_task(task_file: FilePath) -> PreparedTask:
    """Return the prepared task in `task_file`."""
    return cast(PreparedTask, load_object(task_file))


def load_valuator(task_file: FilePath) -> Valuator:
    """Return the task's valuator. The scheduler mirrors this cache to route jobs to it."""
    os.stat(task_file)  # A worker deletes the file if it may have shared wrong results under it.
    return _create_valuator(task_file)


@lru_cache(maxsize=AFFINITY_CACHE_SIZE)
def _create_valuator(task_file: FilePath) -> Valuator:
    cache = _shared_cache and TaskResultCache(_shared_cache, os.fspath(task_file))
    return Valuator(load_task(task_file), cache)
