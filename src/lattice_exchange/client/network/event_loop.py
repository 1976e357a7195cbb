"""The background event loop on which all clients of a process do their I/O."""

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

# By process ID: a forked child inherits its parent's loop, but not the thread that runs it.
_loops: dict[int, asyncio.AbstractEventLoop] = {}


class _DaemonExecutor(ThreadPoolExecutor):
    """One thread for each call. Python closes its own pools while other threads may still run."""

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        future: Future[Any] = Future()

        def run_function() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function(*args, **kwargs))
                except Exception as error:
                    future.set_exception(error)

        threading.Thread(target=run_function, daemon=True).start()
        return future


def get_background_loop() -> asyncio.AbstractEventLoop:
    """Return this process's loop, which a daemon thread runs from the first call on."""
    process_id = os.getpid()
    if process_id not in _loops:
        loop = asyncio.new_event_loop()
        loop.set_default_executor(_DaemonExecutor())
        if _loops.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="lattice-client", daemon=True).start()
        else:
            loop.close()
    return _loops[process_id]


def get_loop_time() -> float:
    """Return the monotonic time of the running loop, in seconds."""
    return asyncio.get_running_loop().time()
