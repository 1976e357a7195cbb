"""Compares a restored archive with the end that a node has seen in it."""

from pathlib import Path

import msgspec

from lattice_exchange.exchange.config import find_node_config
from lattice_exchange.exchange.settlement.archive_end import ArchiveEnd, build_end_path
from lattice_exchange.protocol.formats import decode_record
from lattice_exchange.recovery.archive.snapshot import SavedStore
from lattice_exchange.recovery.history import read_saved_head


def describe_lost_archive_end(config_file: Path, saved: SavedStore) -> list[str]:
    """Return a problem if the node of `config_file` has seen an entry that `saved` lacks."""
    if (config := find_node_config(config_file)) is None:
        return []
    path = build_end_path(config.data_directory)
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
