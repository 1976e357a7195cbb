"""Selects the newer of a backup and the market's archive."""

from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.recovery.archive.snapshot import (
    SavedStore,
    Snapshot,
    find_saved_document,
)
from lattice_exchange.recovery.history import (
    is_head_saved,
    is_loaded_state_saved,
    read_saved_head,
)
from lattice_exchange.store.archive_markers import ArchiveMarker, build_marker_key


def select_newest_copy(backup: SavedStore, archive: Snapshot) -> SavedStore:
    """Return the source whose history continues the other's.

    Raises:
        LatticeError: Each source has a part of the store's history that the other lacks.
    """
    pairs: list[tuple[SavedStore, SavedStore]] = [(backup, archive), (archive, backup)]
    if sources := [source for source, other in pairs if _is_continuation(source, other)]:
        return max(sources, key=lambda source: source.archived_at)
    raise LatticeError(
        ErrorCode.INVALID_REQUEST,
        f"the copies of the store in {backup.location} and in the archive {archive.location} have "
        "diverged, as after an --until or an accepted loss. To restore the archive, name no "
        "location",
    )


def _is_continuation(source: SavedStore, other: SavedStore) -> bool:
    """Return whether the history in `source` includes that in `other`."""
    if not is_head_saved(source, read_saved_head(other)):
        return False
    if not isinstance(other, Snapshot):  # A backup file of release 0.3.0 writes no marker.
        return True

    def read_commit_number(saved: SavedStore) -> int | None:
        marker = find_saved_document(saved, build_marker_key(other.commit.archive_id))
        if marker is None:
            return 0
        return None if marker.is_damaged else marker.decode(ArchiveMarker).commit_number

    number, other_number = read_commit_number(source), read_commit_number(other)
    if number is None or other_number is None or number >= other_number:
        return True
    return is_loaded_state_saved(source, other)
