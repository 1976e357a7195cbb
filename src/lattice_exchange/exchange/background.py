"""Concurrency primitives for the event loop of an exchange node."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import asynccontextmanager, suppress
from functools import wraps
from typing import Any, TypeVar

import structlog

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.base import MarketClock

T = TypeVar("T")

# The longest delay that a lost event causes.
_FALLBACK_INTERVAL_SECONDS = 5.0
_MAX_RETRY_DELAY_SECONDS = 2.0

_logger = structlog.get_logger()


def get_loop_time() -> float:
    """Return the running event loop's monotonic time, which a simulation can advance."""
    return asyncio.get_running_loop().time()


async def run_periodically(
    function: Callable[[], Awaitable[object]],
    interval_seconds: float,
    *,
    alignment_clock: MarketClock | None = None,
) -> None:
    """Call `function` until cancelled, pausing `interval_seconds` and logging any error.

    A failed call is repeated within `_MAX_RETRY_DELAY_SECONDS`.

    With `alignment_clock`, a pause ends at that clock's next multiple of `interval_seconds`. The
    replicas then commit the periodic writes of all nodes together.
    """
    while True:
        pause_seconds = min(interval_seconds, _MAX_RETRY_DELAY_SECONDS)
        try:
            await function()
            phase_seconds = alignment_clock() % interval_seconds if alignment_clock else 0.0
            pause_seconds = interval_seconds - phase_seconds
        except LatticeError as error:
            _logger.warning("periodic_call_refused", call=function.__qualname__, error=str(error))
        except Exception:
            _logger.exception("periodic_call_failed", call=function.__qualname__)
        # An exception in a `finally` block replaces a cancellation, and so does `asyncio.wait_for`.
        if (task := asyncio.current_task()) is not None and task.cancelling():
            raise asyncio.CancelledError
        await asyncio.sleep(pause_seconds)


async def run_on_change(
    function: Callable[[], Awaitable[bool | None]],
    has_changed: asyncio.Event,
    delay_seconds: float,
) -> None:
    """Call `function` now, and `delay_seconds` after each time that `has_changed` is set.

    It is also repeated after an error, or if it returns True because work remains.
    """

    @wraps(function)
    async def call_and_wait() -> None:
        has_changed.clear()
        if not await function():
            with suppress(TimeoutError):
                async with asyncio.timeout(_FALLBACK_INTERVAL_SECONDS):
                    await has_changed.wait()

    await run_periodically(call_and_wait, delay_seconds)


@asynccontextmanager
async def run_in_background(*coroutines: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Run `coroutines` while the context is open, log their errors, and cancel them on exit."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    for task in tasks:
        task.add_done_callback(_log_failure)
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


@asynccontextmanager
async def start_subtask(coroutine: Coroutine[Any, Any, T]) -> AsyncIterator[asyncio.Task[T]]:
    """Yield a task for `coroutine`. If the context does not await it, its outcome is discarded."""
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def gather_or_cancel(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Return the results of `coroutines` in order. The first error cancels the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def map_concurrently(
    function: Callable[[T], Awaitable[object]], items: Iterable[T], max_call_count: int
) -> None:
    """Call `function` on each item, `max_call_count` at a time. The first error ends all calls."""
    remaining = iter(items)

    async def call_function() -> None:
        for item in remaining:
            await function(item)

    await gather_or_cancel(call_function() for _ in range(max_call_count))


def _log_failure(task: asyncio.Task[object]) -> None:
    if not task.cancelled() and (error := task.exception()):
        _logger.error("background_task_failed", exc_info=error)
