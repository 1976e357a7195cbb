"""Starts and stops the services of a node, in order."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from lattice_exchange.exchange.background import run_in_background
from lattice_exchange.exchange.cluster_version import (
    MigrationProgress,
)
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.wiring.node import ExchangeNode
from lattice_exchange.exchange.worker_setup import initialize_worker
from lattice_exchange.exchange.workers.kernel_cache import store_uncached_kernels
from lattice_exchange.exchange.workers.shared_cache import TABLE_CACHE_SHARE, create_cache_memory
from lattice_exchange.exchange.workers.worker_process import WorkerSetup
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import StoreConfig, open_object_store, open_store


@asynccontextmanager
async def open_node(
    config: ExchangeConfig,
    migrate_store: Callable[[Store], Awaitable[MigrationProgress]],
) -> AsyncIterator[ExchangeNode]:
    """Migrate the store, and run the workers and the periodic work while the context is open."""
    store_uncached_kernels(Path(config.data_directory) / "kernels", initialize_worker.__module__)
    async with AsyncExitStack() as stack:
        store = await stack.enter_async_context(_connect_store(config.store))
        progress = await migrate_store(store)
        objects = await open_object_store(config.store)
        stack.push_async_callback(objects.close)
        node = ExchangeNode(config, store, objects)
        stack.push_async_callback(node.traces.close)
        stack.push_async_callback(node.ledger.close)
        node.cluster_version.progress = progress
        node.signer.require_valid_key()
        stack.push_async_callback(node.archive.close)
        cache_bytes = config.worker_count * config.result_cache_bytes_per_worker
        sizes = cache_bytes, round(TABLE_CACHE_SHARE * cache_bytes)
        memories = [stack.enter_context(create_cache_memory(size)) for size in sizes]
        setup = WorkerSetup(initialize_worker, tuple(memory.fileno() for memory in memories))
        await stack.enter_async_context(node.workers.start_workers(setup))
        stack.push_async_callback(node.market_caches.close)
        for close in (node.peers.close, node.owners.close, node.valuations.close):
            stack.push_async_callback(close)
        stack.push_async_callback(node.tasks.close)
        stack.push_async_callback(node.valuation_jobs.close)
        async with run_in_background(*node.create_state_loops()):
            yield node


@asynccontextmanager
async def run_market_services(node: ExchangeNode) -> AsyncIterator[None]:
    """Listen for sellers and run the background work while the context is open."""
    async with AsyncExitStack() as stack:
        stack.push_async_callback(node.presence_feed.close)
        await stack.enter_async_context(node.gateway.serve_connections())
        for service in (node.router, node.possession_auditor, node.deliveries, node.payments):
            stack.push_async_callback(service.close)
        await stack.enter_async_context(run_in_background(*node.create_service_loops()))
        yield


@asynccontextmanager
async def _connect_store(config: StoreConfig) -> AsyncIterator[Store]:
    store = await open_store(config)
    try:
        yield store
    finally:
        await store.close()
