"""Runs a node's archiver as a child process, so that its copying delays no request."""

import asyncio
import sys
from contextlib import suppress

import msgspec
import structlog

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.store.config import StoreConfig

ARCHIVER_MODULE = "lattice_exchange.recovery"

_RESTART_DELAY_SECONDS = 1.0
# Within this time, the child releases its lease.
_EXIT_TIMEOUT_SECONDS = 2.0


class ArchiverSettings(msgspec.Struct, frozen=True):
    """The first line of the child's standard input. It exits when that input ends."""

    node_id: str
    store: StoreConfig
    location: str
    format_version: int = 1


async def supervise_archiver(config: ExchangeConfig) -> None:
    """Keep the child running until cancelled, if the market has an archive."""
    while config.archive:
        with suppress(OSError):  # The machine may lack the memory for a process.
            await _run_child(ArchiverSettings(config.node_id, config.store, config.archive))
        structlog.get_logger().error("archiver_exited")
        await asyncio.sleep(_RESTART_DELAY_SECONDS)


async def _run_child(settings: ArchiverSettings) -> None:
    command = (sys.executable, "-P", "-m", ARCHIVER_MODULE)
    child = await asyncio.create_subprocess_exec(*command, stdin=asyncio.subprocess.PIPE)
    try:
        if child.stdin is not None:
            child.stdin.write(msgspec.json.encode(settings) + b"\n")
        await child.wait()
    finally:
        if child.stdin is not None:
            child.stdin.close()
        try:
            await asyncio.wait_for(child.wait(), _EXIT_TIMEOUT_SECONDS)
        except TimeoutError:
            child.kill()
