"""A node imports what the store lacks of its `receipts/` before it serves, and then removes it."""

import asyncio
import shutil

import msgspec
import structlog

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.migrations.node_copies.node_import import (
    ConfirmedWrites,
    import_writes,
    read_node_writes,
)
from lattice_exchange.migrations.node_copies.receipt_copies import get_receipt_directory
from lattice_exchange.migrations.node_copies.transfer_copies import find_lost_transfers
from lattice_exchange.recovery.receipt_import import find_lost_receipts
from lattice_exchange.store.base import Store

_logger = structlog.get_logger()


class StartupImport:
    """The directory remains until the archive has all of it, so a crash repeats the import."""

    def __init__(self, config: ExchangeConfig) -> None:
        self._config = config
        self._directory = get_receipt_directory(config.data_directory)
        self._refused_writes: ConfirmedWrites | None = None
        self._is_imported = self._has_problems = False

    async def import_copies(self, store: Store) -> None:
        """Import the copies that the store still lacks."""
        if self._is_imported or not await asyncio.to_thread(self._directory.exists):
            return
        writes = self._refused_writes or await asyncio.to_thread(read_node_writes, self._config)
        results, problems = await import_writes(store, writes, self._config)
        for result in results:
            if result.outcome != "already_present":
                log = _logger.error if result.message or result.lost_data else _logger.info
                log("own_receipt_import", **msgspec.structs.asdict(result))
        for problem in problems:
            _logger.error("own_copy_not_imported", error=problem)
        receipts = await find_lost_receipts(store, writes.receipts)
        transfers = await find_lost_transfers(store, writes.transfers)
        self._refused_writes = ConfirmedWrites(receipts, transfers, writes.directories)
        self._has_problems |= len(problems) > len(transfers)  # Each refused transfer has one.
        self._is_imported = not (receipts or transfers)

    async def finish_import(self, store: Store, archive: ArchiveMonitor) -> None:
        """Call this periodically, because another node's deposit may have funded a payment."""
        await self.import_copies(store)
        if not self._is_imported or (archive.is_required and not await archive.wait_for_writes()):
            return
        # Its name also keeps a later start from undoing a restore of an earlier state.
        imported_directory = self._directory.with_name("imported-receipts")
        await asyncio.to_thread(self._directory.rename, imported_directory)
        self._is_imported = False
        if archive.is_required and not self._has_problems:
            await asyncio.to_thread(shutil.rmtree, imported_directory)
