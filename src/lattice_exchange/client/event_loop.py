"""The background event loop on which all clients of a process do their I/O."""

import asyncio
import os
import threading

# By process ID: a forked child inherits its parent's loop, but not the thread that runs it.
_loops: dict[int, asyncio.AbstractEventLoop] = {}


def get_background_loop() -> asyncio.AbstractEventLoop:
    """Return this process's loop, which a daemon thread runs from the first call on."""
    process_id = os.getpid()
    if process_id not in _loops:
        loop = asyncio.new_event_loop()
        if _loops.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="lattice-client", daemon=True).start()
        else:
            loop.close()
    return _loops[process_id]


def get_loop_time() -> float:
    """Return the monotonic time of the running loop, in seconds."""
    return asyncio.get_running_loop().time()
