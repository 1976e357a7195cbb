"""Prepares tasks in the workers. Tasks with the same training rows and model train only once."""

from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from lattice_exchange.exchange.background import gather_or_cancel, start_subtask
from lattice_exchange.exchange.placement.peers import Peers
from lattice_exchange.exchange.placement.preparations import select_priority
from lattice_exchange.exchange.tasks.network_store import NetworkStore
from lattice_exchange.exchange.tasks.task_inputs import SplitRequest
from lattice_exchange.exchange.tasks.task_jobs import (
    TaskUpload,
    fit_model,
    write_standardized_task,
    write_task,
)
from lattice_exchange.exchange.workers.cache_files import CacheDirectory, CacheFile
from lattice_exchange.exchange.workers.worker_pool import ArgumentsT, ResultT, WorkerPool
from lattice_exchange.valuation.tasks.free_alternative import group_task_fits


@dataclass
class TaskPreparer:
    """Reuses the networks that any node has trained on the same rows."""

    workers: WorkerPool
    cache_directory: CacheDirectory
    network_store: NetworkStore
    peers: Peers

    async def prepare_task(
        self,
        buyer_id: str,
        split: SplitRequest,
        upload: TaskUpload,
        *,
        is_restoration: bool = False,
    ) -> CacheFile:
        """Return the file of the `PreparedTask`. New networks are published in the background."""

        def run_job(
            function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
        ) -> Coroutine[Any, Any, ResultT]:
            priority = select_priority(self.peers, is_restoration=is_restoration)
            return self.workers.run_upload_job(
                buyer_id, function, *arguments, is_large=split.is_large, priority=priority
            )

        allocate_file = self.cache_directory.allocate_file
        rows_file, task_file, networks_file = map(allocate_file, ("rows", "task", "networks"))
        # Without `buyer_id`, a fast upload would reveal that another buyer has the rows.
        key = f"networks/{buyer_id}/{split.training_hash}"
        async with start_subtask(self.network_store.find_file(key)) as lookup:
            await run_job(write_standardized_task, upload, rows_file)
            trained_file = await lookup
        if trained_file:
            trained_files = [trained_file]
        else:
            model = split.request.model.get_nearest_fast_model()
            groups = group_task_fits(model, upload.input_width)
            trained_files = [allocate_file("networks") for _ in groups]
            await gather_or_cancel(
                run_job(fit_model, rows_file, fits, file)
                for fits, file in zip(groups, trained_files, strict=True)
            )
        has_new_networks = await run_job(
            write_task, upload.context_file, rows_file, trained_files, task_file, networks_file
        )
        if has_new_networks:
            self.network_store.publish_file(key, networks_file)
        return task_file

    async def close(self) -> None:
        """Cancel the unfinished publications."""
        await self.network_store.close()
