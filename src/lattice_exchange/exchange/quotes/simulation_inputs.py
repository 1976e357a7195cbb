"""Cache files of what only a simulation reads: a task's original rows and sellers' sketches."""

import asyncio
from collections.abc import Awaitable, Callable, MutableMapping, Sequence
from functools import partial
from pickle import PickleBuffer

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.keyed_tasks import KeyedTasks
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_snapshots import MarketSnapshot
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.tasks.file_cache import create_file_cache
from lattice_exchange.exchange.tasks.task_jobs import TaskUpload
from lattice_exchange.exchange.tasks.task_service import TaskService
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile, save_object
from lattice_exchange.protocol.api_quotes import Task

_MAX_CACHED_BYTES = 2 * 2**30


class SimulationInputs:
    """Reads each input from the store once, while it stays among the recently used."""

    def __init__(
        self,
        tasks: TaskService,
        schemas: SchemaRegistry,
        evidence: EvidenceStore,
        cache_directory: CacheDirectory,
    ) -> None:
        self._tasks = tasks
        self._schemas = schemas
        self._evidence = evidence
        self._cache_directory = cache_directory
        self._files: MutableMapping[str, CacheFile] = create_file_cache(
            _MAX_CACHED_BYTES, lambda file: file
        )
        self._reads: KeyedTasks[CacheFile] = KeyedTasks("read_simulation_input")

    async def load_upload(self, task: Task, snapshot: MarketSnapshot) -> TaskUpload:
        """Return the request that created `task`."""

        async def read_request() -> PickleBuffer:
            return PickleBuffer(await self._tasks.get_request(task))

        file = await self._load_file(f"task/{task.buyer_id}/{task.task_id}", read_request)
        schema = self._schemas.get_schema()
        return TaskUpload(file, snapshot.files.context, schema.input_width, schema.class_names)

    async def load_sketches(
        self, seller_ids: Sequence[str], snapshot: MarketSnapshot
    ) -> dict[str, CacheFile]:
        """Return, by seller ID, the file of the `ListingSketch` of its commitment in `snapshot`."""
        commitment_ids = [snapshot.listings[key].commitment_id for key in seller_ids]
        files = await gather_or_cancel(
            self._load_file(f"sketch/{key}", partial(self._evidence.get_sketch, key))
            for key in commitment_ids
        )
        return dict(zip(seller_ids, files, strict=True))

    async def close(self) -> None:
        """Cancel the unfinished reads."""
        await self._reads.close()

    async def _load_file(self, key: str, read_value: Callable[[], Awaitable[object]]) -> CacheFile:
        async def write_file() -> CacheFile:
            file = self._cache_directory.allocate_file("simulation")
            await asyncio.to_thread(save_object, await read_value(), file)
            self._files[key] = file
            return file

        if (cached := self._files.get(key)) is not None and cached.exists():
            return cached
        return await asyncio.shield(self._reads.start_task(key, write_file))
