"""Starts calls at their scheduled times, however many earlier ones are outstanding."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any


async def start_scheduled_calls(
    start_times: Iterable[float],
    make_call: Callable[[float], Coroutine[Any, Any, None]],
    read_clock: Callable[[], float],
) -> None:
    """Run `make_call(start_time)` at each of the ascending `start_times`, and wait for all."""
    async with asyncio.TaskGroup() as group:
        for start_time in start_times:
            if (delay_seconds := start_time - read_clock()) > 0:
                await asyncio.sleep(delay_seconds)
            group.create_task(make_call(start_time))
