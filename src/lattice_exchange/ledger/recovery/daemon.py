"""The process of `lattice ledger archive`."""

import asyncio
import signal
from collections.abc import AsyncIterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import structlog

from lattice_exchange.ledger.recovery.archiver import Archiver, StoreOpener
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.store.administration import open_stores
from lattice_exchange.store.archive.locations import load_archive_location, open_objects
from lattice_exchange.store.archive.objects import ObjectStore
from lattice_exchange.store.base import Store
from lattice_exchange.store.config import StoreConfig, load_store_configs
from lattice_exchange.store.process_logging import configure_logging

_RETRY_DELAY_SECONDS = 1.0
_CONFIG_POLL_SECONDS = 1.0

_logger = structlog.get_logger()


def run_archiver(config_file: Path, location: str) -> None:
    """Follow the stores that `config_file` names at each time, until SIGTERM or SIGINT."""
    configure_logging()
    with suppress(asyncio.CancelledError):
        asyncio.run(_run_until_signal(config_file, location))


async def follow_configured_stores(config_file: Path, location: str) -> None:
    """Copy the stores into `location` until cancelled, and switch when `config_file` does."""
    objects, node_location = open_objects(location), load_archive_location(config_file)
    configs = load_store_configs(config_file)
    _logger.info("archiver_started", location=objects.location)
    while True:
        follower = asyncio.create_task(_follow_stores(configs, objects, node_location))
        try:
            configs = await _wait_for_other_stores(config_file, configs, follower)
        finally:
            follower.cancel()
            await asyncio.gather(follower, return_exceptions=True)
        _logger.info("archived_stores_changed", config_file=str(config_file))


@asynccontextmanager
async def open_ledger_store(
    configs: Mapping[str, StoreConfig],
) -> AsyncIterator[tuple[Store, dict[str, StoreOpener]]]:
    """Yield the ledger's store and the openers of the buyer stores, any of which may be absent."""
    async with AsyncExitStack() as stack:
        openers: dict[str, StoreOpener] = {
            name: partial(_reopen_store, await stack.enter_async_context(AsyncExitStack()), config)
            for name, config in configs.items()
        }
        yield await openers.pop("")(), openers


async def _run_until_signal(config_file: Path, location: str) -> None:
    if (task := asyncio.current_task()) is not None:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    await follow_configured_stores(config_file, location)


async def _wait_for_other_stores(
    config_file: Path, configs: dict[str, StoreConfig], follower: asyncio.Task[None]
) -> dict[str, StoreConfig]:
    """Return the stores of `config_file` once they differ from `configs`."""
    while True:
        if (await asyncio.wait([follower], timeout=_CONFIG_POLL_SECONDS))[0]:
            follower.result()
        with suppress(LatticeError, OSError):  # An editor may be writing the file.
            if (current := await asyncio.to_thread(load_store_configs, config_file)) != configs:
                return current


async def _follow_stores(
    configs: dict[str, StoreConfig], objects: ObjectStore, node_location: str | None
) -> None:
    """After any failure, start again from the archive's last commit, as after a crash."""
    while True:
        try:
            async with open_ledger_store(configs) as (store, openers):
                archiver = await Archiver.open({"": store}, objects, buyer_store_openers=openers)
                await archiver.follow_stores(node_location)
        except (LatticeError, OSError) as error:
            _logger.warning("archiving_interrupted", error=str(error))
        await asyncio.sleep(_RETRY_DELAY_SECONDS)


async def _reopen_store(stack: AsyncExitStack, config: StoreConfig) -> Store:
    """Replace the client in `stack`."""
    await stack.aclose()
    return (await stack.enter_async_context(open_stores({"": config})))[""]
