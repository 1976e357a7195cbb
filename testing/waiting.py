"""Waits that end a hung test with its cause."""

import asyncio
import time
from pathlib import Path

DEFAULT_TIMEOUT_SECONDS = 300.0
POLL_INTERVAL_SECONDS = 0.1


def wait_until(predicate, description, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
    """Return the first truthy result of `predicate`. The timeout only ends a hung test."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return result


async def await_with_timeout(coroutine, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
    """Return the result of `coroutine`, or raise `TimeoutError` with the stack of every task."""
    task = asyncio.create_task(coroutine)
    await asyncio.wait([task], timeout=timeout_seconds)
    if not task.done():
        stacks = "\n".join(sorted(format_task_stack(other) for other in asyncio.all_tasks()))
        raise TimeoutError(f"timed out after {timeout_seconds} s; the tasks await:\n{stacks}")
    return task.result()


def format_task_stack(task):
    """Return every frame of a suspended task. `Task.get_stack` returns only the outermost."""
    frames, coroutine = [], task.get_coro()
    while frame := getattr(coroutine, "cr_frame", None):
        code = frame.f_code
        frames.append(f"{code.co_name} ({Path(code.co_filename).name}:{frame.f_lineno})")
        coroutine = coroutine.cr_await
    return " > ".join(frames)
