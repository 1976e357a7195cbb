"""Copies the transfers that a node of release 0.4.0 may confirm without the archive or a copy."""

from dataclasses import dataclass

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.cluster_version import ClusterVersion
from lattice_exchange.exchange.settlement.confirmations import Confirmations
from lattice_exchange.ledger import keys
from lattice_exchange.ledger.types import EntryKind, JournalEntry
from lattice_exchange.store.base import Store

COPY_INTERVAL_SECONDS = 0.1

# From this cluster version on, no node of 0.4.0 runs.
_SAFE_TRANSFER_VERSION = 4
# Such a node first waits for `archive_wait_seconds`, which is 5 by default.
_MIN_LAG_SECONDS = 2.0


@dataclass
class EarlierTransferCopier:
    """Follows the journal while the archive lags and the upgrade is not finalized."""

    store: Store
    archive: ArchiveMonitor
    cluster_version: ClusterVersion
    confirmations: Confirmations

    def __post_init__(self) -> None:
        self._copied_sequence = 0

    async def copy_transfers(self) -> None:
        """Copy each transfer that the archive lacks. Call this every `COPY_INTERVAL_SECONDS`."""
        if self.cluster_version.value >= _SAFE_TRANSFER_VERSION:
            return
        archived_sequence = self.archive.get_archived_sequence()
        lag_seconds = self.archive.measure_lag()
        is_current = lag_seconds is not None and lag_seconds < _MIN_LAG_SECONDS
        if archived_sequence is None or is_current:
            return
        sequence = max(archived_sequence, self._copied_sequence)
        after = keys.build_sequence_key(keys.JOURNAL_PREFIX, sequence)
        async for document in self.store.iterate_documents(keys.JOURNAL_PREFIX, after=after):
            entry = document.decode(JournalEntry)
            if entry.kind in (EntryKind.DEPOSIT, EntryKind.WITHDRAWAL):
                await self.confirmations.copy_transfer(entry)
            self._copied_sequence = entry.sequence
