"""The process of `lattice ledger archive`."""

import asyncio
import signal
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import structlog

from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.objects import ArchiveBackend
from lattice_exchange.recovery.archiver import Archiver
from lattice_exchange.store.administration import connect_market
from lattice_exchange.store.archive_locations import load_archive_location
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import StoreConfig, load_store_config
from lattice_exchange.store.process_logging import configure_logging

StoreCheck = Callable[[Store], Awaitable[None]]
"""Raises a `LatticeError` for a store that must not be archived yet."""

_RETRY_DELAY_SECONDS = 1.0
_CONFIG_POLL_SECONDS = 1.0

_logger = structlog.get_logger()


def run_archiver(config_file: Path, location: str, require_store: StoreCheck) -> None:
    """Follow the store that `config_file` names at each time, until SIGTERM or SIGINT."""
    configure_logging()
    with suppress(asyncio.CancelledError):
        asyncio.run(_run_until_signal(config_file, location, require_store))


async def follow_configured_store(
    config_file: Path, location: str, require_store: StoreCheck
) -> None:
    """Copy the store into `location` until cancelled, and switch when `config_file` does."""
    backend, node_location = open_archive(location), load_archive_location(config_file)
    config = load_store_config(config_file)
    _logger.info("archiver_started", location=backend.location)
    while True:
        follower = asyncio.create_task(_follow_store(config, backend, node_location, require_store))
        try:
            config = await _wait_for_other_store(config_file, config, follower)
        finally:
            follower.cancel()
            await asyncio.gather(follower, return_exceptions=True)
        _logger.info("archived_store_changed", config_file=str(config_file))


async def _run_until_signal(config_file: Path, location: str, require_store: StoreCheck) -> None:
    if (task := asyncio.current_task()) is not None:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    await follow_configured_store(config_file, location, require_store)


async def _wait_for_other_store(
    config_file: Path, config: StoreConfig, follower: asyncio.Task[None]
) -> StoreConfig:
    """Return the store of `config_file` once it differs from `config`."""
    while True:
        if (await asyncio.wait([follower], timeout=_CONFIG_POLL_SECONDS))[0]:
            follower.result()
        with suppress(LatticeError, OSError):  # An editor may be writing the file.
            if (current := await asyncio.to_thread(load_store_config, config_file)) != config:
                return current


async def _follow_store(
    config: StoreConfig,
    backend: ArchiveBackend,
    node_location: str | None,
    require_store: StoreCheck,
) -> None:
    """After any failure, start again from the archive's last commit, as after a crash."""
    while True:
        try:
            async with connect_market(config) as (store, objects):
                await require_store(store)
                archiver = await Archiver.open(store, objects, backend)
                await archiver.follow_store(node_location)
        except (LatticeError, OSError) as error:
            _logger.warning("archiving_interrupted", error=str(error))
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
