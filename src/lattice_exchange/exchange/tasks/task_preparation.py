"""Prepares tasks in the workers. Tasks with the same training rows share their networks."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from lattice_exchange.exchange.background import gather_or_cancel
from lattice_exchange.exchange.placement.peers import Peers
from lattice_exchange.exchange.placement.preparations import select_priority
from lattice_exchange.exchange.tasks.derived_files import DerivedFiles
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


@dataclass(frozen=True)
class TaskPreparer:
    """What a `Preparation` needs of its node."""

    workers: WorkerPool
    cache_directory: CacheDirectory
    derived_files: DerivedFiles
    peers: Peers


class Preparation:
    """The jobs of one task. Only a new task is validated, because a stored one may await a sale."""

    def __init__(
        self,
        preparer: TaskPreparer,
        buyer_id: str,
        split: SplitRequest,
        upload: TaskUpload,
        *,
        is_new: bool,
    ) -> None:
        self._preparer = preparer
        self._buyer_id = buyer_id
        self._split = split
        self._upload = upload
        self._is_new = is_new
        self._rows_file = preparer.cache_directory.allocate_file("rows")

    async def standardize_rows(self) -> list[str]:
        """Run the first job, and return the task's subgroup names."""
        return await self._run_job(
            write_standardized_task, self._upload, self._rows_file, self._is_new
        )

    async def train_task(self, standardization: Awaitable[object]) -> tuple[CacheFile, CacheFile]:
        """Return the files of the `PreparedTask` and its networks, once `standardization` ends."""
        upload, allocate_file = self._upload, self._preparer.cache_directory.allocate_file
        lookup = self._preparer.derived_files.find_networks
        trained_file, _ = await asyncio.gather(
            lookup(self._buyer_id, self._split.training_hash), standardization
        )
        if trained_file:
            trained_files = [trained_file]
        else:
            model = self._split.request.model.get_nearest_fast_model()
            groups = group_task_fits(model, upload.input_width)
            known_file = await lookup(self._buyer_id, self._split.rows_hash)
            new_files = [allocate_file("networks") for _ in groups]
            await gather_or_cancel(
                self._run_job(fit_model, self._rows_file, fits, known_file, file)
                for fits, file in zip(groups, new_files, strict=True)
            )
            trained_files = [known_file, *new_files] if known_file else new_files
        task_file, networks_file = allocate_file("task"), allocate_file("networks")
        await self._run_job(
            write_task,
            upload.context_file,
            self._rows_file,
            trained_files,
            task_file,
            networks_file,
        )
        return task_file, networks_file

    async def _run_job(
        self, function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        priority = select_priority(self._preparer.peers, is_restoration=not self._is_new)
        return await self._preparer.workers.run_upload_job(
            self._buyer_id, function, *arguments, is_large=self._split.is_large, priority=priority
        )
