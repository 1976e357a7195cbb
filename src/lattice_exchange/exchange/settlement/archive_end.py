"""A node's record of the last journal entry that it has seen in the archive.

An archive without its last commits is consistent. Once the store is lost, only this shows it.
"""

import asyncio
from pathlib import Path

import msgspec

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.exchange.config import find_node_config
from lattice_exchange.exchange.settlement.receipt_copies import get_receipt_directory
from lattice_exchange.ledger.recovery.history import read_saved_head
from lattice_exchange.protocol.files import write_private_file
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.store.archive.snapshot import SavedStore


class _ArchiveEnd(msgspec.Struct, frozen=True):
    journal_sequence: int
    format_version: int = 1


class ArchiveEndRecorder:
    """Writes to `receipts/` in `data_directory`, which an operator deletes to accept a loss."""

    def __init__(self, archive: ArchiveMonitor, data_directory: str) -> None:
        self._archive = archive
        self._path = _build_path(data_directory)
        self._saved_sequence: int | None = None

    async def save_end(self) -> None:
        """Record the archive's progress if it has changed. Call this periodically."""
        sequence = self._archive.get_archived_sequence()
        if sequence is not None and sequence != self._saved_sequence:
            content = msgspec.msgpack.encode(_ArchiveEnd(sequence))
            await asyncio.to_thread(write_private_file, self._path, content)
            self._saved_sequence = sequence


def describe_lost_archive_end(config_file: Path, saved: SavedStore) -> list[str]:
    """Return a problem if the node of `config_file` has seen an entry that `saved` lacks."""
    if (config := find_node_config(config_file)) is None:
        return []
    path = _build_path(config.data_directory)
    try:
        end = decode_record(path.read_bytes(), _ArchiveEnd)
    except FileNotFoundError:
        return []
    except msgspec.DecodeError:
        return [f"{path} is damaged, so the archive may have lost its last commits"]
    if (last_sequence := read_saved_head(saved).journal_sequence) >= end.journal_sequence:
        return []
    return [
        f"{saved.location} ends at journal entry {last_sequence}, but {path} shows that the "
        f"archive had entry {end.journal_sequence}: its last commits are lost"
    ]


def _build_path(data_directory: str) -> Path:
    return get_receipt_directory(data_directory) / "archive-end"
