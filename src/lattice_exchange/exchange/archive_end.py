"""A node's record of the last journal entry that it has seen in the archive.

An archive without its last commits is consistent. Once the store is lost, only this shows it.
"""

import asyncio
from pathlib import Path

import msgspec

from lattice_exchange.exchange.archive_monitor import ArchiveMonitor
from lattice_exchange.protocol.files import write_private_file


class ArchiveEnd(msgspec.Struct, frozen=True):
    """The content of the file."""

    journal_sequence: int
    format_version: int = 1


class ArchiveEndRecorder:
    """Writes to `data_directory`."""

    def __init__(self, archive: ArchiveMonitor, data_directory: str) -> None:
        self._archive = archive
        self._path = build_end_path(data_directory)
        self._saved_sequence: int | None = None

    async def save_end(self) -> None:
        """Record the archive's progress if it has changed. Call this periodically."""
        sequence = self._archive.get_archived_sequence()
        if sequence is not None and sequence != self._saved_sequence:
            content = msgspec.msgpack.encode(ArchiveEnd(sequence))
            await asyncio.to_thread(write_private_file, self._path, content)
            self._saved_sequence = sequence


def build_end_path(data_directory: str) -> Path:
    """Return the file of a node's `ArchiveEnd`."""
    return Path(data_directory) / "archive-end"
