"""The services that place, store and prepare buyers' tasks."""

from pathlib import Path

from lattice_exchange.exchange.background import run_periodically
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.tasks import chunk_repair, file_cache
from lattice_exchange.exchange.tasks.chunk_directory import ChunkDirectory
from lattice_exchange.exchange.tasks.chunk_holders import ChunkHolders
from lattice_exchange.exchange.tasks.chunk_replication import ChunkReplicator
from lattice_exchange.exchange.tasks.chunk_store import ChunkStore
from lattice_exchange.exchange.tasks.store_budget import StoreBudget
from lattice_exchange.exchange.tasks.task_quota import TaskQuota
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.wiring.core import Loop
from lattice_exchange.exchange.wiring.market import MarketServices
from lattice_exchange.store.base import Store


class TaskServices(MarketServices):
    """Adds placement and task storage."""

    def __init__(self, config: ExchangeConfig, store: Store) -> None:
        super().__init__(config, store)
        self.admission = ValuationAdmission(self.directory, self.workers)
        self.owners = TaskOwners(self.peers, self.preparations, self.admission)
        find_quote = PurchaseStore(store).find_quote
        self._build_chunk_storage()
        self.tasks = TaskService(
            config,
            self.clock,
            store,
            TaskQuota(store, self.directory, self.ledger, find_quote, self.clock),
            self.directory,
            self.schemas,
            self.market_caches,
            self.workers,
            self.cache_directory,
            self.chunk_replicator,
            self.owners,
        )

    def create_service_loops(self) -> list[Loop]:
        """Add the upkeep of task storage."""
        return [
            *super().create_service_loops(),
            run_periodically(self.tasks.free_disk_space, file_cache.CHECK_INTERVAL_SECONDS),
            run_periodically(
                self.chunk_repairer.repair_if_due, chunk_repair.CHECK_INTERVAL_SECONDS
            ),
            run_periodically(self.chunk_repairer.scrub_chunks, chunk_repair.SCRUB_INTERVAL_SECONDS),
            run_periodically(
                self.chunk_repairer.copy_chunks_to_store, chunk_repair.COPY_INTERVAL_SECONDS
            ),
        ]

    def _build_chunk_storage(self) -> None:
        chunk_store = ChunkStore(self.store)
        budget = StoreBudget(
            self.store,
            self.config.store_upload_bytes_per_second,
            self.clock,
            self.directory.has_other_buyers,
        )
        files = ChunkDirectory(Path(self.config.data_directory) / "chunks")
        holders = ChunkHolders(
            files, self.config.failure_domain, self.presence, self.peer_transfers, self.peers
        )
        self.chunk_replicator = ChunkReplicator(chunk_store, holders, budget, self.archive)
        self.chunk_repairer = chunk_repair.ChunkRepairer(
            files, chunk_store, holders, self.chunk_replicator, self.clock
        )
