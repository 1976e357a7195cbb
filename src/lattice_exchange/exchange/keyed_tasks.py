"""Background tasks of which at most one runs for each key."""

import asyncio
from collections.abc import Callable, Collection, Coroutine, Hashable
from typing import Any, Generic, TypeVar

import structlog

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ResultT = TypeVar("ResultT")

_logger = structlog.get_logger()


class KeyedTasks(Generic[ResultT]):
    """Owns its tasks: it logs their unexpected failures under `name`, and `close` cancels them."""

    def __init__(self, name: str, expected_codes: Collection[ErrorCode] = ()) -> None:
        self._expected_codes = expected_codes
        self._name = name
        self._tasks: dict[Hashable, asyncio.Task[ResultT]] = {}

    def __len__(self) -> int:
        return len(self._tasks)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._tasks

    def get_task(self, key: Hashable) -> asyncio.Task[ResultT] | None:
        """Return the task for `key`, if one is running."""
        return self._tasks.get(key)

    def start_task(
        self, key: Hashable, function: Callable[..., Coroutine[Any, Any, ResultT]], *args: object
    ) -> asyncio.Task[ResultT]:
        """Return the running task for `key`, starting `function(*args)` if there is none."""
        task = self._tasks.get(key)
        if task is None or task.done():
            task = self._tasks[key] = asyncio.create_task(function(*args))
            task.add_done_callback(lambda finished: self._remove_task(key, finished))
        return task

    def cancel_task(self, key: Hashable) -> None:
        """Cancel the task for `key`, if one is running."""
        if (task := self._tasks.get(key)) is not None and not task.cancelling():
            task.cancel()

    async def close(self) -> None:
        """Cancel all tasks and wait until they have ended."""
        tasks = list(self._tasks.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _remove_task(self, key: Hashable, task: asyncio.Task[ResultT]) -> None:
        if self._tasks.get(key) is task:
            del self._tasks[key]
        error = None if task.cancelled() else task.exception()
        if isinstance(error, LatticeError):
            if error.code not in self._expected_codes:
                _logger.warning("task_interrupted", task=self._name, key=key, error=str(error))
        elif error is not None:
            _logger.error("task_failed", task=self._name, key=key, exc_info=error)
