"""Concurrency primitives for the event loop of an exchange node."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager
from typing import Any, Generic, TypeVar

import structlog

from lattice_exchange.protocol.errors import LatticeError

ResultT = TypeVar("ResultT")

_logger = structlog.get_logger()


async def run_periodically(
    function: Callable[[], Awaitable[object]], interval_seconds: float
) -> None:
    """Call `function` until cancelled, pausing `interval_seconds` and logging any error."""
    while True:
        try:
            await function()
        except LatticeError as error:
            _logger.warning("periodic_call_refused", call=function.__qualname__, error=str(error))
        except Exception:
            _logger.exception("periodic_call_failed", call=function.__qualname__)
        # An exception in a `finally` block replaces a cancellation, and so does `asyncio.wait_for`.
        if (task := asyncio.current_task()) is not None and task.cancelling():
            raise asyncio.CancelledError
        await asyncio.sleep(interval_seconds)


@asynccontextmanager
async def run_in_background(*coroutines: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Run `coroutines` while the context is open, and cancel them on exit."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def start_shared_task(coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
    """Start a task for several waiters, whose exception is not logged if all of them have left."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda finished: finished.cancelled() or finished.exception())
    return task


class CoalescedCall(Generic[ResultT]):
    """Shares one execution of `function` among concurrent callers, without staleness.

    Each caller gets the result of an execution that started after its call, so a linearizable
    read stays linearizable. At most one execution runs at a time.
    """

    def __init__(self, function: Callable[[], Awaitable[ResultT]]) -> None:
        self._function = function
        self._lock = asyncio.Lock()
        self._next_execution: asyncio.Task[ResultT] | None = None

    async def __call__(self) -> ResultT:
        """Join the next execution and return its result."""
        if self._next_execution is None:
            self._next_execution = start_shared_task(self._execute_call())
        return await asyncio.shield(self._next_execution)

    async def _execute_call(self) -> ResultT:
        async with self._lock:
            self._next_execution = None
            return await self._function()
