"""Calls to buyer stores, of which a slow or failed one continues in the background."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Generic, TypeVar

from lattice_exchange.protocol.errors import LatticeError

T = TypeVar("T")

# Below the default `archive_wait_seconds`, so that a store's failure stalls no other's buyers.
_TIMEOUT_SECONDS = 2.0


class StoreCalls(Generic[T]):
    """Runs one call at a time for each store name."""

    def __init__(self) -> None:
        self._tasks: dict[str, asyncio.Task[T | LatticeError]] = {}
        # The stores whose last call failed or exceeded the timeout.
        self._slow_names: set[str] = set()

    def is_pending(self, name: str) -> bool:
        """Return whether the store has a call whose result `collect_results` has not returned."""
        return name in self._tasks

    async def run_calls(self, calls: Mapping[str, Callable[[], Awaitable[T]]]) -> None:
        """Start `calls`, and wait until the timeout for those of the stores that are not slow."""
        for name, call in calls.items():
            self._tasks[name] = asyncio.create_task(self._run_call(name, call))
        if tasks := [self._tasks[name] for name in calls if name not in self._slow_names]:
            await asyncio.wait(tasks, timeout=_TIMEOUT_SECONDS)

    def collect_results(self) -> dict[str, T | LatticeError]:
        """Return the result or the error of each call that has ended, once."""
        names = [name for name, task in self._tasks.items() if task.done()]
        return {name: self._tasks.pop(name).result() for name in names}

    async def close(self) -> None:
        """Cancel the pending calls."""
        for task in self._tasks.values():
            task.cancel()
        await asyncio.gather(*self._tasks.values(), return_exceptions=True)

    async def _run_call(self, name: str, call: Callable[[], Awaitable[T]]) -> T | LatticeError:
        start_time = time.monotonic()
        self._slow_names.add(name)
        try:
            result = await call()
        except LatticeError as error:
            return error
        if time.monotonic() - start_time < _TIMEOUT_SECONDS:
            self._slow_names.discard(name)
        return result
