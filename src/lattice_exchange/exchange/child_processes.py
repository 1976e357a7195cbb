"""Keeps a node's child process running. A child exits when its standard input ends."""

import asyncio
import sys
from contextlib import suppress

import structlog

_RESTART_DELAY_SECONDS = 1.0


async def supervise_child(
    module_name: str, settings_line: bytes, exit_timeout_seconds: float
) -> None:
    """Run `module_name` until cancelled, with `settings_line` as its first line of input."""
    while True:
        with suppress(OSError):  # The machine may lack the memory for a process.
            await _run_child(module_name, settings_line, exit_timeout_seconds)
        structlog.get_logger().error("child_exited", module=module_name)
        await asyncio.sleep(_RESTART_DELAY_SECONDS)


async def _run_child(module_name: str, settings_line: bytes, exit_timeout_seconds: float) -> None:
    command = (sys.executable, "-P", "-m", module_name)
    child = await asyncio.create_subprocess_exec(*command, stdin=asyncio.subprocess.PIPE)
    try:
        if child.stdin is not None:
            child.stdin.write(settings_line + b"\n")
        await child.wait()
    finally:
        if child.stdin is not None:
            child.stdin.close()
        try:
            await asyncio.wait_for(child.wait(), exit_timeout_seconds)
        except TimeoutError:
            child.kill()
