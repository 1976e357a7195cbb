"""After a recovery of the store, a node imports its `receipts/` before it serves."""

import asyncio
from contextlib import suppress

import msgspec
import structlog

from lattice_exchange.exchange.config import ExchangeConfig
from lattice_exchange.exchange.settlement.receipt_copies import get_receipt_directory
from lattice_exchange.exchange.settlement.transfer_copies import find_lost_transfers
from lattice_exchange.migrations.node_copies.node_import import (
    ConfirmedWrites,
    import_writes,
    read_node_writes,
)
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.recovery.receipt_import import find_lost_receipts
from lattice_exchange.recovery.restore_marker import RECOVERY_ID_KEY
from lattice_exchange.store.base import Store

_logger = structlog.get_logger()


class StartupImport:
    """Imports the node's copies once for each `request_node_imports`."""

    def __init__(self, config: ExchangeConfig) -> None:
        self._is_complete = False
        self._config = config
        self._id_file = get_receipt_directory(config.data_directory) / "imported-recovery"
        self._refused_writes: ConfirmedWrites | None = None

    async def import_copies(self, store: Store) -> None:
        """Call this periodically, because another node's deposit may have funded a payment."""
        if self._is_complete:
            return
        request = await store.get_monotonic(RECOVERY_ID_KEY)
        if request is None or request.value == await asyncio.to_thread(self._read_imported_id):
            self._is_complete = True
            return
        writes = self._refused_writes or await asyncio.to_thread(read_node_writes, self._config)
        results, problems = await import_writes(store, writes)
        for result in results:
            if result.outcome != "already_present":
                log = _logger.error if result.message or result.lost_data else _logger.info
                log("own_receipt_import", **msgspec.structs.asdict(result))
        for problem in problems:
            _logger.error("own_copy_not_imported", error=problem)
        receipts = await find_lost_receipts(store, writes.receipts)
        transfers = await find_lost_transfers(store, writes.transfers)
        self._refused_writes = ConfirmedWrites(receipts, transfers, writes.directories)
        if not (receipts or transfers):
            self._is_complete = True
            with suppress(OSError):  # The next start then repeats the import.
                await asyncio.to_thread(write_private_file, self._id_file, request.value)

    def _read_imported_id(self) -> bytes | None:
        with suppress(OSError):
            return self._id_file.read_bytes()
        return None
