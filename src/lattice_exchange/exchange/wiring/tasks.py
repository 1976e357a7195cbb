"""The services that place, store and prepare buyers' tasks."""

from pathlib import Path

from lattice_exchange.exchange.background import run_periodically
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.placement.admission import ValuationAdmission
from lattice_exchange.exchange.placement.owners import TaskOwners
from lattice_exchange.exchange.settlement.purchases import PurchaseStore
from lattice_exchange.exchange.tasks import file_cache, prepared_tasks
from lattice_exchange.exchange.tasks.chunk_cache import ChunkCache
from lattice_exchange.exchange.tasks.chunk_writer import ChunkWriter
from lattice_exchange.exchange.tasks.derived_files import DerivedFiles
from lattice_exchange.exchange.tasks.group_upkeep import GroupUpkeep
from lattice_exchange.exchange.tasks.storage_quota import StorageQuota
from lattice_exchange.exchange.tasks.task_creation import TaskCreator
from lattice_exchange.exchange.tasks.task_deletion import TaskDeleter
from lattice_exchange.exchange.tasks.task_inputs import UploadLoader
from lattice_exchange.exchange.tasks.task_preparation import TaskPreparer
from lattice_exchange.exchange.tasks.task_quota import TaskQuota
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.tasks.task_store import TaskStore
from lattice_exchange.exchange.wiring.core import Loop
from lattice_exchange.exchange.wiring.market import MarketServices
from lattice_exchange.exchange.workers.fair_slots import FairSlots
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.store.base import Store

# A chunk is stored this much longer than a task, so that it outlasts the tasks of one day.
_CHUNK_REUSE_SECONDS = 86_400.0


class TaskServices(MarketServices):
    """Adds placement and task storage."""

    def __init__(self, config: ExchangeConfig, store: Store, objects: ObjectStore) -> None:
        super().__init__(config, store, objects)
        self.admission = ValuationAdmission(self.directory, self.workers)
        self.owners = TaskOwners(self.peers, self.preparations, self.admission)
        self.group_upkeep = GroupUpkeep(self.groups)
        self.tasks = self._build_task_service()

    def create_service_loops(self) -> list[Loop]:
        """Add the upkeep of this node's files."""

        async def shrink_caches() -> None:
            await file_cache.shrink_caches(self.cache_directory)

        return [
            *super().create_service_loops(),
            run_periodically(shrink_caches, file_cache.CHECK_INTERVAL_SECONDS),
            run_periodically(
                self.tasks.prepared_tasks.evict_ended_tasks,
                prepared_tasks.EVICTION_INTERVAL_SECONDS,
            ),
        ]

    def _build_task_service(self) -> TaskService:
        config, store, groups = self.config, self.store, self.groups
        retention_seconds = config.task_lifetime_seconds + config.market.hold_seconds
        retention_seconds += min(config.task_lifetime_seconds, _CHUNK_REUSE_SECONDS)
        quota = StorageQuota(store, groups.objects, self.directory, retention_seconds, self.clock)
        chunks = ChunkCache(groups, ChunkWriter(groups, quota), self.cache_directory)
        loader = UploadLoader(self.schemas, self.market_caches, chunks, self.cache_directory)
        derived_files = DerivedFiles(groups, self.cache_directory)
        preparer = TaskPreparer(self.workers, self.cache_directory, derived_files, self.peers)
        directory = Path(config.data_directory) / "tasks"
        prepared = prepared_tasks.PreparedTasks(directory, groups, self.events)
        task_store, large_task_slots = TaskStore(store, config.market.hold_seconds), FairSlots(1)
        find_quote = PurchaseStore(store).find_quote
        creator = TaskCreator(
            config=config,
            groups=groups,
            task_store=task_store,
            task_quota=TaskQuota(store, self.directory, self.ledger, find_quote, self.clock),
            storage_quota=quota,
            directory=self.directory,
            owners=self.owners,
            loader=loader,
            preparer=preparer,
            prepared_tasks=prepared,
            large_task_slots=large_task_slots,
        )
        deleter = TaskDeleter(
            groups=groups,
            ledger=self.ledger,
            signer=self.signer,
            archive=self.archive,
            prepared_tasks=prepared,
        )
        return TaskService(
            groups=groups,
            task_store=task_store,
            directory=self.directory,
            owners=self.owners,
            loader=loader,
            preparer=preparer,
            prepared_tasks=prepared,
            large_task_slots=large_task_slots,
            creator=creator,
            deleter=deleter,
        )
