"""Competes for the lease of an archive, and follows the store into it while it holds that.

Each node runs one candidate, and `lattice ledger archive` is another. The lease only prevents
wasted work: two holders cannot both create a commit.
"""

import asyncio
import os
import signal
import socket
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import structlog

from lattice_exchange.exchange.background import gather_or_cancel, start_subtask
from lattice_exchange.objects.base import ObjectStore
from lattice_exchange.objects.names import compute_digest
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.archive.commits import CommitConflictError, build_commit_name
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.objects import ArchiveBackend
from lattice_exchange.recovery.archiver import Archiver
from lattice_exchange.store.administration import connect_market
from lattice_exchange.store.archive_locations import load_archive_location
from lattice_exchange.store.base import Fence, Store, StoreError
from lattice_exchange.store.config import StoreConfig, load_store_config
from lattice_exchange.store.leases import LeaseManager
from lattice_exchange.store.process_logging import configure_logging

StoreCheck = Callable[[Store], Awaitable[None]]
"""Raises a `LatticeError` for a store that must not be archived yet."""

# With the takeover, it is below the default `archive_wait_seconds`.
_LEASE_SECONDS = 3.0
_LEASE_POLL_SECONDS = 0.25
_RETRY_DELAY_SECONDS = 1.0
# After a failure that may be its own machine's, a candidate leaves the lease to the others.
_BACKOFF_SECONDS = 3.0
_RESPONSE_TIMEOUT_SECONDS = 10.0
_CONFIG_POLL_SECONDS = 1.0

_logger = structlog.get_logger()


@dataclass(frozen=True)
class ArchiveCandidate:
    """One process that can write the archive at `location`.

    Attributes:
        node_location: The `archive` in its configuration, if that has one.
    """

    holder_id: str
    location: str
    node_location: str | None
    require_store: StoreCheck | None = None

    async def compete_for_archive(self, config: StoreConfig) -> None:
        """Run until cancelled. After any failure, start again from the archive's last commit."""
        lease_name = f"archiver/{compute_digest(self.location.encode())[:16]}"
        while True:
            try:
                backend = open_archive(self.location)
                async with connect_market(config) as (store, objects):
                    leases = LeaseManager(store, self.holder_id)
                    follow_store = partial(self._follow_store, store, objects, backend)
                    while True:
                        await leases.run_exclusively(lease_name, follow_store, _LEASE_SECONDS)
                        await asyncio.sleep(_LEASE_POLL_SECONDS)
            except (LatticeError, OSError) as error:
                _logger.warning("archiving_interrupted", error=str(error))
                is_shared = isinstance(error, StoreError | CommitConflictError)
                await asyncio.sleep(_RETRY_DELAY_SECONDS if is_shared else _BACKOFF_SECONDS)

    async def _follow_store(
        self, store: Store, objects: ObjectStore, backend: ArchiveBackend, _: Fence
    ) -> None:
        async def run_archiver() -> None:
            if self.require_store is not None:
                await self.require_store(store)
            archiver = await Archiver.open(store, objects, backend)
            _logger.info("archiver_started", location=backend.location)
            await archiver.follow_store(self.node_location)

        await gather_or_cancel([run_archiver(), _require_responses(backend)])


def run_archiver(config_file: Path, location: str, require_store: StoreCheck) -> None:
    """Follow the store that `config_file` names at each time, until SIGTERM or SIGINT."""
    configure_logging()
    run_until_signal(follow_configured_store(config_file, location, require_store))


def run_until_signal(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run `coroutine` in a new event loop, and cancel it on SIGTERM or SIGINT."""

    async def run_coroutine() -> None:
        if (task := asyncio.current_task()) is not None:
            for signal_number in (signal.SIGINT, signal.SIGTERM):
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        await coroutine

    with suppress(asyncio.CancelledError):
        asyncio.run(run_coroutine())


async def follow_configured_store(
    config_file: Path, location: str, require_store: StoreCheck
) -> None:
    """Copy the store into `location` until cancelled, and switch when `config_file` does."""
    open_archive(location)  # An invalid location or missing credentials end the command.
    holder_id, config = f"{socket.gethostname()}:{os.getpid()}", load_store_config(config_file)
    node_location = load_archive_location(config_file)
    candidate = ArchiveCandidate(holder_id, location, node_location, require_store)
    while True:
        async with start_subtask(candidate.compete_for_archive(config)) as follower:
            config = await _wait_for_other_store(config_file, config, follower)
        _logger.info("archived_store_changed", config_file=str(config_file))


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


async def _require_responses(backend: ArchiveBackend) -> None:
    """Raise once `backend` hangs, because a holder that still renews its lease stops all sales."""
    while True:
        await asyncio.sleep(_RESPONSE_TIMEOUT_SECONDS / 2)
        request = asyncio.to_thread(backend.has_object, build_commit_name(1))
        try:
            await asyncio.wait_for(request, _RESPONSE_TIMEOUT_SECONDS)
        except TimeoutError:
            message = f"{backend.location} has not answered for {_RESPONSE_TIMEOUT_SECONDS} s"
            raise LatticeError(ErrorCode.UNAVAILABLE, message) from None
