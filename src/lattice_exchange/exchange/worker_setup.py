"""The initialization of a worker process, which must not import the node's services."""

import importlib

from lattice_exchange.exchange.market.worker_state import attach_shared_cache

_PRELOADED_MODULES = (".quotes.quote_jobs", ".tasks.task_jobs", ".training.initialization")


def initialize_worker(cache_descriptor: int) -> None:
    """Map the node's result cache, and import the jobs so that no request waits for an import."""
    for name in _PRELOADED_MODULES:
        importlib.import_module(name, __package__)
    attach_shared_cache(cache_descriptor)
