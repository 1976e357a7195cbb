"""Prepares tasks in the workers. Tasks with the same training rows and model train only once."""

import asyncio
import hashlib
from collections.abc import MutableMapping
from dataclasses import dataclass
from pickle import PickleBuffer

import msgspec

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.market.market_cache import MarketCache
from lattice_exchange.exchange.market.schemas import SchemaRegistry
from lattice_exchange.exchange.tasks.file_cache import create_file_cache
from lattice_exchange.exchange.tasks.network_store import NetworkStore
from lattice_exchange.exchange.tasks.task_jobs import (
    TaskUpload,
    fit_model,
    write_standardized_task,
    write_task,
)
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile, save_object
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.protocol.api_quotes import TaskRequest
from lattice_exchange.valuation.tasks.free_alternative import TaskFit, group_task_fits

_MAX_CACHED_BYTES = 2 * 2**30


@dataclass
class TaskPreparer:
    """Keeps recent trained networks, and shares new ones through the store."""

    schemas: SchemaRegistry
    market_cache: MarketCache
    workers: WorkerPool
    cache_directory: CacheDirectory
    published_files: NetworkStore

    def __post_init__(self) -> None:
        self._networks_files: MutableMapping[str, CacheFile] = create_file_cache(
            _MAX_CACHED_BYTES, lambda file: file
        )

    async def prepare_task(
        self, buyer_id: str, request: TaskRequest, encoded_request: bytes, *, is_new: bool = False
    ) -> tuple[CacheFile, list[str]]:
        """Return the file of the `PreparedTask`, and the task's subgroup names.

        Only a task that `is_new` must pass `validate_new_task`: a stored one may await a delivery.
        """
        context_file = await self.market_cache.get_context_file()
        request_file, rows_file, task_file, networks_file = map(
            self.cache_directory.allocate_file, ("request", "rows", "task", "networks")
        )
        await asyncio.to_thread(save_object, PickleBuffer(encoded_request), request_file)
        schema = self.schemas.get_schema()
        upload = TaskUpload(request_file, context_file, schema.input_width, schema.class_names)
        new_model = request.model if is_new else None
        group_names = await self.workers.run_for_buyer(
            buyer_id, None, write_standardized_task, upload, new_model, rows_file
        )
        key = await asyncio.to_thread(_derive_training_key, buyer_id, request)
        if trained_file := await self._find_networks(buyer_id, key):
            trained_files = [trained_file]
        else:
            trained_files = await gather_or_cancel(
                self._run_fits(buyer_id, rows_file, fits)
                for fits in group_task_fits(
                    request.model.get_nearest_fast_model(), schema.input_width
                )
            )
        has_new_networks = await self.workers.run_for_buyer(
            buyer_id,
            None,
            write_task,
            context_file,
            rows_file,
            trained_files,
            task_file,
            networks_file,
            validation_row_count=len(request.validation.labels),
        )
        if has_new_networks:
            self._networks_files[key] = networks_file
            await self.published_files.publish_file(buyer_id, key, networks_file)
        return task_file, group_names

    async def _find_networks(self, buyer_id: str, key: str) -> CacheFile | None:
        if key in self._networks_files and not self._networks_files[key].exists():
            del self._networks_files[key]
        if key not in self._networks_files:
            file = self.cache_directory.allocate_file("networks")
            if await self.published_files.fetch_file(buyer_id, key, file):
                self._networks_files[key] = file
        return self._networks_files.get(key)

    async def _run_fits(
        self, buyer_id: str, rows_file: CacheFile, fits: list[TaskFit]
    ) -> CacheFile:
        file = self.cache_directory.allocate_file("networks")
        await self.workers.run_for_buyer(buyer_id, None, fit_model, rows_file, fits, file)
        return file


def _derive_training_key(buyer_id: str, request: TaskRequest) -> str:
    """Include `buyer_id`, because a fast upload would reveal that another buyer has the rows."""
    model = request.model.get_nearest_fast_model()
    content = msgspec.msgpack.encode([request.train, request.label_groups, model])
    return f"networks/{buyer_id}/{hashlib.sha256(content).hexdigest()}"
