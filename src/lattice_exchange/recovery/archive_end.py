"""Compares a restored archive with the end that a node has seen in it."""

from pathlib import Path

import msgspec

from lattice_exchange.exchange.archive_end import ArchiveEnd, build_end_path
from lattice_exchange.exchange.config import find_node_config
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.recovery.archive.locations import open_archive
from lattice_exchange.recovery.archive.scrub import Damage, scrub_snapshot
from lattice_exchange.recovery.archive.snapshot import SavedStore, read_snapshot
from lattice_exchange.recovery.history import read_saved_head
from lattice_exchange.recovery.ledger_verification import verify_saved_store


def describe_lost_archive_end(config_file: Path, saved: SavedStore) -> list[str]:
    """Return a problem if the node of `config_file` has seen an entry that `saved` lacks."""
    if (config := find_node_config(config_file)) is None:
        return []
    path = build_end_path(config.data_directory)
    if not path.exists():  # Release 0.5.0 kept it there.
        path = path.parent / "receipts" / path.name
    try:
        end = decode_record(path.read_bytes(), ArchiveEnd)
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


def is_archive_intact(config_file: Path, location: str) -> bool:
    """Return False if the archive is absent, damaged or inconsistent, or lacks its last commits."""
    try:
        archive = read_snapshot(open_archive(location))
        return not (
            verify_saved_store(archive).problems
            or any(isinstance(result, Damage) for result in scrub_snapshot(archive))
            or describe_lost_archive_end(config_file, archive)
        )
    except (LatticeError, OSError):
        return False
