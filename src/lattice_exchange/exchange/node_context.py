"""The components of one exchange node, and how they are wired together."""

import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from lattice_exchange.exchange.background import run_in_background, run_periodically
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.gateway.presence import PresenceView
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.market_snapshots import SnapshotBuilder
from lattice_exchange.exchange.market.profile_cache import ProfileCache
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.metrics import NodeMetrics
from lattice_exchange.exchange.parties.directory import Directory
from lattice_exchange.exchange.quotes.quote_service import QuoteService
from lattice_exchange.exchange.quotes.quote_store import QuoteStore
from lattice_exchange.exchange.quotes.seller_selection import SellerSelector
from lattice_exchange.exchange.quotes.valuation_jobs import ValuationJobService
from lattice_exchange.exchange.tasks.prepared_tasks import PreparedTaskStore
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.workers import worker_jobs
from lattice_exchange.exchange.workers.cache_files import CacheDirectory
from lattice_exchange.exchange.workers.shared_cache import create_cache_memory
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.exchange.workers.worker_process import WorkerSetup
from lattice_exchange.ledger.service import Ledger
from lattice_exchange.protocol.api_operator import NodeStatus
from lattice_exchange.protocol.signatures import load_signer
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import open_store
from lattice_exchange.store.leases import LeaseManager

_NODE_PREFIX = "node/"
_HEARTBEAT_INTERVAL_SECONDS = 2.0
_HEARTBEAT_TIMEOUT_SECONDS = 10.0
_REFRESH_INTERVAL_SECONDS = 0.5
_JOB_RESUME_INTERVAL_SECONDS = 2.0
_PURGE_INTERVAL_SECONDS = 10.0


class NodeContext:
    """Everything that request handlers and background services share."""

    def __init__(self, config: ExchangeConfig, store: Store) -> None:
        cache_directory = CacheDirectory(Path(config.data_directory) / "cache")
        self.config = config
        self.store = store
        self.ledger = Ledger(store)
        self.leases = LeaseManager(store, config.node_id)
        self.signer = load_signer(Path(config.signing_key_file))
        self.metrics = NodeMetrics()
        self.directory = Directory(store, config.operator_key_hash)
        self.evidence = EvidenceStore(store)
        self.presence = PresenceView(store, config.node_id, config.market.presence_timeout_seconds)
        self.workers = WorkerPool(config.worker_count, config.max_queue_seconds, self.metrics)
        self.schemas = SchemaRegistry(store, self.workers)
        self.market_cache = MarketCache(
            store,
            self.ledger,
            self.evidence,
            self.schemas,
            SnapshotBuilder(self.workers, cache_directory),
            ProfileCache(self.evidence, self.workers, Path(config.data_directory) / "profiles"),
        )
        self.selector = SellerSelector(
            self.ledger, self.directory, self.presence, self.market_cache
        )
        self.tasks = TaskService(
            config,
            store,
            self.directory,
            self.schemas,
            self.market_cache,
            self.workers,
            cache_directory,
            PreparedTaskStore(store, self.signer, config.task_lifetime_seconds),
        )
        self.quotes = QuoteStore(store, config.unsold_quote_retention_seconds)
        self.quote_service = QuoteService(
            directory=self.directory,
            schemas=self.schemas,
            tasks=self.tasks,
            selector=self.selector,
            workers=self.workers,
            signer=self.signer,
            quote_store=self.quotes,
            metrics=self.metrics,
        )
        self.valuation_jobs = ValuationJobService(store, self.leases, self.quote_service)

    async def list_nodes(self) -> list[NodeStatus]:
        """Return the nodes with a recent heartbeat. It is for display, and trusts their clocks."""
        documents = await self.store.scan_documents(_NODE_PREFIX, allow_stale=True)
        min_heartbeat_at = time.time() - _HEARTBEAT_TIMEOUT_SECONDS
        nodes = [document.decode(NodeStatus) for document in documents]
        return [node for node in nodes if node.heartbeat_at > min_heartbeat_at]

    async def publish_heartbeat(self) -> None:
        """Store this node's status."""
        status = NodeStatus(
            node_id=self.config.node_id,
            api_url=self.config.api_url,
            gateway_url=self.config.gateway_url,
            worker_count=self.workers.worker_count,
            queued_job_count=self.workers.count_queued_jobs(),
            heartbeat_at=time.time(),
        )
        await self.store.put_object(_NODE_PREFIX + status.node_id, status)

    async def refresh_market_cache(self) -> None:
        """Follow the ledger and the evidence log, once a schema is published."""
        if await self.schemas.find_schema() is not None:
            snapshot = await self.market_cache.refresh_snapshot()
            self.metrics.cached_profiles.set(len(snapshot.profiles))

    async def purge_expired_documents(self) -> None:
        """Delete the unsold tasks and quotes, and finished jobs whose retention has ended."""
        await self.store.purge_expired(time.time())


@asynccontextmanager
async def open_node(config: ExchangeConfig) -> AsyncIterator[NodeContext]:
    """Connect to the store, and run the workers and the periodic work while the context is open."""
    async with AsyncExitStack() as stack:
        store = await open_store(config.store)
        stack.push_async_callback(store.close)
        node = NodeContext(config, store)
        stack.push_async_callback(node.ledger.close)
        cache_bytes = config.worker_count * config.result_cache_bytes_per_worker
        cache_memory = stack.enter_context(create_cache_memory(cache_bytes))
        setup = WorkerSetup(worker_jobs.initialize_worker, (cache_memory.fileno(),))
        await stack.enter_async_context(node.workers.start_workers(setup))
        stack.push_async_callback(node.tasks.close)
        stack.push_async_callback(node.valuation_jobs.close)
        async with run_in_background(
            run_periodically(node.directory.refresh_state, _REFRESH_INTERVAL_SECONDS),
            run_periodically(node.refresh_market_cache, _REFRESH_INTERVAL_SECONDS),
            run_periodically(node.publish_heartbeat, _HEARTBEAT_INTERVAL_SECONDS),
            run_periodically(node.valuation_jobs.resume_jobs, _JOB_RESUME_INTERVAL_SECONDS),
            run_periodically(node.purge_expired_documents, _PURGE_INTERVAL_SECONDS),
        ):
            yield node
