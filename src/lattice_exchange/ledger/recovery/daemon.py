"""The process of `lattice ledger archive`."""

import asyncio
import signal
from contextlib import suppress
from pathlib import Path

import structlog

from lattice_exchange.ledger.recovery.archiver import Archiver
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.administration import open_stores
from lattice_exchange.store.archive.locations import (
    is_same_location,
    load_archive_location,
    open_objects,
)
from lattice_exchange.store.archive.objects import ObjectStore
from lattice_exchange.store.config import StoreConfig, load_store_configs
from lattice_exchange.store.process_logging import configure_logging

_RETRY_DELAY_SECONDS = 1.0

_logger = structlog.get_logger()


def run_archiver(config_file: Path, location: str) -> None:
    """Follow the stores of `config_file` into `location` until SIGTERM or SIGINT."""
    configure_logging()
    objects, node_location = open_objects(location), load_archive_location(config_file)
    publishes_progress = node_location is None or is_same_location(node_location, location)
    with suppress(asyncio.CancelledError):
        asyncio.run(_follow_stores(load_store_configs(config_file), objects, publishes_progress))


async def _follow_stores(
    configs: dict[str, StoreConfig], objects: ObjectStore, publishes_progress: bool
) -> None:
    """After any failure, start again from the archive's last commit, as after a crash."""
    if (task := asyncio.current_task()) is not None:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    _logger.info("archiver_started", location=objects.location)
    while True:
        try:
            async with open_stores(configs) as stores:
                archiver = await Archiver.open(stores, objects)
                await archiver.follow_stores(publishes_progress=publishes_progress)
        except (LatticeError, OSError) as error:
            _logger.warning("archiving_interrupted", error=str(error))
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
