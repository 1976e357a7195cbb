"""Runs a node's archiver as a child process, so that its copying delays no request."""

import msgspec

from lattice_exchange.exchange.child_processes import supervise_child
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.store.config import StoreConfig

ARCHIVER_MODULE = "lattice_exchange.recovery"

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
    if config.archive:
        settings = ArchiverSettings(config.node_id, config.store, config.archive)
        await supervise_child(ARCHIVER_MODULE, msgspec.json.encode(settings), _EXIT_TIMEOUT_SECONDS)
